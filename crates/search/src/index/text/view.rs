//! Reads a text index the same way whether it is in a chunk or a segment.

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, hold, spend};
use freshet_model::Bm25;

use super::cursor::Cursor;
use super::lengths::{Lengths, Totals};
use super::lexicon::{Lexicon, Lexicons, Source};
use super::list::{List, Posting};
use super::live::{count_hidden, count_listed, count_postings, is_worth_looking_up};
use super::phrases::PhraseSearch;
use super::stored::{StoredLexicon, StoredText};
use super::tail::TailText;
use super::writer::InvertedTerms;
use crate::blocks::Blocks;
use crate::{Hidden, bitmap};

/// One attribute's text index.
#[derive(Clone, Copy)]
pub(crate) enum TextView<'a> {
    Memory(&'a TailText),
    Stored(&'a StoredText, Blocks<'a>),
}

/// What one segment or chunk holds of a query's terms.
#[derive(Default)]
pub(crate) struct Terms {
    /// Those of its live rows.
    pub totals: Totals,
    pub lengths: Lengths,
    /// One for each term. Their counts include hidden rows.
    pub lists: Vec<List>,
    /// How many hidden rows each has. It is empty if none is hidden.
    pub hidden_counts: Vec<u32>,
}

impl Terms {
    /// How many live rows hold the term at that place.
    pub fn live_count(&self, term: usize) -> u32 {
        self.lists[term].count.saturating_sub(self.hidden_counts.get(term).copied().unwrap_or(0))
    }

    /// Makes its counts those of a part that has only the live `rows` in this bitmap.
    pub fn count_among(&mut self, rows: &[u64]) -> Result<(), Damaged> {
        let count = bitmap::count(rows) as usize;
        spend(count as u64 + rows.len() as u64);
        self.totals = Totals::of(bitmap::ones(rows).map(|row| self.lengths.get(row)));
        let others = |list: &List| {
            spend(list.count.into());
            let own = match is_worth_looking_up(count, list) {
                true => count_listed(list, bitmap::ones(rows))?,
                false => count_postings(list, |row| bitmap::contains(rows, row))?,
            };
            Ok(list.count.saturating_sub(own))
        };
        self.hidden_counts = self.lists.iter().map(others).collect::<Result<_, _>>()?;
        Ok(())
    }
}

impl<'a> TextView<'a> {
    pub(super) fn lexicons(self) -> Lexicons<'a> {
        let (rows, sources) = match self {
            Self::Memory(TailText { index, hashed }) => {
                let other = |it: &'a Option<Box<InvertedTerms>>| {
                    it.as_ref().map_or(Source::Empty, |it| Source::Memory(it, None))
                };
                let tokens = Source::Memory(&index.tokens, Some(hashed));
                (index.rows, [tokens, other(&index.spans), other(&index.unstemmed)])
            }
            Self::Stored(index, blocks) => {
                let other = |it: &'a Option<Box<StoredLexicon>>| {
                    it.as_ref().map_or(Source::Empty, |it| Source::Stored(it.parts(), blocks))
                };
                let tokens = Source::Stored(index.tokens(), blocks);
                (index.rows(), [tokens, other(&index.spans), other(&index.unstemmed)])
            }
        };
        let [tokens, spans, unstemmed] = sources.map(|source| Lexicon { rows, source });
        Lexicons { tokens, spans, unstemmed }
    }

    /// All that scoring `query` takes, when these rows are `hidden`.
    pub fn terms(self, query: &Bm25, hidden: &Hidden) -> Result<Terms, ReadError> {
        let (lengths, all, remembered) = match self {
            Self::Memory(TailText { index, .. }) => (Ok(index.lengths.clone()), index.totals, None),
            Self::Stored(index, blocks) => {
                (index.lengths(blocks), index.totals, Some(&index.remembered))
            }
        };
        // Everything is tried before the first error, so that it all comes in one round.
        let (Bm25 { analysis, terms, .. }, lexicons) = (query, self.lexicons());
        let tokens = terms.tokens.iter().map(|(token, _)| token.as_str());
        let lists = lexicons.tokens.lists(analysis, tokens.clone());
        let search = (!terms.phrases.is_empty())
            .then(|| PhraseSearch::new(lexicons, analysis, &terms.phrase_terms, &[]));
        let (mut lists, search, lengths) = (lists?, search.transpose()?, lengths?);
        if lists.len() > tokens.len() {
            let mut rest = lists.into_iter();
            let unite = |token: &str| {
                let spellings = rest.by_ref().take(analysis.spelling_count(token));
                let spellings = spellings.filter(|list| list.count > 0).collect();
                united(spellings, &lengths, lexicons.tokens.rows)
            };
            lists = tokens.map(unite).collect::<Result<_, _>>()?;
        }
        if let Some(search) = search {
            let mut round = Round::default();
            for (phrase, _) in &terms.phrases {
                lists.extend(round.attempt(search.list_of(phrase, &lengths))?);
            }
            round.finish()?;
        }
        let (gone, hidden_counts) = count_hidden(remembered, hidden, &lengths, &lists)?;
        Ok(Terms { totals: all.minus(gone), lengths, lists, hidden_counts })
    }
}

/// One list for the `lists` of a term's spellings. It has no positions if there are several.
fn united(mut lists: Vec<List>, lengths: &Lengths, rows: u32) -> Result<List, Damaged> {
    if lists.len() < 2 {
        return Ok(lists.pop().unwrap_or_default());
    }
    let count: usize = lists.iter().map(|list| list.count as usize).sum();
    // Sorting takes as much again.
    let _memory = Scratch::of(2 * (count * size_of::<Posting>()) as u64);
    let mut postings = Vec::with_capacity(count);
    lists.iter().try_for_each(|list| Cursor::new(list).read_postings(lengths, &mut postings))?;
    // A stable sort merges runs that are in order already.
    postings.sort_by_key(|posting| posting.row);
    postings.dedup_by(|next, kept| {
        if next.row == kept.row {
            kept.frequency = kept.frequency.saturating_add(next.frequency);
        }
        next.row == kept.row
    });
    let united = List::of(&postings, rows)?;
    hold(united.stored_bytes());
    Ok(united)
}
