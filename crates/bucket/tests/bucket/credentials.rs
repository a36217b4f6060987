//! Credentials that are wrong, missing, or cannot be renewed. All keys here are made up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use freshet_bucket::{Bucket, CloudStore, ProbeError};
use freshet_emulator::{Config, Emulator};
use freshet_host::Host;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

const SECRET: &str = "the-right-secret";
/// Nothing listens here, so no test can reach a real metadata service.
const NOWHERE: &str = "http://127.0.0.1:9";

/// A stand-in for a container's credential agent. Its keys are always due for renewal.
#[derive(Default)]
struct Agent {
    is_failing: AtomicBool,
    requests: AtomicU64,
}

impl Agent {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let mut line = String::new();
            while line != "\r\n" {
                line.clear();
                assert!(stream.read_line(&mut line).await.unwrap() > 0);
            }
            let number = self.requests.fetch_add(1, Ordering::SeqCst);
            let body = format!(
                r#"{{"AccessKeyId": "key-{number}", "SecretAccessKey": "{SECRET}", "Token": "token",
                    "Expiration": "2001-01-01T00:00:00Z"}}"#
            );
            let status = if self.is_failing.load(Ordering::SeqCst) { 503 } else { 200 };
            let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\n\r\n");
            stream.write_all((head + &body).as_bytes()).await.unwrap();
        }
    }

    async fn await_requests(&self, more: u64) {
        let wanted = self.requests.load(Ordering::SeqCst) + more;
        while self.requests.load(Ordering::SeqCst) < wanted {
            Host::system(1).sleep(Duration::from_millis(50)).await;
        }
    }
}

async fn emulator(data: &TempDir) -> Emulator {
    Emulator::start(Config { secret: Some(SECRET.into()), ..Config::new(data.path()) })
        .await
        .unwrap()
}

fn connect(emulator: &Emulator, credentials: &[(&str, &str)]) -> Bucket {
    let endpoint = emulator.url();
    let common = [("AWS_ENDPOINT", endpoint.as_str()), ("AWS_METADATA_ENDPOINT", NOWHERE)];
    let store = CloudStore::with_settings("s3://bucket", [&common, credentials].concat());
    Bucket::new(Host::system(1), store.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_renewal_stops_no_call_and_new_keys_are_used_once_they_come() {
    let (data, agent) = (TempDir::new().unwrap(), Arc::new(Agent::default()));
    let emulator = emulator(&data).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let _serving = Host::system(1).spawn(agent.clone().serve(listener));
    let token = data.path().join("token");
    std::fs::write(&token, "made-up").unwrap();
    let credentials = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", url.as_str()),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.to_str().unwrap()),
    ];
    let bucket = connect(&emulator, &credentials);
    bucket.put("key", "body".into()).await.unwrap();

    agent.is_failing.store(true, Ordering::SeqCst);
    bucket.get("key").await.unwrap().unwrap();
    agent.await_requests(1).await;
    bucket.get("key").await.unwrap().unwrap();

    let old_keys = emulator.stats().by_client.len();
    agent.is_failing.store(false, Ordering::SeqCst);
    agent.await_requests(2).await;
    bucket.get("key").await.unwrap().unwrap();
    assert!(emulator.stats().by_client.len() > old_keys);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_secret_is_told_from_an_unreachable_bucket() {
    let data = TempDir::new().unwrap();
    let emulator = emulator(&data).await;
    let with =
        |key| connect(&emulator, &[("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", key)]);
    with(SECRET).probe().await.unwrap();
    let error = with("a-wrong-secret").probe().await.unwrap_err();
    assert!(matches!(error, ProbeError::Denied(_)), "{error}");
    assert!(!error.to_string().contains("a-wrong-secret"));
}

#[test]
fn the_metadata_service_is_not_asked_when_that_is_forbidden() {
    let settings = [("AWS_EC2_METADATA_DISABLED", "true"), ("AWS_METADATA_ENDPOINT", NOWHERE)];
    let error = CloudStore::with_settings("s3://bucket", settings).err().unwrap();
    assert!(error.to_string().contains("no credentials"), "{error}");
}

#[test]
fn the_metadata_service_is_not_asked_when_another_source_is_only_half_given() {
    for half in [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", NOWHERE),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", "/no/such/file"),
        ("AWS_SKIP_SIGNATURE", "false"),
    ] {
        let settings =
            [("AWS_EC2_METADATA_DISABLED", "true"), ("AWS_METADATA_ENDPOINT", NOWHERE), half];
        assert!(CloudStore::with_settings("s3://bucket", settings).is_err(), "{half:?}");
    }
}
