//! Where rows have one term of a query, which may take lists from all of an index's lexicons.

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, spend};
use freshet_model::text::{Place, Position, Spans};

use super::extent::Extent;
use super::lexicon::Lexicons;
use super::list::List;
use super::positions::{ListPositions, POSITION_NANOS, unpack};
use super::sets::{has_any, holding_any};
use super::unstemmed::{CutWords, add_rows};
use crate::bitmap;

/// Roughly what it takes to sort a position among those of other lists.
const GATHERED_NANOS: u64 = 40;

/// The lists of a token's spellings, or of all the terms that have a prefix. None is empty.
#[derive(Default)]
pub(super) struct TermLists {
    pub tokens: Vec<List>,
    /// Where those tokens stand for several words.
    pub spans: Vec<List>,
    /// The words that have the prefix, though their stems lack it.
    pub cut: Vec<CutWords>,
}

/// Those of a term's lists that may have a candidate, with their positions.
pub(super) struct LoadedTerm<'a> {
    starts: Vec<(&'a List, Extent)>,
    spans: Vec<(&'a List, Extent)>,
    cut: Vec<(&'a CutWords, Extent)>,
}

/// Walks forward through the places of one term.
pub(super) struct TermPlaces<'a> {
    starts: TermPositions<'a>,
    spans: TermPositions<'a>,
    /// One row's starts, and its packed spans.
    buffers: [Vec<Position>; 2],
}

impl TermLists {
    /// Its tokens' lists, and those of the stems that it has a part of.
    pub fn lists(&self) -> impl Iterator<Item = &List> {
        self.tokens.iter().chain(self.cut.iter().map(|it| &it.stem))
    }

    pub fn postings(&self) -> u64 {
        self.lists().map(|list| u64::from(list.count)).sum()
    }

    /// Those of the `candidates` that hold the term.
    pub fn holding(&self, candidates: &[u64]) -> Result<Vec<u64>, Damaged> {
        let mut holding = holding_any(self.tokens.iter().map(Ok), candidates)?;
        add_rows(&self.cut, candidates, &mut holding).map(|()| holding)
    }

    /// All that is missing is noted at once.
    pub fn load(
        &self,
        lexicons: Lexicons<'_>,
        candidates: &[u64],
    ) -> Result<LoadedTerm<'_>, ReadError> {
        let (mut round, mut starts, mut spans) = (Round::default(), Vec::new(), Vec::new());
        for (lexicon, lists, loaded) in [
            (lexicons.tokens, &self.tokens, &mut starts),
            (lexicons.spans, &self.spans, &mut spans),
        ] {
            for list in lists {
                // A prefix may have thousands of lists, and few of them hold a candidate.
                if lists.len() == 1 || has_any(list, candidates)? {
                    loaded.extend(round.attempt(lexicon.positions(list))?.map(|it| (list, it)));
                }
            }
        }
        let mut cut = Vec::new();
        for words in &self.cut {
            cut.extend(
                round.attempt(lexicons.tokens.positions(&words.stem))?.map(|it| (words, it)),
            );
        }
        round.finish().map(|()| LoadedTerm { starts, spans, cut })
    }
}

impl<'a> TermPlaces<'a> {
    pub fn new(
        term: &'a LoadedTerm<'_>,
        candidates: &[u64],
        memory: &mut Scratch,
    ) -> Result<Self, Damaged> {
        Ok(Self {
            starts: TermPositions::new(&term.starts, &term.cut, candidates, memory)?,
            spans: TermPositions::new(&term.spans, &[], candidates, memory)?,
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
        cut: &[(&CutWords, Extent)],
        candidates: &[u64],
        memory: &mut Scratch,
    ) -> Result<Self, Damaged> {
        if let ([(list, stored)], []) = (lists, cut) {
            return Ok(Self::OfList(Box::new(ListPositions::new(list, stored))));
        }
        if lists.len() == 2 && cut.is_empty() {
            let readers = [0, 1].map(|it| ListPositions::new(lists[it].0, &lists[it].1));
            return Ok(Self::OfTwo(Box::new(readers)));
        }
        let (mut gathered, mut rows) = (Vec::new(), Vec::new());
        let mut gather = |row, at| {
            spend(GATHERED_NANOS);
            memory.grow(2 * size_of::<(u32, Position)>() as u64);
            gathered.push((row, at));
        };
        for (words, stored) in cut {
            let mut reader = ListPositions::new(&words.stem, stored);
            words.for_each_row(candidates, |row, place, mut number| {
                reader.visit(place, |at| {
                    if words.has(number) {
                        gather(row, at);
                    }
                    number += 1;
                })
            })?;
        }
        for (list, stored) in lists {
            let mut reader = ListPositions::new(list, stored);
            for group in 0..list.groups().len() {
                reader.cursor.rows(group)?.clone_into(&mut rows);
                for (posting, &row) in rows.iter().enumerate() {
                    if bitmap::contains(candidates, row) {
                        reader.visit((group, posting), |at| gather(row, at))?;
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
