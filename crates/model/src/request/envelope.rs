//! What the node that has a query's client imposes on it, apart from all that the client wrote.
//!
//! A token's filter is kept out of the query's own tree, so no option or limit of the query can change its meaning.
//! The [binder](super::binder) binds it once, and joins it wherever rows are chosen or words are counted.

use std::sync::Arc;

use super::binder::{Binder, Purpose};
use super::naming::with_namespace;
use super::{Expression, Operand, QueryRequest, SelectRequest, Subquery, excerpt};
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

impl QueryRequest {
    /// Subjects it to `envelope`.
    pub fn enclose(&mut self, envelope: Envelope) -> Result<(), Error> {
        if let Some(confinement) = &envelope.confinement {
            // Even which steps there are depends on all the rows.
            if self.is_profiled() {
                refuse!(
                    "with a token, a query cannot have a `profile`, which tells of rows that it may not see"
                );
            }
            let lists = HiddenLists::of(&confinement.filter);
            let mut filters = self.0.iter_mut().flat_map(|query| &mut query.filter);
            filters.try_for_each(|filter| lists.check(filter))?;
        }
        self.set_envelope(envelope);
        Ok(())
    }

    pub(super) fn set_envelope(&mut self, envelope: Envelope) {
        let envelope = Arc::new(envelope);
        self.0.iter_mut().for_each(|query| query.envelope = Some(envelope.clone()));
    }

    pub(super) fn confinement(&self) -> Option<&Confinement> {
        self.0.first()?.confinement()
    }

    /// Whether a legal hold counts as missing to it.
    pub fn skips_hold(&self) -> bool {
        self.confinement().is_some_and(|it| it.skips_hold)
    }

    /// Its queries' filters, and its token's.
    pub fn filters(&self) -> impl Iterator<Item = &Expression> {
        self.0.iter().flat_map(|it| &it.filter).chain(self.confinement().map(|it| &it.filter))
    }
}

impl Subquery {
    pub(super) fn confinement(&self) -> Option<&Confinement> {
        self.envelope.as_ref()?.confinement.as_ref()
    }

    /// Refuses it if its rows are to be reranked by an attribute that `bound` does not return.
    pub(super) fn check_reranked(&self, bound: &Query, schema: &Schema) -> Result<(), Error> {
        let reranked = self.envelope.as_ref().and_then(|it| it.reranked.as_deref());
        let (Some(name), Output::Rows { projection, .. }) = (reranked, &bound.output) else {
            return Ok(());
        };
        match schema.attribute(name) {
            _ if self.is_probe || name == "id" || name == NAMESPACE => Ok(()),
            Some((id, _)) if projection.attributes.contains(&id) => Ok(()),
            Some(_) => refuse!("`rerank_by` needs `{name}` in every `include_attributes`"),
            None if self.takes_for_null(schema, name) => Ok(()),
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

    /// It has a binder of its own, so its subqueries see all rows, and count against no limit of the query's.
    pub(super) fn bind(&self, schema: &Schema) -> Result<Filter, Error> {
        let name = self.namespace.as_ref().filter(|_| self.speaks_of_namespace());
        let named = name.map(|name| with_namespace(&self.filter, name)).transpose()?;
        let binder = Binder::new(schema, Purpose::Query);
        let bound = binder.with_subqueries(|| named.as_ref().unwrap_or(&self.filter).bind(&binder));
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
    fn has(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self)
            || match self {
                Self::And(parts) | Self::Or(parts) => parts.iter().any(|part| part.has(test)),
                Self::Not(inner) => inner.has(test),
                Self::Compare(_, _, Operand::Select(select)) => select.filter.has(test),
                _ => false,
            }
    }
}

/// The subqueries by which a token's filter admits rows through other rows that it does not admit, such as chunks
/// through their documents' access lists.
///
/// A query's own subquery of those lists would find none, so that `NotIn` would leave nothing out. Nor may it be shown
/// them. So it is refused, which depends on no row.
struct HiddenLists<'a>(Vec<Link<'a>>);

struct Link<'a> {
    test: &'a Expression,
    /// The attribute that is compared, and the one that is selected.
    names: [&'a str; 2],
    /// Whether every row that the token sees passes `test`.
    is_required: bool,
}

impl<'a> HiddenLists<'a> {
    fn of(filter: &'a Expression) -> Self {
        let mut lists = Self(Vec::new());
        lists.find(filter, &[], true);
        lists
    }

    /// A row also passes if it passes one of the `alternatives`.
    fn find(&mut self, test: &'a Expression, alternatives: &[&'a Expression], is_required: bool) {
        match test {
            Expression::And(parts) => {
                parts.iter().for_each(|part| self.find(part, alternatives, is_required));
            }
            Expression::Or(parts) => {
                let all = Vec::from_iter(alternatives.iter().copied().chain(parts));
                parts.iter().for_each(|part| self.find(part, &all, false));
            }
            Expression::Compare(name, operator, Operand::Select(select))
                if !operator.is_negated()
                    && *name != select.name
                    && !alternatives.iter().any(|it| admits_lists(it, select)) =>
            {
                self.0.push(Link { test, names: [name, &select.name], is_required });
            }
            _ => {}
        }
    }

    fn check(&self, filter: &mut Expression) -> Result<(), Error> {
        if self.0.iter().any(|link| link.is_required && link.test == filter) {
            *filter = Expression::And(Vec::new());
        }
        match filter {
            Expression::And(parts) | Expression::Or(parts) => {
                parts.iter_mut().try_for_each(|part| self.check(part))
            }
            Expression::Not(inner) => self.check(inner),
            Expression::Compare(name, _, Operand::Select(select)) => {
                if self.0.iter().any(|link| link.names == [&**name, &*select.name]) {
                    refuse!(
                        "the token's filter hides the rows from which it selects `{}`, so a query cannot \
                         select from them: put this test in the token's filter, or join the `filters` of \
                         its `$select` to that by `Or`",
                        excerpt(&select.name)
                    );
                }
                self.check(&mut select.filter)
            }
            _ => Ok(()),
        }
    }
}

/// Whether `test` is meant to pass the rows that `select` reads: it tests what they are selected by, or for.
fn admits_lists(test: &Expression, select: &SelectRequest) -> bool {
    let tests = |part: &Expression, wanted: &str| matches!(part, Expression::Compare(name, ..) if name == wanted);
    match test {
        Expression::Compare(name, ..) if *name == select.name => true,
        Expression::Compare(name, _, Operand::Literal(_)) => {
            select.filter.has(&|part| tests(part, name))
        }
        Expression::And(parts) | Expression::Or(parts) => {
            parts.iter().any(|part| admits_lists(part, select))
        }
        _ => *test == select.filter,
    }
}
