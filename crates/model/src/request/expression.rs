//! Filters and conditions as clients write them, and the check of each operand against its field.

use std::fmt::Display;
use std::sync::Arc;

use super::Literal;
use super::binder::{Binder, Purpose, filterable_field, find_field, in_key};
use super::nesting::{AMBIGUOUS, is_ambiguous};
use super::pattern::PatternRequest;
use super::text::{TextField, TokenRequest};
use crate::operator::Expects;
use crate::{
    Condition, Document, Error, Field, Filter, Id, Operator, Scalar, ScalarType, Schema, Select,
    Source, Value, ValueTest, ValueType, Vectors, WRITTEN_AT,
};

/// A filter or a condition, not yet bound. Its depth and size are within the limits.
#[derive(Clone, Debug, PartialEq, Hash)]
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
    /// `[attribute, pattern operator, text, options]`
    Pattern(String, PatternRequest),
}

/// The right-hand side of a comparison.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Operand {
    /// A value.
    Literal(Literal),
    /// `{"$ref_new": attribute}`
    New(String),
    /// `{"$select": attribute, "filters": filter}`
    Select(Box<SelectRequest>),
}

/// A [`Select`] that names its attributes.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct SelectRequest {
    /// The id or an attribute.
    pub name: String,
    /// Of which rows.
    pub filter: Expression,
}

impl Expression {
    /// Whether it compares `$written_at`, even in a subquery.
    pub fn compares_stamps(&self) -> bool {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::compares_stamps),
            Self::Not(part) => part.compares_stamps(),
            Self::Compare(_, _, Operand::Select(select)) if select.filter.compares_stamps() => true,
            Self::Compare(name, ..) => name == WRITTEN_AT,
            Self::Tokens(..) | Self::Pattern(..) => false,
        }
    }

    /// A row gets its stamp only as its entry is closed, so a write would take the latest rows' for null.
    fn check_use_of_stamps(&self, binder: &Binder) -> Result<(), Error> {
        let (Self::Compare(name, _, operand), Purpose::Write) = (self, binder.purpose) else {
            return Ok(());
        };
        let other = match operand {
            Operand::Literal(_) => name,
            Operand::New(other) => other,
            Operand::Select(select) => &select.name,
        };
        if name == WRITTEN_AT || other == WRITTEN_AT {
            return Err(in_key(WRITTEN_AT, "it is only for queries: query for the ids first"));
        }
        Ok(())
    }

    pub(super) fn bind(&self, binder: &Binder) -> Result<Filter, Error> {
        self.check_use_of_stamps(binder)?;
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind(binder)).collect()
        };
        Ok(match self {
            Self::And(parts) => Filter::And(all(parts)?),
            Self::Or(parts) => Filter::Or(all(parts)?),
            Self::Not(part) => Filter::Not(Box::new(binder.negated(|| part.bind(binder))?)),
            Self::Compare(name, ..) if is_ambiguous(binder.schema, name) => {
                return Err(in_key(name, AMBIGUOUS));
            }
            Self::Compare(
                name,
                operator @ (Operator::Eq | Operator::NotEq),
                Operand::Literal(Literal::Null),
            ) if let Some((_, vector)) = binder.schema.vector_named(name) => {
                // Unless it is nullable, every row has it, as it has an id.
                operator.filter(vector.presence.map_or(Field::Id, Field::Attribute), Vec::new())
            }
            Self::Compare(
                name,
                operator @ (Operator::Eq | Operator::NotEq),
                Operand::Literal(Literal::Null),
            ) if let Some((id, it)) = binder.schema.attribute(name)
                && it.packing.is_some() =>
            {
                operator.filter(Field::Attribute(id), Vec::new())
            }
            // Whoever fills a row's vector must be able to tell that its text is still there.
            Self::Compare(
                name,
                operator @ (Operator::Eq | Operator::NotEq),
                Operand::Literal(Literal::Null),
            ) if binder.purpose == Purpose::Write
                && binder.schema.vectors.iter().any(|it| it.embeds(name))
                && let Some((text, _)) = binder.schema.attribute(name) =>
            {
                operator.filter(Field::Attribute(text), Vec::new())
            }
            Self::Compare(
                name,
                Operator::Lt | Operator::Lte | Operator::Gt | Operator::Gte,
                Operand::Literal(Literal::Null),
            ) if binder.purpose == Purpose::Write => {
                let problem = "a write cannot order against null, which is also how SDKs send an \
                               infinity: give a finite bound, or use `Eq` or `NotEq`";
                return Err(in_key(name, problem));
            }
            Self::Compare(name, operator, Operand::Literal(literal)) => {
                Comparison::new(binder.schema, name, *operator)?.with_literal(literal)?
            }
            Self::Compare(name, operator, Operand::Select(select)) => {
                Comparison::new(binder.schema, name, *operator)?.with_select(binder, select)?
            }
            Self::Tokens(name, request) => {
                TextField::find(binder, name, "filter")?.bind_filter(request)?
            }
            Self::Pattern(name, request) => request.bind(binder, name)?,
            Self::Compare(name, _, Operand::New(_)) => {
                return Err(in_key(name, "`$ref_new` is only for the conditions of a write"));
            }
        })
    }

    /// Binds it as the condition of a write's rows.
    pub(super) fn bind_condition(&self, binder: &Binder) -> Result<Condition, Error> {
        self.check_use_of_stamps(binder)?;
        let schema = binder.schema;
        let all = |parts: &[Self]| -> Result<_, Error> {
            parts.iter().map(|part| part.bind_condition(binder)).collect()
        };
        Ok(match self {
            Self::And(parts) => Condition::And(all(parts)?),
            Self::Or(parts) => Condition::Or(all(parts)?),
            Self::Not(part) => {
                Condition::Not(Box::new(binder.negated(|| part.bind_condition(binder))?))
            }
            Self::Compare(_, _, Operand::Literal(_) | Operand::Select(_))
            | Self::Tokens(..)
            | Self::Pattern(..) => Condition::Stored(self.bind(binder)?),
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
    is_untyped: bool,
    /// Whether its times were cut to milliseconds, though they have been widened since.
    was_cut: bool,
}

impl<'a> Comparison<'a> {
    fn new(schema: &Schema, name: &'a str, operator: Operator) -> Result<Self, Error> {
        let (field, field_type) =
            filterable_field(schema, name).map_err(|problem| in_key(name, problem))?;
        if !operator.suits(field_type.array) {
            let problem = format!("type mismatch, {operator} does not apply to {field_type}");
            return Err(in_key(name, problem));
        }
        let was_cut = field_type.element == ScalarType::FineTime
            && field
                .attribute()
                .is_some_and(|id| matches!(schema[id].source, Some(Source::Widened(_))));
        Ok(Self {
            name,
            field,
            field_type,
            operator,
            is_untyped: schema.is_untyped(field),
            was_cut,
        })
    }

    fn with_literal(&self, literal: &Literal) -> Result<Filter, Error> {
        let declared = self.field_type;
        if !self.is_untyped {
            return self.with_literal_as(literal, declared.element);
        }
        if self.field == Field::Id {
            // There is no row yet, and the first may have an id of either kind.
            let as_string = |_| self.with_literal_as(literal, ScalarType::String);
            self.with_literal_as(literal, ScalarType::Uint).or_else(as_string)?;
            return Ok(Filter::Or(Vec::new()));
        }
        // An operand of any type will do, since every row has null or an empty array. Only the verdicts
        // on those are kept, so that no index is ever asked for a value of another type than its own.
        let filter =
            self.with_literal_as(literal, literal.inferred_type().unwrap_or(declared).element)?;
        let passes = |value: Option<Value>| {
            let attributes = Vec::from_iter(self.field.attribute().zip(value));
            filter.matches(&Document {
                id: Id(Scalar::Uint(0)),
                vectors: Vectors::NONE,
                attributes,
            })
        };
        let cases = [(None, Operator::Eq), (Some(Value::Array([].into())), Operator::NotEq)];
        let passing = cases.into_iter().filter_map(|(value, test)| passes(value).then_some(test));
        Ok(Filter::Or(passing.map(|test| test.filter(self.field, Vec::new())).collect()))
    }

    fn with_literal_as(&self, literal: &Literal, element: ScalarType) -> Result<Filter, Error> {
        let mismatch = || self.mismatch(format!("{literal}{}", literal.hint(element)));
        let one = || literal.to_scalar(element).map(|scalar| vec![scalar]);
        let operand: Option<Vec<Scalar>> = match self.expects() {
            Expects::ScalarOrNull | Expects::ArrayOrNull if matches!(literal, Literal::Null) => {
                Some(Vec::new())
            }
            Expects::ArrayOrNull => {
                let elements = literal.to_elements(element).ok_or_else(mismatch);
                return elements.map(|elements| self.with_whole_array(self.cut_alike(elements)));
            }
            Expects::Scalar | Expects::ScalarOrNull => one(),
            Expects::List => literal.to_elements(element),
            Expects::ListOrScalar => literal.to_elements(element).or_else(one),
        };
        let operand = operand.ok_or_else(mismatch)?;
        Ok(self.operator.filter(self.field, self.cut_alike(operand)))
    }

    fn cut_alike(&self, operand: Vec<Scalar>) -> Vec<Scalar> {
        let cut = |it: &Scalar| it.to_time(ScalarType::Datetime)?.to_time(ScalarType::FineTime);
        if self.was_cut { operand.iter().filter_map(cut).collect() } else { operand }
    }

    fn with_whole_array(&self, elements: Vec<Scalar>) -> Filter {
        // The column finds the rows that have the first element, and only those are read.
        let narrowing = elements.first().map(|first| Filter::In(self.field, vec![first.clone()]));
        let equals = Filter::Value(self.field, Arc::new(ValueTest::Equals(elements)));
        let filter = Filter::And(narrowing.into_iter().chain([equals]).collect());
        if self.operator == Operator::Eq { filter } else { Filter::Not(Box::new(filter)) }
    }

    fn with_reference(&self, schema: &Schema, name: &str) -> Result<Condition, Error> {
        let (source, source_type) = find_field(schema, name).map_err(|it| in_key(name, it))?;
        let shape_fits = match self.expects() {
            Expects::ArrayOrNull => false,
            Expects::Scalar | Expects::ScalarOrNull => !source_type.array,
            Expects::List => source_type.array,
            Expects::ListOrScalar => true,
        };
        let has_no_element = self.is_untyped || schema.is_untyped(source);
        if !shape_fits
            || source_type.element.declared() != self.field_type.element.declared()
                && !has_no_element
        {
            return Err(self.mismatch(format!("`{name}`, which is {source_type}")));
        }
        Ok(Condition::Incoming { field: self.field, operator: self.operator, source })
    }

    fn with_select(&self, binder: &Binder, request: &SelectRequest) -> Result<Filter, Error> {
        use ScalarType::{Float, Int, Uint};
        binder.count_select()?;
        let (schema, name) = (binder.schema, &request.name);
        if !matches!(self.expects(), Expects::List | Expects::ListOrScalar) {
            let problem =
                "`$select` gives a list, for `In`, `NotIn`, `ContainsAny` or `NotContainsAny`";
            return Err(in_key(self.name, problem));
        }
        let (field, selected) = find_field(schema, name).map_err(|it| in_key(name, it))?;
        let fits = match (self.field_type.element, selected.element) {
            (Int | Uint | Float, Int | Uint | Float) => true,
            (ours, theirs) => {
                ours.declared() == theirs.declared() || self.is_untyped || schema.is_untyped(field)
            }
        };
        if !fits || !selected.element.is_comparable() {
            return Err(self.mismatch(format!("`{name}`, which is {selected}")));
        }
        let bind = || {
            let filter = binder.confine(Some(request.filter.bind(binder)?))?;
            let select = Select { field, filter: filter.expect("it was given one") };
            Ok(Filter::Selected(self.field, self.field_type.element, Arc::new(select)))
        };
        match self.operator.is_negated() {
            true => binder.negated(bind).map(|it| Filter::Not(Box::new(it))),
            false => bind(),
        }
    }

    fn expects(&self) -> Expects {
        self.operator.expects(self.field_type.array)
    }

    fn mismatch(&self, got: impl Display) -> Error {
        let Self { name, operator, field_type: ValueType { element, .. }, .. } = self;
        let expected = match self.expects() {
            Expects::ArrayOrNull => format!("a literal []{element} or null"),
            Expects::Scalar | Expects::ScalarOrNull => element.to_string(),
            Expects::List | Expects::ListOrScalar => format!("[]{element}"),
        };
        in_key(name, format!("type mismatch, {operator} expects {expected}, but got {got}"))
    }
}
