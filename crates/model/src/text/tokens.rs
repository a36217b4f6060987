//! Turns a text into the tokens by which it is found.
//!
//! Each word has one position and usually one token. Where a text can be read in several ways, each
//! reading adds a token at the position where it starts, and says how many words it spans.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_governor::spend;

use super::analysis::{Analysis, Tokenizer};
use super::east_asian;
use super::filters::{token_in, token_of};
use super::language::Language;
use super::legal::{self, Orthography, PlainText};
use super::words::{MAX_SPAN, Word, join, split_at_boundaries};

/// Where a token is. The high half counts an array's elements, and the low half the words in one,
/// dropped words included. So words of different elements are never near each other.
pub type Position = u64;

pub(super) const ELEMENT_SHIFT: u32 = 32;
const ANALYSED_BYTE_NANOS: u64 = 10;
const READING_NANOS: u64 = 300;
/// The most tokens of one value that join words. Each may be a term of its own, and a row cannot be
/// split among an indexer's jobs. So a write with more is refused.
pub const MAX_JOINS: usize = 500_000;

/// The numbers of words that a token stands for. `I. R. S.` has the stem `ir` for two and for three.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spans(pub u8);

impl Spans {
    /// Just one word.
    pub const ONE: Self = Self(1);

    /// Ascending.
    pub(super) fn iter(self) -> impl Iterator<Item = Position> {
        let bits = 0..Position::from(u8::BITS - self.0.leading_zeros());
        bits.filter(move |bit| self.0 >> bit & 1 == 1).map(|bit| bit + 1)
    }
}

/// Why a text has a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is a word's own. Only these count towards the text's length.
    Word,
    /// It is another way to read one or more words.
    Reading,
}

/// One token of a text. Each position has a token once at most.
#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    /// The token itself.
    pub text: &'a str,
    /// The word that it is the stem of, unless it starts with that. Only a prefix matches this.
    pub unstemmed: Option<&'a str>,
    /// Where it starts.
    pub position: Position,
    /// How far it reaches.
    pub spans: Spans,
    /// Why it is there.
    pub role: Role,
}

impl<'a> Token<'a> {
    /// As it is in a text of just one word.
    fn alone(text: &'a str, role: Role) -> Self {
        Self { text, unstemmed: None, position: 0, spans: Spans::ONE, role }
    }
}

impl Analysis {
    /// Calls `found` with each token of a value's `elements`, in ascending order of position.
    pub fn tokenize<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut found: impl FnMut(Token<'_>),
    ) {
        self.spell_tokens(elements, |it| found(Token { text: &self.token_of(it.text), ..it }));
    }

    /// As [`Self::tokenize`], but gives the [spelling](Self::spellings) that an index stores.
    pub fn spell_tokens<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut found: impl FnMut(Token<'_>),
    ) {
        let (mut buffers, mut joins) = (Buffers::default(), 0);
        self.split(elements, |words, position| {
            joins += words.len() - 1;
            if words.len() == 1 || joins > MAX_JOINS {
                let Word { text, keeps_stop_word, .. } = &words[0];
                let found = |token: Token<'_>| found(Token { position, ..token });
                return self.read_word(text, *keeps_stop_word, &mut buffers, found);
            }
            self.read_run(words, &mut buffers, |token| found(Token { position, ..token }));
        });
    }

    /// Whether a value with these `elements` has over [`MAX_JOINS`], and so would lack the rest.
    pub(crate) fn has_too_many_joins<'a>(&self, elements: impl Iterator<Item = &'a str>) -> bool {
        let elements = Vec::from_iter(elements);
        // Each open gap has such a byte, and starts only a few joins. That clears most texts quickly.
        let bytes = elements.iter().flat_map(|text| text.bytes());
        if bytes.filter(|byte| !byte.is_ascii_alphanumeric()).count() * MAX_SPAN <= MAX_JOINS {
            return false;
        }
        let mut joins = 0;
        self.split(elements, |words, _| joins += words.len() - 1);
        joins > MAX_JOINS
    }

    /// Calls `found` with each distinct token that starts at the first of `words`, which have open gaps
    /// between them.
    fn read_run(
        &self,
        words: &[Word<'_>],
        buffers: &mut Buffers,
        mut found: impl FnMut(Token<'_>),
    ) {
        let mut joins = BTreeMap::<String, u8>::new();
        join(words, |joined, span| {
            spend(READING_NANOS);
            self.read_word(joined, true, buffers, |token| {
                // An unstemmed word has no spans, so one that is joined counts as a reading too.
                for text in token.unstemmed.into_iter().chain([token.text]) {
                    *joins.entry(text.to_owned()).or_default() |= 1 << (span - 1);
                }
            });
        });
        self.read_word(&words[0].text, true, buffers, |token| {
            let spans = Spans(token.spans.0 | joins.remove(token.text).unwrap_or(0));
            found(Token { spans, ..token });
        });
        for (text, spans) in joins {
            found(Token { spans: Spans(spans), ..Token::alone(&text, Role::Reading) });
        }
    }

    /// Calls `found` with each distinct token of one `word`.
    #[inline]
    pub(super) fn read_word(
        &self,
        word: &str,
        keeps_stop_word: bool,
        Buffers { token, unstemmed }: &mut Buffers,
        mut found: impl FnMut(Token<'_>),
    ) {
        if self.is_pre_tokenized() {
            return found(Token::alone(word, Role::Word));
        }
        let (token, role) = match token_in(self, word, token) {
            "" if keeps_stop_word => {
                (token_in(&Self { stop_words: None, ..*self }, word, token), Role::Reading)
            }
            own => (own, Role::Word),
        };
        if !token.is_empty() {
            let is_cut = self.stems() && !token.starts_with(word);
            let unstemmed = is_cut.then(|| token_in(&self.for_prefix(), word, unstemmed));
            let unstemmed = unstemmed.filter(|word| !token.starts_with(word));
            found(Token { unstemmed, ..Token::alone(token, role) });
        }
        if self.spelling == Some(Language::Turkish) || self.ascii_folding && !word.is_ascii() {
            for other in self.other_tokens(word, token) {
                found(Token::alone(&other, Role::Reading));
            }
        }
    }

    /// The tokens beside its `own` that `word` has because it may stand for another spelling.
    fn other_tokens(&self, word: &str, own: &str) -> Vec<String> {
        let mut spellings = Vec::new();
        if self.folds_both_ways() && !word.is_ascii() {
            let folded = token_of(&self.for_prefix(), word);
            // Folding can also make punctuation, at which the word would be split.
            let is_word = folded.chars().all(|it| it.is_alphanumeric() || it == '\'');
            spellings.extend(is_word.then_some(folded));
        }
        // In Turkish words `I` is the capital of `ı`, and in foreign ones of `i`.
        let has_doubtful_i =
            self.spelling == Some(Language::Turkish) && !self.case_sensitive && word.contains('I');
        if has_doubtful_i {
            spellings.push(word.replace('I', "ı"));
        }
        spend(spellings.len() as u64 * READING_NANOS);
        let mut tokens = Vec::from_iter(spellings.iter().map(|it| token_of(self, it)));
        // A prefix needs the ending that stemming cuts off.
        let dotless = spellings.last().filter(|_| has_doubtful_i);
        tokens.extend(dotless.map(|it| token_of(&Self { stemming: None, ..*self }, it)));
        tokens.sort_unstable();
        tokens.retain(|token| !token.is_empty() && token != own);
        tokens.dedup();
        tokens
    }

    /// Calls `visit` for each word of a value's `elements`, dropped or not, with those that follow it
    /// across open gaps.
    pub(super) fn split<'a>(
        &self,
        elements: impl IntoIterator<Item = &'a str>,
        mut visit: impl FnMut(&[Word<'_>], Position),
    ) {
        for (text, element) in elements.into_iter().zip(0u64..) {
            let shift = if self.is_pre_tokenized() { 0 } else { ELEMENT_SHIFT };
            let mut position = element << shift;
            self.split_text(text, false, |words, _| {
                visit(words, position);
                position += 1;
            });
        }
    }

    /// Calls `visit` with the bytes of each word of `text`, dropped or not.
    pub(super) fn locate_words(&self, text: &str, mut visit: impl FnMut(Range<usize>)) {
        self.split_text(text, true, |_, bytes| visit(bytes));
    }

    /// The same, but words with open gaps between them count as one.
    pub(super) fn locate_runs(&self, text: &str, mut visit: impl FnMut(Range<usize>)) {
        let mut start = None;
        self.split_text(text, true, |words, bytes| match words {
            [_] => visit(start.take().unwrap_or(bytes.start)..bytes.end),
            _ => start = start.or(Some(bytes.start)),
        });
    }

    /// `visit` also gets the bytes of `text` that the first word came from, if it is `with_sources`.
    pub(super) fn split_text(
        &self,
        text: &str,
        with_sources: bool,
        mut visit: impl FnMut(&[Word<'_>], Range<usize>),
    ) {
        spend(ANALYSED_BYTE_NANOS * text.len() as u64);
        let mut visit_at = |bytes: Range<usize>| visit(&[Word::at(text, bytes.clone())], bytes);
        match self.tokenizer {
            Tokenizer::WordV3 | Tokenizer::WordV4 => split_at_boundaries(text, visit_at),
            _ if self.normalizes => {
                for Range { start, end } in east_asian::between_signs(text) {
                    let plain =
                        PlainText::new(&text[start..end], Orthography::NEUTRAL, with_sources);
                    east_asian::split(plain.as_str(), |bytes| {
                        let source = plain.source_of(bytes.clone());
                        visit(
                            &[Word::at(plain.as_str(), bytes)],
                            start + source.start..start + source.end,
                        );
                    });
                }
            }
            Tokenizer::Kuromoji | Tokenizer::Smartcn | Tokenizer::Nori => {
                east_asian::split(text, visit_at)
            }
            Tokenizer::PreTokenizedArray => visit_at(0..text.len()),
            Tokenizer::Whitespace => text.split_whitespace().for_each(|word| {
                let start = word.as_ptr().addr() - text.as_ptr().addr();
                visit_at(start..start + word.len());
            }),
            Tokenizer::Legal => {
                let plain = PlainText::new(text, self.orthography(), with_sources);
                legal::split(plain.as_str(), self.spelling, |words| {
                    visit(words, plain.source_of(words[0].bytes.clone()));
                });
            }
        }
    }
}

/// Reused from word to word.
#[derive(Default)]
pub(super) struct Buffers {
    token: String,
    unstemmed: String,
}
