//! Keyword queries and token filters as clients write them, and their analysis into tokens.

use std::sync::Arc;

use super::binder::{Binder, Purpose};
use super::limits::{
    MAX_FINAL_SIGMAS, MAX_GIVEN_TOKEN_BYTES, MAX_NEAR_PHRASES, MAX_NEAR_TOKENS, MAX_NEAR_WITHIN,
    MAX_QUERY_TEXT_CHARS,
};
use super::nesting::{AMBIGUOUS, is_ambiguous};
use super::{Literal, excerpt};
use crate::text::{Analysis, Ends, Fragmenting, QueryText, TextOptions, TokenRule, TokenTest};
use crate::{AttributeId, Bm25, Error, Field, Filter, Score, ValueTest, refuse};

/// The operand of a keyword query or a token filter.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Keywords {
    /// A string, or a list of tokens if the attribute is given as tokens.
    pub text: Literal,
    /// Whether the last word may be unfinished.
    pub last_as_prefix: bool,
}

/// A token filter's operator with its operand.
#[derive(Clone, Debug, PartialEq, Hash)]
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
    /// One of those with `allow_joined`: a write takes all the rows that a search finds.
    AllowingJoined(Box<TokenRequest>),
}

/// One thing that `ContainsNear` looks for.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum NearPhrase {
    /// Like the operand of a sequence.
    Words(Literal),
    /// Any word that starts with this one.
    Prefix(Literal),
}

/// How near to each other phrases must be.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Reach {
    /// With at most this many other words among them.
    Within(u64),
    /// In one sentence, or one paragraph.
    Same(Fragmenting),
}

/// An attribute with `full_text_search`, and where a request names it.
pub(super) struct TextField<'a> {
    name: &'a str,
    context: &'static str,
    binder: &'a Binder<'a>,
    allows_joined: bool,
    pub attribute: AttributeId,
    pub options: TextOptions,
    pub analysis: Analysis,
}

impl<'a> TextField<'a> {
    pub fn find(
        binder: &'a Binder<'a>,
        name: &'a str,
        context: &'static str,
    ) -> Result<Self, Error> {
        let found =
            binder.schema.attribute(binder.resolve(name)).map(|(id, it)| (id, it.text_options()));
        let problem = match found {
            _ if is_ambiguous(binder.schema, name) => AMBIGUOUS,
            Some((attribute, Some(options))) => {
                let (analysis, allows_joined) = (options.analysis(), false);
                return Ok(Self {
                    name,
                    context,
                    binder,
                    allows_joined,
                    attribute,
                    options,
                    analysis,
                });
            }
            None if name != "id" && binder.schema.vector_named(name).is_none() => {
                "attribute not found in schema"
            }
            _ => "`full_text_search` is not enabled for it",
        };
        refuse!("{context} cannot search the text of `{}`: {problem}", excerpt(name))
    }

    /// BM25, plus 1 for a match of the prefix if there is one.
    pub fn bind_score(&self, Keywords { text, last_as_prefix }: &Keywords) -> Result<Score, Error> {
        let (terms, prefixed) = self.analyse(text, *last_as_prefix)?.scored();
        self.check_sigmas(terms.tokens.iter().map(|(token, _)| token).chain(&terms.phrase_terms))?;
        let Self { attribute, analysis, options, .. } = *self;
        let parameters = options.parameters;
        let bm25 = Score::Bm25(Bm25 { attribute, analysis, parameters, terms, among: None });
        let Some(prefixed) = prefixed else { return Ok(bm25) };
        Ok(Score::Sum(vec![bm25, Score::Filter(self.filter(prefixed)?)]))
    }

    pub fn bind_filter(&self, request: &TokenRequest) -> Result<Filter, Error> {
        let analyse = |it: &Keywords| self.analyse_whole(&it.text, it.last_as_prefix);
        match request {
            TokenRequest::Any(keywords) => self.filter(analyse(keywords)?.any()),
            TokenRequest::All(keywords) => self.filter(analyse(keywords)?.all()),
            TokenRequest::Sequence(text) => match self.analyse_whole(text, false)? {
                phrase if phrase.token_count() == 0 => Ok(Filter::Or(Vec::new())),
                phrase => self.within(&[vec![phrase]], 0, true),
            },
            TokenRequest::Near { operands, reach, ordered } => {
                self.bind_near(&self.analyse_operands(operands)?, *reach, *ordered)
            }
            TokenRequest::AllowingJoined(request) => {
                Self { allows_joined: true, ..*self }.bind_filter(request)
            }
        }
    }

    fn bind_near(
        &self,
        operands: &[Vec<QueryText>],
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
                let near =
                    |ends| QueryText::near(self.analysis, operands, MAX_NEAR_WITHIN, ordered, ends);
                let in_fragment = ValueTest::InFragment(fragmenting, Arc::new(near(Ends::Kept)));
                self.narrowed(near(Ends::Trimmed), in_fragment)
            }
        }
    }

    fn within(
        &self,
        operands: &[Vec<QueryText>],
        within: u32,
        ordered: bool,
    ) -> Result<Filter, Error> {
        let most = |phrases: &Vec<QueryText>| phrases.iter().map(QueryText::dropped_at_ends).max();
        let dropped = operands.iter().filter_map(most).sum::<usize>() as u32;
        // The index knows neither dropped words nor where a text ends. It finds the rows in which
        // the rest of the phrases are near enough to leave room for them.
        let trimmed =
            QueryText::near(self.analysis, operands, within + dropped, ordered, Ends::Trimmed);
        if dropped == 0 {
            return self.filter(trimmed);
        }
        self.narrowed(
            trimmed,
            ValueTest::Phrases(QueryText::near(
                self.analysis,
                operands,
                within,
                ordered,
                Ends::Kept,
            )),
        )
    }

    /// The rows that pass `exact`, which are among those that the index finds for `weaker`.
    fn narrowed(&self, weaker: TokenTest, exact: ValueTest) -> Result<Filter, Error> {
        let sure = match &exact {
            ValueTest::InFragment(fragmenting, test) => self.beyond_doubt(Some(*fragmenting), test),
            ValueTest::Phrases(test) => self.beyond_doubt(None, test),
            _ => None,
        };
        let exact = Filter::Value(Field::Attribute(self.attribute), Arc::new(exact));
        Ok(Filter::And([self.by_index(weaker)?, exact].into_iter().chain(sure).collect()))
    }

    fn analyse_operands(&self, operands: &[Vec<NearPhrase>]) -> Result<Vec<Vec<QueryText>>, Error> {
        let too_few = || {
            let rule = format!("2 to {MAX_NEAR_PHRASES} phrases, each with a token");
            Error::Invalid(format!("`ContainsNear` takes {rule}"))
        };
        if !(2..=MAX_NEAR_PHRASES).contains(&operands.len()) || operands.iter().any(Vec::is_empty) {
            return Err(too_few());
        }
        let mut token_count = 0;
        let mut analyse = |phrase: &NearPhrase| {
            let analysed = match phrase {
                NearPhrase::Words(text) => self.analyse_whole(text, false)?,
                NearPhrase::Prefix(word) => self.analyse_prefix(word)?,
            };
            let count = analysed.token_count();
            token_count += count;
            if token_count > MAX_NEAR_TOKENS {
                refuse!("`ContainsNear` may have at most {MAX_NEAR_TOKENS} tokens in all");
            }
            if count == 0 { Err(too_few()) } else { Ok(analysed) }
        };
        operands.iter().map(|phrases| phrases.iter().map(&mut analyse).collect()).collect()
    }

    fn analyse_prefix(&self, word: &Literal) -> Result<QueryText, Error> {
        let prefix = self.analyse(word, true)?;
        self.check_length(word, &prefix)?;
        self.check_prefix(word)?;
        if prefix.token_count() > 0 && !prefix.is_one_word() {
            refuse!("a `prefix` must be one word, not {word}");
        }
        Ok(prefix)
    }

    /// The text of a filter. It is refused if it loses a long word, and in a write also if it loses a
    /// stop word or has no tokens. What is left would select other rows than its author meant.
    /// Under `Not` it must have a token or be blank, or the rows that it names would not be left out.
    fn analyse_whole(&self, text: &Literal, last_as_prefix: bool) -> Result<QueryText, Error> {
        let (name, analysed) = (self.name, self.analyse(text, last_as_prefix)?);
        self.check_length(text, &analysed)?;
        if self.binder.purpose != Purpose::Write {
            let is_blank = as_str(text).is_none_or(|it| it.trim().is_empty());
            if !self.binder.may_match_nothing() && !is_blank && analysed.token_count() == 0 {
                refuse!("`Not` cannot leave rows out by `{name}`: {text} has no tokens");
            }
            return Ok(analysed);
        }
        let finished = last_as_prefix.then(|| self.analyse(text, false)).transpose()?;
        if finished.as_ref().unwrap_or(&analysed).token_count() == 0 {
            refuse!("a write cannot be filtered by `{name}`: {text} has no tokens");
        }
        if let Some(word) = analysed.first_dropped() {
            refuse!("a write cannot be filtered by `{name}`: {text} has the stop word '{word}'");
        }
        if last_as_prefix {
            self.check_prefix(text)?;
        }
        Ok(analysed)
    }

    /// No prefix finds a stop word, so its negation would take rows that were meant to stay.
    fn check_prefix(&self, text: &Literal) -> Result<(), Error> {
        if self.binder.is_negated_in_a_write() && self.analysis.drops_stop_words() {
            refuse!(
                "a write cannot leave rows out by `{}`: the prefix in {text} may begin a stop word",
                self.name
            );
        }
        Ok(())
    }

    fn check_length(&self, text: &Literal, analysed: &QueryText) -> Result<(), Error> {
        if analysed.has_long_word {
            let request = if self.binder.purpose == Purpose::Write { "write" } else { "query" };
            refuse!(
                "a {request} cannot be filtered by `{}`: {text} has a word longer than \
                 `max_token_length`, so it is not indexed. Raise that option to search for it",
                self.name
            );
        }
        Ok(())
    }

    fn filter(&self, test: TokenTest) -> Result<Filter, Error> {
        let (sure, tokens) = (self.beyond_doubt(None, &test), self.by_index(test)?);
        Ok(match sure {
            Some(sure) => Filter::And(vec![tokens, sure]),
            None => tokens,
        })
    }

    /// A test that has nothing to look for matches nothing.
    fn by_index(&self, test: TokenTest) -> Result<Filter, Error> {
        if test.terms.is_empty() && test.prefixes.is_empty() {
            return Ok(Filter::Or(Vec::new()));
        }
        self.check_sigmas(test.terms.iter().chain(&test.prefixes))?;
        Ok(Filter::Tokens(self.attribute, Arc::new(test)))
    }

    /// What a row that passes `test` must also pass, if only those that surely match are wanted.
    fn beyond_doubt(&self, fragmenting: Option<Fragmenting>, test: &TokenTest) -> Option<Filter> {
        let is_doubtful = self.binder.purpose == Purpose::Write
            && !self.allows_joined
            && test.may_match_by_chance();
        (is_doubtful && !self.binder.lets_ties_pass()).then(|| {
            // The index clears the rows that join nothing, so that only the others are read.
            let joined = TokenTest { rule: TokenRule::Joined, ..test.clone() };
            let sure = ValueTest::Unmistakable(fragmenting, Arc::new(test.clone()));
            Filter::Or(vec![
                Filter::Not(Box::new(Filter::Tokens(self.attribute, Arc::new(joined)))),
                Filter::Value(Field::Attribute(self.attribute), Arc::new(sure)),
            ])
        })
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

    fn analyse(&self, text: &Literal, last_as_prefix: bool) -> Result<QueryText, Error> {
        let Self { name, context, analysis, .. } = self;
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
        Ok(QueryText::new(*analysis, &elements, last_as_prefix))
    }
}

fn as_str(literal: &Literal) -> Option<&str> {
    if let Literal::String(text) = literal { Some(text) } else { None }
}
