//! The roster's floor: a second record of how far the roster has come.
//!
//! A node may sleep through its eviction, and through somebody putting an older roster back. It then
//! reads the very roster that it last knew, and may have no peer left to tell it better. So an owner
//! acknowledges no change until the floor has the version under which it took its namespace, and a
//! proof needs a *clearance* beside it: a read of the floor that shows no version that we lack.
//!
//! A lease spares that read for as long as it never runs out. A successor acknowledges nothing until
//! it has seen the eviction after its quarantine, by when the lease would have run out.
//!
//! A floor that is missing, damaged or from before an adoption says nothing, and is replaced.

use freshet_bucket::{Object, Swapped, Unreachable};
use freshet_format::envelope::{self, Stored};
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use super::state::Shared;
use crate::{ROSTER_FLOOR_KEY, Roster, RosterVersion};

/// A swap is lost only to another that raises the floor, and most often that is far enough.
const MAX_SWAPS: usize = 4;

#[derive(Serialize, Deserialize)]
struct RosterFloor {
    /// A digest of the roster's secret, which adoption changes.
    cluster: u64,
    version: RosterVersion,
}

impl Stored for RosterFloor {
    const MAGIC: [u8; 4] = *b"FROF";
}

fn cluster_of(roster: &Roster) -> u64 {
    let (words, _) = roster.secret.0.as_chunks();
    words.iter().fold(0, |digest, word| digest ^ u64::from_le_bytes(*word))
}

fn version_in(object: Option<&Object>, roster: &Roster) -> RosterVersion {
    let floor = object.and_then(|it| envelope::decode::<RosterFloor>(&it.body).ok());
    floor.filter(|it| it.cluster == cluster_of(roster)).map_or(RosterVersion(0), |it| it.version)
}

/// One read, which is `sent` beside a read of the roster.
pub(super) async fn read(shared: &Shared, sent: Instant) {
    let Ok(object) = shared.bucket.get_once(ROSTER_FLOOR_KEY).await else { return };
    let view = shared.view.load_full();
    match version_in(object.as_ref(), &view.roster) {
        version if version > view.roster.version => shared.hear_of(version),
        _ => view.me.into_iter().for_each(|me| shared.clear(&shared.lock().0, me, sent)),
    }
}

/// Makes the floor reach `wanted`, which the roster has. Callers take turns, so one swap serves all.
pub(super) async fn raise(shared: &Shared, wanted: RosterVersion) -> Result<(), Unreachable> {
    if shared.lock().0.floor >= wanted {
        return Ok(());
    }
    let _turn = shared.raising_floor.lock().await;
    for _ in 0..MAX_SWAPS {
        if shared.lock().0.floor >= wanted {
            return Ok(());
        }
        let object = shared.bucket.get(ROSTER_FLOOR_KEY).await?;
        let roster = &shared.view.load_full().roster;
        let mut version = version_in(object.as_ref(), roster);
        if version < wanted {
            version = roster.version;
            let body = envelope::encode(&RosterFloor { cluster: cluster_of(roster), version });
            let tag = object.map(|it| it.tag);
            let Swapped::Saved(_) = shared.bucket.swap(ROSTER_FLOOR_KEY, tag.as_ref(), body).await
            else {
                continue;
            };
        }
        shared.lock().0.floor = version;
        return Ok(());
    }
    Err(Unreachable("the roster's floor could not be raised".into()))
}
