//! The latest slow queries that clients sent to this node, for the cluster's status.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_governor::Stages;
use freshet_model::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Unless the operator has said what is slow. A query that needs the bucket takes this long.
pub(super) const DEFAULT_SLOW: Duration = Duration::from_millis(100);
const MAX_KEPT: usize = 100;
/// So that one namespace in trouble does not hide the others.
const MAX_OF_A_NAMESPACE: usize = 5;

/// It holds nothing of the query's body.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SlowQuery {
    pub(crate) namespace: Name,
    /// When it ended, in milliseconds since 1970.
    pub(crate) time: i64,
    pub(crate) status: u16,
    pub(crate) took: Duration,
    pub(crate) stages: Option<Stages>,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct SlowQueries(Mutex<VecDeque<SlowQuery>>);

impl SlowQueries {
    pub(super) fn add(&self, query: SlowQuery) {
        let mut kept = self.0.lock();
        let mut siblings = (0..kept.len()).filter(|it| kept[*it].namespace == query.namespace);
        let oldest_sibling = siblings.next().filter(|_| siblings.count() + 1 >= MAX_OF_A_NAMESPACE);
        if let Some(oldest) = oldest_sibling.or((kept.len() == MAX_KEPT).then_some(0)) {
            kept.remove(oldest);
        }
        kept.push_back(query);
    }

    pub(crate) fn list(&self) -> Vec<SlowQuery> {
        self.0.lock().iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_are_kept_and_one_namespace_pushes_out_only_its_own() {
        let slow = SlowQueries::default();
        let add = |name: &str, time| {
            let namespace = Name::new(name).unwrap();
            slow.add(SlowQuery { namespace, time, status: 200, took: DEFAULT_SLOW, stages: None });
        };
        let times = || Vec::from_iter(slow.list().iter().map(|it| it.time));
        add("quiet", 0);
        (1..=500).for_each(|time| add("busy", time));
        assert_eq!(times(), [0, 496, 497, 498, 499, 500]);
        (1_000..1_200).for_each(|time| add(&format!("matter-{time}"), time));
        assert_eq!(times(), Vec::from_iter(1_100..1_200));
    }
}
