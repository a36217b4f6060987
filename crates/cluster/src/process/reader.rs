//! Reads the roster on the lease's schedule, and lets queries wait for a proof.

use std::sync::Arc;

use freshet_host::Instant;

use super::state::Shared;
use crate::{Incarnation, NoProof, ROSTER_KEY, Roster, Standing};

pub(super) async fn run(shared: Arc<Shared>) {
    loop {
        let due = {
            let (mut state, now) = shared.lock();
            if now >= state.lease.next_read() {
                state.lease.on_send(now);
                let reader = shared.clone();
                shared.host.detach(async move { read(&reader).await });
            }
            state.lease.next_read()
        };
        let _ = shared.host.until(due, shared.reader_wanted.notified()).await;
    }
}

/// One read. A roster that is missing, damaged or not a successor of ours proves nothing.
pub(super) async fn read(shared: &Shared) {
    let (known, known_tag, sent) = {
        let (state, now) = shared.lock();
        (shared.view.load_full(), state.tag.clone(), now)
    };
    let object = match shared.bucket.get_once(ROSTER_KEY).await {
        Ok(Some(object)) => object,
        Ok(None) => return distrust("it is missing"),
        Err(error) => return tracing::debug!(%error, "could not read the roster"),
    };
    if object.tag == known_tag {
        return shared.take_in(sent, &known.roster, object.tag);
    }
    match Roster::decode(&object.body) {
        Err(error) => distrust(&error.to_string()),
        Ok(roster) if roster.secret.0 != known.roster.secret.0 => distrust("it was replaced"),
        Ok(roster)
            if roster.version > known.roster.version || roster.nonce == known.roster.nonce =>
        {
            shared.take_in(sent, &roster, object.tag);
        }
        Ok(_) => distrust("it went backwards"),
    }
}

fn distrust(reason: &str) {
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
