//! What the export and the import of many namespaces share: their folder, the journal from which
//! each resumes, and running a job for each namespace.

pub(crate) mod folder;
pub(crate) mod journal;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshet_model::Name;
use indicatif::{HumanCount, ProgressBar};
use tokio::task::JoinSet;

use crate::progress;

/// After so many failures, no further namespace is begun: the cause is likely to be common to all.
const MAX_FAILURES: usize = 20;
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Between two lines of progress, where no bar can be drawn.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// The flag that says how many namespaces to move at once.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Jobs {
    /// If there are several namespaces, how many to work on at once.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
}

impl Jobs {
    /// Runs `job` for each of `names`, with a counter of all their rows. One that fails is reported,
    /// and does not stop the others. Gives the count.
    pub async fn run<F: Future<Output = Result<()>> + Send + 'static>(
        self,
        label: &str,
        names: Vec<Name>,
        mut job: impl FnMut(Name, ProgressBar) -> F,
    ) -> Result<u64> {
        let (bar, rows, total) = (progress::bar(label), ProgressBar::hidden(), names.len());
        bar.set_length(total as u64);
        let (mut waiting, mut running) = (names.into_iter(), JoinSet::new());
        let (mut failures, mut last_line) = (0, Instant::now());
        loop {
            let room =
                if failures < MAX_FAILURES { usize::from(self.jobs) - running.len() } else { 0 };
            for name in waiting.by_ref().take(room) {
                let work = job(name.clone(), rows.clone());
                running.spawn(async move { work.await.context(name) });
            }
            match tokio::time::timeout(UPDATE_INTERVAL, running.join_next()).await {
                Ok(None) => break,
                Ok(Some(ended)) => match ended? {
                    Ok(()) => bar.inc(1),
                    Err(error) => {
                        failures += 1;
                        bar.suspend(|| eprintln!("{error:#}"));
                    }
                },
                Err(_) => {}
            }
            let (done, rows) = (bar.position(), HumanCount(rows.position()));
            let rows = if rows.0 > 0 { format!(", {rows} rows") } else { String::new() };
            bar.set_message(format!("{done} of {total} namespaces{rows}"));
            if bar.is_hidden() && last_line.elapsed() >= LINE_INTERVAL {
                last_line = Instant::now();
                eprintln!("{label}: {}", bar.message());
            }
        }
        ensure!(
            failures == 0,
            "{failures} of {total} namespaces failed, and {} are done: mend the cause, and run the \
             same command again",
            bar.position()
        );
        Ok(rows.position())
    }
}
