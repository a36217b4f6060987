//! An import as a bulk load, which bypasses the log. No row shows until all do.
//!
//! The node keeps what it has been sent, and a digest of that. So a later run needs no notes of its own: it reads the
//! same files, and sends only what follows, if the digests agree. If the namespace has been written, deleted or purged
//! since the earlier run began, the node refuses that later one.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use freshet_model::Name;
use freshet_model::request::{LoadRefusal, format_datetime};
use indicatif::{HumanCount, ProgressBar};
use serde::Deserialize;
use serde_json::{Value, json};

use super::one::{Import, Rows};
use super::parts::{Diverged, Parts, answer};
use crate::remote::{NOT_A_NODE, Remote};

/// A load begins again whenever its namespace changes owner, up to so many times in all.
const MAX_ATTEMPTS: usize = 5;
/// A node waits longer than this for a load's next step, however it is set up.
const MAX_IDLE: Duration = Duration::from_secs(10);

/// What a user has asked of a load.
pub(super) struct Terms {
    /// The same for every run on the same files.
    pub label: String,
    pub replaces: bool,
    /// False for a pipe.
    pub can_read_again: bool,
}

/// The rows that an import has read, and how many of them are known to repeat an id.
pub(super) struct Count {
    pub rows: u64,
    pub repeats: u64,
}

/// The cluster will not begin a load, for a reason that writes through the log may not meet.
#[derive(Debug, thiserror::Error)]
#[error("beginning a bulk load")]
pub(super) struct NotBegun;

#[derive(Deserialize)]
struct Status {
    id: String,
    since: i64,
    end: u64,
    digest: Option<String>,
    rows: u64,
    indexed_rows: u64,
    ready: bool,
}

async fn step(remote: &Remote, name: &Name, step: Value) -> Result<Value> {
    answer(remote.write(name, json!({"load": step}).to_string().into()).await?)
}

fn status(load: Value) -> Result<Status> {
    Status::deserialize(load).context(NOT_A_NODE)
}

/// Without the `since` of an earlier attempt, a write that came during that one would be lost to the next.
async fn begin(import: &Import<'_>, terms: &Terms, since: Option<i64>) -> Result<Status> {
    let label = terms.can_read_again.then_some(&terms.label);
    let begin = json!({"step": "begin", "label": label, "replace": terms.replaces, "since": since});
    let reply = import.remote.write(import.name, json!({"load": begin}).to_string().into()).await?;
    let begun = answer(reply).context(NotBegun);
    let is_of_earlier_run = |error: &anyhow::Error| {
        let refusal = error.downcast_ref();
        since.is_none() && matches!(refusal, Some(LoadRefusal::Overtaken | LoadRefusal::Cancelled))
    };
    match begun {
        Err(error) if is_of_earlier_run(&error) => Err(error.context(
            "an earlier import of these files did not finish, and is now given up: to load them \
             all the same, run the command again",
        )),
        begun => status(begun?),
    }
}

/// Loads the rows that `open` gives, which it is asked for anew if the load must begin again.
pub(super) async fn run(
    import: &Import<'_>,
    terms: &Terms,
    open: impl Fn() -> Result<Rows>,
    bar: &ProgressBar,
) -> Result<Count> {
    let mut since = None;
    for attempt in 1.. {
        // Opening can take long, as when it waits for a pipe. A change that comes meanwhile must refuse the load too.
        let mut begun = begin(import, terms, since).await?;
        since = Some(begun.since);
        let (opening, rows) = (Instant::now(), open());
        if rows.is_ok() && opening.elapsed() > MAX_IDLE {
            begun = begin(import, terms, since).await?;
        }
        let abort = json!({"step": "abort", "id": begun.id});
        let error = match async { send_all(import, begun, rows?, bar).await }.await {
            Ok(count) => return Ok(count),
            Err(error) => error,
        };
        let is_lost = error.downcast_ref() == Some(&LoadRefusal::Unknown);
        let goes_on =
            (is_lost || error.is::<Diverged>()) && terms.can_read_again && attempt < MAX_ATTEMPTS;
        // An abort makes the cluster forget what the load began after. If that is out of reach, it stays for the next run.
        if !(is_lost && goes_on) {
            let _ = step(&import.remote.impatient(), import.name, abort).await;
        }
        if !goes_on {
            return Err(error);
        }
        bar.suspend(|| eprintln!("beginning again, since {}", error.root_cause()));
    }
    unreachable!("the last attempt returns")
}

async fn send_all(
    import: &Import<'_>,
    begun: Status,
    rows: Rows,
    bar: &ProgressBar,
) -> Result<Count> {
    let (remote, name, id, since) = (import.remote, import.name, begun.id.clone(), begun.since);
    if begun.end > 0 {
        let kept = HumanCount(begun.rows);
        bar.suspend(|| eprintln!("going on with a load that has {kept} rows already"));
    }
    let mut sender =
        import.sender_to(rows, Some(Parts::after(begun.id, begun.end, begun.digest)))?;
    while sender.advance().await? {
        let (rows, resends) = (HumanCount(sender.done_rows), remote.resends());
        bar.set_message(format!("{rows} rows staged, {resends} requests resent"));
    }
    let end = sender.parts.as_ref().map_or(Ok(0), Parts::end)?;
    if sender.done_rows == 0 && import.is_replacement {
        bail!("the input has no rows: to empty a namespace, delete it");
    } else if end == 0 {
        step(remote, name, json!({"step": "abort", "id": id})).await?;
        return Ok(Count { rows: 0, repeats: 0 });
    }
    // The node gives each of its jobs only so many tries, so this ends.
    loop {
        let now =
            status(step(remote, name, json!({"step": "finish", "id": id, "end": end})).await?)?;
        let [indexed, all] = [now.indexed_rows, now.rows].map(HumanCount);
        bar.set_length(now.rows);
        bar.set_position(now.indexed_rows);
        bar.set_message(format!("{indexed} of {all} rows indexed"));
        if now.ready {
            break;
        }
    }
    let committed = step(remote, name, json!({"step": "commit", "id": id})).await;
    committed.context("committing the load, which applies all of its rows or none")?;
    if import.is_replacement && since != 0 {
        let time = format_datetime(since);
        bar.suspend(|| eprintln!("while the old rows are kept, a copy `as_of` {time} has them"));
    }
    Ok(Count { rows: sender.done_rows, repeats: sender.repeats })
}
