//! Looks far beyond the end of the log for entries that show it to go on, as a new owner does.
//!
//! A probe notices a lost entry by the floor, unless that has gone back too. Later entries are then the only
//! evidence. Looking for them takes 55 reads, so probes share each look. What it finds is true for ever, so
//! an old look can only miss a loss: that of entries which were written after it began.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Instant, Task};
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::log::{LOOKAHEAD_SLOTS, peek_onward, read_record};
use freshet_storage::position::Position;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use super::knowledge::Knowledge;

/// A probe that begins this soon after the last needs no new look, since that one has just read the end.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// However closely probes follow each other, no look serves them for longer.
const MAX_AGE: Duration = Duration::from_secs(1);

/// How far the records beyond an empty slot show the log to have been filled, if there are any.
type Look = Shared<Task<Result<Option<Position>, Error>>>;

/// The slot of the last large entry that was downloaded, and what that confirms.
/// It is locked during a download, so that only one is in memory.
type Downloaded = AsyncMutex<Option<(Position, Position)>>;

struct Latest {
    look: Look,
    began: Instant,
    last_used: Instant,
}

impl Latest {
    fn is_too_old(&self, now: Instant) -> bool {
        let has_failed = matches!(self.look.peek(), Some(Err(_)));
        now - self.last_used >= MAX_PAUSE
            || now - self.began >= if has_failed { MAX_PAUSE } else { MAX_AGE }
    }
}

/// One follower's looks.
#[derive(Default)]
pub(super) struct Lookahead {
    latest: Mutex<Option<Latest>>,
    downloaded: Arc<Downloaded>,
}

impl Lookahead {
    /// A recent look, or else a new one from `from`, after which there are about `expected` entries.
    pub fn look(&self, knowledge: &Arc<Knowledge>, from: Position, expected: usize) -> Look {
        let (host, mut latest) = (&knowledge.replica.context().host, self.latest.lock());
        let now = host.now();
        latest.take_if(|latest| latest.is_too_old(now));
        let start = || {
            metrics::counter!("freshet_follower_lookaheads_total").increment(1);
            let look = look(knowledge.clone(), self.downloaded.clone(), from, expected);
            Latest { look: host.spawn(look).shared(), began: now, last_used: now }
        };
        let latest = latest.get_or_insert_with(start);
        latest.last_used = now;
        latest.look.clone()
    }
}

async fn look(
    knowledge: Arc<Knowledge>,
    downloaded: Arc<Downloaded>,
    from: Position,
    expected: usize,
) -> Result<Option<Position>, Error> {
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let mut log = peek_onward(&context.bucket, name, from, expected, LOOKAHEAD_SLOTS).await?;
    let large = log.last_large_beyond();
    let filled = log.take_evidence(&context.host, name).await?;
    let Some(slot) = large else { return Ok(filled) };
    // The feed that brought an entry has also said how far its owner had applied the log.
    if knowledge.waiting.borrow().contains_key(&slot) {
        return Ok(filled.max(knowledge.heard.borrow().applied.map(|applied| applied.end)));
    }
    let mut downloaded = downloaded.lock().await;
    if downloaded.is_none_or(|(last, _)| last != slot) {
        let record = read_record(&context.host, &context.bucket, name, slot).await?;
        let record = record.ok_or_else(|| unavailable("an entry has gone since it was seen"))?;
        *downloaded = Some((slot, record.confirms()));
    }
    Ok(filled.max(downloaded.map(|(_, confirms)| confirms)))
}
