//! Following the change notes by their numbers, from the bucket alone.
//!
//! A [`Cursor`] remembers how far it has read each note, and gives whatever has been added since, however that is dated.
//! Each note names the one before it, so one that it has missed shows as a gap. Times only say how far an answer goes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};

use super::{
    CLOCK_MARGIN_MS, COVER_MS, KEPT_MS, NOTE_SPAN_MS, Note, Version, list_notes, marked, parse_key,
    read_notes, were_kept_by,
};

/// How far back it lists. A note that was begun earlier and still matters shows as a gap.
const LOOKBACK_MS: i64 = NOTE_SPAN_MS + 2 * COVER_MS;
/// To list more would take about as long as to look at every namespace.
const MAX_NOTES: usize = 4096;
/// A process whose open note stays the same for longer is not waited for.
const PATIENCE: Duration = Duration::from_secs(15);
const COVER: Duration = Duration::from_millis(COVER_MS as u64);

/// How far one reader has come.
#[derive(Clone)]
pub struct Cursor {
    /// Every change that was acknowledged before this has been given.
    until: i64,
    /// The date of the newest key. With it, a clock that is ahead does not move the listing past the notes.
    newest: Option<i64>,
    /// No listing has gone back further. What earlier notes tell of was there before the reader began.
    oldest: i64,
    /// The keys of the last listing. `None` is one that could not be read.
    notes: BTreeMap<String, Option<Read>>,
    /// Those that have stored a note in the last day.
    processes: BTreeMap<u64, Process>,
    /// The last time that a note was missed. It may have been an open one.
    missed: Option<Moment>,
    cuts: Vec<Name>,
}

#[derive(Clone, Copy)]
struct Read {
    process: u64,
    through: i64,
}

/// By the time of day, and by a clock that nobody sets.
#[derive(Clone, Copy)]
struct Moment(i64, Instant);

/// The last version of one process's notes.
#[derive(Clone)]
struct Process {
    through: i64,
    first_read: Moment,
    /// False once all that it could acknowledge under that has been found.
    is_open: bool,
    hidden: Vec<Name>,
}

/// What one step of a [`Cursor`] has found.
#[derive(Debug, Default, PartialEq)]
pub struct Found {
    /// The namespaces that may have changed since the step before.
    pub changed: BTreeSet<Name>,
    /// Those whose objects were [rewritten](super::ChangeLog::note_rewrite).
    pub rewritten: BTreeSet<Name>,
    /// If the notes cannot tell, any namespace may have changed since this time.
    pub anything_since: Option<i64>,
}

impl Found {
    fn doubt_since(&mut self, time: i64) {
        self.anything_since = Some(self.anything_since.map_or(time, |it| it.min(time)));
    }
}

impl Moment {
    /// Whether the cover of an open note that goes up to this moment has ended by `now`.
    fn has_lapsed(self, now: Self) -> bool {
        self.0 + COVER_MS + CLOCK_MARGIN_MS < now.0 && self.1 + COVER <= now.1
    }
}

impl Process {
    /// A note from the future shows a wrong clock, and says nothing about how far it goes.
    fn is_silent(&self, now: Moment) -> bool {
        let recent = now.0 - PATIENCE.as_millis() as i64..=now.0 + CLOCK_MARGIN_MS;
        self.is_open && (!recent.contains(&self.through) || self.first_read.1 + PATIENCE <= now.1)
    }
}

impl Cursor {
    /// For one that has every change that was acknowledged before `until`, and knows most of the `names`, in order.
    pub fn new<'a>(until: i64, names: impl Iterator<Item = &'a Name>) -> Self {
        let (newest, notes, processes, missed) = Default::default();
        let (oldest, cuts) = (until - LOOKBACK_MS, marked::cuts_among(names));
        Self { until, newest, oldest, notes, processes, missed, cuts }
    }

    /// Every change that was acknowledged before this time has been given.
    pub fn until(&self) -> i64 {
        self.until
    }

    /// What is new, and the cursor to go on with once that has been dealt with.
    pub async fn step(mut self, host: &Host, bucket: &Bucket) -> Result<(Found, Self), Error> {
        let (began, mut found) = (Moment(bucket.time_of_day(), host.now()), Found::default());
        // The markers come before the notes, since one that has gone by then has its name in a note.
        let has_markers =
            self.missed.is_some() || self.processes.values().any(|it| it.is_silent(began));
        if has_markers {
            let (names, cuts) = marked::list(bucket, &self.cuts).await?;
            found.changed.extend(names);
            self.cuts = cuts;
            self.end_lapsed_covers(began, &mut found);
        }
        let from = self.until.min(began.0).min(self.newest.unwrap_or(i64::MAX)) - LOOKBACK_MS;
        self.oldest = self.oldest.min(from);
        let (were_kept, keys) = futures::try_join!(
            were_kept_by(bucket, self.until),
            list_notes(bucket, from, MAX_NOTES)
        )?;
        let is_too_many = keys.is_none();
        let keys = self.keep_listed(keys, began.0);
        let notes = read_notes(bucket, keys).await?;
        let read_at = Moment(bucket.time_of_day(), host.now());
        self.check_for_gaps(&notes, &mut found);
        notes.into_iter().for_each(|(key, note)| self.take_in(key, note, read_at, &mut found));
        if found.anything_since.is_some() {
            self.missed = Some(read_at);
        }
        if is_too_many || !were_kept || self.until < began.0 - KEPT_MS {
            found.doubt_since(self.until);
        }

        let open = self.processes.values().filter(|it| it.is_open);
        // Whoever looks at every namespace finds the hidden ones too.
        let is_all_found = has_markers || found.anything_since.is_some();
        found.changed.extend(open.clone().filter(|_| has_markers).flat_map(|it| it.hidden.clone()));
        let awaited = open.filter(|_| !is_all_found).map(|it| it.through.min(it.first_read.0));
        let until = awaited.fold(began.0, i64::min) - CLOCK_MARGIN_MS;
        self.until = until.max(self.until).min(began.0 - CLOCK_MARGIN_MS);
        self.processes.retain(|_, it| it.is_open || began.0 - KEPT_MS < it.through);
        Ok((found, self))
    }

    /// The markers have been listed since `now`, which accounts for every cover that had ended by then.
    fn end_lapsed_covers(&mut self, now: Moment, found: &mut Found) {
        self.missed.take_if(|it| it.has_lapsed(now));
        for process in self.processes.values_mut() {
            if process.is_open && Moment(process.through, process.first_read.1).has_lapsed(now) {
                process.is_open = false;
                found.changed.extend(process.hidden.drain(..));
            }
        }
    }

    /// Forgets all but the `listed` keys, and gives those that may have more to tell.
    fn keep_listed(&mut self, listed: Option<Vec<String>>, now: i64) -> Vec<String> {
        let Some(listed) = listed else {
            self.newest = Some(now);
            return Vec::new();
        };
        self.newest = listed.last().and_then(|it| parse_key(it)).or(self.newest);
        self.notes.retain(|key, _| listed.binary_search(key).is_ok());
        // A process never goes back to a key once it has stored under another.
        let is_final = |Read { process, through }: &Read| {
            self.processes.get(process).is_none_or(|it| *through < it.through)
        };
        let is_done = |key: &String| self.notes.get(key).is_some_and(|it| it.iter().any(is_final));
        listed.into_iter().filter(|key| !is_done(key)).collect()
    }

    /// Each of the `notes` must be readable, and follow one that has been read, now or earlier.
    fn check_for_gaps(&self, notes: &BTreeMap<String, Option<Note>>, found: &mut Found) {
        let has = |process, Version { key, through }: &Version| {
            let is_old = || parse_key(key).is_some_and(|began| began < self.oldest);
            notes.get(key).is_some_and(|it| it.iter().any(|it| it.through >= *through))
                || self.processes.get(&process).map_or_else(is_old, |it| it.through >= *through)
        };
        for (key, note) in notes {
            let missed = match note {
                Some(note) => note.previous.as_ref().filter(|it| !has(note.process, it)),
                None if matches!(self.notes.get(key), Some(None)) => continue,
                None => Some(&Version { key: key.clone(), through: 0 }),
            };
            if let Some(began) = missed.and_then(|it| parse_key(&it.key)) {
                found.doubt_since(self.until.min(began - COVER_MS - CLOCK_MARGIN_MS));
            }
        }
    }

    fn take_in(&mut self, key: String, note: Option<Note>, now: Moment, found: &mut Found) {
        let Some(Note { process, through, is_open, names, rewritten, hidden, .. }) = note else {
            self.notes.insert(key, None);
            return;
        };
        let known = self.notes.insert(key, Some(Read { process, through })).flatten();
        let if_new = |(name, number)| known.is_none_or(|it| it.through < number).then_some(name);
        found.changed.extend(names.into_iter().filter_map(if_new));
        found.rewritten.extend(rewritten.into_iter().filter_map(if_new));
        if self.processes.get(&process).is_none_or(|it| it.through < through) {
            self.processes.insert(process, Process { through, first_read: now, is_open, hidden });
        }
    }
}
