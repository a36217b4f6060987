//! The flags that say how the end of a lost node becomes known, and so whether a node takes sponsors.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::SponsorSettings;

use super::evidence::LocalEvidence;
use crate::units;

/// With a quorum of two, one may be slow, and any two processes may be lost together.
const USUAL_SPONSORS: u8 = 3;
/// Each further one is one more whose word a takeover needs.
const MAX_SPONSORS: i64 = 5;

#[derive(Clone, clap::Args)]
pub(super) struct SponsorArguments {
    /// Promise that this process starts only when every earlier one of its name has ended, as under
    /// systemd or in a StatefulSet. A node then takes sponsors.
    // Sponsors spare each warm query a round trip to the bucket. It is off because only the operator
    // can make the promise, and without one a cluster that loses most of its machines would wait for
    // `freshet fence`. Turn it on wherever names are stable. See journal/evidence.md.
    #[arg(long, env = "FRESHET_EXCLUSIVE_NAME", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    exclusive_name: bool,
    /// Take a lost process for dead this long after its eviction, and at least 4s. Safe unless a node
    /// and two of its sponsors are frozen with their clocks. A node then takes sponsors.
    // With it a cluster recovers from any loss with no operator. It is off because it trusts clocks.
    // Turn it on where lost machines never return, as in an autoscaling group. See journal/evidence.md.
    #[arg(long, env = "FRESHET_PRESUME_DEAD_AFTER", value_name = "DURATION")]
    #[arg(value_parser = units::lease)]
    presume_dead_after: Option<Duration>,
    /// How many other processes a node asks whether it has been replaced. With 0 and no lease, each
    /// query waits for the bucket [default: 3 under --exclusive-name or --presume-dead-after, else 0].
    #[arg(long, env = "FRESHET_SPONSORS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=MAX_SPONSORS))]
    sponsors: Option<u8>,
}

impl SponsorArguments {
    fn count(&self) -> Option<u8> {
        let can_recover = self.exclusive_name || self.presume_dead_after.is_some();
        self.sponsors.or(can_recover.then_some(USUAL_SPONSORS))
    }

    /// Says how to be fast, unless the operator has made a choice.
    pub(super) fn advise(&self, lease: Duration) {
        if self.count().is_none() && lease.is_zero() {
            tracing::warn!(
                "each query will wait for a read of the bucket. To avoid that, give --exclusive-name \
                 or --presume-dead-after: see `freshet node --help`"
            );
        }
    }

    pub(super) fn settings(&self, cache_folder: Option<&Path>) -> SponsorSettings {
        let evidence =
            LocalEvidence::gather(cache_folder, self.exclusive_name, self.presume_dead_after);
        let evidence = Arc::new(evidence);
        // The folder's lock must last until the process has exited.
        std::mem::forget(evidence.clone());
        SponsorSettings {
            count: self.count().unwrap_or(0).into(),
            machine: evidence.machine(),
            place: evidence.place(),
            presumes_death: self.presume_dead_after.is_some(),
            evidence: Some(evidence),
        }
    }
}
