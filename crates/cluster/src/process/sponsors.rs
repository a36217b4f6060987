//! Sends and answers the calls between nodes and their sponsors. [`crate::freshness`] decides them all.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Task, vital};
use futures::future::{Fuse, FusedFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::calls::spawn_near_links;
use super::state::Shared;
use super::{marks, roster_floor};
use crate::freshness::SponsorCall;
use crate::{Evidence, Incarnation, Unfenced};

const CALL_LIMIT: Duration = Duration::from_secs(1);
/// How often a late sponsor is looked for, if no new request prompts that. Waiting requests have no
/// timers of their own, and look at the time as often.
const TICK: Duration = Duration::from_millis(10);
/// Between looks for evidence, and at whether better sponsors are due.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(250);
/// How long a process that is stopping waits to be replaced as a sponsor.
const REPLACEMENT_LIMIT: Duration = Duration::from_secs(3);

/// Starts the task that makes this node's roll calls.
pub(super) fn start_calling(shared: &Arc<Shared>) -> Task<()> {
    spawn_near_links(shared, vital::task("roll calls", keep_calling(shared.clone())))
}

async fn keep_calling(shared: Arc<Shared>) {
    let sent = metrics::counter!("freshet_sponsor_calls_total");
    let (mut calls, mut tick) = (FuturesUnordered::new(), pin!(Fuse::terminated()));
    let mut hold = pin!(Fuse::terminated());
    loop {
        let (is_calling, held_until) = {
            let (mut state, now) = shared.lock();
            while let Some(call) = state.freshness.next_call(now) {
                sent.increment(1);
                calls.push(send(&shared, call));
            }
            (state.freshness.is_calling(now), state.freshness.held_until(now))
        };
        if let Some(end) = held_until.filter(|_| hold.is_terminated()) {
            hold.set(shared.host.sleep_until(end).fuse());
        }
        if is_calling && tick.is_terminated() {
            tick.set(shared.host.sleep(TICK).fuse());
        }
        tokio::select! {
            biased;
            () = &mut tick, if !tick.is_terminated() => shared.roll_called.notify_waiters(),
            () = &mut hold, if !hold.is_terminated() => {}
            Some(()) = calls.next() => {}
            () = shared.roll_call_wanted.notified() => {}
        }
    }
}

async fn send(shared: &Shared, call: SponsorCall) {
    let is_yes = marks::call(shared, call.node, call.sponsor, CALL_LIMIT).await;
    let (mut state, now) = shared.lock();
    if state.freshness.on_reply(call, is_yes, now) {
        drop(state);
        shared.roll_called.notify_waiters();
        shared.answered.notify_waiters();
    }
}

/// See [`crate::Cluster::fence`].
pub(super) async fn fence(shared: &Shared, node: Incarnation) -> Result<(), Unfenced> {
    let words_wanted = || {
        let (state, _) = shared.lock();
        state.freshness.fencing.words_wanted(&shared.view.load().roster, node)
    };
    let collect_word = |sponsor| marks::collect_word(shared, node, sponsor, CALL_LIMIT);
    let mut calls =
        FuturesUnordered::from_iter(words_wanted().into_iter().flatten().map(collect_word));
    let mut views = shared.views.subscribe();
    while words_wanted().is_some() {
        if calls.is_empty() {
            let name = shared.view.load().roster.former_member(node).map(|it| it.name.clone());
            let (state, now) = shared.lock();
            let is_overdue =
                !state.membership.presumes_death() && state.freshness.fencing.is_overdue(node, now);
            return Err(Unfenced { name: name.unwrap_or_default(), is_overdue });
        }
        tokio::select! {
            biased;
            _ = calls.next() => {}
            _ = views.changed() => {}
        }
    }
    Ok(())
}

/// Gives the nodes that rely on this process a moment to do without it.
pub(super) async fn await_replacement(shared: &Shared) {
    let limit = shared.host.now() + REPLACEMENT_LIMIT;
    let is_needed = || {
        let (state, now) = shared.lock();
        now < limit && state.freshness.is_briefly_needed(&shared.view.load(), now)
    };
    while is_needed() {
        shared.host.sleep(UPKEEP_INTERVAL).await;
    }
}

/// Has new sponsors counted, better ones chosen, and `evidence` recorded.
pub(super) async fn keep_up(shared: Arc<Shared>, evidence: Option<Arc<dyn Evidence>>) {
    let reasons_to_propose = || {
        let (state, now) = shared.lock();
        state.freshness.reasons_to_propose(now)
    };
    let (mut views, mut reasons) = (shared.views.subscribe(), reasons_to_propose());
    loop {
        views.mark_unchanged();
        if let Some(evidence) = &evidence {
            look_for_evidence(&shared, &**evidence).await;
        }
        let awaited = shared.lock().0.freshness.awaited_floor();
        if let Some(version) = awaited
            && roster_floor::raise(&shared, version).await.is_ok()
        {
            shared.lock().0.freshness.on_floor(version);
            shared.roll_call_wanted.notify_one();
        }
        if std::mem::replace(&mut reasons, reasons_to_propose()) != reasons {
            shared.write_wanted.notify_one();
        }
        let counted = shared.lock().0.freshness.sponsors();
        metrics::gauge!("freshet_sponsors").set(counted as f64);
        metrics::gauge!("freshet_bucket_outage").set(u8::from(shared.is_in_outage()));
        let unfenced = shared.view.load().roster.unfenced().count();
        metrics::gauge!("freshet_unfenced_nodes").set(unfenced as f64);
        let _ = shared.host.timeout(UPKEEP_INTERVAL, views.changed()).await;
    }
}

async fn look_for_evidence(shared: &Shared, evidence: &dyn Evidence) {
    let roster = &shared.view.load_full().roster;
    let wanted = {
        let (state, now) = shared.lock();
        state.freshness.fencing.evidence_wanted(roster, now)
    };
    let ended = Vec::from_iter(wanted.into_iter().filter(|(_, it)| evidence.has_ended(it)));
    // Evidence can make the word of a live sponsor needless, but only that brings its marks.
    let nodes = BTreeSet::from_iter(ended.iter().map(|(node, _)| *node));
    let words = join_all(nodes.into_iter().map(|node| fence(shared, node)));
    let _ = shared.host.timeout(UPKEEP_INTERVAL, words).await;
    for (node, missing) in ended {
        tracing::info!(process = missing.member.name, "an evicted process is known to have ended");
        shared.lock().0.freshness.fencing.on_evidence(roster, node, missing.member.incarnation);
        shared.write_wanted.notify_one();
    }
}
