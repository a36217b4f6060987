//! Counts what happens in a run, the product's own counters included, to show what runs cover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

/// How often each thing happened.
pub type Tally = BTreeMap<String, u64>;

#[derive(Default)]
pub(crate) struct Counters(Mutex<BTreeMap<Key, Arc<AtomicU64>>>);

impl Counters {
    pub(crate) fn tally(&self) -> Tally {
        let line = |(key, count): (&Key, &Arc<AtomicU64>)| {
            let words: Vec<_> =
                [key.name()].into_iter().chain(key.labels().map(|it| it.value())).collect();
            (words.join(" "), count.load(Relaxed))
        };
        self.0.lock().iter().map(line).filter(|(_, count)| *count > 0).collect()
    }
}

impl Recorder for Counters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(self.0.lock().entry(key.clone()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
