//! What a witness remembers of the resends that routers have told it of.
//!
//! Any message may be missed. So a witness remembers not only where a request is, but also where it was
//! before it was served, which overrules the note of another witness that was away at the time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use freshet_cluster::{Incarnation, RosterVersion};
use freshet_host::Instant;

use crate::forward::{Note, Recalled, Stage};

/// Longer than all the attempts of one call of an SDK.
pub(super) const REMEMBERED_FOR: Duration = Duration::from_secs(300);
/// The same once the request has been given up. The SDKs stop at once, and a client that goes on for
/// longer than this means to, so an innocent request is not shut out for minutes. It doubles each time
/// that the request is given up again, as far as `REMEMBERED_FOR`.
const REFUSED_FOR: Duration = Duration::from_secs(10);
/// Beyond so many notes, no more are kept until some have expired. As many past ones and calls are kept.
const MAX_NOTES: usize = 10_000;

/// A request's fingerprint and its node.
type Key = (u64, Incarnation);

#[derive(Default)]
pub(super) struct Witness {
    notes: BTreeMap<Key, Kept>,
    past: BTreeMap<Key, Past>,
    calls: BTreeMap<u64, Call>,
    next_pruning: Instant,
}

/// A node has the request.
struct Kept {
    sent: Instant,
    expires: Instant,
    given_up_at: Option<u8>,
}

/// A node had it.
struct Past {
    expires: Instant,
    is_served: bool,
}

/// What is known of all the attempts with one fingerprint, since it was last served.
#[derive(Default)]
struct Call {
    expires: Instant,
    refused_for: Duration,
    refused_until: Instant,
}

impl Call {
    /// When the refusal ends that is under way, or else begins `now`.
    fn refuse(&mut self, now: Instant) -> Instant {
        if now >= self.refused_until {
            self.refused_for = (2 * self.refused_for).clamp(REFUSED_FOR, REMEMBERED_FOR);
            self.refused_until = now + self.refused_for;
        }
        self.refused_until
    }
}

impl Witness {
    /// Takes in `note`, and gives all that is known of its request.
    pub(super) fn hear(&mut self, note: Note, now: Instant) -> Recalled {
        self.prune(now);
        let (key, alike) = ((note.fingerprint, note.node), keys_of(note.fingerprint));
        self.follow_call(note, now);
        match note.stage {
            Stage::Sent => {
                self.past.remove(&key);
                if self.notes.len() < MAX_NOTES {
                    let kept = Kept { sent: now, expires: now + REMEMBERED_FOR, given_up_at: None };
                    self.notes.insert(key, kept);
                }
            }
            Stage::NotSent => {}
            Stage::Back => self.close(key, note.age, now),
            // It only forgets. No later attempt would erase a memory, which would then excuse a death.
            Stage::Served if note.is_for_bystander => {
                let is_void = |_: &Key, kept: &mut Kept| now - kept.sent >= note.age;
                self.notes.extract_if(alike.clone(), is_void).for_each(drop);
            }
            Stage::Served => {
                let held = Vec::from_iter(self.notes.range(alike.clone()).map(|(key, _)| *key));
                held.into_iter().chain([key]).for_each(|key| self.close(key, note.age, now));
                self.past.range_mut(alike.clone()).for_each(|(_, past)| past.is_served = true);
            }
            Stage::GivenUp => {
                if let Some(kept) = self.notes.get_mut(&key).filter(|it| it.given_up_at.is_none()) {
                    let call = self.calls.get_mut(&note.fingerprint);
                    let end = call.map_or(now + REFUSED_FOR, |call| call.refuse(now));
                    (kept.expires, kept.given_up_at) =
                        (kept.expires.min(end), Some(note.retry_count));
                }
            }
        }
        let notes = self.notes.range(alike.clone());
        let served = self.past.range(alike).filter(|(_, past)| past.is_served);
        Recalled {
            given_up_at: notes.clone().filter_map(|(_, kept)| kept.given_up_at).max(),
            holders: notes.map(|((_, node), kept)| (*node, now - kept.sent)).collect(),
            acquitted: served.map(|((_, node), _)| *node).collect(),
            ..Recalled::default()
        }
    }

    fn follow_call(&mut self, note: Note, now: Instant) {
        let has_room = self.calls.len() < MAX_NOTES || self.calls.contains_key(&note.fingerprint);
        match note.stage {
            Stage::Sent | Stage::NotSent if has_room && !note.is_for_bystander => {
                self.calls.entry(note.fingerprint).or_default().expires = now + REMEMBERED_FOR;
            }
            // News that is repeated may be older than the present call.
            Stage::Served if note.age.is_zero() => _ = self.calls.remove(&note.fingerprint),
            _ => {}
        }
    }

    /// The notes that it has held since `time` or before, and since when.
    pub(super) fn held_since(&self, time: Instant) -> impl Iterator<Item = (Key, Instant)> {
        self.notes
            .iter()
            .map(|(key, kept)| (*key, kept.sent))
            .filter(move |(_, sent)| *sent <= time)
    }

    /// Takes a note back on news of this `age`.
    fn close(&mut self, key: Key, age: Duration, now: Instant) {
        if self.notes.get(&key).is_some_and(|kept| now - kept.sent < age) {
            return;
        }
        self.notes.remove(&key);
        if self.past.len() >= MAX_NOTES {
            // Fingerprints are hashes, so this forgets no request in particular.
            self.past.pop_first();
        }
        self.past.entry(key).or_insert(Past { expires: now + REMEMBERED_FOR, is_served: false });
    }

    pub(super) fn prune(&mut self, now: Instant) {
        if now >= self.next_pruning {
            self.notes.retain(|_, kept| kept.expires > now);
            self.past.retain(|_, past| past.expires > now);
            self.calls.retain(|_, call| call.expires > now);
            self.next_pruning = now + Duration::from_secs(1);
        }
    }
}

fn keys_of(fingerprint: u64) -> RangeInclusive<Key> {
    let key = |end| (fingerprint, Incarnation { admitted: RosterVersion(end), token: end });
    key(0)..=key(u64::MAX)
}
