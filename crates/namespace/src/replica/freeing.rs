//! Freeing a replaced snapshot where no query waits for that.
//!
//! Whoever drops the last reference to a folded tail frees its rows one by one, which takes milliseconds.
//! On a busy namespace that would be a query, on a thread that other queries are waiting for.

use std::time::Duration;

use freshet_host::{Host, Lane};

use crate::context::Context;
use crate::state::Documents;

/// A smaller tail is freed in a fraction of a millisecond.
const MIN_TAIL_BYTES: u64 = 1 << 20;
/// Nearly every query that has the old snapshot ends within this time.
const DELAY: Duration = Duration::from_millis(50);

/// Keeps `documents`, which new segments have just replaced, until their queries are likely to be over.
pub(super) fn retire(context: &Context, documents: &Documents) {
    if let Some(snapshot) = documents.snapshot()
        && snapshot.size().unindexed_bytes >= MIN_TAIL_BYTES
        && !context.memory.is_tight()
    {
        drop_later(&context.host, snapshot.clone());
    }
}

fn drop_later(host: &Host, value: impl Send + 'static) {
    let own = host.clone();
    host.detach(async move {
        own.sleep(DELAY).await;
        own.compute(Lane::Write, move || drop(value)).await;
    });
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_value_outlives_brief_queries_and_is_then_dropped() {
        let (host, value) = (Host::virtual_time(0), Arc::new(()));
        drop_later(&host, value.clone());
        host.sleep(DELAY / 2).await;
        assert_eq!(Arc::strong_count(&value), 2);
        host.sleep(DELAY).await;
        assert_eq!(Arc::strong_count(&value), 1);
    }
}
