//! A cluster as the tools reach it. A request is sent until it is settled or its time runs out.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use freshet_client::{Client, Reply};
use freshet_host::Backoff;
use freshet_model::request::MODEL_IS_LATE;
use freshet_model::request::limits::{MAX_LISTED_NAMES, MAX_PAGE_SIZE};
use freshet_model::{Error, Name};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// The waits when the node names none.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(10));

/// A node remembers a write's key for five minutes, and may hold an attempt for half a minute.
const MAX_DOUBT: Duration = Duration::from_secs(240);

/// The slowest pace at which a node takes a body.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;

/// A load balancer's own page can have any status, and can be JSON.
pub(crate) const NOT_A_NODE: &str = "something other than a node answered (HTTP 200)";

/// The flags that say where a cluster is.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct Connection {
    /// Any node, or a load balancer before them.
    #[arg(long, env = "FRESHET_URL", default_value = "http://127.0.0.1:8080")]
    url: String,
    /// The API key.
    #[arg(long, env = "FRESHET_API_KEY", hide_env_values = true, value_name = "KEY")]
    api_key: Option<String>,
    /// PEM certificates to trust for https, in place of the system's.
    #[arg(long, env = "FRESHET_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// How long to go on resending one request. A write that may have been applied is resent for 240 at most.
    #[arg(long, value_name = "SECONDS", default_value_t = 240)]
    patience: u32,
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Remote {
    client: Client,
    patience: Duration,
    resends: Arc<AtomicU64>,
    /// Writes that were too slow side by side take turns.
    narrow_link: Arc<Mutex<()>>,
}

impl Connection {
    /// Runs `work` against the cluster.
    pub fn run(&self, work: impl AsyncFnOnce(Remote) -> Result<()>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        runtime.block_on(async { work(self.open().await?).await })
    }

    async fn open(&self) -> Result<Remote> {
        let url = self.url.trim_end_matches('/');
        let has_scheme = url.starts_with("http://") || url.starts_with("https://");
        ensure!(has_scheme, "--url must start with http:// or https://");
        let mut client = Client::trusting(url, self.ca_certificate.as_deref())?;
        // A wrong address or certificate would otherwise be waited out like an outage.
        client.get("/livez").await.with_context(|| format!("cannot reach {url}"))?;
        client = client.allowing_long_downloads();
        if let Some(key) = &self.api_key {
            client = client.with_header("authorization", &format!("Bearer {}", key.trim()));
        }
        let patience = Duration::from_secs(self.patience.into());
        Ok(Remote { client, patience, resends: Arc::default(), narrow_link: Arc::default() })
    }
}

impl Remote {
    pub async fn get(&self, path: &str) -> Result<Reply> {
        self.settle(&self.client, "GET", path, Bytes::new()).await
    }

    /// `None` if there is no such namespace.
    pub async fn metadata(&self, name: &Name) -> Result<Option<Value>> {
        let reply = self.get(&format!("/v2/namespaces/{name}/metadata")).await?;
        if is_absence(&reply) {
            return Ok(None);
        }
        let body = json_of(&reply);
        accepted(reply)?;
        ensure!(body["schema"].is_object() && body["approx_row_count"].is_u64(), NOT_A_NODE);
        Ok(Some(body))
    }

    pub async fn update_metadata(&self, name: &Name, update: &Value) -> Result<()> {
        let (path, body) = (format!("/v1/namespaces/{name}/metadata"), update.to_string());
        let reply = self.settle_change("PATCH", &path, body.into()).await?;
        let is_metadata = json_of(&reply)["schema"].is_object();
        accepted(reply).with_context(|| format!("setting {update}"))?;
        ensure!(is_metadata, NOT_A_NODE);
        Ok(())
    }

    /// The names that start with `prefix`.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Name>> {
        #[derive(Deserialize)]
        struct Entry {
            id: Name,
        }
        let entries: Vec<Entry> =
            self.entries(prefix, &format!("limit={MAX_LISTED_NAMES}")).await?;
        Ok(entries.into_iter().map(|entry| entry.id).collect())
    }

    /// All that the list call gives for `prefix`, with one more `parameter`.
    pub async fn entries<T: DeserializeOwned>(
        &self,
        prefix: &str,
        parameter: &str,
    ) -> Result<Vec<T>> {
        let escaped = |text: &str| utf8_percent_encode(text, NON_ALPHANUMERIC).to_string();
        let prefix = escaped(prefix);
        let first = format!("/v1/namespaces?page_size={MAX_PAGE_SIZE}&prefix={prefix}&{parameter}");
        let (mut names, mut path) = (Vec::new(), first.clone());
        loop {
            let page: Value =
                serde_json::from_slice(&accepted(self.get(&path).await?)?).context(NOT_A_NODE)?;
            names.extend(Vec::<T>::deserialize(&page["namespaces"]).context(NOT_A_NODE)?);
            let Some(cursor) = page["next_cursor"].as_str() else { return Ok(names) };
            let next = format!("{first}&cursor={}", escaped(cursor));
            ensure!(next != path, "the list of namespaces does not advance");
            path = next;
        }
    }

    /// Makes a change that has no body.
    pub async fn change(&self, method: &str, path: &str) -> Result<Reply> {
        self.settle_change(method, path, Bytes::new()).await
    }

    async fn settle_change(&self, method: &str, path: &str, body: Bytes) -> Result<Reply> {
        let call = self.new_call();
        let attempt = || call.send(call.client.clone(), method, path, body.clone());
        let reply = resend(self.patience, self.patience, &self.resends, attempt).await?;
        if call.met_a_gap(&reply) { self.defer(method, path, body).await } else { Ok(reply) }
    }

    /// Makes a change as the SDKs do, under a key that a node chooses.
    async fn defer(&self, method: &str, path: &str, body: Bytes) -> Result<Reply> {
        let client = self.client.clone().with_header("prefer", "respond-async");
        let client = client.with_header("x-stainless-retry-count", "0");
        let client = client.with_timeout(time_to_send(body.len()));
        let accepted = self.settle(&client, method, path, body).await?;
        let Some(location) = accepted.headers.get("location") else { return Ok(accepted) };
        let fetched =
            self.get(&format!("/{}", location.to_str()?.trim_start_matches("../"))).await?;
        if fetched.status != 200 {
            return Ok(fetched);
        }
        let result = json_of(&fetched)["result"]["success"].take();
        ensure!(result.is_object(), NOT_A_NODE);
        Ok(Reply { body: result.to_string().into(), ..fetched })
    }

    fn new_call(&self) -> KeyedCall {
        let key = format!("{:032x}", rand::random::<u128>());
        let client = self.client.clone().with_header("idempotency-key", &key);
        KeyedCall { client, in_doubt: AtomicU64::new(0) }
    }

    pub async fn query(&self, name: &Name, query: &Value) -> Result<Reply> {
        let path = format!("/v2/namespaces/{name}/query");
        self.settle(&self.client, "POST", &path, query.to_string().into()).await
    }

    /// All attempts share one idempotency key, so none can land on top of a later write.
    /// A 413 is returned only if no attempt can have been applied, so its rows may go under other keys.
    pub async fn write(&self, name: &Name, body: Bytes) -> Result<Reply> {
        self.write_rows(name, body, 1).await
    }

    /// As [`Self::write`]. Several `rows` that are [too many for their model](is_late) get a 413 too.
    pub async fn write_rows(&self, name: &Name, body: Bytes, rows: usize) -> Result<Reply> {
        let (call, was_too_slow) = (self.new_call(), AtomicBool::new(false));
        let (path, in_doubt) = (format!("/v2/namespaces/{name}"), &call.in_doubt);
        let attempt = async || {
            // One that is in doubt must not wait, or it could outlast its key.
            let waits = was_too_slow.load(Relaxed) && in_doubt.load(Relaxed) == 0;
            let _turn = if waits { Some(self.narrow_link.lock().await) } else { None };
            let mut client = call.client.clone();
            // An attempt that follows one in doubt gets no longer, or it could outlast their key.
            if in_doubt.load(Relaxed) == 0 {
                client = client.with_timeout(time_to_send(body.len()));
            }
            let reply = call.send(client, "POST", &path, body.clone()).await?;
            was_too_slow.fetch_or(reply.status == 408, Relaxed);
            let is_forged = reply.status == 200 && json_of(&reply)["rows_affected"].is_null();
            ensure!(!is_forged, NOT_A_NODE);
            let may_be_halved = rows > 1 && is_late(&reply) && in_doubt.load(Relaxed) == 0;
            Ok(if may_be_halved { Reply { status: 413, ..reply } } else { reply })
        };
        let reply = resend(self.patience, MAX_DOUBT, &self.resends, attempt).await?;
        if call.met_a_gap(&reply) {
            return self.defer("POST", &path, body).await;
        }
        // The count includes the last attempt. What refuses a body for its size looks for no receipt.
        if reply.status == 413 && in_doubt.load(Relaxed) > 1 {
            let advice =
                "a batch that may have been applied was too large to resend: lower --batch-bytes";
            return Err(refusal(&reply).context(advice));
        }
        Ok(reply)
    }

    /// The same cluster, for a request that is worth only one try.
    pub fn impatient(&self) -> Self {
        Self { patience: Duration::ZERO, ..self.clone() }
    }

    /// How many times a request had to be sent again.
    pub fn resends(&self) -> u64 {
        self.resends.load(Relaxed)
    }

    async fn settle(
        &self,
        client: &Client,
        method: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Reply> {
        resend(self.patience, self.patience, &self.resends, || {
            client.send(method, path, body.clone())
        })
        .await
    }
}

/// The attempts at one change, which share an idempotency key.
struct KeyedCall {
    client: Client,
    /// How many may have been applied.
    in_doubt: AtomicU64,
}

impl KeyedCall {
    /// Whether the key was refused though it is new. A namespace that has lost receipts does that to every client's key.
    fn met_a_gap(&self, reply: &Reply) -> bool {
        reply.status == 503
            && self.in_doubt.load(Relaxed) == 1
            && json_of(reply)["error"] == Error::Ambiguous.to_string()
    }

    /// An attempt's count is of the earlier ones that are in doubt.
    async fn send(&self, client: Client, method: &str, path: &str, body: Bytes) -> Result<Reply> {
        let count = self.in_doubt.load(Relaxed).to_string();
        let client = client.with_header("x-stainless-retry-count", &count);
        let reply = client.send(method, path, body).await;
        // A 408 says that the body never arrived in full.
        let did_nothing =
            reply.as_ref().is_ok_and(|it| matches!(it.status, 408 | 429) || is_late(it));
        self.in_doubt.fetch_add(u64::from(!did_nothing), Relaxed);
        reply
    }
}

/// The usual minute, or more for a body that may need it. Time is left for a resend.
fn time_to_send(bytes: usize) -> Duration {
    Duration::from_secs((25 + bytes as u64 / MIN_BYTES_PER_SECOND).clamp(60, 180))
}

/// Makes attempts until one has a final answer. Once one may have been applied, it goes on for no
/// longer than `max_doubt`.
async fn resend<F: Future<Output = Result<Reply>>>(
    patience: Duration,
    max_doubt: Duration,
    resends: &AtomicU64,
    attempt: impl Fn() -> F,
) -> Result<Reply> {
    let (began, mut backoff) = (Instant::now(), BACKOFF);
    let mut deadline = began + patience;
    loop {
        let sent = Instant::now();
        let (error, asked, is_in_doubt) = match attempt().await {
            Ok(reply) if is_passing(&reply) => {
                (refusal(&reply), reply.retry_after(), reply.status >= 500)
            }
            Ok(reply) => return Ok(reply),
            Err(error) => (error, None, true),
        };
        if is_in_doubt {
            deadline = deadline.min(sent + max_doubt);
        }
        // Spread out, so that requests refused together do not return together.
        let pause = asked.unwrap_or(backoff.next_pause());
        let wait = pause.min(patience).mul_f64(rand::random_range(1.0..1.5));
        if Instant::now() + wait >= deadline {
            return Err(error.context(format!("gave up within {:?}", deadline - began)));
        }
        resends.fetch_add(1, Relaxed);
        tokio::time::sleep(wait).await;
    }
}

/// Whether the trouble may pass. A 500 is damage or a bug, and 502 and 504 are a load balancer's.
fn is_passing(reply: &Reply) -> bool {
    matches!(reply.status, 408 | 429 | 502..=504)
        && reply.headers.get("x-should-retry").is_none_or(|advice| advice != "false")
}

/// Whether a write was refused because its model took too long. It has written nothing.
pub(crate) fn is_late(reply: &Reply) -> bool {
    reply.status != 200
        && json_of(reply)["error"].as_str().is_some_and(|it| it.ends_with(MODEL_IS_LATE))
}

/// The body of a success, or else the node's reason.
pub(crate) fn accepted(reply: Reply) -> Result<Bytes> {
    if reply.status == 200 { Ok(reply.body) } else { Err(refusal(&reply)) }
}

/// Whether a node has said that the namespace does not exist.
pub(crate) fn is_absence(reply: &Reply) -> bool {
    let is_a_nodes = |body: Value| body["status"] == "error" && body["error"].is_string();
    reply.status == 404 && is_a_nodes(json_of(reply))
}

/// What tells a namespace from any other that has had its name, or was restored in its place: its
/// `life_id`, which older nodes do not give, and its `created_at`.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Life(Value);

impl Life {
    pub fn of(metadata: &Value) -> Self {
        Self(serde_json::json!([metadata["life_id"], metadata["created_at"]]))
    }

    /// Whether `metadata` is of the same life. It learns the id, if it had none.
    pub fn goes_on_in(&mut self, metadata: &Value) -> bool {
        let (Self(ours), Self(theirs)) = (&mut *self, Self::of(metadata));
        let may_have_one_id = ours[0].is_null() || theirs[0].is_null() || ours[0] == theirs[0];
        let is_same = may_have_one_id && !theirs[1].is_null() && ours[1] == theirs[1];
        if is_same && ours[0].is_null() {
            *ours = theirs;
        }
        is_same
    }
}

/// Null if the body is not JSON.
pub(crate) fn json_of(reply: &Reply) -> Value {
    serde_json::from_slice(&reply.body).unwrap_or_default()
}

fn refusal(reply: &Reply) -> anyhow::Error {
    let body = json_of(reply);
    anyhow!("{} (HTTP {})", body["error"].as_str().unwrap_or("no reason was given"), reply.status)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Answers each request with 70 bytes, of which it sends `sent`, ten a second. `/livez` gets none.
    #[allow(clippy::disallowed_methods, reason = "real sockets never run under simulation")]
    async fn download_slowly(sent: usize) -> Result<Reply> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            let mut held = Vec::new();
            for length in [0, 70] {
                let mut lines = BufReader::new(listener.accept().await?.0).lines();
                while lines.next_line().await?.is_some_and(|line| !line.is_empty()) {}
                let mut link = lines.into_inner();
                let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length:";
                link.write_all(format!("{head} {length}\r\n\r\n").as_bytes()).await?;
                for _ in 0..sent.min(length) {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    link.write_all(b" ").await?;
                }
                held.push(link);
            }
            std::future::pending::<Result<()>>().await
        });
        let connection = Connection { url, api_key: None, ca_certificate: None, patience: 0 };
        let mut remote = connection.open().await?;
        remote.client = remote.client.with_timeout(Duration::from_secs(5));
        remote.get("/page").await
    }

    #[tokio::test]
    async fn a_download_may_outlast_the_timeout_unless_it_stalls() {
        let (steady, stalled) = tokio::join!(download_slowly(70), download_slowly(3));
        assert_eq!(steady.unwrap().body.len(), 70);
        assert!(format!("{:#}", stalled.unwrap_err()).contains("timed out"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_in_doubt_is_not_resent_once_its_key_may_be_forgotten() {
        let (began, patience) = (Instant::now(), Duration::from_secs(3600));
        let unanswered = async || Err(anyhow!("the connection was lost"));
        assert!(resend(patience, MAX_DOUBT, &AtomicU64::new(0), unanswered).await.is_err());
        assert!(began.elapsed() <= MAX_DOUBT);
    }
}

#[cfg(test)]
mod count_tests {
    use std::io::{BufRead, BufReader, Write};

    use super::*;

    #[tokio::test]
    async fn a_change_counts_only_the_attempts_that_are_in_doubt() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let answer = move |status: u16| {
            let (mut stream, _) = listener.accept().unwrap();
            let lines = BufReader::new(&stream).lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let headers = "connection: close\r\ncontent-length: 0";
            write!(stream, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n").unwrap();
            head.iter().find_map(|it| it.strip_prefix("x-stainless-retry-count: ")?.parse().ok())
        };
        let counts = tokio::task::spawn_blocking(move || [429, 503, 200].map(answer));
        let client = Client::new(&url);
        let (patience, (resends, narrow_link)) = (Duration::from_secs(60), Default::default());
        Remote { client, patience, resends, narrow_link }.change("POST", "/").await.unwrap();
        assert_eq!(counts.await.unwrap(), [Some(0u8), Some(0), Some(1)]);
    }
}
