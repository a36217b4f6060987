//! Filters and conditions as clients write them, and the check of each operand against its field.

use std::fmt::Display;

use super::text::{TextField, TokenRequest};
use super::{Literal, excerpt};
use crate::operator::Expects;
use crate::{Condition, Error, Field, Filter, Operator, Scalar, Schema, ValueType};

/// A filter or a condition, not yet bound. Its depth and size are within the limits.
#[derive(Clone, Debug, PartialEq)]
pub enum Expression {
    /// `["And", [...]]`
    And(Vec<Expression>),
    /// `["Or", [...]]`
    Or(Vec<Expression>),
    /// `["Not", ...]`
    Not(Box<Expression>),
    /// `[attribute, operator, operand]`
    Compare(String, Operator, Operand),
    /// `[attribute, token operator, text, options]`
    Tokens(String, TokenRequest),
}

/// The right-hand side of a comparison.
#[derive(Clone, Debug, PartialEq)]
pub enum Operand {
    /// A value.
    Literal(Literal),
    /// `{"$ref_new": attribute}`
    New(String),
}

/// What a filter selects rows for. One that changes them is held to stricter rules.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Query,
    Write,
}

impl Expression {
    pub(super) fn bind(&self, schema: &Schema, purpose: Purpose) -> Result<Filter, Error> {
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind(schema, purpose)).collect()
        };
        Ok(match self {
            Self::And(parts) => Filter::And(all(parts)?),
            Self::Or(parts) => Filter::Or(all(parts)?),
            Self::Not(part) => Filter::Not(Box::new(part.bind(schema, purpose)?)),
            Self::Compare(name, operator, Operand::Literal(literal)) => {
                Comparison::new(schema, name, *operator)?.with_literal(literal)?
            }
            Self::Tokens(name, request) => {
                let field = TextField::find(schema, name, "filter")?;
                if purpose == Purpose::Write {
                    request
                        .operands()
                        .iter()
                        .try_for_each(|text| field.check_nothing_lost(text))?;
                }
                field.bind_filter(request)?
            }
            Self::Compare(name, _, Operand::New(_)) => {
                return Err(in_key(name, "`$ref_new` is only for the conditions of a write"));
            }
        })
    }

    pub(super) fn bind_condition(&self, schema: &Schema) -> Result<Condition, Error> {
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind_condition(schema)).collect()
        };
        Ok(match self {
            Self::And(parts) => Condition::And(all(parts)?),
            Self::Or(parts) => Condition::Or(all(parts)?),
            Self::Not(part) => Condition::Not(Box::new(part.bind_condition(schema)?)),
            Self::Compare(_, _, Operand::Literal(_)) | Self::Tokens(..) => {
                Condition::Stored(self.bind(schema, Purpose::Write)?)
            }
            Self::Compare(name, operator, Operand::New(source)) => {
                Comparison::new(schema, name, *operator)?.with_reference(schema, source)?
            }
        })
    }
}

/// A field, and an operator that suits it.
struct Comparison<'a> {
    name: &'a str,
    field: Field,
    field_type: ValueType,
    operator: Operator,
}

impl<'a> Comparison<'a> {
    fn new(schema: &Schema, name: &'a str, operator: Operator) -> Result<Self, Error> {
        let (field, field_type) =
            filterable_field(schema, name).map_err(|problem| in_key(name, problem))?;
        if !operator.suits(field_type.array) {
            let problem = format!("type mismatch, {operator} does not apply to {field_type}");
            return Err(in_key(name, problem));
        }
        Ok(Self { name, field, field_type, operator })
    }

    fn with_literal(&self, literal: &Literal) -> Result<Filter, Error> {
        let element = self.field_type.element;
        let one = || literal.to_scalar(element).map(|scalar| vec![scalar]);
        let operand: Option<Vec<Scalar>> = match self.expects() {
            Expects::ScalarOrNull if matches!(literal, Literal::Null) => Some(Vec::new()),
            Expects::Null => matches!(literal, Literal::Null).then(Vec::new),
            Expects::Scalar | Expects::ScalarOrNull => one(),
            Expects::List => literal.to_elements(element),
            Expects::ListOrScalar => literal.to_elements(element).or_else(one),
        };
        let operand = operand.ok_or_else(|| self.mismatch(literal))?;
        Ok(self.operator.filter(self.field, operand))
    }

    fn with_reference(&self, schema: &Schema, name: &str) -> Result<Condition, Error> {
        let (source, source_type) = find_field(schema, name).map_err(|it| in_key(name, it))?;
        let shape_fits = match self.expects() {
            Expects::Null => false,
            Expects::Scalar | Expects::ScalarOrNull => !source_type.array,
            Expects::List => source_type.array,
            Expects::ListOrScalar => true,
        };
        if !shape_fits || source_type.element != self.field_type.element {
            return Err(self.mismatch(format!("`{name}`, which is {source_type}")));
        }
        Ok(Condition::Incoming { field: self.field, operator: self.operator, source })
    }

    fn expects(&self) -> Expects {
        self.operator.expects(self.field_type.array)
    }

    fn mismatch(&self, got: impl Display) -> Error {
        let Self { name, operator, field_type: ValueType { element, .. }, .. } = self;
        let expected = match self.expects() {
            Expects::Null => "null on an array".into(),
            Expects::Scalar | Expects::ScalarOrNull => element.to_string(),
            Expects::List | Expects::ListOrScalar => format!("[]{element}"),
        };
        in_key(name, format!("type mismatch, {operator} expects {expected}, but got {got}"))
    }
}

fn in_key(name: &str, problem: impl Display) -> Error {
    Error::Invalid(format!("filter error in key `{}`: {problem}", excerpt(name)))
}

/// The id or an attribute other than the vector, or else why not.
pub(super) fn find_field(schema: &Schema, name: &str) -> Result<(Field, ValueType), &'static str> {
    if name == "id" {
        return Ok((Field::Id, ValueType { element: schema.id, array: false }));
    }
    match schema.attribute(name) {
        Some((id, attribute)) => Ok((Field::Attribute(id), attribute.value_type())),
        None if schema.vector_named(name).is_some() => Err("a vector cannot be used here"),
        None => Err("attribute not found in schema"),
    }
}

/// A field that may be filtered and ordered on, or else why not.
pub(super) fn filterable_field(
    schema: &Schema,
    name: &str,
) -> Result<(Field, ValueType), &'static str> {
    match find_field(schema, name)? {
        (Field::Attribute(id), _) if !schema.attributes[usize::from(id.0)].filterable => {
            Err("attribute is not filterable")
        }
        found => Ok(found),
    }
}
