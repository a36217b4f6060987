//! What a panic does to a node or an indexer. It is logged, and one in a vital loop ends the process.

use std::backtrace::{Backtrace, BacktraceStatus};

use freshet_host::vital;

use super::log_queue::LogQueue;

pub fn handle(log: LogQueue) {
    // The usual hook writes to standard error, which blocks while nobody reads that.
    std::panic::set_hook(Box::new(|panic| {
        let trace =
            Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        let (thread, backtrace) = (std::thread::current(), trace.map(tracing::field::display));
        tracing::error!(thread = thread.name(), backtrace, "{panic}");
    }));
    // An orderly stop may need that very loop, and a crash is always safe.
    vital::on_failure(move |name| {
        tracing::error!(name, "a vital loop has failed, so the process ends");
        log.drain();
        std::process::exit(1);
    });
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const FAILING: &str = "FAILING_LOOP";

    /// Runs in a process of its own, which ends with success unless the failure ends it.
    fn fail(kind: &str) {
        let log = LogQueue::start(std::io::stderr()).unwrap();
        let writer = log.clone();
        tracing_subscriber::fmt().with_writer(move || writer.clone()).init();
        handle(log);
        let task = || futures::executor::block_on(vital::task("a", async { panic!("planted") }));
        let _ = match kind {
            "thread" => vital::thread("a", || panic!("planted")).unwrap().join(),
            "return" => {
                std::thread::spawn(|| futures::executor::block_on(vital::task("planted", async {})))
                    .join()
            }
            _ => std::thread::spawn(task).join(),
        };
    }

    #[test]
    fn a_panic_in_a_vital_loop_is_logged_and_ends_the_process() {
        if let Ok(kind) = std::env::var(FAILING) {
            return fail(&kind);
        }
        for kind in ["thread", "task", "return"] {
            let mut this_test = Command::new(std::env::current_exe().unwrap());
            let ended =
                this_test.arg("a_panic_in_a_vital_loop").env(FAILING, kind).output().unwrap();
            let log = String::from_utf8_lossy(&ended.stderr);
            assert_eq!(ended.status.code(), Some(1), "{log}");
            assert!(log.contains("panicked at") && log.contains("planted"), "{log}");
        }
    }
}
