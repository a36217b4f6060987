//! `freshet backups`, and `freshet verify --backup`. None of these needs the cluster.

use std::collections::BTreeSet;
use std::io::{Write, stdout};

use anyhow::{Context, Result, bail, ensure};
use freshet_backup::{Erased, Selection, Verified};
use freshet_model::Name;
use futures::{StreamExt, stream};
use indicatif::HumanBytes;

use super::{Chosen, UNSETTLED, open_archive, showing, time_text, transfers};

/// Each has a line for every namespace.
const CONCURRENT_CATALOGS: usize = 8;

/// The flags of `freshet backups`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a line for each backup, oldest first.
    List {
        /// Where the backups are kept, as it was given to `freshet backup --to`.
        #[arg(long = "in", value_name = "URL")]
        location: String,
        /// Name each backup's namespaces too.
        #[arg(long)]
        long: bool,
        #[command(flatten)]
        chosen: Chosen,
    },
    /// Remove namespaces from every backup, for good. Delete them from the cluster first, or the next
    /// backup has them again.
    Erase {
        /// Where the backups are kept, as it was given to `freshet backup --to`.
        #[arg(long = "in", value_name = "URL")]
        location: String,
        /// Erase legal holds too: namespaces that were read-only when they were last backed up.
        #[arg(long)]
        including_holds: bool,
        #[command(flatten)]
        chosen: Chosen,
    },
}

/// Runs the action.
#[tokio::main]
pub async fn run(Arguments { action }: Arguments) -> Result<()> {
    match action {
        Action::List { location, long, chosen } => list(&location, &chosen.into(), long).await,
        Action::Erase { location, including_holds, chosen } => {
            erase(&location, &chosen.into(), including_holds).await
        }
    }
}

async fn list(location: &str, selection: &Selection, is_long: bool) -> Result<()> {
    let archive = open_archive(location)?;
    let times = archive.times().await.with_context(|| format!("reading {location}"))?;
    ensure!(!times.is_empty(), "there is no backup at {location}");
    writeln!(stdout(), "{:24}  {:>10}  {:>11}  CLUSTER", "BACKUP", "NAMESPACES", "SIZE")?;
    let (mut unreadable, mut seen) = (0, BTreeSet::new());
    let read = async |time| (time, archive.catalog_if_kept(time).await);
    let mut catalogs = stream::iter(times).map(read).buffered(CONCURRENT_CATALOGS);
    while let Some((time, catalog)) = catalogs.next().await {
        let mut catalog = match catalog {
            Ok(Some(catalog)) => catalog,
            Ok(None) => continue,
            Err(error) => {
                writeln!(stdout(), "{}  UNREADABLE: {error}", time_text(time))?;
                unreadable += 1;
                continue;
            }
        };
        catalog.namespaces.retain(|name, _| selection.includes(name));
        seen.extend(catalog.namespaces.keys().cloned());
        let (count, source) = (catalog.namespaces.len(), &catalog.source);
        let size = HumanBytes(catalog.namespaces.values().map(|line| line.bytes).sum()).to_string();
        writeln!(stdout(), "{}  {count:>10}  {size:>11}  {source}", time_text(time))?;
        for (name, line) in catalog.namespaces.iter().filter(|_| is_long) {
            let held = if line.is_held { ", read-only" } else { "" };
            let older = line.carried_from.map(|time| format!(", as of {}", time_text(time)));
            let (size, older) = (HumanBytes(line.bytes), older.unwrap_or_default());
            let doubt = if line.is_unsettled { format!(", {UNSETTLED}") } else { String::new() };
            writeln!(stdout(), "  {name} ({size}{held}{older}{doubt})")?;
        }
    }
    ensure!(unreadable == 0, "{unreadable} backups cannot be read");
    check_matched(selection, &seen)
}

/// After a typing error, silence would pass for success.
fn check_matched<'a>(
    selection: &Selection,
    found: impl IntoIterator<Item = &'a Name>,
) -> Result<()> {
    selection.unmatched(found).map_or(Ok(()), |name| bail!("no backup holds '{name}'"))
}

async fn erase(location: &str, selection: &Selection, holds_too: bool) -> Result<()> {
    let is_all = selection.names.is_empty() && selection.prefix.is_none();
    ensure!(!is_all, "name the namespaces to erase, or give --prefix");
    selection.prefix.as_deref().map_or(Ok(()), freshet_model::TenantId::check_whole)?;
    let (archive, mut selection) = (open_archive(location)?, selection.clone());
    let holders = freshet_server::OwnerNotes::read(&archive.bucket).await;
    let holders = holders.with_context(|| format!("reading {location}"))?.holders();
    let scope = freshet_tools::Scope::new(selection.prefix.clone().unwrap_or_default(), &holders);
    selection.excepted.clone_from(&scope.others);
    for other in &selection.excepted {
        writeln!(stdout(), "{other}*: SPARED, since it is another tenant's")?;
    }
    let erasing = freshet_backup::erase(&archive, &selection, holds_too).await;
    let Erased { erased, spared, left, bytes, keeps_versions } =
        erasing.with_context(|| format!("cannot erase from {location}"))?;
    for name in &erased {
        writeln!(stdout(), "{name}: erased")?;
    }
    for name in &spared {
        writeln!(stdout(), "{name}: SPARED, since it is a legal hold")?;
    }
    let (count, size) = (erased.len(), HumanBytes(bytes));
    writeln!(stdout(), "Erased {count} namespaces from every backup, which freed {size}.")?;
    ensure!(!keeps_versions, "the store keeps old versions of what was deleted: remove those too");
    scope.check_none_is_doubtful(&left)?;
    check_matched(&selection, erased.iter().chain(&spared))
}

/// Prints a line for each of the `names`, or for all. It is an error if any is damaged, or cannot be checked.
pub async fn verify(location: &str, at: Option<i64>, names: Vec<Name>) -> Result<()> {
    let archive = open_archive(location)?;
    let (transfers, selection) =
        (transfers(&archive.host, None), Chosen { names, prefix: None }.into());
    let verifying = freshet_backup::verify_backup(&archive, &transfers, at, &selection);
    let verified = showing("verifying", &transfers, verifying).await;
    let Verified { backup, lines, results } =
        verified.with_context(|| format!("reading {location}"))?;
    for ((name, line), result) in lines.iter().zip(&results) {
        let report = match result.as_deref() {
            Ok([]) => format!("sound ({})", HumanBytes(line.bytes)),
            Ok(damage) => format!("DAMAGED\n  {}", damage.join("\n  ")),
            Err(error) => format!("NOT CHECKED: {error}"),
        };
        writeln!(stdout(), "{name}: {report}")?;
    }
    let (backup, all) = (time_text(backup), lines.len());
    let unsound = results.iter().filter(|result| !matches!(result.as_deref(), Ok([]))).count();
    ensure!(unsound == 0, "in the backup {backup}, {unsound} of {all} namespaces are not sound");
    let remark = if all == 0 { ", but holds no namespaces" } else { "" };
    Ok(writeln!(stdout(), "The backup {backup} is sound{remark}.")?)
}
