//! An import as a bulk load, which bypasses the log. No row shows until all do.
//!
//! The node keeps what it has been sent, and a digest of that. So a later run needs no notes of its own: it reads the
//! same files, and sends only what follows, if the digests agree.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use freshet_model::Name;
use freshet_model::request::{LoadRefusal, format_datetime};
use indicatif::{HumanCount, ProgressBar};
use serde::Deserialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;

use super::one::{Import, Rows};
use super::preamble;
use crate::remote::{NOT_A_NODE, Remote, accepted, json_of};

/// A load begins again whenever its namespace changes owner, up to so many times in all.
const MAX_ATTEMPTS: usize = 5;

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

/// What the node has kept of an earlier run is not the start of this input.
#[derive(Debug, thiserror::Error)]
#[error("the input has changed since the load that was taken up")]
struct Diverged;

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

/// Makes one step, and keeps the kind of a refusal.
async fn step(remote: &Remote, name: &Name, step: Value) -> Result<Value> {
    answer(remote.write(name, json!({"load": step}).to_string().into()).await?)
}

fn answer(reply: freshet_client::Reply) -> Result<Value> {
    let mut body = json_of(&reply);
    match LoadRefusal::ALL.into_iter().find(|it| body["error"] == it.to_string()) {
        Some(refusal) => Err(refusal.into()),
        None => accepted(reply).map(|_| body["load"].take()),
    }
}

fn status(load: Value) -> Result<Status> {
    Status::deserialize(load).context(NOT_A_NODE)
}

/// Loads the rows that `open` gives, which it is asked for anew if the load must begin again.
pub(super) async fn run(
    import: &Import<'_>,
    terms: &Terms,
    open: impl Fn() -> Result<Rows>,
    bar: &ProgressBar,
) -> Result<Count> {
    let (remote, name, mut since) = (import.remote, import.name, None::<i64>);
    let label = terms.can_read_again.then_some(&terms.label);
    for attempt in 1.. {
        // Opened first, so that a file which is refused whole costs the cluster nothing.
        let rows = open()?;
        let begin =
            json!({"step": "begin", "label": label, "replace": terms.replaces, "since": since});
        let reply = remote.write(name, json!({"load": begin}).to_string().into()).await?;
        let begun = status(answer(reply).context(NotBegun)?)?;
        // Without this, a write that came during one attempt would be lost to the next.
        since = Some(begun.since);
        if begun.end > 0 {
            let kept = HumanCount(begun.rows);
            bar.suspend(|| eprintln!("going on with a load that has {kept} rows already"));
        }
        let id = begun.id.clone();
        let error = match send_all(import, begun, rows, bar).await {
            Ok(count) => return Ok(count),
            Err(error) => error,
        };
        // If the cluster is out of reach, the load stays for the next run.
        let _ = step(&remote.impatient(), name, json!({"step": "abort", "id": id})).await;
        let is_lost = error.is::<Diverged>() || error.downcast_ref() == Some(&LoadRefusal::Unknown);
        if !is_lost || !terms.can_read_again || attempt == MAX_ATTEMPTS {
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
    let mut sender = import.sender_to(rows, Some(Parts::after(begun)))?;
    while sender.advance().await? {
        let (rows, resends) = (HumanCount(sender.done_rows), remote.resends());
        bar.set_message(format!("{rows} rows staged, {resends} requests resent"));
    }
    let end = sender.parts.as_ref().map_or(Ok(0), Parts::end)?;
    if end == 0 && import.is_replacement {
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

/// Gives each batch its place in a load: one unit for each row, and one more, since it may have none.
pub(super) struct Parts {
    id: String,
    next: u64,
    hasher: Xxh3,
    /// The end and the digest of what the node has already, until the input has been shown to agree.
    kept: Option<(u64, Option<String>)>,
}

/// A batch's place.
pub(super) struct Place {
    id: String,
    span: Range<u64>,
    digest: Option<String>,
}

impl Parts {
    fn after(Status { id, end, digest, .. }: Status) -> Self {
        Self { id, next: 0, hasher: Xxh3::new(), kept: (end > 0).then_some((end, digest)) }
    }

    /// `None` if the node has this batch, whose body begins with `start`.
    pub fn place(&mut self, start: &str, rows: &[String]) -> Result<Option<Place>> {
        self.hasher.update(start.as_bytes());
        rows.iter().for_each(|row| self.hasher.update(row.as_bytes()));
        let span = self.next..self.next + rows.len() as u64 + 1;
        let digest = Some(format!("{:032x}", self.hasher.digest128()));
        self.next = span.end;
        match &self.kept {
            None => return Ok(Some(Place { id: self.id.clone(), span, digest })),
            Some((end, _)) if span.end < *end => {}
            Some(kept) if *kept == (span.end, digest) => self.kept = None,
            Some(_) => bail!(Diverged),
        }
        Ok(None)
    }

    /// Where the input has ended.
    fn end(&self) -> Result<u64> {
        if self.kept.is_some() { Err(Diverged.into()) } else { Ok(self.next) }
    }
}

/// Rows that are too much for one request go in halves.
pub(super) async fn stage(
    remote: &Remote,
    name: &Name,
    Place { id, span, digest }: Place,
    (start, rows): (&str, &[String]),
) -> Result<()> {
    let step =
        json!({"step": "stage", "id": id, "start": span.start, "end": span.end, "digest": digest});
    let reply =
        remote.write(name, preamble::body(&format!(r#"{start},"load":{step}"#), rows)).await?;
    if reply.status != 413 || rows.len() < 2 {
        return answer(reply).map(drop);
    }
    let (first, second) = rows.split_at(rows.len() / 2);
    let middle = span.start + first.len() as u64;
    let place = Place { id: id.clone(), span: span.start..middle, digest: None };
    Box::pin(stage(remote, name, place, (start, first))).await?;
    Box::pin(stage(remote, name, Place { id, span: middle..span.end, digest }, (start, second)))
        .await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of `batches` are sent to a node that has `kept` so much, and where the last ends with what digest.
    fn sent(
        kept: (u64, Option<String>),
        batches: &[&str],
    ) -> Result<(usize, (u64, Option<String>))> {
        let kept = Some(kept).filter(|(end, _)| *end > 0);
        let mut parts = Parts { id: String::new(), next: 0, hasher: Xxh3::new(), kept };
        let mut places = Vec::new();
        for batch in batches {
            places.extend(parts.place("{", &Vec::from_iter(batch.chars().map(String::from)))?);
        }
        Ok((places.len(), (parts.end()?, places.pop().and_then(|it| it.digest))))
    }

    #[test]
    fn a_later_run_sends_only_what_follows_the_same_input() {
        let (_, kept) = sent((0, None), &["ab", "c"]).unwrap();
        assert_eq!(sent(kept.clone(), &["ab", "c", "de"]).unwrap().0, 1);
        assert_eq!(sent(kept.clone(), &["ab", "c"]).unwrap().0, 0);
        for other in [&["ab"][..], &["ax", "c", "de"], &["ab", "cd"], &["a", "bc"]] {
            assert!(sent(kept.clone(), other).unwrap_err().is::<Diverged>(), "{other:?}");
        }
    }
}
