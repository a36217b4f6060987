//! Answering a query for a namespace that nobody owns, from a head that this node remembers.
//!
//! Nobody acknowledges a change without claiming the head. So a [closed](Head::is_closed) head is the whole
//! namespace for as long as the bucket holds it, and a read that is sent after a query came shows that for
//! this query. The segments are read and searched beside that read, which saves a round trip.
//!
//! It makes every check that a claim would. If anything is amiss it gives no answer and draws no conclusion,
//! and the query waits for an owner. `model/cold.pml` checks these rules.

use std::sync::Arc;

use freshet_governor::Stage;
use freshet_host::{Account, Instant};
use freshet_model::request::QueryRequest;
use freshet_model::{Error, QueryOutcome};
use freshet_search::Purpose;
use freshet_storage::errors::{not_found, unavailable};
use freshet_storage::head::Head;
use freshet_storage::log::is_filled;
use futures::FutureExt;

use crate::call::Call;
use crate::context::Context;
use crate::failure::{Failure, no_longer_owner};
use crate::owner::part::Part;
use crate::owner::spreader::need_spreading;
use crate::replica::{Freshness, Replica, bind};
use crate::state::{Documents, Live, State};

/// A snapshot that is fresh for the one call which it was opened for.
pub struct Released {
    replica: Arc<Replica>,
    live: Live,
}

impl Released {
    /// Whether this node can search `head` alone. Only an owner finds the holders of a spread namespace's parts.
    pub fn fits(context: &Context, head: &Head) -> bool {
        !need_spreading(context, head.segments().iter())
    }

    /// Opens the closed `head`, and fetches what `request` will need until that is proved fresh. `is_current`
    /// says whether a read that was sent after the call came has found this very head, and a floor that agrees.
    pub async fn open(
        context: &Arc<Context>,
        (call, request, purpose): (&Call, &QueryRequest, Purpose),
        head: &Head,
        is_current: impl Future<Output = bool>,
    ) -> Option<Self> {
        let proof = prove(context, call, head, is_current).shared();
        let load = async {
            let released = Self::load(context, call, head, purpose).await?;
            tokio::select! {
                biased;
                _ = proof.clone() => {}
                _ = released.replica.dry_run(request) => {}
            }
            let began = context.host.now();
            proof.clone().await?;
            Account::note(Stage::Bucket, context.host.now() - began);
            Ok(released)
        };
        let both = Box::pin(futures::future::try_join(proof.clone(), load));
        let ((), released) = context.cluster.wait_for_bucket(call.deadline, both).await?.ok()?;
        metrics::counter!("freshet_unclaimed_reads_total").increment(1);
        Some(released)
    }

    async fn load(
        context: &Arc<Context>,
        Call { name, .. }: &Call,
        head: &Head,
        purpose: Purpose,
    ) -> Result<Self, Error> {
        let live = State::load_segments(context, name, head, purpose).await?;
        let live = live.ok_or_else(|| not_found(name))?;
        let state = State::under(head, Documents::Live(live.clone()), Default::default());
        let replica = Replica::new(context.clone(), name.clone()).with_unlisted_state(state);
        Ok(Self { replica: Arc::new(replica), live })
    }

    /// `None` if only an owner can answer, or say why not.
    pub async fn query(
        self,
        call: &Call,
        request: &QueryRequest,
    ) -> Option<Result<QueryOutcome, Failure>> {
        let Self { replica, live } = self;
        let answer = async {
            let queries = bind(replica.context(), request, &live.snapshot).await?;
            replica.answer(&NoSecondLook, call.deadline, live, request, queries, true).await
        };
        match answer.await {
            Err(Failure::Error(Error::SnapshotLost | Error::Indexing(_))) => None,
            answer => Some(answer),
        }
    }

    /// For a query across namespaces.
    pub fn into_part(self, call: &Call) -> Part {
        Part::without_owner(self.replica, self.live, call)
    }
}

async fn prove(
    context: &Context,
    call: &Call,
    head: &Head,
    is_current: impl Future<Output = bool>,
) -> Result<(), Error> {
    let require = |holds: bool| holds.then_some(()).ok_or_else(no_longer_owner);
    let Context { bucket, cluster, .. } = context;
    let me = cluster.view().me.ok_or_else(no_longer_owner)?;
    let ticket = call.ticket.unwrap_or_else(|| cluster.draw_ticket());
    let checks = futures::try_join!(
        is_current.map(require),
        // Otherwise the head and its floor may both have gone back.
        is_filled(bucket, &call.name, head.epoch.next().start())
            .map(|is_filled| require(!is_filled?)),
        // Otherwise our cluster may be writing elsewhere.
        cluster.redeem(ticket, me, call.deadline).map(|proof| proof.map_err(unavailable)),
        context.check_store(),
    );
    checks.map(drop)
}

/// Nothing here can tell a damaged segment from one that a later owner has collected.
struct NoSecondLook;

impl Freshness for NoSecondLook {
    async fn read<T: Send>(
        &self,
        _: &Replica,
        _: Instant,
        _: fn(&State) -> T,
    ) -> Result<T, Failure> {
        Err(Error::SnapshotLost.into())
    }
}
