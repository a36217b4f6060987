//! The called end of a link: runs each call in its own task, for as long as the caller waits.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_task::Task;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use freshet_cluster::{Callee, LastPause, Secret, Service};
use freshet_format::encoding;
use freshet_governor::Tenant;
use freshet_host::{Host, Instant};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::AsyncRead;

use super::frame::{CallId, Inbox, Kind, Message, Outbox, microseconds};
use super::handshake;
use crate::net::dormant::Dormant;
use crate::net::threads::Priority;
use crate::net::{Binding, Io, NetworkThreads};
use crate::packed;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A client's request that was held up for longer is declined: its router may have given up, and
/// its client have sent it again. A router that still waits simply sends it once more.
const MAX_TRANSIT: Duration = Duration::from_secs(2);
/// A live caller closes an idle link well before this.
const MAX_SILENCE: Duration = Duration::from_secs(120);
const NEWER_CALL: &str = "it was written by a newer version";

/// The process that links lead to.
#[derive(Clone)]
pub(in crate::net) struct Called {
    pub(in crate::net) host: Host,
    pub(in crate::net) threads: NetworkThreads,
    pub(in crate::net) secret: Secret,
    pub(in crate::net) callee: Arc<dyn Callee>,
    /// When it last woke from a long pause.
    pub(in crate::net) last_pause: Arc<dyn Fn() -> LastPause + Send + Sync>,
}

/// Checks who is calling. If it is a peer, gives the future that serves its link.
pub(in crate::net) async fn accept(
    io: Box<dyn Io>,
    binding: Binding,
    called: Called,
) -> Option<BoxFuture<'static, ()>> {
    let handshake = handshake::accept(io, binding, &called.secret);
    let Ok(Ok(io)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await else {
        metrics::counter!("freshet_peer_handshakes_failed_total").increment(1);
        return None;
    };
    let outbox = Outbox::new(called.host.clone());
    let (running, heard, is_membership) = Default::default();
    let link = Arc::new(Link { called, outbox, running, heard, is_membership });
    Some(link.spawn(link.clone().serve(io)).boxed())
}

struct Link {
    called: Called,
    outbox: Outbox,
    /// Dropping one cancels it.
    running: Mutex<HashMap<CallId, Task<()>>>,
    heard: AtomicBool,
    /// Calls about membership have a link to themselves, so the first of them shows which that is.
    is_membership: AtomicBool,
}

impl Link {
    async fn serve(self: Arc<Self>, io: Box<dyn Io>) {
        let (reading, writing) = tokio::io::split(io);
        let link = self.clone();
        let writer = self.spawn(async move { drop(link.outbox.write(writing).await) });
        tokio::select! {
            biased;
            _ = self.read(reading) => {}
            _ = writer.fallible() => {}
            () = Dormant::new(self.fall_silent()) => {}
        }
        let running = std::mem::take(&mut *self.running.lock());
        drop(running);
    }

    /// Starts the task that reads the link, or the one that writes it.
    fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        let link = self.clone();
        self.called
            .threads
            .spawn_with(move || Priority::of_peer(link.is_membership.load(Relaxed)), task)
    }

    async fn fall_silent(&self) {
        loop {
            tokio::time::sleep(MAX_SILENCE).await;
            if !self.heard.swap(false, Relaxed) {
                return;
            }
        }
    }

    async fn read(self: &Arc<Self>, io: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut inbox = Inbox::new(io);
        // Unfinished messages of which some frame was late.
        let mut late = HashSet::default();
        loop {
            let frame = inbox.next().await?;
            self.heard.store(true, Relaxed);
            if self.is_late(frame.stamp) {
                late.insert(frame.call);
            }
            let Some(message) = frame.message else { continue };
            let (call, late) = (message.call, !late.is_empty() && late.remove(&message.call));
            match message.kind {
                Kind::Call(Service::Forward) if late => {
                    metrics::counter!("freshet_peer_late_calls_total").increment(1);
                    self.send(Kind::Declined, call, Bytes::new());
                }
                Kind::Call(service) => match frame.refusal {
                    Some(no_room) => {
                        let mut body = Vec::new();
                        encoding::write(&no_room, &[], &mut body);
                        self.send(Kind::Declined, call, body.into());
                    }
                    None => self.start(service, message),
                },
                Kind::Unknown => {
                    self.send(Kind::Declined, call, Bytes::from_static(NEWER_CALL.as_bytes()));
                }
                Kind::Ping => self.send(Kind::Reply, call, Bytes::new()),
                Kind::Cancel => self.cancel(call),
                Kind::Reply | Kind::Declined | Kind::Failed => {
                    return Err(io::Error::other("a caller sent a reply"));
                }
            }
        }
    }

    fn is_late(&self, stamp: i64) -> bool {
        let transit = microseconds(self.called.host.now()).saturating_sub(stamp);
        // A stamp is cut to whole microseconds, so the call was sent before the next one began.
        let sent_by =
            u64::try_from(stamp).map(|it| Duration::from_micros(it) + Duration::from_nanos(999));
        transit > MAX_TRANSIT.as_micros() as i64
            || sent_by
                .map_or(true, |it| (self.called.last_pause)().has_held(Instant::after_boot(it)))
    }

    fn start(self: &Arc<Self>, service: Service, Message { call, to, body, .. }: Message) {
        let tenant = (service == Service::Forward).then(|| packed::tenant_of(&body)).flatten();
        let link = self.clone();
        let run = async move {
            let Called { host, callee, .. } = &link.called;
            let answer = AssertUnwindSafe(match service {
                // One step of a job can copy hundreds of megabytes, and an indexer is a sponsor too.
                Service::Job => {
                    let callee = callee.clone();
                    host.spawn(async move { callee.answer(to, service, body).await }).boxed()
                }
                _ => callee.answer(to, service, body),
            });
            let (kind, body) = match answer.catch_unwind().await {
                Ok(Some(reply)) => (Kind::Reply, reply),
                Ok(None) => (Kind::Declined, Bytes::new()),
                Err(_) => (Kind::Failed, Bytes::new()),
            };
            let task = link.running.lock().remove(&call);
            task.into_iter().for_each(Task::detach);
            link.send(kind, call, body);
        };
        let is_membership = service == Service::Cluster;
        self.is_membership.store(is_membership, Relaxed);
        // A roll call or a ping is answered at once, and so needs no task. Any other is polled again by its own.
        let mut run = Box::pin(run);
        if is_membership && run.as_mut().now_or_never().is_some() {
            return;
        }
        // Locked first, so that the task cannot remove its entry before it is there.
        let mut running = self.running.lock();
        let (priority, tenant) =
            (Priority::of_peer(is_membership), tenant.unwrap_or(Tenant::NOBODY));
        running.insert(call, self.called.threads.spawn_for(tenant, priority, run));
    }

    /// A reply already queued is still sent whole, since the caller may hold its beginning.
    fn cancel(&self, call: CallId) {
        let task = self.running.lock().remove(&call);
        drop(task);
    }

    fn send(&self, kind: Kind, call: CallId, body: Bytes) {
        self.outbox.push(Message::new(kind, call, body), self.called.host.now());
    }
}
