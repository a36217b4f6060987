//! Works out `compute_attributes` for the rows that a ranking has already chosen.

use std::sync::Arc;

use freshet_format::{ReadError, Reader, Round};
use freshet_governor::{hold, spend};
use freshet_model::{
    Computation, Computed, Measure, Metric, Projection, Row, Scalar, Schema, Vector, VectorId,
};

use super::highlight::highlight;
use super::scope::Scope;
use super::scored::DocumentScorer;
use crate::Snapshot;

pub(super) struct Computing {
    projection: Projection,
    /// For each computation that has a score.
    scorers: Vec<Option<DocumentScorer>>,
}

impl Computing {
    /// Also gives the projection to read rows with, which has all that the computations need.
    pub fn new(snapshot: &Snapshot, projection: Projection) -> (Self, Projection) {
        let mut wider = Projection {
            vectors: projection.vectors.clone(),
            attributes: projection.attributes.clone(),
            computed: Vec::new(),
        };
        let mut scorers = Vec::new();
        for (_, computation) in &projection.computed {
            wider.widen(computation.fields());
            if let Computation::Distance(attribute, _) | Computation::Point(attribute) = computation
            {
                wider.vectors.push(*attribute);
            }
            scorers.push(computation.score().map(|it| DocumentScorer::new(snapshot, it.clone())));
        }
        wider.vectors.sort_unstable();
        wider.vectors.dedup();
        (Self { projection, scorers }, wider)
    }

    /// Gathers the statistics that scores need.
    pub fn prepare(&mut self, scope: &mut Scope, reader: &Reader) -> Result<(), ReadError> {
        let mut round = Round::default();
        for scorer in self.scorers.iter_mut().flatten() {
            round.attempt(scorer.prepare(scope, reader))?;
        }
        round.finish()
    }

    /// Adds the computed attributes to `row`, and takes out what was read only for them.
    pub fn apply(&self, schema: &Schema, row: &mut Row) {
        let document = &row.document;
        let document_bytes = document.logical_bytes();
        for ((name, computation), scorer) in self.projection.computed.iter().zip(&self.scorers) {
            // No computation reads the row more than once, or gives more than the row has.
            spend(document_bytes);
            hold(size_of::<(Arc<str>, Computed)>() as u64);
            let scorer = || scorer.as_ref().expect("each score has a scorer");
            let computed = match computation {
                Computation::Score(_) => Computed::Number(scorer().score(document)),
                Computation::Filter(filter) => Computed::Bool(filter.matches(document)),
                Computation::Distance(attribute, query) => {
                    let distance = |stored| {
                        Computed::Number(Measure::of_distance(distance(
                            schema, *attribute, stored, query,
                        )))
                    };
                    document.vectors.get(*attribute).map_or(Computed::Null, distance)
                }
                Computation::Point(attribute) => {
                    let point = schema.vector(*attribute).zip(document.vectors.get(*attribute));
                    point
                        .map_or(Computed::Null, |(it, own)| Computed::Point(it.metric, own.clone()))
                }
                Computation::Group(fields) => {
                    hold(document_bytes + (fields.len() * size_of::<Scalar>()) as u64);
                    Computed::Group(fields.iter().map(|it| document.scalar(*it).cloned()).collect())
                }
                Computation::Highlight(it) => {
                    hold(document_bytes);
                    Computed::Fragments(highlight(it, scorer(), document))
                }
            };
            row.computed.push((name.clone(), computed));
        }
        self.projection.trim(&mut row.document);
    }
}

fn distance(schema: &Schema, attribute: VectorId, stored: &Vector, query: &Vector) -> f64 {
    let sum = |term: fn(f64, f64) -> f64| -> f64 {
        stored
            .0
            .iter()
            .zip(&*query.0)
            .map(|(left, right)| term((*left).into(), (*right).into()))
            .sum()
    };
    if schema.vector(attribute).is_some_and(|it| it.metric == Metric::EuclideanSquared) {
        return sum(|left, right| (left - right) * (left - right));
    }
    let norms = (sum(|left, _| left * left) * sum(|_, right| right * right)).sqrt();
    let cosine = if norms > 0.0 { sum(|left, right| left * right) / norms } else { 0.0 };
    (1.0 - cosine).clamp(0.0, 2.0)
}
