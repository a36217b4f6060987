//! Claiming a head beside the read of it, which saves an opening its first round trip.
//!
//! The node guesses what the read will find: the head that it [remembers](super::released_heads), or none, if the
//! [inventory](crate::registry::inventory) lacks the name. The swap fails if that is wrong, and the opening goes on from the read.
//!
//! The swap can also succeed on a head that the bucket has lost or put back. So nothing else is written or served
//! until the floor has agreed. A head that is left behind has a claim of its own, by which that floor goes on refusing
//! it. `model/cold.pml` checks this.

use std::sync::Arc;

use freshet_model::Name;
use freshet_namespace::{EarlyReceipts, Replica};
use freshet_storage::head::{Aspect, Head, SavedHead};
use freshet_storage::lineage::current_head::{NameNote, note_first_use};
use freshet_storage::lineage::floor::Floor;
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::sync::oneshot;

use super::intent::Intent;
use super::{EarlyClaim, Read, Registry};
use crate::registry::inventory::Finding;
use crate::transfer::claim::{self, Aids, Decision, Facts, Verdict};

impl Registry {
    pub(super) async fn claim_early(
        self: &Arc<Self>,
        name: &Name,
        intent: Intent,
        read: Read<'_>,
    ) -> EarlyClaim {
        let context = &self.context;
        let Some(guess) = self.guess_head(name, &intent).await else { return EarlyClaim::NotMade };
        let head = &guess.as_ref().map_or_else(Head::unwritten, |saved| saved.head.clone());
        let facts = Facts::gather(head, &context.cluster.view(), true, false, context.host.now());
        let Decision::Claim(claim) = claim::decide(facts) else { return EarlyClaim::NotMade };
        // The read may come after our swap.
        let is_expected =
            |found: &Head| found.token == head.token || self.unserved.has(name, found);
        let is_wrong = read.clone().map(|read| {
            read.is_ok_and(|(found, _)| found.is_some_and(|saved| !is_expected(&saved.head)))
        });
        let is_wrong = is_wrong.shared();
        let verdict = self.judge(name, guess.is_none(), read).boxed().shared();
        let listing = self.lister.start(name, head, self.released_heads.has(name, head), None);
        let receipts = intent.needs_receipts.then(|| EarlyReceipts::read(context, name, head));
        let aids = Aids {
            preview: oneshot::channel().0,
            listing: None,
            is_sweep: false,
            unserved: &self.unserved,
            verdict: Some(verdict.clone()),
        };
        self.released_heads.forget(name);
        self.inventory.note(name, Finding::Used);
        let replica = Replica::new(context.clone(), name.clone());
        let taken = tokio::select! {
            biased;
            true = is_wrong.clone() => return EarlyClaim::NotMade,
            taken = claim::take(replica, None, guess, claim, intent.purpose, aids) => taken,
        };
        EarlyClaim::Made(match taken {
            Ok(owner) => {
                listing.check(&owner).await.map(|()| owner.with_receipts(receipts.flatten()))
            }
            Err(_) if is_wrong.await => return EarlyClaim::NotMade,
            Err(_) if verdict.await == Verdict::Refused => return EarlyClaim::Withdrawn,
            Err(error) => Err(error),
        })
    }

    /// `Some(None)` if there is probably no head, and `intent` would make one.
    async fn guess_head(&self, name: &Name, intent: &Intent) -> Option<Option<SavedHead>> {
        let context = &self.context;
        // Nobody waits for a sweep, a query's own guess needs no claim, and a wrong one would add to congestion.
        let is_worth_it = intent.may_claim
            && !intent.has_traces
            && intent.guess.is_none()
            && self.follower(name).is_none()
            && !context.bucket.is_congested();
        if !is_worth_it {
            return None;
        }
        if let Some(saved) = self.released_heads.get(name) {
            return Some(Some(saved));
        }
        // An earlier build's namespace may have neither a floor nor a note.
        let is_unused =
            self.inventory.seems_unused(name) && !context.cluster.view().roster.was_upgraded;
        (is_unused && intent.may_create().await).then_some(None)
    }

    /// What the floor and the note say of a guess, given that its swap has succeeded.
    async fn judge(&self, name: &Name, is_creation: bool, read: Read<'_>) -> Verdict {
        let bucket = &self.context.bucket;
        // Once our head is there, `read` cannot tell a damaged floor from none.
        let traces = OptionFuture::from(is_creation.then_some(async {
            futures::join!(Floor::read(bucket, name), note_first_use(bucket, name))
        }));
        match futures::join!(traces, read) {
            (Some((Ok(None), true)), Ok(_)) => Verdict::Upheld { ahead_of_floor: None },
            (None, Ok((Some(SavedHead { head, .. }), NameNote::Sound)))
                if head.stored.is_some() && head.ahead_of_floor != Some(Aspect::Contents) =>
            {
                Verdict::Upheld { ahead_of_floor: head.ahead_of_floor }
            }
            _ => Verdict::Refused,
        }
    }
}
