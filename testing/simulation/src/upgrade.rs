//! A cluster whose newest feature is turned on under load, as at the end of an upgrade.

use std::sync::Arc;
use std::time::Duration;

use freshet_format::Feature;
use freshet_storage::features;
use tokio::time::sleep;

use crate::Plan;
use crate::fleet::Fleet;
use crate::world::World;

/// The newest are `format-6` to `format-8`, which one command turns on.
const OLDER_AND_NEWEST: (&[Feature], &[Feature; 3]) = features::ALL.split_last_chunk().unwrap();

/// Has a process that lacks the feature create the cluster, and stop.
pub(crate) async fn found_without_newest_feature(world: &Arc<World>, plan: &Plan) {
    let plan = Plan { nodes: 1, indexers: 0, features: OLDER_AND_NEWEST.0, ..plan.clone() };
    let fleet = Fleet::launch(world, plan);
    fleet.settle().await;
    fleet.stop(0).await;
}

/// Turns it on at some moment `within` that time.
pub(crate) async fn turn_newest_feature_on(world: &World, within: Duration) {
    sleep(world.dice.millis(0..=within.as_millis() as u64)).await;
    world.change_roster(|roster| {
        roster.features.extend(OLDER_AND_NEWEST.1.map(|it| it.name.into()))
    });
    metrics::counter!("features turned on under load").increment(1);
}
