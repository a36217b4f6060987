//! Divides a vector search among threads: each large segment but the first gets a [fork](Nearest::fork).

use freshet_format::{ReadError, Reader, Round};
use freshet_governor::Helpers;
use freshet_vector::{Candidates, Index, Nearest, NoRows, Parts};

use crate::filter::Matches;

/// The segments that have the vector, with their matching rows.
pub(super) type Segments<'a> = [(&'a Index, &'a Matches<'a>)];

/// The forks of one search, each with the number of its segment. Those ascend.
pub(super) struct Forks(Vec<(usize, Nearest)>);

impl Forks {
    /// Forks `search`, and takes all the forks as far as the blocks in memory allow.
    pub fn start(
        helpers: Helpers,
        search: &mut Nearest,
        segments: &Segments<'_>,
        reader: &Reader,
    ) -> Result<Option<Self>, ReadError> {
        let is_large = |at: &usize| search.is_worth_fork(segments[*at].0, segments[*at].1);
        let numbers = Vec::from_iter((0..segments.len()).filter(is_large).skip(1));
        if numbers.is_empty() {
            return Ok(None);
        }
        let mut forks = Vec::from_iter(numbers.iter().map(|&number| (number, search.fork())));
        let others = forks.iter_mut().map(|(number, fork)| (Some(*number), fork));
        let new_reader = reader.for_other_threads();
        let results = helpers.map([(None, search)].into_iter().chain(others), |(only, search)| {
            let is_its = |number| {
                only.map_or_else(|| numbers.binary_search(&number).is_err(), |only| only == number)
            };
            search_some(search, is_its, segments, &new_reader())
        });
        for result in results {
            Round::default().attempt(result)?;
        }
        Ok(Some(Self(forks)))
    }

    /// Takes each to its end, and leaves `search` with what they have all found. They go one at a time,
    /// since each lets go of the reader's blocks when it is through with its own.
    pub fn finish(
        &mut self,
        search: &mut Nearest,
        segments: &Segments<'_>,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        // Once it is through its own segments this does nothing, whichever forks are left.
        search_some(
            search,
            |number| self.0.binary_search_by_key(&number, |it| it.0).is_err(),
            segments,
            reader,
        )?;
        while let Some((only, fork)) = self.0.last_mut() {
            search_some(fork, |number| number == *only, segments, reader)?;
            self.0.pop().into_iter().for_each(|(_, fork)| search.absorb(fork));
        }
        Ok(())
    }
}

/// The other segments keep their places, so that all forks number them alike.
fn search_some(
    search: &mut Nearest,
    is_its: impl Fn(usize) -> bool,
    segments: &Segments<'_>,
    reader: &Reader,
) -> Result<(), ReadError> {
    let segments = segments.iter().enumerate().map(|(number, &(index, rows))| {
        (index, if is_its(number) { rows as &dyn Candidates } else { &NoRows })
    });
    search.search_segments(&Parts { segments: &Vec::from_iter(segments), tail: &[] }, reader)
}
