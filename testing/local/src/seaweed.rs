//! SeaweedFS on loopback: an S3 server that we did not write, for tests to check against.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::launch::launch;
use crate::{BUCKET_NAME, Client, ExternalBucket, Port};

/// Names the `weed` program. `scripts/test` installs it and sets this.
const PROGRAM: &str = "FRESHET_TEST_WEED";
const LONGEST_START: Duration = Duration::from_secs(90);
const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];
/// Nothing leaves loopback, and nothing listens on a fixed port.
const FLAGS: &str = "server -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
    -master.volumeSizeLimitMB=256 -volume.max=32";
/// Services with fixed ports, which only some releases have.
const OPTIONAL_PORTS: [&str; 2] = ["-s3.port.iceberg", "-s3.port.lance"];

/// A running server. Dropping it kills it.
pub struct Seaweed {
    child: Child,
    bucket: ExternalBucket,
    _ports: Vec<Port>,
}

impl Seaweed {
    /// Starts a server that keeps its files in `data`, and waits until it stores objects.
    /// Fails if the program is not installed, so tests that call this are marked `#[ignore]`.
    pub async fn start(data: &Path) -> Result<Self> {
        let program = std::env::var_os(PROGRAM)
            .with_context(|| format!("{PROGRAM} must name `weed`; `scripts/test rust` sets it"))?;
        let (access_key, secret_key) = ("freshet".to_owned(), "not-a-secret".to_owned());
        let credentials = [json!({"accessKey": access_key, "secretKey": secret_key})];
        let identity = json!({"name": "tests", "credentials": credentials, "actions": ["Admin"]});
        let anyone =
            json!({"name": "anonymous", "actions": [format!("Write:{BUCKET_NAME}/ready/*")]});
        std::fs::write(
            data.join("keys.json"),
            json!({"identities": [identity, anyone]}).to_string(),
        )?;

        let help = Command::new(&program).args(["server", "-h"]).output()?;
        let help = String::from_utf8([help.stdout, help.stderr].concat())?;
        let unwanted = OPTIONAL_PORTS.iter().filter(|flag| help.contains(**flag));

        let mut command = Command::new(program);
        command
            .current_dir(data)
            .args(FLAGS.split_whitespace())
            .args(unwanted.map(|flag| format!("{flag}=0")))
            .args(["-dir=.", "-s3.config=keys.json"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        let ([_, _, filer, s3], ports) = reserve_ports(&mut command)?;
        let log = File::create(data.join("log"))?;
        command.stdout(log.try_clone()?).stderr(log);
        let location = format!("s3://{BUCKET_NAME}");
        let bucket = ExternalBucket { location, endpoint: s3, access_key, secret_key };
        let mut server = Self { child: launch(command)?, bucket, _ports: ports };

        let deadline = Instant::now() + LONGEST_START;
        while !server.is_ready(&filer).await {
            let alive = server.child.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(
                alive,
                "SeaweedFS did not start:\n{}",
                std::fs::read_to_string(data.join("log"))?
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(server)
    }

    /// Where its bucket is, and the keys to it.
    pub fn bucket(&self) -> ExternalBucket {
        self.bucket.clone()
    }

    /// Storing a file through the filer, which asks for no signature, also makes the bucket.
    /// The S3 port may answer 20 s before it can store anything, so it is given an object too.
    async fn is_ready(&self, filer: &str) -> bool {
        let stores = async |url: &str, path: String| {
            let reply = Client::new(url).send("PUT", &path, vec![0; 1 << 16]).await;
            reply.is_ok_and(|reply| reply.status < 300)
        };
        stores(filer, format!("/buckets/{BUCKET_NAME}/ready/filer")).await
            && stores(&self.bucket.endpoint, format!("/{BUCKET_NAME}/ready/s3")).await
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Gives each service two ports, and returns the services' URLs. Some listen only after many seconds.
fn reserve_ports(command: &mut Command) -> Result<([String; SERVICES.len()], Vec<Port>)> {
    let mut ports = Vec::new();
    let mut urls: [String; SERVICES.len()] = Default::default();
    for (service, url) in SERVICES.iter().zip(&mut urls) {
        let (http, grpc) = (Port::any()?, Port::any()?);
        command.arg(format!("-{service}.port={}", http.address.port()));
        command.arg(format!("-{service}.port.grpc={}", grpc.address.port()));
        *url = format!("http://{}", http.address);
        ports.extend([http, grpc]);
    }
    Ok((urls, ports))
}
