//! Where rows have one term of a query, which may take lists from all of an index's lexicons.

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, spend};
use freshet_model::text::{Place, Position, Spans};

use super::extent::Extent;
use super::lexicon::Lexicons;
use super::list::List;
use super::positions::{ListPositions, POSITION_NANOS, unpack};
use super::sets::has_any;
use crate::bitmap;

/// Roughly what it takes to sort a position among those of other lists.
const GATHERED_NANOS: u64 = 40;

/// The lists of a token's spellings, or of all the terms that have a prefix. None is empty.
#[derive(Default)]
pub(super) struct TermLists {
    /// Those of tokens, and then those of unstemmed words.
    pub starts: Vec<List>,
    pub token_count: usize,
    /// Where those tokens stand for several words.
    pub spans: Vec<List>,
}

/// Those of a term's lists that may have a candidate, with their positions.
pub(super) struct LoadedTerm<'a> {
    starts: Vec<(&'a List, Extent)>,
    spans: Vec<(&'a List, Extent)>,
}

/// Walks forward through the places of one term.
pub(super) struct TermPlaces<'a> {
    starts: TermPositions<'a>,
    spans: TermPositions<'a>,
    /// One row's starts, and its packed spans.
    buffers: [Vec<Position>; 2],
}

impl TermLists {
    /// All that is missing is noted at once.
    pub fn load(
        &self,
        lexicons: Lexicons<'_>,
        candidates: &[u64],
    ) -> Result<LoadedTerm<'_>, ReadError> {
        let (tokens, unstemmed) = self.starts.split_at(self.token_count);
        let (mut round, mut loaded) = (Round::default(), [Vec::new(), Vec::new()]);
        for (lexicon, lists, kind) in [
            (lexicons.tokens, tokens, 0),
            (lexicons.unstemmed, unstemmed, 0),
            (lexicons.spans, &self.spans[..], 1),
        ] {
            for list in lists {
                // A prefix may have thousands of lists, and few of them hold a candidate.
                if lists.len() == 1 || has_any(list, candidates)? {
                    let stored = round.attempt(lexicon.positions(list))?;
                    loaded[kind].extend(stored.map(|stored| (list, stored)));
                }
            }
        }
        let [starts, spans] = loaded;
        round.finish().map(|()| LoadedTerm { starts, spans })
    }
}

impl<'a> TermPlaces<'a> {
    pub fn new(
        term: &'a LoadedTerm<'_>,
        candidates: &[u64],
        memory: &mut Scratch,
    ) -> Result<Self, Damaged> {
        Ok(Self {
            starts: TermPositions::new(&term.starts, candidates, memory)?,
            spans: TermPositions::new(&term.spans, candidates, memory)?,
            buffers: Default::default(),
        })
    }

    /// Makes `places` those of `row`, which is the next candidate.
    pub fn read(&mut self, row: u32, places: &mut Vec<Place>) -> Result<(), Damaged> {
        self.buffers.iter_mut().for_each(Vec::clear);
        let [starts, packed] = &mut self.buffers;
        self.starts.read(row, starts)?;
        self.spans.read(row, packed)?;
        spend((starts.len() + packed.len() + 1) as u64 * POSITION_NANOS);
        let mut recorded = packed.iter().copied().map(unpack).peekable();
        places.clear();
        // Several terms with a prefix may start together. Each that has no record spans one word.
        for start in starts.iter().copied() {
            let spans = recorded.next_if(|it| it.start == start).map_or(Spans::ONE, |it| it.spans);
            match places.last_mut() {
                Some(last) if last.start == start => last.spans.0 |= spans.0,
                _ => places.push(Place { start, spans }),
            }
        }
        Ok(())
    }
}

/// The positions that some lists have for the candidates.
enum TermPositions<'a> {
    OfList(Box<ListPositions<'a>>),
    /// A common word may have two spellings, whose positions are too many to gather.
    OfTwo(Box<[ListPositions<'a>; 2]>),
    /// A prefix may have thousands of lists, too many to ask about each row. This has all their rows
    /// and positions, last first.
    Gathered(Vec<(u32, Position)>),
}

impl<'a> TermPositions<'a> {
    fn new(
        lists: &'a [(&List, Extent)],
        candidates: &[u64],
        memory: &mut Scratch,
    ) -> Result<Self, Damaged> {
        if let [(list, stored)] = lists {
            return Ok(Self::OfList(Box::new(ListPositions::new(list, stored))));
        }
        if lists.len() == 2 {
            let readers = [0, 1].map(|it| ListPositions::new(lists[it].0, &lists[it].1));
            return Ok(Self::OfTwo(Box::new(readers)));
        }
        let (mut gathered, mut rows) = (Vec::new(), Vec::new());
        for (list, stored) in lists {
            let mut reader = ListPositions::new(list, stored);
            for group in 0..list.groups().len() {
                reader.cursor.rows(group)?.clone_into(&mut rows);
                for (posting, &row) in rows.iter().enumerate() {
                    if bitmap::contains(candidates, row) {
                        reader.visit((group, posting), |at| {
                            spend(GATHERED_NANOS);
                            memory.grow(2 * size_of::<(u32, Position)>() as u64);
                            gathered.push((row, at));
                        })?;
                    }
                }
            }
        }
        gathered.sort_unstable_by(|left, right| right.cmp(left));
        Ok(Self::Gathered(gathered))
    }

    /// Fills the empty `positions` with those of `row`, which is the next candidate.
    fn read(&mut self, row: u32, positions: &mut Vec<Position>) -> Result<(), Damaged> {
        match self {
            Self::OfList(reader) => reader.read(row, positions)?,
            Self::OfTwo(readers) => {
                readers.iter_mut().try_for_each(|reader| reader.read(row, positions))?;
                positions.sort_unstable();
            }
            Self::Gathered(rest) => {
                while let Some((_, position)) = rest.pop_if(|(other, _)| *other == row) {
                    positions.push(position);
                }
            }
        }
        Ok(())
    }
}
