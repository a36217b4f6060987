//! The import of one namespace's rows, wherever they come from.

use anyhow::{Result, anyhow, bail, ensure};
use freshet_model::Name;
use serde_json::Value;
use tokio::sync::mpsc;

use super::batch::{Batch, Batcher, Ids};
use super::dry_run;
use super::preamble::{Preamble, overlay, parse_schema};
use super::sender::Sender;
use super::types::is_unknown;
use crate::remote::Remote;
use crate::source::{Declarations, Declared, Records};

/// The flags that say how rows are written.
#[derive(Clone, clap::Args)]
pub(super) struct Options {
    /// How to measure distance. A new namespace with vectors needs it, unless the file is an export.
    #[arg(long, value_parser = ["cosine_distance", "euclidean_squared"])]
    pub metric: Option<String>,
    /// Types and options, as in a write's `schema`: JSON, or a file of it. It overrides the file's.
    #[arg(long, value_parser = parse_schema, value_name = "JSON|FILE")]
    schema: Option<Declarations>,
    /// The size of a batch.
    #[arg(long, default_value_t = 2 << 20, value_name = "BYTES")]
    batch_bytes: u64,
    /// How many batches of one namespace may be in flight.
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
}

impl Options {
    /// What is said of the columns of a namespace that has the `existing` ones.
    pub fn declared(&self, existing: Declarations) -> Result<Declared> {
        let mut declared =
            Declared { all: existing, by_user: self.schema.clone().unwrap_or_default() };
        overlay(&mut declared.all, &declared.by_user)?;
        Ok(declared)
    }
}

pub(super) struct Rows {
    /// The types that their format implies.
    pub implied: Declarations,
    pub records: Records,
    pub ids: Ids,
    /// Whether they are numbered from 0 though nobody asked for that.
    pub has_guessed_ids: bool,
    pub may_cut_times: bool,
}

pub(super) struct Import<'a> {
    remote: &'a Remote,
    name: &'a Name,
    options: &'a Options,
    /// As it was before the import: null if there was no namespace.
    pub metadata: Value,
    /// So many rows are passed over.
    pub skip: u64,
    /// See [`Preamble::fixed`].
    pub fixed: Vec<(String, Value)>,
}

impl<'a> Import<'a> {
    pub async fn new(remote: &'a Remote, name: &'a Name, options: &'a Options) -> Result<Self> {
        let metadata = remote.metadata(name).await?.unwrap_or_default();
        Ok(Self { remote, name, options, metadata, skip: 0, fixed: Vec::new() })
    }

    /// The attributes that have a type already.
    pub fn typed(&self) -> Declarations {
        let mut typed = self.metadata["schema"].as_object().cloned().unwrap_or_default();
        typed.retain(|_, declaration| !declaration["type"].as_str().is_some_and(is_unknown));
        typed
    }

    pub fn sender(&self, rows: Rows) -> Result<Sender> {
        let (reading, concurrency) = (self.start_reading(rows)?, self.options.concurrency.into());
        Ok(Sender::new(self.remote.clone(), self.name.clone(), reading, concurrency, self.skip))
    }

    pub async fn dry_run(&self, rows: Rows) -> Result<dry_run::Outcome> {
        let (preamble, batches) = self.start_reading(rows)?;
        dry_run::run(self.name, &self.metadata, preamble, batches).await
    }

    /// Starts a thread that stays one batch ahead of the sender.
    fn start_reading(
        &self,
        Rows { mut implied, records, ids, has_guessed_ids, may_cut_times }: Rows,
    ) -> Result<(Preamble, mpsc::Receiver<Result<Batch>>)> {
        let has_rows = self.metadata["approx_row_count"].as_u64() > Some(0);
        ensure!(
            !has_guessed_ids || !has_rows || self.skip > 0,
            "{} has rows, which ids from 0 could replace: say where to start with --first-id",
            self.name
        );
        let existing = self.typed();
        // What a namespace already says of an attribute is better than a guess from the format.
        implied.retain(|name, _| !existing.contains_key(name));
        let is_half = |it: &Value| it["type"].as_str().is_some_and(|it| it.ends_with("f16"));
        if let Some((name, other)) = implied.iter().find(|(_, it)| is_half(it)) {
            bail!(
                "`{name}` is {} in the other namespaces, which would round it here: give its type in --schema",
                other["type"]
            );
        }
        let Declared { all, by_user: given } = self.options.declared(existing)?;
        let mut batcher = Batcher::new(ids, self.options.batch_bytes, self.skip);
        let mut settled = implied.clone();
        settled.extend(all.into_iter().filter(|(_, it)| it["type"].is_string()));
        batcher.types.may_cut_times = may_cut_times;
        batcher.types.declare(&settled);

        let (sender, batches) = mpsc::channel(1);
        std::thread::spawn(move || {
            let read = || {
                let mut closed =
                    records.filter_map(|record| record.and_then(|it| batcher.add(it)).transpose());
                closed.try_for_each(|batch| sender.blocking_send(batch).ok())?;
                sender.blocking_send(batcher.close().transpose()?).ok()
            };
            // The Parquet library panics on some damaged files, which must not pass for their end.
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(read)).is_err() {
                let _ = sender.blocking_send(Err(anyhow!("the file is damaged")));
            }
        });
        let (metric, fixed) = (self.options.metric.clone(), self.fixed.clone());
        Ok((Preamble { of_file: implied, given, metric, fixed }, batches))
    }
}
