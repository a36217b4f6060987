//! The rows of a text index that pass a token filter.

use freshet_format::{ReadError, Round};
use freshet_governor::Scratch;
use freshet_model::text::{Keyword, TokenRule, TokenTest};

use super::lexicon::Lexicons;
use super::list::List;
use super::phrases::PhraseSearch;
use super::sets::{holding_all, holding_any};
use super::unstemmed::{CutWords, add_rows};
use super::view::TextView;
use crate::bitmap;

/// The set of rows, hidden or not, that pass `test`.
pub(crate) fn matching(index: TextView<'_>, test: &TokenTest) -> Result<Vec<u64>, ReadError> {
    let lexicons = index.lexicons();
    let everything = vec![u64::MAX; bitmap::words_for(lexicons.tokens.rows)];
    let search = || PhraseSearch::new(lexicons, &test.analysis, &test.terms, &test.prefixes);
    match &test.rule {
        TokenRule::Any | TokenRule::All => holding_terms(lexicons, test, everything),
        TokenRule::Each(keywords) => holding_each(&search()?, keywords, everything),
        TokenRule::Near(proximity) => search()?.near(proximity, everything),
        TokenRule::Joined => search()?.joining(&everything),
    }
}

/// Those of the `candidates` that hold any or all of the terms of `test`, as its rule says.
fn holding_terms(
    lexicons: Lexicons<'_>,
    TokenTest { analysis, terms, prefixes, rule }: &TokenTest,
    candidates: Vec<u64>,
) -> Result<Vec<u64>, ReadError> {
    let mut round = Round::default();
    let whole = round
        .attempt(lexicons.tokens.lists(analysis, terms.iter().map(String::as_str)))?
        .unwrap_or_default();
    let mut memory = Scratch::of(whole.iter().map(List::resident_bytes).sum());
    let mut prefixed = Vec::new();
    for prefix in prefixes {
        let tokens = round.attempt(lexicons.tokens.lists_with_prefix(analysis, prefix))?;
        let cut = round.attempt(CutWords::with_prefix(lexicons, analysis, prefix, &mut memory))?;
        prefixed.extend(tokens.zip(cut));
    }
    round.finish()?;
    let holding_prefix = |candidates: &[u64], (lists, cut): (_, Vec<CutWords>)| {
        let mut holding = holding_any(lists, candidates)?;
        add_rows(&cut, candidates, &mut holding).map(|()| holding)
    };
    if *rule == TokenRule::Any {
        let mut holding = holding_any(whole.iter().map(Ok), &candidates)?;
        for prefix in prefixed {
            bitmap::unite(&mut holding, &holding_prefix(&candidates, prefix)?);
        }
        return Ok(holding);
    }
    // A term has a list for each of its spellings.
    let mut rest = &whole[..];
    let terms = terms.iter().filter_map(|it| rest.split_off(..analysis.spelling_count(it)));
    let candidates = holding_all(terms.collect(), candidates)?;
    let narrow = |candidates: Vec<u64>, prefix| holding_prefix(&candidates, prefix);
    Ok(prefixed.into_iter().try_fold(candidates, narrow)?)
}

/// Those of the `candidates` that hold each of the `keywords`. All that is missing is noted at once.
fn holding_each(
    search: &PhraseSearch<'_>,
    keywords: &[Keyword],
    mut candidates: Vec<u64>,
) -> Result<Vec<u64>, ReadError> {
    let (mut keywords, mut round) = (Vec::from_iter(keywords), Round::default());
    // Those that need no positions leave fewer rows for the others.
    keywords.sort_by_cached_key(|it| (!it.whole.is_one_word(), search.postings(&it.whole)));
    for Keyword { whole, parts } in keywords {
        let mut with_parts = if parts.is_empty() { Vec::new() } else { candidates.clone() };
        for part in parts {
            with_parts = round.attempt(search.holding(part, &with_parts))?.unwrap_or(with_parts);
        }
        candidates = round.attempt(search.holding(whole, &candidates))?.unwrap_or(candidates);
        bitmap::unite(&mut candidates, &with_parts);
    }
    round.finish().map(|()| candidates)
}
