//! What a restore makes of a head. Each of its two swaps is a claim and a release in one, so to the nodes it looks
//! like an owner that came and went. That is safe only on a head that names no owner.
//!
//! 1. The first adds a [reservation](RestorePoint::reserves) of its own epoch. Whoever owns the name meanwhile then
//!    leaves that epoch's objects alone.
//! 2. The second replaces the reservation with the contents, unless a client has used the name first.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, RosterVersion};
use freshet_format::ObjectId;
use freshet_model::{LifeId, Name, ScalarType, Schema};
use freshet_storage::head::life::Filling;
use freshet_storage::head::past::Past;
use freshet_storage::head::restore_points::{RestorePoint, Retained};
use freshet_storage::head::{Contents, Head};

use crate::image::Image;

/// One namespace's upload must be done in this time. What an abandoned one leaves is then collected.
const RESERVATION_TIME: Duration = Duration::from_secs(12 * 3600);

/// Is never saved.
const NOBODY: Incarnation = Incarnation { admitted: RosterVersion(0), token: 0 };

/// The head after `found`, which names no owner, and has neither contents nor entries after its position.
pub(super) fn claimed_and_released(found: &Head, name: &Name, token: u64) -> Head {
    assert!(found.owner.is_none() && found.contents.is_none(), "only a free name is restored");
    let mut head = found.revised(token).claimed_by(NOBODY);
    head.name = Some(name.clone());
    head.origin.get_or_insert(token);
    head.begin_mirroring();
    head.record_ends_before(head.epoch);
    let end = head.epoch.start();
    Head { position: end, ..head }.released(end)
}

/// Reserves the head's own epoch, or else renews the reservation that an interrupted restore has left.
pub(super) fn reserve(head: &mut Head, now: i64) {
    let epoch = head.restore_points.reserved_epoch().unwrap_or(head.epoch);
    end_reservation(head);
    head.note_staging();
    let schema = Arc::new(Schema::new(ScalarType::Uint, Vec::new(), Vec::new()));
    let contents = Contents::created(schema, 0);
    let (log, properties, purging, old_entries) = Default::default();
    let nothing = Past { contents: Arc::new(contents), log, properties, purging, old_entries };
    let retained = Retained {
        until_stamp: i64::MIN,
        taken_at: now,
        grown_at: now,
        period: RESERVATION_TIME,
        log_bytes: 0,
        is_by_default: false,
    };
    // A point goes by the head that it was taken from, which is the one before.
    let point = RestorePoint::new(head.revision.wrapping_sub(1), nothing);
    head.restore_points.add(RestorePoint {
        retained: Some(retained),
        reserves: Some(epoch),
        ..point
    });
}

fn end_reservation(head: &mut Head) {
    head.restore_points.edit(|point| _ = point.retained.take_if(|_| point.reserves.is_some()));
}

/// Gives the head the `restored` namespace, whose segments are in place and cover its whole log.
///
/// It begins a new `life`.
pub(super) fn fill(head: &mut Head, restored: &Image, image: ObjectId, life: LifeId, now: i64) {
    end_reservation(head);
    // Commit stamps go on from those of the name in this cluster, and from those of the backup.
    let stamp = now.max(head.stamp().max(restored.contents.updated_at).saturating_add(1));
    let properties = restored.properties.marked(restored.contents.stamps());
    head.fill(Filling {
        contents: Contents {
            updated_at: stamp,
            given_life: Some(life),
            ..restored.contents.clone()
        },
        properties,
        pinned_replicas: restored.pinned_replicas,
        purge_within: restored.purging.within,
        hidden_since: restored.purging.hidden_since.clone(),
        tombstones_since: restored.purging.tombstones_since.clone(),
        size: None,
        restored_from: Some(image),
    });
}
