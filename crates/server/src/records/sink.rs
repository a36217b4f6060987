//! Writes batches of the audit log to their destination. A batch that fails is taken up where it stopped,
//! so no line is written twice.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, Bytes};
use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_storage::paths;

use super::settings::AuditDestination;
use crate::gzip;

/// The least time between two batches: each costs a sync of the file, or a PUT.
const FILE_SPACING: Duration = Duration::from_millis(100);
const BUCKET_SPACING: Duration = Duration::from_secs(1);

pub(super) struct Sink {
    host: Host,
    bucket: Bucket,
    destination: AuditDestination,
    /// What is left of the batch in hand.
    unwritten: Bytes,
    /// Its key, if it goes to the bucket.
    key: String,
}

impl AuditDestination {
    /// Makes it ready for a process that is starting. Fails if it is a file that cannot be written.
    pub fn prepare(&self) -> io::Result<()> {
        if let Self::File(path) = self { end_last_line(path) } else { Ok(()) }
    }
}

impl Sink {
    pub(super) fn new(host: Host, bucket: Bucket, destination: AuditDestination) -> Self {
        Self { host, bucket, destination, unwritten: Bytes::new(), key: String::new() }
    }

    pub(super) fn spacing(&self) -> Duration {
        if self.destination == AuditDestination::Bucket { BUCKET_SPACING } else { FILE_SPACING }
    }

    /// Call it only once the last batch is [finished](Self::finish_batch).
    pub(super) async fn write(&mut self, mut lines: Bytes) -> io::Result<()> {
        if self.destination == AuditDestination::Bucket && !lines.is_empty() {
            self.key = paths::records(paths::AUDIT, self.host.wall_time(), self.host.random());
            lines = blocking(move || gzip::deflate(&lines)).await?.into();
        }
        self.unwritten = lines;
        self.finish_batch().await
    }

    pub(super) async fn finish_batch(&mut self) -> io::Result<()> {
        let (mut rest, destination) = (self.unwritten.clone(), self.destination.clone());
        if rest.is_empty() {
            return Ok(());
        }
        if destination == AuditDestination::Bucket {
            self.bucket.put(&self.key, rest).await.map_err(io::Error::other)?;
        } else {
            let append = move || {
                let written = match destination {
                    AuditDestination::File(path) => append_to_file(&path, &mut rest),
                    _ => write_out(io::stderr().lock(), &mut rest),
                };
                (written, rest)
            };
            let written;
            (written, self.unwritten) = blocking(append).await?;
            written?;
        }
        self.unwritten = Bytes::new();
        Ok(())
    }
}

/// The lanes will not do, since a node that is short of CPU must still keep its records.
#[allow(clippy::disallowed_methods, reason = "no records are kept under simulation")]
pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}

/// It is opened anew for each batch, so it can be rotated by renaming it.
fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().create(true).append(true).open(path)
}

fn append_to_file(path: &Path, rest: &mut Bytes) -> io::Result<()> {
    let file = open(path)?;
    write_out(&file, rest)?;
    // A pipe or a terminal cannot be synced.
    if file.metadata()?.is_file() { file.sync_data() } else { Ok(()) }
}

/// Leaves in `rest` what could not be written.
fn write_out(mut out: impl Write, rest: &mut Bytes) -> io::Result<()> {
    while !rest.is_empty() {
        match out.write(rest)? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => rest.advance(written),
        }
    }
    Ok(())
}

/// A crash may have cut the last line off, and the next must not be joined to it.
fn end_last_line(path: &Path) -> io::Result<()> {
    let (mut file, mut last) = (open(path)?, [b'\n']);
    if let Some(offset) = file.metadata()?.len().checked_sub(1) {
        // The node may be allowed only to append.
        let _ = File::open(path).and_then(|it| it.read_exact_at(&mut last, offset));
    }
    if last == [b'\n'] { Ok(()) } else { file.write_all(b"\n") }
}
