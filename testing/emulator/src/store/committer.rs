//! The one thread that changes the store. It decides conditions in order, and commits all the
//! changes that are waiting with one fsync.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use redb::{Database, Durability, ReadableTable, Table};
use tokio::sync::{mpsc, oneshot};

use super::files::{Extent, Folder, Part};
use super::{BODIES, RECORDS, Record, Totals};
use crate::stats::KeyKind;

/// The most changes that wait, and so the most in one commit.
const MAX_WAITING: usize = 1024;
/// Commits start at least this far apart, so that a fast disk does not mean a commit per PUT.
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) enum Condition {
    None,
    Absent,
    Present,
    Matches(String),
}

pub(crate) enum Change {
    /// The body is either one part or several that are all files.
    Put {
        key: String,
        parts: Vec<Part>,
        condition: Condition,
        key_name: String,
    },
    Delete(Vec<String>),
}

pub(crate) enum Verdict {
    Saved { tag: String },
    Deleted,
    PreconditionFailed,
    NoSuchKey,
}

type Waiting = (Change, oneshot::Sender<Result<Verdict>>);

pub(super) struct Committer {
    queue: mpsc::Sender<Waiting>,
    // Declared after the queue, whose closing is what ends the thread.
    _thread: JoinOnDrop,
}

/// Lets the database be opened again as soon as the store is dropped.
struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

impl Committer {
    pub fn start(database: Arc<Database>, folder: Arc<Folder>, totals: Totals) -> Result<Self> {
        let (queue, mut waiting) = mpsc::channel(MAX_WAITING);
        let thread = std::thread::Builder::new().name("committer".into()).spawn(move || {
            let mut group = Vec::new();
            while waiting.blocking_recv_many(&mut group, MAX_WAITING) > 0 {
                let start = Instant::now();
                let (changes, replies): (Vec<Change>, Vec<oneshot::Sender<_>>) =
                    group.drain(..).unzip();
                let mut verdicts =
                    commit_group(&database, &folder, &totals, changes).map(Vec::into_iter);
                for reply in replies {
                    let _ = reply.send(match &mut verdicts {
                        Ok(verdicts) => Ok(verdicts.next().expect("a verdict for each change")),
                        Err(error) => Err(anyhow!("{error:#}")),
                    });
                }
                std::thread::sleep(COMMIT_INTERVAL.saturating_sub(start.elapsed()));
            }
        })?;
        Ok(Self { queue, _thread: JoinOnDrop(Some(thread)) })
    }

    pub async fn commit(&self, change: Change) -> Result<Verdict> {
        let (reply, verdict) = oneshot::channel();
        self.queue.send((change, reply)).await.map_err(|_| anyhow!("the store has stopped"))?;
        verdict.await?
    }
}

fn commit_group(
    database: &Database,
    folder: &Arc<Folder>,
    totals: &Totals,
    changes: Vec<Change>,
) -> Result<Vec<Verdict>> {
    let mut transaction = database.begin_write()?;
    if !folder.is_durable {
        transaction.set_durability(Durability::None)?;
    }
    let mut group = Group {
        records: transaction.open_table(RECORDS)?,
        bodies: transaction.open_table(BODIES)?,
        tally: Tally::default(),
    };
    let verdicts = changes.into_iter().map(|change| group.apply(change)).collect::<Result<_>>()?;
    let tally = group.finish();
    if tally.names_new_files && folder.is_durable {
        folder.sync()?;
    }
    transaction.commit()?;

    let mut totals = totals.lock();
    for (kind, objects, bytes) in tally.growth {
        let stored = totals.entry(kind).or_default();
        stored.objects = stored.objects.saturating_add_signed(objects);
        stored.bytes = stored.bytes.saturating_add_signed(bytes);
    }
    drop(totals);
    if !tally.freed.is_empty() {
        // Removing gigabytes takes long enough to delay the next commit.
        let folder = Arc::clone(folder);
        std::thread::spawn(move || tally.freed.iter().for_each(|freed| folder.remove(freed.file)));
    }
    Ok(verdicts)
}

/// What a group leaves to do outside the database.
#[derive(Default)]
struct Tally {
    names_new_files: bool,
    freed: Vec<Extent>,
    growth: Vec<(KeyKind, i64, i64)>,
}

struct Group<'t> {
    records: Table<'t, &'static str, &'static [u8]>,
    bodies: Table<'t, &'static str, &'static [u8]>,
    tally: Tally,
}

impl Group<'_> {
    fn finish(self) -> Tally {
        self.tally
    }

    fn apply(&mut self, change: Change) -> Result<Verdict> {
        match change {
            Change::Put { key, parts, condition, key_name } => {
                match self.refusal(&key, condition)? {
                    Some(refusal) => Ok(refusal),
                    None => self.put(&key, parts, key_name),
                }
            }
            Change::Delete(keys) => {
                keys.iter().try_for_each(|key| self.remove(key))?;
                Ok(Verdict::Deleted)
            }
        }
    }

    fn refusal(&self, key: &str, condition: Condition) -> Result<Option<Verdict>> {
        let found = self.records.get(key)?;
        let current = found.map(|found| Record::decode(found.value())).transpose()?;
        Ok(match (condition, current) {
            (Condition::Absent, Some(_)) => Some(Verdict::PreconditionFailed),
            (Condition::Present | Condition::Matches(_), None) => Some(Verdict::NoSuchKey),
            (Condition::Matches(tag), Some(record)) if tag != record.tag() => {
                Some(Verdict::PreconditionFailed)
            }
            _ => None,
        })
    }

    fn put(&mut self, key: &str, mut parts: Vec<Part>, key_name: String) -> Result<Verdict> {
        self.remove(key)?;
        let mut record = Record {
            hash: combined_hash(&parts),
            bytes: parts.iter().map(|part| part.bytes).sum(),
            modified_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            extents: Vec::new(),
            key_name,
        };
        for part in &mut parts {
            if let Some(draft) = &mut part.draft {
                // Kept before the commit, because a commit that reports failure may yet be on disk.
                draft.keep();
                record.extents.push(Extent { file: draft.number, bytes: part.bytes });
                self.tally.names_new_files = true;
            } else {
                self.bodies.insert(key, part.inline.as_slice())?;
            }
        }
        self.records.insert(key, record.encode()?.as_slice())?;
        self.tally.growth.push((KeyKind::of(key).0, 1, record.bytes as i64));
        Ok(Verdict::Saved { tag: record.tag() })
    }

    fn remove(&mut self, key: &str) -> Result<()> {
        if let Some(old) = self.records.remove(key)? {
            let old = Record::decode(old.value())?;
            self.bodies.remove(key)?;
            self.tally.growth.push((KeyKind::of(key).0, -1, -(old.bytes as i64)));
            self.tally.freed.extend(old.extents);
        }
        Ok(())
    }
}

fn combined_hash(parts: &[Part]) -> u128 {
    if let [only] = parts {
        return only.hash;
    }
    let hashes: Vec<u8> = parts.iter().flat_map(|part| part.hash.to_le_bytes()).collect();
    xxhash_rust::xxh3::xxh3_128(&hashes)
}
