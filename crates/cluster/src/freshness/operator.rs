//! An operator's word that evicted processes have ended, for when nothing else shows it.

use freshet_bucket::Bucket;
use freshet_host::Host;

use super::fencing::EVIDENCE_DELAY;
use crate::roster::Change;
use crate::roster::features::change_roster;
use crate::{FeatureError, Incarnation};

/// Records the end of `processes`, which the caller has seen among a roster's former members.
pub async fn record_ends(
    host: &Host,
    bucket: &Bucket,
    processes: &[Incarnation],
) -> Result<(), FeatureError> {
    // Like any evidence, it may be wrong.
    host.sleep(EVIDENCE_DELAY).await;
    change_roster(host, bucket, |roster| {
        let evicted = processes.iter().copied().filter(|it| roster.former_member(*it).is_some());
        let changes = Vec::from_iter(evicted.map(Change::Ended));
        Ok(roster.after(&changes, roster.last_writer, host.random()))
    })
    .await
}
