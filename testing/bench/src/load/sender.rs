//! One attempt at a request: its wait for a connection, and what became of it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout_at;

use super::observations::{Outcome, Record};
use super::{MAX_IN_FLIGHT, Shared};
use crate::check::ledger::Window;
use crate::client::http::{Failure, Pool, Reply};
use crate::clock::{self, Micros, SECOND};

/// A request not answered this long after it was sent is abandoned. Were it counted from the time it
/// was due, a queue in the generator would send only requests about to expire, and never clear.
/// It is longer than a node's own deadlines, so that a refusal is seen as one.
const TIMEOUT: Micros = 30 * SECOND;
/// A request that finds too many in flight for this long is not sent.
const LONGEST_WAIT_TO_SEND: Micros = 5 * SECOND;
/// A description of a miss quotes this much of the reply.
const QUOTED_BYTES: usize = 160;
/// The SDKs' first back-off, which they use when no reply names another.
const RESEND_LOST_AFTER: Duration = Duration::from_millis(250);

/// One thread's connections.
pub(super) struct Sender {
    shared: Arc<Shared>,
    pool: Pool,
}

/// Why a request was not answered.
pub(super) struct Miss {
    pub outcome: Outcome,
    pub description: String,
    pub had_no_effect: bool,
    pub is_not_found: bool,
    /// When an SDK would send it again.
    pub retry_after: Option<Duration>,
}

impl Sender {
    pub fn new(shared: Arc<Shared>) -> Self {
        let pool = Pool::new(MAX_IN_FLIGHT / 2 / shared.threads / shared.target.nodes.count());
        Self { shared, pool }
    }

    /// Sends `request` to `node`, and waits for the body of a 200.
    pub async fn send(
        &self,
        attempt: &Record,
        node: SocketAddr,
        request: &[u8],
    ) -> (Window, Result<Vec<u8>, Miss>) {
        let Shared { in_flight, connections, .. } = &*self.shared;
        let turns = &in_flight[attempt.namespace as usize][usize::from(attempt.is_write())];
        let mut sent = clock::now();
        let exchange = async {
            let _room =
                wait_for_room(turns, connections, attempt.due + LONGEST_WAIT_TO_SEND).await?;
            sent = clock::now();
            match timeout_at(clock::instant(sent + TIMEOUT), self.pool.send(node, request)).await {
                Ok(Ok(reply)) if reply.status == 200 => Ok(reply.body),
                Ok(Ok(reply)) => Err(Miss::of_reply(reply)),
                Ok(Err(failure)) => Err(Miss::of_failure(failure)),
                Err(_) => Err(Miss::new(Outcome::TimedOut, "timed out")),
            }
        };
        let reply = exchange.await;
        (Window { sent, answered: clock::now() }, reply)
    }
}

/// Takes one of a namespace's turns and one of the connections, unless the deadline comes first.
async fn wait_for_room<'a>(
    turns: &'a Semaphore,
    connections: &'a Semaphore,
    deadline: Micros,
) -> Result<[Option<SemaphorePermit<'a>>; 2], Miss> {
    let room = async { [turns.acquire().await.ok(), connections.acquire().await.ok()] };
    timeout_at(clock::instant(deadline), room)
        .await
        .map_err(|_| Miss::without_effect(Outcome::NotSent, "not sent: too many in flight"))
}

impl Miss {
    pub fn new(outcome: Outcome, description: impl ToString) -> Self {
        let description = description.to_string();
        Self { outcome, description, had_no_effect: false, is_not_found: false, retry_after: None }
    }

    fn without_effect(outcome: Outcome, description: impl ToString) -> Self {
        Self { had_no_effect: true, ..Self::new(outcome, description) }
    }

    fn of_reply(Reply { status, body, retry_after, .. }: Reply) -> Self {
        let outcome = match status {
            429 => Outcome::Refused,
            503 => Outcome::Unavailable,
            _ => Outcome::Failed,
        };
        // Without its numbers, one cause has one description.
        let mut quoted =
            String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]).into_owned();
        quoted.retain(|character| !character.is_ascii_digit());
        let had_no_effect = (400..500).contains(&status);
        let description = format!("{status} {quoted}");
        Self { outcome, description, had_no_effect, is_not_found: status == 404, retry_after }
    }

    fn of_failure(failure: Failure) -> Self {
        let miss = match failure {
            Failure::NotSent(error) => Self::without_effect(Outcome::Failed, error),
            Failure::Lost(error) => Self::new(Outcome::Failed, error),
        };
        Self { retry_after: Some(RESEND_LOST_AFTER), ..miss }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_finds_no_room_is_not_sent_rather_than_timed_out() {
        let (free, full) = (Semaphore::new(1), Semaphore::new(0));
        for (turns, connections) in [(&free, &full), (&full, &free)] {
            let miss = wait_for_room(turns, connections, clock::now()).await.unwrap_err();
            assert_eq!((miss.outcome, miss.had_no_effect), (Outcome::NotSent, true));
        }
    }
}
