//! Every check that comes before an owner replies or acknowledges.
//!
//! A node that was paused or cut off may have been replaced without knowing it. So nothing that is drawn
//! from its state, not even an error, is shown until [`Fence::before_reply`] has passed. And nothing that it
//! saved is acknowledged until [`Fence::before_acknowledging`] has.
//!
//! A reply's [ticket](Ticket) may be drawn at any time after its request came, even before the state is
//! read. If the node had not been replaced by then, its state has every write that was acknowledged
//! before the request, and gains only writes that any successor will replay.

pub(crate) mod floor_keeper;
mod head_check;
mod overlap;
mod recent_writes;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_cluster::{Incarnation, Mark, NoProof, RosterVersion, Ticket};
use freshet_host::Instant;
use freshet_model::Error;
use freshet_storage::errors::{unavailable, unreachable};
use freshet_storage::head::{Aspect, Head};
use freshet_storage::position::Position;

use self::floor_keeper::{FloorKeeper, Needed};
use self::head_check::{HeadCheck, Owner};
pub use self::overlap::AskSuccessor;
use self::overlap::Overlap;
use crate::context::Context;
use crate::failure::{no_longer_owner, unsettled};
use crate::owner::ending::{EndSignal, Ending};
use crate::replica::Replica;

/// How long one attempt at a proof may take.
pub(crate) const PROOF_LIMIT: Duration = Duration::from_secs(10);

/// What is to be acknowledged.
#[derive(Clone, Copy)]
pub(crate) enum Saved {
    /// A head that is in the bucket.
    Change,
    /// An entry that is in the bucket like all before it, under two keys. It `is_checked` if
    /// [`Fence::check_beside_puts`] has passed while those were on their way.
    Entry { position: Position, is_checked: bool },
    /// The head that says that the namespace exists, after its first entry has passed as a change.
    Creation,
    /// Nothing new. But the reply may stand for an earlier attempt, which was saved and never confirmed.
    Earlier { deadline: Instant },
}

/// One tenure's checks. One that shows the tenure to be over also ends it.
pub(crate) struct Fence {
    replica: Arc<Replica>,
    incarnation: Incarnation,
    end: EndSignal,
    floor: Arc<FloorKeeper>,
    /// It shows the eviction of every earlier owner that did not step down.
    first_roster: RosterVersion,
    head_check: HeadCheck,
    overlap: OnceLock<Overlap>,
}

impl Fence {
    /// For the tenure that `head` begins.
    pub fn new(
        replica: Arc<Replica>,
        head: &Head,
        floor: Arc<FloorKeeper>,
        end: EndSignal,
    ) -> Self {
        Self {
            incarnation: head.owner.expect("a claimed head has an owner"),
            first_roster: replica.context().cluster.view().roster.version,
            head_check: HeadCheck::new(head, replica.first_blind_spots),
            overlap: OnceLock::new(),
            replica,
            end,
            floor,
        }
    }

    /// Call it after reading the replica, for a reply that shows no more than `aspect`.
    pub async fn before_reply(
        &self,
        aspect: Aspect,
        ticket: Ticket,
        deadline: Instant,
    ) -> Result<(), Error> {
        let context = self.context();
        // An older head could otherwise be put back unnoticed, after a client has seen the newer.
        self.floor.await_aspect(aspect, deadline).await?;
        context.cluster.redeem(ticket, self.incarnation, deadline).await.map_err(unavailable)?;
        if !context.cluster.has_passed_roll_call(ticket, self.incarnation)
            && self.head_check.is_due(context)
        {
            Box::pin(self.check_head_or_roll_call(ticket, deadline)).await?;
        }
        if let Some(overlap) = self.overlap.get()
            && !Box::pin(overlap.allows(context, ticket)).await
        {
            // Once we have stopped, requests wait for the swap.
            self.replica.stop();
            return Err(no_longer_owner());
        }
        Ok(())
    }

    /// Shows that any successor will find what was `saved`, and that its loss would be repaired or noticed.
    pub async fn before_acknowledging(&self, saved: Saved) -> Result<(), Error> {
        match saved {
            Saved::Change => self.prove_and_confirm().await,
            Saved::Entry { position, is_checked } => self.confirm_entry(position, is_checked).await,
            Saved::Creation => self.confirm_saved(Needed::Everything).await,
            Saved::Earlier { deadline } => Box::pin(self.confirm_earlier(deadline)).await,
        }
    }

    /// All that an entry with a mark needs of the bucket besides its PUTs. It shows that the store is no copy, and
    /// still has the `previous` entry. Unless the floor is late or lacks a head, it only reads.
    pub async fn check_beside_puts(&self, previous: Option<Position>) -> Result<(), Error> {
        let recent = || recent_writes::are_there(&self.replica, &self.floor, previous);
        let recent = self.context().persist(recent);
        let ((), are_there) = futures::try_join!(self.confirm_saved(Needed::Settings), recent)?;
        if are_there {
            return Ok(());
        }
        // It is no loss if a successor has collected the entry.
        Box::pin(self.prove_unreplaced()).await?;
        Err(Box::pin(self.record_loss()).await)
    }

    /// Call it before the swap that hands the namespace over is first sent.
    pub fn begin_overlap(&self, ask: AskSuccessor) {
        let overlap = Overlap { began: self.context().host.now(), ask };
        assert!(self.overlap.set(overlap).is_ok(), "a tenure has one last swap");
    }

    fn is_in_overlap(&self) -> bool {
        self.overlap.get().is_some()
    }

    fn context(&self) -> &Context {
        self.replica.context()
    }

    /// The roster has given a proof, but may have been put back. A roll call that is late is as good as the head.
    async fn check_head_or_roll_call(
        &self,
        ticket: Ticket,
        deadline: Instant,
    ) -> Result<(), Error> {
        tokio::select! {
            biased;
            () = self.context().cluster.roll_call_passed(ticket, self.incarnation) => Ok(()),
            checked = self.check_head(deadline) => checked,
        }
    }

    async fn check_head(&self, deadline: Instant) -> Result<(), Error> {
        let cluster = &self.context().cluster;
        let check = self.head_check.run(self.context(), self.replica.name());
        let owner = cluster.wait_for_bucket(deadline, check).await;
        let owner = owner.ok_or_else(|| unavailable(NoProof::TimedOut))??;
        if owner == Owner::Us {
            return Ok(());
        }
        // If we are giving the namespace up, a new owner is no surprise, and the ending is not ours to say.
        if self.replica.stop() && !self.is_in_overlap() {
            self.end.send(Ending::Untidy);
            if owner == Owner::Successor {
                cluster.note_deposed(self.incarnation);
            }
        }
        Err(no_longer_owner())
    }

    /// One roll call if the sponsors can stand in for the floor, and otherwise a proof and then the floor.
    async fn confirm_entry(&self, position: Position, is_checked: bool) -> Result<(), Error> {
        let (cluster, end) = (&self.context().cluster, position.next());
        let mark = || Mark { namespace: self.replica.name().clone(), end: end.into() };
        let sent = is_checked.then(|| cluster.marks().send(self.incarnation, mark())).flatten();
        // Before the proof, this could be an entry in place of lost seals. The floor would then
        // refuse the true head, which records an earlier end.
        self.prove_unreplaced().await?;
        self.floor.note_log_end(end);
        let sent = sent.filter(|it| cluster.marks().rely_on(*it));
        let may_lag = sent.is_some() && self.floor.reach(Needed::Settings).await.is_ok();
        // The floor's keeper may have met a loss, and have repaired what the check then read.
        if !may_lag || self.floor.has_gone_back() {
            metrics::counter!("freshet_entries_awaiting_floor_total").increment(1);
            Box::pin(self.confirm_saved(Needed::Everything)).await?;
        }
        if self.floor.is_overtaken() { Err(unsettled()) } else { Ok(()) }
    }

    async fn prove_and_confirm(&self) -> Result<(), Error> {
        let confirmed = self.confirm_saved(Needed::Everything);
        futures::try_join!(self.prove_unreplaced(), confirmed).map(drop)
    }

    /// Shows that an entry which is in the bucket, like all before it, will be replayed by any successor.
    /// Seals alone show that only if the bucket has not lost them. Likewise,
    /// a successor will read a head that is saved.
    async fn prove_unreplaced(&self) -> Result<(), Error> {
        let prove = || async {
            match self.prove_now(self.context().host.now() + PROOF_LIMIT).await {
                Ok(()) => Ok(()),
                Err(NoProof::Evicted) => Err(unsettled()),
                Err(error @ NoProof::TimedOut) => Err(unavailable(error)),
            }
        };
        self.context().persist(prove).await
    }

    /// A roll call serves only where a wrong one would also need two lost seals to do harm.
    async fn prove_now(&self, deadline: Instant) -> Result<(), NoProof> {
        let cluster = &self.context().cluster;
        cluster.redeem(cluster.draw_ticket(), self.incarnation, deadline).await
    }

    /// Waits until the floor has what is `needed`, so that its loss would be noticed, and shows that
    /// it did not go to a copy of the bucket. A tenure's first call also makes sure that no earlier owner
    /// could take an old roster for the latest.
    async fn confirm_saved(&self, needed: Needed) -> Result<(), Error> {
        let context = self.context();
        let floor = context.persist(|| self.floor.reach(needed));
        let store = context
            .persist(|| async { context.cluster.is_on_same_store().await.map_err(unreachable) });
        let roster = context.persist(|| async {
            context.cluster.raise_floor(self.first_roster).await.map_err(unreachable)
        });
        let noted = context.await_change_note(self.replica.name());
        let ((), is_same_store, (), ()) = futures::try_join!(floor, store, roster, noted)?;
        if !is_same_store {
            return Err(self.distrust_store());
        }
        if self.floor.has_gone_back() {
            return Err(Box::pin(self.record_loss()).await);
        }
        Ok(())
    }

    /// Ends the tenure once the floor has been raised again, so that the next claim misses what was lost too.
    async fn record_loss(&self) -> Error {
        let name = self.replica.name();
        if let Err(error) = self.context().persist(|| self.floor.restore(name)).await {
            tracing::error!(namespace = %name, %error, "could not record the loss of writes");
        }
        self.distrust_store()
    }

    /// Ends the tenure, since the store may lack what we have applied. The next claim holds it against the floor.
    fn distrust_store(&self) -> Error {
        tracing::error!(namespace = %self.replica.name(), "the bucket has lost what it held a moment ago");
        // Otherwise that claim could be served from segments that only our cache still has.
        self.replica.purge_cache();
        self.end.send(Ending::Untidy);
        unsettled()
    }

    /// All that the earlier attempt itself needed. If that was an entry of this tenure, it has passed already.
    async fn confirm_earlier(&self, deadline: Instant) -> Result<(), Error> {
        let cluster = &self.context().cluster;
        let unreplaced = async {
            let ticket = cluster.draw_ticket();
            self.prove_now(deadline).await.map_err(unavailable)?;
            self.before_reply(Aspect::Settings, ticket, deadline).await
        };
        let confirmed = async {
            let confirmed = self.confirm_saved(Needed::LatestHead);
            let confirmed = Box::pin(cluster.wait_for_bucket(deadline, confirmed)).await;
            confirmed.and_then(Result::ok).ok_or_else(|| unavailable(NoProof::TimedOut))
        };
        futures::try_join!(unreplaced, confirmed).map(drop)
    }
}
