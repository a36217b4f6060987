//! A node's budget of log PUTs, which lengthens the commit interval when many namespaces are busy.
//!
//! An entry costs two PUTs however little it holds. One namespace that takes 4,000 batches a second puts 180
//! in each, but 200 namespaces that share them put one or two, for a hundred times the bill. So once a node is
//! over its budget, its busy namespaces hold their batches back until more have come, for longer the further
//! it is over. See `journal/put-budget.md`.
//!
//! Nothing is held back where that would save little: in a namespace that has only just become busy, or
//! for a client that sends one batch at a time, or once the waiting batches are many or large.

use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;

const PUTS_PER_ENTRY: u32 = 2;
/// A node may run this far ahead of its budget. Intervals then grow, and are longest after the ramp.
const NODE_BURST: Duration = Duration::from_secs(1);
const RAMP: Duration = Duration::from_secs(3);

/// The longest mean time from one entry to the next. It keeps the median write under three round trips.
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// An entry waits for the batches that an interval usually brings, but for no more than so many intervals.
/// To count batches gives shorter waits than a timer would, since entries then go just after a run of them.
const PATIENCE: f64 = 1.5;
/// In a namespace's rate of batches, each entry counts for this share of the next.
const DECAY: f64 = 0.875;

/// A namespace is busy once it has made this many more entries than one a second.
const NAMESPACE_BURST: u32 = 16;
const CALM_SPACING: Duration = Duration::from_secs(1);

/// So many batches, or batches of this much memory, are worth an entry at once.
const WORTHWHILE_BATCHES: usize = 32;
const WORTHWHILE_BYTES: u64 = 1 << 20;

/// A leaky bucket that the entries of a node's busy namespaces fill.
pub(crate) struct PutBudget {
    /// The time in which the node earns one entry.
    price: Duration,
    /// When the entries so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl PutBudget {
    pub fn new(puts_per_second: u32) -> Self {
        let price = Duration::from_secs(1) * PUTS_PER_ENTRY / puts_per_second.max(1);
        Self { price, paid_at: Mutex::default() }
    }

    fn charge(&self, now: Instant) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = ((*paid_at).max(now) + self.price).min(now + NODE_BURST + RAMP);
    }

    /// That of a busy namespace. It is zero within the budget.
    fn interval(&self, now: Instant) -> Duration {
        let debt = (*self.paid_at.lock()).max(now) - now;
        MAX_INTERVAL.mul_f64(debt.saturating_sub(NODE_BURST).min(RAMP).div_duration_f64(RAMP))
    }
}

/// What one namespace remembers of its entries.
#[derive(Default)]
pub(crate) struct Pace {
    /// When its entries so far would have been made at the calm spacing.
    calm_at: Instant,
    last_entry: Instant,
    /// Its recent batches, and the seconds in which they came.
    batches: f64,
    seconds: f64,
}

/// What the batches of the next entry wait for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Hold {
    batches: f64,
    pub until: Instant,
}

impl Pace {
    /// Counts an entry that was made `now`, of so many `batches` and `bytes`.
    pub fn note_entry(
        &mut self,
        budget: &PutBudget,
        batches: usize,
        bytes: u64,
        now: Instant,
    ) -> Hold {
        let gap = (now - std::mem::replace(&mut self.last_entry, now)).min(CALM_SPACING);
        self.batches = self.batches * DECAY + batches as f64;
        self.seconds = self.seconds * DECAY + gap.as_secs_f64();
        let busy_at = now + CALM_SPACING * NAMESPACE_BURST;
        self.calm_at = (self.calm_at.max(now) + CALM_SPACING).min(busy_at);
        if self.calm_at < busy_at {
            return Hold::default();
        }
        if !is_worthwhile(batches, bytes) {
            budget.charge(now);
        }
        let interval = budget.interval(now);
        let batches = self.batches / self.seconds * interval.as_secs_f64();
        Hold { batches, until: now + interval.mul_f64(PATIENCE) }
    }
}

impl Hold {
    /// Whether so many `batches` of so many `bytes` should wait for another.
    pub fn awaits_more(self, batches: usize, bytes: u64, now: Instant) -> bool {
        now < self.until && (batches as f64) < self.batches && !is_worthwhile(batches, bytes)
    }
}

/// Such an entry is neither held back nor counted, so a hot namespace or a bulk load delays no other.
fn is_worthwhile(batches: usize, bytes: u64) -> bool {
    batches >= WORTHWHILE_BATCHES || bytes >= WORTHWHILE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant::after_boot(Duration::from_secs(900));

    /// The PUTs a second of so many `namespaces` that each get 20 batches a second, once they have settled.
    fn steady_puts(budget: &PutBudget, namespaces: usize) -> usize {
        let mut states =
            Vec::from_iter((0..namespaces).map(|_| (Pace::default(), Hold::default(), 0)));
        let mut entries = 0;
        for tick in 0..800 {
            let now = START + Duration::from_millis(50 * tick);
            for (pace, hold, waiting) in &mut states {
                *waiting += 1;
                if !hold.awaits_more(*waiting, 0, now) {
                    *hold = pace.note_entry(budget, std::mem::take(waiting), 0, now);
                    entries += usize::from(tick >= 400);
                }
            }
        }
        entries * 2 / 20
    }

    #[test]
    fn few_namespaces_are_not_held_back_more_share_the_budget_and_many_get_the_longest_interval() {
        let puts = [1, 2, 5, 20, 90].map(|count| steady_puts(&PutBudget::new(100), count));
        let expected = [40, 80, 100, 100, 360];
        assert!(puts.iter().zip(expected).all(|(it, its)| it.abs_diff(its) <= 3), "{puts:?}");
    }

    #[test]
    fn a_short_burst_is_not_held_back_on_a_node_that_is_over_its_budget() {
        let (budget, mut pace) = (PutBudget::new(100), Pace::default());
        (0..1000).for_each(|_| budget.charge(START));
        let holds = [(); 16].map(|()| pace.note_entry(&budget, 20, 0, START));
        assert!(holds[..15].iter().all(|hold| !hold.awaits_more(1, 0, START)));
        let awaits = |(batches, bytes)| holds[15].awaits_more(batches, bytes, START);
        assert_eq!([(31, 1000), (32, 1000), (1, 1 << 20)].map(awaits), [true, false, false]);
    }

    #[test]
    fn neither_a_hot_namespace_nor_a_bulk_load_spends_the_budget() {
        let (budget, mut pace) = (PutBudget::new(1), Pace::default());
        for (batches, bytes) in [(180, 0), (1, 4 << 20)].repeat(100) {
            pace.note_entry(&budget, batches, bytes, START);
        }
        assert_eq!(budget.interval(START), Duration::ZERO);
    }
}
