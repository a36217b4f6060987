//! The roster's floor: a second record of how far the roster has come.
//!
//! A node may sleep through its eviction, and through somebody putting an older roster back. It then
//! reads the very roster that it last knew, and may have no peer left to tell it better. So an owner
//! acknowledges no change until the floor has the version under which it took its namespace, and a
//! proof needs a *clearance* beside it: the floor shows no version that we lack.
//!
//! Nobody swaps the roster without reading the floor first. An old roster that was built on would catch
//! up with the floor, and would then pass for the latest.
//!
//! A floor that is missing, damaged, another cluster's or lower than it was cannot rule a rollback out.
//! Refusing then would let one stray object stop a sound cluster. So it counts as a *blind spot*, after
//! which each owner looks at its head before it answers, and a peer's newer roster is believed. Such a floor is replaced by one with a new
//! origin, which is a blind spot in turn for a node that slept through both the loss and the repair.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_bucket::{Bucket, Object, Swapped, Unreachable};
use freshet_format::envelope::{self, Stored};
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use super::state::Shared;
use crate::{ROSTER_FLOOR_KEY, ROSTER_KEY, Roster, RosterVersion};

/// A swap is lost only to another that raises the floor, and most often that is far enough.
const MAX_SWAPS: usize = 4;
/// Between the reads of the floor while a peer is suspected. Each serves swaps for twice as long.
pub(super) const LOOK_AHEAD_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Serialize, Deserialize)]
struct RosterFloor {
    /// See [`Roster::cluster_id`].
    cluster: u64,
    version: RosterVersion,
    /// Drawn by whoever found no usable floor, and kept by all who raise it. Earlier builds drop it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<u64>,
    /// The roster's, so that the repair of an old roster turns none off. Earlier builds drop them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    features: BTreeSet<String>,
}

impl Stored for RosterFloor {
    const MAGIC: [u8; 4] = *b"FROF";
}

/// The floor, if it is the roster's and has not gone back from the version `seen` before it was read.
fn usable(object: Option<&Object>, roster: &Roster, seen: RosterVersion) -> Option<RosterFloor> {
    let floor = envelope::decode::<RosterFloor>(&object?.body).ok()?;
    (floor.cluster == roster.cluster_id() && floor.version >= seen).then_some(floor)
}

/// Tries for a clearance, beside a read of the roster that is `sent` now. Says whether the floor needs [`replace`].
pub(super) async fn clear(shared: &Shared, sent: Instant) -> Result<bool, Unreachable> {
    let floor = read(shared).await?;
    if floor <= Some(shared.view.load().roster.version) {
        shared.clear(&mut shared.lock().0, sent);
    }
    Ok(floor.is_none())
}

/// One read, which gives the version of a usable floor. If that is ahead, we have then heard of it.
pub(super) async fn read(shared: &Shared) -> Result<Option<RosterVersion>, Unreachable> {
    let seen = shared.lock().0.floor;
    let object = shared.bucket.get_once(ROSTER_FLOOR_KEY).await?;
    let view = shared.view.load_full();
    let floor = usable(object.as_ref(), &view.roster, seen);
    let (mut state, _) = shared.lock();
    let is_same = floor.as_ref().is_some_and(|floor| {
        state.floor_origin.replace(floor.origin).is_none_or(|known| known == floor.origin)
    });
    if !is_same {
        state.freshness.on_blind_spot();
    }
    let Some(RosterFloor { version, .. }) = floor else {
        // A new cluster has yet to write its first.
        if seen > RosterVersion(0) {
            (state.has_lost_floor, state.heard_of) = (true, state.heard_of.max(state.told_of));
        }
        return Ok(None);
    };
    if version <= view.roster.version {
        state.floor = state.floor.max(version);
    }
    drop(state);
    shared.hear_of(version);
    Ok(Some(version))
}

/// Reads the floor for a swap of the roster that may follow soon.
pub(super) async fn look_ahead(shared: Arc<Shared>, sent: Instant) {
    if read(&shared).await.is_ok() {
        shared.lock().0.floor_serves_until = sent + LOOK_AHEAD_INTERVAL * 2;
    }
}

/// Call it before a swap of the roster. If the floor is ahead, we have then heard of its version.
pub(super) async fn read_for_swap(shared: &Shared) -> Result<(), Unreachable> {
    let (serves_until, now) = {
        let (state, now) = shared.lock();
        (state.floor_serves_until, now)
    };
    if now < serves_until { Ok(()) } else { read(shared).await.map(drop) }
}

/// Whether the roster in `bucket` is older than its floor, so that no process would start on it.
pub async fn is_roster_behind_floor(bucket: &Bucket) -> Result<bool, Unreachable> {
    // In the other order, both could have moved on between the reads.
    let floor = bucket.get(ROSTER_FLOOR_KEY).await?;
    let roster = bucket.get(ROSTER_KEY).await?.and_then(|it| Roster::decode(&it.body).ok());
    Ok(roster.is_some_and(|roster| {
        usable(floor.as_ref(), &roster, roster.version)
            .is_some_and(|it| it.version > roster.version)
    }))
}

/// The version and the features in the floor, whichever cluster's it is.
pub(super) async fn read_any(
    bucket: &Bucket,
) -> Result<Option<(RosterVersion, BTreeSet<String>)>, Unreachable> {
    let object = bucket.get(ROSTER_FLOOR_KEY).await?;
    Ok(object
        .and_then(|it| envelope::decode::<RosterFloor>(&it.body).ok())
        .map(|it| (it.version, it.features)))
}

/// Whether the floor in `bucket` has come through an adoption that the roster has not.
pub async fn is_roster_from_before_adoption(bucket: &Bucket) -> Result<bool, Unreachable> {
    // The floor is read first, as above.
    let floor = read_any(bucket).await?.map(|(version, _)| version);
    let roster = bucket.get(ROSTER_KEY).await?.and_then(|it| Roster::decode(&it.body).ok());
    Ok(roster.zip(floor).is_some_and(|(roster, floor)| roster.is_an_adoption_behind(floor)))
}

/// Writes a floor if there is no usable one. The caller has just found the roster sound.
pub(super) async fn replace(shared: &Shared) {
    // The next read tries again.
    if let Ok(_turn) = shared.raising_floor.try_lock() {
        let _ = swap_up_to(shared, RosterVersion(0)).await;
    }
}

/// Makes the floor reach `wanted`, which the roster has. Callers take turns, so one swap serves all.
pub(super) async fn raise(shared: &Shared, wanted: RosterVersion) -> Result<(), Unreachable> {
    if shared.lock().0.floor >= wanted {
        return Ok(());
    }
    let _turn = shared.raising_floor.lock().await;
    if shared.lock().0.floor >= wanted {
        return Ok(());
    }
    swap_up_to(shared, wanted).await
}

async fn swap_up_to(shared: &Shared, wanted: RosterVersion) -> Result<(), Unreachable> {
    for _ in 0..MAX_SWAPS {
        let seen = shared.lock().0.floor;
        let object = shared.bucket.get(ROSTER_FLOOR_KEY).await?;
        let roster = &shared.view.load_full().roster;
        let version = match usable(object.as_ref(), roster, seen) {
            Some(floor) if floor.version >= wanted => floor.version.min(roster.version),
            floor => {
                let origin = floor.map_or_else(|| Some(shared.host.random()), |it| it.origin);
                let (cluster, version) = (roster.cluster_id(), roster.version);
                let features = roster.features.clone();
                let body = envelope::encode(&RosterFloor { cluster, version, origin, features });
                let tag = object.map(|it| it.tag);
                match shared.bucket.swap(ROSTER_FLOOR_KEY, tag.as_ref(), body).await {
                    Swapped::Saved(_) => version,
                    Swapped::NotSaved | Swapped::Unknown(_) => continue,
                }
            }
        };
        let (mut state, _) = shared.lock();
        state.floor = state.floor.max(version);
        return Ok(());
    }
    Err(Unreachable::new("the roster's floor could not be raised".into()))
}
