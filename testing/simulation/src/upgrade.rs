//! A cluster whose newest feature is turned on under load, as at the end of an upgrade.

use std::sync::Arc;
use std::time::Duration;

use freshet_storage::features::{BASELINE, FORMAT_8};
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

/// Turns it on at some moment `within` that time.
pub(crate) async fn turn_newest_feature_on(world: &World, within: Duration) {
    sleep(world.dice.millis(0..=within.as_millis() as u64)).await;
    world.change_roster(|roster| _ = roster.features.insert(FORMAT_8.name.into()));
    metrics::counter!("features turned on under load").increment(1);
}
