//! Keyword queries and token filters as clients write them, and their analysis into tokens.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::limits::{MAX_NEAR_PHRASES, MAX_NEAR_WITHIN, MAX_QUERY_TEXT_CHARS};
use super::{Literal, excerpt};
use crate::text::{Analysis, Phrase, Position, Proximity, TextOptions, TokenRule, TokenTest};
use crate::{AttributeId, Bm25, Error, Filter, Schema, Score, refuse};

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
        /// Each is like the operand of a sequence.
        phrases: Vec<Literal>,
        /// The most other words among them.
        within: u64,
        /// Whether their order matters.
        ordered: bool,
    },
}

impl TokenRequest {
    /// The texts that it searches for.
    pub(super) fn operands(&self) -> &[Literal] {
        match self {
            Self::Any(keywords) | Self::All(keywords) => std::slice::from_ref(&keywords.text),
            Self::Sequence(text) => std::slice::from_ref(text),
            Self::Near { phrases, .. } => phrases,
        }
    }
}

type Tokens = Vec<(String, Position)>;

/// An attribute with `full_text_search`, and where a request names it.
pub(super) struct TextField<'a> {
    name: &'a str,
    context: &'static str,
    attribute: AttributeId,
    options: TextOptions,
}

impl<'a> TextField<'a> {
    pub fn find(schema: &Schema, name: &'a str, context: &'static str) -> Result<Self, Error> {
        let found = schema.attribute(name).map(|(id, attribute)| (id, attribute.text_options()));
        let problem = match found {
            Some((attribute, Some(options))) => {
                return Ok(Self { name, context, attribute, options });
            }
            None if name != "id" && schema.vector_named(name).is_none() => {
                "attribute not found in schema"
            }
            _ => "`full_text_search` is not enabled for it",
        };
        refuse!("{context} cannot search the text of `{}`: {problem}", excerpt(name))
    }

    /// BM25, plus 1 for a match of the prefix if there is one.
    pub fn bind_score(&self, keywords: &Keywords) -> Result<Score, Error> {
        let (tokens, prefix) = self.split_prefix(keywords)?;
        let mut counts = BTreeMap::new();
        tokens.into_iter().for_each(|(token, _)| *counts.entry(token).or_insert(0) += 1);
        let bm25 = Score::Bm25(Bm25 {
            attribute: self.attribute,
            analysis: self.options.analysis(),
            parameters: self.options.parameters,
            terms: counts.into_iter().collect(),
        });
        Ok(match prefix {
            None => bm25,
            _ => Score::Sum(vec![bm25, Score::Filter(self.test(vec![], prefix, TokenRule::Any))]),
        })
    }

    pub fn bind_filter(&self, request: &TokenRequest) -> Result<Filter, Error> {
        let of_words = |keywords, rule| {
            let (tokens, prefix) = self.split_prefix(keywords)?;
            Ok(self.test(distinct(tokens.iter()), prefix, rule))
        };
        let tokens = |text| self.tokens(text, self.options.analysis());
        match request {
            TokenRequest::Any(keywords) => of_words(keywords, TokenRule::Any),
            TokenRequest::All(keywords) => of_words(keywords, TokenRule::All),
            TokenRequest::Sequence(text) => Ok(self.near(&[tokens(text)?], 0, true)),
            TokenRequest::Near { phrases, within, ordered } => {
                let phrases: Vec<_> = phrases.iter().map(tokens).collect::<Result<_, _>>()?;
                if !(2..=MAX_NEAR_PHRASES).contains(&phrases.len())
                    || phrases.iter().any(Vec::is_empty)
                {
                    refuse!(
                        "`ContainsNear` takes 2 to {MAX_NEAR_PHRASES} phrases, each with a token"
                    );
                }
                if *within > MAX_NEAR_WITHIN.into() {
                    refuse!("`within` may be at most {MAX_NEAR_WITHIN}");
                }
                Ok(self.near(&phrases, *within as u32, *ordered))
            }
        }
    }

    /// Refuses a text that has no tokens, or that loses one for its length. A write that is filtered
    /// by what is left of such a text would change other rows than its author meant.
    pub fn check_nothing_lost(&self, text: &Literal) -> Result<(), Error> {
        let analysis = self.options.analysis();
        let kept = self.tokens(text, analysis)?.len();
        let problem = if kept < self.tokens(text, analysis.with_any_length())?.len() {
            "has a word longer than `max_token_length`"
        } else if kept == 0 {
            "has no tokens"
        } else {
            return Ok(());
        };
        refuse!("a write cannot be filtered by this text of `{}`: {text} {problem}", self.name)
    }

    fn near(&self, phrases: &[Tokens], within: u32, ordered: bool) -> Filter {
        let terms = distinct(phrases.iter().flatten());
        let phrase = |tokens: &Tokens| {
            let place = |token: &String| terms.partition_point(|term| term < token);
            Phrase(tokens.iter().map(|(token, at)| (place(token), at - tokens[0].1)).collect())
        };
        let proximity =
            Proximity { phrases: phrases.iter().map(phrase).collect(), within, ordered };
        self.test(terms, None, TokenRule::Near(proximity))
    }

    fn test(&self, terms: Vec<String>, prefix: Option<String>, rule: TokenRule) -> Filter {
        if terms.is_empty() && prefix.is_none() {
            return Filter::Or(Vec::new());
        }
        let test = TokenTest { analysis: self.options.analysis(), terms, prefix, rule };
        Filter::Tokens(self.attribute, Arc::new(test))
    }

    /// The tokens of the finished words, and the unfinished last word if there is one.
    fn split_prefix(&self, keywords: &Keywords) -> Result<(Tokens, Option<String>), Error> {
        let analysis = self.options.analysis();
        let mut tokens = self.tokens(&keywords.text, analysis)?;
        if keywords.last_as_prefix
            && let Some((prefix, last)) = self.tokens(&keywords.text, analysis.for_prefix())?.pop()
        {
            tokens.retain(|(_, position)| *position < last);
            return Ok((tokens, Some(prefix)));
        }
        Ok((tokens, None))
    }

    fn tokens(&self, text: &Literal, analysis: Analysis) -> Result<Tokens, Error> {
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
        let mut tokens = Vec::new();
        analysis.tokenize(elements, |token, position| tokens.push((token.to_owned(), position)));
        Ok(tokens)
    }
}

fn as_str(literal: &Literal) -> Option<&str> {
    if let Literal::String(text) = literal { Some(text) } else { None }
}

fn distinct<'a>(tokens: impl Iterator<Item = &'a (String, Position)>) -> Vec<String> {
    let mut terms = Vec::from_iter(tokens.map(|(token, _)| token.clone()));
    terms.sort_unstable();
    terms.dedup();
    terms
}
