//! Refuses an answer in which a sum or a score has overflowed. Its numbers would be wrong, and so
//! would the order of the rows that tie at the greatest float.

use super::limits::MAX_ORDERED_GROUPS;
use super::{Attributes, ComputeRequest, OutputRequest, QueryRequest, RankBy, Subquery, excerpt};
use crate::{Aggregated, Answer, Computed, Error, Row, refuse};

impl QueryRequest {
    /// A row whose score is unknown ranks first, and so shifts every later page. So each query that could
    /// skip such a row gets a *probe*: a further query for its first row, which [`Self::finish`] checks.
    pub fn with_probes(mut self) -> Self {
        let probes = Vec::from_iter(self.0.iter().filter_map(probe_of));
        self.0.extend(probes);
        self
    }

    /// How many of its queries the client sent. They come before the probes.
    pub fn asked(&self) -> usize {
        self.0.iter().take_while(|query| !query.is_probe).count()
    }

    /// Checks its final `answers`, and drops those of its probes, the groups before an offset, and the rows beyond
    /// `max_dist`. The sum of one part may overflow though that of all does not.
    pub fn finish(&self, answers: &mut Vec<Answer>) -> Result<(), Error> {
        for (query, answer) in self.0.iter().zip(answers.iter_mut()) {
            if let (OutputRequest::Aggregates(_, Some(page)), Answer::Groups { groups, more }) =
                (&query.output, &mut *answer)
            {
                if *more && groups.is_empty() {
                    refuse!(
                        "`order_by` can choose among at most {MAX_ORDERED_GROUPS} groups: narrow the `filters`"
                    );
                }
                groups.drain(..page.offset.min(groups.len()));
            }
            if let (Some(trim), Answer::Rows(rows)) = (&query.trim, &mut *answer)
                && let Some(most) = trim.max_distance
            {
                rows.retain(|row| row.distance.is_some_and(|it| it.to_f64() <= most));
            }
            let is_infinite =
                |it: &Aggregated| matches!(it, Aggregated::Float(it) if !it.is_finite());
            if let Some((label, _)) = answer.aggregated().find(|(_, it)| is_infinite(it)) {
                refuse!("the aggregate `{}` overflows a float", excerpt(label));
            }
            if answer.rows().iter().any(|row| has_overflowed(&query.output, row)) {
                refuse!("a score overflows a float: use lesser weights");
            }
        }
        answers.truncate(self.asked());
        Ok(())
    }
}

fn probe_of(query: &Subquery) -> Option<Subquery> {
    let OutputRequest::Rows { rank_by: RankBy::Score(score), offset: 1.., .. } = &query.output
    else {
        return None;
    };
    let output = score.may_hide_overflow().then(|| OutputRequest::Rows {
        rank_by: RankBy::Score(score.clone()),
        offset: 0,
        limit: 1,
        attributes: Attributes::Only(Vec::new()),
        per: None,
        after: None,
        computed: Vec::new(),
    })?;
    Some(Subquery { output, is_fused: false, is_probe: true, trim: None, ..query.clone() })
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
