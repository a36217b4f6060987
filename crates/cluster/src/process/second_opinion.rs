//! Asks peers whether we have been evicted, when the roster that says otherwise may be a copy, or may have been put back.
//!
//! After a [blind spot](crate::Cluster::blind_spots), or a sponsor's no, a read of the roster is a proof only once a few
//! peers have been asked. It is none while one of them knows of our eviction and no other backs us. It may be that peer
//! which is on a copy, so this only refuses requests, and stops no process. Peers that are silent may be dead, and refuse nothing.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::calls::ask;
use super::messages::{Reply, Request};
use super::reader::report;
use super::state::{Shared, State};
use crate::freshness::are_one_process;
use crate::freshness::canvass::Answer;
use crate::{Incarnation, NoProof};

const PEERS_ASKED: usize = 3;
/// The first peer that backs us ends the wait.
const ANSWER_LIMIT: Duration = Duration::from_millis(300);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

fn count(state: &State) -> u64 {
    state.freshness.blind_spots() + state.doubts.refusals
}

/// Call it once a read of the roster has shown `me`. All who wait share one question.
pub(super) async fn confirm(shared: &Shared, me: Incarnation) -> Result<(), NoProof> {
    let (wanted, arrived) = {
        let (state, now) = shared.lock();
        if state.doubts.dispelled >= count(&state) {
            return Ok(());
        }
        (count(&state), now)
    };
    let _turn = shared.asking_peers.lock().await;
    let before = {
        let (state, _) = shared.lock();
        if state.doubts.dispelled >= wanted {
            return Ok(());
        } else if state.doubts.denied_at.is_some_and(|then| then > arrived) {
            return Err(NoProof::TimedOut);
        }
        count(&state)
    };
    let is_denied = Box::pin(is_denied(shared, me)).await;
    let (mut state, now) = shared.lock();
    if !is_denied {
        (state.doubts.dispelled, state.doubts.denied_at) = (before, None);
        return Ok(());
    }
    // A denial may only be news that our next read will bring too.
    let earlier = state.doubts.denied_at.replace(now);
    let is_contradicted = earlier.is_some() && state.freshness.last_shown(me) > earlier;
    let is_due = state.doubts.reported_at.is_none_or(|then| now >= then + REPORT_INTERVAL);
    if is_contradicted && is_due {
        state.doubts.reported_at = Some(now);
        drop(state);
        report(
            "it lists this process, which its peers know to be evicted: one side is on a copy of the bucket",
        );
    }
    Err(NoProof::TimedOut)
}

async fn is_denied(shared: &Shared, me: Incarnation) -> bool {
    let view = shared.view.load_full();
    let Some(own) = view.member(me) else { return false };
    // Members are in the order of their joining, and the oldest are the likeliest to be there still.
    let peers = view.roster.members.iter().filter(|it| !are_one_process(it, own)).take(PEERS_ASKED);
    let request = Request::Canvass { asker: me, seen: view.roster.version };
    let mut replies = FuturesUnordered::from_iter(
        peers.map(|it| ask(shared, it.incarnation, &request, ANSWER_LIMIT)),
    );
    let mut is_denied = false;
    while let Some(reply) = replies.next().await {
        match reply {
            Some(Reply::Canvassed(Answer::Backs(_))) => return false,
            Some(Reply::Canvassed(Answer::KnowsOfEviction)) => is_denied = true,
            _ => {}
        }
    }
    is_denied
}
