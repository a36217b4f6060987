//! Which namespace each request of a stream goes to.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;
use rand::rngs::SmallRng;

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
