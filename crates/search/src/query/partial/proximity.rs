//! How near a part's clusters come to a query's vector.
//!
//! A part that has nothing near the query is the dearest to search, since all its rows are about equally
//! far. So the nearest part is searched first, and the others only within its [`Bound`](freshet_vector::Bound).

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Effort, Output, Query, Ranking, Vector, VectorId};
use freshet_vector::Nearest;

use crate::Snapshot;

/// Measures that for the first of a request's queries that can take a bound.
pub struct Proximity {
    snapshot: Snapshot,
    search: Option<(VectorId, Nearest)>,
}

/// The vector of a search by `ANN` with no cursor. No other kind gives or takes a bound.
pub(super) fn bounded_vector(query: &Query) -> Option<(VectorId, &Vector)> {
    match &query.output {
        Output::Rows {
            ranking:
                Ranking::Nearest {
                    attribute,
                    vector,
                    effort: Effort::Target(_) | Effort::NearestClusters(_) | Effort::Page,
                    after: None,
                },
            ..
        } => Some((*attribute, vector)),
        _ => None,
    }
}

impl Proximity {
    /// Whether any of `queries` can take a bound.
    pub fn matters_to(queries: &[Query]) -> bool {
        queries.iter().any(|query| bounded_vector(query).is_some())
    }

    /// For all of a request's `queries`.
    pub fn new(snapshot: Snapshot, queries: &[Query]) -> Self {
        let search = queries.iter().find_map(bounded_vector).and_then(|(id, vector)| {
            Some((
                id,
                Nearest::new(snapshot.schema().vector(id)?, vector.clone(), 1, Effort::USUAL),
            ))
        });
        Self { snapshot, search }
    }

    /// The squared distance of the nearest centroid, or infinity if there is none.
    pub fn run(&self, reader: &Reader) -> Result<f32, ReadError> {
        let (mut round, mut least) = (Round::default(), f32::INFINITY);
        let Some((attribute, search)) = &self.search else { return Ok(least) };
        for (segment, _) in self.snapshot.segments() {
            if let Some(index) = segment.vector_index(self.snapshot.schema(), *attribute)? {
                least = round
                    .attempt(search.home_distance(index, reader))?
                    .map_or(least, |it| it.min(least));
            }
        }
        round.finish().map(|()| least)
    }
}
