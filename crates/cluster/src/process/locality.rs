//! Keeps a process from calling members that run on another copy of the bucket.
//!
//! A copy of the roster lists the original's members and holds their secret. If the copy has the
//! same name on another server, nothing in it shows that it is a copy. So a starting process writes
//! a small object under a random name, its *challenge*, and asks a member to read it. Only a member
//! on the same store can, through whatever endpoint or proxy it uses.
//!
//! The guarantee: a member of the first roster that a process reads gets no call from it but that
//! question, until it is known to share the store. Members of later rosters need no check, since
//! they were admitted by a write to this very store.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::challenge;
use super::messages::Reply;
use super::state::Shared;
use crate::JoinError;

/// How many members a starting process asks at once. One answer is enough.
const MAX_ASKED: usize = 3;
/// If none answers in this time the process starts anyway: they may all be dead.
const MAX_WAIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The member's half of [`challenge::ask`].
pub(super) async fn answer(shared: &Shared, challenge: u64) -> Reply {
    // A challenge is its writer's first token, and only a write to this store puts that in our roster.
    if shared.view.load().roster.member_with_token(challenge).is_none() {
        match shared.bucket.get(&challenge::key(challenge)).await {
            Ok(Some(_)) => {}
            Ok(None) => return Reply::ChallengeAbsent,
            Err(_) => return Reply::Declined,
        }
    }
    let (view, (state, _)) = (shared.view.load(), shared.lock());
    let members = view.roster.members.iter().map(|member| member.incarnation);
    Reply::ChallengeFound {
        confirmed: members.filter(|it| !state.unconfirmed.contains(it)).collect(),
    }
}

/// Before joining: fails if a member of the roster turns out to run on another store.
pub(super) async fn check(shared: &Shared, own_address: &str) -> Result<(), JoinError> {
    while let Err(error) = challenge::write(&shared.bucket, shared.challenge).await {
        tracing::warn!(%error, "could not write to the bucket");
        shared.host.sleep(shared.host.jitter(RETRY_PAUSE)).await;
    }
    let view = shared.view.load_full();
    let mut members: Vec<_> =
        view.roster.members.iter().filter(|member| member.address != own_address).collect();
    // Whoever wrote the roster last is the likeliest to be alive.
    members.sort_by_key(|member| member.incarnation.token != view.roster.last_writer);
    let mut waiting = members.into_iter();
    let ask_one = async |member| (member, shared.is_on_our_store(member).await);
    let mut asked: FuturesUnordered<_> = waiting.by_ref().take(MAX_ASKED).map(ask_one).collect();
    let find_stranger = async {
        while let Some((member, verdict)) = asked.next().await {
            match verdict {
                Ok(is_ours) => return (!is_ours).then_some(member),
                Err(_) => asked.extend(waiting.next().map(ask_one)),
            }
        }
        None
    };
    let Ok(Some(stranger)) = shared.host.timeout(MAX_WAIT, find_stranger).await else {
        return Ok(());
    };
    challenge::delete(&shared.bucket, shared.challenge).await;
    let evidence = format!("its member {} runs on another store", stranger.name);
    Err(JoinError::copied(&shared.bucket.location(), &evidence))
}

/// Deletes the challenge once every member that might be asked for it is confirmed or gone.
pub(super) async fn clean_up(shared: Arc<Shared>) {
    let is_member = |&it: &_| shared.view.load().member(it).is_some();
    while shared.lock().0.unconfirmed.iter().any(is_member) {
        shared.host.sleep(RETRY_PAUSE).await;
    }
    challenge::delete(&shared.bucket, shared.challenge).await;
}
