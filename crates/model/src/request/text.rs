//! Keyword queries and token filters as clients write them, and their analysis into tokens.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_governor::hold;

use super::binder::{Binder, Purpose};
use super::limits::{
    MAX_FINAL_SIGMAS, MAX_GIVEN_TOKEN_BYTES, MAX_NEAR_PHRASES, MAX_NEAR_TOKENS, MAX_NEAR_WITHIN,
    MAX_QUERY_TEXT_CHARS, RESIDENT_PER_QUERY_BYTE,
};
use super::{Literal, excerpt};
use crate::text::{
    Analysis, Fragmenting, Phrase, Position, Proximity, TextOptions, TokenRule, TokenTest,
    other_readings,
};
use crate::{AttributeId, Bm25, Error, Field, Filter, Score, ValueTest, refuse};

/// What a reading takes however short it is, as a length of text.
const CLAUSE_BYTES: usize = 32;
/// The parser has charged for a text's first reading. Each other is bound and planned, but not parsed.
const RESIDENT_PER_READING_BYTE: u64 = RESIDENT_PER_QUERY_BYTE / 2;

/// The operand of a keyword query or a token filter.
#[derive(Clone, Debug, PartialEq)]
pub struct Keywords {
    /// A string, or a list of tokens if the attribute is given as tokens.
    pub text: Literal,
    /// Whether the last word may be unfinished.
    pub last_as_prefix: bool,
}

/// A token filter's operator with its operand.
#[derive(Clone, Debug, PartialEq)]
pub enum TokenRequest {
    /// `ContainsAnyToken`
    Any(Keywords),
    /// `ContainsAllTokens`
    All(Keywords),
    /// `ContainsTokenSequence`
    Sequence(Literal),
    /// `ContainsNear`
    Near {
        /// Each is satisfied by any one of its phrases.
        operands: Vec<Vec<NearPhrase>>,
        /// How near they must be.
        reach: Reach,
        /// Whether their order matters.
        ordered: bool,
    },
}

/// One thing that `ContainsNear` looks for.
#[derive(Clone, Debug, PartialEq)]
pub enum NearPhrase {
    /// Like the operand of a sequence.
    Words(Literal),
    /// Any token that starts with this word.
    Prefix(Literal),
}

/// How near to each other phrases must be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    /// With at most this many other words among them.
    Within(u64),
    /// In one sentence, or one paragraph.
    Same(Fragmenting),
}

type Tokens = Vec<(String, Position)>;

/// A [`NearPhrase`] after analysis.
pub(super) enum Analysed {
    /// The tokens, and how many words there were with the dropped ones.
    Words(Tokens, Position),
    Prefix(String),
}

impl Analysed {
    /// How many words were dropped before its first token and after its last.
    fn dropped_at_ends(&self) -> Position {
        match self {
            Self::Words(tokens, words)
                if let Some((first, last)) = tokens.first().zip(tokens.last()) =>
            {
                words - (last.1 + 1 - first.1)
            }
            _ => 0,
        }
    }
}

/// Whether a phrase keeps the places of the words that were dropped at its ends.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ends {
    Kept,
    Trimmed,
}

/// An attribute with `full_text_search`, and where a request names it.
pub(super) struct TextField<'a> {
    name: &'a str,
    context: &'static str,
    purpose: Purpose,
    pub attribute: AttributeId,
    pub options: TextOptions,
    pub analysis: Analysis,
}

impl<'a> TextField<'a> {
    pub fn find(binder: &Binder<'_>, name: &'a str, context: &'static str) -> Result<Self, Error> {
        let Binder { schema, purpose, .. } = *binder;
        let found = schema.attribute(binder.resolve(name)).map(|(id, it)| (id, it.text_options()));
        let problem = match found {
            Some((attribute, Some(options))) => {
                let analysis = options.analysis();
                return Ok(Self { name, context, purpose, attribute, options, analysis });
            }
            None if name != "id" && schema.vector_named(name).is_none() => {
                "attribute not found in schema"
            }
            _ => "`full_text_search` is not enabled for it",
        };
        refuse!("{context} cannot search the text of `{}`: {problem}", excerpt(name))
    }

    /// The score of the best [reading](Self::readings).
    pub fn bind_score(&self, Keywords { text, last_as_prefix }: &Keywords) -> Result<Score, Error> {
        let readings = self.readings(text)?;
        let scores = readings.iter().map(|text| self.score(text, *last_as_prefix));
        Ok(only_or(scores.collect::<Result<_, _>>()?, Score::Max))
    }

    /// BM25, plus 1 for a match of the prefix if there is one.
    fn score(&self, text: &Literal, last_as_prefix: bool) -> Result<Score, Error> {
        let (tokens, prefix) = self.split_prefix(text, last_as_prefix)?;
        self.check_sigmas(tokens.iter().map(|(token, _)| token))?;
        let mut counts = BTreeMap::new();
        tokens.into_iter().for_each(|(token, _)| *counts.entry(token).or_insert(0) += 1);
        let bm25 = Score::Bm25(Bm25 {
            attribute: self.attribute,
            analysis: self.analysis,
            parameters: self.options.parameters,
            terms: counts.into_iter().collect(),
        });
        if prefix.is_none() {
            return Ok(bm25);
        }
        let prefixed = self.filter(self.test(&[], Vec::from_iter(prefix), TokenRule::Any))?;
        Ok(Score::Sum(vec![bm25, Score::Filter(prefixed)]))
    }

    pub fn bind_filter(&self, request: &TokenRequest) -> Result<Filter, Error> {
        let filter = self.bind_tokens(request)?;
        if !self.analysis.is_legal() || filter == Filter::Or(Vec::new()) {
            return Ok(filter);
        }
        Ok(only_or([filter].into_iter().chain(self.bind_verbatim(request)?).collect(), Filter::Or))
    }

    pub(super) fn with_analysis(&self, analysis: Analysis) -> Self {
        Self { analysis, ..*self }
    }

    fn bind_tokens(&self, request: &TokenRequest) -> Result<Filter, Error> {
        let of_words = |Keywords { text, last_as_prefix }: &Keywords, rule: TokenRule| {
            self.check_nothing_lost(text, *last_as_prefix)?;
            let mut filters = Vec::new();
            for reading in self.readings(text)? {
                let (tokens, prefix) = self.split_prefix(&reading, *last_as_prefix)?;
                let test = self.test(&tokens, Vec::from_iter(prefix), rule.clone());
                filters.push(self.filter(test)?);
            }
            Ok(only_or(filters, Filter::Or))
        };
        match request {
            TokenRequest::Any(keywords) => of_words(keywords, TokenRule::Any),
            TokenRequest::All(keywords) => of_words(keywords, TokenRule::All),
            TokenRequest::Sequence(text) => self.within(&[self.phrases(text)?], 0, true),
            TokenRequest::Near { operands, reach, ordered } => {
                self.bind_near(&self.analyse_operands(operands)?, *reach, *ordered)
            }
        }
    }

    fn bind_near(
        &self,
        operands: &[Vec<Analysed>],
        reach: Reach,
        ordered: bool,
    ) -> Result<Filter, Error> {
        match reach {
            Reach::Within(within) if within > MAX_NEAR_WITHIN.into() => {
                refuse!("`within` may be at most {MAX_NEAR_WITHIN}")
            }
            Reach::Within(within) => self.within(operands, within as u32, ordered),
            Reach::Same(_) if self.analysis.is_pre_tokenized() => {
                refuse!("`same` cannot be used with `pre_tokenized_array`")
            }
            Reach::Same(fragmenting) => {
                // The index knows no sentences. It finds the rows that have all the phrases.
                let near = |ends| self.near(operands, MAX_NEAR_WITHIN, ordered, ends);
                let in_fragment = ValueTest::InFragment(fragmenting, Arc::new(near(Ends::Kept)));
                self.narrowed(near(Ends::Trimmed), in_fragment)
            }
        }
    }

    fn within(
        &self,
        operands: &[Vec<Analysed>],
        within: u32,
        ordered: bool,
    ) -> Result<Filter, Error> {
        let most = |phrases: &Vec<Analysed>| phrases.iter().map(Analysed::dropped_at_ends).max();
        let dropped = operands.iter().filter_map(most).sum::<Position>() as u32;
        // The index knows neither dropped words nor where a text ends. It finds the rows in which
        // the rest of the phrases are near enough to leave room for them.
        let trimmed = self.near(operands, within + dropped, ordered, Ends::Trimmed);
        if dropped == 0 {
            return self.filter(trimmed);
        }
        self.narrowed(trimmed, ValueTest::Phrases(self.near(operands, within, ordered, Ends::Kept)))
    }

    /// The rows that pass `exact`, which are among those that the index finds for `weaker`.
    fn narrowed(&self, weaker: TokenTest, exact: ValueTest) -> Result<Filter, Error> {
        let exact = Filter::Value(Field::Attribute(self.attribute), Arc::new(exact));
        Ok(Filter::And(vec![self.filter(weaker)?, exact]))
    }

    fn analyse_operands(&self, operands: &[Vec<NearPhrase>]) -> Result<Vec<Vec<Analysed>>, Error> {
        let too_few = || {
            let rule = format!("2 to {MAX_NEAR_PHRASES} phrases, each with a token");
            Error::Invalid(format!("`ContainsNear` takes {rule}"))
        };
        if !(2..=MAX_NEAR_PHRASES).contains(&operands.len()) || operands.iter().any(Vec::is_empty) {
            return Err(too_few());
        }
        let mut token_count = 0;
        let mut analyse = |phrase: &NearPhrase| {
            let (count, analysed) = match phrase {
                NearPhrase::Words(text) => {
                    (self.tokens(text, self.analysis)?.len(), self.phrases(text)?)
                }
                NearPhrase::Prefix(word) => {
                    self.check_length(word)?;
                    match &self.tokens(word, self.analysis.for_prefix())?[..] {
                        [] => return Err(too_few()),
                        [(prefix, _)] => (1, vec![Analysed::Prefix(prefix.clone())]),
                        _ => refuse!("a `prefix` must be one word, not {word}"),
                    }
                }
            };
            token_count += count;
            if token_count > MAX_NEAR_TOKENS {
                refuse!("`ContainsNear` may have at most {MAX_NEAR_TOKENS} tokens in all");
            }
            if count == 0 { Err(too_few()) } else { Ok(analysed) }
        };
        let operand = |phrases: &Vec<NearPhrase>| {
            let analysed: Result<Vec<_>, _> = phrases.iter().map(&mut analyse).collect();
            Ok(analysed?.into_iter().flatten().collect())
        };
        operands.iter().map(operand).collect()
    }

    /// One for each reading that has a token.
    fn phrases(&self, text: &Literal) -> Result<Vec<Analysed>, Error> {
        self.check_nothing_lost(text, false)?;
        let analysis = self.analysis;
        let phrase = |text: &Cow<'_, Literal>| {
            let words = self.tokens(text, analysis.for_prefix())?.len();
            Ok(Analysed::Words(self.tokens(text, analysis)?, words as Position))
        };
        let mut phrases =
            self.readings(text)?.iter().map(phrase).collect::<Result<Vec<_>, Error>>()?;
        // All the words of one reading may be dropped, and not those of another.
        phrases.retain(|it| !matches!(it, Analysed::Words(tokens, _) if tokens.is_empty()));
        Ok(phrases)
    }

    /// `text`, and other spellings of its [initials](other_readings) if they have other tokens and drop
    /// no more words, since a dropped word would match any.
    fn readings<'t>(&self, text: &'t Literal) -> Result<Vec<Cow<'t, Literal>>, Error> {
        let (analysis, mut readings) = (self.analysis, vec![Cow::Borrowed(text)]);
        let Some(query) = as_str(text).filter(|_| analysis.is_legal()) else { return Ok(readings) };
        let others = other_readings(query);
        if others.is_empty() {
            return Ok(readings);
        }
        let dropped = |text: &Literal, kept: &Tokens| {
            self.tokens(text, analysis.for_prefix()).map(|words| words.len() - kept.len())
        };
        let mut known = vec![self.tokens(text, analysis)?];
        for other in others.into_iter().map(|it| Literal::String(it.into())) {
            let tokens = self.tokens(&other, analysis)?;
            if !known.contains(&tokens) && dropped(&other, &tokens)? <= dropped(text, &known[0])? {
                hold((query.len() + CLAUSE_BYTES) as u64 * RESIDENT_PER_READING_BYTE);
                known.push(tokens);
                readings.push(Cow::Owned(other));
            }
        }
        Ok(readings)
    }

    /// In a write, refuses a text that has no tokens, or that loses a word. What is left of such a
    /// text would select other rows than its author meant.
    fn check_nothing_lost(&self, text: &Literal, last_as_prefix: bool) -> Result<(), Error> {
        if self.purpose != Purpose::Write {
            return Ok(());
        }
        self.check_length(text)?;
        let (name, analysis) = (self.name, self.analysis);
        let tokens = self.tokens(text, analysis)?;
        if tokens.is_empty() {
            refuse!("a write cannot be filtered by `{name}`: {text} has no tokens");
        }
        let mut words = self.tokens(text, analysis.for_prefix())?;
        words.truncate(words.len() - usize::from(last_as_prefix));
        let is_lost =
            |(_, at): &&(_, Position)| tokens.binary_search_by_key(at, |it| it.1).is_err();
        if let Some((word, _)) = words.iter().find(is_lost) {
            refuse!("a write cannot be filtered by `{name}`: {text} has the stop word '{word}'");
        }
        Ok(())
    }

    fn check_length(&self, text: &Literal) -> Result<(), Error> {
        let analysis = self.analysis;
        let count = |analysis| self.tokens(text, analysis).map(|tokens| tokens.len());
        if self.purpose == Purpose::Write && count(analysis)? < count(analysis.with_any_length())? {
            refuse!(
                "a write cannot be filtered by `{}`: {text} has a word longer than \
                 `max_token_length`",
                self.name
            );
        }
        Ok(())
    }

    pub(super) fn near(
        &self,
        operands: &[Vec<Analysed>],
        within: u32,
        ordered: bool,
        ends: Ends,
    ) -> TokenTest {
        let mut words = Vec::new();
        let mut prefixes = Vec::new();
        for phrase in operands.iter().flatten() {
            match phrase {
                Analysed::Words(tokens, _) => words.extend_from_slice(tokens),
                Analysed::Prefix(prefix) => prefixes.push(prefix.clone()),
            }
        }
        let mut test = self.test(&words, prefixes, TokenRule::All);
        let place = |sorted: &[String], token: &String| sorted.partition_point(|it| it < token);
        let phrase = |phrase: &Analysed| match phrase {
            Analysed::Words(tokens, words) => {
                let placed = tokens.iter().map(|(token, at)| (place(&test.terms, token), *at));
                let mut placed = Vec::from_iter(placed);
                // Whatever lies between two words is a word, so only the outermost are looked for.
                if ends == Ends::Kept && placed.first().is_some_and(|(_, at)| *at > 0) {
                    placed.insert(0, (test.any_word(), 0));
                }
                if ends == Ends::Kept && placed.last().is_some_and(|(_, at)| at + 1 < *words) {
                    placed.push((test.any_word(), words - 1));
                }
                Phrase(placed.iter().map(|(term, at)| (*term, at - placed[0].1)).collect())
            }
            Analysed::Prefix(it) => Phrase(vec![(test.terms.len() + place(&test.prefixes, it), 0)]),
        };
        let operands = operands.iter().map(|phrases| phrases.iter().map(phrase).collect());
        test.rule = TokenRule::Near(Proximity { operands: operands.collect(), within, ordered });
        test
    }

    pub(super) fn test(
        &self,
        words: &[(String, Position)],
        prefixes: Vec<String>,
        rule: TokenRule,
    ) -> TokenTest {
        let terms = distinct(words.iter().map(|(token, _)| token.clone()).collect());
        TokenTest { analysis: self.analysis, terms, prefixes: distinct(prefixes), rule }
    }

    /// A test that has nothing to look for matches nothing.
    fn filter(&self, test: TokenTest) -> Result<Filter, Error> {
        if test.terms.is_empty() && test.prefixes.is_empty() {
            return Ok(Filter::Or(Vec::new()));
        }
        self.check_sigmas(test.terms.iter().chain(&test.prefixes))?;
        Ok(Filter::Tokens(self.attribute, Arc::new(test)))
    }

    /// Bounds the [spellings](Analysis::spellings) of `terms` that an index is asked for.
    fn check_sigmas<'t>(&self, mut terms: impl Iterator<Item = &'t String>) -> Result<(), Error> {
        if terms.any(|term| self.analysis.final_sigma_count(term) > MAX_FINAL_SIGMAS) {
            refuse!(
                "{}: a token to search for may join at most {MAX_FINAL_SIGMAS} words that end \
                 with a sigma",
                self.context
            );
        }
        Ok(())
    }

    /// The tokens of the finished words, and the unfinished last word if there is one.
    pub(super) fn split_prefix(
        &self,
        text: &Literal,
        last_as_prefix: bool,
    ) -> Result<(Tokens, Option<String>), Error> {
        let analysis = self.analysis;
        let mut tokens = self.tokens(text, analysis)?;
        if last_as_prefix
            && let Some((prefix, last)) = self.tokens(text, analysis.for_prefix())?.pop()
        {
            tokens.retain(|(_, position)| *position < last);
            return Ok((tokens, Some(prefix)));
        }
        Ok((tokens, None))
    }

    pub(super) fn tokens(&self, text: &Literal, analysis: Analysis) -> Result<Tokens, Error> {
        let Self { name, context, .. } = self;
        let elements: Option<Vec<&str>> = match (text, analysis.is_pre_tokenized()) {
            (Literal::List(elements), true) => elements.iter().map(as_str).collect(),
            (_, true) => None,
            (_, false) => as_str(text).map(|text| vec![text]),
        };
        let Some(elements) = elements else {
            let given = as_str(text).map_or_else(|| text.to_string(), |it| excerpt(it).into());
            let array = if analysis.is_pre_tokenized() { "[]" } else { "" };
            refuse!(
                "invalid input '{given}' for {context} field \"{name}\", expecting {array}string"
            );
        };
        if elements.iter().map(|it| it.chars().count().max(1)).sum::<usize>() > MAX_QUERY_TEXT_CHARS
        {
            refuse!(
                "{context}: a text to search for may have at most {MAX_QUERY_TEXT_CHARS} characters"
            );
        }
        let is_long = |token: &&str| token.len() > MAX_GIVEN_TOKEN_BYTES;
        if analysis.is_pre_tokenized() && elements.iter().any(is_long) {
            refuse!(
                "{context}: a token to search for may be at most {MAX_GIVEN_TOKEN_BYTES} bytes long"
            );
        }
        let mut tokens = Vec::new();
        analysis.tokenize(elements, |token, position| tokens.push((token.to_owned(), position)));
        Ok(tokens)
    }
}

pub(super) fn only_or<T>(mut parts: Vec<T>, combine: fn(Vec<T>) -> T) -> T {
    if parts.len() == 1 { parts.remove(0) } else { combine(parts) }
}

pub(super) fn as_str(literal: &Literal) -> Option<&str> {
    if let Literal::String(text) = literal { Some(text) } else { None }
}

fn distinct(mut terms: Vec<String>) -> Vec<String> {
    terms.sort_unstable();
    terms.dedup();
    terms
}
