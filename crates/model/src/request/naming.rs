//! `$namespace` as an attribute, in a query across namespaces.
//!
//! It has one value in all the rows of a namespace. So each namespace is asked the query with that value put in, and
//! no search knows of it. A constant sorts and divides nothing, so whoever merges the rows adds it to their keys.

use std::sync::Arc;

use super::binder::{Binder, Purpose};
use super::enclosing::set_envelope;
use super::namespace_filter::{decide_tests, stand_in_schema};
use super::{
    AggregateRequest, Attributes, ComputeRequest, Expression, GroupKey, OutputRequest,
    QueryRequest, RankBy, ScoreRequest, Subquery, TermRequest,
};
use crate::{Error, NAMESPACE, Name, Schema};

/// Where a row's namespace counts among the keys by which one query's rows are merged.
#[derive(Clone, Copy, Debug, Default)]
pub struct NamespaceKeys {
    /// Its place among the sort keys, and whether it descends.
    pub sort_key: Option<(usize, bool)>,
    /// Whether `limit.per` has it.
    pub is_grouped: bool,
}

impl NamespaceKeys {
    /// The same among the keys that are left once `query`, which no longer has `$namespace`, is bound to `schema`.
    #[must_use]
    pub fn under(self, query: &Subquery, schema: &Schema) -> Self {
        let OutputRequest::Rows { rank_by: RankBy::Fields(keys), .. } = &query.output else {
            return self;
        };
        let is_kept = |(name, _): &&(String, bool)| !query.takes_for_null(schema, name);
        let shift = |(place, way)| (keys.iter().take(place).filter(is_kept).count(), way);
        Self { sort_key: self.sort_key.map(shift), ..self }
    }
}

/// Makes `request` the one for the namespace `name`. If it spoke of `$namespace` at all, this gives each query's keys.
pub fn put_namespace(
    request: &mut QueryRequest,
    name: &Name,
) -> Result<Option<Vec<NamespaceKeys>>, Error> {
    let schema = stand_in_schema();
    // As in binding, probes only repeat the others' patterns.
    let [own, of_probes] = [(); 2].map(|()| Binder::new(&schema, Purpose::Query));
    let mut naming = Naming { name: name.as_str().into(), binder: &own, is_used: false };
    let mut keys = Vec::new();
    for query in &mut request.0 {
        naming.binder = if query.is_probe { &of_probes } else { &own };
        keys.push(naming.query(query)?);
    }
    if let Some(mut envelope) = request.0.first().and_then(|it| it.envelope.as_deref()).cloned()
        && let Some(token) = envelope.confinement.as_mut().filter(|it| it.speaks_of_namespace())
    {
        (token.namespace, naming.is_used) = (Some(name.clone()), true);
        set_envelope(request, envelope);
    }
    Ok(naming.is_used.then_some(keys))
}

struct Naming<'a> {
    name: Arc<str>,
    /// For the [`stand_in_schema`].
    binder: &'a Binder<'a>,
    is_used: bool,
}

impl Naming<'_> {
    fn meets(&mut self, attribute: &str) -> bool {
        self.is_used |= attribute == NAMESPACE;
        attribute == NAMESPACE
    }

    /// Takes it out of `names`, and says whether it was there.
    fn remove(&mut self, names: &mut Vec<String>) -> bool {
        names.extract_if(.., |name| self.meets(name)).count() > 0
    }

    fn query(&mut self, query: &mut Subquery) -> Result<NamespaceKeys, Error> {
        query.filter.iter_mut().try_for_each(|filter| self.filter(filter))?;
        match &mut query.output {
            OutputRequest::Rows { rank_by, attributes, per, computed, .. } => {
                // Every row shows it anyway.
                if let Attributes::Only(names) = attributes {
                    self.remove(names);
                }
                computed.iter_mut().try_for_each(|(_, request)| self.computation(request))?;
                let is_grouped = per.as_mut().is_some_and(|it| self.remove(&mut it.attributes));
                Ok(NamespaceKeys { sort_key: self.ranking(rank_by)?, is_grouped })
            }
            OutputRequest::Aggregates(aggregates, groups) => {
                aggregates.iter_mut().for_each(|(_, aggregate)| self.aggregate(aggregate));
                for (_, key) in groups.iter_mut().flat_map(|groups| &mut groups.keys) {
                    if let GroupKey::Value(term) = key {
                        self.term(term);
                    }
                }
                Ok(NamespaceKeys::default())
            }
        }
    }

    fn filter(&mut self, filter: &mut Expression) -> Result<(), Error> {
        self.is_used |= decide_tests(filter, &self.name, self.binder)?;
        Ok(())
    }

    fn ranking(&mut self, rank_by: &mut RankBy) -> Result<Option<(usize, bool)>, Error> {
        let (place, mut keys) = match rank_by {
            RankBy::Field { name, descending } if self.meets(name) => {
                ((0, *descending), Vec::new())
            }
            RankBy::Fields(keys) => match keys.iter().position(|(name, _)| self.meets(name)) {
                Some(place) => ((place, keys[place].1), std::mem::take(keys)),
                None => return Ok(None),
            },
            RankBy::Score(score) => return self.score(score).map(|()| None),
            _ => return Ok(None),
        };
        keys.retain(|(name, _)| name != NAMESPACE);
        *rank_by = match keys.is_empty() {
            true => RankBy::Field { name: "id".into(), descending: false },
            false => RankBy::Fields(keys),
        };
        Ok(Some(place))
    }

    fn score(&mut self, score: &mut ScoreRequest) -> Result<(), Error> {
        match score {
            ScoreRequest::Filter(filter) => self.filter(filter),
            ScoreRequest::Sum(parts) | ScoreRequest::Max(parts) => {
                parts.iter_mut().try_for_each(|part| self.score(part))
            }
            ScoreRequest::Product(_, part) | ScoreRequest::Curve(_, part) => self.score(part),
            _ => Ok(()),
        }
    }

    fn computation(&mut self, request: &mut ComputeRequest) -> Result<(), Error> {
        match request {
            ComputeRequest::Score(score) => return self.score(score),
            ComputeRequest::Group(per) => _ = self.remove(&mut per.attributes),
            _ => {}
        }
        Ok(())
    }

    fn aggregate(&mut self, aggregate: &mut AggregateRequest) {
        use AggregateRequest::{Count, CountDistinct, Distinct, Max, Min, Present};
        match aggregate {
            Present(name) if self.meets(name) => *aggregate = Count,
            Min(term) | Max(term) | Distinct(term) | CountDistinct(term) => self.term(term),
            _ => {}
        }
    }

    /// No function takes a string.
    fn term(&mut self, term: &mut TermRequest) {
        if matches!(term, TermRequest::Attribute(name) if self.meets(name)) {
            *term = TermRequest::Text(self.name.clone());
        }
    }
}
