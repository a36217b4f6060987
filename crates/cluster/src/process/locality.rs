//! Keeps a process from calling members that run on another copy of the bucket.
//!
//! A copy of the roster lists the original's members and holds their secret. If the copy has the
//! same name on another server, nothing in it shows that it is a copy. So a process asks a member to
//! read its [`pulse`], an object with a random name. Only a member on the same store can, through
//! whatever endpoint or proxy it uses.
//!
//! The guarantee: a member gets no call from a process but that question, until it is known to share
//! the store. That holds for the members of later rosters too, which replication may have brought.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::messages::Reply;
use super::pulse;
use super::state::Shared;
use crate::{Incarnation, JoinError};

/// How many members a starting process asks at once. One answer is enough.
const MAX_ASKED: usize = 3;
/// If none answers in this time the process starts anyway: they may all be dead.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// Says whether our store holds the pulse that the `asker` has written to its own. It changes nothing.
pub(super) async fn answer(shared: &Shared, first_token: u64, asker: Option<Incarnation>) -> Reply {
    // Only a write to this store, or to one that is replicated into it, puts the asker in our roster.
    // In the second case we are on the copy, which the asker's roster never mentions.
    if asker.is_none_or(|asker| shared.view.load().member(asker).is_none()) {
        match shared.bucket.get(&pulse::key(first_token)).await {
            Ok(Some(_)) => {}
            Ok(None) => return Reply::PulseAbsent,
            Err(_) => return Reply::Declined,
        }
    }
    Reply::PulseFound { confirmed: shared.lock().0.confirmed.iter().copied().collect() }
}

/// Before joining: fails if a member of the roster turns out to run on another store.
pub(super) async fn check(shared: &Shared, own_address: &str) -> Result<(), JoinError> {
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
    pulse::delete(&shared.host, &shared.bucket, shared.first_token).await;
    let evidence = format!("its member {} runs on another store", stranger.name);
    Err(JoinError::copied(&shared.bucket.location(), &evidence))
}
