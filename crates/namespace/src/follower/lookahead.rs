//! Looks far beyond the end of the log for entries that show it to go on.
//!
//! A probe notices a lost entry by the floor, unless that has gone back too. Later entries are then the only
//! evidence. Looking for them takes 29 reads, and 26 more after a takeover. But each probe makes its own look: an earlier one would miss
//! entries that were written and lost since.

use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::position::{Epoch, Position};
use tokio::sync::Mutex;

use super::knowledge::Knowledge;

/// One follower's looks.
#[derive(Default)]
pub(super) struct Lookahead {
    /// The slot of the last large entry that was downloaded, and what that confirms.
    /// It is locked during a download, so that only one is in memory.
    downloaded: Mutex<Option<(Position, Position)>>,
}

impl Lookahead {
    /// How far the records beyond the first empty slot show the log to have been filled, if there are any.
    /// It looks from `from`, after which there are about `expected` entries, and up to the head's `last_epoch`.
    pub async fn look(
        &self,
        knowledge: &Knowledge,
        from: Position,
        expected: usize,
        last_epoch: Epoch,
    ) -> Result<Option<Position>, Error> {
        metrics::counter!("freshet_follower_lookaheads_total").increment(1);
        let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
        let mut log = knowledge.peek(from, expected, Some(last_epoch)).await?;
        if log.is_cut_short() {
            return Ok(Some(log.end));
        }
        let large = log.last_large_beyond();
        let filled = log.take_evidence(&context.host, name).await?;
        let Some(slot) = large else { return Ok(filled) };
        // The feed that brought an entry has also said how far its owner had applied the log.
        if knowledge.waiting.borrow().contains_key(&slot) {
            return Ok(filled.max(knowledge.heard.borrow().applied.map(|applied| applied.end)));
        }
        let mut downloaded = self.downloaded.lock().await;
        if downloaded.is_none_or(|(last, _)| last != slot) {
            let record = knowledge.download(slot).await?;
            let record =
                record.ok_or_else(|| unavailable("an entry has gone since it was seen"))?;
            *downloaded = Some((slot, record.confirms()));
        }
        Ok(filled.max(downloaded.map(|(_, confirms)| confirms)))
    }
}
