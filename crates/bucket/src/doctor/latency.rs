//! How long the store takes over the requests that Freshet's clients wait for.

use std::time::Duration;

use futures::{StreamExt, stream};

use super::subject::Subject;
use crate::{Precondition, StoreError};

const REQUESTS_OF_EACH_KIND: usize = 100;
/// Few enough that the store's own latency is measured, and not a queue.
const REQUESTS_AT_ONCE: usize = 8;
const BODY_BYTES: usize = 4 << 10;

/// The times that requests of one kind took.
#[derive(Clone, Debug)]
pub struct Timing {
    /// What was asked of the store.
    pub request: &'static str,
    /// Of the requests that succeeded, shortest first.
    pub latencies: Vec<Duration>,
    /// How many did not.
    pub failures: usize,
}

pub(super) async fn measure(subject: &Subject) -> Vec<Timing> {
    let store = &subject.bucket.store;
    let body = crate::test_body(&[0; BODY_BYTES]);
    let write = async |key: &str| store.put(key, body.clone(), Precondition::Absent).await;
    vec![
        time(subject, "conditional write", write).await,
        time(subject, "read", async |key| store.get(key, None).await).await,
        time(subject, "listing", async |key| store.list(&subject.prefix, Some(key), 10).await)
            .await,
    ]
}

async fn time<T>(
    subject: &Subject,
    request: &'static str,
    send: impl AsyncFn(&str) -> Result<T, StoreError>,
) -> Timing {
    let host = &subject.bucket.host;
    let timed = async |number| {
        let started = host.now();
        subject.once(send(&subject.key("latency", number))).await.ok()?;
        Some(host.now() - started)
    };
    let requests = stream::iter(0..REQUESTS_OF_EACH_KIND).map(timed);
    let outcomes: Vec<_> = requests.buffer_unordered(REQUESTS_AT_ONCE).collect().await;
    let mut latencies: Vec<Duration> = outcomes.into_iter().flatten().collect();
    latencies.sort_unstable();
    Timing { request, failures: REQUESTS_OF_EACH_KIND - latencies.len(), latencies }
}
