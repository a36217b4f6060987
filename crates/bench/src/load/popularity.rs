//! Which namespace each request of a stream goes to.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::RngExt;
use rand::rngs::SmallRng;

pub enum Popularity {
    /// Zipf's law over consecutive namespaces, the first being the busiest.
    Zipf {
        first: usize,
        /// The running sum of the namespaces' weights.
        sums: Vec<f64>,
    },
    /// Zipf's law over a window that slides: namespaces enter it as the least busy, and grow
    /// busier until they fall out of it and go idle.
    Shifting { window: Box<Popularity>, namespaces: usize, shift_per_second: f64 },
    /// Each of these once, in order, and then nothing.
    OnceEach { namespaces: Vec<usize>, next: AtomicUsize },
}

impl Popularity {
    pub fn only(namespace: usize) -> Self {
        Self::zipf(namespace..namespace + 1)
    }

    /// Namespace `n` has the weight `1 / (n + 1)`.
    pub fn zipf(namespaces: Range<usize>) -> Self {
        let first = namespaces.start;
        let sums = namespaces.scan(0.0, |sum, namespace| {
            *sum += 1.0 / (namespace + 1) as f64;
            Some(*sum)
        });
        Self::Zipf { first, sums: sums.collect() }
    }

    pub fn once_each(namespaces: Vec<usize>) -> Self {
        Self::OnceEach { namespaces, next: AtomicUsize::new(0) }
    }

    /// The share of Zipf traffic over this many namespaces that goes to the busiest.
    pub fn hottest_share(namespaces: usize) -> f64 {
        1.0 / (1..=namespaces).map(|rank| 1.0 / rank as f64).sum::<f64>()
    }

    pub(super) fn choose(&self, elapsed_seconds: f64, rng: &mut SmallRng) -> Option<usize> {
        match self {
            Self::Zipf { first, sums } => {
                let point = rng.random::<f64>() * sums.last()?;
                Some(first + sums.partition_point(|sum| *sum < point))
            }
            Self::Shifting { window, namespaces, shift_per_second } => {
                let shift = (elapsed_seconds * shift_per_second) as usize;
                Some((shift + window.choose(elapsed_seconds, rng)?) % namespaces)
            }
            Self::OnceEach { namespaces, next } => {
                namespaces.get(next.fetch_add(1, Ordering::Relaxed)).copied()
            }
        }
    }
}
