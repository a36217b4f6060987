//! For comparison with links: each call is an HTTP/1.1 request on a pooled connection of its own.
//! Chosen by setting `FRESHET_POOLED_PEERS`. It has neither TLS nor a defence against replay.

use std::sync::LazyLock;

use bytes::Bytes;
use foldhash::HashMap;
use freshet_cluster::{CallError, Incarnation, Member, RosterVersion, Secret, Service};
use http::request::Parts as Head;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;

use super::Called;
use super::handshake::proof;

pub(in crate::net) const PATH: &str = "/_call";
pub(super) static CHOSEN: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("FRESHET_POOLED_PEERS").is_some());
const SERVICES: [Service; 4] =
    [Service::Cluster, Service::Forward, Service::Namespace, Service::Job];

type Sender = SendRequest<Full<Bytes>>;

#[derive(Default)]
pub(super) struct Pool(Mutex<HashMap<Incarnation, Vec<Sender>>>);

fn token(secret: &Secret) -> &'static str {
    static TOKEN: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    TOKEN.get_or_init(|| hex::encode(proof(secret, b"pooled", &[[0; 32]; 3])))
}

impl Pool {
    pub(super) async fn call(
        &self,
        to: &Member,
        secret: &Secret,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError> {
        let mut sender =
            self.sender(to).await.map_err(|error| CallError::NotDelivered(error.to_string()))?;
        let request = Request::post(PATH)
            .header("proof", token(secret))
            .header("admitted", to.incarnation.admitted.0)
            .header("token", to.incarnation.token)
            .header("service", service as u64)
            .body(Full::new(body))
            .expect("the headers are valid");
        let no_reply = |error: hyper::Error| CallError::NoReply(error.to_string());
        let (head, body) = sender.send_request(request).await.map_err(no_reply)?.into_parts();
        let body = body.collect().await.map_err(no_reply)?.to_bytes();
        self.0.lock().entry(to.incarnation).or_default().push(sender);
        if head.status == StatusCode::OK {
            Ok(body)
        } else {
            Err(CallError::NotDelivered("declined".into()))
        }
    }

    async fn sender(&self, to: &Member) -> std::io::Result<Sender> {
        loop {
            let Some(mut idle) = self.0.lock().get_mut(&to.incarnation).and_then(Vec::pop) else {
                break;
            };
            if idle.ready().await.is_ok() {
                return Ok(idle);
            }
        }
        let socket = TcpStream::connect(to.address.trim_start_matches("http://")).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) =
            http1::handshake(TokioIo::new(socket)).await.map_err(std::io::Error::other)?;
        tokio::spawn(connection);
        Ok(sender)
    }
}

pub(in crate::net) async fn answer(
    head: &Head,
    body: Incoming,
    called: &Called,
) -> Option<Response<Bytes>> {
    let number = |name| head.headers.get(name)?.to_str().ok()?.parse::<u64>().ok();
    let genuine = head.headers.get("proof")?.as_bytes().ct_eq(token(&called.secret).as_bytes());
    if !*CHOSEN || !bool::from(genuine) {
        return None;
    }
    let to = Incarnation { admitted: RosterVersion(number("admitted")?), token: number("token")? };
    let service = *SERVICES.get(number("service")? as usize)?;
    let body = body.collect().await.ok()?.to_bytes();
    called.callee.answer(to, service, body).await.map(Response::new)
}
