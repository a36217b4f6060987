//! Recall under load, before and after half of the rows change, by data, metric, filter and top-k.

use anyhow::Result;

use crate::data::Source;
use crate::data::metric::Metric;
use crate::load::bulk::Bulk;
use crate::plan::Plan;
use crate::saved::Corpus;
use crate::session::Session;

/// Gaussian noise is searched nearly exhaustively, so it gets this share of the rows.
const GAUSSIAN_SHARE: u32 = 10;
const TOP_KS: [usize; 2] = [10, 100];

pub fn plan() -> Plan {
    Plan { query_rate: 200.0, write_rate: 0.0, seconds: 10.0, ..Plan::one_namespace(2_000_000) }
}

pub async fn matrix(session: &mut Session) -> Result<()> {
    let (rows, dimensions) = (session.plan.largest as u32, session.plan.dimensions);
    let mut sources = vec![
        ("generated", Source::Generated { dimensions }, rows),
        ("gaussian", Source::Gaussian { dimensions }, rows.div_ceil(GAUSSIAN_SHARE)),
    ];
    let given = session.source();
    if let Some(file_rows) = given.file_rows()? {
        sources.insert(0, ("file", given, file_rows.min(rows)));
    }
    session.plan.warm_up_seconds = 0.0;
    for (kind, source, rows) in sources {
        for metric in [Metric::Cosine, Metric::Euclidean] {
            let label = format!("{kind}-{metric:?}").to_lowercase();
            if session.wants(&label) {
                let corpus = Corpus { label, source: source.clone(), sizes: vec![rows], metric };
                before_and_after_churn(session, corpus).await?;
            }
        }
    }
    Ok(())
}

/// Everything is indexed before each run, so that the exact tail does not flatter the index.
async fn before_and_after_churn(session: &mut Session, corpus: Corpus) -> Result<()> {
    let label = corpus.label.clone();
    let target = session.populate_with(corpus).await?;
    for (state, churns) in [("as loaded", false), ("half changed", true)] {
        if churns {
            let bulk = Bulk::new(target.clone());
            bulk.churn().await?;
            bulk.await_indexing().await?;
        }
        for top_k in TOP_KS {
            let name = format!("{label} {state} top {top_k}");
            let run =
                session.measure(&name, &target, Plan { top_k, ..session.plan }.traffic()).await?;
            let lowest = run.lowest_recall(|class| class.hot_recall);
            let (class, recall) =
                lowest.map(|(class, recall)| (class.name.clone(), recall)).unzip();
            session.report.note(format!("{name}, lowest in {}", class.unwrap_or_default()), recall);
        }
    }
    Ok(())
}
