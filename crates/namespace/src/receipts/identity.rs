//! How the attempts at one change are recognised as belonging together.
//!
//! A client that times out sends its request again. The attempt that it abandoned may have been
//! applied, or may still be in the network. If both take effect, a row that was deleted between them
//! comes back. An idempotency key prevents this. The official SDKs send none, but they number their
//! attempts, and a request's contents can stand in for a key as long as a wrong match only refuses.

use freshet_storage::receipts::RequestHash;
use freshet_storage::receipts::encrypted_answers::alias;

/// What a request that changes state says of its other attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// Nothing, so any repeat of it may be a duplicate.
    Anonymous {
        /// A hash of the whole request, which is not the one that it would have with a count.
        request: RequestHash,
        /// What a duplicate could undo.
        reach: Reach,
    },
    /// The first attempt with this key to be judged gives all of them their answer.
    Keyed {
        /// The hash of its idempotency key.
        key: RequestHash,
        /// Whether nobody could guess that key.
        is_key_random: bool,
        /// The hash of the whole request.
        request: RequestHash,
        /// How many attempts came before it, if it says. That matters only where receipts are missing.
        retry_count: Option<u8>,
        /// Who chose the key.
        origin: KeyOrigin,
    },
    /// Attempts with different counts may belong to one call, so only one of them takes effect.
    Numbered {
        /// The hash of the whole request.
        request: RequestHash,
        /// How many attempts came before it.
        retry_count: u8,
        /// Whether its client's transport may send it twice, with the same count.
        may_be_copied: bool,
        /// Whether it is a first attempt whose repeats are deferred.
        can_defer: bool,
    },
}

/// What a change acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// The rows and the schema.
    Contents,
    /// The hold, the pinning and the times of retention.
    Settings,
    /// Both of those, or the history of both.
    Everything,
}

/// Who chose an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrigin {
    /// The client, which sends it with every attempt.
    Client,
    /// A node, when it deferred the call's first attempt.
    Deferral {
        /// Whether the client's transport may have sent that attempt twice.
        may_be_copied: bool,
        /// Whether that was so long ago that the key's receipt may have ended.
        is_old: bool,
    },
    /// A node, for a copy in the background whose start has been judged.
    Copy,
}

impl Identity {
    /// Its key. A copy is deferred before any of its work begins, so all of that is under one key.
    pub fn key_of_whole_call(self) -> Option<RequestHash> {
        match self {
            Self::Keyed { key, .. } => Some(key),
            _ => None,
        }
    }

    /// Whether its client chose that key.
    pub(crate) fn has_own_key(self) -> bool {
        matches!(self, Self::Keyed { origin: KeyOrigin::Client, .. })
    }

    /// What stands for that key in a head, where its own hash must not be.
    pub fn stored_key(self) -> Option<u128> {
        self.key_of_whole_call().map(|key| alias(key).0)
    }

    /// Whether an earlier attempt at it, or a copy that could be stopped, may be in the network.
    /// Its answer must then leave a receipt
    /// even if nothing changed, or that attempt could be applied once the namespace has moved on.
    pub fn may_be_resend(self) -> bool {
        !matches!(
            self,
            Self::Numbered { retry_count: 0, may_be_copied: false, can_defer: false, .. }
        )
    }

    /// If its count is above 0, or its client may have used its key for an earlier call: the hashes
    /// under which an earlier attempt's receipt could have been filed.
    pub(crate) fn hashes_if_resend(self) -> Vec<RequestHash> {
        match self {
            Self::Keyed { key, retry_count: Some(1..), .. }
            | Self::Keyed { key, origin: KeyOrigin::Client, .. } => vec![key, alias(key)],
            Self::Numbered { request, retry_count: 1.., .. } => vec![request],
            _ => Vec::new(),
        }
    }

    /// Whether its call may have begun so long ago that only a digest could know of it.
    pub(crate) fn may_be_old(self) -> bool {
        !self.may_be_first()
            && !matches!(self, Self::Keyed { origin: KeyOrigin::Deferral { .. }, .. })
    }

    /// Whether its key or its count says so.
    pub fn shows_resend(self) -> bool {
        !matches!(
            self,
            Self::Numbered { retry_count: 0, may_be_copied: false, .. } | Self::Anonymous { .. }
        )
    }

    /// Whether it has a count of 0, or neither a count nor a key.
    pub(crate) fn may_be_first(self) -> bool {
        matches!(
            self,
            Self::Keyed { retry_count: Some(0), .. }
                | Self::Numbered { retry_count: 0, .. }
                | Self::Anonymous { .. }
        )
    }

    /// Its request, if that may be applied again while nothing else has changed. A change `is_idempotent` if its
    /// client could not tell.
    pub(crate) fn repeatable(self, is_idempotent: bool) -> Option<RequestHash> {
        match self {
            Self::Anonymous { request, .. } => Some(request),
            Self::Numbered { request, .. } if is_idempotent => Some(request),
            _ => None,
        }
    }
}
