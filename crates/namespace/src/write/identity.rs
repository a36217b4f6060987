//! How the attempts at one change are recognised as belonging together.
//!
//! A client that times out sends its request again, and the attempt that it abandoned may still be
//! in the network. If that lands after the resend and after a later delete, the row comes back.
//! An idempotency key prevents this. The official SDKs send none, but they number their attempts,
//! and a request's contents can stand in for a key as long as a wrong match only causes a retry.

use freshet_storage::receipts::RequestHash;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

/// What a request that changes state says of its other attempts.
#[derive(Clone)]
pub enum Identity {
    /// Nothing, so every attempt may be applied.
    Anonymous,
    /// The hash of its idempotency key. Only one attempt with that key is applied.
    Keyed(RequestHash),
    /// How many attempts came before it. It is not applied after one with a greater count.
    Numbered(NumberedAttempt),
}

/// An attempt that carries its retry count.
#[derive(Clone)]
pub struct NumberedAttempt {
    pub(super) retry_count: u8,
    hash: Shared<BoxFuture<'static, RequestHash>>,
}

impl NumberedAttempt {
    /// `hash` must give the same for every attempt at the request. It runs at most once, and for a
    /// first attempt only if the namespace has lately applied some resend.
    pub fn new(retry_count: u8, hash: impl Future<Output = RequestHash> + Send + 'static) -> Self {
        Self { retry_count, hash: hash.boxed().shared() }
    }

    pub(super) async fn hash(&self) -> RequestHash {
        self.hash.clone().await
    }
}
