//! Accepts connections, knows how long each may have waited, and closes the port gracefully.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_cluster::{Callee, Cluster, LastPause, Secret};
use freshet_host::{Host, Instant, Task};
use futures::FutureExt;
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::connection;
use super::connection_state::Sweep;
use super::peer::Called;
use super::site::{Process, ServerSettings, Site};
use crate::{IndexerNode, Node};

const ACCEPT_BACKLOG: i32 = 8192;
/// How often an idle port looks at its queue, and a full one for room.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// When the port is full, a connection that has been idle, or keyless, for this long makes room.
const CROWDED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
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
}

/// Whose connections leave no room for another.
enum Crowd {
    Strangers,
    Everybody,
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
        let port = Arc::new(Port { site, places, sweeps: watch::Sender::default() });
        Ok(Self { address, accepting: host.spawn(port.clone().accept(listener)), port })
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
        loop {
            self.sweep_after_pause();
            let place = match self.take_place() {
                Ok(place) => place,
                Err(crowd) => {
                    self.make_room(crowd).await;
                    continue;
                }
            };
            match listener.next(self.site.host.now()).await {
                Ok(Some(socket)) => {
                    let (site, sweeps) = (self.site.clone(), self.sweeps.subscribe());
                    let opened = listener.found_empty;
                    let serve = connection::serve(site, socket, opened, sweeps, place);
                    self.site.settings.threads.spawn(serve.map(drop)).detach();
                    tokio::task::consume_budget().await;
                }
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    self.make_room(Crowd::Everybody).await;
                }
            }
        }
    }

    /// Anybody can make a connection hold memory, so only those with a key go beyond `max_strangers`.
    fn take_place(&self) -> Result<OwnedSemaphorePermit, Crowd> {
        let ServerSettings { max_connections, max_strangers, .. } = self.site.settings;
        let taken = max_connections as usize - self.places.available_permits();
        let place = self.places.clone().try_acquire_owned().map_err(|_| Crowd::Everybody)?;
        if taken >= max_strangers as usize && self.site.is_memory_tight() {
            return Err(Crowd::Everybody);
        }
        if taken >= max_strangers as usize + self.site.trusted_connections() {
            return Err(Crowd::Strangers);
        }
        Ok(place)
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

    async fn make_room(&self, crowd: Crowd) {
        metrics::counter!("freshet_connection_limit_reached_total").increment(1);
        let uptime = self.site.host.now() - Instant::default();
        let before = Instant::after_boot(uptime.saturating_sub(CROWDED_IDLE_TIMEOUT));
        self.sweeps.send_modify(|sweep| match crowd {
            Crowd::Strangers => sweep.keyless_before = before,
            Crowd::Everybody => sweep.idle_before = before,
        });
        sleep(POLL_INTERVAL).await;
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
