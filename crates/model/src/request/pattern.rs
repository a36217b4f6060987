//! Glob, regex and fuzzy filters as clients write them, and their compiling.

use std::ops::Bound;
use std::sync::Arc;

use super::binder::{Binder, find_field, in_key};
use super::limits::{MAX_FUZZY_CHARS, MAX_QUERY_TEXT_CHARS};
use crate::text::{Fuzzy, Pattern};
use crate::{Error, Field, Filter, Scalar, ScalarType, ValueTest};

/// A pattern, not yet compiled.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct PatternRequest {
    /// The operand.
    pub text: String,
    /// How to read it.
    pub kind: PatternKind,
}

/// A pattern filter's operator, with its options.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum PatternKind {
    /// `Glob`
    Glob,
    /// `IGlob`
    CaselessGlob,
    /// `Regex`
    Regex,
    /// `Fuzzy`
    Fuzzy {
        /// `None` if the text is too short for any of the distances that were given.
        max_edits: Option<usize>,
        /// Whether a difference of case is an edit.
        case_sensitive: bool,
    },
}

impl PatternRequest {
    pub(super) fn bind(&self, binder: &Binder, name: &str) -> Result<Filter, Error> {
        binder.count_pattern()?;
        let (field, is_filterable) =
            self.check_field(binder, binder.resolve(name)).map_err(|it| in_key(name, it))?;
        let is_fuzzy = matches!(self.kind, PatternKind::Fuzzy { .. });
        let most = if is_fuzzy { MAX_FUZZY_CHARS } else { MAX_QUERY_TEXT_CHARS };
        if self.text.chars().count() > most {
            return Err(in_key(name, format!("this pattern may have at most {most} characters")));
        }
        let test = match self.kind {
            PatternKind::Glob => Pattern::glob(&self.text, false).map(ValueTest::Pattern),
            PatternKind::CaselessGlob => Pattern::glob(&self.text, true).map(ValueTest::Pattern),
            PatternKind::Regex => Pattern::regex(&self.text).map(ValueTest::Pattern),
            PatternKind::Fuzzy { max_edits: None, .. } if binder.may_match_nothing() => {
                return Ok(Filter::Or(Vec::new()));
            }
            PatternKind::Fuzzy { max_edits: None, .. } => {
                let problem = "in a write or under `Not`, the text of `Fuzzy` must reach some `min_query_chars`";
                return Err(in_key(name, problem));
            }
            PatternKind::Fuzzy { max_edits: Some(edits), case_sensitive } => {
                Ok(ValueTest::Fuzzy(Fuzzy::new(&self.text, edits, case_sensitive)))
            }
        };
        let test = test.map_err(|problem| in_key(name, format!("invalid pattern: {problem}")))?;
        if binder.schema.is_untyped(field) {
            return Ok(Filter::Or(Vec::new()));
        }
        let filter = Filter::Value(field, Arc::new(test));
        Ok(match self.narrowing(field).filter(|_| is_filterable) {
            Some(range) => Filter::And(vec![range, filter]),
            None => filter,
        })
    }

    /// The field and whether it has a column, or else why it does not take this kind of pattern.
    fn check_field(&self, binder: &Binder, name: &str) -> Result<(Field, bool), &'static str> {
        let (field, field_type) = find_field(binder.schema, name)?;
        if field_type.element != ScalarType::String && !binder.schema.is_untyped(field) {
            return Err("type mismatch, a pattern applies only to strings");
        }
        let attribute = binder.schema.attribute(name).map(|(_, attribute)| attribute);
        let is_filterable = attribute.is_none_or(|it| it.filterable);
        match self.kind {
            PatternKind::Glob | PatternKind::CaselessGlob
                if !is_filterable && !attribute.is_some_and(|it| it.glob) =>
            {
                Err("neither `glob` nor `filterable` is enabled for it")
            }
            PatternKind::Regex if !attribute.is_some_and(|it| it.regex) => {
                Err("`regex` is not enabled for it")
            }
            PatternKind::Fuzzy { .. } if !attribute.is_some_and(|it| it.fuzzy) => {
                Err("`fuzzy` is not enabled for it")
            }
            _ => Ok((field, is_filterable)),
        }
    }

    /// The strings that start as a glob does, which a column finds without reading any row.
    fn narrowing(&self, field: Field) -> Option<Filter> {
        let literal = self.text.split(['*', '?', '[', '{', '\\']).next()?;
        if self.kind != PatternKind::Glob {
            return None;
        }
        // The least string above all that start so has the next character in the last one's place.
        let mut above = literal.to_owned();
        let next = char::from_u32(u32::from(above.pop()?) + 1)?;
        above.push(next);
        let string = |text: &str| Scalar::String(text.into());
        Some(Filter::Range(
            field,
            Bound::Included(string(literal)),
            Bound::Excluded(string(&above)),
        ))
    }
}
