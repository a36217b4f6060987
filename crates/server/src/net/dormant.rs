//! Spares a busy task the polling of what it seldom hears from, such as its timers.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;

/// A future that is polled only if it was itself woken, and not whenever its task is.
pub(super) struct Dormant<F> {
    future: Pin<Box<F>>,
    alarm: Arc<Alarm>,
    /// A copy of the alarm's, which can be compared without its lock.
    task: Waker,
}

struct Alarm {
    has_rung: AtomicBool,
    task: Mutex<Waker>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.task.lock().wake_by_ref();
    }
}

impl<F: Future> Dormant<F> {
    pub fn new(future: F) -> Self {
        let task = Waker::noop().clone();
        let alarm = Alarm { has_rung: AtomicBool::new(true), task: Mutex::new(task.clone()) };
        Self { future: Box::pin(future), alarm: Arc::new(alarm), task }
    }
}

impl<F: Future> Future for Dormant<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        if !self.task.will_wake(context.waker()) {
            self.task = context.waker().clone();
            *self.alarm.task.lock() = self.task.clone();
        }
        if !self.alarm.has_rung.load(SeqCst) {
            return Poll::Pending;
        }
        self.alarm.has_rung.store(false, SeqCst);
        let waker = Waker::from(self.alarm.clone());
        self.future.as_mut().poll(&mut Context::from_waker(&waker))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[tokio::test]
    async fn it_is_polled_only_when_woken_and_then_wakes_the_task_that_has_it_now() {
        let (polls, (sender, mut receiver)) = (Cell::new(0), oneshot::channel());
        let mut dormant = Dormant::new(std::future::poll_fn(|context| {
            polls.set(polls.get() + 1);
            receiver.poll_unpin(context)
        }));
        (0..3).for_each(|_| assert!((&mut dormant).now_or_never().is_none()));
        tokio::spawn(async { sender.send(7) });
        assert_eq!((dormant.await, polls.get()), (Ok(7), 2));
    }
}
