//! Keyword and hybrid queries, while text is being written to every namespace.

use anyhow::{Result, ensure};

use crate::check::keywords::MAX_FUSED_TOP_K;
use crate::cores;
use crate::load::{Popularity, Ranking, Stream, Work};
use crate::plan::{MIX, Plan};
use crate::session::Session;

/// The nodes and indexers of a local cluster share this many cores, if the machine has more.
const CLUSTER_CORES: usize = 16;

pub const PLAN: Plan = Plan {
    node_flags: "--threads 8",
    namespaces: 100,
    rows: 2_000_000,
    largest: 400_000,
    has_text: true,
    ranking: Ranking::Hybrid,
    query_rate: 5_000.0,
    write_rate: 1_000.0,
    seconds: 30.0,
    ..Plan::HEADLINE
};

pub async fn play(session: &mut Session) -> Result<()> {
    ensure!(session.plan.top_k <= MAX_FUSED_TOP_K, "--top-k may be at most {MAX_FUSED_TOP_K}");
    let target = session.populate().await?;
    confine_cluster(session)?;
    for (name, ranking) in [("hybrid", Ranking::Hybrid), ("keywords", Ranking::Keywords)] {
        let plan = Plan { ranking, ..session.plan };
        let popularity = || Popularity::zipf(0..plan.namespaces, plan.zipf);
        let work = Work::Writes { mean_rows: plan.rows_per_batch, mix: MIX };
        let writes =
            Stream { name: "writes", rate: plan.write_rate, popularity: popularity(), work };
        let queries = plan.queries("queries", plan.query_rate, popularity());
        if session.wants(name) {
            session.measure(name, &target, vec![queries, writes]).await?;
        }
    }
    Ok(())
}

/// The bucket and the generator get the other cores.
fn confine_cluster(session: &mut Session) -> Result<()> {
    let (Ok(cluster), Ok(all_cores)) = (session.cluster(), cores::allowed()) else { return Ok(()) };
    let (own, rest) = all_cores.split_at(CLUSTER_CORES.min(all_cores.len()));
    session.report.note("cores that the nodes and indexers may use", own.len() as f64);
    if rest.is_empty() {
        return Ok(());
    }
    for process in cluster.nodes().iter().chain(&cluster.indexers()) {
        process.pid().map(|pid| cores::pin(pid, own)).transpose()?;
    }
    let mut others = cluster.bucket().pid().into_iter().chain([std::process::id()]);
    others.try_for_each(|pid| cores::pin(pid, rest))
}
