//! Threads for one lane of CPU-bound work, served in arrival order.
//!
//! Each item has a caller waiting on it, so the callers' own admission limits bound the queue.

use crossbeam_channel::Sender;

type Work = Box<dyn FnOnce() + Send>;

pub(crate) struct Pool(Sender<Work>);

impl Pool {
    pub(crate) fn start(
        name: &str,
        threads: usize,
        niceness: i32,
        before_each: impl Fn() + Clone + Send + 'static,
    ) -> Self {
        let (sender, receiver) = crossbeam_channel::unbounded::<Work>();
        for _ in 0..threads.max(1) {
            let (receiver, before_each) = (receiver.clone(), before_each.clone());
            let serve = move || {
                // Linux keeps niceness per thread; elsewhere this would slow the whole process.
                if cfg!(target_os = "linux")
                    && let Err(error) = rustix::process::nice(niceness)
                {
                    tracing::debug!(%error, "could not lower a thread's priority");
                }
                for work in receiver {
                    before_each();
                    work();
                }
            };
            std::thread::Builder::new().name(name.into()).spawn(serve).expect("threads can start");
        }
        Self(sender)
    }

    pub(crate) fn run(&self, work: Work) {
        self.0.send(work).expect("the threads outlive the pool's sender");
    }
}
