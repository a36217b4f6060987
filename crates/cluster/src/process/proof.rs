//! Lets requests wait until [`crate::freshness`] covers them, and wakes the tasks that get the evidence.

use std::time::Duration;

use freshet_host::Instant;

use super::second_opinion;
use super::state::Shared;
use crate::freshness::{Freshness, Need};
use crate::{Incarnation, NoProof, Standing, Ticket};

/// How often a request that waits for the bucket looks whether that has an outage.
pub(super) const OUTAGE_CHECK: Duration = Duration::from_millis(500);
/// In an outage nothing else can prove a request, so it waits this long for sponsors that are late.
const LATE_ROLL_CALL_LIMIT: Duration = Duration::from_secs(1);

/// See [`crate::Cluster::draw_ticket`].
pub(super) fn draw(shared: &Shared) -> Ticket {
    let (ticket, held_until) =
        hurrying_reader(shared, |it, now| (it.draw(now), it.held_until(now)));
    match ticket.first_need {
        Need::Nothing => {}
        Need::RollCall if held_until.is_some() => {}
        Need::RollCall => shared.roll_call_wanted.notify_one(),
        Need::RosterRead => count_wait(),
    }
    ticket
}

/// Makes a `change`, and wakes the reader if that brings its next read forward.
fn hurrying_reader<T>(shared: &Shared, change: impl FnOnce(&mut Freshness, Instant) -> T) -> T {
    let (mut state, now) = shared.lock();
    let due = state.freshness.schedule.next_read();
    let outcome = change(&mut state.freshness, now);
    if state.freshness.schedule.next_read() < due {
        shared.reader_wanted.notify_one();
    }
    outcome
}

fn count_wait() {
    metrics::counter!("freshet_proof_waits_total").increment(1);
}

/// See [`crate::Cluster::redeem`].
pub(super) async fn redeem(
    shared: &Shared,
    ticket: Ticket,
    me: Incarnation,
    deadline: Instant,
) -> Result<(), NoProof> {
    let mut since = None;
    loop {
        let called = shared.roll_called.notified();
        let (need, held_until, has_passed) = {
            let (mut state, now) = shared.lock();
            let need = state.freshness.poll(me, ticket, *since.get_or_insert(now), now);
            (need, state.freshness.held_until(now), state.freshness.has_quorum(me, ticket))
        };
        match need {
            Need::Nothing if has_passed => return Ok(()),
            Need::Nothing => return Box::pin(second_opinion::confirm(shared, me)).await,
            Need::RollCall if held_until.is_some() => {}
            Need::RollCall => shared.roll_call_wanted.notify_one(),
            Need::RosterRead => break,
        }
        called.await;
    }
    if !ticket.needs_bucket() {
        count_wait();
    }
    let is_covered = |freshness: &Freshness| freshness.covers(me, ticket);
    let (limit, has_called) = (shared.host.now() + LATE_ROLL_CALL_LIMIT, !ticket.needs_bucket());
    let may_come = || !shared.is_in_outage() || has_called && shared.host.now() < limit;
    Box::pin(read_until(shared, ticket.drawn, me, (deadline, may_come), is_covered)).await?;
    let has_passed = shared.lock().0.freshness.has_quorum(me, ticket);
    if has_passed { Ok(()) } else { Box::pin(second_opinion::confirm(shared, me)).await }
}

/// See [`crate::Cluster::roll_call_passed`].
pub(super) async fn roll_call_passed(shared: &Shared, ticket: Ticket, me: Incarnation) {
    loop {
        let called = shared.roll_called.notified();
        if shared.lock().0.freshness.has_passed_roll_call(me, ticket) {
            return;
        }
        called.await;
    }
}

/// Waits for a read of the roster that shows `me`, and is sent after the call.
pub(super) async fn by_roster(
    shared: &Shared,
    me: Incarnation,
    deadline: Instant,
) -> Result<(), NoProof> {
    let asked = shared.host.now();
    let is_listed = |freshness: &Freshness| freshness.is_listed(me, asked);
    count_wait();
    read_until(shared, asked, me, (deadline, || !shared.is_in_outage()), is_listed).await?;
    Box::pin(second_opinion::confirm(shared, me)).await
}

async fn read_until(
    shared: &Shared,
    asked: Instant,
    me: Incarnation,
    (deadline, may_come): (Instant, impl Fn() -> bool),
    is_covered: impl Fn(&Freshness) -> bool,
) -> Result<(), NoProof> {
    let is_covered = || is_covered(&shared.lock().0.freshness);
    let proof = async {
        let _waiting = Waiting::begin(shared, asked);
        loop {
            let answered = shared.answered.notified();
            if is_covered() {
                return Ok(());
            }
            if let Standing::Evicted = shared.view.load().standing(me) {
                return Err(NoProof::Evicted);
            }
            answered.await;
        }
    };
    let (host, mut proof) = (&shared.host, std::pin::pin!(proof));
    while may_come() {
        match host.until(deadline.min(host.now() + OUTAGE_CHECK), &mut proof).await {
            Ok(result) => return result,
            Err(_) if host.now() >= deadline => break,
            Err(_) => {}
        }
    }
    Err(NoProof::TimedOut)
}

/// Has reads that prove nothing repeated, for as long as it lives.
struct Waiting<'a>(&'a Shared);

impl<'a> Waiting<'a> {
    fn begin(shared: &'a Shared, asked: Instant) -> Self {
        hurrying_reader(shared, |Freshness { schedule, .. }, _| {
            schedule.waiting += 1;
            schedule.want_proof_at(asked);
        });
        Self(shared)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().0.freshness.schedule.waiting -= 1;
    }
}
