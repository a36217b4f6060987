//! `freshet restore`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use freshet_backup::{Job, Request, Restored, Restorer};
use freshet_cluster::{FeatureError, read_roster};
use freshet_model::Name;
use freshet_server::net::{NetworkThreads, Peers};
use indicatif::HumanBytes;

use super::{Chosen, Moving, UNSETTLED, explain, open_archive, showing, time, time_text};

/// The flags of `freshet restore`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Where the backups are kept, as it was given to `freshet backup --to`.
    #[arg(long, value_name = "URL")]
    from: String,
    /// Use the last backup that was finished by this time [default: the latest].
    #[arg(long, value_name = "TIME", value_parser = time)]
    at: Option<i64>,
    /// Give the one namespace that is restored this name. A tenant's stays that tenant's, unless this has another id.
    #[arg(long = "as", value_name = "NEW_NAME", value_parser = Name::new)]
    new_name: Option<Name>,
    #[command(flatten)]
    chosen: Chosen,
    #[command(flatten)]
    moving: Moving,
}

/// Prints what was restored. It is an error if any namespace was not.
#[tokio::main]
pub async fn run(Arguments { from, at, new_name, chosen, moving }: Arguments) -> Result<()> {
    let is_one = chosen.names.len() == 1 && chosen.prefix.is_none();
    ensure!(new_name.is_none() || is_one, "--as needs the name of exactly one namespace");
    let tenant = chosen.names.first().and_then(Name::tenant);
    let new_name = new_name.map(|name| Name::within(tenant, name.as_str())).transpose()?;
    let (archive, url, began) = (&open_archive(&from)?, &moving.bucket, Instant::now());
    let (bucket, transfers) = &moving.open(&archive.host)?;
    if let Err(FeatureError::NoCluster) = read_roster(bucket).await {
        bail!(
            "there is no cluster at {url}. To restore into a new one, first start its first node: \
             `freshet node --create-cluster --bucket {url}`"
        );
    }

    let transport = &Peers::new(archive.host.clone(), NetworkThreads::start(2)?);
    let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &moving.rekeys };
    let rename = |name: &Name| new_name.as_ref().unwrap_or(name).clone();
    let failure = || format!("cannot restore from {from} into {url}");
    let request = Request { at, selection: chosen.into(), new_name: new_name.clone() };
    let job = Job::begin(&restorer, request).await.with_context(failure)?;
    let (backup, lines) = (time_text(job.backup), &job.lines);
    if job.is_resumed {
        println!("Going on with the unfinished restore from the backup {backup}.");
    }
    if !job.is_announced {
        eprintln!(
            "warning: no note could be saved in {from}, so `--keep` may remove this backup meanwhile"
        );
    }
    // Nodes must know whose each prefix was before its rows arrive.
    let names = Some(lines.iter().map(|(name, _)| new_name.as_ref().unwrap_or(name)).collect());
    let prefixes = freshet_server::OwnerNotes::copy(&archive.bucket, bucket, names).await;
    tokio::time::sleep(prefixes.with_context(failure)?).await;
    let results =
        showing("restoring", transfers, job.run(&restorer)).await.with_context(failure)?;

    for ((name, line), result) in lines.iter().zip(&results) {
        // A following backup says how far each goes.
        let older = line.carried_from.filter(|_| job.extent.stragglers.get(name) == Some(&None));
        let name = rename(name);
        if line.is_unsettled {
            println!("{name}: its backup {UNSETTLED}");
        }
        match (result, older) {
            (Ok(Restored::NameInUse), _) => {
                println!("{name}: NOT RESTORED: it exists. Delete it first, or use --as");
            }
            (Ok(Restored::ChangedSince), _) => {
                println!(
                    "{name}: NOT RESTORED: it has changed since an earlier restore. Delete it first, or use --as"
                );
            }
            (Ok(Restored::DeletedSince), _) => {
                println!(
                    "{name}: NOT RESTORED AGAIN: it was restored, and a client has deleted it since"
                );
            }
            (Err(error), _) => println!("{name}: NOT RESTORED: {}", explain(error)),
            (Ok(_), Some(older)) => println!("{name}: as of the backup {}", time_text(older)),
            (Ok(_), None) => {}
        }
    }
    for (name, time) in &job.extent.stragglers {
        let is_held = lines.binary_search_by_key(&name, |(name, _)| name).is_ok();
        match time {
            _ if !is_held => println!("{name}: it had changed, and this backup has nothing of it"),
            Some(time) => println!("{name}: only up to {}", time_text(*time)),
            None => {}
        }
    }
    let count = |outcome| results.iter().filter(|result| **result == Ok(outcome)).count();
    let (now, earlier) = (count(Restored::Now), count(Restored::Earlier));
    println!(
        "Restored {now} namespaces from the backup {backup}. Copied {} in {:.1} s.",
        HumanBytes(transfers.progress.bytes_done.load(Relaxed)),
        began.elapsed().as_secs_f64(),
    );
    println!(
        "Each has every write that was acknowledged before {}{}.",
        time_text(job.extent.complete_until),
        if job.extent.stragglers.is_empty() { "" } else { ", but for those above" }
    );
    if earlier > 0 {
        println!("{earlier} more had been restored already, and were left as they are now.");
    }
    let failed = lines.len() - now - earlier;
    ensure!(failed == 0, "{failed} namespaces were not restored");
    Ok(())
}
