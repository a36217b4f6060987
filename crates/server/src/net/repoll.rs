//! Polls a future again at once when it wakes itself, without going through the scheduler.
//!
//! hyper hands each request's body from one half of a connection's task to the other, which wakes
//! that very task. Tokio takes this for a yield, and wakes a second thread to steal the task: two
//! context switches and a cold cache for every request.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};

/// After this many polls in a row, other tasks get their turn.
const MAX_POLLS: usize = 4;

const POLLING: u8 = 1;
const WOKEN: u8 = 2;

struct Relay {
    state: AtomicU8,
    task: Waker,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) & POLLING == 0 {
            self.task.wake_by_ref();
        }
    }
}

/// Runs `future`. It must be the whole of a task, whose waker never changes.
pub(super) async fn repolling<F: Future>(future: F) -> F::Output {
    let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let relay = Arc::new(Relay { state: AtomicU8::new(0), task });
    let (waker, mut future) = (Waker::from(relay.clone()), pin!(future));
    poll_fn(|_| {
        for _ in 0..MAX_POLLS {
            relay.state.swap(POLLING, AcqRel);
            let poll = future.as_mut().poll(&mut Context::from_waker(&waker));
            if poll.is_ready() || relay.state.swap(0, AcqRel) & WOKEN == 0 {
                return poll;
            }
        }
        relay.task.wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scheduler_hears_of_every_wake_but_the_first_few_from_within() {
        struct Count(AtomicU8);
        impl Wake for Count {
            fn wake(self: Arc<Self>) {
                self.0.fetch_add(1, AcqRel);
            }
        }
        let wakes_heard = |from_within: usize, from_outside: bool| {
            let (count, mut polls, mut kept) = (Arc::new(Count(AtomicU8::new(0))), 0, None);
            let future = repolling(poll_fn(|context| {
                polls += 1;
                kept = Some(context.waker().clone());
                if polls <= from_within {
                    context.waker().wake_by_ref();
                }
                Poll::<()>::Pending
            }));
            let _ = Box::pin(future).as_mut().poll(&mut Context::from_waker(&count.clone().into()));
            kept.filter(|_| from_outside).inspect(Waker::wake_by_ref);
            (polls, count.0.swap(0, AcqRel))
        };
        assert_eq!(wakes_heard(2, false), (3, 0));
        assert_eq!(wakes_heard(2, true), (3, 1));
        assert_eq!(wakes_heard(100, false), (MAX_POLLS, 1));
    }
}
