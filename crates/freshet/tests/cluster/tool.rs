//! Runs the command-line tools against a cluster, as a user would.

use std::process::Stdio;

use freshet_local::{BUCKET_NAME, ExternalBucket};
use tokio::io::AsyncWriteExt;

use crate::fixture::{BINARY, Cluster};

#[derive(Debug)]
pub struct Ran {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn ok(self) -> Self {
        assert!(self.succeeded, "{self:?}");
        self
    }

    /// Asserts that the tool failed, and that it said `reason`.
    #[track_caller]
    pub fn failed(self, reason: &str) -> Self {
        let said = self.stdout.contains(reason) || self.stderr.contains(reason);
        assert!(!self.succeeded && said, "expected a failure with `{reason}`: {self:?}");
        self
    }
}

/// Runs `freshet` with the words of `line`, pointed at the first node and at the bucket.
pub async fn tool(cluster: &Cluster, line: &str) -> Ran {
    tool_with_input(cluster, line, "").await
}

pub async fn tool_with_input(cluster: &Cluster, line: &str, input: &str) -> Ran {
    tool_of_build(BINARY, cluster, line, input).await
}

pub async fn tool_of_build(binary: &str, cluster: &Cluster, line: &str, input: &str) -> Ran {
    let variables = [
        ("FRESHET_URL", cluster.node(0).url()),
        ("FRESHET_API_KEY", cluster.api_key().into()),
        ("FRESHET_BUCKET", format!("s3://{BUCKET_NAME}")),
        ("AWS_ENDPOINT_URL", cluster.bucket().url()),
        ("AWS_ACCESS_KEY_ID", "tool".into()),
        ("AWS_SECRET_ACCESS_KEY", cluster.bucket_secret().into()),
    ];
    run(binary, line, &variables, input).await
}

/// Runs `freshet` with the words of `line`, pointed at a bucket that has no cluster.
pub async fn tool_on_bucket(bucket: &ExternalBucket, line: &str) -> Ran {
    let variables =
        Vec::from_iter(bucket.variables().into_iter().map(|(name, it)| (name, it.into())));
    run(BINARY, &format!("{line} --bucket {}", bucket.location), &variables, "").await
}

async fn run(binary: &str, line: &str, variables: &[(&str, String)], input: &str) -> Ran {
    let mut command = tokio::process::Command::new(binary);
    command.args(line.split(' ')).env_clear().envs(variables.to_vec()).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    // A tool that fails stops reading.
    let feed = async move { drop(stdin.write_all(input.as_bytes()).await) };
    let output = tokio::join!(child.wait_with_output(), feed).0.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Ran { succeeded: output.status.success(), stdout, stderr }
}
