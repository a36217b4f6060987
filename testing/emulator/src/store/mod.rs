//! The durable objects: a redb database of records and small bodies, and files for large bodies.
//!
//! Reads see only committed transactions, and a transaction commits only after the files it names
//! are on disk. So nothing is ever shown that a crash could undo. A crash may leave files that no
//! record names, which the next start removes.

mod committer;
mod files;

use std::collections::{BTreeMap, HashSet};
use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};

use crate::stats::{KeyKind, Stored};
use committer::Committer;
pub(crate) use committer::{Change, Condition, Verdict};
use files::{Extent, Folder, Span};
pub(crate) use files::{Intake, Part};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const BODIES: TableDefinition<&str, &[u8]> = TableDefinition::new("bodies");

/// The database's page cache. The kernel's stands behind it.
const CACHE_BYTES: usize = 64 << 20;
/// How often a read starts over because its object was replaced before its files were open.
const READ_ATTEMPTS: usize = 16;

/// All that is known of an object, but its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    hash: u128,
    pub bytes: u64,
    pub modified_ms: u64,
    /// The files that hold the body, in order; none if it is in the database.
    extents: Vec<Extent>,
    /// The customer's key that it is under, or empty. It is stored as whatever follows the other fields.
    #[serde(skip)]
    pub key_name: String,
}

impl Record {
    fn encode(&self) -> Result<Vec<u8>> {
        Ok([&postcard::to_stdvec(self)?, self.key_name.as_bytes()].concat())
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (record, rest) = postcard::take_from_bytes(bytes)?;
        Ok(Self { key_name: std::str::from_utf8(rest)?.into(), ..record })
    }

    pub fn tag(&self) -> String {
        tag_of(self.hash)
    }
}

fn tag_of(hash: u128) -> String {
    format!("{hash:032x}")
}

/// A piece of a body, readable even after its object is deleted.
pub(crate) enum Piece {
    Loaded(Bytes),
    File(Span),
}

impl Piece {
    pub async fn load(self) -> std::io::Result<Bytes> {
        match self {
            Self::Loaded(bytes) => Ok(bytes),
            Self::File(span) => tokio::task::spawn_blocking(move || span.read()).await?,
        }
    }
}

/// A range of an object as it was at one instant.
pub(crate) struct Reading {
    pub record: Record,
    pub range: Range<u64>,
    pub pieces: Vec<Piece>,
}

type Totals = Arc<Mutex<BTreeMap<KeyKind, Stored>>>;

/// Keys are `bucket/key`.
pub(crate) struct Store {
    database: Arc<Database>,
    folder: Arc<Folder>,
    totals: Totals,
    committer: Committer,
}

impl Store {
    pub fn open(directory: &Path, is_durable: bool) -> Result<Self> {
        std::fs::create_dir_all(directory.join("files"))?;
        let database = Arc::new(open_database(directory)?);
        let (mut totals, mut named) = (BTreeMap::<KeyKind, Stored>::new(), HashSet::new());
        for entry in database.begin_read()?.open_table(RECORDS)?.iter()? {
            let (key, record) = entry?;
            let record = Record::decode(record.value())?;
            let stored = totals.entry(KeyKind::of(key.value()).0).or_default();
            stored.objects += 1;
            stored.bytes += record.bytes;
            named.extend(record.extents.iter().map(|extent| extent.file));
        }
        let folder = Arc::new(Folder::open(directory.join("files"), &named, is_durable)?);
        let totals = Arc::new(Mutex::new(totals));
        let committer = Committer::start(database.clone(), folder.clone(), totals.clone())?;
        Ok(Self { database, folder, totals, committer })
    }

    /// Somewhere to receive a body. A multipart upload's parts must be files, however small.
    pub fn intake(&self, force_file: bool) -> Intake {
        Intake::new(Arc::clone(&self.folder), force_file)
    }

    /// Returns once the verdict is durable.
    pub async fn commit(&self, change: Change) -> Result<Verdict> {
        self.committer.commit(change).await
    }

    /// The range of an object that `choose` picks, given its size.
    pub fn read(&self, key: &str, choose: impl Fn(u64) -> Range<u64>) -> Result<Option<Reading>> {
        for _ in 0..READ_ATTEMPTS {
            let transaction = self.database.begin_read()?;
            let records = transaction.open_table(RECORDS)?;
            let Some(found) = records.get(key)? else { return Ok(None) };
            let record = Record::decode(found.value())?;
            let range = choose(record.bytes);
            if record.extents.is_empty() {
                let bodies = transaction.open_table(BODIES)?;
                let body = bodies.get(key)?.context("body missing")?;
                let wanted = &body.value()[range.start as usize..range.end as usize];
                let pieces = vec![Piece::Loaded(Bytes::copy_from_slice(wanted))];
                return Ok(Some(Reading { record, range, pieces }));
            }
            match self.folder.spans(&record.extents, &range) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                spans => {
                    let pieces = spans?.into_iter().map(Piece::File).collect();
                    return Ok(Some(Reading { record, range, pieces }));
                }
            }
        }
        bail!("the files of {key} are missing")
    }

    /// Shows `visit` the objects under `prefix` and after `after`, in order, until it says no more.
    pub fn scan(
        &self,
        prefix: &str,
        after: &str,
        mut visit: impl FnMut(&str, Record) -> bool,
    ) -> Result<()> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let records = self.database.begin_read()?.open_table(RECORDS)?;
        for entry in records.range((start, Bound::<&str>::Unbounded))? {
            let (key, record) = entry?;
            let key = key.value();
            if !key.starts_with(prefix) || !visit(key, Record::decode(record.value())?) {
                break;
            }
        }
        Ok(())
    }

    pub fn totals(&self) -> BTreeMap<KeyKind, Stored> {
        self.totals.lock().clone()
    }
}

fn open_database(directory: &Path) -> Result<Database> {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES);
    let path = directory.join("objects.redb");
    if !path.exists() {
        // No record would name them, so they would be removed as if a crash had left them.
        let files = directory.join("files");
        if std::fs::read_dir(&files)?.next().is_some() {
            bail!("{} is not empty, but {} is missing", files.display(), path.display());
        }
        // Made under another name, so that a crash cannot leave half a database in place.
        let draft = directory.join("objects.freshet-draft");
        std::fs::File::create(&draft)?;
        let database = builder.create(&draft)?;
        let transaction = database.begin_write()?;
        transaction.open_table(RECORDS)?;
        transaction.open_table(BODIES)?;
        transaction.commit()?;
        std::fs::rename(draft, &path)?;
        std::fs::File::open(directory)?.sync_all()?;
    }
    Ok(builder.open(path)?)
}
