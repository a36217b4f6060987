//! Short waits of the network threads' own tasks.
//!
//! Tokio would round such a wait up to whole milliseconds, wake one of its threads to set the timer, and
//! wake it again when that ends. These are looked at whenever the sockets are, and so wake no other thread.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

/// A timer that nobody waits for may stay until it is due, so this also bounds their number.
pub(super) const MAX_SHORT_WAIT: Duration = Duration::from_millis(10);

/// The earliest comes first.
#[derive(Default)]
pub(super) struct Timers(VecDeque<(Instant, oneshot::Sender<()>)>);

impl Timers {
    /// Completes once it has been [taken](Self::take_due) and dropped.
    pub fn add(&mut self, due: Instant) -> oneshot::Receiver<()> {
        let (sender, ended) = oneshot::channel();
        self.0.insert(self.0.partition_point(|(other, _)| *other <= due), (due, sender));
        ended
    }

    pub fn time_to_next(&mut self) -> Option<Duration> {
        // Most are for hedges that were never needed, and must wake no thread.
        while self.0.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
        self.0.front().map(|(due, _)| due.saturating_duration_since(Instant::now()))
    }

    pub fn take_due(&mut self) -> Option<oneshot::Sender<()>> {
        self.time_to_next().filter(Duration::is_zero)?;
        self.0.pop_front().map(|(_, sender)| sender)
    }
}
