//! The interface that a real machine and a simulated one both provide.

use std::time::Duration;

use futures::future::BoxFuture;

use crate::Instant;

/// What a machine, real or simulated, provides. Code uses it through [`Host`](crate::Host).
pub trait Machine: Send + Sync + 'static {
    /// Elapsed time, counting any suspension.
    fn now(&self) -> Instant;
    /// The processor time that the calling thread has used. A machine that does not keep track of it
    /// gives elapsed time.
    fn thread_time(&self) -> Duration {
        self.now() - Instant::default()
    }
    /// The same for all the process's threads together. Zero if the machine does not keep track of it.
    fn process_time(&self) -> Duration {
        Duration::ZERO
    }
    /// Milliseconds since 1970.
    fn wall_time(&self) -> i64;
    /// Completes once `duration` has elapsed.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Unpredictable bits.
    fn random(&self) -> u64;
    /// Runs a task until it ends or the process does.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs CPU-bound work away from the async threads.
    fn compute(&self, lane: Lane, work: Box<dyn FnOnce() + Send>);
    /// As [`Self::compute`], but without waiting for a thread to be free. The caller bounds how many run.
    fn compute_at_once(&self, lane: Lane, work: Box<dyn FnOnce() + Send>) {
        self.compute(lane, work);
    }
    /// Whether computations may start threads of their own. On a simulated machine that could not be replayed.
    fn has_real_threads(&self) -> bool {
        false
    }
    /// How long searches have lately waited for a thread, if the machine keeps track.
    fn search_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// How many clients have sent something that no thread has had the time to read.
    fn unread_requests(&self) -> usize {
        0
    }
}

/// Which threads run a piece of CPU-bound work. Lanes never queue behind one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// A long search for a waiting client, or its large request or reply, at a lower scheduling priority.
    Query,
    /// A search of about a millisecond. It gives way to the threads that serve connections, and to nothing else.
    Medium,
    /// A search so short that a change of thread would cost a good part of it. A node runs it on the
    /// threads that serve connections, and a plain machine at once on the calling thread.
    Brief,
    /// Parsing, encoding and applying writes, and loading blocks.
    Write,
    /// Indexing, at a lower scheduling priority.
    Background,
}
