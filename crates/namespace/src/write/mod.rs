//! The write path: batches are submitted, sequenced into entries, and committed in slot order.
//!
//! A write is acknowledged only once its entry, and every entry before it, is in the bucket and in
//! the snapshot. A refusal means that the write was never sequenced.

mod commit;
mod duplicates;
mod group_commit;
mod identity;
mod replace;
mod resends;
mod resolve;
mod writer;

use std::sync::Arc;

use freshet_model::Error;
use tokio::sync::mpsc;

pub use crate::backlog::{Backlog, backlog_bytes};
pub use group_commit::Sequencer;
pub use identity::{Identity, NumberedAttempt};
pub use replace::Replacement;
pub use resends::{InheritedReceipts, LastResend, store_receipts};
pub use writer::Submission;

use crate::tenure::Namespace;

/// Batches that may wait for their turn: two seconds' worth at the reference load.
pub const MAX_WAITING_BATCHES: usize = 8192;

/// Log PUTs in flight. At the default commit interval this rides out a PUT that takes a second.
const MAX_ENTRIES_IN_FLIGHT: usize = 24;

/// Sequences and commits until either fails. Clients hanging up cannot cancel it.
pub async fn run(namespace: Arc<Namespace>, submissions: mpsc::Receiver<Submission>) -> Error {
    let (sender, receiver) = mpsc::channel(MAX_ENTRIES_IN_FLIGHT);
    tokio::select! {
        biased;
        Err(error) = commit::run(&namespace, receiver) => error,
        Err(error) = group_commit::run(&namespace, submissions, sender) => error,
    }
}
