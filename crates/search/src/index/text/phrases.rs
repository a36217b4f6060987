//! Finds phrases in a text index, by any of their readings.
//!
//! Readings whose terms the index lacks are left out first, which usually leaves just one. Positions are
//! decoded only for the rows that have all the terms of some reading.

use std::collections::BTreeMap;

use freshet_format::{Damaged, ReadError, Round};
use freshet_governor::{Scratch, hold, spend};
use freshet_model::text::{Analysis, Phrase, Place, Position, Proximity, Step};

use super::lengths::Lengths;
use super::lexicon::{Lexicon, Lexicons};
use super::list::{List, Posting};
use super::places::{TermLists, TermPlaces};
use super::plain_phrase::holding_phrase;
use super::sets::holding_any;
use super::unstemmed::CutWords;
use crate::bitmap;

/// The lists that one index has for a query's terms.
pub(super) struct PhraseSearch<'a> {
    lexicons: Lexicons<'a>,
    terms: Vec<TermLists>,
    _memory: Scratch,
}

impl<'a> PhraseSearch<'a> {
    /// Phrases number the `tokens` first, and then the `prefixes`. All that is missing is noted at once.
    pub fn new(
        lexicons: Lexicons<'a>,
        analysis: &Analysis,
        tokens: &[String],
        prefixes: &[String],
    ) -> Result<Self, ReadError> {
        let mut memory = Scratch::of((tokens.len() * size_of::<TermLists>()) as u64);
        let mut round = Round::default();
        let mut terms = Vec::with_capacity(tokens.len() + prefixes.len());
        for term in tokens.iter().chain(prefixes) {
            let (mut lists, is_prefix) = (TermLists::default(), terms.len() >= tokens.len());
            for (lexicon, own) in
                [(lexicons.tokens, &mut lists.tokens), (lexicons.spans, &mut lists.spans)]
            {
                round.attempt(add_lists(lexicon, analysis, term, is_prefix, own, &mut memory))?;
            }
            if is_prefix {
                let cut = CutWords::with_prefix(lexicons, analysis, term, &mut memory);
                lists.cut = round.attempt(cut)?.unwrap_or_default();
            }
            terms.push(lists);
        }
        round.finish().map(|()| Self { lexicons, terms, _memory: memory })
    }

    /// How many postings the terms of `phrase` have.
    pub fn postings(&self, phrase: &Phrase) -> u64 {
        phrase.terms().map(|term| self.terms[term].postings()).sum()
    }

    /// The readings of `phrase` whose terms the index has.
    fn possible(&self, phrase: &Phrase) -> Option<Phrase> {
        phrase.limited_to(|term| self.terms[term].lists().next().is_some())
    }

    /// The lists of a phrase that has one reading, if each of its terms has just one, of a token.
    fn plain_tokens(&self, phrase: &Phrase) -> Option<Vec<(&List, Position)>> {
        let only_list = |(term, offset): (usize, Position)| {
            let TermLists { tokens, cut, .. } = &self.terms[term];
            (tokens.len() == 1 && cut.is_empty()).then(|| (&tokens[0], offset))
        };
        phrase.to_tokens()?.into_iter().map(only_list).collect()
    }

    /// Those of the `candidates` in which some term stands for several words.
    pub fn joining(&self, candidates: &[u64]) -> Result<Vec<u64>, ReadError> {
        Ok(holding_any(self.terms.iter().flat_map(|term| &term.spans).map(Ok), candidates)?)
    }

    /// Those of the `candidates` that hold `phrase`.
    pub fn holding(&self, phrase: &Phrase, candidates: &[u64]) -> Result<Vec<u64>, ReadError> {
        let mut matched = vec![0; candidates.len()];
        let Some(phrase) = &self.possible(phrase) else { return Ok(matched) };
        if phrase.is_one_word() {
            return Ok(self.holding_terms(phrase, candidates.to_vec())?);
        }
        let mut undecided = candidates.to_vec();
        if let Some(tokens) = self.plain_tokens(phrase) {
            // That way serves all rows but those in which one of the tokens stands for several words.
            let spans = phrase.terms().flat_map(|term| &self.terms[term].spans);
            undecided = holding_any(spans.map(Ok), candidates)?;
            matched = holding_phrase(self.lexicons.tokens, tokens)?;
            bitmap::intersect(&mut matched, candidates);
            bitmap::subtract(&mut matched, &undecided);
        }
        if !bitmap::is_empty(&undecided) {
            let rows = self.holding_terms(phrase, undecided)?;
            self.visit_places(phrase.terms(), &rows, |row, places| {
                if phrase.is_in(places) {
                    bitmap::set(&mut matched, row);
                }
            })?;
        }
        Ok(matched)
    }

    /// The rows that hold `phrase`, each with how often it does.
    pub fn list_of(&self, phrase: &Phrase, lengths: &Lengths) -> Result<List, ReadError> {
        let Some(phrase) = &self.possible(phrase) else { return Ok(List::default()) };
        if let Some([(only, _)]) = self.plain_tokens(phrase).as_deref() {
            return Ok(List::clone(only));
        }
        let (rows, mut postings) = (self.lexicons.tokens.rows, Vec::new());
        let candidates = self.holding_terms(phrase, vec![u64::MAX; bitmap::words_for(rows)])?;
        // A list that grows is copied.
        let _memory =
            Scratch::of(u64::from(bitmap::count(&candidates)) * 2 * size_of::<Posting>() as u64);
        self.visit_places(phrase.terms(), &candidates, |row, places| {
            let (frequency, length) = (phrase.count_in(places), lengths.get(row));
            postings.extend((frequency > 0).then_some(Posting {
                row,
                frequency,
                length,
                position_bytes: 0,
            }));
        })?;
        let list = List::of(&postings, rows)?;
        hold(list.stored_bytes());
        Ok(list)
    }

    /// Those of the `candidates` whose positions suit `proximity`.
    pub fn near(&self, proximity: &Proximity, candidates: Vec<u64>) -> Result<Vec<u64>, ReadError> {
        let mut matched = vec![0; candidates.len()];
        if let [phrases] = &proximity.operands[..] {
            let mut round = Round::default();
            for phrase in phrases {
                let holding = round.attempt(self.holding(phrase, &candidates))?;
                bitmap::unite(&mut matched, &holding.unwrap_or_default());
            }
            return round.finish().map(|()| matched);
        }
        let possible =
            |phrases: &Vec<Phrase>| phrases.iter().filter_map(|it| self.possible(it)).collect();
        let operands = proximity.operands.iter().map(possible).collect();
        let proximity = Proximity { operands, ..*proximity };
        let candidates = self.holding_operands(&proximity.operands, candidates)?;
        let terms = proximity.operands.iter().flatten().flat_map(Phrase::terms);
        self.visit_places(terms, &candidates, |row, places| {
            if proximity.holds(places) {
                bitmap::set(&mut matched, row);
            }
        })?;
        Ok(matched)
    }

    /// Those of the `candidates` that hold, for each operand, the terms of one of its phrases.
    fn holding_operands(
        &self,
        operands: &[Vec<Phrase>],
        mut candidates: Vec<u64>,
    ) -> Result<Vec<u64>, Damaged> {
        let mut operands = Vec::from_iter(operands);
        operands.sort_by_cached_key(|it| it.iter().map(|it| self.postings(it)).sum::<u64>());
        for phrases in operands {
            let mut lacking = candidates.clone();
            for phrase in phrases {
                let holding = self.holding_terms(phrase, lacking.clone())?;
                bitmap::subtract(&mut lacking, &holding);
            }
            bitmap::subtract(&mut candidates, &lacking);
        }
        Ok(candidates)
    }

    /// Those of the `candidates` that hold all the terms of some reading of `phrase`.
    fn holding_terms(&self, phrase: &Phrase, candidates: Vec<u64>) -> Result<Vec<u64>, Damaged> {
        if phrase.to_tokens().is_some() {
            let mut terms = Vec::from_iter(phrase.terms());
            terms.sort_by_cached_key(|term| (self.terms[*term].postings(), *term));
            terms.dedup();
            return terms
                .into_iter()
                .try_fold(candidates, |rows, it| self.terms[it].holding(&rows));
        }
        // For each count of the phrase's first words, the rows that have a reading of those.
        let mut reached = BTreeMap::from([(0, candidates)]);
        for steps in phrase.steps().chunk_by(|left, right| left.from == right.from) {
            let before = reached.remove(&steps[0].from).expect("each step is part of a reading");
            for Step { to, term, .. } in steps {
                let after =
                    term.map_or_else(|| Ok(before.clone()), |it| self.terms[it].holding(&before))?;
                reached.entry(*to).and_modify(|it| bitmap::unite(it, &after)).or_insert(after);
            }
        }
        Ok(reached.pop_last().expect("a reading reaches the end").1)
    }

    /// Calls `visit` with each of the `candidates` and the places that it has for these `terms`.
    fn visit_places(
        &self,
        terms: impl Iterator<Item = usize>,
        candidates: &[u64],
        mut visit: impl FnMut(u32, &[Vec<Place>]),
    ) -> Result<(), ReadError> {
        if bitmap::is_empty(candidates) {
            return Ok(());
        }
        let mut terms = Vec::from_iter(terms);
        terms.sort_unstable();
        terms.dedup();
        let (mut round, mut loaded) = (Round::default(), Vec::new());
        for term in &terms {
            loaded.extend(round.attempt(self.terms[*term].load(self.lexicons, candidates))?);
        }
        round.finish()?;
        let mut gathered = Scratch::default();
        let readers = loaded.iter().map(|it| TermPlaces::new(it, candidates, &mut gathered));
        let mut readers = readers.collect::<Result<Vec<_>, _>>()?;
        spend(self.terms.len() as u64);
        let mut places = vec![Vec::new(); self.terms.len()];
        for row in bitmap::ones(candidates) {
            let mut memory = Scratch::default();
            for (reader, term) in readers.iter_mut().zip(&terms) {
                reader.read(row, &mut places[*term])?;
                memory.grow(size_of_val(&places[*term][..]) as u64);
            }
            visit(row, &places);
        }
        Ok(())
    }
}

/// Adds the lists that `lexicon` has for one `term`, and charges them to `memory`.
fn add_lists(
    lexicon: Lexicon<'_>,
    analysis: &Analysis,
    term: &str,
    is_prefix: bool,
    lists: &mut Vec<List>,
    memory: &mut Scratch,
) -> Result<(), ReadError> {
    let mut add = |list: List| {
        // They are moved as their vector doubles.
        memory.grow(list.resident_bytes() + size_of::<List>() as u64);
        lists.reserve_exact(usize::from(lists.is_empty()));
        lists.push(list);
    };
    if is_prefix {
        return Ok(lexicon
            .lists_with_prefix(analysis, term)?
            .try_for_each(|it| it.map(&mut add))?);
    }
    let spellings = lexicon.lists(analysis, [term].into_iter())?;
    spellings.into_iter().filter(|list| list.count > 0).for_each(add);
    Ok(())
}
