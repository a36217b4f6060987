//! One question or probe serves many queries, but only those that came *before it was begun*.
//!
//! A query that joined a round already under way could miss a write that was acknowledged between
//! the round's start and its own. So a query always joins the next round.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshet_host::{Host, Instant};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::budget::ProbeBudget;

type Sender<T> = oneshot::Sender<Result<T, Error>>;

/// The queries that wait for the next round, and the batch `B` in which they say what they need of it.
pub(super) struct Rounds<T, B = ()> {
    host: Host,
    progress: Mutex<Progress<T, B>>,
    is_wanted: Notify,
}

struct Progress<T, B> {
    next: Option<(Sender<T>, Outcome<T>, B)>,
    unanswered_since: Option<Instant>,
    last_answered: Instant,
}

/// What a round comes to. It may be awaited again after it is ready.
#[derive(Clone)]
pub(super) struct Outcome<T>(Shared<oneshot::Receiver<Result<T, Error>>>);

impl<T: Clone> Future for Outcome<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let again = self.0.clone();
        let result = ready!(self.0.poll_unpin(context));
        self.0 = again;
        Poll::Ready(result.unwrap_or_else(|_| Err(unavailable("the follower has stopped"))))
    }
}

/// A round begins as soon as the last has succeeded. Slow ones overlap, so that a query waits for
/// the next to begin and not for the last to end.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// The least time after the start of a round that is still under way, or that failed.
    pub spacing: Duration,
    /// Added to that for each earlier round that is still under way too.
    pub back_off: Duration,
    pub max_in_flight: usize,
}

impl<T: Clone, B: Default> Rounds<T, B> {
    pub fn new(host: Host) -> Arc<Self> {
        let (next, unanswered_since, last_answered) = Default::default();
        let progress = Mutex::new(Progress { next, unanswered_since, last_answered });
        Arc::new(Self { host, progress, is_wanted: Notify::new() })
    }

    /// The outcome of a round that begins after this call.
    pub fn join(&self) -> Outcome<T> {
        self.join_with(|_| ())
    }

    /// The same, for a query that has something to `add` to that round's batch.
    pub fn join_with(&self, add: impl FnOnce(&mut B)) -> Outcome<T> {
        let mut progress = self.progress.lock();
        let (_, outcome, batch) = progress.next.get_or_insert_with(|| {
            self.is_wanted.notify_one();
            let (sender, receiver) = oneshot::channel();
            (sender, Outcome(receiver.shared()), B::default())
        });
        add(batch);
        outcome.clone()
    }

    /// Since when rounds have gone unanswered, for a query that `arrived` then. The time that earlier
    /// queries have waited counts too, and any success starts it afresh.
    pub fn silent_since(&self, arrived: Instant) -> Instant {
        let progress = self.progress.lock();
        progress.unanswered_since.unwrap_or(arrived.max(progress.last_answered))
    }

    /// What these rounds are for was found out, by one of them or in another way.
    pub fn note_answer(&self) {
        let mut progress = self.progress.lock();
        (progress.unanswered_since, progress.last_answered) = (None, self.host.now());
    }

    /// Does `work` for each round, for ever. While one waits for its turn in a `budget`, more may join it.
    pub async fn run<F: Future<Output = Result<T, Error>>>(
        &self,
        pace: Pace,
        budget: Option<&ProbeBudget>,
        work: impl Fn(B) -> F,
    ) {
        let (host, work) = (&self.host, &work);
        let (mut running, mut next_start) = (FuturesUnordered::new(), host.now());
        // It outlasts the end of an earlier round, and so keeps its place in the budget's queue.
        let mut next = pin!(self.await_next(next_start, budget));
        loop {
            tokio::select! {
                biased;
                Some(has_succeeded) = running.next() => {
                    if has_succeeded && running.is_empty() && host.now() < next_start {
                        next_start = host.now();
                        next.set(self.await_next(next_start, budget));
                    }
                }
                () = &mut next, if running.len() < pace.max_in_flight => {
                    next_start = host.now() + pace.spacing + pace.back_off * running.len() as u32;
                    next.set(self.await_next(next_start, budget));
                    let (sender, batch) = self.begin();
                    running.push(async move { self.finish(sender, work(batch).await) });
                }
            }
        }
    }

    /// Ends once a query is waiting for the next round, and that may begin.
    async fn await_next(&self, not_before: Instant, budget: Option<&ProbeBudget>) {
        loop {
            while !self.is_awaited() {
                self.is_wanted.notified().await;
            }
            // Most rounds end before the next is wanted, and so set no timer.
            if self.host.now() < not_before {
                self.host.sleep_until(not_before).await;
            }
            let may_begin = match budget {
                Some(budget) => budget.await_turn(|| self.is_awaited()).await,
                None => self.is_awaited(),
            };
            if may_begin {
                return;
            }
        }
    }

    /// Queries that have gone since they joined the next round no longer need it.
    fn is_awaited(&self) -> bool {
        let next = &mut self.progress.lock().next;
        next.take_if(|(_, outcome, _)| outcome.0.strong_count() <= Some(1));
        next.is_some()
    }

    /// Closes the next round. Only then may its work start.
    fn begin(&self) -> (Sender<T>, B) {
        let mut progress = self.progress.lock();
        let (sender, _, batch) = progress.next.take().expect("a query has joined");
        progress.unanswered_since.get_or_insert(self.host.now());
        (sender, batch)
    }

    /// True if the round has succeeded.
    fn finish(&self, sender: Sender<T>, result: Result<T, Error>) -> bool {
        let has_succeeded = result.is_ok();
        if has_succeeded {
            self.note_answer();
        }
        let _ = sender.send(result);
        has_succeeded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_round_serves_all_who_came_before_it_began_and_nobody_who_came_after() {
        let rounds = Rounds::<_>::new(Host::virtual_time(0));
        let (first, second) = (rounds.join(), rounds.join());
        let round = rounds.begin().0;
        let late = rounds.join();
        rounds.finish(round, Ok(1));
        rounds.finish(rounds.begin().0, Ok(2));
        assert_eq!([first.await, second.await, late.await], [Ok(1), Ok(1), Ok(2)]);
    }
}
