//! The audit log's queue. No request waits long for the log, so when that falls behind, records are dropped.
//! The least important go first, and the log says how many are missing. A deletion is acknowledged only once its
//! record is [secure](AuditLog::secure).

use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_host::{Host, Instant};
use freshet_model::request::format_datetime;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::{Mutex as AsyncMutex, Notify, watch};

use super::record::json_line;
use super::settings::AuditDestination;
use super::sink::Sink;

/// Holds three seconds of 20,000 queries a second.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Beyond that, there is this much more room for each higher [`Priority`].
const RESERVED_BYTES: usize = 4 << 20;
/// Anybody can cause these, and must not be able to fill a disk with them.
const MAX_STRANGERS_PER_SECOND: u32 = 100;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a deletion's answer waits for a file or standard error. After that, none does until it has been written again.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// How long it waits for the bucket.
const MAX_BUCKET_WAIT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    /// Of a request that showed no key of ours.
    Stranger,
    Usual,
    Denial,
    Deletion,
}

pub(super) struct AuditLog {
    host: Host,
    node: String,
    bucket: Bucket,
    is_in_bucket: bool,
    queue: Mutex<Queue>,
    has_news: Notify,
    is_awaited: Notify,
    batches_written: watch::Sender<u64>,
    /// Its lock is held while it is written to.
    sink: AsyncMutex<Sink>,
}

/// The record of a deletion or the like, which a crash could still lose.
pub(crate) struct Unsecured {
    pub(super) batch: Option<u64>,
    /// Without ids, which the operator has not asked to have in the bucket.
    pub(super) line: Vec<u8>,
}

#[derive(Default)]
struct Queue {
    lines: Vec<u8>,
    dropped: u64,
    batches_taken: u64,
    is_stuck: bool,
    /// When the present second began, and how many strangers' records have come in it.
    strangers: (Instant, u32),
}

impl Queue {
    fn has_room(&mut self, priority: Priority, now: Instant) -> bool {
        let reserves = match priority {
            Priority::Stranger => {
                if now >= self.strangers.0 + Duration::from_secs(1) {
                    self.strangers = (now, 0);
                }
                self.strangers.1 += 1;
                if self.strangers.1 > MAX_STRANGERS_PER_SECOND {
                    return false;
                }
                0
            }
            Priority::Usual => 0,
            Priority::Denial => 1,
            Priority::Deletion => 2,
        };
        self.lines.len() < MAX_QUEUED_BYTES + reserves * RESERVED_BYTES
    }
}

impl AuditLog {
    pub(super) fn new(host: Host, node: String, bucket: Bucket, to: AuditDestination) -> Self {
        let (queue, has_news, is_awaited, batches_written) = Default::default();
        let is_in_bucket = to == AuditDestination::Bucket;
        let sink = Sink::new(host.clone(), bucket.clone(), to).into();
        Self {
            host,
            node,
            bucket,
            is_in_bucket,
            queue,
            has_news,
            is_awaited,
            batches_written,
            sink,
        }
    }

    /// Gives the number of the batch that will have `line`, unless it was dropped.
    pub(super) fn append(&self, line: &[u8], priority: Priority, now: Instant) -> Option<u64> {
        let mut queue = self.queue.lock();
        let was_empty = queue.lines.is_empty() && queue.dropped == 0;
        let batch = queue.has_room(priority, now).then_some(queue.batches_taken + 1);
        if batch.is_some() {
            queue.lines.extend_from_slice(line);
        } else {
            queue.dropped += 1;
            let from = if priority == Priority::Stranger { "stranger" } else { "key" };
            metrics::counter!("freshet_audit_records_dropped_total", "from" => from).increment(1);
        }
        drop(queue);
        if was_empty {
            self.has_news.notify_one();
        }
        batch
    }

    /// Writes a record at once if the log is idle, and otherwise in the next batch.
    pub(super) async fn run(&self) {
        loop {
            self.has_news.notified().await;
            let next = self.host.now() + self.sink.lock().await.spacing();
            // A batch is kept for as long as that takes. The queue behind it is bounded.
            while !self.flush().await {
                self.host.sleep(RETRY_PAUSE).await;
            }
            let _ = self.host.until(next, self.is_awaited.notified()).await;
        }
    }

    /// Waits until no crash can lose the record: until its batch is written, or else until its line is in the bucket.
    /// False if neither comes about in time.
    pub(super) async fn secure(&self, Unsecured { batch, line }: Unsecured) -> bool {
        match batch {
            Some(batch) if self.is_in_bucket => return self.awaits(batch, MAX_BUCKET_WAIT).await,
            Some(batch) if !self.queue.lock().is_stuck => {
                if self.awaits(batch, MAX_WAIT).await {
                    return true;
                }
                self.queue.lock().is_stuck = true;
            }
            _ => {}
        }
        let mut spare = Sink::new(self.host.clone(), self.bucket.clone(), AuditDestination::Bucket);
        matches!(self.host.timeout(MAX_BUCKET_WAIT, spare.write(line.into())).await, Ok(Ok(())))
    }

    /// Whether `batch` is written `within` that time.
    async fn awaits(&self, batch: u64, within: Duration) -> bool {
        self.is_awaited.notify_one();
        let mut written = self.batches_written.subscribe();
        self.host.timeout(within, written.wait_for(|it| *it >= batch)).await.is_ok()
    }

    /// Whether all that was queued before the call has been written.
    pub(super) async fn flush(&self) -> bool {
        let mut sink = self.sink.lock().await;
        let written = async {
            sink.finish_batch().await?;
            sink.write(self.take_batch()).await
        };
        let failure = written.await.err();
        if failure.is_none() {
            let mut queue = self.queue.lock();
            queue.is_stuck = false;
            self.batches_written.send_replace(queue.batches_taken);
        }
        failure.inspect(|error| tracing::warn!(%error, "cannot write the audit log")).is_none()
    }

    fn take_batch(&self) -> Bytes {
        let mut queue = self.queue.lock();
        let (mut lines, dropped) = (std::mem::take(&mut queue.lines), queue.dropped);
        queue.dropped = 0;
        queue.batches_taken += 1;
        drop(queue);
        if dropped > 0 {
            let (time, node) = (format_datetime(self.host.wall_time()).to_string(), &self.node);
            let gap = json!({"time": time, "node": node, "operation": "gap", "dropped": dropped});
            lines.extend(json_line(&gap));
        }
        lines.into()
    }
}

#[cfg(test)]
mod tests {
    use freshet_bucket::MemoryStore;

    use super::*;

    fn log_to(path: &std::path::Path) -> AuditLog {
        let host = Host::virtual_time(0);
        let bucket = Bucket::new(host.clone(), std::sync::Arc::new(MemoryStore::default()));
        let file = AuditDestination::File(path.into());
        file.prepare().unwrap();
        AuditLog::new(host, "node".into(), bucket, file)
    }

    #[tokio::test]
    async fn a_log_that_cannot_be_written_keeps_deletions_and_later_counts_what_it_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let (path, now) = (folder.path().join("audit"), Instant::default());
        let log = log_to(&path);
        std::fs::remove_dir_all(&folder).unwrap();
        log.append(b"first\n", Priority::Usual, now);
        assert!(!log.flush().await);
        for priority in [Priority::Usual, Priority::Denial] {
            (0..40).for_each(|_| _ = log.append(&vec![b' '; 1 << 20], priority, now));
        }
        log.append(b"deletion\n", Priority::Deletion, now);
        std::fs::create_dir(&folder).unwrap();
        assert!(log.flush().await);
        let text = std::fs::read_to_string(path).unwrap();
        let lines = Vec::from_iter(text.lines().map(str::trim));
        assert_eq!(lines[..2], ["first", "deletion"]);
        assert!(lines[2].contains(r#""dropped":44"#), "{}", lines[2]);
    }

    #[tokio::test]
    async fn strangers_are_limited_and_a_line_that_a_crash_cut_off_spoils_no_other() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "cut o").unwrap();
        let log = log_to(file.path());
        for second in [5, 6] {
            let now = Instant::after_boot(Duration::from_secs(second));
            (0..150).for_each(|_| _ = log.append(b"401\n", Priority::Stranger, now));
        }
        assert!(log.flush().await);
        let text = std::fs::read_to_string(&file).unwrap();
        assert_eq!(text.lines().filter(|line| *line == "401").count(), 200);
        assert!(text.contains(r#""dropped":100"#));
    }
}
