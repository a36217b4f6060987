//! The import of one namespace's rows, wherever they come from.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail, ensure};
use freshet_model::Name;
use serde_json::Value;
use tokio::sync::mpsc;

use super::batch::{Batch, Batcher, Ids};
use super::dry_run;
use super::parts::Parts;
use super::preamble::{Preamble, parse_schema};
use super::sender::Sender;
use crate::declarations::{
    embedded_vectors, keep_precisions, meanings, overlay, schema_in, type_of,
};
use crate::remote::Remote;
use crate::source::{Declarations, Declared, Records};

/// The bytes of a batch and how many may be in flight, through the log and in a bulk load.
const PACE_OF_LOG: (u64, u16) = (2 << 20, 24);
const PACE_OF_LOAD: (u64, u16) = (8 << 20, 48);

/// The flags that say how rows are written.
#[derive(Clone, clap::Args)]
pub(super) struct Options {
    /// How to measure distance. A new namespace with vectors needs it, unless the file is an export.
    #[arg(long, value_parser = ["cosine_distance", "euclidean_squared"])]
    pub metric: Option<String>,
    /// Types and options, as in a write's `schema`: JSON, or a file of it. It overrides the file's.
    #[arg(long, value_parser = parse_schema, value_name = "JSON|FILE")]
    schema: Option<Declarations>,
    /// The size of a batch [default: 2 MiB, or 8 MiB in a bulk load].
    #[arg(long, value_name = "BYTES")]
    batch_bytes: Option<u64>,
    /// How many batches of one namespace may be in flight [default: 24, or 48 in a bulk load].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: Option<u16>,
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
    pub remote: &'a Remote,
    pub name: &'a Name,
    options: &'a Options,
    /// As it was before the import: null if there was no namespace.
    pub metadata: Value,
    /// If so, the namespace counts as absent.
    pub is_replacement: bool,
    /// So many rows are passed over.
    pub skip: u64,
    /// Whether an earlier run has begun it, and so may have declared what the namespace has.
    pub is_resumed: bool,
    /// See [`Preamble::fixed`].
    pub fixed: Vec<(String, Value)>,
}

impl<'a> Import<'a> {
    pub async fn new(remote: &'a Remote, name: &'a Name, options: &'a Options) -> Result<Self> {
        let metadata = remote.metadata(name).await?.unwrap_or_default();
        Ok(Self { metadata, is_replacement: false, ..Self::replacing(remote, name, options) })
    }

    /// One that takes the place of the namespace's rows and schema, and so owes nothing to them.
    pub fn replacing(remote: &'a Remote, name: &'a Name, options: &'a Options) -> Self {
        let (metadata, fixed) = Default::default();
        Self {
            remote,
            name,
            options,
            metadata,
            is_replacement: true,
            skip: 0,
            is_resumed: false,
            fixed,
        }
    }

    pub fn has_rows(&self) -> bool {
        self.metadata["approx_row_count"].as_u64() > Some(0)
    }

    fn has_metric(&self) -> bool {
        let mut declared = self.metadata["schema"].as_object().into_iter().flat_map(meanings);
        self.metadata["distance_metric"].is_string() || declared.any(|it| it.metric.is_some())
    }

    /// The attributes that have a type already.
    pub fn typed(&self) -> Declarations {
        let mut typed = self.metadata["schema"].as_object().cloned().unwrap_or_default();
        typed.retain(|_, declaration| type_of(declaration).is_some());
        typed
    }

    pub fn sender(&self, rows: Rows) -> Result<Sender> {
        self.sender_to(rows, None)
    }

    /// One that writes through the log, unless it is to send the `parts` of a load.
    pub fn sender_to(&self, rows: Rows, parts: Option<Parts>) -> Result<Sender> {
        let (batch_bytes, concurrency) = if parts.is_some() { PACE_OF_LOAD } else { PACE_OF_LOG };
        let reading = self.start_reading(rows, batch_bytes)?;
        let (remote, name) = (self.remote.clone(), self.name.clone());
        let concurrency = self.options.concurrency.unwrap_or(concurrency).into();
        Ok(Sender::new(remote, name, reading, concurrency, (self.skip, parts)))
    }

    pub async fn dry_run(&self, rows: Rows) -> Result<dry_run::Outcome> {
        let (preamble, batches) = self.start_reading(rows, PACE_OF_LOG.0)?;
        dry_run::run(self.name, &self.metadata, preamble, batches).await
    }

    /// Starts a thread that stays one batch ahead of the sender.
    fn start_reading(
        &self,
        Rows { mut implied, records, ids, has_guessed_ids, may_cut_times }: Rows,
        usual_batch_bytes: u64,
    ) -> Result<(Preamble, mpsc::Receiver<Result<Batch>>)> {
        ensure!(
            !has_guessed_ids || !self.has_rows() || self.skip > 0,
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
        let embedded = BTreeSet::from_iter(embedded_vectors(&existing).map(|(vector, _)| vector));
        let (has_model, has_metric) = (!embedded.is_empty(), self.has_metric());
        let mut precise = schema_in(&self.metadata).as_object().cloned().unwrap_or_default();
        keep_precisions(&mut precise);
        let cutting = meanings(&precise).filter(|it| it.precision.is_some()).map(|it| it.name);
        let Declared { all, by_user: given } = self.options.declared(existing)?;
        let batch_bytes = self.options.batch_bytes.unwrap_or(usual_batch_bytes);
        let mut batcher = Batcher::new(ids, batch_bytes, self.skip);
        let mut settled = implied.clone();
        overlay(&mut settled, &all)?;
        if self.skip == 0 && !self.is_resumed {
            batcher.unmarked = embedded;
        }
        (batcher.types.may_cut_times, batcher.types.cutting) = (may_cut_times, cutting.collect());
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
        let (of_file, dropped_metric) = (implied, None);
        Ok((
            Preamble { of_file, given, metric, dropped_metric, has_metric, has_model, fixed },
            batches,
        ))
    }
}
