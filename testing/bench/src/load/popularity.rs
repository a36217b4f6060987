//! Which namespace each request of a stream goes to.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;
use rand::rngs::SmallRng;

use crate::target::Shard;

pub enum Popularity {
    /// Each of these has a weight.
    Weighted {
        namespaces: Vec<usize>,
        /// The running sum of the namespaces' weights.
        sums: Vec<f64>,
    },
    /// Zipf's law over a window that slides: namespaces enter it as the least busy, and grow
    /// busier until they fall out of it and go idle.
    Shifting { window: Box<Popularity>, namespaces: usize, shift_per_second: f64 },
    /// Each of these once, in order, and then nothing.
    OnceEach { namespaces: Vec<usize>, next: AtomicUsize },
    /// From each of these seconds on, only that share of the requests. They count from the start of the warm-up.
    Stepped { shares: Vec<(f64, f64)>, inner: Box<Popularity> },
}

impl Popularity {
    pub fn only(namespace: usize) -> Self {
        Self::evenly(vec![namespace])
    }

    pub fn evenly(namespaces: Vec<usize>) -> Self {
        Self::zipf(namespaces, 0.0)
    }

    /// Zipf's law, by which namespace 0 is the busiest.
    pub fn zipf(namespaces: impl IntoIterator<Item = usize>, exponent: f64) -> Self {
        let namespaces: Vec<usize> = namespaces.into_iter().collect();
        let sums = namespaces.iter().scan(0.0, |sum, namespace| {
            *sum += weight(*namespace, exponent);
            Some(*sum)
        });
        Self::Weighted { sums: sums.collect(), namespaces }
    }

    pub fn once_each(namespaces: Vec<usize>) -> Self {
        Self::OnceEach { namespaces, next: AtomicUsize::new(0) }
    }

    /// The share of Zipf traffic over this many namespaces that goes to the busiest.
    pub fn hottest_share(namespaces: usize, exponent: f64) -> f64 {
        1.0 / (0..namespaces).map(|namespace| weight(namespace, exponent)).sum::<f64>()
    }

    /// About what share of the requests falls on the namespaces of `shard`.
    pub(super) fn share_of(&self, shard: Shard) -> f64 {
        match self {
            Self::Weighted { namespaces, sums } => {
                let earlier = std::iter::once(&0.0).chain(sums);
                let weights = sums.iter().zip(earlier).map(|(sum, earlier)| sum - earlier);
                let own = weights.zip(namespaces).filter(|(_, namespace)| shard.owns(**namespace));
                own.map(|(weight, _)| weight).sum::<f64>() / sums.last().unwrap_or(&1.0)
            }
            Self::Stepped { inner, .. } => inner.share_of(shard),
            Self::Shifting { .. } | Self::OnceEach { .. } => 1.0 / shard.count as f64,
        }
    }

    pub(super) fn choose(&self, elapsed_seconds: f64, rng: &mut SmallRng) -> Option<usize> {
        match self {
            Self::Weighted { namespaces, sums } => {
                let point = rng.random::<f64>() * sums.last()?;
                namespaces.get(sums.partition_point(|sum| *sum < point)).copied()
            }
            Self::Shifting { window, namespaces, shift_per_second } => {
                let shift = (elapsed_seconds * shift_per_second) as usize;
                Some((shift + window.choose(elapsed_seconds, rng)?) % namespaces)
            }
            Self::OnceEach { namespaces, next } => {
                namespaces.get(next.fetch_add(1, Ordering::Relaxed)).copied()
            }
            Self::Stepped { shares, inner } => {
                let (_, share) = shares.iter().rfind(|(start, _)| *start <= elapsed_seconds)?;
                (rng.random::<f64>() < *share).then(|| inner.choose(elapsed_seconds, rng))?
            }
        }
    }
}

fn weight(namespace: usize, exponent: f64) -> f64 {
    ((namespace + 1) as f64).powf(-exponent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shard_of_the_busiest_namespace_has_all_of_its_requests() {
        let shares = |popularity: Popularity| {
            [0, 1].map(|index| (100.0 * popularity.share_of(Shard { index, count: 2 })).round())
        };
        assert_eq!(shares(Popularity::only(0)), [100.0, 0.0]);
        assert_eq!(shares(Popularity::zipf(0..3, 1.0)), [73.0, 27.0]);
        assert_eq!(shares(Popularity::evenly(Vec::new())), [0.0, 0.0]);
    }
}
