//! Accepts connections, knows how long each may have waited, and closes the port gracefully.
//!
//! A client cannot tell what became of a request that crosses the closing of its connection. So a full port
//! leaves newcomers in its [lobby](super::lobby), and makes room by ending connections with their replies, which is
//! safe. It closes silent ones only after some seconds, and spares those with a key in a flood of strangers.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_cluster::{Callee, Cluster, LastPause, Secret};
use freshet_host::{Host, Instant, Task, vital};
use futures::FutureExt;
use futures::future::{join, lazy};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::connection;
use super::connection_state::Sweep;
use super::lobby::{Caller, Guest, Lobby};
use super::peer::Called;
use super::site::{Process, ServerSettings, Site};
use super::starting::{CROWD, Starting};
use crate::keys::Tenant;
use crate::{IndexerNode, Node};

const ACCEPT_BACKLOG: i32 = 8192;
/// How often an idle port looks at its queue, and a full one for room.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often those in the lobby look for a place.
const PLACE_POLL: Duration = Duration::from_millis(2);
const MIN_LOBBY: usize = 128;
/// Strangers are what fills a port if they have more than one in this many of its connections.
const STRANGERS_ONE_IN: usize = 4;
/// Those then make room once they have shown no key for this long. Any other connection does once it has
/// been idle, and the port crowded, for this long. A client that is busy can take over a second to send.
const CROWDED_TIMEOUT: Duration = Duration::from_secs(3);
/// Once that share of the port has had to make room, they are a flood, and each gets only this.
const FLOODED_TIMEOUT: Duration = Duration::from_secs(1);
/// A port is crowded until it has not been full for this long.
const CROWDING_ENDS_AFTER: Duration = Duration::from_secs(1);
/// Before idle connections are closed, requests already on their way get this long to arrive.
const CLOSING_NOTICE: Duration = Duration::from_millis(500);
const LAST_REQUESTS_TIMEOUT: Duration = Duration::from_secs(3);
/// Requests in hand get this long even if handing over has used up the time for stopping.
const MIN_TIME_FOR_LAST_REPLIES: Duration = Duration::from_secs(10);

/// An open port. It answers probes at once, and the rest once it has a node or an indexer.
pub struct Server {
    address: SocketAddr,
    port: Arc<Port>,
    accepting: Task<()>,
}

struct Port {
    site: Arc<Site>,
    places: Arc<Semaphore>,
    sweeps: watch::Sender<Sweep>,
    /// The lobby leaves the other file descriptors to the bucket, the peers and the cache.
    max_sockets: usize,
    /// Most likely for lack of those, so that room is to be made though there are places.
    has_failed_to_accept: AtomicBool,
    /// Told when a place is taken.
    filled: Notify,
}

/// Whose connections leave no room for another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Crowd {
    Strangers,
    Everybody,
}

/// A spell in which one crowd fills the port.
struct Crowding {
    crowd: Crowd,
    began: Instant,
    last_full: Instant,
    /// How many connections have ended while room was being made.
    ended: usize,
}

impl Crowding {
    /// Notes that the port is full, in the `latest` spell or in a new one.
    fn note_full(latest: &mut Option<Self>, crowd: Crowd, now: Instant) -> &mut Self {
        latest.take_if(|it| it.crowd != crowd || now - it.last_full >= CROWDING_ENDS_AFTER);
        let spell = latest.get_or_insert(Self { crowd, began: now, last_full: now, ended: 0 });
        spell.last_full = now;
        spell
    }
}

impl Server {
    /// Starts listening.
    pub fn bind(host: Host, address: SocketAddr, settings: ServerSettings) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(ACCEPT_BACKLOG)?;
        let socket = std::net::TcpListener::from(socket);
        let address = socket.local_addr()?;
        let listener = Listener {
            waiting: TcpListener::from_std(socket.try_clone()?)?,
            socket,
            found_empty: host.now(),
        };
        let places = Arc::new(Semaphore::new(settings.max_connections as usize));
        let site = Arc::new(Site::new(host.clone(), settings));
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let (max_sockets, (sweeps, has_failed_to_accept, filled)) =
            ((descriptors / 4 * 3) as usize, Default::default());
        let port =
            Arc::new(Port { site, places, sweeps, max_sockets, has_failed_to_accept, filled });
        let accepting = join(port.clone().accept(listener), port.clone().keep_room());
        Ok(Self {
            address,
            accepting: host.spawn(vital::task("listener", accepting.map(drop))),
            port,
        })
    }

    /// Where it listens.
    pub fn url(&self) -> String {
        let scheme = if self.port.site.settings.tls.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", self.address)
    }

    /// Serves `node` until `stop` completes, then stops it without failing a request in hand.
    /// Clients that are still sending or reading are waited for until `patience` after that.
    pub async fn run_node(self, node: Node, stop: impl Future<Output = ()>, patience: Duration) {
        let (called, probed) = (self.called(node.cluster(), node.clone()), node.clone());
        let is_ready = Box::new(move || probed.is_ready());
        self.attach(Process { called, is_ready, node: Some(node.clone()) });
        stop.await;
        let deadline = self.port.site.host.now() + patience;
        node.hand_over().await;
        self.close(deadline).await;
        node.leave().await;
    }

    /// Serves `indexer` until `stop` completes, then stops it.
    pub async fn run_indexer(self, indexer: IndexerNode, stop: impl Future<Output = ()>) {
        let cluster = indexer.cluster().clone();
        let called = self.called(&cluster, indexer.clone());
        self.attach(Process { called, is_ready: Box::new(move || cluster.is_ready()), node: None });
        stop.await;
        indexer.stop().await;
    }

    /// Answers the calls of whoever knows `secret`, outside any cluster. This lets the links be
    /// measured by themselves.
    pub fn answer_peers(&self, secret: Secret, callee: impl Callee) {
        let (host, callee) = (self.port.site.host.clone(), Arc::new(callee));
        let threads = self.port.site.settings.threads.clone();
        let called =
            Called { host, threads, secret, callee, last_pause: Arc::new(LastPause::default) };
        self.attach(Process { called, is_ready: Box::new(|| true), node: None });
    }

    pub(super) fn attach(&self, process: Process) {
        self.port.site.process.get_or_init(|| process);
    }

    fn called(&self, cluster: &Cluster, callee: impl Callee) -> Called {
        let cluster = cluster.clone();
        Called {
            host: self.port.site.host.clone(),
            threads: self.port.site.settings.threads.clone(),
            secret: cluster.view().roster.secret.clone(),
            callee: Arc::new(callee),
            last_pause: Arc::new(move || cluster.last_pause()),
        }
    }

    /// Sees the clients out. Peers' links stay up.
    async fn close(self, deadline: Instant) {
        let Self { port, accepting, .. } = self;
        drop(accepting);
        port.site.closing.store(true, Relaxed);
        // A client that reuses a connection just as we close it cannot tell whether its write was
        // applied. Each reply now closes its own connection, so a busy pool soon has none left.
        let until_quiet = async {
            sleep(CLOSING_NOTICE).await;
            while port.site.has_late_request.swap(false, Relaxed) {
                sleep(CLOSING_NOTICE).await;
            }
        };
        let _ = timeout(LAST_REQUESTS_TIMEOUT, until_quiet).await;
        port.sweeps.send_modify(|sweep| sweep.opened_before = port.site.host.now());
        let all = port.places.acquire_many(port.site.settings.max_connections);
        let host = &port.site.host;
        if host.until(deadline.max(host.now() + MIN_TIME_FOR_LAST_REPLIES), all).await.is_err() {
            tracing::warn!("some clients were still connected when the port closed");
        }
    }
}

impl Port {
    async fn accept(self: Arc<Self>, mut listener: Listener) {
        let (mut lobby, mut starting) = (Lobby::new(self.site.clone()), Starting::default());
        loop {
            self.sweep_after_pause();
            while let Some((guest, caller, place)) =
                lobby.next(|it| starting.may_start(it, &self.site).then(|| self.take_place(it))?)
            {
                self.start(guest, caller, place, &mut starting);
            }
            let accepted = tokio::select! {
                biased;
                () = lobby.listen() => continue,
                accepted = listener.next(self.site.host.now()) => accepted,
                () = sleep(PLACE_POLL), if lobby.has_lines() => continue,
            };
            match accepted {
                Ok(Some(socket)) => {
                    let guest = Guest { socket, opened: listener.found_empty, is_writing: false };
                    let is_calm =
                        !lobby.has_lines() && lobby.len() < CROWD && !starting.has_crowd();
                    match is_calm.then(|| self.take_place(Caller::Unknown)).flatten() {
                        Some(place) => self.start(guest, Caller::Unknown, place, &mut starting),
                        None => lobby.enter(guest),
                    }
                    lobby.shrink_to(self.lobby_capacity());
                    tokio::task::consume_budget().await;
                }
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    self.has_failed_to_accept.store(true, Relaxed);
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    fn start(
        &self,
        guest: Guest,
        caller: Caller,
        place: OwnedSemaphorePermit,
        starting: &mut Starting,
    ) {
        let (site, sweeps) = (self.site.clone(), self.sweeps.subscribe());
        let (tenant, is_in_a_crowd) = match caller {
            Caller::Key(tenant) => (tenant, starting.is_crowd(caller) && !guest.is_writing),
            Caller::Unknown | Caller::Stranger => (Tenant::NOBODY, true),
        };
        let counted = starting.count(caller, self.site.host.now());
        let serve = lazy(|_| drop(counted))
            .then(move |()| connection::serve(site, guest.socket, guest.opened, sweeps, place));
        self.site.settings.threads.spawn_client(tenant, is_in_a_crowd, serve.map(drop)).detach();
    }

    fn take_place(&self, caller: Caller) -> Option<OwnedSemaphorePermit> {
        self.check_room(caller).ok()?;
        self.filled.notify_one();
        self.places.clone().try_acquire_owned().ok()
    }

    /// A connection in the lobby takes only a file descriptor, and what the kernel has received for it.
    fn lobby_capacity(&self) -> usize {
        let spare_sockets = self.max_sockets.saturating_sub(self.taken());
        spare_sockets.min(2 * self.site.settings.max_strangers as usize).max(MIN_LOBBY)
    }

    /// Anybody can make a connection hold memory, so only those with a key go beyond `max_strangers`,
    /// or take the last quarter of the places.
    fn check_room(&self, caller: Caller) -> Result<(), Crowd> {
        let ServerSettings { max_connections, max_strangers, .. } = self.site.settings;
        let (taken, max_strangers) = (self.taken(), max_strangers as usize);
        let strangers = taken.saturating_sub(self.site.trusted_connections());
        let strangers_places = max_strangers.min((max_connections - max_connections / 4) as usize);
        if !matches!(caller, Caller::Key(_)) && strangers >= strangers_places {
            return Err(Crowd::Strangers);
        }
        if taken >= max_strangers && self.site.is_memory_tight() {
            return Err(self.crowd());
        }
        if taken < max_connections as usize { Ok(()) } else { Err(self.crowd()) }
    }

    fn taken(&self) -> usize {
        self.site.settings.max_connections as usize - self.places.available_permits()
    }

    fn crowd(&self) -> Crowd {
        let taken = self.taken();
        let strangers = taken.saturating_sub(self.site.trusted_connections());
        if strangers > taken / STRANGERS_ONE_IN { Crowd::Strangers } else { Crowd::Everybody }
    }

    /// Connections from before a pause can start no write, so clients should not keep them.
    fn sweep_after_pause(&self) {
        let pause = self.site.last_pause();
        if pause.has_held(self.sweeps.borrow().opened_before)
            && self.site.host.now() - pause.ended > CLOSING_NOTICE
        {
            self.sweeps.send_modify(|sweep| sweep.opened_before = pause.ended);
        }
    }

    /// Makes room for as long as there is none. Runs for ever.
    async fn keep_room(self: Arc<Self>) {
        let mut crowding = None;
        loop {
            let failed = self.has_failed_to_accept.swap(false, Relaxed).then(|| self.crowd());
            match self.check_room(Caller::Stranger).err().or(failed) {
                Some(crowd) => self.make_room(crowd, &mut crowding).await,
                None => drop(timeout(POLL_INTERVAL, self.filled.notified()).await),
            }
        }
    }

    async fn make_room(&self, crowd: Crowd, crowding: &mut Option<Crowding>) {
        metrics::counter!("freshet_connection_limit_reached_total").increment(1);
        let now = self.site.host.now();
        let ago = |span| Instant::after_boot((now - Instant::default()).saturating_sub(span));
        let (spell, taken) = (Crowding::note_full(crowding, crowd, now), self.taken());
        self.site.wants_room.store(crowd == Crowd::Everybody, Relaxed);
        match crowd {
            Crowd::Strangers => {
                let is_flood = spell.ended > taken / STRANGERS_ONE_IN;
                let limit = if is_flood { FLOODED_TIMEOUT } else { CROWDED_TIMEOUT };
                self.sweeps.send_modify(|sweep| sweep.keyless_before = ago(limit));
            }
            Crowd::Everybody if now - spell.began >= CROWDED_TIMEOUT => {
                self.sweeps.send_modify(|sweep| sweep.idle_before = ago(CROWDED_TIMEOUT));
            }
            Crowd::Everybody => {}
        }
        sleep(POLL_INTERVAL).await;
        self.site.wants_room.store(false, Relaxed);
        spell.ended += taken.saturating_sub(self.taken());
    }
}

struct Listener {
    /// Asked directly, since the runtime's idea of readiness is stale after a pause.
    socket: std::net::TcpListener,
    waiting: TcpListener,
    /// A connection waits in the kernel's queue while the process is paused. All that is known of
    /// its age is that it came after this.
    found_empty: Instant,
}

impl Listener {
    /// The next connection, if one comes within a poll interval.
    async fn next(&mut self, now: Instant) -> io::Result<Option<TcpStream>> {
        match self.socket.accept() {
            Ok((socket, _)) => {
                socket.set_nonblocking(true)?;
                Ok(Some(socket))
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.found_empty = now;
                let accepted = timeout(POLL_INTERVAL, self.waiting.accept()).await.ok();
                accepted.transpose()?.map(|(socket, _)| socket.into_std()).transpose()
            }
            Err(error) => Err(error),
        }
    }
}
