//! One monotonic clock for the whole process, so that times taken on different threads compare.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

/// Microseconds since the process first read the clock. Zero is before every reading.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn now() -> Micros {
    ORIGIN.elapsed().as_micros() as Micros + 1
}

pub fn instant(time: Micros) -> tokio::time::Instant {
    (*ORIGIN + Duration::from_micros(time)).into()
}

pub fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}
