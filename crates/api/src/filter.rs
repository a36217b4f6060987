//! Filters and conditions. Each level is split into its parts before any is read, so recursion
//! stops at the depth limit whatever the text holds.

use freshet_model::request::limits::{MAX_FILTER_BYTES, MAX_FILTER_CLAUSES, MAX_FILTER_DEPTH};
use freshet_model::request::{Expression, Operand, excerpt, unsupported};
use freshet_model::{Error, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::json::{Elements, as_text, is_object, literal, parse_part};

const LATER_OPERATORS: [&str; 9] = [
    "Glob",
    "NotGlob",
    "IGlob",
    "NotIGlob",
    "Regex",
    "Fuzzy",
    "ContainsAllTokens",
    "ContainsAnyToken",
    "ContainsTokenSequence",
];

/// Some operators that are not built take options as a fourth part.
const MAX_CLAUSE_PARTS: usize = 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Reference {
    #[serde(rename = "$ref_new")]
    attribute: String,
}

/// Parses the filter or condition in the request's `field`.
pub fn parse_filter(field: &str, raw: &RawValue) -> Result<Expression, Error> {
    if raw.get().len() > MAX_FILTER_BYTES {
        refuse!("{field}: a filter may be at most {MAX_FILTER_BYTES} bytes long");
    }
    Parser { field, clauses: 0 }.clause(raw, 0)
}

/// As [`parse_filter`], for a field that may be left out.
pub fn optional_filter(field: &str, raw: Option<&RawValue>) -> Result<Option<Expression>, Error> {
    raw.map(|raw| parse_filter(field, raw)).transpose()
}

struct Parser<'a> {
    field: &'a str,
    clauses: usize,
}

impl Parser<'_> {
    /// `depth` counts the connectives around `raw`.
    fn clause(&mut self, raw: &RawValue, depth: usize) -> Result<Expression, Error> {
        let field = self.field;
        self.clauses += 1;
        if self.clauses > MAX_FILTER_CLAUSES {
            refuse!("{field}: a filter may have at most {MAX_FILTER_CLAUSES} clauses");
        }
        let Elements::<&RawValue, MAX_CLAUSE_PARTS>(parts) = parse_part(field, raw)?;
        let first = parts.first().and_then(|first| as_text(first));
        match (first.as_deref(), parts.as_slice()) {
            (Some("And" | "Or" | "Not"), [_, _]) if depth == MAX_FILTER_DEPTH => {
                refuse!("{field}: And, Or and Not may be nested at most {MAX_FILTER_DEPTH} deep")
            }
            (Some("And"), [_, list]) => self.list(list, depth + 1).map(Expression::And),
            (Some("Or"), [_, list]) => self.list(list, depth + 1).map(Expression::Or),
            (Some("Not"), [_, inner]) => Ok(Expression::Not(self.clause(inner, depth + 1)?.into())),
            (Some(name), [_, operator, operand, options @ ..]) => {
                refuse_later_operator(operator)?;
                if options.is_empty() {
                    self.comparison(name, operator, operand)
                } else {
                    Err(self.misshapen(raw))
                }
            }
            _ => Err(self.misshapen(raw)),
        }
    }

    fn list(&mut self, raw: &RawValue, depth: usize) -> Result<Vec<Expression>, Error> {
        let Elements::<&RawValue, MAX_FILTER_CLAUSES>(clauses) = parse_part(self.field, raw)?;
        clauses.into_iter().map(|clause| self.clause(clause, depth)).collect()
    }

    fn comparison(
        &self,
        name: &str,
        operator: &RawValue,
        operand: &RawValue,
    ) -> Result<Expression, Error> {
        let operator = parse_part(self.field, operator)?;
        let operand = if is_object(operand) {
            Operand::New(parse_part::<Reference>(self.field, operand)?.attribute)
        } else {
            Operand::Literal(literal(name, operand)?)
        };
        Ok(Expression::Compare(name.into(), operator, operand))
    }

    fn misshapen(&self, raw: &RawValue) -> Error {
        Error::WrongShape(format!(
            "{}: expected [attribute, operator, operand], [\"And\", [...]], [\"Or\", [...]] or \
             [\"Not\", filter], but got {}",
            self.field,
            excerpt(raw.get())
        ))
    }
}

fn refuse_later_operator(operator: &RawValue) -> Result<(), Error> {
    match as_text(operator) {
        Some(name) if LATER_OPERATORS.contains(&&*name) => {
            Err(unsupported(&format!("the filter operator `{name}`")))
        }
        _ => Ok(()),
    }
}
