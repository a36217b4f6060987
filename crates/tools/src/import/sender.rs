//! Sends one namespace's batches side by side, with the result of sending them in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_model::Name;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::batch::Batch;
use super::preamble::{self, Preamble, overlay};
use crate::remote::{Remote, accepted};

/// A node allows any body this long. Batches that share a narrow link for longer could all be refused.
const TIME_IN_FLIGHT: Duration = Duration::from_secs(15);

pub(super) struct Sender {
    remote: Remote,
    name: Name,
    preamble: Preamble,
    batches: mpsc::Receiver<Result<Batch>>,
    concurrency: usize,
    is_first: bool,
    /// Oldest first. Each task gives the window that its own time suggests.
    in_flight: VecDeque<(Arc<Batch>, JoinHandle<Result<u64>>)>,
    /// How much may be in flight. A larger batch goes alone.
    window_bytes: u64,
    /// The file's rows before this one are acknowledged, or were skipped.
    pub done_rows: u64,
    /// How many of those are known to repeat an id.
    pub repeats: u64,
}

impl Sender {
    pub fn new(
        remote: Remote,
        name: Name,
        (preamble, batches): (Preamble, mpsc::Receiver<Result<Batch>>),
        concurrency: usize,
        skipped_rows: u64,
    ) -> Self {
        Self {
            remote,
            name,
            preamble,
            batches,
            concurrency,
            is_first: true,
            in_flight: VecDeque::new(),
            window_bytes: 0,
            done_rows: skipped_rows,
            repeats: 0,
        }
    }

    /// Starts the next batch, or after the last waits for those in flight. False if nothing was left.
    pub async fn advance(&mut self) -> Result<bool> {
        let Some(batch) = self.batches.recv().await else {
            let was_waiting = !self.in_flight.is_empty();
            return self.wait_until_at_most(0).await.map(|()| was_waiting);
        };
        let batch = match batch {
            Ok(batch) => Arc::new(batch),
            Err(error) => return self.wait_until_at_most(0).await.and(Err(error)),
        };
        // A write that settles types goes alone, so that they do not depend on a race.
        let alone =
            std::mem::take(&mut self.is_first) || batch.schema.is_some() || batch.gives_type;
        if let Some(schema) = &batch.schema {
            overlay(&mut self.preamble.of_file, schema)?;
        }
        let mut newest_first = self.in_flight.iter().rev();
        let unrelated =
            newest_first.position(|(earlier, _)| alone || batch.shares_an_id_with(earlier));
        self.wait_until_at_most(unrelated.unwrap_or(self.concurrency - 1)).await?;
        while !self.in_flight.is_empty() && self.bytes_with(&batch) > self.window_bytes {
            self.wait_until_at_most(self.in_flight.len() - 1).await?;
        }
        self.start(batch, self.preamble.render()?);
        if alone {
            self.wait_until_at_most(0).await?;
        }
        Ok(true)
    }

    fn bytes_with(&self, next: &Batch) -> u64 {
        self.in_flight.iter().map(|(batch, _)| batch.bytes_to_send()).sum::<u64>()
            + next.bytes_to_send()
    }

    fn start(&mut self, batch: Arc<Batch>, start: String) {
        let (remote, name, sent) = (self.remote.clone(), self.name.clone(), batch.clone());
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
            self.done_rows = self.done_rows.max(span.end);
            self.repeats += batch.repeats;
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
