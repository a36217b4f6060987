//! When this node last answered each change that had neither a key nor a retry count.
//!
//! Such a change leaves no receipt. A match here costs only a [probe](super::presence), so a wrong one is
//! harmless, and a hash table of a fixed size will do. It is never stored: a new owner probes instead.

use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

/// Room for four million changes. At 4,000 a second, about one new change in 30,000 then finds its set full.
const MAX_BYTES: u64 = 32 << 20;
const SLOTS_PER_SET: usize = 16;
/// A slot has this much of a fingerprint, below a time. Zero is an empty slot.
const TAG_BITS: u32 = 20;
const TAG_MASK: u64 = (1 << TAG_BITS) - 1;
/// The other 44 bits count these, which lasts for 55 years.
const TICK_MICROS: u64 = 100;

pub(crate) struct RecentChanges {
    sets: usize,
    /// In each set the newest comes first. Empty until it is first needed.
    slots: Mutex<Vec<u64>>,
}

impl RecentChanges {
    pub fn new(room_bytes: u64) -> Self {
        let sets = room_bytes.min(MAX_BYTES) as usize / size_of::<[u64; SLOTS_PER_SET]>();
        Self { sets: sets.max(1), slots: Mutex::default() }
    }

    pub fn remember(&self, fingerprint: u64, now: Instant) {
        let ticks = (now - Instant::default()).as_micros() as u64 / TICK_MICROS + 1;
        let mut slots = self.slots.lock();
        if slots.is_empty() {
            *slots = vec![0; self.sets * SLOTS_PER_SET];
        }
        let set = &mut slots[self.set_of(fingerprint)];
        // Another thread may have read the clock later, and come here first.
        let ticks = ticks.max(set[0] >> TAG_BITS);
        let replaced = place_in(set, fingerprint);
        set.copy_within(..replaced, 1);
        set[0] = ticks << TAG_BITS | fingerprint & TAG_MASK;
    }

    /// No change with this fingerprint was answered after that time. One that has been pushed out of
    /// its set is older than all that are left, so the oldest of those stands for it.
    pub fn last_answered(&self, fingerprint: u64) -> Option<Instant> {
        let slots = self.slots.lock();
        let set = slots.get(self.set_of(fingerprint))?;
        let ticks = set[place_in(set, fingerprint)] >> TAG_BITS;
        (ticks > 0).then(|| Instant::after_boot(Duration::from_micros(ticks * TICK_MICROS)))
    }

    fn set_of(&self, fingerprint: u64) -> std::ops::Range<usize> {
        let start = (fingerprint >> TAG_BITS) as usize % self.sets * SLOTS_PER_SET;
        start..start + SLOTS_PER_SET
    }
}

/// The slot that has the fingerprint, or else the oldest.
fn place_in(set: &[u64], fingerprint: u64) -> usize {
    set.iter().position(|slot| (slot ^ fingerprint) & TAG_MASK == 0).unwrap_or(set.len() - 1)
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    /// The fingerprint and the time of a change, of which there are 4,000 a second.
    fn change(number: u64) -> (u64, Instant) {
        let fingerprint = BuildHasherDefault::<DefaultHasher>::new().hash_one(number);
        (fingerprint, Instant::after_boot(Duration::from_micros(250 * number)))
    }

    fn filled(room_bytes: u64, changes: u64) -> RecentChanges {
        let table = RecentChanges::new(room_bytes);
        (0..changes).map(change).for_each(|(fingerprint, time)| table.remember(fingerprint, time));
        table
    }

    #[test]
    fn a_table_that_overflows_takes_no_change_for_older_than_it_is() {
        let table = filled(1024, 10_000);
        assert!((0..10_000).map(change).all(|(it, time)| table.last_answered(it) >= Some(time)));
    }

    #[test]
    fn after_five_minutes_at_the_reference_rate_hardly_any_new_change_matches() {
        let table = filled(MAX_BYTES, 1_200_000);
        let new = (1_200_000..1_500_000).map(change);
        assert!(new.filter_map(|(it, _)| table.last_answered(it)).count() < 30);
    }
}
