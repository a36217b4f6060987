//! `freshet erase`: deletes and purges every namespace under a prefix, and says what it has spared.
//!
//! It also purges those that were deleted earlier, which may keep their past. So if it is killed between
//! a deletion and its purge, running it again finishes the work.

use std::collections::{BTreeMap, BTreeSet};
use std::io::IsTerminal;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use freshet_host::Backoff;
use freshet_model::{Name, TenantId};
use serde::Deserialize;

use crate::many::Jobs;
use crate::remote::{Connection, NOT_A_NODE, Remote, accepted, is_absence};
use crate::scope::Scope;

const POLLS: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(5));

/// The flags of `freshet erase`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Erase every namespace whose name starts with this. End it with your separator: `acme` also
    /// matches `acme2`.
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    prefix: String,
    /// Only say what would be erased and spared.
    // It shows what a prefix matches, which is no gain that could be measured. It is off because the
    // command is for erasing. Turn it on first, in scripts. See journal/erasure.md.
    #[arg(long)]
    dry_run: bool,
    /// How long to wait for each purge. It goes on after that, and running this again reports on it.
    #[arg(long, value_name = "SECONDS", num_args = 0..=1)]
    #[arg(default_value = "3600", default_missing_value = "3600")]
    wait: u32,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    connection: Connection,
}

/// A name, as the list call describes it.
#[derive(Deserialize)]
struct Entry {
    id: Name,
    #[serde(default)]
    read_only: bool,
    branching: Option<Branching>,
    #[serde(flatten)]
    dates: Dates,
}

#[derive(Deserialize)]
struct Branching {
    parent: Name,
}

#[derive(Deserialize)]
struct Dates {
    deleted_at: Option<String>,
    purged_at: Option<String>,
}

#[derive(Deserialize)]
struct Purge {
    is_purging: bool,
    #[serde(flatten)]
    dates: Dates,
}

impl Entry {
    fn is_doomed(&self, scope: &Scope) -> bool {
        !self.read_only && scope.other_tenant_of(&self.id).is_none()
    }
}

impl Dates {
    /// The line that says that `name` is erased, if it is.
    fn proof(&self, name: &Name) -> Option<String> {
        let (deleted, purged) = (self.deleted_at.as_deref(), self.purged_at.as_ref()?);
        Some(format!("erased {name}: deleted {}, purged {purged}", deleted.unwrap_or("earlier")))
    }
}

/// It succeeds only if a last listing shows every name under the prefix to be purged, or held.
pub fn run(Arguments { prefix, dry_run, wait, jobs, connection }: Arguments) -> Result<()> {
    TenantId::check_whole(&prefix)?;
    connection.run(async |remote| {
        let entries = survey(&remote, &prefix).await?;
        ensure!(!entries.is_empty(), "no namespace has ever had the prefix {prefix:?}");
        let scope = &Scope::of(&remote, prefix.clone()).await?;
        // A listing shows only heads. A write or a restore that was cut short may have left rows since a purge.
        let doomed = entries.iter().filter(|it| it.is_doomed(scope));
        if dry_run {
            let again = |it: &Entry| if it.dates.purged_at.is_some() { " again" } else { "" };
            doomed.for_each(|it| println!("would erase {}{}", it.id, again(it)));
            return report_spared(&remote, scope).await;
        }
        let doomed = Vec::from_iter(doomed.map(|it| it.id.clone()));
        confirm(&prefix, &doomed)?;
        let wait = Duration::from_secs(wait.into());
        // One purge may wait for another, such as that of a lifted hold. So all are asked for first.
        let (sender, begun) = mpsc::channel();
        let asked = jobs
            .run("deleting", doomed, |name, _| begin(remote.clone(), name, sender.clone()))
            .await;
        let begun = BTreeMap::from_iter(begun.try_iter());
        let job = |name: Name, _| finish(remote.clone(), begun[&name], name, wait);
        let erased = jobs.run("erasing", begun.keys().cloned().collect(), job).await;
        report_spared(&remote, scope).await.and(asked).and(erased)?;
        let mut left = survey(&remote, &prefix).await?;
        left.retain(|it| !it.read_only && it.dates.purged_at.is_none());
        match left.iter().find(|it| it.is_doomed(scope)) {
            None => scope.check_none_is_doubtful(left.iter().map(|it| &it.id)),
            Some(Entry { id: name, .. }) => {
                bail!("{name} was created meanwhile: stop its writers, and run this again")
            }
        }
    })
}

async fn survey(remote: &Remote, prefix: &str) -> Result<Vec<Entry>> {
    remote.entries(prefix, "include=deleted").await.context("listing, which takes an admin key")
}

/// Asks first, if somebody is there to answer.
fn confirm(prefix: &str, names: &[Name]) -> Result<()> {
    if let (Some(first), Some(last), true) =
        (names.first(), names.last(), std::io::stdin().is_terminal())
    {
        let count = names.len();
        eprint!(
            "To erase {count} namespaces for good, from {first} to {last}, type the prefix again: "
        );
        let answer = std::io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(answer.trim() == prefix, "nothing was erased");
    }
    Ok(())
}

/// Deletes the namespace and asks for its purge. Tells `begun` whether it was absent already.
async fn begin(remote: Remote, name: Name, begun: mpsc::Sender<(Name, bool)>) -> Result<()> {
    let deleted = remote.change("DELETE", &format!("/v2/namespaces/{name}")).await?;
    let was_absent = is_absence(&deleted);
    if !was_absent {
        accepted(deleted).context("deleting")?;
    }
    let reply = remote.change("POST", &format!("/v1/namespaces/{name}/purge")).await?;
    if !(was_absent && is_absence(&reply)) {
        accepted(reply).context("purging")?;
    }
    Ok(begun.send((name, was_absent))?)
}

async fn finish(remote: Remote, was_absent: bool, name: Name, wait: Duration) -> Result<()> {
    let (path, began, mut polls) = (format!("/v1/namespaces/{name}/purge"), Instant::now(), POLLS);
    loop {
        let reply = remote.get(&path).await?;
        // An earlier build's restore has not marked the name, so its purge leaves no date.
        if was_absent && is_absence(&reply) {
            println!("purged {name}, which a restore had left unfinished");
            return Ok(());
        }
        let body = accepted(reply).context("purging")?;
        let Purge { is_purging, dates } = serde_json::from_slice(&body).context(NOT_A_NODE)?;
        if let Some(line) = dates.proof(&name).filter(|_| !is_purging) {
            println!("{line}");
            return Ok(());
        }
        ensure!(is_purging, "it has been created again, or its node has not been upgraded");
        ensure!(began.elapsed() < wait, "it is deleted, but its purge is still running");
        tokio::time::sleep(polls.next_pause()).await;
    }
}

/// A branch may have any name, so this goes through all namespaces.
async fn report_spared(remote: &Remote, scope: &Scope) -> Result<()> {
    let is_inside = |name: &Name| {
        name.as_str().starts_with(&scope.prefix) && scope.other_tenant_of(name).is_none()
    };
    let (inside, mut outside): (Vec<Entry>, Vec<Entry>) =
        survey(remote, "").await?.into_iter().partition(|it: &Entry| is_inside(&it.id));
    for hold in inside.iter().filter(|it| it.read_only) {
        println!("spared {}: it is under a legal hold", hold.id);
    }
    for Entry { id, .. } in outside.iter().filter(|it| it.dates.purged_at.is_none()) {
        if let Some(other) = scope.other_tenant_of(id) {
            println!("spared {id}: it belongs to the tenant with the prefix {other:?}");
        }
    }
    let (mut descendants, mut known) = (BTreeSet::new(), None);
    while known.replace(descendants.len()) != Some(descendants.len()) {
        outside.retain(|Entry { id, read_only, branching, dates }| {
            let Some(Branching { parent }) = branching else { return false };
            if !is_inside(parent) && !descendants.contains(parent) {
                return true;
            }
            let kind = match (read_only, &dates.deleted_at) {
                (true, _) => "legal hold",
                (false, Some(_)) => "deleted but unpurged branch",
                (false, None) => "branch",
            };
            println!("spared {id}: it is a {kind} of {parent}, outside the prefix");
            descendants.insert(id.clone());
            false
        });
    }
    #[derive(Deserialize)]
    struct Backups {
        locations: Vec<String>,
    }
    let backups = accepted(remote.get("/admin/backups").await?).context("asking for backups")?;
    for place in serde_json::from_slice::<Backups>(&backups).context(NOT_A_NODE)?.locations {
        println!("spared any backups in {place:?}: remove them with `freshet backups erase`");
    }
    Ok(())
}
