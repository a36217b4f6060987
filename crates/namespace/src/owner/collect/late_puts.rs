//! Making a purge wait for the PUTs that may still be on their way, and that no [seal](super::late_entries) can stop.
//!
//! Whoever may have sent one has left a marker: an indexer, an owner that got no answer, or the successor of an owner
//! that was lost. Its age is unknown, so the wait counts from when this owner first saw it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_host::Backoff;
use freshet_model::Error;
use freshet_storage::list::list_all;
use freshet_storage::paths::{MARKERS, Marker};
use freshet_storage::retention::marker::watch_period;

use super::collector::Collector;
use crate::owner::tenure::Tenure;

const LANDING_GRACES: u32 = 10;
const MIN_LANDING_TIME: Duration = Duration::from_secs(60);
const POLLS: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));

impl Collector {
    /// How long a purge gives such a PUT. One that is later still is left to a sweep.
    pub(crate) fn landing_time(&self) -> Duration {
        let settings = &self.tenure.context.settings;
        let most = watch_period(settings.collect_within()) / 2;
        settings.grace.saturating_mul(LANDING_GRACES).max(MIN_LANDING_TIME).min(most)
    }

    /// Returns once each PUT that has so far gone unanswered has had its time to land.
    pub(super) async fn outlast_late_puts(&self) -> Result<(), Error> {
        let (host, wait, mut polls) = (&self.tenure.context.host, self.landing_time(), POLLS);
        let own = *self.output_doubted_at.lock();
        let listed = self.markers_of_doubt().await?;
        let mut awaited = {
            let mut seen = self.markers_seen_at.lock();
            *seen = listed
                .iter()
                .map(|id| (*id, seen.get(id).copied().unwrap_or(host.now())))
                .collect();
            seen.clone()
        };
        // That of a job which is still running is accounted for when it ends.
        while awaited.values().any(|seen| host.now() < *seen + wait) {
            host.sleep(polls.next_pause()).await;
            let left = self.markers_of_doubt().await?;
            awaited.retain(|id, _| left.contains(id));
        }
        if let Some(doubted) = own {
            host.sleep_until(doubted + wait).await;
        }
        Ok(())
    }

    async fn markers_of_doubt(&self) -> Result<BTreeSet<ObjectId>, Error> {
        let Tenure { context, name, .. } = &*self.tenure;
        let listed = list_all(&context.bucket, &format!("{MARKERS}{name}/")).await?;
        let markers = listed.iter().filter_map(|it| Marker::parse(&it.key));
        let ids = markers.filter(|(_, it)| it.due.is_none()).map(|(_, it)| it.id);
        Ok(&BTreeSet::from_iter(ids) - &self.markers_accounted_for())
    }
}
