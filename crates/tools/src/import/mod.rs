//! `freshet import`: files into a namespace, in parallel batches and bounded memory.
//!
//! The result is that of writing the rows one by one, in order: a batch waits for any in flight
//! that shares an id with it. After a failure a known number of the first rows is in the namespace,
//! and perhaps some later ones, so that the import can go on from there.

mod batch;
mod dry_run;
mod preamble;
mod types;
mod vector;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use freshet_api::UNKNOWN_TYPE;
use freshet_model::Name;
use indicatif::{HumanCount, ProgressBar};
use serde_json::Value;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use self::batch::{Batch, Batcher, Ids};
use self::preamble::{Preamble, overlay, parse_schema};
use self::vector::Start;
use crate::progress;
use crate::remote::{Connection, Remote, accepted};
use crate::source::{Declarations, Declared, Input, Record, Source, vector_declaration};

/// A node allows any body this long. Batches that share a narrow link for longer could all be refused.
const TIME_IN_FLIGHT: Duration = Duration::from_secs(15);

/// The flags of `freshet import`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespace to write to, which is created if need be.
    #[arg(value_parser = Name::new)]
    namespace: Name,
    #[command(flatten)]
    input: Input,
    /// How to measure distance. A new namespace with vectors needs it, unless the file is an export.
    #[arg(long, value_parser = ["cosine_distance", "euclidean_squared"])]
    metric: Option<String>,
    /// Types and options, as in a write's `schema`: JSON, or a file of it. It overrides the file's.
    #[arg(long, value_parser = parse_schema, value_name = "JSON|FILE")]
    schema: Option<Declarations>,
    /// Number the rows from this id [default for a .npy file with no ids: 0].
    #[arg(long, value_name = "ID")]
    first_id: Option<u64>,
    /// Pass over this many rows first, to go on after a failure.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    skip: u64,
    /// Write nothing: check every row, and print the schema that the namespace would have.
    #[arg(long)]
    dry_run: bool,
    /// The size of a batch.
    #[arg(long, default_value_t = 2 << 20, value_name = "BYTES")]
    batch_bytes: u64,
    /// How many batches may be in flight.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    #[command(flatten)]
    connection: Connection,
}

/// Imports the file.
pub fn run(arguments: Arguments) -> Result<()> {
    arguments.connection.run(async |remote| {
        let (started, bar) = (Instant::now(), progress::bar("importing"));
        let metadata = remote.metadata(&arguments.namespace).await?.unwrap_or_default();
        let existing = metadata["schema"].as_object().cloned().unwrap_or_default();
        let mut typed = existing.clone();
        typed.retain(|_, declaration| declaration["type"] != UNKNOWN_TYPE);
        let (preamble, batches) = start_reading(&arguments, &typed, &bar)?;
        if arguments.dry_run {
            let is_settled = metadata["awaits_first_upsert"] != true;
            return dry_run::run(&arguments.namespace, existing, is_settled, preamble, batches)
                .await;
        }
        let (in_flight, window_bytes, done_rows, repeats) = Default::default();
        let mut sender = Sender {
            remote,
            arguments: &arguments,
            bar,
            in_flight,
            window_bytes,
            done_rows,
            repeats,
        };
        let sent = sender.send_all(preamble, batches).await;
        sender.bar.finish_and_clear();
        let (done, resends) = (sender.done_rows, sender.remote.resends());
        match sent {
            Err(error) if done > 0 => {
                return Err(error
                    .context(format!("the first {done} rows are in; go on with --skip {done}")));
            }
            sent => sent?,
        }
        let rows = HumanCount(done.saturating_sub(arguments.skip));
        eprintln!(
            "imported {rows} rows in {:.1?}, with {resends} requests resent",
            started.elapsed()
        );
        batch::report_repeats(sender.repeats);
        Ok(())
    })
}

/// Opens the file, and starts a thread that stays one batch ahead of the sender.
fn start_reading(
    arguments: &Arguments,
    existing: &Declarations,
    bar: &ProgressBar,
) -> Result<(Preamble, mpsc::Receiver<Result<Batch>>)> {
    let (given, id_column) =
        (arguments.schema.clone().unwrap_or_default(), &arguments.input.id_column);
    let mut declared = Declared { all: existing.clone(), by_user: given.clone() };
    overlay(&mut declared.all, &given)?;
    for declarations in [&mut declared.all, &mut declared.by_user] {
        if let Some(id) = declarations.get("id").cloned() {
            declarations.insert(id_column.clone(), id);
        }
    }
    let Source { mut implied, mut records } = arguments.input.open(&declared, bar)?;
    // The node infers every other type of id.
    let uuid = implied.remove(id_column).filter(|id| id["type"] == "uuid");
    implied.extend(uuid.map(|id| ("id".to_owned(), id)));
    // What a namespace already says of an attribute is better than a guess from the format.
    implied.retain(|name, _| existing.get(name).is_none_or(Value::is_null));

    let may_count = arguments.input.is_matrix();
    if !may_count && arguments.first_id.is_none() {
        // Spreadsheets leave rows of empty cells. Where rows are counted, such a row has its place.
        records = Box::new(records.filter(|record| !record.as_ref().is_ok_and(Record::is_empty)));
    }
    let start = Start::peek(&mut records)?;
    let vector = start.find_vector(&declared.all, &implied, arguments.metric.is_some())?;
    implied.extend(vector.map(|name| (name, vector_declaration())));
    let counts =
        may_count && id_column == "id" && start.row.is_some_and(|it| !it.contains_key("id"));
    let first_id = arguments.first_id.or(counts.then_some(0));
    let ids = first_id.map_or_else(|| Ids::Column(id_column.clone()), Ids::CountedFrom);
    let mut batcher = Batcher::new(ids, arguments.batch_bytes, arguments.skip);
    let mut settled = implied.clone();
    settled.extend(declared.all.into_iter().filter(|(_, it)| it["type"].is_string()));
    batcher.types.may_cut_times = arguments.input.lossy;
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
    Ok((Preamble { of_file: implied, given, metric: arguments.metric.clone() }, batches))
}

struct Sender<'a> {
    remote: Remote,
    arguments: &'a Arguments,
    bar: ProgressBar,
    /// Oldest first. Each task gives the window that its own time suggests.
    in_flight: VecDeque<(Arc<Batch>, JoinHandle<Result<u64>>)>,
    /// How much may be in flight. A larger batch goes alone.
    window_bytes: u64,
    /// The file's rows before this one are acknowledged, or were skipped.
    done_rows: u64,
    /// How many of those are known to repeat an id.
    repeats: u64,
}

impl Sender<'_> {
    async fn send_all(
        &mut self,
        mut preamble: Preamble,
        mut batches: mpsc::Receiver<Result<Batch>>,
    ) -> Result<()> {
        let mut is_first = true;
        while let Some(batch) = batches.recv().await {
            let batch = match batch {
                Ok(batch) => Arc::new(batch),
                Err(error) => return self.wait_until_at_most(0).await.and(Err(error)),
            };
            // A write that settles types goes alone, so that they do not depend on a race.
            let alone = std::mem::take(&mut is_first) || batch.schema.is_some() || batch.gives_type;
            if let Some(schema) = &batch.schema {
                overlay(&mut preamble.of_file, schema)?;
            }
            let mut newest_first = self.in_flight.iter().rev();
            let unrelated =
                newest_first.position(|(earlier, _)| alone || batch.shares_an_id_with(earlier));
            self.wait_until_at_most(
                unrelated.unwrap_or(usize::from(self.arguments.concurrency) - 1),
            )
            .await?;
            while !self.in_flight.is_empty() && self.bytes_with(&batch) > self.window_bytes {
                self.wait_until_at_most(self.in_flight.len() - 1).await?;
            }
            self.start(batch, preamble.render()?);
            if alone {
                self.wait_until_at_most(0).await?;
            }
        }
        self.wait_until_at_most(0).await
    }

    fn bytes_with(&self, next: &Batch) -> u64 {
        self.in_flight.iter().map(|(batch, _)| batch.bytes_to_send()).sum::<u64>()
            + next.bytes_to_send()
    }

    fn start(&mut self, batch: Arc<Batch>, start: String) {
        let (remote, name, sent) =
            (self.remote.clone(), self.arguments.namespace.clone(), batch.clone());
        let (bytes, began) = (self.bytes_with(&batch), Instant::now());
        let task = tokio::spawn(async move {
            write(&remote, &name, &start, &sent.rows).await?;
            Ok((bytes as f64 * TIME_IN_FLIGHT.div_duration_f64(began.elapsed())) as u64)
        });
        self.in_flight.push_back((batch, task));
    }

    async fn wait_until_at_most(&mut self, batches: usize) -> Result<()> {
        while self.in_flight.len() > batches
            && let Some((batch, task)) = self.in_flight.pop_front()
        {
            let span = &batch.span;
            self.window_bytes = task
                .await?
                .with_context(|| format!("writing rows {} to {}", span.start + 1, span.end))?;
            self.done_rows = span.end;
            self.repeats += batch.repeats;
            let (rows, resends) = (HumanCount(span.end), self.remote.resends());
            self.bar.set_message(format!("{rows} rows, {resends} requests resent"));
        }
        Ok(())
    }
}

/// Rows that are too much for one request go in halves.
async fn write(remote: &Remote, name: &Name, start: &str, rows: &[String]) -> Result<()> {
    let reply = remote.write(name, preamble::body(start, rows)).await?;
    if reply.status != 413 || rows.len() < 2 {
        return accepted(reply).map(drop);
    }
    for half in rows.chunks(rows.len().div_ceil(2)) {
        Box::pin(write(remote, name, start, half)).await?;
    }
    Ok(())
}
