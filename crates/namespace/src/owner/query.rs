//! An owner's queries, which are searched while their proof is on its way.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_cluster::NoProof;
use freshet_governor::Stage;
use freshet_host::{Account, Instant};
use freshet_model::QueryOutcome;
use freshet_model::request::QueryRequest;
use freshet_storage::head::Aspect;

use crate::call::Call;
use crate::failure::Failure;
use crate::owner::tenure::Tenure;
use crate::parts;
use crate::replica::{Freshness, Replica};
use crate::state::State;

pub(super) async fn answer(
    tenure: &Tenure,
    call: &Call,
    request: &QueryRequest,
    was_cold: bool,
) -> Result<QueryOutcome, Failure> {
    let (host, cluster) = (&tenure.context.host, &tenure.context.cluster);
    let (ticket, began) = (call.ticket.unwrap_or_else(|| cluster.draw_ticket()), host.now());
    if ticket.needs_bucket() && cluster.is_in_outage() {
        return Err(NoProof::TimedOut.into());
    }
    if was_cold {
        Box::pin(tenure.spreader.await_first_layout()).await;
    }
    let unproved = Unproved { tenure, has_read: AtomicBool::new(false) };
    let outcome = parts::query(&tenure.replica, &unproved, call, request, was_cold).await;
    if unproved.has_read.into_inner() {
        // A search may outlast the deadline, which limits only the waiting.
        let searched = host.now();
        let deadline = call.deadline + (searched - began);
        tenure.fence.before_reply(Aspect::Contents, ticket, deadline).await?;
        Account::note(Stage::Freshness, host.now() - searched);
    }
    outcome
}

/// Leaves the proof of its first read to [`answer`].
struct Unproved<'a> {
    tenure: &'a Tenure,
    has_read: AtomicBool,
}

impl Freshness for Unproved<'_> {
    async fn read<T: Send>(
        &self,
        replica: &Replica,
        deadline: Instant,
        look: fn(&State) -> T,
    ) -> Result<T, Failure> {
        // A later read asks what has happened since the request came, so its ticket is too early.
        if self.has_read.load(Relaxed) {
            return Box::pin(self.tenure.read(replica, deadline, look)).await;
        }
        let seen = self.tenure.look(deadline, look).await?;
        self.has_read.store(true, Relaxed);
        Ok(seen)
    }
}
