//! The time in a handover when the head may already name the successor, and the old owner still answers.
//!
//! Both have the same state, so that is sound until somebody else acknowledges a write: the successor,
//! or whoever deposes either node. The old owner's own proof rules out only one of those three.
//!
//! - With sponsors, it asks for the successor's *word*: that this has not been replaced, and has not begun
//!   to serve.
//! - Without, requests wait for the swap.

use std::time::Duration;

use freshet_cluster::Ticket;
use freshet_host::Instant;
use futures::future::BoxFuture;

use crate::context::Context;

/// Beyond this, a request might as well wait for the swap.
const WORD_LIMIT: Duration = Duration::from_millis(100);

/// Asks the successor for its word, by a new call each time.
pub type AskSuccessor = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub(super) struct Overlap {
    /// A moment before the swap was first sent.
    pub began: Instant,
    pub ask: AskSuccessor,
}

impl Overlap {
    /// Call it after the proof for `ticket`.
    pub async fn allows(&self, context: &Context, ticket: Ticket) -> bool {
        let Context { host, cluster, .. } = context;
        if ticket.is_before(self.began) {
            return true;
        }
        cluster.has_sponsors() && host.timeout(WORD_LIMIT, (self.ask)()).await.unwrap_or(false)
    }
}
