//! Looks far beyond the end of the log for entries that show it to go on, as a new owner does.
//!
//! A probe notices a lost entry by the floor, unless that has gone back too. Later entries are then the only
//! evidence. Looking for them takes 55 reads, so probes share each look. But a look serves only the probes
//! that began before it, since an earlier one would miss entries that were written and lost in between.

use std::sync::Arc;
use std::time::Duration;

use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::log::{LOOKAHEAD_SLOTS, peek_onward};
use freshet_storage::position::Position;
use tokio::sync::Mutex as AsyncMutex;

use super::knowledge::Knowledge;
use super::rounds::{Outcome, Pace, Rounds};

/// Four looks a second at most, so that followers leave the store's limit on requests to the writes.
const PACE: Pace = Pace { spacing: Duration::from_millis(250), max_in_flight: 4, is_strict: true };

/// One follower's looks.
pub(super) struct Lookahead {
    knowledge: Arc<Knowledge>,
    looks: Arc<Rounds<Position>>,
    /// The slot of the last large entry that was downloaded, and what that confirms.
    /// It is locked during a download, so that only one is in memory.
    downloaded: AsyncMutex<Option<(Position, Position)>>,
}

impl Lookahead {
    pub fn new(knowledge: Arc<Knowledge>) -> Self {
        let looks = Rounds::new(knowledge.replica.context().host.clone());
        Self { knowledge, looks, downloaded: AsyncMutex::default() }
    }

    /// How far the log has been filled, by a look that begins after this call.
    pub fn join(&self) -> Outcome<Position> {
        self.looks.join()
    }

    /// Makes the looks, for ever. `start` says how far the log is known to go, and about how many entries follow.
    pub async fn run(&self, start: impl Fn() -> Result<(Position, usize), Error>) {
        let look = || async {
            let (from, expected) = start()?;
            // A probe that began earlier may know less, and nothing before `from` is looked at.
            Ok(self.find_evidence(from, expected).await?.map_or(from, |filled| filled.max(from)))
        };
        self.looks.run(PACE, look).await;
    }

    /// How far the records beyond the first empty slot show the log to have been filled, if there are any.
    async fn find_evidence(
        &self,
        from: Position,
        expected: usize,
    ) -> Result<Option<Position>, Error> {
        metrics::counter!("freshet_follower_lookaheads_total").increment(1);
        let knowledge = &self.knowledge;
        let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
        let mut log = peek_onward(&context.bucket, name, from, expected, LOOKAHEAD_SLOTS).await?;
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
