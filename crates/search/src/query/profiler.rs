//! Times the phases of one query's search, and counts their rows.
//!
//! A search has no clock, and stops whenever it lacks blocks. So it is lent one that takes laps: all the time since
//! the last lap belongs to the phase that takes the next.

use std::time::Duration;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Phase, Profile, Tally};

use super::scope::Scope;

/// See the module.
pub struct Profiler {
    clock: Box<dyn Fn() -> Duration + Send>,
    query: usize,
    last_lap: Duration,
    /// The one that took it, unless it has ended.
    waiting: Option<Phase>,
    profile: Profile,
}

impl Profiler {
    /// For the query with this number.
    pub fn new(query: usize, clock: impl Fn() -> Duration + Send + 'static) -> Self {
        let (last_lap, waiting, profile) = Default::default();
        Self { clock: Box::new(clock), query, last_lap, waiting, profile }
    }

    pub(super) fn take(&mut self) -> Profile {
        std::mem::take(&mut self.profile)
    }

    fn elapsed(&mut self) -> Duration {
        let now = (self.clock)();
        now.saturating_sub(std::mem::replace(&mut self.last_lap, now))
    }

    /// A round begins.
    pub(super) fn resume(&mut self) {
        let wait = self.elapsed();
        if let Some(phase) = self.waiting.take() {
            self.profile.add((phase, Some(self.query)), Tally { wait, ..Tally::default() });
        }
    }

    /// `phase` has ended with so many `rows`, or has stopped without any.
    pub(super) fn lap(&mut self, phase: Phase, rows: Option<usize>) {
        let time = self.elapsed();
        let stopped = Tally { time, ..Tally::default() };
        self.waiting = rows.is_none().then_some(phase);
        self.profile
            .add((phase, Some(self.query)), rows.map_or(stopped, |it| Tally::of_run(it, time)));
    }

    /// Finds the matching rows, which a search would otherwise find as it goes.
    pub(super) fn filter(&mut self, scope: &mut Scope, reader: &Reader) -> Result<(), ReadError> {
        if scope.filter.is_none() {
            return Ok(());
        }
        let matches = count_matches(scope, reader).inspect_err(|_| scope.window.slide(reader));
        self.lap(Phase::Filter, matches.as_ref().ok().copied());
        matches.map(drop)
    }
}

fn count_matches(scope: &mut Scope, reader: &Reader) -> Result<usize, ReadError> {
    let (mut round, mut rows) = (Round::default(), 0);
    for index in 0..scope.selections.len() {
        let matches = scope.segment(index, reader).matches().map(|it| it.count() as usize);
        rows += round.attempt(matches)?.unwrap_or(0);
    }
    round.finish()?;
    Ok(rows + scope.snapshot.select_in_tail(scope.filter.as_ref())?.count() as usize)
}
