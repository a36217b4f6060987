//! Reads the roster on the lease's schedule, and lets queries wait for a proof.

use std::borrow::Cow;
use std::sync::Arc;

use freshet_host::Instant;

use super::roster_floor;
use super::state::{Shared, Trust};
use crate::{Incarnation, NoProof, ROSTER_KEY, Roster, Standing};

pub(super) async fn run(shared: Arc<Shared>) {
    loop {
        let due = {
            let (mut state, now) = shared.lock();
            if now >= state.lease.next_read() {
                state.lease.on_send(now);
                let has_lapsed = !shared.trusted_lease.is_zero() && leased(&shared, now).is_none();
                let needs_floor = state.lease.waiting > 0 || has_lapsed;
                shared.host.detach(renew(shared.clone(), now, needs_floor));
            }
            state.lease.next_read()
        };
        let _ = shared.host.until(due, shared.reader_wanted.notified()).await;
    }
}

/// Our incarnation, if a lease is in force for it at `now`.
fn leased(shared: &Shared, now: Instant) -> Option<Incarnation> {
    shared.view.load().me.filter(|me| shared.is_proved(*me, now))
}

/// Renews the proof, and its [clearance](roster_floor).
async fn renew(shared: Arc<Shared>, sent: Instant, needs_floor: bool) {
    if needs_floor {
        let (is_sound, lacks_floor) =
            futures::join!(read(&shared), roster_floor::read(&shared, sent));
        // A process from before an adoption must leave the new cluster's floor alone.
        if is_sound && matches!(lacks_floor, Ok(true)) {
            roster_floor::replace(&shared).await;
        }
    } else if read(&shared).await {
        let (state, now) = shared.lock();
        if let Some(me) = leased(&shared, now) {
            shared.clear(&state, me, sent);
        }
    }
}

/// One read, which says whether it was taken in. A roster that is missing, damaged or not a successor of ours proves nothing.
pub(super) async fn read(shared: &Shared) -> bool {
    let (known, known_tag, heard_of, expected, trust, sent) = {
        let (state, now) = shared.lock();
        (
            shared.view.load_full(),
            state.tag.clone(),
            state.heard_of,
            state.expected,
            state.trust,
            now,
        )
    };
    if trust == Trust::Lost {
        report("the endpoint has come to lead to a copy of the bucket: mend that, and restart");
        return false;
    }
    let object = match shared.bucket.get_once(ROSTER_KEY).await {
        Ok(Some(object)) => object,
        Ok(None) => return distrust(shared, "it is missing"),
        Err(error) => {
            tracing::debug!(%error, "could not read the roster");
            return false;
        }
    };
    let roster = if object.tag == known_tag {
        Cow::Borrowed(&known.roster)
    } else {
        match Roster::decode(&object.body) {
            Ok(roster) => Cow::Owned(roster),
            Err(error) => return distrust(shared, &error.to_string()),
        }
    };
    if roster.secret.0 != known.roster.secret.0 {
        return distrust(shared, "it was replaced");
    }
    if roster.version <= known.roster.version && roster.nonce != known.roster.nonce {
        return distrust(shared, "it went backwards");
    }
    if roster.version < heard_of {
        return distrust(
            shared,
            "a peer, its floor or a head has seen a newer one: see `freshet adopt --force`",
        );
    }
    if roster.version < expected {
        // Or else that one head is wrong, which must not stop the other namespaces.
        shared.lock().0.expected = roster.version;
        report("a head names an owner that joined after it: see `freshet adopt --force`");
    }
    shared.take_in(sent, &roster, object.tag);
    true
}

/// Gives `false`, as the outcome of a read.
fn distrust(shared: &Shared, reason: &str) -> bool {
    let (mut state, _) = shared.lock();
    if state.trust == Trust::Sound {
        state.trust = Trust::InDoubt;
    }
    // It may rest on an earlier read of this same roster.
    shared.proof.store(None);
    drop(state);
    report(reason);
    false
}

pub(super) fn report(reason: &str) {
    metrics::counter!("freshet_roster_distrusted_total").increment(1);
    tracing::error!(reason, "the roster cannot be trusted");
}

/// Hurries the reader for as long as it lives.
struct Waiting<'a>(&'a Shared);

impl<'a> Waiting<'a> {
    fn begin(shared: &'a Shared) -> Self {
        let (mut state, _) = shared.lock();
        state.lease.waiting += 1;
        if state.lease.waiting == 1 {
            shared.reader_wanted.notify_one();
        }
        Self(shared)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().0.lease.waiting -= 1;
    }
}

pub(super) async fn wait_for_proof(
    shared: &Shared,
    incarnation: Incarnation,
    asked: Instant,
) -> Result<(), NoProof> {
    metrics::counter!("freshet_proof_waits_total").increment(1);
    let _waiting = Waiting::begin(shared);
    loop {
        let answered = shared.answered.notified();
        if shared.is_proved(incarnation, asked) {
            return Ok(());
        }
        if let Standing::Evicted { .. } = shared.view.load().standing(incarnation) {
            return Err(NoProof::Evicted);
        }
        answered.await;
    }
}
