//! Filters and conditions, read in one pass. Recursion stops at the depth limit whatever the text
//! holds.

use std::fmt;

use freshet_model::request::limits::{MAX_FILTER_CLAUSES, MAX_FILTER_DEPTH, MAX_QUERY_BYTES};
use freshet_model::request::{Expression, Operand, SelectRequest, excerpt};
use freshet_model::{Error, Operator, refuse};
use serde::de::{self, DeserializeSeed, IgnoredAny, IntoDeserializer, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::json::{Text, abort, is_object, literal, parse_part};
use crate::pattern::{PatternOperator, parse_pattern_filter};
use crate::text::{TokenOperator, parse_token_filter};

const FORMS: &str =
    r#"[attribute, operator, operand], ["And", [...]], ["Or", [...]] or ["Not", filter]"#;

/// Parses the filter or condition in the request's `field`.
pub fn parse_filter(field: &str, raw: &RawValue) -> Result<Expression, Error> {
    if raw.get().len() > MAX_QUERY_BYTES {
        refuse!("{field}: a filter may be at most {MAX_QUERY_BYTES} bytes long");
    }
    parse_part(field, raw).map(|Root(expression)| expression)
}

/// As [`parse_filter`], for a field that may be left out.
pub fn optional_filter(field: &str, raw: Option<&RawValue>) -> Result<Option<Expression>, Error> {
    raw.map(|raw| parse_filter(field, raw)).transpose()
}

struct Root(Expression);

impl<'de> Deserialize<'de> for Root {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Clause { depth: 0, count: &mut 0 }.deserialize(deserializer).map(Self)
    }
}

/// Reads one filter.
struct Clause<'a> {
    /// The connectives around it.
    depth: usize,
    /// The clauses read so far, in the whole filter.
    count: &'a mut usize,
}

impl<'de> DeserializeSeed<'de> for Clause<'_> {
    type Value = Expression;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Expression, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Clause<'_> {
    type Value = Expression;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(FORMS)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut parts: A) -> Result<Expression, A::Error> {
        *self.count += 1;
        self.check_limits().map_err(abort)?;
        let Text(first) = parts.next_element()?.ok_or_else(misshapen)?;
        let second =
            SecondPart { first: &first, clause: Clause { depth: self.depth, count: self.count } };
        let expression = match parts.next_element_seed(second)?.ok_or_else(misshapen)? {
            Second::Connected(expression) => expression,
            Second::Operator(operator) => {
                let operand = parts.next_element()?.ok_or_else(misshapen)?;
                let operand = parse_operand(&first, operand, self.inner())?;
                Expression::Compare(first.into(), operator, operand)
            }
            Second::TokenOperator(operator) => {
                let operand = parts.next_element()?.ok_or_else(misshapen)?;
                let request = parse_token_filter(&first, operator, operand, parts.next_element()?);
                Expression::Tokens(first.into(), request.map_err(abort)?)
            }
            Second::PatternOperator(operator) => {
                let operand = parts.next_element()?.ok_or_else(misshapen)?;
                parse_pattern_filter(&first, operator, operand, parts.next_element()?)
                    .map_err(abort)?
            }
        };
        match parts.next_element()? {
            Some(IgnoredAny) => Err(misshapen()),
            None => Ok(expression),
        }
    }
}

impl Clause<'_> {
    fn check_limits(&self) -> Result<(), Error> {
        if self.depth > MAX_FILTER_DEPTH {
            refuse!(
                "And, Or and Not may be nested at most {MAX_FILTER_DEPTH} deep, counting `$select`"
            );
        }
        if *self.count > MAX_FILTER_CLAUSES {
            refuse!("a filter may have at most {MAX_FILTER_CLAUSES} clauses");
        }
        Ok(())
    }

    fn inner(&mut self) -> Clause<'_> {
        Clause { depth: self.depth + 1, count: self.count }
    }
}

/// Only a clause's second part tells its form, since an attribute may be named `And`.
struct SecondPart<'a> {
    first: &'a str,
    clause: Clause<'a>,
}

enum Second {
    Operator(Operator),
    TokenOperator(TokenOperator),
    PatternOperator(PatternOperator),
    Connected(Expression),
}

impl<'de> DeserializeSeed<'de> for SecondPart<'_> {
    type Value = Second;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Second, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for SecondPart<'_> {
    type Value = Second;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(FORMS)
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<Second, E> {
        // The common operators come first, since each failure to match builds an error.
        let comparison: Result<_, E> = Operator::deserialize(name.into_deserializer());
        comparison.map(Second::Operator).or_else(|unknown| {
            let of_tokens: Result<_, E> = TokenOperator::deserialize(name.into_deserializer());
            let of_patterns: Result<_, E> = PatternOperator::deserialize(name.into_deserializer());
            let other = of_tokens.map(Second::TokenOperator);
            other.or(of_patterns.map(Second::PatternOperator)).or(Err(unknown))
        })
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut parts: A) -> Result<Second, A::Error> {
        // Checked here as well, since an empty `And` has no clause inside to check it.
        self.clause.inner().check_limits().map_err(abort)?;
        let connect = match self.first {
            "And" => Expression::And,
            "Or" => Expression::Or,
            "Not" => {
                let negated = self.clause.inner().visit_seq(parts)?;
                return Ok(Second::Connected(Expression::Not(negated.into())));
            }
            _ => return Err(misshapen()),
        };
        let mut clauses = Vec::new();
        while let Some(clause) = parts.next_element_seed(self.clause.inner())? {
            clauses.push(clause);
        }
        Ok(Second::Connected(connect(clauses)))
    }
}

/// `inner` reads the filter of a subquery, which so counts towards the limits of the whole.
fn parse_operand<E: de::Error>(name: &str, raw: &RawValue, inner: Clause) -> Result<Operand, E> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Reference<'a> {
        #[serde(rename = "$ref_new")]
        new: Option<String>,
        #[serde(rename = "$select")]
        select: Option<String>,
        #[serde(borrow)]
        filters: Option<&'a RawValue>,
    }
    if !is_object(raw) {
        return literal(name, raw).map(Operand::Literal).map_err(abort);
    }
    match parse_part(name, raw).map_err(abort)? {
        Reference { new: Some(attribute), select: None, filters: None } => {
            Ok(Operand::New(attribute))
        }
        Reference { new: None, select: Some(name), filters } => {
            let filter =
                filters.map(|raw| inner.deserialize(raw)).transpose().map_err(E::custom)?;
            let filter = filter.unwrap_or(Expression::And(Vec::new()));
            Ok(Operand::Select(Box::new(SelectRequest { name, filter })))
        }
        _ => Err(E::custom(format_args!(
            r#"{}: expected {{"$ref_new": attribute}} or {{"$select": attribute, "filters": filter}}"#,
            excerpt(name)
        ))),
    }
}

fn misshapen<E: de::Error>() -> E {
    E::custom(format_args!("expected {FORMS}"))
}
