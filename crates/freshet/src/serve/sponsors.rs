//! The flags that say how the end of a lost node becomes known, and how many sponsors a node takes.

use std::convert::Infallible;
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
    /// systemd or in a StatefulSet. A node that is alone is then its own sponsor.
    // With it, machines that are replaced under the same names need no `freshet fence`. It is off because
    // only the operator can make the promise. Turn it on wherever names are stable. See journal/evidence.md.
    #[arg(long, env = "FRESHET_EXCLUSIVE_NAME", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    exclusive_name: bool,
    /// Take a lost process for dead this long after its eviction, and at least 4s. Safe unless a node
    /// and two of its sponsors are frozen with their clocks. Queries outlast an outage of the bucket for half as long.
    // With it a cluster recovers from any loss with no operator. It is off because it trusts clocks.
    // Turn it on where lost machines never return, as in an autoscaling group. See journal/evidence.md.
    #[arg(long, env = "FRESHET_PRESUME_DEAD_AFTER", value_name = "DURATION")]
    #[arg(value_parser = units::period)]
    presume_dead_after: Option<Duration>,
    /// How many other processes a node asks whether it has been replaced. With 0, each query waits
    /// for the bucket, and no loss of nodes ever needs `freshet fence`. 1 counts as 2.
    #[arg(long, env = "FRESHET_SPONSORS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(..=MAX_SPONSORS))]
    #[arg(default_value_t = USUAL_SPONSORS)]
    sponsors: u8,
    #[arg(long, env = "FRESHET_LEASE", hide = true, value_parser = refuse_lease)]
    lease: Option<Infallible>,
}

/// Even a lease of zero is refused, since it used to go with having no sponsors.
fn refuse_lease(_: &str) -> Result<Infallible, &'static str> {
    Err(
        "there are no leases any more: remove --lease, FRESHET_LEASE or `lease` from the settings. \
         A node asks its sponsors instead, which is as fast and trusts no clock. To read the roster for \
         each query, give --sponsors 0. See docs/operating/failures.md",
    )
}

impl SponsorArguments {
    /// A lock in `folder` tells later processes of this one's end.
    pub(super) fn settings(&self, folder: Option<&Path>) -> SponsorSettings {
        let evidence = LocalEvidence::gather(folder, self.exclusive_name, self.presume_dead_after);
        let evidence = Arc::new(evidence);
        // The folder's lock must last until the process has exited.
        std::mem::forget(evidence.clone());
        SponsorSettings {
            // A node that was lost together with its only sponsor could not be fenced.
            count: if self.sponsors == 1 { 2 } else { self.sponsors.into() },
            machine: evidence.machine(),
            place: evidence.place(),
            presumes_death_after: self.presume_dead_after,
            vouches_when_alone: self.exclusive_name,
            evidence: Some(evidence),
        }
    }
}
