//! The ways in which the steward sends a call, and the duplicates that each leaves in the network.

use std::time::Duration;

use bytes::Bytes;
use http::Request;
use serde_json::Value;
use tokio::time::sleep;

use crate::client::connection::{Socket, exchange};
use crate::client::sdk::{Sdk, fetch_of};
use crate::client::{Attempt, CALM_PATIENCE, Client, RESEND_LIMIT};
use crate::wire::Call;
use crate::world::ms;

const MAX_CALLS: usize = 20;

pub(super) type Reply = (u16, Value);

/// An attempt at a call that has been answered. It must have no effect.
#[derive(Clone)]
pub(super) struct Duplicate {
    request: Request<Bytes>,
    pub sent: Duration,
}

impl Duplicate {
    /// Only a closed connection gives away one that has no header.
    pub async fn deliver(self, client: &Client) {
        let is_closed = self.request.headers().is_empty();
        send(client, self.request, if is_closed { Socket::Closed } else { Socket::Open }).await;
    }
}

async fn send(client: &Client, request: Request<Bytes>, socket: Socket) -> Attempt<Reply> {
    let (node, sent) = (client.any_node(), (request.clone(), socket));
    let attempt = exchange(client.fleet.clone(), node, sent, CALM_PATIENCE).await;
    tracing::debug!(node, ?request, ?attempt, "steward");
    attempt
}

/// Sends the attempts that `make` gives for each count. `None` if the outcome stays unknown, as it does after the
/// first attempt in doubt unless `may_resend`.
pub(super) async fn insist(
    client: &Client,
    may_resend: bool,
    make: impl Fn(u64) -> Request<Bytes>,
) -> Option<Reply> {
    let (world, mut count) = (&client.fleet.world, 0);
    let give_up = world.now() + RESEND_LIMIT / 2;
    while world.now() < give_up {
        match send(client, make(count), Socket::Open).await {
            // Its key is spent.
            Attempt::Answered((424, reply))
                if count == 0 && reply.to_string().contains("that answer stands") =>
            {
                return Some((424, reply));
            }
            Attempt::Answered((424, _)) | Attempt::Refused(0 | 429 | 503) => {}
            Attempt::Answered(reply) => return Some(reply),
            Attempt::Unknown if may_resend => count += 1,
            Attempt::Unknown | Attempt::Refused(_) => break,
        }
        sleep(world.dice.span(ms(3_000))).await;
    }
    None
}

/// Makes a call as one of the kinds of client would, and makes it anew after a 424 that stands.
/// A namespace that `may_lack_receipts` refuses every client's key, so few calls to it have one.
pub(super) async fn make(
    client: &Client,
    call: &Call,
    may_lack_receipts: bool,
) -> Option<(Reply, Vec<Duplicate>)> {
    let mut all = Vec::new();
    for _ in 0..MAX_CALLS {
        let (reply, duplicates) =
            make_once(client, call, if may_lack_receipts { 3 } else { 5 }).await?;
        all.extend(duplicates);
        if reply.0 != 424 {
            return Some((reply, all));
        }
    }
    None
}

async fn make_once(
    client: &Client,
    call: &Call,
    last_kind: u64,
) -> Option<(Reply, Vec<Duplicate>)> {
    let (key, sent) = (client.unique(), client.fleet.world.now());
    let counted = |count| Sdk::Counting.request(call, count);
    let (reply, duplicates) = match client.fleet.world.dice.within(0..=last_kind) {
        0 => {
            let plain = || call.clone().into_request(None);
            (insist(client, false, |_| plain()).await?, vec![plain()])
        }
        // Its first attempt is held up.
        1 => (insist(client, false, |_| counted(1)).await?, vec![counted(0)]),
        2 => {
            let first = || Sdk::Fetching.request(call, 0);
            match insist(client, false, |_| first()).await? {
                (202, location) => {
                    let fetch = |count| Sdk::Fetching.request(&fetch_of(&location), count);
                    (await_ending(client, fetch).await?, vec![first(), fetch(0), fetch(1)])
                }
                reply => (reply, Vec::new()),
            }
        }
        _ => {
            let keyed = |count| {
                let mut request = counted(count);
                request.headers_mut().insert("idempotency-key", key.into());
                request
            };
            (insist(client, true, keyed).await?, vec![keyed(0), keyed(9)])
        }
    };
    Some((reply, duplicates.into_iter().map(|request| Duplicate { request, sent }).collect()))
}

/// The result of an operation, which `poll` asks for.
pub(super) async fn await_ending(
    client: &Client,
    poll: impl Fn(u64) -> Request<Bytes>,
) -> Option<Reply> {
    let give_up = client.fleet.world.now() + RESEND_LIMIT / 2;
    while client.fleet.world.now() < give_up {
        let (status, mut reply) = insist(client, true, &poll).await?;
        if status != 200 {
            return Some((status, reply));
        }
        if reply["status"] == "finished" {
            return Some(match reply["result"]["error"]["status_code"].as_u64() {
                // Some node has yet to see that the key is back.
                Some(424 | 503) => return None,
                Some(status) => (status as u16, reply),
                None => (200, reply["result"]["success"].take()),
            });
        }
        sleep(ms(500)).await;
    }
    None
}
