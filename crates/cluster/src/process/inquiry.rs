//! Asks a few members to vouch for our store, by finding both a new [`challenge`] and their own pulse there.

use std::time::Duration;

use futures::future::join_all;

use super::challenge::{self, Verdict};
use super::messages::Request;
use super::state::Shared;
use crate::Member;

/// How many peers are asked, and how long they have to answer.
const MAX_ASKED: usize = 3;
const ANSWER_LIMIT: Duration = Duration::from_secs(2);

/// What some members say of our store, when they are asked `question`. Those who cannot tell are left out.
pub(super) async fn ask_peers(shared: &Shared, question: fn(u64) -> Request) -> Vec<Verdict> {
    let (view, token) = (shared.view.load_full(), shared.host.random());
    let others = view.roster.members.iter().filter(|it| Some(it.incarnation) != view.me);
    let mut peers = Vec::from_iter(others);
    let first = token as usize % peers.len().max(1);
    peers.rotate_left(first);
    peers.truncate(MAX_ASKED);
    if peers.is_empty() || challenge::write(&shared.bucket, token).await.is_err() {
        return Vec::new();
    }
    let ask = async |peer: &Member| {
        let request = question(token);
        let call = challenge::send(&*shared.transport, peer, &view.roster.secret, &request);
        let verdict = shared.host.timeout(ANSWER_LIMIT, call).await.ok()?.ok()?;
        // A member that never shared our store says nothing by not sharing it now.
        let is_confirmed = shared.lock().0.confirmed.contains(&peer.incarnation);
        (is_confirmed || matches!(verdict, Verdict::SameStore { .. })).then_some(verdict)
    };
    let verdicts = join_all(peers.into_iter().map(ask)).await;
    let bucket = shared.bucket.clone();
    shared.host.detach(async move { challenge::delete(&bucket, token).await });
    verdicts.into_iter().flatten().collect()
}
