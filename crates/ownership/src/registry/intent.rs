//! What a request permits the opening of a namespace to do.
//!
//! A claim writes a head, and heads are never deleted. So a name that does not exist is claimed only
//! for a request that will create it, or whose answer must leave a receipt. Otherwise every typing
//! mistake would stay in the bucket.

use freshet_namespace::{FirstBinding, Identity};
use freshet_search::Purpose;
use freshet_storage::head::{Aspect, Head};
use tokio::sync::mpsc;

#[derive(Clone, Default)]
pub(crate) struct Intent {
    /// Placement chose this node.
    pub may_claim: bool,
    pub creation: Creation,
    /// A sweep has found some trace of the namespace, so a missing head is suspect.
    pub has_traces: bool,
    /// What is worth reading beside the claim.
    pub purpose: Purpose,
    /// A change is waiting that the receipts will have to judge.
    pub needs_receipts: bool,
    /// A change waits through an outage that begins meanwhile, as it would if the namespace were open.
    pub is_change: bool,
    /// That of the query which started the opening. One that joins it may have come after the head was read.
    pub guess: Option<Guess>,
    /// How many other requests have joined.
    pub joined: u32,
}

/// A query's belief that the head is still the one which this node released.
#[derive(Clone)]
pub(crate) struct Guess {
    pub token: u64,
    /// If it is right, nobody needs an owner.
    pub spares_claim: bool,
    /// Is told if it is right, and otherwise dropped.
    pub confirm: mpsc::Sender<()>,
}

impl Guess {
    /// Whether `head` is that one, and its floor leaves an owner nothing to check or to wait for.
    pub fn is_right(&self, head: &Head) -> bool {
        head.token == self.token
            && head.stored.is_some()
            && head.ahead_of_floor != Some(Aspect::Contents)
    }
}

/// Whether a namespace that does not exist is worth owning.
#[derive(Clone, Default)]
pub(crate) enum Creation {
    #[default]
    Never,
    /// Only if this write would create it. Finding out takes time, and is seldom needed.
    ByWrite(FirstBinding),
    Always,
}

impl Creation {
    /// Even "not found" must stop a change's earlier attempts, and only an owner can save a receipt.
    pub fn or_for_receipt(self, identity: Identity) -> Self {
        if identity.may_be_resend() { Self::Always } else { self }
    }
}

impl Intent {
    /// For a request that needs the namespace to exist already.
    pub fn existing(may_claim: bool) -> Self {
        Self { may_claim, ..Self::default() }
    }

    /// For a change that is attempted as `identity`.
    pub fn to_change(may_claim: bool, creation: Creation, identity: Identity) -> Self {
        let creation = creation.or_for_receipt(identity);
        Self { creation, needs_receipts: true, is_change: true, ..Self::existing(may_claim) }
    }

    pub async fn may_create(&self) -> bool {
        match &self.creation {
            Creation::Never => false,
            Creation::ByWrite(first) => first.creates().await == Ok(true),
            Creation::Always => true,
        }
    }

    /// Adds what another request permits. Of two writes only the first is kept, so the second has
    /// to ask again if it turns out that only it would create the namespace.
    pub fn join(&mut self, other: &Self) {
        self.joined = self.joined.saturating_add(1);
        self.may_claim |= other.may_claim;
        self.has_traces |= other.has_traces;
        self.needs_receipts |= other.needs_receipts;
        self.guess.iter_mut().for_each(|guess| guess.spares_claim = false);
        self.purpose = self.purpose.max(other.purpose);
        if matches!(self.creation, Creation::Never) || matches!(other.creation, Creation::Always) {
            self.creation = other.creation.clone();
        }
    }
}
