//! Saves the efforts that an owner has learned, when no other change to the head has done so.
//!
//! Every revision of the head carries the current hint. But a namespace that is only queried has no
//! revisions, so its followers would never get one, and a crash would lose it. This is the one request
//! to the bucket that warm queries can cause. No query waits for it, and it soon becomes rare.

use std::sync::Arc;
use std::time::Duration;

use freshet_model::Error;

use crate::collect::Collector;
use crate::head_change::{HeadChange, change_head};
use crate::replica::Update;
use crate::tenure::Tenure;

/// A change is saved after this delay, which lets the efforts settle. It doubles with each swap.
const FIRST_DELAY: Duration = Duration::from_secs(20);
const LONGEST_DELAY: Duration = Duration::from_secs(900);

/// Runs until a swap fails. While no effort changes, it does not even hold a timer.
pub(crate) async fn keep_hint_saved(tenure: Arc<Tenure>, collector: Arc<Collector>) -> Error {
    let (host, mut delay) = (&tenure.context.host, FIRST_DELAY);
    loop {
        tenure.replica.tuning().changed().await;
        // After a restart, a node's namespaces would otherwise all swap at once.
        host.sleep(delay / 2 + host.jitter(delay / 2)).await;
        // Boxed, so that the many namespaces which never come here keep a small task.
        match Box::pin(save_if_outgrown(&tenure, &collector)).await {
            Ok(true) => delay = LONGEST_DELAY.min(2 * delay),
            Ok(false) => {}
            Err(error) => return error,
        }
    }
}

/// Says whether it swapped the head.
async fn save_if_outgrown(tenure: &Tenure, collector: &Collector) -> Result<bool, Error> {
    let mut saved = tenure.head.lock().await;
    // A swap that cannot be settled would end the tenure, which no hint is worth.
    let may_swap = tenure.replica.is_serving() && tenure.context.cluster.is_ready();
    if !may_swap || !tenure.replica.tuning().has_outgrown(&saved.head) {
        return Ok(false);
    }
    let head = tenure.revise(&saved);
    let change = HeadChange { head, outputs: vec![], update: Update::Publish(vec![]) };
    change_head(tenure, collector, &mut saved, change).await?;
    metrics::counter!("freshet_effort_hints_saved_total").increment(1);
    Ok(true)
}
