//! Asks peers about the store after this process has been paused, or cut off from the bucket.
//!
//! Its pulse stood still for that time, so a copy of the bucket that was made then has the latest count,
//! however many writes it lacks. Only a peer that is still on the original can tell the two apart.
//!
//! The guarantee: after such an *absence* a process acknowledges no change until some members have been
//! asked to vouch for its store, and it stops for good if one that used to share it now runs on another,
//! and none vouches. If none can tell in a few seconds it goes on, since they may all be dead.
//! A member that has been absent too may be the one on the copy, so it stops nobody until it is vouched for.
//! After a pause it also proves no freshness until that inquiry ends, for two seconds at most.

use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::Unreachable;
use futures::FutureExt;
use tokio::sync::oneshot;

use super::challenge::Verdict;
use super::inquiry::ask_peers;
use super::messages::{Reply, Request};
use super::state::{Absence, Shared, Trust};
use crate::LastPause;

/// A caller waits for this many inquiries, each of which was overtaken by another absence.
const MAX_INQUIRIES: usize = 3;
/// While nobody has vouched, the peers are asked again this often. No change waits for that.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Call it when the pulse has been raised. If that ends an absence, the peers are asked at once.
pub(super) fn note_beat(shared: &Arc<Shared>) {
    inquire_if_due(shared);
    begin_watching(shared);
    let (mut state, now) = shared.lock();
    if state.absence.in_doubt.is_some_and(|asked| now - asked >= ASK_AGAIN_AFTER) {
        state.absence.in_doubt = Some(now);
        drop(state);
        shared.host.detach(inquire(shared.clone()));
    }
}

/// The time until now is no absence. A starting process has just asked its peers, and waited for that.
pub(super) fn begin_watching(shared: &Shared) {
    let (mut state, now) = shared.lock();
    state.absence.watched_from = now;
}

/// Waits until the peers have been asked about the last absence, and says whether we may go on. Call it
/// when the bucket has just answered, or they could not be asked.
pub(super) async fn await_inquiry(shared: &Arc<Shared>) -> Result<bool, Unreachable> {
    for _ in 0..MAX_INQUIRIES {
        let pause = inquire_if_due(shared);
        let inquiry = shared.lock().0.absence.inquiry.clone();
        if let Some(inquiry) = inquiry {
            let _ = inquiry.await;
        }
        // Another pause would have used up the time that the peers had to answer.
        let (state, _) = shared.lock();
        if state.stalls.last_pause == pause {
            return Ok(state.trust != Trust::Lost);
        }
    }
    Err(Unreachable::new("this process keeps being paused".into()))
}

/// What to tell a peer's inquiry, if our store gives `reply`.
pub(super) fn qualify(shared: &Arc<Shared>, reply: Reply) -> Reply {
    // We may not have noticed our own absence yet.
    inquire_if_due(shared);
    match reply {
        Reply::ChallengeAbsent if shared.lock().0.absence.in_doubt.is_some() => Reply::Declined,
        reply => reply,
    }
}

/// Gives the last pause, which the latest inquiry follows.
fn inquire_if_due(shared: &Arc<Shared>) -> LastPause {
    let (mut state, now) = shared.lock();
    // A process that was frozen together with its clock knows only of a pause.
    let pause = state.stalls.last_pause;
    if state.is_inquiry_due(now) {
        let ((ended, inquiry), asker) = (oneshot::channel(), shared.clone());
        state.absence = Absence {
            watched_from: now,
            pause,
            in_doubt: Some(now),
            inquiry: Some(inquiry.shared()),
        };
        drop(state);
        shared.host.detach(async move {
            inquire(asker).await;
            let _ = ended.send(());
        });
    }
    pause
}

/// Stopping is final, so the peers get a second chance to vouch. Silence then does not clear the store.
async fn inquire(shared: Arc<Shared>) {
    let ask = || ask_peers(&shared, Request::VouchAfterAbsence);
    let vouches = |verdict: &Verdict| matches!(verdict, Verdict::SameStore { .. });
    let verdicts = ask().await;
    if verdicts.is_empty() {
        return;
    }
    if verdicts.iter().any(vouches) || ask().await.iter().any(vouches) {
        shared.lock().0.absence.in_doubt = None;
    } else {
        shared.stop_for_good();
    }
}
