//! Reading the change notes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_bucket::{Bucket, Listed};
use freshet_format::envelope;
use freshet_model::{Error, Name};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{CLOCK_MARGIN_MS, COVER_MS, KEPT_MS, NOTE_SPAN_MS, Note, Unstored, key, parse_key};
use crate::errors::unreachable;
use crate::list::{PAGE_KEYS, Walk, pages};
use crate::paths::{CHANGES, MARKERS, Marker};

/// To read more notes would take about as long as to look at every namespace.
const MAX_NOTES: usize = 2048;
const CONCURRENT_READS: usize = 64;
/// Every namespace that was written in the last day may have a reminder among them.
const ALL_MARKERS: Walk = Walk { folder: MARKERS, width: 128, keeps_namespaces_whole: false };
/// That listing is cut at every so many names, so that most parts take one page.
const NAMES_PER_CUT: usize = PAGE_KEYS / 2;
/// A node whose open note is older than this is not waited for.
const PATIENCE_MS: i64 = 15_000;

/// How a reader learns of the changes that are in no note yet.
pub enum Witnesses {
    /// It asked the nodes after the time `asked_at`, and these have answered.
    Asked {
        /// The bucket's time of day.
        asked_at: i64,
        /// One for each.
        answers: Vec<Unstored>,
    },
    /// It has only the bucket, so its answer ends a few seconds ago.
    None,
}

/// One finding. A later change of the same namespace gives another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Change {
    /// The namespace.
    pub name: Name,
    time: i64,
    process: u64,
}

/// The answer of [`Reader::since`].
#[derive(Debug)]
pub struct Changed {
    /// `None` if any namespace may have changed.
    pub changes: Option<BTreeSet<Change>>,
    /// It has every change that was acknowledged before this time, from which the next call may go on.
    pub until: i64,
}

type Wanted<'a> = &'a (dyn Fn(&Name) -> bool + Sync);

/// Reads the notes. It remembers the latest silence of a node, so that only one poll has to find that out.
#[derive(Default)]
pub struct Reader {
    silence: Mutex<Silence>,
    /// Where to cut the next listing of the markers.
    cuts: Mutex<Vec<Name>>,
}

#[derive(Clone, Default)]
struct Silence {
    /// The node can have acknowledged changes up to this time.
    until: i64,
    /// The names that had a marker after then. With the notes, those account for all that it did.
    marked: Option<Arc<[Name]>>,
}

impl Reader {
    /// One that knows most of the `names` that there are, in order, and so is quick even at its first silence.
    pub fn expecting<'a>(names: impl Iterator<Item = &'a Name>) -> Self {
        let cuts = Mutex::new(names.step_by(NAMES_PER_CUT).skip(1).cloned().collect());
        Self { cuts, ..Self::default() }
    }

    /// The `wanted` namespaces that have changed at or after `time`, and perhaps some others.
    pub async fn since(
        &self,
        bucket: &Bucket,
        time: i64,
        witnesses: Witnesses,
        wanted: Wanted<'_>,
    ) -> Result<Changed, Error> {
        let (began, answers, is_patient) = match witnesses {
            Witnesses::Asked { asked_at, answers } => (asked_at, answers, false),
            Witnesses::None => (bucket.time_of_day(), Vec::new(), true),
        };
        let anything = Changed { changes: None, until: began - CLOCK_MARGIN_MS };
        // A time in the future may be from a clock that has since been put right.
        if !(began - KEPT_MS..=began + CLOCK_MARGIN_MS).contains(&time) {
            return Ok(anything);
        }
        // The markers come before the notes, since one that has gone by then has its name in a note.
        let known = self.silence.lock().clone();
        let (mut marked, accounted_until) = match known {
            Silence { until, marked: None } if time <= until => {
                (self.list_markers(bucket).await?, i64::MAX)
            }
            Silence { until, marked: Some(marked) } => (marked, until),
            Silence { marked: None, .. } => (Arc::default(), i64::MIN),
        };
        let (changes, last, read) = Default::default();
        let mut reading = Reading { bucket, time, wanted, changes, last, read };
        if futures::try_join!(were_kept_by(bucket, time), reading.read_notes())? != (true, true) {
            return Ok(anything);
        }
        let (awaited, silent): (Vec<_>, Vec<_>) = reading
            .open_notes(&answers)
            .partition(|through| is_patient && began - PATIENCE_MS < *through);
        if let Some(until) = silent.into_iter().max().map(|through| through + COVER_MS) {
            self.note_silence(until);
            if accounted_until < until {
                marked = self.list_markers(bucket).await?;
                if !reading.read_notes().await? {
                    return Ok(anything);
                }
            }
            reading.add(0, marked.iter().map(|name| (name.clone(), began.max(time))));
        }
        answers.into_iter().for_each(|Unstored { process, names }| reading.add(process, names));
        let until = awaited.into_iter().fold(began, i64::min) - CLOCK_MARGIN_MS;
        Ok(Changed { changes: Some(reading.changes), until })
    }

    fn note_silence(&self, until: i64) {
        let mut known = self.silence.lock();
        if known.until < until {
            *known = Silence { until, marked: None };
        }
    }

    /// The namespaces that have one. A reminder shows no change.
    async fn list_markers(&self, bucket: &Bucket) -> Result<Arc<[Name]>, Error> {
        let (began, until) = (bucket.time_of_day(), self.silence.lock().until);
        let (cuts, names, seen) =
            (self.cuts.lock().clone(), Mutex::new(Vec::new()), Mutex::new(BTreeSet::new()));
        let list = |after: Option<String>| async move {
            bucket.list(MARKERS, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)
        };
        let add = |page: Vec<Listed>| {
            let markers = page.iter().filter_map(|it| Marker::parse(&it.key));
            names.lock().extend(markers.filter(|(_, it)| it.due.is_none()).map(|(name, _)| name));
            let sample = page.iter().step_by(NAMES_PER_CUT);
            seen.lock().extend(sample.filter_map(|it| ALL_MARKERS.name_of(&it.key)));
            std::future::ready(Ok(()))
        };
        ALL_MARKERS.run_cut(&cuts, list, add).await?;
        *self.cuts.lock() = seen.into_inner().into_iter().skip(1).collect();
        let (names, mut known) = (Arc::<[Name]>::from(names.into_inner()), self.silence.lock());
        if known.until == until && until + CLOCK_MARGIN_MS < began {
            known.marked = Some(names.clone());
        }
        Ok(names)
    }
}

/// Whether nodes had begun to store notes by that `time`.
async fn were_kept_by(bucket: &Bucket, time: i64) -> Result<bool, Error> {
    /// Leaves room for a stranger's objects.
    const FIRST_KEYS: usize = 16;
    let listed = bucket.list(CHANGES, None, FIRST_KEYS).await.map_err(unreachable)?;
    Ok(listed.iter().find_map(|it| parse_key(&it.key)).is_some_and(|first| first <= time))
}

struct Reading<'a> {
    bucket: &'a Bucket,
    time: i64,
    wanted: Wanted<'a>,
    changes: BTreeSet<Change>,
    /// For each process, how far its last note goes, and whether that is open.
    last: BTreeMap<u64, (i64, bool)>,
    /// The key of each note that has been read, with its process and how far it went.
    read: BTreeMap<String, (u64, i64)>,
}

impl Reading<'_> {
    fn add(&mut self, process: u64, names: impl IntoIterator<Item = (Name, i64)>) {
        let names = names.into_iter().filter(|(name, at)| *at >= self.time && (self.wanted)(name));
        self.changes.extend(names.map(|(name, time)| Change { name, time, process }));
    }

    /// How far those go that may hide a change, of the processes that are not among the `answers`.
    fn open_notes(&self, answers: &[Unstored]) -> impl Iterator<Item = i64> {
        self.last.iter().filter_map(|(process, &(through, is_open))| {
            let may_hide = is_open && self.time <= through + COVER_MS;
            (may_hide && answers.iter().all(|it| it.process != *process)).then_some(through)
        })
    }

    /// Whether the note was read after its process had begun another, and so can have gained nothing.
    fn is_final(&self, key: &str) -> bool {
        self.read.get(key).is_some_and(|(process, through)| *through < self.last[process].0)
    }

    /// False if there are too many, or one is lost or damaged.
    async fn read_notes(&mut self) -> Result<bool, Error> {
        let (bucket, after) = (self.bucket, key(self.time - COVER_MS - NOTE_SPAN_MS - 1, 0));
        let pages = pages(bucket, CHANGES, Some(after), None).take(MAX_NOTES / PAGE_KEYS + 1);
        let listed = pages.try_concat().await?;
        if listed.len() > MAX_NOTES {
            return Ok(false);
        }
        let keys = listed.into_iter().map(|it| it.key);
        let keys = Vec::from_iter(keys.filter(|it| parse_key(it).is_some() && !self.is_final(it)));
        let read = |key: String| async move {
            bucket.get(&key).await.map(|it| (key, it)).map_err(unreachable)
        };
        let mut objects = stream::iter(keys).map(read).buffered(CONCURRENT_READS);
        while let Some((key, object)) = objects.try_next().await? {
            let Some(Ok(note)) = object.map(|it| envelope::decode::<Note>(&it.body)) else {
                return Ok(false);
            };
            let last = self.last.entry(note.process).or_default();
            *last = (note.through, note.is_open).max(*last);
            self.read.insert(key, (note.process, note.through));
            self.add(note.process, note.names);
        }
        Ok(true)
    }
}
