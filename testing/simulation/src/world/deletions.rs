//! Holds every saved head to the promise that a deletion can be undone for its whole time. Clients ask only now and then.

use std::time::Duration;

use freshet_storage::head::Head;
use freshet_storage::retention::purging::PurgeRequest;

/// The store tells its time of day to within this.
pub(crate) const STORE_CLOCK_TOLERANCE: Duration = Duration::from_secs(1);

/// Only a new namespace, or a purge that this very swap asks for, may end a deletion's point before its time.
pub(super) fn check_deletion_is_kept(old: &[u8], new: &[u8], now: i64) {
    let (Ok(old), Ok(new)) = (Head::decode(old), Head::decode(new)) else { return };
    let now = now + STORE_CLOCK_TOLERANCE.as_millis() as i64;
    let expiry = |head: &Head| Some(head.undeletable(now)?.retained?.expiry());
    let is_asked_for = matches!(new.purging.request, Some(PurgeRequest::Index(_)));
    if new.revision == old.revision + 1 && new.generation == old.generation && !is_asked_for {
        // A head from another story's bucket may be dated in this one's future.
        let kept = old.undeletable(now).and_then(|it| it.retained);
        let least = kept.map(|it| {
            it.expiry() - (it.grown_at - now).max(0) - 2 * STORE_CLOCK_TOLERANCE.as_millis() as i64
        });
        assert!(
            least.is_none_or(|it| it <= expiry(&new).unwrap_or(now)),
            "the deletion of {:?} has lost its time to be undone",
            old.name
        );
    }
}
