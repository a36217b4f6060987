//! A write that waits for its turn.
//!
//! Its client may give up at any moment, and must then be told whether the write can still be
//! applied. So the waiting task and the sequencer race for one ticket. Whoever takes it decides.
//! The sequencer hands a write back by dropping its reply, and leaving the ticket.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_host::{Host, Instant, Share};
use freshet_model::request::WriteRequest;
use freshet_model::{Batch, Schema, WriteOutcome};
use tokio::sync::{mpsc, oneshot};

use super::lookups::{Fetched, Place};
use crate::call::Payer;
use crate::put_budget::Hold;
use crate::receipts::duplicates::{Answer, Earlier};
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
    pub earlier: Earlier,
    pub presence: Option<Presence>,
    pub arrived: Instant,
    pub share: Share,
    pub payer: Option<Arc<dyn Payer>>,
    pub ticket: Ticket,
}

impl Submission {
    /// The memory of its body and its parsed rows.
    pub fn held_bytes(&self) -> u64 {
        match &self.content {
            Content::Write(write) => write.held_bytes,
            Content::Unchanged(..) | Content::Start(_) | Content::KeyRefused => 0,
        }
    }
}

/// The waiting attempts, oldest first.
pub(super) struct Queue {
    /// Those that have been looked at. They come before the channel's.
    held: VecDeque<(Submission, Reply)>,
    channel: mpsc::Receiver<(Submission, Reply)>,
}

impl Queue {
    pub fn new(channel: mpsc::Receiver<(Submission, Reply)>) -> Self {
        Self { held: VecDeque::new(), channel }
    }

    /// Waits until it has an attempt. False if none can come.
    pub async fn await_any(&mut self) -> bool {
        !self.held.is_empty() || self.look_at_next().await
    }

    /// Waits for further attempts, for as long as `hold` says.
    pub async fn gather(&mut self, host: &Host, hold: Hold) {
        let bytes = |queue: &Self| queue.held.iter().map(|(it, _)| it.held_bytes()).sum();
        while hold.awaits_more(self.held.len(), bytes(self), host.now())
            && matches!(host.until(hold.until, self.look_at_next()).await, Ok(true))
        {}
    }

    pub fn pop(&mut self) -> Option<(Submission, Reply)> {
        self.held.pop_front().or_else(|| self.channel.try_recv().ok())
    }

    async fn look_at_next(&mut self) -> bool {
        self.channel.recv().await.map(|next| self.held.push_back(next)).is_some()
    }
}

pub(super) enum Content {
    Write(Write),
    /// The attempt starts a copy in the background. It counts as a change, though only its receipt is saved.
    Start(WriteOutcome),
    /// The attempt gets a 424, and only its receipt is saved.
    KeyRefused,
    /// The attempt changes nothing, and gets this answer unless the receipts say otherwise.
    Unchanged(Answer, Target),
}

impl Content {
    /// Whether its request asks for a customer's key.
    pub fn names_a_key(&self) -> bool {
        match self {
            Self::Write(write) => write.request.names_a_key(),
            Self::Unchanged(_, target) => *target == Target::Log { names_a_key: true },
            Self::Start(_) | Self::KeyRefused => false,
        }
    }
}

/// Where an attempt would have been saved, had it changed anything.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Target {
    Log { names_a_key: bool },
    Head,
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
pub(super) struct Ticket(Arc<Marks>);

#[derive(Default)]
struct Marks {
    is_taken: AtomicBool,
    changes_nothing: AtomicBool,
}

impl Ticket {
    pub fn take(&self) -> bool {
        !self.0.is_taken.swap(true, Ordering::SeqCst)
    }

    /// It changes nothing, so at most a receipt is left to be saved.
    pub fn note_unchanged(&self) {
        self.0.changes_nothing.store(true, Ordering::SeqCst);
    }

    pub fn changes_nothing(&self) -> bool {
        self.0.changes_nothing.load(Ordering::SeqCst)
    }
}
