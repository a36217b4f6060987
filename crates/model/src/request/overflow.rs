//! Refuses an answer in which a sum or a score has overflowed. Its numbers would be wrong, and so
//! would the order of the rows that tie at the greatest float.

use super::{ComputeRequest, OutputRequest, QueryRequest, RankBy, excerpt};
use crate::{Aggregated, Answer, Computed, Error, Row, refuse};

impl QueryRequest {
    /// Checks its final `answers`. The sum of one part may overflow though that of all does not.
    pub fn check_range(&self, answers: &[Answer]) -> Result<(), Error> {
        for (query, answer) in self.0.iter().zip(answers) {
            let is_infinite =
                |it: &Aggregated| matches!(it, Aggregated::Float(it) if !it.is_finite());
            if let Some((label, _)) = answer.aggregated().find(|(_, it)| is_infinite(it)) {
                refuse!("the aggregate `{}` overflows a float", excerpt(label));
            }
            if answer.rows().iter().any(|row| has_overflowed(&query.output, row)) {
                refuse!("a score overflows a float: use lesser weights");
            }
        }
        Ok(())
    }
}

fn has_overflowed(output: &OutputRequest, row: &Row) -> bool {
    let OutputRequest::Rows { rank_by, computed, .. } = output else { return false };
    let request_of = |name: &str| computed.iter().find(|it| it.0 == name).map(|it| &it.1);
    matches!((rank_by, row.distance), (RankBy::Score(score), Some(it)) if score.has_overflowed(it))
        || row.computed.iter().any(|(name, value)| match value {
            Computed::Number(it) if it.to_f64() >= f32::MAX.into() => {
                matches!(request_of(name), Some(ComputeRequest::Score(score)) if score.has_overflowed(*it))
            }
            _ => false,
        })
}
