//! Carries log lines to a thread of their own, so that logging neither fails nor blocks.
//!
//! A line that finds the queue full, or that cannot be written, is dropped and counted.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use freshet_host::vital;

const MAX_QUEUED_LINES: usize = 4096;
/// How long a process that is ending waits for its last lines to be written.
const DRAIN_LIMIT: Duration = Duration::from_secs(1);
const DRAIN_INTERVAL: Duration = Duration::from_millis(1);

/// Each write to it is one whole line.
#[derive(Clone)]
pub struct LogQueue {
    lines: SyncSender<Vec<u8>>,
    unwritten: Arc<AtomicUsize>,
}

impl LogQueue {
    pub fn start(mut out: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, queued) = sync_channel::<Vec<u8>>(MAX_QUEUED_LINES);
        let queue = Self { lines, unwritten: Arc::default() };
        let unwritten = queue.unwritten.clone();
        vital::thread("log", move || {
            for line in queued {
                settle(&unwritten, out.write_all(&line).is_ok());
            }
        })?;
        Ok(queue)
    }

    /// Waits briefly for the lines so far to be written.
    pub fn drain(&self) {
        let deadline = Instant::now() + DRAIN_LIMIT;
        while self.unwritten.load(Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(DRAIN_INTERVAL);
        }
    }
}

fn settle(unwritten: &AtomicUsize, was_written: bool) {
    if !was_written {
        metrics::counter!("freshet_log_lines_dropped_total").increment(1);
    }
    unwritten.fetch_sub(1, Relaxed);
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.into()).is_err() {
            settle(&self.unwritten, false);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn logging_goes_on_while_the_reader_stalls_and_after_it_has_gone() {
        let (mut reader, writer) = io::pipe().unwrap();
        let mut queue = LogQueue::start(writer).unwrap();
        let mut flood = || (0..4 * MAX_QUEUED_LINES).all(|_| queue.write_all(&[7; 100]).is_ok());
        assert!(flood());
        let mut first = [0; 100];
        reader.read_exact(&mut first).unwrap();
        assert_eq!(first, [7; 100]);
        drop(reader);
        assert!(flood());
    }
}
