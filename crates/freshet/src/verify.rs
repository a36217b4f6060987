//! `freshet verify`: checks namespaces straight from the bucket, with or without a cluster running.

use std::collections::BTreeSet;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use freshet_bucket::{Bucket, Listed};
use freshet_cluster::{Incarnation, read_roster};
use freshet_host::Host;
use freshet_model::{Error, Name};
use freshet_storage::verify::{Verification, Verifier};
use futures::{StreamExt, stream};
use indicatif::HumanBytes;
use tokio::sync::OnceCell;

use crate::{backup, process};

/// The flags of `freshet verify`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The namespaces to check [default: all].
    #[arg(value_parser = Name::new)]
    namespaces: Vec<Name>,
    /// s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL", required_unless_present = "backup")]
    bucket: Option<String>,
    /// Check the latest backup at this URL or in this folder, instead of the cluster.
    #[arg(long, value_name = "URL")]
    backup: Option<String>,
    /// Check the last backup that was finished by this time, instead of the latest.
    #[arg(long, value_name = "TIME", value_parser = backup::time, requires = "backup")]
    at: Option<i64>,
    /// Name every object that is not in use, instead of counting them.
    // It shows which objects take room for nothing; no gain was measured. It is off because a sound
    // cluster always has some that await collection. Turn it on when their count does not fall. See
    // journal/tools.md for the command, and journal/collection.md.
    #[arg(long)]
    list_unused: bool,
    /// How many namespaces to check at once. Each holds one of its segments in memory.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
}

/// Prints a report. It is an error if the roster or a namespace is damaged, or cannot be checked.
pub fn run(arguments: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(verify(arguments))
}

async fn verify(arguments: Arguments) -> Result<()> {
    let Arguments { namespaces, bucket: url, backup, at, list_unused, concurrency } = arguments;
    if let Some(location) = backup {
        return backup::manage::verify(&location, at, namespaces).await;
    }
    let url = url.context("give --bucket or --backup")?;
    let host = Host::system(process::cores());
    let bucket = Bucket::new(host.clone(), crate::store::open(&url)?);
    let (bar, is_alone) = (freshet_tools::progress::bar("verifying"), namespaces.len() == 1);
    let progress = |done_bytes, total_bytes| {
        if is_alone {
            bar.set_length(total_bytes);
            bar.set_position(done_bytes);
            bar.set_message(format!("{} of {}", HumanBytes(done_bytes), HumanBytes(total_bytes)));
        }
    };
    let verifier = Verifier { host: &host, bucket: &bucket, progress: &progress };
    let names = match namespaces[..] {
        [] => {
            let names = verifier.names().await.with_context(|| format!("listing {url}"))?;
            crate::spelling::check(&host, &url, &bucket).await?;
            names
        }
        _ => namespaces,
    };
    ensure!(!names.is_empty(), "{url} holds no namespace");
    bar.set_length(names.len() as u64);

    let loans = OnceCell::new();
    let verify = async |name| {
        let (result, mut borrowers) = (verifier.verify(name).await, String::new());
        if result.as_ref().is_ok_and(|found| !found.damage.is_empty()) {
            borrowers = describe_loans(name, loans.get_or_init(|| verifier.loans()).await);
        }
        (name, result, borrowers)
    };
    let mut results = stream::iter(&names).map(verify).buffered(concurrency.into());
    let (mut damaged, mut unchecked, mut newest_owner) = (0, 0, None);
    while let Some((name, result, borrowers)) = results.next().await {
        let has_loss = |it: &Verification| {
            !it.damage.is_empty()
                || !it.lost_history.is_empty()
                || !it.lost_digests.is_empty()
                || !it.lost_live_keys.is_empty()
        };
        damaged += usize::from(result.as_ref().is_ok_and(has_loss));
        newest_owner = newest_owner.max(result.as_ref().ok().and_then(|found| found.owner));
        unchecked += usize::from(result.is_err());
        let report = result.map_or_else(
            |error| format!("NOT CHECKED: {error}"),
            |found| describe(&found, list_unused),
        );
        bar.suspend(|| writeln!(std::io::stdout(), "{name}: {report}{borrowers}"))?;
        bar.inc(1);
    }
    let roster = check_roster(&bucket, newest_owner).await;
    if let Err(error) = &roster {
        bar.suspend(|| writeln!(std::io::stdout(), "roster: NOT SOUND: {error}"))?;
    }
    let all = names.len();
    ensure!(
        damaged + unchecked == 0,
        "of {all} namespaces, {damaged} damaged and {unchecked} not checked"
    );
    ensure!(roster.is_ok(), "the roster is not sound");
    Ok(())
}

/// Call it after reading the heads, so that the roster must know every owner that they name.
async fn check_roster(bucket: &Bucket, newest_owner: Option<Incarnation>) -> Result<()> {
    let (roster, _) = read_roster(bucket).await?;
    // A copy that is still to be adopted gets a version beyond them all.
    let is_copy = roster.location != bucket.location();
    let is_current = newest_owner.is_none_or(|owner| owner.admitted <= roster.version);
    ensure!(is_current || is_copy, "it is older than an owner that a head names");
    let is_behind = !is_copy && freshet_cluster::is_roster_behind_floor(bucket).await?;
    ensure!(!is_behind, "it is older than `roster-floor` says");
    let is_replaced = !is_copy && freshet_cluster::is_roster_from_before_adoption(bucket).await?;
    ensure!(!is_replaced, "`roster-floor` shows that it is from before an adoption");
    Ok(())
}

/// Whoever removes a damaged namespace by hand must first know which legal holds would go with it.
fn describe_loans(name: &Name, loans: &Result<BTreeSet<(Name, Name)>, Error>) -> String {
    let line =
        |(_, hold): &(_, _)| format!("\n  DO NOT REMOVE: the legal hold {hold} reads its files");
    match loans {
        Ok(loans) => loans.iter().filter(|(lender, _)| lender == name).map(line).collect(),
        Err(error) => format!("\n  DO NOT REMOVE: a legal hold may read its files: {error}"),
    }
}

fn describe(found: &Verification, list_unused: bool) -> String {
    let Verification { segments, entries, receipt_objects, .. } = found;
    let mut lines = vec![match found.damage[..] {
        [_, ..] => "DAMAGED".into(),
        [] if !found.lost_history.is_empty() => "DAMAGED: some of its past is lost".into(),
        [] if !found.lost_live_keys.is_empty() => "DAMAGED: listings may leave it out".into(),
        [] if !found.lost_digests.is_empty() => "DAMAGED: a record of its resends is lost".into(),
        [] if !found.lost_safeguards.is_empty() => "sound, but unguarded".into(),
        [] if !found.exists => "sound (deleted)".into(),
        [] => format!(
            "sound ({} in {segments} segments, {entries} log entries and {receipt_objects} objects of receipts)",
            HumanBytes(found.bytes)
        ),
    }];
    lines.extend(
        found.damage.iter().chain(&found.lost_history).chain(&found.lost_safeguards).cloned(),
    );
    lines.extend(found.lost_digests.iter().map(|(reason, until)| {
        let until = freshet_model::request::format_datetime(*until);
        format!("{reason}. Changes with a new Idempotency-Key are refused until {until}, and no purge helps")
    }));
    lines.extend(
        found
            .lost_live_keys
            .iter()
            .map(|key| format!("{key} is missing: store an empty object there")),
    );
    let unused = [
        ("orphans", &found.orphans),
        ("unfinished", &found.unfinished),
        ("foreign", &found.foreign),
    ];
    for (kind, objects) in unused.into_iter().filter(|(_, objects)| !objects.is_empty()) {
        let bytes = HumanBytes(objects.iter().map(|object| object.bytes).sum());
        lines.push(format!("{kind}: {} objects, {bytes}", objects.len()));
        let line =
            |Listed { key, bytes }: &Listed| format!("  {} ({bytes} bytes)", key.escape_debug());
        lines.extend(objects.iter().filter(|_| list_unused).map(line));
    }
    lines.join("\n  ")
}
