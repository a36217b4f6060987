//! The loops that a process cannot do without. If one of them ends, so does the process.
//!
//! Otherwise it would look alive while it never again took a namespace over, or revoked a key. Work for one
//! request or one namespace is not vital.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::OnceLock;
use std::{io, thread};

use futures::FutureExt;

type Ending = Box<dyn Fn(&str) + Send + Sync>;
static ENDING: OnceLock<Ending> = OnceLock::new();

/// Says how the process ends, given the name of the loop that has failed. Until then, as in a simulation of many
/// processes, such a panic is like any other.
pub fn on_failure(end: impl Fn(&str) + Send + Sync + 'static) {
    ENDING.get_or_init(|| Box::new(end));
}

/// Marks a task as vital, however it is then started. It may be cancelled, but must never return.
pub fn task<F: Future>(name: &'static str, work: F) -> impl Future<Output = ()> {
    finite_task(name, work.map(|_| -> Infallible { panic!("an endless loop has returned") }))
}

/// The same for one that returns once nothing needs it any more. Only its panic ends the process.
pub fn finite_task<F: Future>(name: &'static str, work: F) -> impl Future<Output = ()> {
    AssertUnwindSafe(work).catch_unwind().map(move |outcome| judge(name, outcome))
}

/// Starts a vital thread, which may return once nothing needs it any more.
pub fn thread(
    name: &'static str,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<thread::JoinHandle<()>> {
    let run = move || judge(name, catch_unwind(AssertUnwindSafe(work)));
    thread::Builder::new().name(name.into()).spawn(run)
}

/// Ends the process, since the loop of this `name` cannot go on.
pub fn end_process(name: &str) {
    if let Some(end) = ENDING.get() {
        end(name);
    }
}

fn judge<T>(name: &str, outcome: thread::Result<T>) {
    let Err(panic) = outcome else { return };
    end_process(name);
    resume_unwind(panic);
}
