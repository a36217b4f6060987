//! A cluster whose newest feature is turned on under load, as at the end of an upgrade.

use std::sync::Arc;
use std::time::Duration;

use freshet_storage::features::{BASELINE, FORMAT_8, FORMAT_9};
use tokio::time::sleep;

use crate::Plan;
use crate::fleet::Fleet;
use crate::world::World;

/// Has a process that lacks the feature create the cluster, and stop.
pub(crate) async fn found_without_newest_feature(world: &Arc<World>, plan: &Plan) {
    let plan = Plan { nodes: 1, indexers: 0, features: BASELINE, ..plan.clone() };
    let fleet = Fleet::launch(world, plan);
    fleet.settle().await;
    fleet.stop(0).await;
}

/// Turns the features since the baseline on, one after the other, at moments `within` that time.
pub(crate) async fn turn_newest_feature_on(world: &World, within: Duration) {
    let first = world.dice.millis(0..=within.as_millis() as u64);
    for (feature, wait) in [(FORMAT_8, first), (FORMAT_9, within.saturating_sub(first) / 2)] {
        sleep(wait).await;
        world.change_roster(|roster| _ = roster.features.insert(feature.name.into()));
    }
    metrics::counter!("features turned on under load").increment(1);
}
