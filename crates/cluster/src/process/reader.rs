//! Reads the roster on its [schedule](crate::freshness::schedule).
//!
//! The roster grows with the cluster, and every member reads it. So while a large one is quiet, a read
//! asks only for its first byte. That brings the tag, which shows whether it has changed.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Object, Tag, Unreachable};
use freshet_host::Instant;

use super::roster_floor;
use super::state::{Shared, Trust};
use crate::{ROSTER_KEY, Roster};

/// These reads wait for no turn. Hurried ones would take all that a store which throttles has to give.
const THROTTLED_SPACING: Duration = Duration::from_millis(200);
/// A roster of so few is hardly longer than a reply's headers.
const MAX_MEMBERS_READ_WHOLE: usize = 8;
/// Changes come in bursts, and one that is found by the tag takes a second round trip.
const QUIET_AFTER: Duration = Duration::from_secs(5);

pub(super) async fn run(shared: Arc<Shared>) {
    loop {
        let due = {
            let (mut state, now) = shared.lock();
            if now >= state.freshness.schedule.next_read() {
                let has_sponsors = state.freshness.has_quorum_of_sponsors();
                let needs_floor = state.freshness.schedule.on_send(has_sponsors, now);
                shared.host.detach(renew(shared.clone(), now, needs_floor));
            }
            state.freshness.schedule.next_read()
        };
        if shared.bucket.is_throttled() {
            shared.host.sleep(THROTTLED_SPACING).await;
        }
        let _ = shared.host.until(due, shared.reader_wanted.notified()).await;
    }
}

/// Renews the proof, and its [clearance](roster_floor).
async fn renew(shared: Arc<Shared>, sent: Instant, needs_floor: bool) {
    if needs_floor {
        let (is_sound, lacks_floor) =
            futures::join!(read(&shared), roster_floor::clear(&shared, sent));
        // A process from before an adoption must leave the new cluster's floor alone.
        if is_sound && matches!(lacks_floor, Ok(true)) {
            roster_floor::replace(&shared).await;
        }
    } else {
        read(&shared).await;
    }
}

/// One read, which says whether it was taken in. A roster that is missing, damaged or not a successor of ours proves nothing.
pub(super) async fn read(shared: &Shared) -> bool {
    let (known, known_tag, heard_of, expected, trust, sent) = {
        let (state, now) = shared.lock();
        (
            shared.view.load_full(),
            state.tag.clone(),
            state.heard_of,
            state.expected,
            state.trust,
            now,
        )
    };
    if trust == Trust::Lost {
        report("the endpoint has come to lead to a copy of the bucket: mend that, and restart");
        return false;
    }
    let is_quiet = known.roster.members.len() > MAX_MEMBERS_READ_WHOLE
        && heard_of.max(expected) <= known.roster.version
        && sent >= known.seen + QUIET_AFTER;
    let object = match fetch(shared, is_quiet.then_some(&known_tag)).await {
        Ok(Some(object)) => object,
        Ok(None) => return distrust(shared, "it is missing"),
        Err(error) => {
            tracing::debug!(%error, "could not read the roster");
            return false;
        }
    };
    let roster = if object.tag == known_tag {
        Cow::Borrowed(&known.roster)
    } else {
        match Roster::decode(&object.body) {
            Ok(roster) => Cow::Owned(roster),
            Err(error) => return distrust(shared, &error.to_string()),
        }
    };
    if roster.secret.0 != known.roster.secret.0 {
        return distrust(shared, "it was replaced");
    }
    if roster.version <= known.roster.version && roster.nonce != known.roster.nonce {
        return distrust(shared, "it went backwards");
    }
    if roster.version < heard_of {
        return distrust(
            shared,
            "its floor or a successor has seen a newer one: see `freshet adopt --force`",
        );
    }
    if roster.version < expected {
        // Or else that head is wrong, or that peer runs on a copy, and neither may stop a sound node.
        let (mut state, _) = shared.lock();
        state.expected = roster.version;
        state.freshness.on_blind_spot();
        drop(state);
        report("a peer or a head knows of a newer one: see `freshet adopt --force`");
    }
    shared.take_in(sent, &roster, object.tag);
    true
}

/// The whole roster, or only its first byte if it has the `likely` tag.
async fn fetch(shared: &Shared, likely: Option<&Tag>) -> Result<Option<Object>, Unreachable> {
    if let Some(likely) = likely {
        let start = shared.bucket.get_range_once(ROSTER_KEY, Some(0..1)).await?;
        if start.as_ref().is_none_or(|it| it.tag == *likely) {
            return Ok(start);
        }
    }
    shared.bucket.get_once(ROSTER_KEY).await
}

/// Gives `false`, as the outcome of a read.
fn distrust(shared: &Shared, reason: &str) -> bool {
    let (mut state, _) = shared.lock();
    if state.trust == Trust::Sound {
        state.trust = Trust::InDoubt;
    }
    // It may rest on an earlier read of this same roster.
    state.freshness.on_doubt();
    drop(state);
    report(reason);
    false
}

pub(super) fn report(reason: &str) {
    metrics::counter!("freshet_roster_distrusted_total").increment(1);
    tracing::error!(reason, "the roster cannot be trusted");
}
