//! How the attempts at one change are recognised as belonging together.
//!
//! A client that times out sends its request again. The attempt that it abandoned may have been
//! applied, or may still be in the network. If both take effect, a row that was deleted between them
//! comes back. An idempotency key prevents this, and a node gives one to each call of a current SDK. Older SDKs
//! only number their attempts, so a request's contents stand in for a key as long as a wrong match only refuses.

use freshet_storage::receipts::RequestHash;
use freshet_storage::receipts::encrypted_answers::alias;

/// What a request that changes state says of its other attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// Nothing, so it is applied as it arrives, unless its client has hung up.
    Plain {
        /// A hash of the whole request, which is not the one that it would have with a count.
        request: RequestHash,
    },
    /// The first final answer to an attempt with this key is the answer to all of them.
    Keyed {
        /// The hash of its idempotency key.
        key: RequestHash,
        /// Whether nobody could guess that key.
        is_key_random: bool,
        /// The hash of the whole request, or [`RequestHash::DEFERRED`].
        request: RequestHash,
        /// Who chose the key.
        origin: KeyOrigin,
    },
    /// Attempts with different counts may belong to one call, so only one of them takes effect.
    Numbered {
        /// The hash of the whole request.
        request: RequestHash,
        /// How many attempts came before it.
        retry_count: u8,
        /// Whether it is a DELETE, which HTTP lets any transport or proxy send twice, with the same count.
        may_be_copied: bool,
        /// What a copy of this attempt would have too, and a later call would not.
        mark: Option<u64>,
    },
}

/// Who chose an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOrigin {
    /// The client, which sends it with every attempt.
    Client,
    /// A node, when it deferred the change.
    Deferral {
        /// Whether the attempt that was deferred had a count above 0.
        was_resend: bool,
        /// Whether that was so long ago that the change may no longer begin.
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

    /// The hash under which this attempt and its copies leave a second receipt, if it has a mark.
    pub(crate) fn marked_request(self) -> Option<RequestHash> {
        let Self::Numbered { request, mark, .. } = self else { return None };
        Some(alias(RequestHash(request.0 ^ u128::from(mark?) << 64 ^ 1)))
    }

    /// Whether its client chose that key.
    pub(crate) fn has_own_key(self) -> bool {
        matches!(self, Self::Keyed { origin: KeyOrigin::Client, .. })
    }

    /// What stands for that key in a head, where its own hash must not be.
    pub fn stored_key(self) -> Option<u128> {
        self.key_of_whole_call().map(|key| alias(key).0)
    }

    /// Whether another attempt at its call may still arrive. Even an answer that changes nothing then needs a
    /// receipt, or that attempt could be applied once the namespace has moved on.
    pub fn may_be_resend(self) -> bool {
        !matches!(self, Self::Numbered { retry_count: 0, may_be_copied: false, mark: None, .. })
    }

    /// Whether its key or its count says that it may be a resend.
    pub fn shows_resend(self) -> bool {
        matches!(self, Self::Keyed { .. } | Self::Numbered { retry_count: 1.., .. })
    }

    /// Whether its call may have begun so long ago that only a digest could know of it.
    pub(crate) fn may_be_old(self) -> bool {
        self.has_own_key() || matches!(self, Self::Numbered { retry_count: 1.., .. })
    }

    /// If it [may be old](Self::may_be_old): the hashes under which an earlier attempt's receipt could be filed.
    pub(crate) fn hashes_if_old(self) -> Vec<RequestHash> {
        match self {
            Self::Keyed { key, origin: KeyOrigin::Client, .. } => vec![key, alias(key)],
            Self::Numbered { request, retry_count: 1.., .. } => vec![request],
            _ => Vec::new(),
        }
    }
}
