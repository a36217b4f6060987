//! The clock, randomness, tasks and threads that a process is given.
//!
//! Protocol code reaches none of these directly, so the same code runs on a machine
//! ([`Host::system`]) and, replayably, under simulation.

mod apart;
mod backoff;
mod instant;
mod machine;
pub mod planting;
mod pool;
mod share;
mod system;
mod tenant_turns;
mod virtual_time;
pub mod vital;

use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_governor::{catch_panic, supervise};
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};

pub use apart::apart;
pub use backoff::Backoff;
pub use instant::Instant;
pub use machine::{Lane, Machine};
pub use share::{Account, Share, Stop};
pub use tenant_turns::TenantTurns;

/// A running task. Dropping it cancels the task; awaiting it gives the task's output.
pub type Task<T> = RemoteHandle<T>;

/// The time allowed ran out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elapsed;

/// A process's handle on its machine. Cheap to clone.
#[derive(Clone)]
pub struct Host(Arc<dyn Machine>);

impl Host {
    /// A host on the given machine.
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self(machine)
    }

    /// The real machine, with `threads` for each lane. Tasks go to the current Tokio runtime.
    pub fn system(threads: usize) -> Self {
        Self(Arc::new(system::System::new(threads)))
    }

    /// For tests: Tokio's pausable clock, seeded randomness, and computation run inline.
    pub fn virtual_time(seed: u64) -> Self {
        Self(Arc::new(virtual_time::VirtualTime::new(seed)))
    }

    /// The machine, for wrapping in another.
    pub fn machine(&self) -> Arc<dyn Machine> {
        self.0.clone()
    }

    /// Elapsed time, counting any suspension. Comparable only within this process.
    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// Tells the time since this call, for code that has no host.
    pub fn stopwatch(&self) -> impl Fn() -> Duration + Send + use<> {
        let (host, began) = (self.clone(), self.now());
        move || host.now() - began
    }

    /// The processor time that the calling thread has used, which leaves out its waits for a core.
    pub fn thread_time(&self) -> Duration {
        self.0.thread_time()
    }

    /// The same for all the process's threads together.
    pub fn process_time(&self) -> Duration {
        self.0.process_time()
    }

    /// Milliseconds since 1970. It may be wrong or jump, so no answer may depend on it.
    pub fn wall_time(&self) -> i64 {
        self.0.wall_time()
    }

    /// How long searches have lately waited for a thread, if the machine keeps track.
    pub fn search_delay(&self) -> Duration {
        self.0.search_delay()
    }

    /// Unpredictable bits.
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// Enough unpredictable bits to name something uniquely, for ever.
    pub fn token(&self) -> u128 {
        u128::from(self.random()) << 64 | u128::from(self.random())
    }

    /// A duration between half and one and a half times `mean`, to spread retries out.
    pub fn jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + (self.random() % 1024) as f64 / 1024.0)
    }

    /// Completes once `duration` has elapsed.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    /// Completes at `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep(deadline - self.now())
    }

    /// Runs `future` until `deadline`. One that is ready at once costs no timer.
    pub async fn until<F: Future>(
        &self,
        deadline: Instant,
        future: F,
    ) -> Result<F::Output, Elapsed> {
        let future = pin!(future);
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.sleep_until(deadline).await } => Err(Elapsed),
        }
    }

    /// Runs `future` for at most `limit`.
    pub async fn timeout<F: Future>(
        &self,
        limit: Duration,
        future: F,
    ) -> Result<F::Output, Elapsed> {
        self.until(self.now() + limit, future).await
    }

    /// Starts a task that lives as long as the returned handle.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, future: F) -> Task<F::Output> {
        let (task, handle) = future.remote_handle();
        self.0.spawn(task.boxed());
        handle
    }

    /// Starts a task that nobody can cancel.
    pub fn detach(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(future.boxed());
    }

    /// Runs `work` on a lane's threads, for as long as the caller waits: once that has gone, the work
    /// stops where it next [counts its time](freshet_governor::spend). A panic resurfaces in the caller and spares the thread.
    pub async fn compute<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let work = move || {
            if !sender.is_closed()
                && let Some(ended) = supervise(|| sender.is_closed(), || catch_panic(work))
            {
                let _ = sender.send(ended);
            }
        };
        self.0.compute(lane, Box::new(work));
        match receiver.await {
            Ok(Ok(output)) => output,
            Ok(Err(panic)) => resume_unwind(panic),
            // Work is dropped only when the process is ending, or the caller's query is being stopped.
            Err(_) => std::future::pending().await,
        }
    }
}
