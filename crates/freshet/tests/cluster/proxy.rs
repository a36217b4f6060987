//! A proxy in front of the bucket, which can be made to answer in the store's place.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// A reply that the proxy gives by itself, without asking the store.
#[derive(Clone, Copy, Debug)]
pub struct Forgery {
    pub status: u16,
    /// Each ends with `\r\n`.
    pub headers: &'static str,
    pub body: &'static str,
}

#[derive(Default)]
struct State {
    /// The forgery, and the text that a request's first line must contain to get it.
    rule: watch::Sender<Option<(&'static str, Forgery)>>,
    forged: AtomicUsize,
    last_forged_request: watch::Sender<String>,
}

pub struct Proxy {
    pub url: String,
    state: Arc<State>,
}

impl Proxy {
    /// Runs until the test ends.
    pub async fn start(store_url: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (store, state) = (store_url.replace("http://", ""), Arc::<State>::default());
        let proxy = Self { url, state: state.clone() };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay(client, store.clone(), state.clone()));
            }
        });
        proxy
    }

    /// Answers every request whose first line contains `text` with `forgery`.
    pub fn forge(&self, text: &'static str, forgery: Forgery) {
        self.state.rule.send_replace(Some((text, forgery)));
    }

    pub fn heal(&self) {
        self.state.rule.send_replace(None);
    }

    /// The start of the last request that it answered by itself.
    pub fn last_forged_request(&self) -> String {
        self.state.last_forged_request.borrow().clone()
    }

    /// How many replies it has forged.
    pub fn forged(&self) -> usize {
        self.state.forged.load(Ordering::Relaxed)
    }
}

async fn relay(mut client: TcpStream, store: String, state: Arc<State>) -> std::io::Result<()> {
    let mut store = TcpStream::connect(store).await?;
    let (mut request, mut reply) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    loop {
        let length = tokio::select! {
            length = client.read(&mut request) => length?,
            length = store.read(&mut reply) => match length? {
                0 => return Ok(()),
                length => {
                    client.write_all(&reply[..length]).await?;
                    continue;
                }
            },
        };
        if length == 0 {
            return Ok(());
        }
        // Requests are not pipelined, so each begins a read.
        let text = String::from_utf8_lossy(&request[..length]);
        let first_line = text.lines().next().filter(|line| line.ends_with(" HTTP/1.1"));
        let rule =
            state.rule.borrow().filter(|(text, _)| first_line.is_some_and(|it| it.contains(text)));
        if let Some((_, forgery)) = rule {
            state.last_forged_request.send_replace(text.to_string());
            state.forged.fetch_add(1, Ordering::Relaxed);
            return answer(client, forgery).await;
        }
        store.write_all(&request[..length]).await?;
    }
}

async fn answer(mut client: TcpStream, forgery: Forgery) -> std::io::Result<()> {
    let Forgery { status, headers, body } = forgery;
    let length = body.len();
    let reply = format!(
        "HTTP/1.1 {status} Forged\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n{body}"
    );
    client.write_all(reply.as_bytes()).await?;
    // Closing with the request unread would reset the connection, and lose the reply.
    tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop)
}
