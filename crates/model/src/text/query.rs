//! Every reading of a text to search for, and the phrases and keywords that tests make of them.
//!
//! A query is split and filtered just as a document is. It also has the spellings that need no token
//! of their own in an index, since a query can name them all.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_governor::{hold, spend};
use unicode_normalization::UnicodeNormalization;

use super::analysis::Analysis;
use super::counting::ScoredTerms;
use super::filters::{is_too_long, token_of};
use super::language::Language;
use super::matching::{Keyword, TokenRule, TokenTest};
use super::phrase::{Phrase, Step};
use super::proximity::Proximity;
use super::tokens::{Buffers, Role};
use super::words::{Gap, Word, join};

/// The parser has charged for one token for each word. This is for each further one, its term and its
/// step, in lists that are copied as they grow.
const READING_BYTES: u64 = 256;
const READING_NANOS: u64 = 500;

/// A text to search for, after analysis.
pub(crate) struct QueryText {
    analysis: Analysis,
    words: Vec<QueryWord>,
    /// In ascending order of where they start.
    readings: Vec<Reading>,
    /// Whether a word is over `max_token_length`, so that no index has it.
    pub has_long_word: bool,
}

struct QueryWord {
    gap: Gap,
    is_clitic: bool,
    /// The word in lower case, if it is dropped where it stands alone.
    dropped: Option<String>,
}

/// A token or a prefix that stands for some consecutive words.
struct Reading {
    words: Range<usize>,
    text: String,
    is_prefix: bool,
}

/// Whether a phrase keeps the places of the words that were dropped at its ends.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Ends {
    Kept,
    Trimmed,
}

impl QueryText {
    /// With `last_as_prefix`, the last word may be unfinished, and is neither stemmed nor dropped.
    pub fn new(analysis: Analysis, elements: &[&str], last_as_prefix: bool) -> Self {
        let mut prefix_end = 0;
        if last_as_prefix {
            analysis.split(elements.iter().copied(), |_, _| prefix_end += 1);
        }
        let mut query =
            Self { analysis, words: Vec::new(), readings: Vec::new(), has_long_word: false };
        let buffers = &mut Buffers::default();
        analysis.split(elements.iter().copied(), |words, _| {
            let (Word { text, gap, is_clitic, .. }, at) = (&words[0], query.words.len());
            let keeps = words[0].keeps_stop_word;
            let is_kept = query.read(text, at..at + 1, at + 1 == prefix_end, keeps, buffers);
            let dropped = (!is_kept).then(|| token_of(&analysis.for_prefix(), text));
            query.words.push(QueryWord { gap: *gap, is_clitic: *is_clitic, dropped });
            query.has_long_word |= is_too_long(&analysis, text);
            join(words, |joined, span| {
                query.read(joined, at..at + span, at + span == prefix_end, true, buffers);
            });
        });
        let further = query.readings.len().saturating_sub(query.words.len()) as u64;
        spend(further * READING_NANOS);
        hold(further * READING_BYTES);
        query
    }

    /// Adds the readings of `text`, which stands for these `words`. Says whether it is kept alone too.
    fn read(
        &mut self,
        text: &str,
        words: Range<usize>,
        is_prefix: bool,
        keeps_stop_word: bool,
        buffers: &mut Buffers,
    ) -> bool {
        let analysis = if is_prefix { self.analysis.for_prefix() } else { self.analysis };
        let (first, mut is_kept) = (self.readings.len(), false);
        let is_german = analysis.spelling == Some(Language::German);
        let others = if is_german { umlaut_spellings(text) } else { Vec::new() };
        for spelling in std::iter::once(text).chain(others.iter().map(String::as_str)) {
            analysis.read_word(spelling, keeps_stop_word, buffers, |token| {
                is_kept |= token.role == Role::Word && spelling == text;
                let text = analysis.token_of(token.text);
                if self.readings[first..].iter().all(|it| it.text != text) {
                    self.readings.push(Reading {
                        words: words.clone(),
                        text: text.into(),
                        is_prefix,
                    });
                }
            });
        }
        is_kept
    }

    /// Whether a phrase has any word in the place of the one at `index`.
    fn is_blank(&self, index: usize) -> bool {
        let is_break = |at: usize| self.words.get(at).is_none_or(|it| it.gap == Gap::Break);
        self.words[index].dropped.is_some() && is_break(index) && is_break(index + 1)
    }

    fn kept_words(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..self.words.len()).filter(|index| !self.is_blank(*index))
    }

    /// From the first word that is not dropped to the last.
    fn trimmed(&self) -> Range<usize> {
        let end = self.kept_words().next_back().map_or(0, |last| last + 1);
        self.kept_words().next().unwrap_or(0)..end
    }

    /// How many of its words are not dropped.
    pub fn token_count(&self) -> usize {
        self.kept_words().count()
    }

    /// How many words are dropped before its first token and after its last.
    pub fn dropped_at_ends(&self) -> usize {
        self.words.len() - self.trimmed().len()
    }

    /// The first word that a search for it leaves out.
    pub fn first_dropped(&self) -> Option<&str> {
        let mut alone = self.divide(0..self.words.len(), is_likely).filter(|it| it.len() == 1);
        alone.find_map(|it| {
            Some(&self.words[it.start]).filter(|it| !it.is_clitic)?.dropped.as_deref()
        })
    }

    /// Whether it can be read as one word.
    pub fn is_one_word(&self) -> bool {
        let runs = self.divide(0..self.words.len(), is_open);
        runs.filter(|run| !self.words[run.start].is_clitic).count() == 1
    }

    /// Cuts `words` at each gap but those that pass `joins`.
    fn divide(
        &self,
        words: Range<usize>,
        joins: fn(Gap) -> bool,
    ) -> impl Iterator<Item = Range<usize>> {
        let mut end = words.start;
        self.words[words].chunk_by(move |_, next| joins(next.gap)).map(move |chunk| {
            end += chunk.len();
            end - chunk.len()..end
        })
    }

    /// The same, without what a search in any order leaves out.
    fn sought(
        &self,
        words: Range<usize>,
        joins: fn(Gap) -> bool,
    ) -> impl Iterator<Item = Range<usize>> {
        let is_left_out = |word: &QueryWord| word.is_clitic || word.dropped.is_some();
        self.divide(words, joins)
            .filter(move |it| it.len() > 1 || !is_left_out(&self.words[it.start]))
    }

    fn readings_of(&self, words: Range<usize>) -> impl Iterator<Item = &Reading> {
        let [first, end] = [words.start, words.end]
            .map(|at| self.readings.partition_point(|it| it.words.start < at));
        self.readings[first..end].iter().filter(move |it| it.words.end <= words.end)
    }

    /// The steps through `words`, in a phrase that starts at `origin` and has the terms of `test`.
    fn steps(&self, words: Range<usize>, origin: usize, test: &TokenTest) -> Vec<Step> {
        let step = |Reading { words, text, is_prefix }: &Reading| {
            let term = match is_prefix {
                true => test.terms.len() + test.prefixes.partition_point(|it| it < text),
                false => test.terms.partition_point(|it| it < text),
            };
            Step { from: words.start - origin, to: words.end - origin, term: Some(term) }
        };
        self.readings_of(words).map(step).collect()
    }

    fn phrase(&self, ends: Ends, test: &TokenTest) -> Phrase {
        let words = if ends == Ends::Kept { 0..self.words.len() } else { self.trimmed() };
        let mut steps = self.steps(self.trimmed(), words.start, test);
        for from in (0..words.len()).filter(|at| self.is_blank(words.start + at)) {
            // Whatever lies between two words is a word, so only the outermost are looked for.
            let is_outermost = from == 0 || from + 1 == words.len();
            steps.push(Step { from, to: from + 1, term: is_outermost.then(|| test.any_word()) });
        }
        Phrase::new(steps, words.len())
    }

    fn keyword(&self, run: &Range<usize>, test: &TokenTest) -> Keyword {
        let phrase =
            |it: Range<usize>| Phrase::new(self.steps(it.clone(), it.start, test), it.len());
        let parts = self.sought(run.clone(), is_likely).filter(|part| part != run);
        Keyword { whole: phrase(run.clone()), parts: parts.map(phrase).collect() }
    }

    /// A test with the terms of these `runs` of words, and their keywords.
    fn keywords(&self, runs: &[Range<usize>]) -> (TokenTest, Vec<Keyword>) {
        let test = self.any_reading_of(runs);
        let keywords = runs.iter().map(|run| self.keyword(run, &test)).collect();
        hold(runs.len() as u64 * READING_BYTES);
        (test, keywords)
    }

    fn any_reading_of(&self, runs: &[Range<usize>]) -> TokenTest {
        any_of(self.analysis, runs.iter().flat_map(|run| self.readings_of(run.clone())))
    }

    /// The words of each of its keywords.
    fn runs(&self) -> Vec<Range<usize>> {
        self.sought(0..self.words.len(), is_open).collect()
    }

    fn only_reading(&self, run: &Range<usize>) -> Option<&Reading> {
        let mut readings = self.readings_of(run.clone());
        readings.next().filter(|_| run.len() == 1 && readings.next().is_none())
    }

    /// The test for any of its words.
    pub fn any(&self) -> TokenTest {
        let runs = self.runs();
        if runs.iter().all(|run| run.len() == 1) {
            return self.any_reading_of(&runs);
        }
        let (test, keywords) = self.keywords(&runs);
        any_phrase(test, keywords.iter().flat_map(Keyword::phrases).cloned().collect())
    }

    /// The test for all of its words, in any order.
    pub fn all(&self) -> TokenTest {
        let runs = self.runs();
        if runs.iter().all(|run| self.only_reading(run).is_some()) {
            return TokenTest { rule: TokenRule::All, ..self.any_reading_of(&runs) };
        }
        let (test, keywords) = self.keywords(&runs);
        TokenTest { rule: TokenRule::Each(distinct(keywords)), ..test }
    }

    /// What BM25 sums over, and the test for the unfinished last word if there is one.
    pub fn scored(&self) -> (ScoredTerms, Option<TokenTest>) {
        let has_prefix = self.readings.last().is_some_and(|it| it.is_prefix);
        let (mut tokens, mut others, mut unfinished) = (Vec::new(), Vec::new(), Vec::new());
        for run in self.runs() {
            let parts = self.sought(run.clone(), is_likely).filter(|part| *part != run);
            for words in parts.chain([run.clone()]) {
                match self.only_reading(&words) {
                    _ if has_prefix && words.end == self.words.len() => unfinished.push(words),
                    Some(only) => tokens.push(only.text.clone()),
                    None => others.push(words),
                }
            }
        }
        let wholes = |runs| {
            let (test, keywords) = self.keywords(runs);
            (test, Vec::from_iter(keywords.into_iter().map(|it| it.whole)))
        };
        let ((test, phrases), (prefixed, last)) = (wholes(&others), wholes(&unfinished));
        let (tokens, phrases) = (counted(tokens), counted(phrases));
        let terms = ScoredTerms { tokens, phrases, phrase_terms: test.terms };
        (terms, has_prefix.then(|| any_phrase(prefixed, last)))
    }

    /// The test for `operands` near each other, each of which is satisfied by any of its phrases.
    pub fn near(
        analysis: Analysis,
        operands: &[Vec<Self>],
        within: u32,
        ordered: bool,
        ends: Ends,
    ) -> TokenTest {
        let readings = operands.iter().flatten().flat_map(|it| it.readings_of(it.trimmed()));
        let test = any_of(analysis, readings);
        let phrases = |texts: &Vec<Self>| texts.iter().map(|it| it.phrase(ends, &test)).collect();
        let operands = operands.iter().map(phrases).collect();
        TokenTest { rule: TokenRule::Near(Proximity { operands, within, ordered }), ..test }
    }
}

fn is_open(gap: Gap) -> bool {
    gap != Gap::Break
}

fn is_likely(gap: Gap) -> bool {
    matches!(gap, Gap::Open { is_likely: true, .. })
}

/// The test for any of the terms of `readings`.
fn any_of<'a>(analysis: Analysis, readings: impl Iterator<Item = &'a Reading>) -> TokenTest {
    let (mut terms, mut prefixes) = (Vec::new(), Vec::new());
    for Reading { text, is_prefix, .. } in readings {
        (if *is_prefix { &mut prefixes } else { &mut terms }).push(text.clone());
    }
    TokenTest {
        analysis,
        terms: distinct(terms),
        prefixes: distinct(prefixes),
        rule: TokenRule::Any,
    }
}

/// The test for any of `phrases`, given that for any of their terms.
fn any_phrase(any_term: TokenTest, phrases: Vec<Phrase>) -> TokenTest {
    if phrases.iter().all(Phrase::is_one_word) {
        return any_term;
    }
    let proximity = Proximity { operands: vec![distinct(phrases)], within: 0, ordered: true };
    TokenTest { rule: TokenRule::Near(proximity), ..any_term }
}

/// `word` with an `e` for any of its umlauts, as in `Mueller`, and the reverse.
fn umlaut_spellings(word: &str) -> Vec<String> {
    const VOWELS: [char; 6] = ['a', 'o', 'u', 'A', 'O', 'U'];
    const UMLAUT: char = '\u{308}';
    /// Each doubles the spellings, so any further umlauts are spelled as the last of these is.
    const MAX_CHOICES: usize = 4;
    let letters = Vec::from_iter(word.nfd());
    let may_be_umlaut = |at: &usize| match letters[..=*at] {
        // The `u` of `Bauer` or `Quelle` belongs to the letter before it, unlike that of `Firmauebernahme`.
        [.., 'q' | 'Q', 'u' | 'U', _] => false,
        [.., 'a' | 'A', 'u' | 'U', 'e' | 'E'] => matches!(letters.get(at + 1), Some('b' | 'B')),
        [.., vowel, 'e' | 'E' | UMLAUT] => VOWELS.contains(&vowel),
        _ => false,
    };
    let places = Vec::from_iter((0..letters.len()).filter(may_be_umlaut));
    let spell = |choices: usize| {
        spend(READING_NANOS + 20 * word.len() as u64);
        let mut letters = letters.clone();
        for (number, at) in places.iter().enumerate() {
            if choices >> number.min(MAX_CHOICES - 1) & 1 == 1 {
                letters[*at] = UMLAUT;
            } else if letters[*at] == UMLAUT {
                letters[*at] = 'e';
            }
        }
        letters.into_iter().nfc().collect()
    };
    (0..1 << places.len().min(MAX_CHOICES)).map(spell).collect()
}

fn distinct<T: Ord>(mut all: Vec<T>) -> Vec<T> {
    all.sort_unstable();
    all.dedup();
    all
}

/// Each once, ascending, with how often it came.
fn counted<T: Ord>(all: Vec<T>) -> Vec<(T, u32)> {
    let mut counts = BTreeMap::new();
    all.into_iter().for_each(|it| *counts.entry(it).or_insert(0) += 1);
    counts.into_iter().collect()
}
