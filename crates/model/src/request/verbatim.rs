//! The second test of a `legal` token filter, by which a query finds the text that it was copied from.
//!
//! It asks the same of a row, but keeps apart the letters that are [in doubt](crate::text::Doubts).
//! It applies only to a row that has such letters where the query needs them. So `V. A.` finds
//! `Roe v. A. Smith`, but not `§ 2(v)(a)`.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_governor::hold;

use super::Literal;
use super::limits::{MAX_NEAR_WITHIN, MAX_QUERY_TEXT_CHARS, RESIDENT_PER_QUERY_BYTE};
use super::text::{Analysed, Ends, Keywords, NearPhrase, Reach, TextField, TokenRequest, as_str};
use crate::text::{Doubts, Position, TokenRule, TokenTest};
use crate::{Error, Field, Filter, ValueTest};

/// A few of a query's words leave as few rows to read as all of them would.
const MAX_NARROWING_WORDS: usize = 8;
/// What the test takes however short its texts are, and what each mark takes in its two lists.
const TEST_BYTES: u64 = 3 << 10;
const MARK_BYTES: u64 = 128;

impl TextField<'_> {
    /// The rows that `request` matches with doubtful letters kept apart, unless those make no
    /// difference to it. It has been bound once already, so it is valid.
    pub(super) fn bind_verbatim(&self, request: &TokenRequest) -> Result<Option<Filter>, Error> {
        let (texts, required) = texts_of(request);
        let is_phrase = matches!(request, TokenRequest::Sequence(_) | TokenRequest::Near { .. });
        let (mut all, mut any) = (BTreeSet::new(), BTreeSet::new());
        for (place, text) in texts.iter().enumerate() {
            let mut doubts = self.analysis.doubts(text, is_phrase);
            any.append(&mut doubts.any);
            if place < required {
                all.append(&mut doubts.all);
            }
        }
        if any.is_empty() || self.drops_all_letters(request) {
            return Ok(None);
        }
        // Each of a text's two spellings takes half of what the parser has charged for its words.
        let text_bytes: usize = texts.iter().map(|text| word_bytes(text)).sum();
        hold(
            TEST_BYTES
                + any.len() as u64 * MARK_BYTES
                + text_bytes as u64 * RESIDENT_PER_QUERY_BYTE,
        );
        let is_any = matches!(request, TokenRequest::Any(_));
        // A word that is not dropped makes every other rule stricter.
        let analysis = if is_any { self.analysis } else { self.analysis.with_every_word() };
        let tests = self.with_analysis(analysis.with_letters_apart()).value_tests(request)?;
        let marks = if all.is_empty() {
            self.of_terms(any, TokenRule::Any)
        } else {
            self.of_terms(all, TokenRule::All)
        };
        let narrowing = [marks.clone()].into_iter().chain(self.narrowing_tests(request));
        let mut parts =
            Vec::from_iter(narrowing.map(|test| Filter::Tokens(self.attribute, Arc::new(test))));
        let exact = ValueTest::Verbatim { marks, tests };
        parts.push(Filter::Value(Field::Attribute(self.attribute), Arc::new(exact)));
        Ok(Some(Filter::And(parts)))
    }

    fn of_terms(&self, terms: BTreeSet<String>, rule: TokenRule) -> TokenTest {
        let terms = terms.into_iter().collect();
        TokenTest { analysis: self.analysis, terms, prefixes: Vec::new(), rule }
    }

    /// Whether `request` asks for words in no order, and its lone letters are all stop words such as
    /// `a`. The first test then asks nothing of them, so the second would read rows and add none.
    fn drops_all_letters(&self, request: &TokenRequest) -> bool {
        let (TokenRequest::Any(keywords) | TokenRequest::All(keywords)) = request else {
            return false;
        };
        let text = as_str(&keywords.text).unwrap_or_default();
        // A prefix is never dropped.
        let mut last = text.rsplit(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
        let mut are_words = !keywords.last_as_prefix || last.next().is_some_and(is_word);
        for analysis in [self.analysis, self.analysis.with_letters_apart()] {
            analysis.locate_tokens([text], |_, _, bytes| are_words &= is_word(&text[bytes]));
        }
        are_words
    }

    /// Tests of the index that leave few rows to read: for the words that `request` cannot do without
    /// and that are the same wherever they stand, and in a phrase for the longest run of them.
    fn narrowing_tests(&self, request: &TokenRequest) -> Vec<TokenTest> {
        let (texts, last_as_prefix, is_phrase) = match request {
            TokenRequest::Any(_) => return Vec::new(),
            TokenRequest::All(all) => (vec![&all.text], all.last_as_prefix, false),
            TokenRequest::Sequence(text) => (vec![text], false, true),
            TokenRequest::Near { operands, .. } => {
                let only = operands.iter().filter_map(|phrases| match &phrases[..] {
                    [NearPhrase::Words(text)] => Some(text),
                    _ => None,
                });
                (only.collect(), false, true)
            }
        };
        let (mut words, mut longest, mut prefix) = (BTreeSet::new(), Vec::new(), None);
        for text in texts.into_iter().filter_map(as_str) {
            if last_as_prefix {
                self.analysis.for_prefix().locate_tokens([text], |token, _, bytes| {
                    prefix = is_plain(&text[bytes]).then(|| token.to_owned());
                });
            }
            let mut run: Vec<(String, Position)> = Vec::new();
            self.analysis.locate_tokens([text], |token, position, bytes| {
                let is_whole = !last_as_prefix || text[bytes.end..].contains(char::is_alphanumeric);
                if !is_whole || !is_plain(&text[bytes]) {
                    return;
                }
                if words.len() < MAX_NARROWING_WORDS {
                    words.insert(token.to_owned());
                }
                if run.last().is_some_and(|(_, last)| last + 1 != position) {
                    run.clear();
                }
                run.push((token.to_owned(), position));
                if (longest.len() + 1..=MAX_NARROWING_WORDS).contains(&run.len()) {
                    longest.clone_from(&run);
                }
            });
        }
        let mut tests =
            Vec::from_iter((!words.is_empty()).then(|| self.of_terms(words, TokenRule::All)));
        tests.extend(prefix.map(|prefix| self.test(&[], vec![prefix], TokenRule::Any)));
        if is_phrase && longest.len() > 1 {
            let length = longest.len() as Position;
            tests.push(self.near(
                &[vec![Analysed::Words(longest, length)]],
                0,
                true,
                Ends::Trimmed,
            ));
        }
        tests
    }

    /// A row matches `request` if it passes any of these.
    fn value_tests(&self, request: &TokenRequest) -> Result<Vec<ValueTest>, Error> {
        let of_words = |Keywords { text, last_as_prefix }: &Keywords, rule: TokenRule| {
            let test = |text: &Literal| {
                let (tokens, prefix) = self.split_prefix(text, *last_as_prefix)?;
                Ok(ValueTest::Phrases(self.test(&tokens, Vec::from_iter(prefix), rule.clone())))
            };
            self.spellings(text).iter().map(test).collect()
        };
        let (operands, reach, ordered) = match request {
            TokenRequest::Any(keywords) => return of_words(keywords, TokenRule::Any),
            TokenRequest::All(keywords) => return of_words(keywords, TokenRule::All),
            TokenRequest::Sequence(text) => {
                (&vec![vec![NearPhrase::Words(text.clone())]], Reach::Within(0), true)
            }
            TokenRequest::Near { operands, reach, ordered } => (operands, *reach, *ordered),
        };
        let operands = operands.iter().map(|phrases| self.verbatim_phrases(phrases));
        let operands = operands.collect::<Result<Vec<_>, _>>()?;
        let near = |within| self.near(&operands, within, ordered, Ends::Trimmed);
        Ok(vec![match reach {
            Reach::Within(within) => ValueTest::Phrases(near(within as u32)),
            Reach::Same(unit) => ValueTest::InFragment(unit, Arc::new(near(MAX_NEAR_WITHIN))),
        }])
    }

    fn verbatim_phrases(&self, phrases: &[NearPhrase]) -> Result<Vec<Analysed>, Error> {
        let mut analysed = Vec::new();
        for phrase in phrases {
            match phrase {
                NearPhrase::Words(text) => {
                    for spelling in self.spellings(text) {
                        let tokens = self.tokens(&spelling, self.analysis)?;
                        let words = tokens.len() as u64;
                        analysed.extend((words > 0).then_some(Analysed::Words(tokens, words)));
                    }
                }
                NearPhrase::Prefix(word) => {
                    let tokens = self.tokens(word, self.analysis.for_prefix())?;
                    analysed.push(Analysed::Prefix(tokens.into_iter().map(|it| it.0).collect()));
                }
            }
        }
        Ok(analysed)
    }

    /// `text`, and the same with a last period if that could make a name of its last letters.
    fn spellings(&self, text: &Literal) -> Vec<Literal> {
        let mut spellings = vec![text.clone()];
        if let Some(text) = as_str(text)
            && let Doubts { lacks_period: true, .. } = self.analysis.doubts(text, true)
            && text.chars().count() < MAX_QUERY_TEXT_CHARS
        {
            spellings.push(Literal::String(format!("{}.", text.trim_end()).into()));
        }
        spellings
    }
}

/// The size of `text` if it had at most one space or stop for each of its other bytes.
fn word_bytes(text: &str) -> usize {
    let others = text.bytes().filter(|byte| !byte.is_ascii() || byte.is_ascii_alphanumeric());
    text.len().min(2 * others.count())
}

/// Whether a token's `source` is certainly not made of lone letters.
fn is_word(source: &str) -> bool {
    source.split(|it: char| !it.is_alphabetic()).any(|letters| letters.chars().count() > 1)
        || source.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether a token's `source` is a word that no initials around it can change.
fn is_plain(source: &str) -> bool {
    source.len() > 1 && source.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

/// The texts that `request` looks for, and how many of the first a row cannot do without.
fn texts_of(request: &TokenRequest) -> (Vec<&str>, usize) {
    match request {
        TokenRequest::Any(Keywords { text, .. })
        | TokenRequest::All(Keywords { text, .. })
        | TokenRequest::Sequence(text) => (Vec::from_iter(as_str(text)), 1),
        TokenRequest::Near { operands, .. } => {
            let (only, others): (Vec<_>, Vec<_>) = operands.iter().partition(|it| it.len() == 1);
            let texts = only.iter().chain(&others).flat_map(|phrases| phrases.iter());
            let texts =
                texts.filter_map(|(NearPhrase::Words(it) | NearPhrase::Prefix(it))| as_str(it));
            (texts.collect(), only.len())
        }
    }
}
