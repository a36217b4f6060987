//! Writes batches of the audit log to their destination. A batch that fails is taken up where it stopped,
//! so no line is written twice. A line that was cut off is begun again unless the file still ends with its start.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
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
    unwritten: Rest,
    /// Its key, if it goes to the bucket.
    key: String,
}

#[derive(Clone, Default)]
struct Rest {
    /// They begin with a whole line.
    lines: Bytes,
    /// If that was cut off: how many of its bytes were written, and where they ended.
    cut: Option<(usize, Option<End>)>,
}

/// A file's inode and length.
type End = (u64, u64);

impl AuditDestination {
    /// Makes it ready for a process that is starting. Fails if it is a file that cannot be written.
    pub fn prepare(&self) -> io::Result<()> {
        if let Self::File(path) = self { open(path).map(drop) } else { Ok(()) }
    }
}

impl Sink {
    pub(super) fn new(host: Host, bucket: Bucket, destination: AuditDestination) -> Self {
        Self { host, bucket, destination, unwritten: Rest::default(), key: String::new() }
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
        self.unwritten = Rest { lines, cut: None };
        self.finish_batch().await
    }

    pub(super) async fn finish_batch(&mut self) -> io::Result<()> {
        let (mut rest, destination) = (self.unwritten.clone(), self.destination.clone());
        if rest.lines.is_empty() {
            return Ok(());
        }
        if destination == AuditDestination::Bucket {
            self.bucket.put(&self.key, rest.lines).await.map_err(io::Error::other)?;
        } else {
            let append = move || {
                let written = match destination {
                    AuditDestination::File(path) => append_to_file(&path, &mut rest),
                    _ => rest.append_to(io::stderr().lock(), Path::new("/dev/stderr")),
                };
                (written, rest)
            };
            let written;
            (written, self.unwritten) = blocking(append).await?;
            written?;
        }
        self.unwritten = Rest::default();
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

fn append_to_file(path: &Path, rest: &mut Rest) -> io::Result<()> {
    let file = open(path)?;
    rest.append_to(&file, path)?;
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

impl Rest {
    /// Writes to `out`, which is open at `path`, and keeps what could not be written.
    fn append_to(&mut self, mut out: impl Write + AsFd, path: &Path) -> io::Result<()> {
        let begun_bytes = self.cut.filter(|cut| cut.1 == end_of(&out)).map_or(0, |cut| cut.0);
        if begun_bytes == 0 && ends_within_a_line(path) {
            out.write_all(b"\n")?;
        }
        let mut rest = self.lines.slice(begun_bytes..);
        let written = write_out(&mut out, &mut rest);
        let done = &self.lines[..self.lines.len() - rest.len()];
        let whole_bytes = done.iter().rposition(|byte| *byte == b'\n').map_or(0, |last| last + 1);
        self.cut = Some((done.len() - whole_bytes, end_of(&out)));
        self.lines.advance(whole_bytes);
        written
    }
}

fn end_of(out: &impl AsFd) -> Option<End> {
    let metadata = File::from(out.as_fd().try_clone_to_owned().ok()?).metadata().ok()?;
    metadata.is_file().then(|| (metadata.ino(), metadata.len()))
}

/// A crash or a full disk may have cut the last line off, and the next must not be joined to it. False if that
/// cannot be told, as of a pipe, or of a file to which the node may only append.
fn ends_within_a_line(path: &Path) -> bool {
    let last_byte = || {
        let offset = path.metadata().ok().filter(|it| it.is_file())?.len().checked_sub(1)?;
        let mut last = [0];
        File::open(path).ok()?.read_exact_at(&mut last, offset).ok().map(|()| last)
    };
    last_byte().is_some_and(|last| last != *b"\n")
}
