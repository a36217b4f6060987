//! `freshet indexer`: builds and merges segments for the nodes.

use std::sync::Arc;

use anyhow::Result;
use freshet_cluster::{ClusterConfig, Role, SponsorSettings};
use freshet_host::vital;
use freshet_namespace::Settings;
use freshet_server::IndexerNode;
use freshet_server::net::{NetworkThreads, Peers, Server};
use tokio::runtime::Handle;

use super::{Member, MemberArguments, spare_cores};
use crate::{process, units};

/// These only move bytes to and from the bucket.
const MAX_TASK_THREADS: usize = 4;
/// Every indexer takes an equal share of the jobs.
const WEIGHT: u32 = 100;

/// The flags of `freshet indexer`.
#[derive(clap::Args)]
pub struct IndexerArguments {
    #[command(flatten)]
    pub(super) member: MemberArguments,
    /// The most memory to use. Larger merges are split to fit [default: a quarter of the machine's memory].
    #[arg(long, env = "FRESHET_MEMORY", value_name = "BYTES", value_parser = units::bytes)]
    pub(super) memory: Option<u64>,
}

/// Serves until SIGTERM or Ctrl-C, then leaves the cluster.
pub fn run_indexer(arguments: IndexerArguments) -> Result<()> {
    let arguments = Arc::new(arguments);
    // The network threads answer roll calls, for which queries wait. So they come from a thread that keeps its priority.
    let (send_runtime, runtime) = std::sync::mpsc::channel::<Handle>();
    let starter = std::thread::spawn(move || {
        let runtime = runtime.recv()?;
        let _in_runtime = runtime.enter();
        anyhow::Ok(NetworkThreads::start(2)?)
    });
    // Every other thread inherits this, so an indexer gives way to a node on the same machine.
    process::lower_thread_priority();
    start_build_threads(arguments.member.threads())?;
    crate::allocator::suit(arguments.memory_bytes());
    let workers = arguments.member.threads().clamp(2, MAX_TASK_THREADS);
    arguments.clone().member.run(workers, Settings::default().drain_limit, async move |stop| {
        send_runtime.send(Handle::current())?;
        let threads = starter.join().expect("starting threads does not panic")?;
        let sponsors = arguments.member.sponsors.settings(None);
        if let Some((server, indexer)) = stop.or(arguments.start(threads, sponsors)).await? {
            server.run_indexer(indexer, stop.asked()).await;
        }
        Ok(())
    })
}

/// The threads that cluster and quantise vectors, which give way to all others.
pub(super) fn start_build_threads(threads: usize) -> Result<()> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(|_| "background".into());
    Ok(pool.start_handler(|_| process::lower_thread_priority()).build_global()?)
}

impl IndexerArguments {
    fn memory_bytes(&self) -> u64 {
        self.memory.unwrap_or_else(|| process::memory_bytes() / 4)
    }

    pub(super) async fn start(
        &self,
        threads: NetworkThreads,
        sponsors: SponsorSettings,
    ) -> Result<(Server, IndexerNode)> {
        let memory_bytes = self.memory_bytes();
        let Member { host, bucket, server, threads, config, .. } =
            self.member.prepare(Role::Indexer, WEIGHT, memory_bytes, threads).await?;
        host.detach(vital::task(
            "spare cores",
            spare_cores::keep_some_idle(host.clone(), self.member.threads()),
        ));
        // It takes no sponsors, but is one, and gives and leaves evidence.
        let config = ClusterConfig { sponsors, ..config };
        let transport = Arc::new(Peers::new(host.clone(), threads));
        Ok((server, IndexerNode::start(host, bucket, transport, config, memory_bytes).await?))
    }
}
