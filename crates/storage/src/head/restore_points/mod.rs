//! Restore points: the one way in which an object outlives the head that needed it.
//!
//! A head and its log keep the namespace's present, so reading that takes no point. A point is taken by the
//! very swap that would let go of a state which is still wanted, by a copy or for undoing. It therefore costs
//! no request, and no failure can come between the two. [`Head::needs`](crate::head::Head::needs) covers all that
//! the points name, which is all that collectors, sweeps and `verify` need know of them. No query can see one.
//!
//! A point that is kept for undoing *grows*: it takes in the log of the next ones, and their segments go.
//! So a busy namespace keeps its whole log, but only a few of the many sets of segments that it has had.

mod point;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_model::LifeId;
use serde::{Deserialize, Serialize};

pub use self::point::{RestorePoint, Retained, SPANS_PER_RETENTION};
use self::stored::StoredPoints;
use crate::head::contents::Contents;
use crate::paths::Part;
use crate::position::Epoch;
use crate::retention::copies::CopyId;
use crate::retention::purging::AT_ONCE;

/// Beyond this many, points are joined whatever their size, or else those go that nobody was promised. They can be
/// joined until they number twice [`SPANS_PER_RETENTION`], so only a name that is deleted again and again has more.
const MAX_RETAINED: usize = 64;

/// This bounds the size of a head. With so many points, a name cannot be deleted again until one has ended.
const MAX_PROMISED: usize = 1024;

/// While there is room for more points, one stops growing at this much log, so that it is quick to restore.
const FULL_LOG_BYTES: u64 = 256 << 20;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "StoredPoints", into = "StoredPoints")]
pub struct RestorePoints(Vec<RestorePoint>);

/// What the retained points know of one moment.
#[derive(Debug, PartialEq)]
pub enum Moment<'a> {
    /// This point has the namespace as it was then.
    Kept(&'a RestorePoint),
    /// The namespace had been deleted.
    Deleted,
    /// Nothing.
    Forgotten {
        /// The first later stamp that is kept, if any.
        next_kept: Option<i64>,
    },
}

impl RestorePoints {
    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Oldest first.
    pub fn all(&self) -> &[RestorePoint] {
        &self.0
    }

    /// Whether any point needs `part`.
    pub fn keeps(&self, part: Part) -> bool {
        self.0.iter().any(|point| point.keeps(part))
    }

    /// The epoch that a restore has [reserved](RestorePoint::reserves), if any.
    pub fn reserved_epoch(&self) -> Option<Epoch> {
        self.0.iter().find_map(|point| point.reserves)
    }

    /// The objects of the points that are no longer among the `later` ones. Those may need some of them too.
    pub fn parts_of_ended<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = Part> {
        let has_ended = |point: &&RestorePoint| later.0.iter().all(|it| it.id != point.id);
        self.0.iter().filter(has_ended).flat_map(|point| point.past.parts())
    }

    /// Whether any is kept for a copy. That ends by the namespace's age, and so only under an owner.
    pub fn serve_copies(&self) -> bool {
        self.0.iter().any(RestorePoint::serves_copies)
    }

    /// Changes the reasons for which points are kept, and ends those that have none left.
    pub fn edit(&mut self, edit: impl FnMut(&mut RestorePoint)) {
        self.0.iter_mut().for_each(edit);
        self.0.retain(|point| point.retained.is_some() || point.serves_copies());
    }

    /// Adds the newest point, if it has a reason to be kept.
    pub fn add(&mut self, point: RestorePoint) {
        self.0.push(point);
        let retained =
            Vec::from_iter((0..self.0.len()).filter(|it| self.0[*it].retained.is_some()));
        let joined = |pair: &[usize]| {
            Some((pair[0], pair[1], self.0[pair[0]].joined_with(&self.0[pair[1]])?))
        };
        let smallest = retained.windows(2).filter_map(joined).min_by_key(|(.., it)| it.log_bytes);
        let is_crowded = retained.len() > MAX_RETAINED;
        match smallest {
            Some((first, second, joined)) if is_crowded || joined.log_bytes <= FULL_LOG_BYTES => {
                let log = self.0[second].past.log.clone();
                self.0[first].past.log.extend(log.iter());
                (self.0[first].retained, self.0[second].retained) = (Some(joined), None);
            }
            _ if is_crowded => {
                let last_deletion = self.0.iter().rposition(|point| point.deleted.is_some());
                let earlier = self.0[..last_deletion.unwrap_or(0)].iter_mut();
                earlier.filter(|it| it.promised().is_none()).find_map(|it| it.retained.take());
            }
            _ => {}
        }
        self.edit(|_| {});
    }

    /// If there is no room for the points of a further deletion: when the first of the others ends, as a time of day.
    pub fn full_until(&self) -> Option<i64> {
        let promised = self.0.iter().filter_map(RestorePoint::promised);
        let is_full = promised.clone().count() >= MAX_PROMISED;
        promised.map(Retained::expiry).min().filter(|_| is_full)
    }

    /// The point that `copy` is reading. With none, it reads what the head itself needs, if anything.
    pub fn read_by(&self, copy: &CopyId) -> Option<&RestorePoint> {
        self.0.iter().find(|point| point.readers.contains(copy))
    }

    /// The point that a deletion has left for `copy`.
    pub fn fallback_for(&self, copy: &CopyId) -> Option<&RestorePoint> {
        self.0.iter().rfind(|point| point.fallback_for.contains(copy))
    }

    /// Those that a client may ask for at this time of day.
    fn retained(&self, now: i64) -> impl DoubleEndedIterator<Item = (&RestorePoint, Retained)> {
        let all = self.0.iter().filter_map(|point| Some((point, point.retained?)));
        all.filter(move |(point, retained)| point.reserves.is_none() && now < retained.expiry())
    }

    /// The point that can undo the deletion with this `stamp`.
    pub fn before_deletion(&self, stamp: i64, now: i64) -> Option<&RestorePoint> {
        let (point, retained) = self.retained(now).next_back()?;
        (point.deleted.is_some() && retained.until_stamp == stamp).then_some(point)
    }

    /// What they know of the moment with this `stamp`.
    pub fn at(&self, stamp: i64, now: i64) -> Moment<'_> {
        // One with rows that are being purged serves only to undo its deletion, which brings none of those back.
        let kept = || self.retained(now).filter(|(point, _)| !point.delays_purge());
        let earlier = kept().rfind(|(point, _)| point.past.first_stamp() <= stamp);
        let later = kept().find(|(point, _)| point.past.first_stamp() > stamp);
        let later = later.map(|(point, _)| &point.past);
        match earlier {
            Some((point, retained)) if stamp < retained.until_stamp => Moment::Kept(point),
            Some((point, _))
                if point.deleted.is_some() && point.absent_until.is_none_or(|it| stamp < it) =>
            {
                Moment::Deleted
            }
            _ => Moment::Forgotten { next_kept: later.map(|past| past.first_stamp()) },
        }
    }

    /// Notes that the name, if it was deleted, is in use again from this `stamp` on.
    pub fn end_absence(&mut self, stamp: i64) {
        for point in self.0.iter_mut().filter(|point| point.deleted.is_some()) {
            point.absent_until.get_or_insert(stamp);
        }
    }

    /// When [`Self::expire`] next has anything to do, as a time of day.
    pub fn next_expiry(&self, now: i64) -> Option<i64> {
        let due = |it: Retained| if it.grown_at > now { AT_ONCE } else { it.expiry() };
        self.0.iter().filter_map(|point| point.retained).map(due).min()
    }

    /// Ends the retention of those whose time is over. As in purging, a date that lies in the future is brought
    /// back to the present, so a wrong clock can at most double the time.
    pub fn expire(&mut self, now: i64) {
        self.edit(|point| {
            point.retained.iter_mut().for_each(|it| it.grown_at = it.grown_at.min(now));
            point.retained.take_if(|it| it.expiry() <= now);
        });
    }

    /// The points of the namespace that has the `present` contents: those of its life, and of any life that
    /// a copy or a load has refilled in one step. They share its settings. Newest first.
    pub fn leading_to(&self, present: &Contents) -> Vec<&RestorePoint> {
        let (mut lives, mut began) = (vec![present.life()], present.created_at);
        let is_own = |point: &&RestorePoint| {
            let contents = &point.past.contents;
            // A restored life has the creation of another, and refills nothing.
            let was_refilled = point.retained.is_some_and(|it| it.until_stamp == began)
                && lives.contains(&LifeId::of(None, began));
            if was_refilled {
                lives.push(contents.life());
                began = contents.created_at;
            }
            lives.contains(&contents.life())
        };
        self.0.iter().rev().filter(is_own).collect()
    }

    /// Gives the `chosen` period to the points that [lead to](Self::leading_to) the `present` contents. With none, what
    /// was replaced is kept for the time `to_undo` that, and the rest not at all.
    pub fn set_period(&mut self, present: &Contents, chosen: Option<Duration>, to_undo: Duration) {
        let ids = BTreeSet::from_iter(self.leading_to(present).iter().map(|point| point.id));
        for point in self.0.iter_mut().filter(|point| ids.contains(&point.id)) {
            let by_default = (chosen.is_none() && point.was_replaced()).then_some(to_undo);
            if let Some(retained) = &mut point.retained {
                retained.period = chosen.or(by_default).unwrap_or_default();
                retained.is_by_default = by_default.is_some();
            }
        }
    }
}

impl From<RestorePoints> for StoredPoints {
    fn from(points: RestorePoints) -> Self {
        Self::new(points.0)
    }
}

impl TryFrom<StoredPoints> for RestorePoints {
    type Error = &'static str;

    fn try_from(stored: StoredPoints) -> Result<Self, Self::Error> {
        stored.into_points().map(Self).ok_or("a restore point names what its head lacks")
    }
}
