//! `freshet export`: namespaces as NDJSON, each in the order of its ids.
//!
//! Values are copied as the node wrote them, so no number is rounded on the way. Each row comes
//! after a schema line that describes it. Pages are separate queries, so the whole is not a
//! snapshot.

mod many;
mod pages;

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use freshet_model::Name;
use indicatif::HumanCount;

use self::many::Selection;
use self::pages::{Export, settings_of};
use crate::many::Jobs;
use crate::progress;
use crate::remote::{Connection, Remote};
use crate::source::EXPORT_FAILED;

/// The flags of `freshet export`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespace to read.
    #[arg(value_parser = Name::new, required_unless_present = "prefix")]
    namespace: Option<Name>,
    /// Read every namespace whose name starts so, instead. '' is all of them.
    #[arg(long, conflicts_with = "namespace", requires = "to")]
    prefix: Option<String>,
    /// Write a file for each namespace into this new folder, with their settings, for `import --all`.
    /// After a stop, the same command goes on where it was.
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
    #[command(flatten)]
    jobs: Jobs,
    /// Write vectors as base64 of little-endian f32, which is about half the size.
    // Vectors take about half the room, and a write of them parsed in 31 µs instead of 550 at 768
    // dimensions (journal/api.md); the export's own speed was not compared. It is off because most
    // programs read only numbers. Turn it on for a file that `freshet import` will read.
    #[arg(long)]
    base64: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Writes one namespace to standard output, or any number to a folder.
pub fn run(Arguments { namespace, prefix, to, jobs, base64, connection }: Arguments) -> Result<()> {
    if let Some(folder) = to {
        let prefix = Selection::Prefix(prefix.as_deref().unwrap_or_default());
        let selection = namespace.as_ref().map_or(prefix, Selection::One);
        return connection
            .run(async |remote| many::run(remote, selection, &folder, base64, jobs).await);
    }
    let name = namespace.context("name a namespace")?;
    let mut output = BufWriter::new(std::io::stdout());
    let exported = connection.run(async |remote| export(&remote, &name, base64, &mut output).await);
    // A pipeline can hide the status, so the file itself says that it is not whole.
    exported.inspect_err(|_| drop(writeln!(output, "\n{EXPORT_FAILED}")))
}

async fn export(remote: &Remote, name: &Name, base64: bool, output: &mut impl Write) -> Result<()> {
    let started = Instant::now();
    let metadata = remote.metadata(name).await?.context(format!("there is no namespace {name}"))?;
    for (setting, value) in settings_of(&metadata) {
        eprintln!(
            "an export does not hold `{setting}`, which is {value}, unless it is made with --to"
        );
    }
    let bar = progress::bar("exporting");
    bar.set_length(metadata["approx_row_count"].as_u64().unwrap_or_default());
    let mut export = Export::new(&metadata);
    export.begin(&metadata, output)?;
    while !export.is_whole {
        bar.inc(export.write_page(remote, name, base64, output).await?);
        bar.set_message(format!("{} rows", HumanCount(bar.position())));
    }
    output.flush()?;
    let rows = HumanCount(bar.position());
    bar.finish_and_clear();
    eprintln!("exported {rows} rows in {:.1?}", started.elapsed());
    Ok(())
}
