//! Compares the peer links with HTTP/2 (the `h2` crate), for calls of the size of a forwarded query.
//!
//! Both ends run in this process, each on a runtime of its own, and talk over loopback. The callee
//! only answers, so the CPU time is that of the transport at both ends. HTTP/2 is given every
//! advantage: no hyper on top, wide windows, no limit on streams, and a single header.
//!
//! `cargo run --release -p freshet-bench --example peer_transports`
#![allow(clippy::disallowed_methods, reason = "it measures real sockets")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::{
    Callee, Incarnation, Member, Role, RosterVersion, Secret, Service, Transport,
};
use freshet_host::Host;
use freshet_server::Keys;
use freshet_server::net::{NetworkThreads, Peers, Server, ServerSettings};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUERY: Bytes = Bytes::from_static(&[b'q'; 1_100]);
const REPLY: Bytes = Bytes::from_static(&[b'r'; 800]);
const SECRET: Secret = Secret([7; 32]);
const WINDOW_BYTES: u32 = 16 << 20;
const THREADS: usize = 2;
const ROUNDS: usize = 3;
const ROUND_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
enum Caller {
    Links(Arc<(Peers, Member)>),
    Http2(h2::client::SendRequest<Bytes>),
}

impl Caller {
    async fn call(&self) -> Result<Bytes> {
        match self {
            Self::Links(links) => {
                let (peers, callee) = &**links;
                let reply = peers.call(callee, &SECRET, Service::Forward, QUERY).await;
                reply.map_err(|error| anyhow!("{error}"))
            }
            Self::Http2(sender) => {
                let request = http::Request::post("http://peer/forward").header("to", "3-9");
                let mut sender = sender.clone().ready().await?;
                let (response, mut stream) = sender.send_request(request.body(())?, false)?;
                stream.send_data(QUERY, true)?;
                collect(response.await?.into_body()).await
            }
        }
    }
}

async fn collect(mut stream: h2::RecvStream) -> Result<Bytes> {
    let mut whole = Vec::new();
    while let Some(part) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(part.len())?;
        whole.extend_from_slice(&part);
    }
    Ok(whole.into())
}

struct Answering;

#[async_trait]
impl Callee for Answering {
    async fn answer(&self, _: Incarnation, _: Service, body: Bytes) -> Option<Bytes> {
        (body == QUERY).then_some(REPLY)
    }
}

fn start_links(calling: &Runtime, called: &Runtime) -> Result<(Caller, Server)> {
    let server = called.block_on(async {
        let render_metrics = Box::new(String::new);
        let settings = ServerSettings {
            threads: NetworkThreads::start(2)?,
            tls: None,
            keys: Keys::open(),
            max_connections: 8,
            max_strangers: 8,
            render_metrics,
        };
        Server::bind(Host::system(1), ([127, 0, 0, 1], 0).into(), settings)
    })?;
    server.answer_peers(SECRET, Answering);
    let callee = Member {
        incarnation: Incarnation { admitted: RosterVersion(3), token: 9 },
        name: "callee".into(),
        address: server.url(),
        role: Role::Node,
        weight: 1,
        is_router: false,
        presumes_death_after: None,
        has_rejoined: false,
        first_token: None,
        features: Default::default(),
        memory_bytes: None,
        lease: None,
        zone: None,
        machine: None,
        place: None,
        unknown: Default::default(),
    };
    let peers = calling.block_on(async {
        NetworkThreads::start(2).map(|threads| Peers::new(Host::system(1), threads))
    })?;
    Ok((Caller::Links(Arc::new((peers, callee))), server))
}

async fn serve_http2(listener: TcpListener) -> Result<()> {
    let (socket, _) = listener.accept().await?;
    socket.set_nodelay(true)?;
    let mut builder = h2::server::Builder::new();
    builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
    let mut connection = builder.handshake(socket).await?;
    while let Some((request, mut responder)) = connection.accept().await.transpose()? {
        // As on a link, each call has a task, so that a slow one holds up no other.
        tokio::spawn(async move {
            ensure!(collect(request.into_body()).await? == QUERY, "the query was garbled");
            Ok(responder.send_response(http::Response::new(()), false)?.send_data(REPLY, true)?)
        });
    }
    Ok(())
}

fn start_http2(calling: &Runtime, called: &Runtime) -> Result<Caller> {
    let listener = called.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?;
    called.spawn(serve_http2(listener));
    calling.block_on(async {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        let (sender, connection) = builder.handshake(socket).await?;
        tokio::spawn(connection);
        Ok(Caller::Http2(sender))
    })
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Keeps `in_flight` calls going for a round, and prints the rest of a table's row.
async fn measure(caller: &Caller, in_flight: usize) -> Result<()> {
    let (began, cpu_before, mut tasks) = (Instant::now(), cpu_seconds(), JoinSet::new());
    for caller in std::iter::repeat_n(caller.clone(), in_flight) {
        tasks.spawn(async move {
            let mut latencies = Vec::new();
            while began.elapsed() < ROUND_TIME {
                let sent = Instant::now();
                ensure!(caller.call().await? == REPLY, "the reply was garbled");
                latencies.push(sent.elapsed());
            }
            Ok(latencies)
        });
    }
    let latencies: Result<Vec<_>> = tasks.join_all().await.into_iter().collect();
    let cpu_microseconds = 1e6 * (cpu_seconds() - cpu_before);
    let mut latencies = latencies?.concat();
    latencies.sort_unstable();
    let p99 = latencies.get(latencies.len() * 99 / 100).context("no call was made")?;
    let calls = latencies.len() as f64;
    let rate = calls / ROUND_TIME.as_secs_f64();
    println!(" {rate:.0} | {:.1} | {} |", cpu_microseconds / calls, p99.as_micros());
    Ok(())
}

fn main() -> Result<()> {
    let runtime = || Builder::new_multi_thread().worker_threads(THREADS).enable_all().build();
    let (calling, called) = (runtime()?, runtime()?);
    let (links, _server) = start_links(&calling, &called)?;
    let http2 = start_http2(&calling, &called)?;
    println!("| In flight | Transport | Calls a second | CPU µs a call | p99 µs |");
    for in_flight in [1, 8, 64] {
        for _ in 0..ROUNDS {
            for (name, caller) in [("links", &links), ("HTTP/2", &http2)] {
                print!("| {in_flight} | {name} |");
                calling.block_on(measure(caller, in_flight))?;
            }
        }
    }
    Ok(())
}
