//! `freshet dev`: a whole cluster on this machine, each part its own process, kept running.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use freshet_local::{Latency, LocalCluster, Options, Process};
use futures::future::{join, join_all, try_join_all};

use crate::process::{keep_new_files_private, memory_bytes, termination};
use crate::units;

const RESTART_AFTER: Duration = Duration::from_secs(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// An earlier run's nodes are evicted within seconds of the start.
const FENCING_INTERVAL: Duration = Duration::from_secs(2);
const FENCING_LOOKS: usize = 30;

/// The flags of `freshet dev`.
#[derive(clap::Args)]
pub struct Arguments {
    /// How many nodes to run.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// How many indexers to run.
    #[arg(long, default_value_t = 1)]
    indexers: u16,
    /// The first node's port, the others following; 0 picks free ports.
    #[arg(long, default_value_t = 8080)]
    port: u16,
    /// Holds the bucket, the caches and the logs.
    #[arg(long, value_name = "DIR", default_value = ".freshet")]
    data: PathBuf,
    /// Milliseconds added to every bucket request, uniformly; 100-200 is like a real bucket.
    #[arg(long, value_name = "MIN-MAX", default_value_t = Latency::NONE)]
    latency: Latency,
    /// The API key. By default one is made up on the first run, and kept. Prefer the variable:
    /// other users of a machine can see flags. Without a key file, FRESHET_API_KEY serves too.
    #[arg(long, env = "FRESHET_ADMIN_KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// One more argument for every indexer, such as --indexer-flag=--threads=4. May be repeated.
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    indexer_flag: Vec<String>,
    #[command(flatten)]
    node: NodeFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Passed on to each node (see `freshet node --help`)")]
struct NodeFlags {
    /// Unindexed bytes in a namespace beyond which writes are refused.
    #[arg(long, value_name = "BYTES", value_parser = units::bytes)]
    backlog_limit: Option<u64>,
    /// Each node's memory cache. By default the nodes share a quarter of the machine's memory.
    #[arg(long, value_name = "BYTES", value_parser = units::bytes)]
    cache_memory: Option<u64>,
    /// Each node's disk cache. By default the nodes share an eighth of the free disk.
    #[arg(long, value_name = "BYTES", value_parser = units::bytes)]
    cache_disk: Option<u64>,
    /// How long an object that is no longer needed stays in the bucket.
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    grace: Option<Duration>,
    /// How soon deleted rows leave the bucket.
    #[arg(long, value_name = "DURATION", value_parser = units::period)]
    purge_within: Option<Duration>,
    /// How long each namespace's past is kept, so that a copy can be taken as of any time in it.
    #[arg(long, value_name = "DURATION", value_parser = units::period)]
    retention: Option<Duration>,
    /// How long a node keeps an idle namespace.
    #[arg(long, value_name = "DURATION", value_parser = units::duration)]
    idle_release: Option<Duration>,
    /// Any other flags, after `--`.
    #[arg(last = true, value_name = "NODE FLAGS")]
    others: Vec<String>,
}

impl NodeFlags {
    fn is_given(&self, flag: &str, variable: &str) -> bool {
        self.others.iter().any(|it| it.starts_with(flag)) || std::env::var_os(variable).is_some()
    }

    fn may_have_key_file(&self) -> bool {
        self.is_given("--keys-file", "FRESHET_KEYS_FILE")
            || self.is_given("--config", "FRESHET_CONFIG")
    }

    /// Each node would otherwise take all of the machine's memory for its own limit. So their caches share
    /// a quarter of it, and their other work a half, which leaves a quarter for an indexer.
    fn memory_and_cache(&self, nodes: u64, machine_bytes: u64) -> (Option<u64>, Option<u64>) {
        if self.is_given("--memory", "FRESHET_MEMORY")
            || self.is_given("--cache-memory", "FRESHET_CACHE_MEMORY")
            || self.is_given("--config", "FRESHET_CONFIG")
        {
            return (None, self.cache_memory);
        }
        let cache_bytes = self.cache_memory.unwrap_or(machine_bytes / 4 / nodes);
        (Some(cache_bytes + machine_bytes / 2 / nodes), Some(cache_bytes))
    }

    fn into_arguments(self, nodes: u64, machine_bytes: u64) -> Vec<String> {
        let (memory, cache_memory) = self.memory_and_cache(nodes, machine_bytes);
        let named = [
            ("memory", memory.map(|bytes| bytes.to_string())),
            ("backlog-limit", self.backlog_limit.map(|bytes| bytes.to_string())),
            ("cache-memory", cache_memory.map(|bytes| bytes.to_string())),
            ("cache-disk", self.cache_disk.map(|bytes| bytes.to_string())),
            ("grace", self.grace.map(units::duration_text)),
            ("retention", self.retention.map(units::duration_text)),
            ("purge-within", self.purge_within.map(units::duration_text)),
            ("idle-release", self.idle_release.map(units::duration_text)),
        ];
        let given =
            named.into_iter().filter_map(|(flag, value)| Some(format!("--{flag}={}", value?)));
        given.chain(self.others).collect()
    }
}

/// Runs the cluster until Ctrl-C or SIGTERM. A second signal cuts the orderly stop short.
pub fn run(arguments: Arguments) -> Result<()> {
    keep_new_files_private();
    let options = Options {
        nodes: arguments.nodes.into(),
        indexers: arguments.indexers.into(),
        port: arguments.port,
        latency: arguments.latency,
        api_key: crate::admin_key::choose(arguments.api_key, arguments.node.may_have_key_file())?,
        has_exclusive_names: true,
        node_flags: arguments.node.into_arguments(arguments.nodes.into(), memory_bytes()),
        indexer_flags: arguments.indexer_flag,
        ..Options::new(std::env::current_exe()?, arguments.data)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut told_to_stop = std::pin::pin!(termination());
        let cluster = tokio::select! {
            biased;
            () = &mut told_to_stop => return Ok(()),
            cluster = start(options) => cluster?,
        };
        greet(&cluster)?;
        let processes = cluster.processes();
        let watching = processes.iter().map(|process| keep_running(&cluster, process));
        tokio::select! {
            () = told_to_stop => {}
            _ = join(join_all(watching), fence_absent_nodes(&cluster)) => {}
        }
        tokio::select! {
            () = cluster.stop() => {}
            () = termination() => {}
        }
        Ok(())
    })
}

/// An older build's folder has the newest feature off. No process of that build is left to need that.
async fn start(options: Options) -> Result<LocalCluster> {
    let cluster = LocalCluster::start(options).await?;
    let enable = async |name| cluster.run_on_bucket(&["features", "--enable", name]).await;
    let features = freshet_storage::features::ALL.iter();
    try_join_all(features.map(|it| enable(it.name))).await?;
    Ok(cluster)
}

/// Fences the nodes of an earlier run that this one does not start again. After a reboot nothing else
/// shows their end. But the folder is ours alone, and its bucket with it.
async fn fence_absent_nodes(cluster: &LocalCluster) {
    let (client, nodes) = (cluster.client(0), cluster.nodes());
    let fence = async || {
        let status = client.get("/admin/status").await?.ok()?;
        let unfenced = status["unfenced"].as_array().into_iter().flatten();
        let mut absent = Vec::from_iter(unfenced.filter_map(|it| it["name"].as_str()));
        absent.retain(|name| nodes.iter().all(|node| node.name() != *name));
        if absent.is_empty() {
            return Ok(());
        }
        cluster.run_on_bucket(&[&["fence"], &absent[..]].concat()).await
    };
    for _ in 0..FENCING_LOOKS {
        tokio::time::sleep(FENCING_INTERVAL).await;
        // The next look tries again.
        let _: Result<()> = fence().await;
    }
}

async fn keep_running(cluster: &LocalCluster, process: &Process) {
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        if process.pid().is_none() {
            say(&format!("{} died; its log is {}", process.name(), process.log().display()));
            tokio::time::sleep(RESTART_AFTER).await;
            match process.spawn().and_then(|()| cluster.describe()) {
                Ok(_) => say(&format!("{} was started again", process.name())),
                Err(error) => say(&format!("{error:#}")),
            }
        }
    }
}

fn greet(cluster: &LocalCluster) -> Result<()> {
    let description = cluster.describe()?;
    let (urls, key) = (cluster.urls(), cluster.api_key());
    let (first, last) = (&urls[0], &urls[urls.len() - 1]);
    let headers = format!("-H 'Authorization: Bearer {key}' -H 'Content-Type: application/json'");
    say(&format!(
        r#"Freshet is ready. Ctrl-C stops it.

  nodes     {nodes}
  API key   {key}
  console   {first}/console
  bucket    {bucket} (emulated)
  details   {description}

Write through one node, and search through another:

  curl {first}/v2/namespaces/rivers \
    {headers} \
    -d '{{"distance_metric": "cosine_distance", "upsert_rows": [
          {{"id": 1, "vector": [0.1, 0.9], "name": "Tay"}},
          {{"id": 2, "vector": [0.8, 0.2], "name": "Spey"}}]}}'

  curl {last}/v2/namespaces/rivers/query \
    {headers} \
    -d '{{"rank_by": ["vector", "ANN", [0.7, 0.3]], "top_k": 1, "include_attributes": ["name"]}}'
"#,
        nodes = urls.join(" "),
        bucket = cluster.bucket().url(),
        description = description.display(),
    ));
    Ok(())
}

/// Unlike `println!`, survives a script that has stopped reading.
fn say(text: &str) {
    use std::io::Write;
    let _ = writeln!(std::io::stdout(), "{text}");
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn the_nodes_divide_the_machines_memory_unless_they_are_given_a_limit() {
        let flags = |given: &[&str]| {
            let command = NodeFlags::augment_args(Command::new("dev").no_binary_name(true));
            NodeFlags::from_arg_matches(&command.get_matches_from(given))
                .unwrap()
                .into_arguments(3, 1200)
        };
        assert_eq!(flags(&[]), ["--memory=300", "--cache-memory=100"]);
        assert_eq!(flags(&["--cache-memory=50"]), ["--memory=250", "--cache-memory=50"]);
        assert_eq!(flags(&["--", "--memory=1GiB"]), ["--memory=1GiB"]);
    }
}
