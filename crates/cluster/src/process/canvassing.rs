//! Sends the rounds of the [canvass](crate::freshness::canvass).

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::calls::ask;
use super::messages::{Reply, Request};
use super::state::Shared;
use crate::freshness::canvass::{OVERDUE, Round};

/// It waits for every answer, since one that comes after the majority may tell of our eviction.
pub(super) async fn send(shared: Arc<Shared>, mut round: Round) {
    metrics::counter!("freshet_canvasses_total").increment(1);
    let (view, asker) = (shared.view.load_full(), round.asker);
    let request = Request::Canvass { asker, seen: view.roster.version };
    let others = view.roster.members.iter().map(|it| it.incarnation).filter(|it| *it != asker);
    let mut replies =
        FuturesUnordered::from_iter(others.map(|peer| ask(&shared, peer, &request, OVERDUE)));
    while let Some(reply) = replies.next().await {
        let Some(Reply::Canvassed(answer)) = reply else { continue };
        let (mut state, now) = shared.lock();
        if state.freshness.on_canvass_answer(&mut round, answer, now) {
            shared.roll_call_wanted.notify_one();
        }
    }
}
