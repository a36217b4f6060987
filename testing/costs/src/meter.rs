//! The running totals of everything that is counted.

use std::collections::BTreeMap;

use freshet_vector::RowCounts;
use parking_lot::Mutex;

use crate::record::Counts;

/// Totals by the name of the count.
#[derive(Default)]
pub struct Meter(Mutex<BTreeMap<&'static str, u64>>);

impl Meter {
    pub fn add(&self, count: &'static str, amount: usize) {
        allocation_counter::opt_out(|| *self.0.lock().entry(count).or_default() += amount as u64);
    }

    /// What `work` costs on this thread, divided among `requests`.
    pub fn measure(&self, requests: usize, work: impl FnOnce()) -> Counts {
        self.0.lock().clear();
        let rows_before = RowCounts::of_this_thread();
        let allocated = allocation_counter::measure(work);
        let rows = RowCounts::of_this_thread();

        let mut totals = std::mem::take(&mut *self.0.lock());
        totals.insert("allocations", allocated.count_total);
        totals.insert("allocated_bytes", allocated.bytes_total);
        totals.insert("signs_read", rows.signs - rows_before.signs);
        totals.insert("rows_scored", rows.scored - rows_before.scored);
        totals.insert("rows_reranked", rows.reranked - rows_before.reranked);
        let totals = totals.into_iter().filter(|(_, total)| *total > 0);
        totals.map(|(name, total)| (name.to_owned(), total as f64 / requests as f64)).collect()
    }
}
