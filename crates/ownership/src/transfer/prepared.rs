//! Replicas that were loaded for a handover, and wait to learn that it took place.
//!
//! Such a replica lacks whatever is written afterwards, so it may be promoted only once. Promoting
//! takes it out of this table. But a repeated `Prepare` message would load another, and the head in
//! the bucket might still be the one that the handover swapped in.
//!
//! So the *successor* chooses that head's token, anew for each replica that it keeps, and a replica
//! is promoted only under its own token. The owner swaps once, with the token of the one reply that
//! it waited for. Any other replica waits for a head that will never exist, and expires.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_bucket::Tag;
use freshet_host::Instant;
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use freshet_storage::head::{Head, SavedHead};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::transfer::release::PAUSE_LIMIT;

/// How long a prepared replica is kept.
const KEPT_FOR: Duration = Duration::from_secs(10);
const _: () = assert!(KEPT_FOR.as_secs() > PAUSE_LIMIT.as_secs(), "the owner may still be sealing");

/// Handovers to this node that may be under way at once.
const MAX_PREPARED: usize = 4096;

/// At most one `T`, a replica and what goes with it, for each namespace.
pub(crate) struct Prepared<T> {
    waiting: Mutex<BTreeMap<Name, Waiting<T>>>,
    confirmed: Notify,
}

struct Waiting<T> {
    replica: T,
    /// The head that will confirm it, with the token that we chose.
    head: Head,
    /// Known once the owner says that its swap was saved, and that it has stopped.
    tag: Option<Tag>,
    until: Instant,
}

impl<T> Default for Prepared<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), confirmed: Notify::new() }
    }
}

impl<T> Prepared<T> {
    /// Keeps `replica` for the head that the owner `proposed`, and gives the token that the owner
    /// must put in that head. `fresh_token` must be unpredictable.
    pub fn insert(
        &self,
        name: &Name,
        proposed: Head,
        replica: T,
        fresh_token: u64,
        now: Instant,
    ) -> Result<u64, Error> {
        let mut all = self.waiting.lock();
        match all.get(name) {
            // A repeat that comes while the first still waits must not displace it.
            Some(waiting)
                if waiting.head == Head { token: waiting.head.token, ..proposed.clone() } =>
            {
                return Ok(waiting.head.token);
            }
            Some(waiting) if waiting.head.revision > proposed.revision => {
                return Err(unavailable("a later handover is under way"));
            }
            None if all.len() >= MAX_PREPARED => {
                return Err(unavailable("too many handovers are under way"));
            }
            Some(_) | None => {}
        }
        let head = Head { token: fresh_token, ..proposed };
        all.insert(name.clone(), Waiting { replica, head, tag: None, until: now + KEPT_FOR });
        Ok(fresh_token)
    }

    /// Notes that the owner has swapped `saved` in.
    pub fn confirm(&self, name: &Name, saved: SavedHead) {
        if let Some(waiting) = self.waiting.lock().get_mut(name)
            && is_same(&waiting.head, &saved.head)
        {
            waiting.tag = Some(saved.tag);
        }
        self.confirmed.notify_waiters();
    }

    /// Completes once the owner has said so.
    pub async fn accepted(&self, name: &Name) {
        loop {
            let confirmed = self.confirmed.notified();
            if self.waiting.lock().get(name).is_some_and(|waiting| waiting.tag.is_some()) {
                return;
            }
            confirmed.await;
        }
    }

    /// Whether a replica is waiting for `name`.
    pub fn has(&self, name: &Name) -> bool {
        self.waiting.lock().contains_key(name)
    }

    /// Looks at the replica that is waiting under `token`, and at its head.
    pub fn look_at<U>(&self, name: &Name, token: u64, look: impl Fn(&Head, &T) -> U) -> Option<U> {
        let all = self.waiting.lock();
        all.get(name).filter(|it| it.head.token == token).map(|it| look(&it.head, &it.replica))
    }

    /// Whether the head that was `found` is the one that a replica is waiting for.
    pub fn is_shown_by(&self, name: &Name, found: Option<&SavedHead>) -> bool {
        let all = self.waiting.lock();
        all.get(name).zip(found).is_some_and(|(waiting, found)| is_same(&waiting.head, &found.head))
    }

    /// The replica and its head, if the owner or the head that was `found` has confirmed the swap.
    pub fn take_confirmed(&self, name: &Name, found: Option<&SavedHead>) -> Option<(T, SavedHead)> {
        let mut all = self.waiting.lock();
        let waiting = all.get(name)?;
        let awaited = found.filter(|saved| is_same(&waiting.head, &saved.head));
        let tag = awaited.map(|saved| &saved.tag).or(waiting.tag.as_ref())?.clone();
        let Waiting { replica, head, .. } = all.remove(name)?;
        Some((replica, SavedHead { head, tag }))
    }

    pub fn cancel(&self, name: &Name) {
        self.waiting.lock().remove(name);
    }

    pub fn expire(&self, now: Instant) {
        self.waiting.lock().retain(|_, waiting| waiting.until > now);
    }
}

/// A head that was read from the bucket also has what its floor said, which is no part of it.
fn is_same(prepared: &Head, found: &Head) -> bool {
    let (stored, ahead_of_floor) = (prepared.stored, prepared.ahead_of_floor);
    *prepared == Head { stored, ahead_of_floor, ..found.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name() -> Name {
        Name::new("a").unwrap()
    }

    fn proposed(revision: u64) -> Head {
        Head { revision, ..Head::unwritten() }
    }

    fn saved(revision: u64, token: u64) -> SavedHead {
        SavedHead { head: Head { token, ..proposed(revision) }, tag: Tag("tag".into()) }
    }

    fn prepare(prepared: &Prepared<()>, revision: u64, fresh_token: u64) -> Result<u64, Error> {
        prepared.insert(&name(), proposed(revision), (), fresh_token, Instant::default())
    }

    fn is_promoted(prepared: &Prepared<()>, found: Option<&SavedHead>) -> bool {
        prepared.take_confirmed(&name(), found).is_some()
    }

    #[test]
    fn a_replica_is_promoted_once_and_only_when_its_own_head_is_known_to_be_saved() {
        let prepared = &Prepared::default();
        let token = prepare(prepared, 7, 1).unwrap();
        assert!(!is_promoted(prepared, None) && !is_promoted(prepared, Some(&saved(7, 99))));
        prepared.confirm(&name(), saved(7, token));
        assert!(is_promoted(prepared, None) && !is_promoted(prepared, Some(&saved(7, token))));
    }

    #[test]
    fn a_successor_knows_its_head_whatever_the_floor_says() {
        let prepared = &Prepared::default();
        let mut found = saved(7, prepare(prepared, 7, 1).unwrap());
        found.head.stored = Some(found.head.position);
        assert!(prepared.is_shown_by(&name(), Some(&found)) && is_promoted(prepared, Some(&found)));
    }

    #[test]
    fn messages_that_are_repeated_after_the_promotion_promote_nothing() {
        let prepared = &Prepared::default();
        let swapped_in = saved(7, prepare(prepared, 7, 1).unwrap());
        assert!(is_promoted(prepared, Some(&swapped_in)));
        prepare(prepared, 7, 2).unwrap();
        prepared.confirm(&name(), swapped_in.clone());
        assert!(!is_promoted(prepared, Some(&swapped_in)));
    }

    #[test]
    fn a_repeat_does_not_disturb_a_handover_that_is_under_way() {
        let prepared = &Prepared::default();
        let token = prepare(prepared, 7, 1).unwrap();
        assert_eq!(prepare(prepared, 7, 2), Ok(token));
        assert!(prepare(prepared, 3, 3).is_err());
        assert!(is_promoted(prepared, Some(&saved(7, token))));
    }
}
