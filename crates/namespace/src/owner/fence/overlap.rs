//! The time in a handover when the head may already name the successor, and the old owner still answers.
//!
//! Both have the same state, so that is sound until somebody else acknowledges a write: the successor,
//! or whoever deposes either node. The old owner's own proof rules out only one of those three.
//!
//! - With sponsors, it asks for the successor's *word*: that this has not been replaced, and has not begun
//!   to serve.
//! - With a lease, its proof must show both nodes, since whoever deposes one waits for that one's lease.
//!   And it answers for one lease at most, since a successor that finds its name in the head waits longer.
//! - With neither, requests wait for the swap.

use std::time::Duration;

use freshet_cluster::{Incarnation, Ticket};
use freshet_host::Instant;
use futures::future::BoxFuture;

use crate::context::Context;

/// Beyond this, a request might as well wait for the swap.
const WORD_LIMIT: Duration = Duration::from_millis(100);

/// Asks the successor for its word, by a new call each time.
pub type AskSuccessor = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub(super) struct Overlap {
    pub successor: Incarnation,
    /// A moment before the swap was first sent.
    pub began: Instant,
    pub ask: AskSuccessor,
}

impl Overlap {
    /// Call it after the proof for `ticket`, so that the view is at least as new as the roster which that
    /// rests on.
    pub async fn allows(&self, context: &Context, ticket: Ticket) -> bool {
        let Context { host, cluster, .. } = context;
        if ticket.is_before(self.began) {
            return true;
        }
        if cluster.has_sponsors() {
            return host.timeout(WORD_LIMIT, (self.ask)()).await.unwrap_or(false);
        }
        let is_successor_shown = cluster.view().member(self.successor).is_some();
        let is_in_time = host.now() < self.began + cluster.trusted_lease();
        is_successor_shown && is_in_time
    }
}
