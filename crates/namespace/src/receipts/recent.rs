//! What has changed lately, so that a late fetch undoes none of it.
//!
//! An SDK whose fetches time out raises an error, and its user goes on to write the same rows. One of those fetches may
//! still be on its way. Its key has no receipt, and it looks like a retry that the SDK is waiting for. So a fetch that
//! comes [late](super::presence::LATE_AFTER) is applied only if it undoes nothing that has changed since its 202.
//!
//! An old token begins nothing, since its receipt could have expired. But one that this owner has lately put off had no
//! receipt then, so it stays young for as long as its SDK keeps fetching.
//!
//! This is in memory alone. Of earlier owners' changes it knows only when the last was made.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use freshet_host::Instant;
use freshet_storage::receipts::RequestHash;

use super::identity::{Identity, KeyOrigin};
use super::presence::Late;

/// A token is old by then, unless its fetches have been put off since.
const KEPT_FOR: Duration = Duration::from_secs(100);
/// That takes 12 MiB, and covers a token's whole life at 10,000 rows a second. Beyond it the oldest are forgotten.
const MAX_ROWS: usize = 1 << 20;
/// So many are kept however short of memory the node is.
const MIN_ROWS: usize = 64;

/// As long as a new token is young.
const RENEWED_FOR: Duration = Duration::from_secs(75);
const MAX_PUT_OFF: usize = 4096;

/// The hash of a row's id or an attribute's name, in halves so that it is not padded.
pub(crate) type Print = [u32; 2];

/// What a change that is not in the log acts on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Scope {
    /// All the rows, as a deletion, a copy or a load does.
    Rows,
    Settings,
}

/// When such a change was let through, with its key.
type Unlogged = Option<(Instant, Option<RequestHash>)>;

struct Written {
    print: Print,
    /// By the process's clock. It wraps.
    at_ms: u32,
}

pub(crate) struct RecentChanges {
    /// Oldest first.
    rows: VecDeque<Written>,
    /// How many of those are of the last write.
    last_rows: usize,
    /// The last change of each [`Scope`].
    all_rows: Unlogged,
    settings: Unlogged,
    /// The keys of the tokens that have been put off, and when each last was.
    put_off: BTreeMap<RequestHash, Instant>,
    /// When this record began, and how long before that the namespace had last changed.
    began: (Instant, Duration),
}

impl RecentChanges {
    /// Begins `now`, for a namespace that has been unchanged for this time.
    pub fn new(now: Instant, unchanged_for: Duration) -> Self {
        Self {
            rows: VecDeque::new(),
            last_rows: 0,
            all_rows: None,
            settings: None,
            put_off: BTreeMap::new(),
            began: (now, unchanged_for),
        }
    }

    /// Notes a write of these `parts`. `has_room` is asked before it takes so many more bytes.
    pub fn note_write(
        &mut self,
        parts: impl Iterator<Item = Print>,
        now: Instant,
        has_room: impl Fn(u64) -> bool,
    ) {
        let (at_ms, mut may_grow) = (millis(now), true);
        self.last_rows = 0;
        for print in parts {
            self.last_rows += 1;
            if self.rows.len() == self.rows.capacity() {
                let rows = self.rows.len();
                may_grow = rows < MIN_ROWS || may_grow && rows < MAX_ROWS && has_room(self.bytes());
                match may_grow {
                    true => self.rows.reserve_exact(rows.max(MIN_ROWS)),
                    false => drop(self.rows.pop_front()),
                }
            }
            self.rows.push_back(Written { print, at_ms });
        }
    }

    /// That write was not made after all.
    pub fn forget_last_write(&mut self) {
        self.rows.truncate(self.rows.len().saturating_sub(std::mem::take(&mut self.last_rows)));
    }

    /// Notes a change that is not in the log.
    pub fn note_unlogged(&mut self, scope: Scope, key: Option<RequestHash>, now: Instant) {
        let last = if scope == Scope::Rows { &mut self.all_rows } else { &mut self.settings };
        *last = Some((now, key));
    }

    /// Notes that the receipts would have let an attempt through, which was then told to come again.
    pub fn note_put_off(&mut self, identity: Identity, now: Instant) {
        if let Identity::Keyed { key, origin: KeyOrigin::Deferral { .. }, .. } = identity
            && (self.put_off.len() < MAX_PUT_OFF || self.put_off.contains_key(&key))
        {
            self.put_off.insert(key, now);
        }
    }

    /// The `identity` of an attempt, whose token is not old if it was put off lately.
    pub fn renewed(&self, mut identity: Identity, now: Instant) -> Identity {
        if let Identity::Keyed { key, origin: KeyOrigin::Deferral { is_old, .. }, .. } =
            &mut identity
        {
            *is_old = *is_old && self.put_off.get(key).is_none_or(|at| *at + RENEWED_FOR <= now);
        }
        identity
    }

    /// Whether a `late` write of these `parts` could undo a change.
    pub fn may_be_undone_by(
        &self,
        parts: impl Iterator<Item = Print>,
        late: Late,
        now: Instant,
    ) -> bool {
        let prints = foldhash::HashSet::from_iter(parts);
        let is_hit = self.written_within(late.age, now).any(|row| prints.contains(&row.print));
        is_hit || !prints.is_empty() && self.may_have_changed_any_row(None, late, now)
    }

    /// The same for a change of this `scope`. What an attempt with its own `key` has begun does not count.
    pub fn may_be_undone_in(
        &self,
        scope: Scope,
        key: Option<RequestHash>,
        late: Late,
        now: Instant,
    ) -> bool {
        match scope {
            Scope::Rows => {
                self.written_within(late.age, now).next().is_some()
                    || self.may_have_changed_any_row(key, late, now)
            }
            Scope::Settings => {
                [self.settings, self.all_rows].iter().any(|it| is_since(*it, key, late, now))
            }
        }
    }

    fn written_within(&self, age: Duration, now: Instant) -> impl Iterator<Item = &Written> {
        self.rows.iter().rev().take_while(move |row| row.age(now) < age)
    }

    /// Whether rows have changed whose ids are not known.
    fn may_have_changed_any_row(&self, key: Option<RequestHash>, late: Late, now: Instant) -> bool {
        let (began, unchanged_for) = self.began;
        is_since(self.all_rows, key, late, now)
            || late.was_given_up_before((now - began) + unchanged_for)
    }

    pub fn expire(&mut self, now: Instant) {
        self.put_off.retain(|_, at| now < *at + RENEWED_FOR);
        while self.rows.front().is_some_and(|row| row.age(now) >= KEPT_FOR) {
            self.rows.pop_front();
        }
        if self.rows.is_empty() || self.rows.len().max(MIN_ROWS) < self.rows.capacity() / 4 {
            self.rows.shrink_to(2 * self.rows.len());
        }
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.rows.capacity() * size_of::<Written>()) as u64
    }
}

impl Written {
    fn age(&self, now: Instant) -> Duration {
        Duration::from_millis(millis(now).wrapping_sub(self.at_ms).into())
    }
}

fn is_since(change: Unlogged, key: Option<RequestHash>, late: Late, now: Instant) -> bool {
    change.is_some_and(|(at, by)| now - at < late.age && (by != key || key.is_none()))
}

fn millis(now: Instant) -> u32 {
    (now - Instant::default()).as_millis() as u32
}

pub(crate) fn print(part: impl Hash) -> Print {
    let hash = foldhash::quality::FixedState::default().hash_one(part);
    [(hash >> 32) as u32, hash as u32]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Instant {
        Instant::after_boot(Duration::from_secs(second))
    }

    fn is_undone(recent: &RecentChanges, id: u64, age: u64, now: u64) -> bool {
        let age = Duration::from_secs(age);
        let late = Late { age, likely_age: age, patience: Duration::from_secs(5) };
        recent.may_be_undone_by([print(id)].into_iter(), late, at(now))
    }

    #[test]
    fn without_room_it_forgets_the_oldest_rows_and_in_time_frees_them_all() {
        let mut recent = RecentChanges::new(at(0), KEPT_FOR);
        recent.note_write((0..1_000_u64).map(print), at(10), |bytes| bytes < 2_000);
        assert!(recent.bytes() < 4_000);
        assert!(is_undone(&recent, 999, 20, 20) && !is_undone(&recent, 999, 9, 20));
        assert!(!is_undone(&recent, 0, 20, 20));
        recent.expire(at(110));
        assert_eq!(recent.bytes(), 0);
    }

    #[test]
    fn an_earlier_owners_change_counts_only_if_the_call_could_have_been_given_up_before_it() {
        let recent = RecentChanges::new(at(100), Duration::from_secs(10));
        assert!(!is_undone(&recent, 1, 14, 100) && is_undone(&recent, 1, 16, 100));
    }
}
