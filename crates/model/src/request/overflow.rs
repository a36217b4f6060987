//! Refuses an answer in which a sum or a score has overflowed. Its numbers would be wrong, and so
//! would the order of the rows that tie at the greatest float.

use super::{ComputeRequest, OutputRequest, QueryRequest, RankBy, excerpt};
use crate::{Aggregated, Answer, Computed, Error, Row, refuse};

/// How many rows are still to be skipped in some answers, by their places.
#[derive(Debug)]
pub struct Offsets(Vec<(usize, usize)>);

impl QueryRequest {
    /// A row whose score is unknown ranks first, and so shifts every later page. Each query that can
    /// have such a row now also asks for those before its page, which [`Self::finish`] drops.
    pub fn defer_offsets(&mut self) -> Offsets {
        let mut deferred = Vec::new();
        for (place, query) in self.0.iter_mut().enumerate() {
            if let OutputRequest::Rows { rank_by: RankBy::Score(score), offset, limit, .. } =
                &mut query.output
                && *offset > 0
                && score.may_hide_overflow()
            {
                *limit = limit.saturating_add(*offset);
                deferred.push((place, std::mem::take(offset)));
            }
        }
        Offsets(deferred)
    }

    /// Checks its final `answers`, and then applies the `offsets`. The sum of one part may overflow
    /// though that of all does not.
    pub fn finish(&self, answers: &mut [Answer], offsets: &Offsets) -> Result<(), Error> {
        for (query, answer) in self.0.iter().zip(&*answers) {
            let is_infinite =
                |it: &Aggregated| matches!(it, Aggregated::Float(it) if !it.is_finite());
            if let Some((label, _)) = answer.aggregated().find(|(_, it)| is_infinite(it)) {
                refuse!("the aggregate `{}` overflows a float", excerpt(label));
            }
            if answer.rows().iter().any(|row| has_overflowed(&query.output, row)) {
                refuse!("a score overflows a float: use lesser weights");
            }
        }
        for &(place, offset) in &offsets.0 {
            if let Some(Answer::Rows(rows)) = answers.get_mut(place) {
                rows.drain(..offset.min(rows.len()));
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
