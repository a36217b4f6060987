//! The few searches of one request, such as a hybrid query's two, as one piece of work. No I/O.
//!
//! They then change threads once, and the rows that they lack come from the disk in the same rounds.

use std::time::Duration;

use freshet_format::{ReadError, Reader, Round};
use freshet_model::Answer;
use freshet_search::Search;

/// A search that pins or lacks more than this has its rounds to itself, so that its windows keep their size.
const MAX_SHARED_BYTES: u64 = 1 << 20;

/// An answer, and whether it is [approximate](Search::is_approximate).
pub(super) type Found = (Answer, bool);

enum Progress {
    Running(Box<Search>),
    Ended(Result<Found, ReadError>),
}

pub(super) struct Together(Vec<Progress>);

impl Together {
    /// It also gives the sum of their [costs](Search::cost).
    pub fn new(searches: impl IntoIterator<Item = Box<Search>>) -> (Self, Duration) {
        let mut cost = Duration::ZERO;
        let searches = searches.into_iter().inspect(|search| cost += search.cost());
        (Self(searches.map(Progress::Running).collect()), cost)
    }

    /// As [`Search::run`], for all of them. The first error in their order counts.
    pub fn run(&mut self, reader: &Reader) -> Result<Vec<Found>, ReadError> {
        let mut round = Round::default();
        for progress in &mut self.0 {
            if let Progress::Running(search) = progress {
                let is_large = || reader.pinned_bytes() + reader.missing_cost() > MAX_SHARED_BYTES;
                if !round.is_complete() && is_large() {
                    break;
                }
                let Some(ended) = round.attempt(search.run(reader)).transpose() else { continue };
                *progress = Progress::Ended(ended.map(|answer| (answer, search.is_approximate())));
                if is_large() {
                    reader.unpin_all();
                }
            }
            if let Progress::Ended(Err(error)) = progress {
                return round.finish().and(Err(error.clone()));
            }
        }
        round.finish()?;
        let found = |progress| match progress {
            Progress::Ended(found) => found,
            Progress::Running(_) => unreachable!("none lacks anything"),
        };
        self.0.drain(..).map(found).collect()
    }
}
