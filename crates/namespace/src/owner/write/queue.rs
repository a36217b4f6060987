//! A write that waits for its turn.
//!
//! Its client may give up at any moment, and must then be told whether the write can still be
//! applied. So the waiting task and the sequencer race for one ticket. Whoever takes it decides.
//! The sequencer hands a write back by dropping its reply, and leaving the ticket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_host::{Instant, Share};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Schema};
use tokio::sync::oneshot;

use super::lookups::{Fetched, Place};
use crate::receipts::duplicates::Answer;
use crate::receipts::identity::Identity;
use crate::receipts::presence::Presence;

/// Batches that may wait for their turn: eight seconds' worth at the reference load. That outlasts a
/// handover together with the successor's reading of a million receipts.
pub(super) const MAX_WAITING_BATCHES: usize = 32_768;

pub(super) type Reply = oneshot::Sender<Answer>;

/// An attempt waiting to be sequenced.
pub(super) struct Submission {
    pub content: Content,
    pub identity: Identity,
    pub presence: Option<Presence>,
    pub arrived: Instant,
    pub share: Share,
    pub ticket: Ticket,
}

pub(super) enum Content {
    Write(Write),
    /// The attempt changes nothing, and gets this answer unless the receipts say otherwise.
    Unchanged(Answer),
}

pub(super) struct Write {
    pub request: Arc<WriteRequest>,
    /// The request bound to `bound_to`, which spares the sequencer if that is still the schema.
    pub batch: Arc<Batch>,
    pub bound_to: Option<Arc<Schema>>,
    /// The memory of its body and its parsed rows.
    pub held_bytes: u64,
    /// `None` if the batch reads no rows.
    pub reading: Option<Reading>,
}

/// What comes with a batch that reads rows.
pub(super) struct Reading {
    pub fetched: Fetched,
    /// If not, the sequencer fetches whatever is lacking itself.
    pub may_hand_back: bool,
    pub queued_at: Instant,
    pub place: Arc<Place>,
}

/// Taken by the sequencer to sequence a batch, or by its writer to withdraw it.
#[derive(Clone, Default)]
pub(super) struct Ticket(Arc<AtomicBool>);

impl Ticket {
    pub fn take(&self) -> bool {
        !self.0.swap(true, Ordering::SeqCst)
    }
}
