//! One question or probe serves many queries, but only those that came *before it was begun*.
//!
//! A query that joined a round already under way could miss a write that was acknowledged between
//! the round's start and its own. So a query always joins the next round.

use std::pin::Pin;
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

type Sender<T> = oneshot::Sender<Result<T, Error>>;

/// The queries that wait for the next round.
pub(super) struct Rounds<T> {
    host: Host,
    progress: Mutex<Progress<T>>,
    is_wanted: Notify,
}

struct Progress<T> {
    next: Option<(Sender<T>, Outcome<T>)>,
    under_way: Option<Outcome<T>>,
    unanswered_since: Option<Instant>,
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
    pub max_in_flight: usize,
}

impl<T: Clone> Rounds<T> {
    pub fn new(host: Host) -> Arc<Self> {
        let progress = Mutex::new(Progress { next: None, under_way: None, unanswered_since: None });
        Arc::new(Self { host, progress, is_wanted: Notify::new() })
    }

    /// The outcome of a round that begins after this call.
    pub fn join(&self) -> Outcome<T> {
        let mut progress = self.progress.lock();
        let (_, outcome) = progress.next.get_or_insert_with(|| {
            self.is_wanted.notify_one();
            let (sender, receiver) = oneshot::channel();
            (sender, Outcome(receiver.shared()))
        });
        outcome.clone()
    }

    /// The round that began last, unless one has finished since. Only a planted bug joins it.
    pub fn under_way(&self) -> Option<Outcome<T>> {
        self.progress.lock().under_way.clone()
    }

    /// When the first round since the last success began.
    pub fn unanswered_since(&self) -> Option<Instant> {
        self.progress.lock().unanswered_since
    }

    /// Does `work` for each round, for ever.
    pub async fn run<F: Future<Output = Result<T, Error>>>(
        &self,
        pace: Pace,
        work: impl Fn() -> F,
    ) {
        let (host, work) = (&self.host, &work);
        let (mut running, mut next_start) = (FuturesUnordered::new(), host.now());
        loop {
            let next = async {
                if host.now() < next_start {
                    host.sleep_until(next_start).await;
                }
                self.begin().await
            };
            tokio::select! {
                biased;
                Some(has_succeeded) = running.next() => {
                    if has_succeeded && running.is_empty() {
                        next_start = host.now();
                    }
                }
                sender = next, if running.len() < pace.max_in_flight => {
                    next_start = host.now() + pace.spacing;
                    running.push(async move { self.finish(sender, work().await) });
                }
            }
        }
    }

    /// Waits until a query has joined, and closes the round. Only then may its work start.
    async fn begin(&self) -> Sender<T> {
        loop {
            self.is_wanted.notified().await;
            let mut progress = self.progress.lock();
            if let Some((sender, outcome)) = progress.next.take() {
                progress.under_way = Some(outcome);
                progress.unanswered_since.get_or_insert(self.host.now());
                return sender;
            }
        }
    }

    /// True if the round has succeeded.
    fn finish(&self, sender: Sender<T>, result: Result<T, Error>) -> bool {
        let (mut progress, has_succeeded) = (self.progress.lock(), result.is_ok());
        progress.under_way = None;
        progress.unanswered_since.take_if(|_| has_succeeded);
        drop(progress);
        let _ = sender.send(result);
        has_succeeded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_round_serves_all_who_came_before_it_began_and_nobody_who_came_after() {
        let rounds = Rounds::new(Host::virtual_time(0));
        let (first, second) = (rounds.join(), rounds.join());
        let round = rounds.begin().await;
        let late = rounds.join();
        rounds.finish(round, Ok(1));
        rounds.finish(rounds.begin().await, Ok(2));
        assert_eq!([first.await, second.await, late.await], [Ok(1), Ok(1), Ok(2)]);
    }
}
