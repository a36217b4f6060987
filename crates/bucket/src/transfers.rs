//! How many reads of segments and replays may share the link at once. No I/O, and it is told the time.
//!
//! Connections take turns on a full link, so a read of the roster waits for each of the others. The
//! [window](crate::window) learns of that only from reads that end, and cannot call back what it has let
//! through: on a link that has narrowed, that is a minute's worth. So when all the roster's reads are late while
//! bodies trickle in, all but the oldest few reads are cut off, and start again in turn.
//!
//! Usually there is no limit. A slow bucket delays a body's first byte and not the rest, so it brings none.
//! A delay that remains with those few is the bucket's own too, and is not held against the link.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_host::Instant;
use parking_lot::Mutex;
use tokio::sync::watch;

const MIN_LIMIT: usize = 2;
/// A small read is late after half a second, or after twice the bucket's own delay.
const MIN_LATE_AFTER: Duration = Duration::from_millis(500);
/// So many in a row, since any one may have met a slow server.
const MAX_LATE_READS: u32 = 3;
/// And sent over at least this long, since all that are under way are late if the process stalls.
const MIN_LATE_SPAN: Duration = Duration::from_millis(350);
/// A body trickles if bytes still come this long after its first.
const TRICKLES_AFTER: Duration = Duration::from_millis(250);
/// The limit is raised by half after a small read that took under this share of its time, or after any
/// once nothing has trickled for [`DRAINING_FOR`].
const AMPLE_SHARE: f64 = 0.6;
/// A limit that has held nothing back for this long is forgotten.
const LIMIT_LASTS: Duration = Duration::from_secs(30);
/// Bytes are taken to be arriving for this long after some have.
const ARRIVING_FOR: Duration = Duration::from_millis(500);
/// The bytes of reads that were cut off may fill the link for this long, though nobody receives them.
const DRAINING_FOR: Duration = Duration::from_secs(8);

pub(crate) struct Transfers {
    state: Mutex<State>,
    /// The number of the oldest transfer that must wait.
    first_waiting: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// Each has a turn in the queue, whose limits bound their number.
    numbers: BTreeSet<u64>,
    next_number: u64,
    limit: Option<usize>,
    /// Small reads that were sent before the limit was last changed say nothing of it.
    changed_at: Instant,
    needed_at: Instant,
    last_arrival: Option<Instant>,
    last_trickle: Option<Instant>,
    last_cut: Option<Instant>,
    /// Since one was last in time, and when the first of them was sent.
    late_reads: u32,
    late_since: Instant,
    own_delay: Duration,
}

/// One read's place in the line, until this is dropped.
pub(crate) struct Transfer<'a> {
    transfers: &'a Transfers,
    number: u64,
}

impl Transfers {
    pub(crate) fn new() -> Self {
        Self { state: Mutex::default(), first_waiting: watch::Sender::new(u64::MAX) }
    }

    pub(crate) fn join(&self) -> Transfer<'_> {
        let number = self.change(|state| {
            state.next_number += 1;
            state.numbers.insert(state.next_number);
            state.next_number
        });
        Transfer { transfers: self, number }
    }

    /// Bytes have come of a body that `began` to arrive then.
    pub(crate) fn note_arrival(&self, began: Instant, now: Instant) {
        let mut state = self.state.lock();
        state.last_arrival = Some(now);
        if now - began >= TRICKLES_AFTER {
            state.last_trickle = Some(now);
        }
    }

    /// Whether several reads are under way and their bytes keep coming, or were until they were cut off.
    pub(crate) fn are_arriving(&self, now: Instant) -> bool {
        let state = self.state.lock();
        let is_arriving = state.last_arrival.is_some_and(|it| now - it < ARRIVING_FOR);
        state.is_draining(now) || is_arriving && state.numbers.len() > MIN_LIMIT
    }

    /// Whether reads were lately cut off. A call that seems to hang may then only be behind their bytes.
    pub(crate) fn are_draining(&self, now: Instant) -> bool {
        self.state.lock().is_draining(now)
    }

    pub(crate) fn late_after(&self) -> Duration {
        self.state.lock().late_after()
    }

    /// A small read is late. Says whether reads were cut off for that.
    pub(crate) fn note_late(&self, sent: Instant, now: Instant) -> bool {
        self.change(|state| {
            if sent <= state.changed_at || state.running() <= MIN_LIMIT {
                return false;
            }
            if state.late_reads == 0 {
                state.late_since = sent;
            }
            state.late_reads += 1;
            let is_lasting =
                state.late_reads >= MAX_LATE_READS && sent - state.late_since >= MIN_LATE_SPAN;
            // A link that has just been cut also brought some bytes after the read was sent.
            let is_full = is_lasting && state.last_trickle > Some(sent + (now - sent) / 2);
            if is_full {
                state.last_cut = Some(now);
                state.set_limit(MIN_LIMIT, now);
            }
            is_full
        })
    }

    /// A small read has ended, with an answer or without one.
    pub(crate) fn note_end(&self, sent: Instant, is_answered: bool, now: Instant) {
        self.change(|state| {
            let took = now - sent;
            if !is_answered {
                // In an outage, a limit would only have reads fail one after another.
                if state.last_arrival < Some(sent) && !state.is_draining(now) {
                    state.limit = None;
                }
                return;
            }
            if took < state.late_after() {
                state.late_reads = 0;
            }
            // What was cut off may still have been on the link, for about as long again.
            let is_light = state.running() <= MIN_LIMIT && sent > state.changed_at + took;
            state.own_delay = if is_light { took } else { state.own_delay.min(took) };
            let Some(limit) = state.limit else { return };
            if state.numbers.len() > limit {
                state.needed_at = now;
                let is_ample = took < state.late_after().mul_f64(AMPLE_SHARE)
                    || state.last_trickle.is_none_or(|it| now - it >= DRAINING_FOR);
                if sent > state.changed_at && is_ample {
                    state.set_limit(limit + limit / 2, now);
                }
            } else if now - state.needed_at >= LIMIT_LASTS {
                state.limit = None;
            }
        });
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let output = change(&mut state);
        let first = state.limit.and_then(|limit| state.numbers.iter().nth(limit));
        let first = first.copied().unwrap_or(u64::MAX);
        self.first_waiting.send_if_modified(|it| std::mem::replace(it, first) != first);
        output
    }
}

impl State {
    fn running(&self) -> usize {
        self.numbers.len().min(self.limit.unwrap_or(usize::MAX))
    }

    fn is_draining(&self, now: Instant) -> bool {
        self.last_cut.is_some_and(|it| now - it < DRAINING_FOR)
    }

    fn late_after(&self) -> Duration {
        MIN_LATE_AFTER.max(self.own_delay * 2)
    }

    fn set_limit(&mut self, limit: usize, now: Instant) {
        (self.limit, self.changed_at, self.needed_at, self.late_reads) = (Some(limit), now, now, 0);
    }
}

impl Transfer<'_> {
    /// Waits until it may run, or else until it must stop.
    pub(crate) async fn until_allowed(&self, is_allowed: bool) {
        let mut first_waiting = self.transfers.first_waiting.subscribe();
        let _ = first_waiting.wait_for(|first| (self.number < *first) == is_allowed).await;
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.transfers.change(|state| state.numbers.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millis))
    }

    /// Whether small reads that were `sent` then, and are all late, cut anything off.
    fn cuts(transfers: &Transfers, sent: &[u64], trickle_millis: u64) -> bool {
        sent.iter().any(|sent| {
            transfers.note_arrival(at(sent + 500 - trickle_millis), at(sent + 500));
            transfers.note_late(at(*sent), at(sent + 500))
        })
    }

    #[test]
    fn neither_a_stall_nor_a_slow_bucket_cuts_reads_off() {
        let cuts = |sent: &[u64], trickle_millis| {
            let transfers = Transfers::new();
            let _reads = [(); 30].map(|()| transfers.join());
            cuts(&transfers, sent, trickle_millis)
        };
        assert!(cuts(&[200, 400, 600], 400));
        assert!(!cuts(&[200, 210, 220, 230, 350], 400), "all were under way at once");
        assert!(!cuts(&[200, 400, 600, 800], 10), "each body came at once");
    }

    #[test]
    fn a_limit_does_not_outlast_the_narrow_link_because_the_bucket_has_become_slow() {
        let transfers = Transfers::new();
        let _reads = [(); 30].map(|()| transfers.join());
        assert!(cuts(&transfers, &[200, 400, 600], 400));
        transfers.note_end(at(2_000), true, at(2_100));
        for sent in (3_000..20_000).step_by(500) {
            transfers.note_end(at(sent), true, at(sent + 400));
        }
        assert_eq!(transfers.state.lock().running(), 30);
    }
}
