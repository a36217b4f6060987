//! Reading the change notes from some time on, for a client's poll.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_bucket::Bucket;
use freshet_model::{Error, Name};
use parking_lot::Mutex;

use super::{
    CLOCK_MARGIN_MS, COVER_MS, KEPT_MS, NOTE_SPAN_MS, Unstored, Version, list_notes, marked,
    read_notes, were_kept_by,
};

/// To read more notes would take about as long as to look at every namespace.
const MAX_NOTES: usize = 2048;

/// What the nodes have said of the changes that are in no note yet.
pub struct Witnesses {
    /// The bucket's time of day before they were asked.
    pub asked_at: i64,
    /// One for each that has answered.
    pub answers: Vec<Unstored>,
}

/// The answer of [`Reader::since`].
#[derive(Debug)]
pub struct Changed {
    /// `None` if any namespace may have changed.
    pub names: Option<BTreeSet<Name>>,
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
    /// The `wanted` namespaces that have changed at or after `time`, and perhaps some others.
    pub async fn since(
        &self,
        bucket: &Bucket,
        time: i64,
        Witnesses { asked_at: began, answers }: Witnesses,
        wanted: Wanted<'_>,
    ) -> Result<Changed, Error> {
        let anything = Changed { names: None, until: began - CLOCK_MARGIN_MS };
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
        let (names, last, read) = Default::default();
        let expected = answers.iter().filter_map(|it| it.stored.clone()).collect();
        let mut reading = Reading { bucket, time, wanted, names, last, read, expected };
        if futures::try_join!(were_kept_by(bucket, time), reading.read_notes())? != (true, true) {
            return Ok(anything);
        }
        if let Some(until) = reading.silent(&answers).map(|it| it.through + COVER_MS).max() {
            self.note_silence(until);
            if accounted_until < until {
                marked = self.list_markers(bucket).await?;
                if !reading.read_notes().await? {
                    return Ok(anything);
                }
            }
            let hidden = Vec::from_iter(reading.silent(&answers).flat_map(|it| it.hidden.clone()));
            reading.add(marked.iter().cloned().chain(hidden).map(|name| (name, time)));
        }
        answers.into_iter().for_each(|it| reading.add(it.names));
        Ok(Changed { names: Some(reading.names), ..anything })
    }

    fn note_silence(&self, until: i64) {
        let mut known = self.silence.lock();
        if known.until < until {
            *known = Silence { until, marked: None };
        }
    }

    async fn list_markers(&self, bucket: &Bucket) -> Result<Arc<[Name]>, Error> {
        let (began, until) = (bucket.time_of_day(), self.silence.lock().until);
        let cuts = self.cuts.lock().clone();
        let (names, cuts) = marked::list(bucket, &cuts).await?;
        *self.cuts.lock() = cuts;
        let (names, mut known) = (Arc::<[Name]>::from(names), self.silence.lock());
        if known.until == until && until + CLOCK_MARGIN_MS < began {
            known.marked = Some(names.clone());
        }
        Ok(names)
    }
}

struct Reading<'a> {
    bucket: &'a Bucket,
    time: i64,
    wanted: Wanted<'a>,
    names: BTreeSet<Name>,
    last: BTreeMap<u64, Last>,
    /// The key of each note that has been read, with its process and how far it went.
    read: BTreeMap<String, (u64, i64)>,
    /// The versions that are known to have been stored.
    expected: Vec<Version>,
}

/// The last version of one process's notes.
#[derive(Default)]
struct Last {
    through: i64,
    is_open: bool,
    hidden: Vec<Name>,
}

impl Reading<'_> {
    fn add(&mut self, names: impl IntoIterator<Item = (Name, i64)>) {
        let names = names.into_iter().filter(|(name, at)| *at >= self.time && (self.wanted)(name));
        self.names.extend(names.map(|(name, _)| name));
    }

    /// Those that may hide a change, of the processes that are not among the `answers`.
    fn silent(&self, answers: &[Unstored]) -> impl Iterator<Item = &Last> {
        self.last.iter().filter_map(|(process, last)| {
            let may_hide = last.is_open && self.time <= last.through + COVER_MS;
            (may_hide && answers.iter().all(|it| it.process != *process)).then_some(last)
        })
    }

    /// Whether the note was read after its process had begun another, and so can have gained nothing.
    fn is_final(&self, key: &str) -> bool {
        self.read.get(key).is_some_and(|(process, through)| *through < self.last[process].through)
    }

    /// False if there are too many, or one is lost or damaged.
    async fn read_notes(&mut self) -> Result<bool, Error> {
        let from = self.time - COVER_MS - NOTE_SPAN_MS - 1;
        let Some(mut keys) = list_notes(self.bucket, from, MAX_NOTES).await? else {
            return Ok(false);
        };
        keys.retain(|key| !self.is_final(key));
        for (key, note) in read_notes(self.bucket, keys).await? {
            let Some(note) = note else { return Ok(false) };
            let last = self.last.entry(note.process).or_default();
            if last.through <= note.through {
                *last = Last { through: note.through, is_open: note.is_open, hidden: note.hidden };
            }
            self.read.insert(key, (note.process, note.through));
            self.expected.extend(note.previous);
            self.add(note.names);
        }
        let is_read =
            |it: &Version| self.read.get(&it.key).is_some_and(|read| read.1 >= it.through);
        Ok(self.expected.iter().all(|it| it.through < self.time || is_read(it)))
    }
}
