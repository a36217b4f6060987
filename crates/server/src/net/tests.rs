//! What callers without a key can take of a port.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_cluster::{Callee, Incarnation, LastPause, Secret, Service};
use freshet_host::{Host, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};

use super::connection_state::Sweep;
use super::peer::{self, Called};
use super::site::{Process, Site};
use super::{NetworkThreads, ServerSettings, Tls, connection};
use crate::Keys;

struct Silent;

#[async_trait]
impl Callee for Silent {
    async fn answer(&self, _: Incarnation, _: Service, _: Bytes) -> Option<Bytes> {
        None
    }
}

fn site(tls: Option<Tls>) -> Arc<Site> {
    let (host, threads) = (Host::system(1), NetworkThreads::start(1).unwrap());
    let called = Called {
        host: host.clone(),
        threads: threads.clone(),
        secret: Secret([7; 32]),
        callee: Arc::new(Silent),
        last_pause: Arc::new(LastPause::default),
    };
    let (keys, render_metrics) = (Keys::open(), Box::new(String::new));
    let settings =
        ServerSettings { threads, tls, keys, max_connections: 1, max_strangers: 1, render_metrics };
    let site = Site::new(host, settings);
    site.process.get_or_init(|| Process { called, is_ready: Box::new(|| true), node: None });
    Arc::new(site)
}

#[tokio::test]
async fn the_description_of_the_api_is_built_only_once() {
    let site = site(None);
    let (head, ()) = http::Request::get("/openapi.json").body(()).unwrap().into_parts();
    let [first, second] = [(); 2].map(|()| site.answer_at_once(&head).unwrap().into_body());
    assert_eq!(first.as_ptr(), second.as_ptr());
}

/// Sends `opening`, reads the reply to it if there is one, and falls silent. A full port must then
/// close the connection in its very next step, which no time limit would do.
async fn is_swept_away(site: Arc<Site>, opening: &str) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stranger = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = listener.accept().await.unwrap().0.into_std().unwrap();
    let place = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
    let sweeps = watch::Sender::<Sweep>::default();
    let serve = connection::serve(site, socket, Instant::default(), sweeps.subscribe(), place);
    let mut serve = Box::pin(serve);
    if !opening.is_empty() {
        stranger.write_all(opening.as_bytes()).await.unwrap();
        tokio::select! {
            _ = &mut serve => panic!("the connection ended"),
            reply = stranger.read_u8() => drop(reply.unwrap()),
        }
    }
    assert!(futures::poll!(&mut serve).is_pending());
    let idle_before = Instant::after_boot(Duration::from_secs(1 << 30));
    sweeps.send_modify(|sweep| sweep.idle_before = idle_before);
    futures::poll!(&mut serve).is_ready()
}

#[tokio::test]
async fn a_stranger_makes_room_in_a_full_port_even_in_a_handshake() {
    let upgrade = format!(
        "GET {} HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: {}\r\n\r\n",
        peer::PATH,
        peer::PROTOCOL
    );
    assert!(is_swept_away(site(None), &upgrade).await, "in a peer's handshake");
    assert!(is_swept_away(site(Some(peer::tests::certificate())), "").await, "in that of TLS");
}
