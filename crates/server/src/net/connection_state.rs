//! What is known of one connection, and when it has stayed too long.

use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Error;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::upgrade::OnUpgrade;
use parking_lot::Mutex;

use super::threads::Lookout;
use super::{Binding, peer};
use crate::keys::Tenant;
use crate::keys::quotas::CountedConnection;

/// The time from one reply to the end of the next request's headers. It is longer than load
/// balancers keep a connection, so that they never reuse one that is being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same, until a request has shown a good key.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(20);

/// Which connections are to close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sweep {
    /// These finish the request in hand first.
    pub(super) opened_before: Instant,
    pub(super) idle_before: Instant,
}

pub(super) struct Connection {
    /// The earliest that the client can have connected.
    pub(super) opened: Instant,
    binding: Binding,
    lookout: Lookout,
    state: Mutex<State>,
}

struct State {
    /// `None` while a request is being answered.
    idle_since: Option<Instant>,
    /// When it was accepted or last answered. A client sends its next request after that.
    ready_since: Instant,
    /// `None` once a request has shown a good key.
    stranger_since: Option<Instant>,
    /// Against the key of its last request.
    counted: Option<CountedConnection>,
    is_over_limit: bool,
    /// Runs once HTTP has ended; gives the rest of the connection's life if the peer is genuine.
    peer: Option<BoxFuture<'static, Option<BoxFuture<'static, ()>>>>,
}

impl Connection {
    pub(super) fn new(opened: Instant, binding: Binding, lookout: Lookout, now: Instant) -> Self {
        let state = State {
            idle_since: Some(now),
            ready_since: now,
            stranger_since: Some(now),
            counted: None,
            is_over_limit: false,
            peer: None,
        };
        Self { opened, binding, lookout, state: Mutex::new(state) }
    }

    /// Runs `change` only for as long as its client has not hung up, since it may then have moved on.
    /// hyper alone would miss a hang-up that comes behind bytes which it has yet to parse.
    pub(super) async fn while_connected<T>(&self, change: impl Future<Output = T>) -> Option<T> {
        // This lets hyper read the socket again, and drop the request if it finds the end there.
        self.lookout.recheck();
        tokio::task::yield_now().await;
        if self.lookout.has_hung_up() {
            return None;
        }
        tokio::select! {
            biased;
            () = self.lookout.hung_up() => None,
            outcome = change => Some(outcome),
        }
    }

    /// `None` while a request is being answered.
    pub(super) fn set_idle_since(&self, time: Option<Instant>) {
        let mut state = self.state.lock();
        state.idle_since = time;
        state.ready_since = time.unwrap_or(state.ready_since);
    }

    /// The earliest that the request in hand can have begun.
    pub(super) fn ready_since(&self) -> Instant {
        self.state.lock().ready_since
    }

    /// Once HTTP has ended: the rest of the connection's life, if it has become a genuine peer's.
    pub(super) async fn into_peer_link(self) -> Option<BoxFuture<'static, ()>> {
        let handshake = self.state.into_inner().peer?;
        handshake.await
    }

    /// Notes that a request has shown a key of `tenant`. If it is the first to, `count` may refuse.
    pub(super) fn trust(
        &self,
        tenant: Tenant,
        count: impl FnOnce() -> Result<CountedConnection, Error>,
    ) -> Result<(), Error> {
        let mut state = self.state.lock();
        if state.counted.as_ref().is_none_or(|counted| counted.tenant != tenant) {
            let counted = count();
            state.is_over_limit = counted.is_err();
            state.counted = Some(counted?);
            state.stranger_since = None;
        }
        Ok(())
    }

    /// Whether its key has no place for it, so that it should be closed.
    pub(super) fn is_over_limit(&self) -> bool {
        self.state.lock().is_over_limit
    }

    pub(super) fn become_peer(&self, upgrade: OnUpgrade, called: peer::Called) {
        self.state.lock().peer = Some(peer::accept(upgrade, self.binding, called).boxed());
    }

    pub(super) fn has_overstayed(&self, now: Instant, sweep: Sweep) -> bool {
        let state = self.state.lock();
        let Some(idle_since) = state.idle_since else { return false };
        let allowed = if state.stranger_since.is_some() { STRANGER_TIMEOUT } else { IDLE_TIMEOUT };
        // Requests that need no key must not keep a place in a full port, or anyone could fill it.
        now - idle_since > allowed || state.stranger_since.unwrap_or(idle_since) < sweep.idle_before
    }
}
