//! Real links to a real port, behind which a scripted callee stands in for a node.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::{
    CallError, Callee, Incarnation, Member, Role, RosterVersion, Secret, Service, Transport,
};
use freshet_host::{Host, Instant};
use freshet_model::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};

use super::frame::{Inbox, Kind};
use super::{Called, Peers};
use crate::forward::{Attempt, Request};
use crate::keys::Tenant;
use crate::net::site::Process;
use crate::net::{NetworkThreads, Server, ServerSettings, Tls};
use crate::{Keys, packed};

const SECRET: Secret = Secret([7; 32]);
const ME: Incarnation = Incarnation { admitted: RosterVersion(3), token: 9 };

/// Echoes a body, except that it panics at "panic" and never answers "hang". A query takes its thread for a moment.
struct Script(mpsc::UnboundedSender<&'static str>);

struct OnDrop<'a>(&'a Script);

impl Drop for OnDrop<'_> {
    fn drop(&mut self) {
        let _ = self.0.0.send("dropped");
    }
}

#[async_trait]
impl Callee for Script {
    async fn answer(&self, to: Incarnation, _: Service, body: Bytes) -> Option<Bytes> {
        assert_ne!(body, "panic");
        if body == "hang" {
            let _on_drop = OnDrop(self);
            self.0.send("hanging").unwrap();
            std::future::pending().await
        }
        if packed::is_query(&body) {
            std::thread::sleep(Duration::from_millis(1));
        }
        (to == ME).then_some(body)
    }
}

struct Fixture {
    host: Host,
    peers: Peers,
    member: Member,
    events: tokio::sync::Mutex<mpsc::UnboundedReceiver<&'static str>>,
    woke: Arc<Mutex<Instant>>,
    _server: Server,
}

impl Fixture {
    fn start(tls: Option<Tls>) -> Self {
        let host = Host::system(1);
        let threads = NetworkThreads::start(2).unwrap();
        let render_metrics = Box::new(String::new);
        let settings = ServerSettings {
            threads: threads.clone(),
            tls,
            keys: Keys::open(),
            max_connections: 2,
            max_strangers: 2,
            render_metrics,
        };
        let server = Server::bind(host.clone(), ([127, 0, 0, 1], 0).into(), settings).unwrap();
        let (sender, events) = mpsc::unbounded_channel();
        let woke = Arc::new(Mutex::new(Instant::default()));
        let (callee, shared) = (Arc::new(Script(sender)), woke.clone());
        let last_pause = Arc::new(move || freshet_cluster::LastPause { ended: *shared.lock() });
        let called = Called {
            host: host.clone(),
            threads: threads.clone(),
            secret: SECRET,
            callee,
            last_pause,
        };
        server.attach(Process { called, is_ready: Box::new(|| true), node: None });
        let (name, address) = ("callee".into(), server.url());
        let member = Member {
            incarnation: ME,
            name,
            address,
            role: Role::Node,
            weight: 1,
            is_router: false,
            presumes_death_after: None,
            has_rejoined: false,
            first_token: None,
            zone: None,
            machine: None,
            place: None,
            features: Default::default(),
            memory_bytes: None,
            lease: None,
            unknown: Default::default(),
        };
        Self {
            peers: Peers::new(host.clone(), threads),
            host,
            member,
            events: events.into(),
            woke,
            _server: server,
        }
    }

    async fn call(&self, body: impl Into<Bytes>) -> Result<Bytes, CallError> {
        self.peers.call(&self.member, &SECRET, Service::Forward, body.into()).await
    }

    /// As a router would: a busy machine may make any call late.
    async fn insist(&self, body: impl Into<Bytes> + Clone) -> Result<Bytes, CallError> {
        for _ in 0..5 {
            match self.call(body.clone()).await {
                Err(CallError::NotDelivered(_)) => {}
                ended => return ended,
            }
        }
        self.call(body).await
    }

    async fn expect(&self, event: &str) {
        assert_eq!(self.events.lock().await.recv().await, Some(event));
    }

    /// Puts a proxy in front of the callee.
    async fn intercept(&mut self) -> Wire {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = format!("http://{}", listener.local_addr().unwrap());
        let target = std::mem::replace(&mut self.member.address, proxy).replace("http://", "");
        let wire = Wire { state: watch::Sender::new(WireState::Open), seen: Arc::default() };
        let shared = wire.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(
                    shared.clone().carry(near, TcpStream::connect(&target).await.unwrap()),
                );
            }
        });
        wire
    }
}

#[derive(Clone, Copy, PartialEq)]
enum WireState {
    Open,
    /// The caller's bytes wait.
    Stalled,
    /// The next connection on which the caller speaks is closed.
    Forgotten,
}

#[derive(Clone)]
struct Wire {
    state: watch::Sender<WireState>,
    /// What callers sent.
    seen: Arc<Mutex<Vec<u8>>>,
}

impl Wire {
    async fn carry(self, mut near: TcpStream, mut far: TcpStream) {
        let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
            (near.split(), far.split());
        let outward = async {
            let (mut buffer, mut state) = (vec![0; 4096], self.state.subscribe());
            while let Ok(length @ 1..) = from_near.read(&mut buffer).await {
                self.seen.lock().extend(&buffer[..length]);
                let state = *state.wait_for(|state| *state != WireState::Stalled).await.unwrap();
                if state == WireState::Forgotten {
                    self.state.send_replace(WireState::Open);
                    return;
                }
                let _ = to_far.write_all(&buffer[..length]).await;
            }
        };
        tokio::select! { () = outward => {}, _ = tokio::io::copy(&mut from_far, &mut to_near) => {} }
    }
}

pub(in crate::net) fn certificate() -> Tls {
    let made = rcgen::generate_simple_self_signed(["elsewhere.example".into()]).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (certificate, key) = (folder.path().join("certificate"), folder.path().join("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    Tls::load(&certificate, &key).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_every_size_get_their_own_replies() {
    for tls in [None, Some(certificate())] {
        let fixture = Fixture::start(tls);
        let sizes = [0, 1, 500, 65_535, 65_536, 65_537, 131_072, 3_000_000];
        let calls = sizes.into_iter().cycle().take(40).enumerate().map(async |(call, size)| {
            let body: Bytes = (0..size).map(|byte| ((byte + call) % 251) as u8).collect();
            assert!(fixture.insist(body.clone()).await.unwrap() == body);
        });
        futures::future::join_all(calls).await;
    }
}

#[tokio::test]
async fn a_forwarded_query_passes_another_keys_burst() {
    const BURST: usize = 1_000;
    let fixture = Fixture::start(None);
    fixture.insist("the link is open").await.unwrap();
    let attempt = Attempt {
        may_claim: false,
        from_memory: true,
        known_replicas: None,
        holders: [None; 2],
        refusals: None,
        unwatched_until: None,
        waited: Duration::ZERO,
        time_left: Duration::from_secs(10),
    };
    let ask = async |key| {
        let query = Request::query(Name::new("cases").unwrap(), Tenant(key), "{}".into());
        fixture.insist(packed::pack_query(&query, &attempt).unwrap()).await.unwrap();
        key
    };
    let calls = FuturesUnordered::from_iter(std::iter::repeat_n(1, BURST).chain([2]).map(ask));
    let answered: Vec<u64> = calls.collect().await;
    let place = answered.iter().position(|key| *key == 2).unwrap();
    assert!(place < BURST * 9 / 10, "{place}");
}

#[tokio::test]
async fn a_wrong_secret_or_incarnation_or_port_delivers_nothing() {
    let fixture = Fixture::start(None);
    let call = async |member: Member, secret| {
        let peers = Peers::new(fixture.host.clone(), NetworkThreads::start(2).unwrap());
        let ended = peers.call(&member, &secret, Service::Cluster, "hello".into()).await;
        assert!(matches!(ended, Err(CallError::NotDelivered(_))), "{ended:?}");
    };
    let member = || fixture.member.clone();
    call(member(), Secret([8; 32])).await;
    call(Member { incarnation: Incarnation { token: 1, ..ME }, ..member() }, SECRET).await;
    call(Member { address: "http://127.0.0.1:1".into(), ..member() }, SECRET).await;
}

#[tokio::test]
async fn an_eavesdropper_neither_sees_the_secret_nor_can_replay_a_handshake() {
    let mut fixture = Fixture::start(None);
    let address = fixture.member.address.replace("http://", "");
    let wire = fixture.intercept().await;
    fixture.insist("hello").await.unwrap();
    let seen = wire.seen.lock().clone();
    assert!(!seen.windows(8).any(|bytes| bytes == &SECRET.0[..8]));

    let (head, rest) =
        seen.split_at(seen.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4);
    let mut thief = TcpStream::connect(address).await.unwrap();
    thief.write_all(head).await.unwrap();
    let mut heard = vec![0; 4096];
    assert!(thief.read(&mut heard).await.unwrap() > 0 && heard.starts_with(b"HTTP/1.1 101"));
    thief.write_all(rest).await.unwrap();
    heard.clear();
    let _ = thief.read_to_end(&mut heard).await;
    assert!(heard.len() <= 32, "nothing but a nonce came back");
}

#[tokio::test]
async fn hanging_up_drops_the_call_and_spares_the_link() {
    let fixture = Fixture::start(None);
    tokio::select! {
        ended = fixture.insist("hang") => panic!("{ended:?}"),
        () = fixture.expect("hanging") => {}
    }
    fixture.expect("dropped").await;
    assert!(matches!(fixture.insist("panic").await, Err(CallError::NoReply(_))));
    assert_eq!(fixture.insist("hello").await.unwrap(), "hello");
}

#[tokio::test]
async fn a_link_that_falls_silent_leaves_its_calls_unknown_and_cancels_them() {
    let mut fixture = Fixture::start(None);
    let wire = fixture.intercept().await;
    let stall = async {
        fixture.expect("hanging").await;
        wire.state.send_replace(WireState::Stalled);
    };
    let (ended, ()) = tokio::join!(fixture.insist("hang"), stall);
    assert!(matches!(ended, Err(CallError::NoReply(_))), "{ended:?}");
    wire.state.send_replace(WireState::Open);
    fixture.expect("dropped").await;
}

#[tokio::test]
async fn a_link_that_died_while_idle_costs_no_call() {
    let mut fixture = Fixture::start(None);
    let wire = fixture.intercept().await;
    fixture.insist("first").await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    wire.state.send_replace(WireState::Forgotten);
    assert_eq!(fixture.insist("second").await.unwrap(), "second");
}

#[tokio::test]
async fn a_call_held_up_in_the_network_or_by_a_pause_is_not_run() {
    let mut fixture = Fixture::start(None);
    let wire = fixture.intercept().await;
    for (delay, pause) in [(2200, false), (50, true)] {
        fixture.insist("first").await.unwrap();
        wire.state.send_replace(WireState::Stalled);
        let release = async {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            if pause {
                *fixture.woke.lock() = fixture.host.now();
            }
            wire.state.send_replace(WireState::Open);
        };
        let (ended, ()) = tokio::join!(biased; fixture.call("late"), release);
        assert!(ended.is_err(), "{ended:?}");
    }
    assert_eq!(fixture.insist("again").await.unwrap(), "again");
}

#[tokio::test]
async fn idle_clients_cannot_keep_peers_out_of_a_full_port() {
    let fixture = Fixture::start(None);
    let address = fixture.member.address.replace("http://", "");
    let mut squatters = Vec::new();
    for _ in 0..3 {
        squatters.push(TcpStream::connect(&address).await.unwrap());
    }
    assert_eq!(fixture.insist("hello").await.unwrap(), "hello");
    assert_eq!(squatters[0].read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn strangers_that_keep_asking_cannot_keep_a_full_port() {
    let fixture = Fixture::start(None);
    let address = fixture.member.address.trim_start_matches("http://");
    let pester = async || {
        let mut socket = TcpStream::connect(address).await.unwrap();
        while socket.write_all(b"GET /livez HTTP/1.1\r\nhost: a\r\n\r\n").await.is_ok()
            && socket.read(&mut [0; 1024]).await.is_ok_and(|bytes| bytes > 0)
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    // Between them they hold every place.
    let either = async {
        tokio::select! { () = pester() => {}, () = pester() => {} }
    };
    tokio::time::timeout(Duration::from_secs(30), either).await.expect("a stranger is shown out");
}

#[tokio::test]
async fn a_newer_peers_fields_are_skipped_and_its_kinds_declined_on_a_link_that_stays_up() {
    let fixture = Fixture::start(None);
    let threads = NetworkThreads::start(2).unwrap();
    let mut link =
        super::handshake::connect(&threads, &fixture.member.address, &SECRET).await.unwrap();
    let frame = |kind: u8, call: u64, more: &[u8]| {
        let words = [call, i64::MAX as u64, ME.admitted.0, ME.token].map(u64::to_le_bytes);
        let header = [&[kind, 1, 4 + more.len() as u8, 4, 0, 0, 0], words.as_flattened()].concat();
        let checksum = crc32fast::hash(&[&header, more, b"body"].concat()).to_le_bytes();
        [&header, &checksum[..], more, b"body"].concat()
    };
    link.write_all(&[frame(200, 1, b""), frame(0, 2, b"new field")].concat()).await.unwrap();
    let mut inbox = Inbox::new(link);
    let declined = inbox.next().await.unwrap().message.unwrap();
    assert_eq!((declined.kind, declined.call.0), (Kind::Declined, 1));
    assert_eq!(declined.body, "it was written by a newer version");
    let echoed = inbox.next().await.unwrap().message.unwrap();
    assert_eq!((echoed.kind, echoed.call.0, &echoed.body[..]), (Kind::Reply, 2, &b"body"[..]));
}

#[tokio::test]
async fn a_newer_peer_gets_our_protocol_only_if_it_offers_it() {
    let fixture = Fixture::start(None);
    for (offered, status) in [("freshet-peer/3, freshet-peer/2", "101"), ("freshet-peer/3", "426")]
    {
        let address = fixture.member.address.trim_start_matches("http://");
        let mut socket = TcpStream::connect(address).await.unwrap();
        let request = format!(
            "GET /_peer HTTP/1.1\r\nhost: x\r\nconnection: upgrade\r\nupgrade: {offered}\r\n\r\n"
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut line = [0; 12];
        socket.read_exact(&mut line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&line), format!("HTTP/1.1 {status}"));
    }
}
