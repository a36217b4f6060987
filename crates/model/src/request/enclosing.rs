//! Subjecting a request to its [`Envelope`], and what a token forbids whatever the schema.

use std::sync::Arc;

use super::{Envelope, Expression, Operand, QueryRequest, SelectRequest, excerpt};
use crate::{Error, refuse};

/// Subjects `request` to `envelope`.
pub fn enclose(request: &mut QueryRequest, envelope: Envelope) -> Result<(), Error> {
    if let Some(confinement) = &envelope.confinement {
        // Even which steps there are depends on all the rows.
        if request.is_profiled() {
            refuse!(
                "with a token, a query cannot have a `profile`, which tells of rows that it may not see"
            );
        }
        let lists = HiddenLists::of(&confinement.filter);
        let mut filters = request.0.iter_mut().flat_map(|query| &mut query.filter);
        filters.try_for_each(|filter| lists.check(filter, false))?;
    }
    set_envelope(request, envelope);
    Ok(())
}

pub(super) fn set_envelope(request: &mut QueryRequest, envelope: Envelope) {
    let envelope = Arc::new(envelope);
    request.0.iter_mut().for_each(|query| query.envelope = Some(envelope.clone()));
}

/// The subqueries by which a token's filter admits rows through other rows that it does not admit, such as chunks
/// through their documents' access lists.
///
/// A query's own subquery of those lists would find none, so that `NotIn` would leave nothing out. Nor may it be shown
/// them. So it is refused, which depends on no row. A subquery that can only admit rows is let through if the token
/// may well see some of the lists.
struct HiddenLists<'a>(Vec<Link<'a>>);

struct Link<'a> {
    test: &'a Expression,
    /// The attribute that is compared, and the one that is selected.
    names: [&'a str; 2],
    /// Whether every row that the token sees passes `test`.
    is_required: bool,
}

impl Link<'_> {
    /// A list may pass by another test. Or it may name its own id, as the first mail of a thread does.
    fn may_show_lists(&self) -> bool {
        !self.is_required || self.names[1] == "id"
    }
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

    fn check(&self, filter: &mut Expression, is_negated: bool) -> Result<(), Error> {
        if self.0.iter().any(|link| link.is_required && link.test == filter) {
            *filter = Expression::And(Vec::new());
        }
        match filter {
            Expression::And(parts) | Expression::Or(parts) => {
                parts.iter_mut().try_for_each(|part| self.check(part, is_negated))
            }
            Expression::Not(inner) => self.check(inner, !is_negated),
            Expression::Compare(name, operator, Operand::Select(select)) => {
                let is_negated = is_negated != operator.is_negated();
                let mut links = self.0.iter().filter(|it| it.names == [&**name, &*select.name]);
                if links.any(|link| is_negated || !link.may_show_lists()) {
                    refuse!(
                        "the token's filter hides the rows from which it selects `{}`, so a query cannot \
                         select from them: put this test in the token's filter, or join the `filters` of \
                         its `$select` to that by `Or`",
                        excerpt(&select.name)
                    );
                }
                self.check(&mut select.filter, is_negated)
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
