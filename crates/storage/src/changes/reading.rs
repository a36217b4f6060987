//! Reading the change notes.

use std::collections::{BTreeMap, BTreeSet};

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
const ALL_MARKERS: Walk = Walk { folder: MARKERS, width: 32, keeps_namespaces_whole: false };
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

/// The answer of [`since`].
#[derive(Debug)]
pub struct Changed {
    /// `None` if any namespace may have changed.
    pub changes: Option<BTreeSet<Change>>,
    /// It has every change that was acknowledged before this time, from which the next call may go on.
    pub until: i64,
}

type Wanted<'a> = &'a (dyn Fn(&Name) -> bool + Sync);

/// The `wanted` namespaces that have changed at or after `time`, and perhaps some others.
pub async fn since(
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
    let mut reading =
        Reading { bucket, time, wanted, changes: BTreeSet::new(), last: BTreeMap::new() };
    if futures::try_join!(were_kept_by(bucket, time), reading.read_notes())? != (true, true) {
        return Ok(anything);
    }
    for Unstored { process, names } in answers {
        reading.last.remove(&process);
        reading.add(process, names);
    }
    let open = reading.last.values().filter(|(_, is_open)| *is_open).map(|(through, _)| *through);
    let (awaited, silent): (Vec<_>, Vec<_>) = open
        .filter(|through| time <= through + COVER_MS)
        .partition(|through| is_patient && began - PATIENCE_MS < *through);
    if !silent.is_empty() {
        reading.read_markers(began).await?;
        // A marker that had gone by then has its name in a note.
        if !reading.read_notes().await? {
            return Ok(anything);
        }
    }
    let until = awaited.into_iter().fold(began, i64::min) - CLOCK_MARGIN_MS;
    Ok(Changed { changes: Some(reading.changes), until })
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
}

impl Reading<'_> {
    fn add(&mut self, process: u64, names: Vec<(Name, i64)>) {
        let names = names.into_iter().filter(|(name, at)| *at >= self.time && (self.wanted)(name));
        self.changes.extend(names.map(|(name, time)| Change { name, time, process }));
    }

    /// False if there are too many, or one is lost or damaged.
    async fn read_notes(&mut self) -> Result<bool, Error> {
        let (bucket, after) = (self.bucket, key(self.time - COVER_MS - NOTE_SPAN_MS - 1, 0));
        let pages = pages(bucket, CHANGES, Some(after), None).take(MAX_NOTES / PAGE_KEYS + 1);
        let listed = pages.try_concat().await?;
        if listed.len() > MAX_NOTES {
            return Ok(false);
        }
        let keys = Vec::from_iter(
            listed.into_iter().map(|it| it.key).filter(|it| parse_key(it).is_some()),
        );
        let read = |key: String| async move { bucket.get(&key).await.map_err(unreachable) };
        let mut objects = stream::iter(keys).map(read).buffered(CONCURRENT_READS);
        while let Some(object) = objects.try_next().await? {
            let Some(Ok(note)) = object.map(|it| envelope::decode::<Note>(&it.body)) else {
                return Ok(false);
            };
            let last = self.last.entry(note.process).or_default();
            *last = (note.through, note.is_open).max(*last);
            self.add(note.process, note.names);
        }
        Ok(true)
    }

    /// Takes each namespace that has a marker to have changed `now`. A reminder shows no change.
    async fn read_markers(&mut self, now: i64) -> Result<(), Error> {
        let (bucket, time, names) = (self.bucket, now.max(self.time), Mutex::new(Vec::new()));
        let list = |after: Option<String>| async move {
            bucket.list(MARKERS, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)
        };
        let add = |page: Vec<Listed>| {
            let markers = page.iter().filter_map(|it| Marker::parse(&it.key));
            let changed = markers.filter(|(_, marker)| marker.due.is_none());
            names.lock().extend(changed.map(|(name, _)| (name, time)));
            std::future::ready(Ok(()))
        };
        ALL_MARKERS.run(list, add).await?;
        self.add(0, names.into_inner());
        Ok(())
    }
}
