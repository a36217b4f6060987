//! What the node that has a query's client imposes on it, apart from all that the client wrote.
//!
//! A token's filter is kept out of the query's own tree, so no option or limit of the query can change its meaning.
//! The [binder](super::binder) binds it once, and joins it wherever rows are chosen or words are counted.

use std::borrow::Cow;

use super::binder::{Binder, Confines, Purpose};
use super::namespace_filter::{decide_tests, stand_in_schema};
use super::{Expression, Operand, excerpt};
use crate::{Error, Filter, NAMESPACE, Name, Output, Query, Schema, refuse};

/// The same for all the queries of a request.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// Set if it came with a token.
    pub confinement: Option<Confinement>,
    /// The attribute that a model is to rerank its rows by.
    pub reranked: Option<String>,
}

/// What a token lets a query see.
#[derive(Clone, Debug)]
pub struct Confinement {
    /// Only the rows that pass this.
    pub filter: Expression,
    /// What `$namespace` stands for in that.
    pub namespace: Option<Name>,
    /// Whether a legal hold counts as missing.
    pub skips_hold: bool,
}

impl Envelope {
    /// Refuses a `query` whose rows are to be reranked by an attribute that it does not return, unless that `is_null`.
    pub(super) fn check_reranked(
        &self,
        query: &Query,
        schema: &Schema,
        is_null: impl FnOnce(&str) -> bool,
    ) -> Result<(), Error> {
        let (Some(name), Output::Rows { projection, .. }) = (&self.reranked, &query.output) else {
            return Ok(());
        };
        match schema.attribute(name) {
            _ if name == "id" || name == NAMESPACE => Ok(()),
            Some((id, _)) if projection.attributes.contains(&id) => Ok(()),
            Some(_) => refuse!("`rerank_by` needs `{name}` in every `include_attributes`"),
            None if is_null(name) => Ok(()),
            None if schema.vector_named(name).is_some() => {
                refuse!("`rerank_by` needs a string, not `{name}`")
            }
            None => refuse!("cannot rerank by `{}`: attribute not found in schema", excerpt(name)),
        }
    }
}

impl Confinement {
    pub(super) fn speaks_of_namespace(&self) -> bool {
        self.filter.has(&|part| {
            matches!(part, Expression::Compare(name, ..) | Expression::Pattern(name, _) if name == NAMESPACE)
        })
    }
}

impl Confines for Confinement {
    /// It has a binder of its own, so its subqueries see all rows, and count against no limit of the query's.
    fn bind(&self, schema: &Schema) -> Result<Filter, Error> {
        let mut filter = Cow::Borrowed(&self.filter);
        if let Some(name) = self.namespace.as_ref().filter(|_| self.speaks_of_namespace()) {
            let stand_in = stand_in_schema();
            let binder = Binder::new(&stand_in, Purpose::Query);
            decide_tests(filter.to_mut(), &name.as_str().into(), &binder)?;
        }
        let binder = Binder::new(schema, Purpose::Query);
        let bound = binder.with_subqueries(|| filter.bind(&binder));
        bound.map_err(|error| match error {
            Error::Invalid(problem) => Error::Invalid(format!(
                "{problem} (in the token's filter, for which `unknown_attributes` never holds)"
            )),
            other => other,
        })
    }
}

impl Expression {
    /// Whether it has a subquery.
    pub fn selects(&self) -> bool {
        self.has(&|part| matches!(part, Self::Compare(_, _, Operand::Select(_))))
    }

    /// Whether it or any part of it, even in a subquery, passes `test`.
    pub(super) fn has(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self)
            || match self {
                Self::And(parts) | Self::Or(parts) => parts.iter().any(|part| part.has(test)),
                Self::Not(inner) => inner.has(test),
                Self::Compare(_, _, Operand::Select(select)) => select.filter.has(test),
                _ => false,
            }
    }
}
