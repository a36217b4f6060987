//! Sends one namespace's batches side by side, with the result of sending them in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use freshet_model::Name;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::batch::Batch;
use super::delivery::Delivery;
use super::parts::{Parts, Place};
use super::preamble::Preamble;
use crate::remote::Remote;

/// A node allows any body this long. Batches that share a narrow link for longer could all be refused.
const TIME_IN_FLIGHT: Duration = Duration::from_secs(15);

/// A load's parts are large, so a node may lack the memory for many. It starts with so many in flight, and sends more
/// until one has to be resent.
const FIRST_CONCURRENCY_OF_LOAD: usize = 8;

pub(super) struct Sender {
    remote: Remote,
    delivery: Arc<Delivery>,
    preamble: Preamble,
    batches: mpsc::Receiver<Result<Batch>>,
    /// Set if the batches are the parts of a bulk load.
    pub parts: Option<Parts>,
    most_concurrency: usize,
    concurrency: f64,
    /// The count of resends when a load last slowed down, and how many batches are to end before it may again.
    slowed: (u64, usize),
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
        most_concurrency: usize,
        (skipped_rows, parts): (u64, Option<Parts>),
    ) -> Self {
        let first = if parts.is_some() { FIRST_CONCURRENCY_OF_LOAD } else { usize::MAX };
        Self {
            slowed: (remote.resends(), 0),
            delivery: Arc::new(Delivery::new(remote.clone(), name)),
            remote,
            preamble,
            batches,
            parts,
            most_concurrency,
            concurrency: first.min(most_concurrency) as f64,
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
        let alone = self.is_first || batch.schema.is_some() || batch.gives_type;
        self.preamble.extend(&batch)?;
        if std::mem::take(&mut self.is_first) && self.preamble.may_embed() {
            self.delivery.start_small();
        }
        let start = self.preamble.render()?;
        let place = self.parts.as_mut().map(|it| it.place(&start, &batch.rows)).transpose()?;
        if let Some(None) = place {
            self.note_done(&batch);
            return Ok(true);
        }
        // A load's parts carry their order with them.
        let must_follow = |earlier| alone || place.is_none() && batch.shares_an_id_with(earlier);
        let unrelated = self.in_flight.iter().rev().position(|(earlier, _)| must_follow(earlier));
        self.wait_until_at_most(unrelated.unwrap_or(self.concurrency as usize - 1)).await?;
        while !self.in_flight.is_empty() && self.bytes_with(&batch) > self.window_bytes {
            self.wait_until_at_most(self.in_flight.len() - 1).await?;
        }
        self.start(batch, start, place.flatten());
        if alone {
            self.wait_until_at_most(0).await?;
        }
        Ok(true)
    }

    fn bytes_with(&self, next: &Batch) -> u64 {
        self.in_flight.iter().map(|(batch, _)| batch.bytes_to_send()).sum::<u64>()
            + next.bytes_to_send()
    }

    fn start(&mut self, batch: Arc<Batch>, start: String, place: Option<Place>) {
        let (delivery, sent) = (self.delivery.clone(), batch.clone());
        let (bytes, began) = (self.bytes_with(&batch), Instant::now());
        let task = tokio::spawn(async move {
            delivery.send(place, &start, &sent.rows).await?;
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
            self.note_done(&batch);
            if self.parts.is_some() {
                self.adapt_concurrency();
            }
        }
        Ok(())
    }

    fn note_done(&mut self, batch: &Batch) {
        self.done_rows = self.done_rows.max(batch.span.end);
        self.repeats += batch.repeats;
    }

    /// As in TCP: it doubles each round until a first resend, and then grows by one. A resend halves it.
    fn adapt_concurrency(&mut self) {
        let (resends, (seen, unended)) = (self.remote.resends(), self.slowed);
        if unended > 0 {
            self.slowed = (resends, unended - 1);
        } else if resends > seen {
            self.slowed = (resends, self.in_flight.len());
            self.concurrency = (self.concurrency / 2.0).max(1.0);
        } else {
            let step = if resends == 0 { 1.0 } else { self.concurrency.recip() };
            self.concurrency = (self.concurrency + step).min(self.most_concurrency as f64);
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        // An import that begins again must not share its link with the parts of the last attempt.
        self.in_flight.iter().filter(|_| self.parts.is_some()).for_each(|(_, task)| task.abort());
    }
}
