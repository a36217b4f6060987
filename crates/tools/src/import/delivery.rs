//! Sends one batch, in as many requests as it takes.
//!
//! Rows that are too much for one request go in halves. So do those that a model cannot embed in time. That takes
//! long to find out, so the size that a model can manage is remembered, and is approached from below.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_model::Name;

use super::parts::{Place, answer};
use super::preamble::body;
use crate::remote::{Remote, accepted, is_late};

/// The rows of the first write that may wait for a model.
const FIRST_EMBEDDED_ROWS: usize = 128;
/// After a write that took less, twice its rows are well within a model's 20 s.
const QUICK: Duration = Duration::from_secs(5);

/// Shared by the batches of one namespace.
pub(super) struct Delivery {
    remote: Remote,
    name: Name,
    most_rows: AtomicUsize,
}

impl Delivery {
    pub fn new(remote: Remote, name: Name) -> Self {
        Self { remote, name, most_rows: usize::MAX.into() }
    }

    pub fn start_small(&self) {
        self.most_rows.store(FIRST_EMBEDDED_ROWS, Relaxed);
    }

    /// Writes `rows`, or stages them if they have a `place` in a load. Each body begins with `start`.
    pub async fn send(&self, place: Option<Place>, start: &str, rows: &[String]) -> Result<()> {
        if rows.len() <= self.most_rows.load(Relaxed) {
            let load = place.as_ref().map(|it| format!(r#","load":{}"#, it.step()));
            let body = body(&[start, load.as_deref().unwrap_or_default()].concat(), rows);
            let began = Instant::now();
            let reply = self.remote.write_rows(&self.name, body, rows.len()).await?;
            if is_late(&reply) {
                self.most_rows.fetch_min((rows.len() / 2).max(1), Relaxed);
            } else if reply.status == 200 && began.elapsed() < QUICK {
                self.most_rows.fetch_max(2 * rows.len(), Relaxed);
            }
            if reply.status != 413 || rows.len() < 2 {
                return if place.is_some() {
                    answer(reply).map(drop)
                } else {
                    accepted(reply).map(drop)
                };
            }
        }
        let (first, second) = rows.split_at(rows.len() / 2);
        let places = place.map(|it| it.split_at(first.len())).unzip();
        Box::pin(self.send(places.0, start, first)).await?;
        Box::pin(self.send(places.1, start, second)).await
    }
}
