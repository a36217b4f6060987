//! `freshet serve`: a node and an indexer in one process, on a folder or a bucket.
//!
//! They join as two ordinary members, so further ones can join at any time. Until then the node is its own
//! sponsor, so a warm query waits for nobody. A lock in `--data` shows a later process that both
//! have ended, even after a loss of power.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use freshet_bucket::Bucket;
use freshet_cluster::{SponsorSettings, read_roster};
use freshet_host::{Host, vital};
use freshet_server::net::NetworkThreads;
use rustix::process::{Signal, getpid, kill_process};

use super::data_folder::DataFolder;
use super::indexer::{IndexerArguments, start_build_threads};
use super::node::NodeArguments;
use super::{MemberArguments, Stop};
use crate::{adopt, process, store};

/// The indexer has one part in so many of the memory, and the node the rest.
const INDEXER_MEMORY_ONE_IN: u64 = 4;
/// Where peers must be told the indexer's port, the system cannot choose it.
const ADVERTISED_INDEXER_PORT: u16 = 8090;

/// The flags of `freshet serve`.
#[derive(clap::Args)]
#[command(mut_arg("bucket", |it| it.required(false).default_value("").hide_default_value(true).help(
    "Keep the rows in s3://bucket, az://container or gs://bucket, with or without a /prefix. The \
     usual AWS_*, AZURE_* or GOOGLE_* variables say how to reach it [default: a folder in --data]"
)))]
#[command(mut_arg("cache_dir", |it| it.help(
    "A folder for the disk cache [default: with --bucket, one in --data; otherwise none is needed]"
)))]
pub struct ServeArguments {
    /// Holds the rows, unless they are in --bucket, and the API key that is made up if none is given.
    #[arg(long, env = "FRESHET_DATA", value_name = "DIR", default_value = "freshet-data")]
    data: PathBuf,
    /// The port at which nodes reach the indexer [default: any free one, or 8090 with --advertise].
    #[arg(long, env = "FRESHET_INDEXER_PORT", value_name = "PORT")]
    indexer_port: Option<u16>,
    /// Stop once standard input is closed, as it is when the program that holds its pipe ends.
    // It keeps a test's server from outliving the test. It is off because services are started
    // with no input. The wheel's `serve` turns it on. See journal/serve.md.
    #[arg(long)]
    stop_with_stdin: bool,
    #[command(flatten)]
    node: NodeArguments,
}

/// Serves until SIGTERM or Ctrl-C.
pub fn run_combined(arguments: ServeArguments) -> Result<()> {
    let ServeArguments { data, indexer_port, stop_with_stdin, mut node } = arguments;
    process::keep_new_files_private();
    let cannot_use = || format!("cannot use the folder {}", data.display());
    let folder = DataFolder::lock(&data).with_context(cannot_use)?;
    let has_own_store = node.member.bucket.is_empty();
    let indexer = divide(&mut node, &folder, indexer_port).with_context(cannot_use)?;
    let key_file = supply_key(&mut node.member, &folder).with_context(cannot_use)?;
    node.suit_allocator();
    start_build_threads(node.member.threads())?;
    if stop_with_stdin {
        vital::thread("stdin", stop_at_end_of_input)?;
    }
    let node = Arc::new(node);
    node.clone().member.run(node.task_threads(), node.drain_limit, async move |stop| {
        let sponsors = node.member.sponsors.settings(Some(&data));
        let sponsors = SponsorSettings { vouches_when_alone: true, ..sponsors };
        let start = async {
            if has_own_store {
                follow_move(&node.member.bucket).await?;
            }
            node.start(sponsors.clone()).await
        };
        // The node goes first, since only it can create a cluster.
        let Some(started) = stop.or(start).await? else { return Ok(()) };
        let (url, node_has_left) = (started.0.url(), Stop::default());
        let serve = async {
            node.serve(started, &stop).await;
            node_has_left.0.send_replace(true);
            Ok(())
        };
        // The indexer asks the node's port as it joins, and may be its sponsor until it has left.
        let index = async {
            let start = indexer.start(NetworkThreads::start(2)?, sponsors.clone());
            if let Some((server, indexer)) = stop.or(start).await? {
                greet(&url, &node.member.bucket, key_file);
                server.run_indexer(indexer, node_has_left.asked()).await;
            }
            Ok(())
        };
        tokio::try_join!(biased; serve, index).map(drop)
    })
}

/// Fills in what the node was not told, and gives the indexer its share.
fn divide(
    node: &mut NodeArguments,
    folder: &DataFolder,
    indexer_port: Option<u16>,
) -> Result<IndexerArguments> {
    let memory_bytes = node.memory_bytes();
    let indexer_bytes = memory_bytes / INDEXER_MEMORY_ONE_IN;
    node.memory = Some(memory_bytes - indexer_bytes);
    let mut ip = node.member.listen.map_or(Ipv4Addr::LOCALHOST.into(), |it| it.ip());
    let advertised = node.member.advertise.clone();
    if node.member.bucket.is_empty() {
        node.member.bucket = folder.store()?;
        node.member.create_cluster = true;
        node.member.name.get_or_insert_with(|| "serve".into());
        if node.cache_dir.is_none() {
            node.cache_disk.get_or_insert(0);
        }
        // Whoever shares the folder is on this machine.
        if ip.is_unspecified() && advertised.is_none() {
            ip = Ipv4Addr::LOCALHOST.into();
            node.member.advertise = node.member.listen.map(|it| format!("{ip}:{}", it.port()));
        }
    }
    if node.cache_dir.is_none() {
        node.cache_dir = Some(folder.node());
        // That drive is unlikely to be the cache's alone.
        node.nodes_on_machine.get_or_insert(std::num::NonZeroU64::MIN);
    }
    let port = indexer_port.or(advertised.as_ref().map(|_| ADVERTISED_INDEXER_PORT)).unwrap_or(0);
    let member = MemberArguments {
        listen: Some(SocketAddr::new(ip, port)),
        advertise: advertised.map(|url| with_port(&url, port)),
        name: node.member.name.as_ref().map(|name| format!("{name}-indexer")),
        // The node shows the metrics of both.
        keys_file: None,
        is_companion: true,
        ..node.member.clone()
    };
    Ok(IndexerArguments { member, memory: Some(indexer_bytes) })
}

fn with_port(url: &str, port: u16) -> String {
    let url = url.trim_end_matches('/');
    let split = url.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
    format!("{}:{port}", split.map_or(url, |(host, _)| host))
}

/// Gives the node the folder's key, unless access has been arranged otherwise. Returns its file.
fn supply_key(member: &mut MemberArguments, folder: &DataFolder) -> Result<Option<PathBuf>> {
    let has_key = crate::admin_key::choose(member.api_key.clone(), false)?.is_some();
    if has_key || member.keys_file.is_some() || member.allow_keyless {
        return Ok(None);
    }
    member.api_key = Some(folder.key()?);
    Ok(Some(folder.key_file()))
}

/// A folder that has been moved or copied becomes a cluster of its own. Its lock shows that it is ours.
async fn follow_move(location: &str) -> Result<()> {
    let bucket = Bucket::new(Host::system(1), store::open(location)?);
    // The node's start reports whatever is wrong with the roster.
    if read_roster(&bucket).await.is_ok_and(|(roster, _)| roster.location != bucket.location()) {
        adopt::adopt(location, false).await?;
    }
    Ok(())
}

fn stop_at_end_of_input() {
    let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
    let _ = kill_process(getpid(), Signal::TERM);
    loop {
        std::thread::park();
    }
}

/// Scripts wait for its first line. The key itself is left out, since a service's output is a log.
fn greet(url: &str, location: &str, key_file: Option<PathBuf>) {
    let key = key_file.map(|file| format!("  API key   in {}\n", file.display()));
    let _ = write!(
        std::io::stdout(),
        "ready at {url}\n  console   {url}/console\n  data      {location}\n{}",
        key.unwrap_or_default()
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_indexer_is_advertised_on_the_nodes_host() {
        for (node, indexer) in [
            ("http://a:8080/", "http://a:9"),
            ("https://a", "https://a:9"),
            ("[::1]:8080", "[::1]:9"),
            ("[::1]", "[::1]:9"),
        ] {
            assert_eq!(with_port(node, 9), indexer);
        }
    }
}
