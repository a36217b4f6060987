//! Compares the load generator's HTTP client with hyper's pooled one, which the tools use.
//!
//! The client has one thread, whose CPU time is what is measured. A hyper server on other threads
//! gives a fixed reply. Request and reply have the sizes of a query's.
//!
//! `cargo run --release -p freshet-bench --example http_clients`
#![allow(clippy::disallowed_methods, reason = "it measures real sockets")]

#[allow(dead_code, reason = "the generator uses the rest")]
#[path = "../src/client/http.rs"]
mod generator;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PATH: &str = "/v2/namespaces/cases/query";
const QUERY: &[u8] = &[b'q'; 900];
const REPLY: &[u8] = &[b'r'; 700];
const MAX_IDLE_CONNECTIONS: usize = 1_024;
const ROUNDS: usize = 3;
const ROUND_TIME: Duration = Duration::from_secs(2);

enum Contender {
    Generator(generator::Pool),
    Hyper(Box<Client<HttpConnector, Full<Bytes>>>),
}

impl Contender {
    async fn query(&self, address: SocketAddr) -> Result<Bytes> {
        match self {
            Self::Generator(pool) => {
                let head = format!(
                    "POST {PATH} HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer key\r\n\
                     content-type: application/json\r\ncontent-length: {}\r\n\r\n",
                    QUERY.len()
                );
                let reply = pool.send(address, &[head.as_bytes(), QUERY].concat()).await;
                Ok(reply.map_err(|failure| anyhow!("{failure:?}"))?.body.into())
            }
            Self::Hyper(client) => {
                let request = http::Request::post(format!("http://{address}{PATH}"))
                    .header("authorization", "Bearer key")
                    .header("content-type", "application/json")
                    .body(Full::from(QUERY))?;
                Ok(client.request(request).await?.into_body().collect().await?.to_bytes())
            }
        }
    }
}

async fn serve(listener: TcpListener) -> Result<()> {
    let answer = |request: http::Request<Incoming>| async {
        request.into_body().collect().await?;
        anyhow::Ok(http::Response::new(Full::<Bytes>::from(REPLY)))
    };
    loop {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        let (io, service) = (TokioIo::new(socket), hyper::service::service_fn(answer));
        tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(io, service));
    }
}

fn thread_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Keeps `in_flight` requests going for a round, and gives the CPU microseconds of each.
async fn measure(contender: &Arc<Contender>, address: SocketAddr, in_flight: usize) -> Result<f64> {
    let (began, cpu_before, mut tasks) = (Instant::now(), thread_cpu_seconds(), JoinSet::new());
    for contender in std::iter::repeat_n(contender.clone(), in_flight) {
        tasks.spawn(async move {
            let mut requests = 0_u32;
            while began.elapsed() < ROUND_TIME {
                ensure!(contender.query(address).await? == REPLY, "the reply was garbled");
                requests += 1;
            }
            Ok(requests)
        });
    }
    let requests: u32 = tasks.join_all().await.into_iter().sum::<Result<_>>()?;
    Ok(1e6 * (thread_cpu_seconds() - cpu_before) / f64::from(requests))
}

fn main() -> Result<()> {
    let serving = Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    let listener = serving.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?;
    serving.spawn(serve(listener));

    let calling = Builder::new_current_thread().enable_all().build()?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let hyper = Client::builder(TokioExecutor::new()).build(connector);
    let hyper = Arc::new(Contender::Hyper(Box::new(hyper)));
    let generator = Arc::new(Contender::Generator(generator::Pool::new(MAX_IDLE_CONNECTIONS)));
    println!("| In flight | The generator's, CPU µs a request | hyper's |");
    for in_flight in [1, 32, 512] {
        for _ in 0..ROUNDS {
            let generator = calling.block_on(measure(&generator, address, in_flight))?;
            let hyper = calling.block_on(measure(&hyper, address, in_flight))?;
            println!("| {in_flight} | {generator:.1} | {hyper:.1} |");
        }
    }
    Ok(())
}
