//! What one process's next change note must say, and which of its changes may be acknowledged. No I/O.
//!
//! A change is *exposed* if no stored note covered it when it was made. Until one does, a reader may pass it by, and go
//! on from a later time. So it is not acknowledged, and if its note is late, it is dated anew as that lands.

use std::collections::BTreeMap;

use freshet_bucket::is_hidden_folder;
use freshet_model::Name;

use super::{COVER_MS, NOTE_SPAN_MS, Note};

/// A note is closed if the process has changed nothing for this long.
const IDLE_MS: i64 = 2_500;
/// An exposed change keeps its date if its note lands within this. Readers go back further, even with wrong clocks.
const PROMPT_MS: i64 = 1_000;

/// Each of its tables is bounded by the namespaces that the process can change while its last note covers it.
#[derive(Default)]
pub(super) struct Ledger {
    unstored: BTreeMap<Name, Pending>,
    /// The names whose markers a store may not list, and which were changed lately.
    hidden: BTreeMap<Name, Hidden>,
    /// When a change was last made or expected, and until when notes stay open for it.
    active_at: i64,
    open_until: i64,
    /// Nothing more gets an earlier time, even if the clock goes back.
    earliest: i64,
    /// The `through` of the last note that was stored.
    stored_through: i64,
    /// Changes up to this time are stored, or an open note covers them.
    covered_until: i64,
}

/// One name's changes that are in no note.
struct Pending {
    /// None is earlier.
    first: i64,
    last: i64,
    /// False if all are rewrites.
    is_visible: bool,
    /// The time of the first that is exposed.
    exposed_at: Option<i64>,
}

struct Hidden {
    changed_at: i64,
    /// Whether a stored note has it. Every open one since does too.
    is_announced: bool,
}

impl Ledger {
    /// Whether the next note is urgent.
    pub fn expect_change(&mut self, now: i64) -> bool {
        self.active_at = self.time(now);
        self.open_until = self.active_at + IDLE_MS;
        !self.is_covered()
    }

    /// The same.
    pub fn note(&mut self, name: &Name, now: i64) -> bool {
        let (mut is_exposed, time) = (self.expect_change(now), self.active_at);
        if is_hidden_folder(name.as_str()) {
            let new = Hidden { changed_at: time, is_announced: false };
            let hidden = self.hidden.entry(name.clone()).or_insert(new);
            hidden.changed_at = time;
            is_exposed |= !hidden.is_announced;
        }
        let pending = self.add(name, time);
        pending.is_visible = true;
        pending.exposed_at = pending.exposed_at.or(is_exposed.then_some(time));
        is_exposed
    }

    pub fn note_rewrite(&mut self, name: &Name, now: i64) {
        let time = self.time(now);
        self.add(name, time);
    }

    fn add(&mut self, name: &Name, time: i64) -> &mut Pending {
        let new = Pending { first: time, last: time, is_visible: false, exposed_at: None };
        let pending = self.unstored.entry(name.clone()).or_insert(new);
        pending.last = time;
        pending
    }

    fn time(&mut self, now: i64) -> i64 {
        self.earliest = self.earliest.max(now);
        self.earliest
    }

    /// Lets the next note be a closed one.
    pub fn end_activity(&mut self) {
        self.open_until = 0;
    }

    /// The visible changes, for a reader that will go on from about `now`.
    pub fn tell(&mut self, now: i64) -> Vec<(Name, i64)> {
        self.time(now);
        self.names(true)
    }

    fn names(&self, are_visible: bool) -> Vec<(Name, i64)> {
        let chosen = self.unstored.iter().filter(|(_, it)| it.is_visible == are_visible);
        chosen.map(|(name, it)| (name.clone(), it.last)).collect()
    }

    pub fn is_exposed(&self, name: &Name) -> bool {
        self.unstored.get(name).is_some_and(|it| it.exposed_at.is_some())
    }

    /// Between which times the changes of `name` lie that are in no note.
    pub fn unstored_span(&self, name: &Name) -> Option<(i64, i64)> {
        self.unstored.get(name).map(|it| (it.first, it.last))
    }

    pub fn is_covered(&self) -> bool {
        self.active_at <= self.covered_until
    }

    pub fn is_idle(&self) -> bool {
        self.unstored.is_empty() && self.active_at <= self.stored_through
    }

    /// What the next version adds. Any later change gets a later time.
    pub fn cut(&mut self, process: u64, now: i64) -> Note {
        let through = self.time(now);
        self.earliest = through + 1;
        let is_open =
            through < self.open_until || self.unstored.values().any(|it| it.exposed_at.is_some());
        if !is_open {
            // From the moment that it is sent, a reader may find it closed.
            self.covered_until = self.stored_through;
        }
        self.hidden.retain(|name, it| {
            through < it.changed_at + NOTE_SPAN_MS || self.unstored.contains_key(name)
        });
        let hidden = self.hidden.keys().filter(|_| is_open).cloned().collect();
        let (names, rewritten) = (self.names(true), self.names(false));
        Note { process, through, is_open, names, rewritten, hidden, previous: None }
    }

    /// The `note` that was cut last is known to be stored `now`.
    pub fn land(&mut self, note: &Note, now: i64) {
        let (through, now) = (note.through, self.time(now));
        self.stored_through = through;
        self.covered_until = if note.is_open { through + COVER_MS } else { through };
        for name in &note.hidden {
            self.hidden.get_mut(name).expect("only a cut removes one").is_announced = true;
        }
        self.unstored.retain(|name, it| {
            if it.exposed_at.is_some_and(|time| time + PROMPT_MS < now) {
                (it.last, it.exposed_at, self.active_at) = (now, Some(now), now);
            } else if it.last <= through {
                return false;
            } else {
                it.first = it.first.max(through + 1);
            }
            let is_findable = self.hidden.get(name).is_none_or(|it| it.is_announced);
            it.exposed_at.take_if(|_| is_findable && it.last <= self.covered_until);
            true
        });
    }
}
