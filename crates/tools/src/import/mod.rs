//! `freshet import`: files into namespaces, in parallel batches and bounded memory.
//!
//! The result is that of writing the rows one by one, in order: a batch waits for any in flight
//! that shares an id with it. After a failure a known number of the first rows is in the namespace,
//! and perhaps some later ones, so that the import can go on from there.
//!
//! Large files for a namespace with no rows go as a bulk load instead, which has the same result.

mod batch;
mod delivery;
mod dry_run;
mod load;
mod many;
mod one;
mod parts;
mod preamble;
mod sender;
mod shared_types;
mod split;
mod types;
mod vector;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use freshet_model::Name;
use freshet_model::request::LoadRefusal;
use indicatif::{HumanCount, ProgressBar};

use self::batch::{Ids, report_repeats};
use self::load::{Count, NotBegun, Terms};
use self::one::{Import, Options, Rows};
use self::split::Split;
use self::vector::Start;
use crate::many::Jobs;
use crate::progress;
use crate::remote::{Connection, Remote};
use crate::source::{Declarations, Input, Source, vector_declaration};

/// Less than this goes through the log in about the time that a load takes to begin and to commit.
const LEAST_BYTES_TO_LOAD: u64 = 32 << 20;

/// How rows reach a namespace.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Way {
    /// Ordinary writes, whose rows show as they arrive.
    Log,
    /// A bulk load, which is quicker and shows all its rows at once. The namespace must have none.
    Load,
}

/// The flags of `freshet import`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespace to write to, which is created if need be. With --namespace-column, the start
    /// of each name, which may be ''.
    #[arg(required_unless_present = "all")]
    namespace: Option<String>,
    #[command(flatten)]
    input: Input,
    /// Write each row to the namespace whose name is NAMESPACE followed by this column's value.
    #[arg(long, value_name = "NAME", conflicts_with = "skip")]
    namespace_column: Option<String>,
    /// Import every namespace that `export --to` wrote to this folder, with its settings. After a
    /// stop, the same command goes on where it was.
    #[arg(long, value_name = "DIR", conflicts_with_all = [
        "namespace", "paths", "format", "attributes", "vector_column", "drop_column", "id_column",
        "lossy", "flatten", "Dialect", "namespace_column", "first_id", "skip", "dry_run",
    ])]
    all: Option<PathBuf>,
    /// Where --all notes its progress until it has finished [default: in its folder].
    #[arg(long, value_name = "FILE", conflicts_with = "namespace")]
    progress_file: Option<PathBuf>,
    /// Let --all write into namespaces that exist. They keep the rows that the export lacks.
    #[arg(long, conflicts_with = "namespace")]
    into_existing: bool,
    /// Number the rows from this id [default for a .npy file with no ids, in an empty namespace: 0].
    #[arg(long, value_name = "ID")]
    first_id: Option<u64>,
    /// Pass over this many rows first, to go on after a failure.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    skip: u64,
    /// Replace all of the namespace's rows, and its schema, in one step. It fails if anything else
    /// writes to the namespace meanwhile.
    #[arg(long, conflicts_with_all = ["all", "namespace_column", "skip", "via"])]
    replace: bool,
    /// How to send the rows [default: `load` for files of 32 MiB or more and a namespace with no
    /// rows, and otherwise `log`].
    #[arg(long, conflicts_with_all = ["all", "namespace_column", "skip"])]
    via: Option<Way>,
    /// Write nothing: check every row, and print the schema that the namespace would have.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    connection: Connection,
}

/// Imports the files.
pub fn run(arguments: Arguments) -> Result<()> {
    let (options, jobs) = (arguments.options.clone(), arguments.jobs);
    let name = arguments.namespace.as_deref().unwrap_or_default();
    if let Some(folder) = &arguments.all {
        let progress_file = arguments.progress_file.as_deref();
        return arguments.connection.run(async |remote| {
            many::of_folder(remote, options, jobs, folder, progress_file, arguments.into_existing)
                .await
        });
    }
    if let Some(column) = &arguments.namespace_column {
        return arguments.connection.run(async |remote| {
            let split = split(&arguments, &remote, name, column).await?;
            many::of_split(remote, options, jobs, split, arguments.dry_run).await
        });
    }
    let name = Name::new(name)?;
    arguments.connection.run(async |remote| into_one(&arguments, &remote, &name).await)
}

async fn into_one(arguments: &Arguments, remote: &Remote, name: &Name) -> Result<()> {
    let (started, bar) = (Instant::now(), progress::bar("importing"));
    let mut import = match arguments.replace {
        true => Import::replacing(remote, name, &arguments.options),
        false => Import::new(remote, name, &arguments.options).await?,
    };
    import.skip = arguments.skip;
    if arguments.dry_run {
        let outcome = import.dry_run(open(arguments, import.typed(), &bar)?).await?;
        bar.finish_and_clear();
        outcome.schema.iter().for_each(|schema| println!("{schema:#}"));
        eprintln!("would import {} rows", HumanCount(outcome.rows));
        report_repeats(outcome.repeats, "of them");
        return Ok(());
    }
    let Count { rows, repeats } = send(arguments, import, &bar).await?;
    bar.finish_and_clear();
    let (rows, took) = (HumanCount(rows), started.elapsed());
    eprintln!("imported {rows} rows in {took:.1?}, with {} requests resent", remote.resends());
    report_repeats(repeats, "of them");
    Ok(())
}

/// Sends the rows in the way that was asked for, or else in the quickest that works.
async fn send(arguments: &Arguments, import: Import<'_>, bar: &ProgressBar) -> Result<Count> {
    let (input, replaces) = (&arguments.input, arguments.replace);
    let can_read_again = input.can_be_read_again();
    let must_load = replaces || arguments.via == Some(Way::Load);
    // A load that is refused goes through the log after all, for which its input is read again.
    let may_load =
        arguments.via.is_none() && can_read_again && import.skip == 0 && !import.has_rows();
    if !(must_load || may_load && input.bytes() >= LEAST_BYTES_TO_LOAD) {
        return through_log(arguments, &import, bar).await;
    }
    let terms = Terms { label: input.label(), replaces, can_read_again };
    let rows = || open(arguments, import.typed(), bar);
    match load::run(&import, &terms, rows, bar).await {
        Err(error) if !must_load && may_go_through_log(&error) => {
            bar.suspend(|| eprintln!("writing through the log instead: {}", error.root_cause()));
            let import = Import::new(import.remote, import.name, &arguments.options).await?;
            through_log(arguments, &import, bar).await
        }
        loaded => loaded,
    }
}

/// Whether a load has failed for being one. After a deletion, no rows are wanted either way.
fn may_go_through_log(error: &anyhow::Error) -> bool {
    let refusal = error.downcast_ref::<LoadRefusal>();
    refusal.map_or(error.is::<NotBegun>(), |it| *it != LoadRefusal::Cancelled)
}

async fn through_log(
    arguments: &Arguments,
    import: &Import<'_>,
    bar: &ProgressBar,
) -> Result<Count> {
    let mut sender = import.sender(open(arguments, import.typed(), bar)?)?;
    loop {
        let sent = sender.advance().await;
        match (sent, sender.done_rows) {
            (Ok(false), done) => {
                return Ok(Count { rows: done - import.skip, repeats: sender.repeats });
            }
            (Ok(true), done) => bar.set_message(format!(
                "{} rows, {} requests resent",
                HumanCount(done),
                import.remote.resends()
            )),
            (Err(error), 0) => return Err(error),
            (Err(error), done) => {
                return Err(error
                    .context(format!("the first {done} rows are in; go on with --skip {done}")));
            }
        }
    }
}

/// Sorts the rows by namespace, and gives each column one type in all of them.
async fn split(
    arguments: &Arguments,
    remote: &Remote,
    prefix: &str,
    column: &str,
) -> Result<Split> {
    // The namespaces' types say how a cell of CSV is read, so its names need a pass of their own.
    let values = arguments.input.values_in_csv(column)?;
    let names = Vec::from_iter(values.iter().flat_map(|it| Name::new(&format!("{prefix}{it}"))));
    let mut existing = shared_types::existing(remote, arguments.jobs, names).await;
    let rows =
        open(arguments, shared_types::without_vectors(&existing), &progress::bar("reading"))?;
    let mut split = Split::new(rows, prefix, column)?;
    if values.is_empty() {
        existing = shared_types::existing(remote, arguments.jobs, split.names()).await;
        // Only now is it known which objects must stay whole.
        if let Some(name) = split.opened(&existing).filter(|_| arguments.input.flatten) {
            ensure!(
                arguments.input.can_be_read_again(),
                "the namespaces keep `{name}` whole, so --flatten must too: declare it in --schema"
            );
            let rows = open(
                arguments,
                shared_types::without_vectors(&existing),
                &progress::bar("reading"),
            )?;
            split = Split::new(rows, prefix, column)?;
        }
    }
    split.settle_types(existing, arguments.options.declared(Declarations::new())?.by_user)?;
    Ok(split)
}

/// Opens the files, for a namespace that has the `existing` attributes.
fn open(arguments: &Arguments, existing: Declarations, bar: &ProgressBar) -> Result<Rows> {
    let (mut declared, id_column) =
        (arguments.options.declared(existing)?, &arguments.input.id_column);
    for declarations in [&mut declared.all, &mut declared.by_user] {
        if let Some(id) = declarations.get("id").cloned() {
            declarations.insert(id_column.clone(), id);
        }
    }
    let open =
        |bar: &ProgressBar| arguments.input.open(&declared, arguments.first_id.is_some(), bar);
    let Source { mut implied, mut records } = open(bar)?;
    // The node infers every other type of id.
    let uuid = implied.remove(id_column).filter(|id| id["type"] == "uuid");
    implied.extend(uuid.map(|id| ("id".to_owned(), id)));

    let may_count = arguments.input.is_matrix();
    let start = Start::peek(&mut records)?;
    let vector = start.find_vector(&declared.all, &implied, arguments.options.metric.is_some())?;
    implied.extend(vector.map(|name| (name, vector_declaration())));
    if start.lacks_a_list(&declared.all, &implied) {
        let ahead = open(&ProgressBar::hidden())?.records;
        start.watch(&declared.all, &implied, ahead).try_for_each(|record| record.map(drop))?;
    }
    let records = start.watch(&declared.all, &implied, records);
    let counts =
        may_count && id_column == "id" && start.row.is_some_and(|it| !it.contains_key("id"));
    let first_id = arguments.first_id.or(counts.then_some(0));
    let ids = first_id.map_or_else(|| Ids::Column(id_column.clone()), Ids::CountedFrom);
    let has_guessed_ids = counts && arguments.first_id.is_none();
    Ok(Rows { implied, records, ids, has_guessed_ids, may_cut_times: arguments.input.lossy })
}
