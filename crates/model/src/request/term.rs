//! The expressions of aggregates and groups as clients write them, and their binding.

use std::sync::Arc;

use super::Literal;
use super::binder::{comparable_field, find_field};
use crate::ScalarType::{Datetime, FineTime, Float, Int, Uint};
use crate::term::cast;
use crate::{Binary, Error, Scalar, ScalarType, Schema, Term, Unary, refuse};

/// A [`Term`] that names its attributes.
#[derive(Clone, Debug)]
pub enum TermRequest {
    /// The id or an attribute.
    Attribute(String),
    /// It takes the type of the operand beside it.
    Number(Literal),
    /// In the place of one that reads an attribute which the schema lacks.
    Null,
    /// In the place of `$namespace`.
    Text(Arc<str>),
    /// A function of one term.
    Unary(Unary, Box<TermRequest>),
    /// A function of two.
    Binary(Binary, Box<[TermRequest; 2]>),
}

impl TermRequest {
    /// Its values are scalars that can be compared. `verb` says what they are for.
    pub(super) fn bind(&self, schema: &Schema, verb: &str) -> Result<Term, Error> {
        match self {
            Self::Attribute(name) => comparable_field(schema, name, false, verb).map(Term::Field),
            Self::Null => Ok(Term::Null),
            Self::Text(text) => Ok(Term::Constant(Scalar::String(text.clone()))),
            Self::Number(number) => {
                refuse!("cannot {verb} {number}: a number must stand beside an attribute")
            }
            Self::Unary(function, operand) => bind_unary(*function, operand, schema),
            Self::Binary(function, operands) => bind_binary(*function, operands, schema),
        }
    }

    /// As [`Self::bind`], for numbers.
    pub(super) fn bind_number(&self, schema: &Schema, verb: &str) -> Result<Term, Error> {
        self.bind_as(schema, verb, &[Int, Uint, Float], "a number")
    }

    fn bind_as(
        &self,
        schema: &Schema,
        verb: &str,
        types: &[ScalarType],
        kind: &str,
    ) -> Result<Term, Error> {
        if let Self::Attribute(name) = self
            && let Ok((_, found)) = find_field(schema, name)
            && (found.array || !types.contains(&found.element.declared()))
        {
            refuse!("cannot {verb} `{name}`: its type, {found}, is not {kind}");
        }
        let term = self.bind(schema, verb)?;
        match term.scalar_type(schema) {
            found if types.contains(&found.declared()) => Ok(term),
            found => refuse!("cannot {verb} an expression whose type, {found}, is not {kind}"),
        }
    }
}

fn bind_unary(function: Unary, operand: &TermRequest, schema: &Schema) -> Result<Term, Error> {
    let time = |verb| operand.bind_as(schema, verb, &[Datetime], "datetime");
    let operand = match function {
        Unary::DateTrunc(_) => time("apply `DateTrunc` to"),
        Unary::DatePart(_) => time("apply `DatePart` to"),
        Unary::Cast(_) => operand.bind_number(schema, "apply `Cast` to"),
    };
    Ok(Term::Unary(function, Arc::new(operand?)))
}

fn bind_binary(
    function: Binary,
    operands: &[TermRequest; 2],
    schema: &Schema,
) -> Result<Term, Error> {
    let verb = format!("apply `{function:?}` to");
    let bind = |operand: &TermRequest| match function {
        Binary::Add | Binary::Mul | Binary::Div => operand.bind_number(schema, &verb),
        Binary::Sub | Binary::Least | Binary::Greatest => {
            operand.bind_as(schema, &verb, &[Int, Uint, Float, Datetime], "a number or datetime")
        }
    };
    let beside = |other: &Term, number: &Literal| {
        let wanted = other.scalar_type(schema);
        let Some(value) = constant(number, wanted) else {
            refuse!("cannot {verb} {number}: it does not fit the other operand's type, {wanted}");
        };
        Ok(Term::Constant(value))
    };
    let operands = match operands {
        [TermRequest::Number(number), right] => {
            let right = bind(right)?;
            [beside(&right, number)?, right]
        }
        [left, TermRequest::Number(number)] => {
            let left = bind(left)?;
            let right = beside(&left, number)?;
            [left, right]
        }
        [left, right] => [bind(left)?, bind(right)?],
    };
    let has_fine_time = operands.iter().any(|it| it.scalar_type(schema) == FineTime);
    let operands = operands.map(|operand| match operand.scalar_type(schema) {
        Datetime if has_fine_time => Term::Unary(Unary::Cast(FineTime), Arc::new(operand)),
        _ => operand,
    });
    let [left, right] = operands.each_ref().map(|it| it.scalar_type(schema));
    if left != right {
        refuse!("cannot {verb} the types {left} and {right}: they must be the same, as by `Cast`");
    }
    Ok(Term::Binary(function, Arc::new(operands)))
}

fn constant(number: &Literal, wanted: ScalarType) -> Option<Scalar> {
    match *number {
        // Some SDKs hold every number as a float, and write 2 as `2.0`.
        Literal::Float(whole) if whole.fract() == 0.0 => cast(&number.to_scalar(Float)?, wanted),
        _ => number.to_scalar(wanted),
    }
}
