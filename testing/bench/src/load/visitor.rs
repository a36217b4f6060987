//! One client that waits for each answer. Its requests are drawn and checked as those of a load are.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::observations::Observations;
use super::worker::Worker;
use super::{Popularity, Shared, Stream, Work};
use crate::clock;
use crate::plan::Plan;
use crate::target::Target;

pub struct Visitor {
    shared: Arc<Shared>,
    worker: Arc<Worker>,
}

impl Visitor {
    /// It can do each of these `acts` to the first namespace, and looks for every write that it has made.
    pub fn new(target: Arc<Target>, acts: &[(&'static str, Work)], plan: &Plan) -> Self {
        let stream =
            |&(name, work)| Stream { name, rate: 1.0, popularity: Popularity::only(0), work };
        let plan = Plan { warm_up_seconds: 0.0, probe_rate: 1.0, ..*plan };
        let shared = Shared::new(target, acts.iter().map(stream).collect(), &plan, 1);
        Self { worker: Worker::new(shared.clone()), shared }
    }

    /// Does the act of that name, and says how long its answer took.
    pub async fn act(&self, name: &str) -> Result<Duration> {
        let stream = self.shared.streams.iter().position(|it| it.name == name);
        let record = self.worker.send_now(stream.context("there is no such act")?, 0).await;
        let record = record.context("nothing was sent")?;
        ensure!(record.is_answered(), "{name}: {:?}", record.outcome);
        Ok(Duration::from_micros((record.latency - record.lateness).into()))
    }

    pub fn finish(self) -> Observations {
        let mut all = self.shared.no_observations(clock::now());
        all.absorb(self.worker.take_observations());
        all
    }
}
