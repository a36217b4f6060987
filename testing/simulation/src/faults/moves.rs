//! Keeps namespaces moving, by taking an owner's weight away for a moment.
//!
//! Besides racing handovers and releases with everything else, this has each namespace rebuilt from
//! the bucket over and over, which shows damage that its owner's memory would hide.

use std::time::Duration;

use tokio::time::sleep;

use crate::workload::Workload;
use crate::world::ms;

/// Long enough for the owner's controller to warm a successor.
const MAX_TIME_AWAY_MS: u64 = 3_000;

/// Goes on until `end`, and then waits for the last weight to be restored.
pub(super) async fn run(workload: &Workload, end: Duration) {
    let fleet = &workload.client.fleet;
    let (world, Some(gap)) = (&fleet.world, fleet.plan.move_gap) else { return };
    while world.now() < end {
        sleep(world.dice.millis(0..=gap.as_millis() as u64 * 2)).await;
        let Some(&owner) = fleet.holders(&workload.choose_namespace()).first() else { continue };
        let (Some(computer), Some(cluster)) = (fleet.computer(owner), fleet.cluster(owner)) else {
            continue;
        };
        let (host, away) = (computer.host(), world.dice.millis(500..=MAX_TIME_AWAY_MS));
        computer.host().detach(async move {
            // Side by side, so that a change that is slow to show does not delay the return.
            futures::join!(cluster.set_weight(0), async {
                host.sleep(away).await;
                cluster.set_weight(1).await;
            });
        });
        metrics::counter!("owners sent away").increment(1);
    }
    sleep(ms(MAX_TIME_AWAY_MS * 2)).await;
}
