//! Makes every call to another member, directly or by a [detour](crate::peers::link), and reports how it
//! went to the [table](crate::peers::table).
//!
//! Either way a call runs at most once, and never on a member of another store. A client's change is
//! dropped by any process on its way that may have held it through a [pause](crate::peers::pause).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_format::envelope;
use freshet_host::{Host, Instant, Lane, Task};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::messages::{Reply, Request};
use super::state::Shared;
use crate::peers::clocks::MAX_READING_AGE;
use crate::{CallError, Incarnation, LastPause, Member, Service, Standing, View, Way, Wire};

/// How long a call waits for a roster that is new enough to show its callee.
const UNSEEN_LIMIT: Duration = Duration::from_secs(1);
/// A callee that was evicted may be alive and about to reply. Hanging up at once would turn its
/// definite answer to a write into an unknown outcome. Its successor must wait longer in any case.
const MAX_WAIT_AFTER_EVICTION: Duration = Duration::from_millis(100);
/// A call over a cut link simply hangs. So one that is given up counts as lost, if its callee has
/// answered nothing for this long since it was sent.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// The least time between readings of a peer's clock for changes. A write takes a hundred times as long.
const READING_SPACING: Duration = Duration::from_millis(4);
/// A larger body is copied on the write lane, and not within the caller's task.
const MAX_INLINE_BYTES: usize = 1 << 20;

/// Asks its receiver to make a call, to the same service by which it came.
#[derive(Serialize, Deserialize)]
pub struct Detour {
    to: Incarnation,
    is_change: bool,
    /// What the callee is to get.
    #[serde(skip)]
    pub body: Bytes,
}

/// What became of that call.
#[derive(Serialize, Deserialize)]
enum Passed {
    Replied {
        #[serde(skip)]
        body: Bytes,
    },
    Failed(CallError),
}

impl Detour {
    /// The detour that a call's `body` asks for, if any.
    pub fn asked_by(body: &Bytes) -> Option<Self> {
        body.starts_with(Self::PREFIX).then(|| Self::decode(body).ok())?
    }
}

impl Wire for Detour {
    const PREFIX: &[u8] = b"FMDT";

    fn body(&mut self) -> Option<&mut Bytes> {
        Some(&mut self.body)
    }
}

impl Wire for Passed {
    fn body(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Replied { body } => Some(body),
            Self::Failed(_) => None,
        }
    }
}

/// See [`crate::Cluster::spawn_near_links`].
pub(super) fn spawn_near_links<T: Send + 'static>(
    shared: &Shared,
    task: impl Future<Output = T> + Send + 'static,
) -> Task<T> {
    let (task, handle) = task.remote_handle();
    shared.transport.spawn_near_links(&shared.host, task.boxed());
    handle
}

pub(super) async fn encode(host: &Host, mut message: impl Wire + Send + 'static) -> Bytes {
    if message.body().is_some_and(|body| body.len() > MAX_INLINE_BYTES) {
        return Box::pin(host.compute(Lane::Write, || message.encode())).await;
    }
    message.encode()
}

pub(super) fn decode<R: Wire>(reply: &Bytes) -> Result<R, CallError> {
    R::decode(reply)
        .map_err(|error| CallError::NoReply(format!("its reply is unreadable: {error}")))
}

/// See [`crate::Cluster::call`].
pub(super) async fn call(
    shared: &Arc<Shared>,
    Way { to, via, change_held_since }: Way,
    service: Service,
    mut body: Bytes,
) -> Result<Bytes, CallError> {
    if via.is_some() {
        let detour = Detour { to, is_change: change_held_since.is_some(), body };
        body = encode(&shared.host, detour).await;
    }
    let next = via.unwrap_or(to);
    if let Some(since) = change_held_since {
        check_not_paused(shared, next, since).await?;
    }
    let reply = send_until_evicted(shared, next, service, body).await?;
    if via.is_none() {
        return Ok(reply);
    }
    match decode(&reply)? {
        Passed::Replied { body } => Ok(body),
        Passed::Failed(error) => Err(error),
    }
}

/// See [`crate::Cluster::pass_on`].
pub(super) async fn pass_on(
    shared: &Arc<Shared>,
    service: Service,
    Detour { to, is_change, body }: Detour,
    arrived: Instant,
) -> Bytes {
    let way = Way { to, via: None, change_held_since: is_change.then_some(arrived) };
    let passed = match call(shared, way, service, body).await {
        Ok(body) => Passed::Replied { body },
        Err(error) => Passed::Failed(error),
    };
    encode(&shared.host, passed).await
}

/// A direct call about membership. `None` unless it is answered within `limit`.
pub(super) async fn ask(
    shared: &Shared,
    to: Incarnation,
    request: &Request,
    limit: Duration,
) -> Option<Reply> {
    let view = shared.view.load_full();
    // A sponsor that was evicted for lack of the bucket can still give its word.
    let former =
        || view.roster.former_member(to).filter(|_| matches!(request, Request::Disown(..)));
    let callee = view.member(to).or_else(former)?;
    let call = send(shared, &view, callee, Service::Cluster, envelope::encode(request));
    decode(&shared.host.timeout(limit, call).await.ok()?.ok()?).ok()
}

/// Fails if this process may have stood still `since` it got a change for `callee`. That
/// takes a look at one peer's clock, in case ours stood still too. All the changes that came before a look
/// was asked for share it.
async fn check_not_paused(
    shared: &Arc<Shared>,
    callee: Incarnation,
    since: Instant,
) -> Result<(), CallError> {
    let reading = {
        let (mut state, now) = shared.lock();
        let peer = state.peers.clocks.best_for(callee, now);
        peer.map(|peer| {
            let read = read_clock(shared.clone(), peer, state.clock_checks.next_due);
            let start = || spawn_near_links(shared, read).shared();
            state.clock_checks.next.entry(peer).or_insert_with(start).clone()
        })
    };
    if let Some(reading) = reading
        && !reading.await
    {
        return Err(CallError::NotDelivered("no peer's clock could be read".into()));
    }
    let unheld = shared.lock().0.stalls.last_pause.check_change_held_since(since);
    unheld.map_err(|error| CallError::NotDelivered(error.to_string()))
}

/// Whether `peer`, asked when that is `due`, has told us its clock.
async fn read_clock(shared: Arc<Shared>, peer: Incarnation, due: Instant) -> bool {
    if shared.host.now() < due {
        shared.host.sleep_until(due).await;
    }
    let asked = {
        let (mut state, now) = shared.lock();
        state.clock_checks.next.remove(&peer);
        state.clock_checks.next_due = now + READING_SPACING;
        now
    };
    let Some(uptime) = uptime_of(&shared, peer).await else { return false };
    compare_clocks(&shared, peer, uptime, asked);
    true
}

/// Reads the monotonic clock of a member.
pub(super) async fn uptime_of(shared: &Shared, member: Incarnation) -> Option<Duration> {
    if shared.view.load().own_incarnations.contains(&member) {
        return Some(shared.host.now() - Instant::default());
    }
    let ping = Request::Ping(shared.view.load().roster.version);
    // By the time that it is given up, this peer's reading is too old to be chosen again.
    match Box::pin(ask(shared, member, &ping, MAX_READING_AGE)).await? {
        Reply::Pong { uptime, .. } => uptime,
        _ => None,
    }
}

/// Counts it as a pause if the clock of `peer`, which we `asked` for then, has run on without ours.
pub(super) fn compare_clocks(shared: &Shared, peer: Incarnation, uptime: Duration, asked: Instant) {
    let (mut state, now) = shared.lock();
    if state.peers.clocks.shows_freeze(peer, uptime, asked, now) {
        tracing::warn!("this process was frozen, and its clock with it");
        state.stalls.last_pause = LastPause { ended: now };
    }
}

async fn send_until_evicted(
    shared: &Shared,
    to: Incarnation,
    service: Service,
    body: Bytes,
) -> Result<Bytes, CallError> {
    if shared.view.load().standing(to) == Standing::Unseen {
        shared.expect(to.admitted);
        let seen = shared.view_where(|view| view.standing(to) != Standing::Unseen);
        let _ = shared.host.timeout(UNSEEN_LIMIT, seen).await;
    }
    let evicted = async {
        shared.view_where(|view| view.member(to).is_none()).await;
        shared.host.sleep(MAX_WAIT_AFTER_EVICTION).await;
    };
    let view = shared.view.load_full();
    let absent = || CallError::NotDelivered("it is not in the roster".into());
    let member = view.member(to).ok_or_else(absent)?;
    tokio::select! {
        biased;
        reply = send(shared, &view, member, service, body) => reply,
        () = evicted => Err(CallError::NoReply("it was evicted".into())),
    }
}

/// One call to a member, whose failure makes us watch it.
async fn send(
    shared: &Shared,
    view: &View,
    member: &Member,
    service: Service,
    body: Bytes,
) -> Result<Bytes, CallError> {
    let to = member.incarnation;
    let (is_confirmed, now) = {
        let (state, now) = shared.lock();
        (state.confirmed.contains(&to), now)
    };
    let pending = Pending { shared, to, work_sent: (service != Service::Cluster).then_some(now) };
    let confirmed = if is_confirmed { Ok(()) } else { Box::pin(confirm(shared, member)).await };
    if let Err(error) = confirmed {
        pending.end(Some(&error));
        return Err(CallError::NotDelivered(error.to_string()));
    }
    let is_elsewhere = |me| view.member(me).is_some_and(|it: &Member| it.zone != member.zone);
    let crosses_zones = member.zone.is_some() && view.me.is_some_and(is_elsewhere);
    if crosses_zones {
        count_across_zones(service, &body);
    }
    let reply = shared.transport.call(member, &view.roster.secret, service, body).await;
    if crosses_zones && let Ok(body) = &reply {
        count_across_zones(service, body);
    }
    pending.end(reply.as_ref().err());
    reply
}

/// Only callers count, so that the sum over all processes has each byte once.
fn count_across_zones(service: Service, body: &Bytes) {
    let purpose = match service {
        Service::Cluster | Service::Echo => "membership",
        Service::Forward => "requests",
        Service::Namespace => "replicas",
        Service::Job => "indexing",
    };
    metrics::counter!("freshet_cross_zone_bytes_total", "purpose" => purpose)
        .increment(body.len() as u64);
}

/// Succeeds if `member` shows that it shares our store.
async fn confirm(shared: &Shared, member: &Member) -> Result<(), CallError> {
    if shared.is_on_our_store(member).await? {
        return Ok(());
    }
    // A process that leaves deletes its pulse, so that its absence shows nothing.
    if !shared.lock().0.membership.is_leaving() {
        // The failure detector will now drop it from our copy of the roster, which does it no harm.
        tracing::error!(member = member.name, "a member runs on another store: ours is a copy");
    }
    Err(CallError::NotDelivered("it runs on another store".into()))
}

/// Reports a call to the table, even if it is given up.
struct Pending<'a> {
    shared: &'a Shared,
    to: Incarnation,
    /// `None` for a call about membership, and once it has ended.
    work_sent: Option<Instant>,
}

impl Pending<'_> {
    fn end(mut self, error: Option<&CallError>) {
        let (is_work, (mut state, now)) = (self.work_sent.take().is_some(), self.shared.lock());
        let Some(error) = error.filter(|error| error.no_room().is_none()) else {
            return state.peers.on_reply(self.to, now);
        };
        state.peers.on_failure(self.to, !error.may_have_run(), now);
        if is_work {
            state.peers.on_lost_work(self.to);
        }
        self.shared.watcher_wanted.notify_one();
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let Some(sent) = self.work_sent else { return };
        let (mut state, now) = self.shared.lock();
        if now >= sent.max(state.peers.last_heard(self.to)) + LOST_AFTER {
            state.peers.on_lost_work(self.to);
        }
    }
}
