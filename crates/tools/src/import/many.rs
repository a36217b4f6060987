//! Imports into many namespaces: those of an export's folder, or those that a column names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use freshet_model::Name;
use indicatif::{HumanCount, ProgressBar};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::batch::{Ids, report_repeats};
use super::one::{Import, Options, Rows};
use super::split::Split;
use crate::many::Jobs;
use crate::many::folder::{Exported, Manifest, digest_of, file_of};
use crate::many::journal::Journal;
use crate::remote::{Life, Remote, accepted};
use crate::source::{Declarations, open_export};

const PROGRESS_FILE: &str = "_import.jsonl";
/// A namespace with rows takes a metric only from a vector, and keeps it when that is dropped.
const METRIC_CARRIER: &str = "freshet_import_metric";

/// How far one namespace has come.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    #[serde(alias = "created_at")]
    life: Life,
    /// That of the file whose rows are counted. Another export of the same name has another.
    #[serde(default)]
    digest: String,
    /// So many of the file's first rows are in.
    rows: u64,
    /// Only the settings may be left, after which the namespace may refuse writes.
    has_all_rows: bool,
}

struct Folder {
    path: PathBuf,
    remote: Remote,
    options: Options,
    journal: Journal,
    may_overwrite: bool,
}

/// Imports every namespace of the export in `path`.
pub(super) async fn of_folder(
    remote: Remote,
    options: Options,
    jobs: Jobs,
    path: &Path,
    progress_file: Option<&Path>,
    may_overwrite: bool,
) -> Result<()> {
    let (started, mut files) = (Instant::now(), Manifest::read(path)?.namespaces);
    for (name, Exported { bytes, .. }) in &files {
        let file = file_of(path, name);
        let found = file.metadata().with_context(|| format!("reading {}", file.display()))?.len();
        ensure!(found == *bytes, "{} has {found} bytes, but {bytes} were exported", file.display());
    }
    let progress_file = progress_file.map_or_else(|| path.join(PROGRESS_FILE), Into::into);
    let (journal, lines) = Journal::open(&progress_file)
        .context("keeping the progress, which --progress-file can put elsewhere")?;
    let mut earlier: BTreeMap<Name, Progress> = lines.into_iter().collect();
    let folder = Arc::new(Folder { path: path.into(), remote, options, journal, may_overwrite });
    let (count, names) = (files.len(), Vec::from_iter(files.keys().cloned()));
    let job = |name, rows| {
        let file = files.remove(&name).expect("each name has a file");
        let progress = earlier.remove(&name);
        folder.clone().import(name, file, progress, rows)
    };
    let rows = HumanCount(jobs.run("importing", names, job).await?);
    std::fs::remove_file(progress_file)?;
    eprintln!("imported {rows} rows into {count} namespaces in {:.1?}", started.elapsed());
    Ok(())
}

impl Folder {
    async fn present(&self, name: &Name) -> Result<Value> {
        self.remote.metadata(name).await?.context("it was deleted meanwhile")
    }

    fn rows(&self, name: &Name) -> Result<Rows> {
        Ok(Rows {
            implied: Declarations::new(),
            records: open_export(&file_of(&self.path, name))?,
            ids: Ids::own(),
            may_cut_times: false,
            has_guessed_ids: false,
        })
    }

    /// Notes the namespace's life before it gets a row, so that a later run takes no other for its own.
    async fn claim(&self, name: &Name, import: &Import<'_>, digest: String) -> Result<Progress> {
        if import.metadata.is_null() {
            let mut schema_line = self.rows(name)?;
            schema_line.records = Box::new(schema_line.records.take(1));
            let mut sender = import.sender(schema_line)?;
            while sender.advance().await? {}
        }
        let metadata = self.present(name).await?;
        ensure!(
            import.metadata.is_null()
                || metadata["awaits_first_upsert"] == true
                || self.may_overwrite,
            "it exists, and this import did not make it: delete it, or give --into-existing to \
             keep its other rows"
        );
        let progress = Progress { life: Life::of(&metadata), digest, ..Progress::default() };
        self.journal.append(&(name, &progress))?;
        tokio::task::block_in_place(|| self.journal.sync())?;
        Ok(progress)
    }

    /// For a namespace that was exported with no vector. It is safe to repeat.
    async fn give_metric(&self, name: &Name, exported: &Value) -> Result<()> {
        let metric = self.options.metric.as_deref().or(exported.as_str());
        if self.present(name).await?["distance_metric"].as_str() == metric {
            return Ok(());
        }
        for step in
            [json!({"type": "[1]f32", "ann": true, "nullable": true}), json!({"drop": true})]
        {
            let write = json!({"distance_metric": metric, "schema": {METRIC_CARRIER: step}});
            accepted(self.remote.write(name, write.to_string().into()).await?)?;
        }
        Ok(())
    }

    async fn import(
        self: Arc<Self>,
        name: Name,
        Exported { mut settings, .. }: Exported,
        mut earlier: Option<Progress>,
        counter: ProgressBar,
    ) -> Result<()> {
        let mut import = Import::new(&self.remote, &name, &self.options).await?;
        let fixed = ["sharding", "encryption"].iter().filter_map(|it| settings.remove_entry(*it));
        import.fixed = fixed.collect();
        let digest = tokio::task::block_in_place(|| digest_of(&file_of(&self.path, &name)))?;
        let is_own =
            |it: &mut Progress| it.digest == digest && it.life.goes_on_in(&import.metadata);
        let own = earlier.take_if(is_own);
        import.is_resumed = own.is_some();
        let mut progress = match own {
            Some(progress) => progress,
            None => self.claim(&name, &import, digest).await?,
        };
        import.skip = progress.rows;
        if !progress.has_all_rows {
            let mut sender = import.sender(self.rows(&name)?)?;
            while sender.advance().await? {
                counter.inc(sender.done_rows - progress.rows);
                progress.rows = sender.done_rows;
                self.journal.append(&(&name, &progress))?;
            }
            let latest = self.present(&name).await?;
            ensure!(progress.life.goes_on_in(&latest), "it was replaced meanwhile");
            progress.has_all_rows = true;
            self.journal.append(&(&name, &progress))?;
        }
        if let Some(metric) = settings.remove("distance_metric") {
            self.give_metric(&name, &metric).await?;
        }
        if !settings.is_empty() {
            tokio::task::block_in_place(|| self.journal.sync())?;
            self.remote.update_metadata(&name, &settings.into()).await?;
        }
        Ok(())
    }
}

/// Imports each part of `split` into its namespace.
pub(super) async fn of_split(
    remote: Remote,
    options: Options,
    jobs: Jobs,
    mut split: Split,
    is_dry_run: bool,
) -> Result<()> {
    let (started, names) = (Instant::now(), split.names());
    let count = names.len();
    let job = |name: Name, counter: ProgressBar| {
        let (remote, options, rows) = (remote.clone(), options.clone(), split.take(&name));
        async move {
            let import = Import::new(&remote, &name, &options).await?;
            let repeats = if is_dry_run {
                let outcome = import.dry_run(rows).await?;
                println!(
                    "{}",
                    serde_json::json!({"namespace": name, "rows": outcome.rows, "schema": outcome.schema})
                );
                counter.inc(outcome.rows);
                outcome.repeats
            } else {
                let (mut sender, mut counted) = (import.sender(rows)?, 0);
                while sender.advance().await? {
                    counter
                        .inc(sender.done_rows - std::mem::replace(&mut counted, sender.done_rows));
                }
                sender.repeats
            };
            report_repeats(repeats, &format!("rows of {name}"));
            Ok(())
        }
    };
    let rows = HumanCount(jobs.run("importing", names, job).await?);
    let verb = if is_dry_run { "would import" } else { "imported" };
    eprintln!("{verb} {rows} rows into {count} namespaces in {:.1?}", started.elapsed());
    Ok(())
}
