//! `freshet backup`.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshet_backup::{Follower, Line, Options, Pruned, Taken};
use indicatif::HumanBytes;

use super::{Chosen, Moving, UNSETTLED, explain, open_archive, showing, time_text};
use crate::units;

/// The flags of `freshet backup`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Where the backups are kept: a bucket's URL, or a folder. If that store needs other settings than the
    /// cluster's, put BACKUP_ before their names, as in BACKUP_AWS_REGION.
    #[arg(long, value_name = "URL")]
    to: String,
    /// Afterwards, remove the backups that are older than this, such as 30d, but never the newest [default: keep all].
    #[arg(long, value_name = "TIME", value_parser = units::period)]
    keep: Option<Duration>,
    /// Keep running, and back up what changes within seconds. One backup in each hour is kept, and the others
    /// for ten minutes.
    #[arg(long, conflicts_with_all = ["names", "prefix"])]
    follow: bool,
    /// With --follow, serve its lag at /metrics on this address, such as 0.0.0.0:8080. That needs no key.
    #[arg(long, value_name = "ADDRESS", requires = "follow")]
    metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    chosen: Chosen,
    #[command(flatten)]
    moving: Moving,
}

/// Prints what the backup holds. It is an error if any namespace is not in it as of now.
#[tokio::main]
pub async fn run(
    Arguments { to, keep, follow, metrics_listen, chosen, moving }: Arguments,
) -> Result<()> {
    let (archive, selection, began) = (open_archive(&to)?, chosen.into(), Instant::now());
    let (source, transfers) = moving.open(&archive.host)?;
    if follow {
        let (source, archive, transfers, rekeys) = (&source, &archive, &transfers, &moving.rekeys);
        let follower = Follower { source, archive, transfers, keep, rekeys, report: &|_| {} };
        let followed = super::follow::run(follower, metrics_listen).await;
        return followed.with_context(|| format!("cannot follow {} into {to}", moving.bucket));
    }
    let options = Options { selection, keep, rekeys: moving.rekeys };
    let taking = freshet_backup::take(&source, &archive, &transfers, &options);
    let taken = showing("backing up", &transfers, taking).await;
    let Taken { catalog, changed, failures, pruned, is_noted, rekeyed } =
        taken.with_context(|| format!("cannot back up {} to {to}", moving.bucket))?;
    let names = Some(catalog.namespaces.keys().collect());
    let prefixes = freshet_server::OwnerNotes::copy(&source, &archive.bucket, names).await;

    for (name, error) in &failures {
        println!("{name}: NOT BACKED UP: {}", explain(error));
    }
    let is_unsettled = |(_, line): &(_, &Line)| line.is_unsettled && line.carried_from.is_none();
    let unsettled = Vec::from_iter(catalog.namespaces.iter().filter(is_unsettled));
    for (name, _) in &unsettled {
        println!("{name}: UNSETTLED: its backup {UNSETTLED}");
    }
    println!(
        "Backup {} holds {} namespaces ({}), of which {changed} changed. Copied {} in {:.1} s.",
        time_text(catalog.time),
        catalog.namespaces.len(),
        HumanBytes(catalog.namespaces.values().map(|line| line.bytes).sum()),
        HumanBytes(transfers.progress.bytes_done.load(Relaxed)),
        began.elapsed().as_secs_f64(),
    );
    if !is_noted {
        eprintln!(
            "warning: no note could be saved under `backed-up-to/` in {}, so an erasure will not \
             name these backups",
            moving.bucket
        );
    }
    let Pruned { backups, bytes } =
        pruned.context("the backup is saved, but what is no longer needed was not all removed")?;
    if backups > 0 {
        println!("Removed {backups} older backups, which freed {}.", HumanBytes(bytes));
    }
    prefixes.context("the backup is saved, but the tenants' prefixes are not")?;
    let failed = failures.len();
    ensure!(failed == 0, "{failed} namespaces failed, and are only as in the backup before");
    ensure!(unsettled.is_empty(), "back up again once the unsettled namespaces answer queries");
    rekeyed.context("the backup is saved, but perhaps not under the keys that were meant")
}
