//! Reads a request's body, within limits on its size, its pace and the node's memory.

use std::time::Duration;

use bytes::Bytes;
use freshet_model::Error;
use http::StatusCode;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::{Instant, timeout, timeout_at};

use crate::limits::BodyMemory;
use crate::reply::Reply;

/// A body may take this long, plus the time that it has earned at the slowest pace.
const GRACE: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_SECOND: u64 = 64 << 10;
/// However much time it has earned, a body may not stall for longer.
const MAX_STALL: Duration = Duration::from_secs(30);
const GROWTH: usize = 32;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn read(body: &mut Incoming, memory: &mut BodyMemory) -> Result<Bytes, Reply> {
    let announced_bytes = body.size_hint().lower();
    memory.check_size(announced_bytes)?;
    let began = Instant::now();
    let mut whole = Vec::new();
    while !body.is_end_stream() {
        let earned = Duration::from_secs(whole.len() as u64 / SLOWEST_BYTES_PER_SECOND);
        let deadline = (began + GRACE + earned).min(Instant::now() + MAX_STALL);
        let Ok(frame) = timeout_at(deadline, body.frame()).await else {
            return Err(Reply::refusal(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"));
        };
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

/// Throws away the rest of a refused body. Most clients send all of it before they read, and
/// would see a reset connection instead of the refusal.
pub(super) fn discard(mut body: Incoming) {
    if !body.is_end_stream() {
        let drain = async move { while let Some(Ok(_)) = body.frame().await {} };
        tokio::spawn(timeout(DISCARD_TIMEOUT, drain));
    }
}
