//! Waits for evidence of a node's end that this process has already, and that only has yet to count.
//!
//! That is the usual case after every process was killed. Each namespace in use would otherwise get a follower to stand
//! in for a few seconds, whose reads take nearly as much of the bucket as the takeovers do.

use std::time::Duration;

use super::state::Shared;
use crate::Incarnation;
use crate::freshness::fencing::EVIDENCE_DELAY;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Evidence is looked for a few times a second.
const LIMIT: Duration = EVIDENCE_DELAY.saturating_add(Duration::from_secs(1));

/// Says whether there was such evidence, and `node` needs no sponsor's word any more.
pub(super) async fn await_end(shared: &Shared, node: Incarnation) -> bool {
    let (evidence, wanted, limit) = {
        let (state, now) = shared.lock();
        let roster = &shared.view.load().roster;
        let wanted = state.freshness.fencing.evidence_wanted(roster, now + EVIDENCE_DELAY);
        (state.membership.sponsor_settings().evidence, wanted, now + LIMIT)
    };
    let missing = wanted.iter().map(|(_, it)| it).find(|it| it.member.incarnation == node);
    if !evidence.zip(missing).is_some_and(|(evidence, missing)| evidence.has_ended(missing)) {
        return false;
    }
    let is_fenced = || {
        let (state, _) = shared.lock();
        state.freshness.fencing.words_wanted(&shared.view.load().roster, node).is_none()
    };
    while !is_fenced() && shared.host.now() < limit {
        shared.host.sleep(LOOK_INTERVAL).await;
    }
    is_fenced()
}
