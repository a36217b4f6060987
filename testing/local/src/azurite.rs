//! Azurite on loopback: Microsoft's own stand-in for Azure Blob Storage, for tests to check against.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::launch::launch;
use crate::{BUCKET_NAME, Client, ExternalBucket};

/// Names a program that runs `azurite-blob`. `scripts/test` installs it and sets this.
const PROGRAM: &str = "FRESHET_TEST_AZURITE";
const LONGEST_START: Duration = Duration::from_secs(90);
const ACCOUNT: &str = "tests";
const ACCOUNT_KEY: &[u8] = b"not-a-secret";
/// Nothing leaves loopback, and nothing listens on a fixed port. Azure keeps idle connections open
/// for longer than our client does, but Azurite must be told to.
const FLAGS: &str = "--disableTelemetry --silent --inMemoryPersistence --blobHost 127.0.0.1 \
    --blobPort 0 --blobKeepAliveTimeout 120";

/// A running server. Dropping it kills it.
pub struct Azurite {
    child: Child,
    bucket: ExternalBucket,
}

impl Azurite {
    /// Starts a server that keeps its log in `data`, and makes a container in it.
    /// Fails if the program is not installed, so tests that call this are marked `#[ignore]`.
    pub async fn start(data: &Path) -> Result<Self> {
        let program = std::env::var_os(PROGRAM)
            .with_context(|| format!("{PROGRAM} must name Azurite; `scripts/test rust` sets it"))?;
        let bucket = ExternalBucket {
            location: format!("az://{BUCKET_NAME}"),
            endpoint: String::new(),
            access_key: ACCOUNT.into(),
            secret_key: BASE64_STANDARD.encode(ACCOUNT_KEY),
        };
        let mut command = Command::new(program);
        command.current_dir(data).args(FLAGS.split_whitespace());
        command.env("AZURITE_ACCOUNTS", format!("{ACCOUNT}:{}", bucket.secret_key));
        let log = File::create(data.join("log"))?;
        command.stdout(log.try_clone()?).stderr(log);
        let mut server = Self { child: launch(command)?, bucket };

        let url = server.await_url(&data.join("log")).await?;
        create_container(&url).await?;
        server.bucket.endpoint = format!("{url}/{ACCOUNT}");
        Ok(server)
    }

    /// Where its container is, and the key to it.
    pub fn bucket(&self) -> ExternalBucket {
        self.bucket.clone()
    }

    async fn await_url(&mut self, log: &Path) -> Result<String> {
        let deadline = Instant::now() + LONGEST_START;
        loop {
            let log = std::fs::read_to_string(log)?;
            let rest = log.split_once("listens on ").map(|(_, rest)| rest);
            if let Some((url, _)) = rest.and_then(|rest| rest.split_once('\n')) {
                return Ok(url.to_owned());
            }
            let alive = self.child.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(alive, "Azurite did not start:\n{log}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

impl Drop for Azurite {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// `object_store` cannot do this, so the one request is signed by hand, with Azure's Shared Key.
async fn create_container(url: &str) -> Result<()> {
    let path = format!("/{ACCOUNT}/{BUCKET_NAME}");
    // The signature has a line for each standard header. Of those, we send only the content type.
    let signed = format!(
        "PUT\n\n\n\n\napplication/json\n\n\n\n\n\n\nx-ms-version:2023-11-03\n/{ACCOUNT}{path}\nrestype:container"
    );
    let signature = Hmac::<Sha256>::new_from_slice(ACCOUNT_KEY)?.chain_update(signed).finalize();
    let signature = BASE64_STANDARD.encode(signature.into_bytes());
    let client = Client::new(url)
        .with_header("x-ms-version", "2023-11-03")
        .with_header("authorization", &format!("SharedKey {ACCOUNT}:{signature}"));
    let reply = client.send("PUT", &format!("{path}?restype=container"), "").await?;
    ensure!(reply.status == 201, "Azurite did not create the container: {reply:?}");
    Ok(())
}
