//! Reads a request's body, within limits on its size, its pace and the node's memory.

use std::time::Duration;

use bytes::Bytes;
use freshet_host::apart;
use freshet_model::Error;
use http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::time::{Instant, timeout, timeout_at};

use super::http::Http;
use crate::limits::BodyMemory;
use crate::reply::Reply;

/// A body may take this long, plus the time that it has earned at the slowest pace.
pub(super) const GRACE: Duration = Duration::from_secs(15);
pub(super) const SLOWEST_BYTES_PER_SECOND: u64 = 64 << 10;
/// However much time it has earned, a body may not stall for longer.
const MAX_STALL: Duration = Duration::from_secs(30);
/// A change must have arrived this long after it can have been sent. It is then judged within the
/// five minutes for which the receipt of a resend that overtook it lasts.
const MAX_CHANGE_TIME: Duration = Duration::from_secs(240);
const GROWTH: usize = 32;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);
/// For a connection beyond its key's share, which meanwhile takes the place of another key's.
const BRIEF_DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// The body of the request in hand. If that is a change, it may have been on its way for `elapsed` already.
pub(super) async fn receive(
    http: &mut Http,
    memory: &mut BodyMemory,
    elapsed: Option<Duration>,
) -> Result<Bytes, Reply> {
    if elapsed.is_none_or(|it| it <= MAX_CHANGE_TIME)
        && let Some(body) = http.arrived_body()
    {
        memory.grow_to(body.len())?;
        return Ok(body);
    }
    match elapsed {
        Some(elapsed) => apart(|| read_change(http, memory, elapsed)).await,
        None => apart(|| read(http, memory)).await,
    }
}

async fn read_change(
    body: &mut (impl Body<Data = Bytes> + Unpin),
    memory: &mut BodyMemory,
    elapsed: Duration,
) -> Result<Bytes, Reply> {
    let left = MAX_CHANGE_TIME.checked_sub(elapsed).ok_or_else(too_slow)?;
    timeout(left, read(body, memory)).await.map_err(|_| too_slow())?
}

fn too_slow() -> Reply {
    Reply::refusal(StatusCode::REQUEST_TIMEOUT, "the body came too slowly")
}

async fn read(
    body: &mut (impl Body<Data = Bytes> + Unpin),
    memory: &mut BodyMemory,
) -> Result<Bytes, Reply> {
    let announced_bytes = body.size_hint().lower();
    memory.check_size(announced_bytes)?;
    let began = Instant::now();
    let mut whole = Vec::new();
    while !body.is_end_stream() {
        let earned = Duration::from_secs(whole.len() as u64 / SLOWEST_BYTES_PER_SECOND);
        let deadline = (began + GRACE + earned).min(Instant::now() + MAX_STALL);
        let frame = timeout_at(deadline, body.frame()).await.map_err(|_| too_slow())?;
        let Some(frame) = frame else { break };
        let frame = frame.map_err(|_| Error::Invalid("the request body is incomplete".into()))?;
        let Ok(part) = frame.into_data() else { continue };
        memory.grow_to(whole.len() + part.len())?;
        if whole.is_empty() && body.is_end_stream() {
            return Ok(part);
        }
        if whole.capacity() < whole.len() + part.len() {
            // Growing copies all that has come, and holds up a network thread. So grow seldom, but
            // never far beyond what has arrived.
            let capacity = (announced_bytes as usize).min((whole.len() + part.len()) * GROWTH);
            whole.reserve(capacity.saturating_sub(whole.len()));
        }
        whole.extend_from_slice(&part);
    }
    Ok(whole.into())
}

/// Throws away the rest of a refused body, and says whether its end came in time. Most clients send all of it
/// before they read, and would see a reset connection instead of the refusal.
pub(super) async fn discard(http: &mut Http, is_over_limit: bool) -> bool {
    let limit = if is_over_limit { BRIEF_DISCARD_TIMEOUT } else { DISCARD_TIMEOUT };
    matches!(timeout(limit, http.discard_body()).await, Ok(Ok(())))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use freshet_governor::{Governor, Tenant};
    use futures::{StreamExt, stream};
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;
    use crate::limits::Limits;

    /// The status that refuses a change whose body comes at a sufficient pace for `seconds`.
    async fn refusal(waited_seconds: u64, seconds: u64) -> Option<u16> {
        let parts = stream::iter(0..seconds).then(async |_| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(Frame::data(Bytes::from(vec![b' '; 80 << 10])))
        });
        let governor = Governor::new(1 << 30, 1 << 30);
        let mut memory = BodyMemory::new(&governor, Limits::default(), Tenant::NOBODY);
        let (mut body, waited) =
            (StreamBody::new(Box::pin(parts)), Duration::from_secs(waited_seconds));
        read_change(&mut body, &mut memory, waited).await.err().map(|reply| reply.status)
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_that_could_outlast_the_receipt_of_its_resend_is_refused() {
        assert_eq!(refusal(0, 235).await, None);
        assert_eq!(refusal(0, 245).await, Some(408));
        assert_eq!(refusal(100, 145).await, Some(408));
        assert_eq!(refusal(245, 0).await, Some(408));
    }
}
