//! Repeating work in the background that has failed, a bounded number of times.

use freshet_host::{Backoff, Host};
use freshet_model::Error;

/// How often something is tried.
pub struct Attempts {
    /// The first included.
    pub most: u32,
    /// Between them, before jitter.
    pub pauses: Backoff,
}

impl Attempts {
    /// Repeats `attempt` for as long as it fails, and `goes_on` says so of the error. Both get its number, from 1.
    pub async fn run<T, Attempt: Future<Output = Result<T, Error>>>(
        self,
        host: &Host,
        goes_on: impl Fn(&Error, u32) -> bool,
        attempt: impl Fn(u32) -> Attempt,
    ) -> Result<T, Error> {
        self.run_through_outages(host, || false, goes_on, attempt).await
    }

    /// The same, but an attempt does not count if it ends while the bucket `is_in_outage`, since that says nothing of the
    /// work. So the caller must have another reason to stop.
    pub async fn run_through_outages<T, Attempt: Future<Output = Result<T, Error>>>(
        mut self,
        host: &Host,
        is_in_outage: impl Fn() -> bool,
        goes_on: impl Fn(&Error, u32) -> bool,
        attempt: impl Fn(u32) -> Attempt,
    ) -> Result<T, Error> {
        let mut number = 1;
        loop {
            match attempt(number).await {
                Err(error) if may_pass(&error) && is_in_outage() => {}
                Err(error) if number < self.most && goes_on(&error, number) => number += 1,
                result => return result,
            }
            host.sleep(host.jitter(self.pauses.next_pause())).await;
        }
    }
}

/// Whether the same may succeed later.
pub fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Unavailable(_) | Error::Overloaded { .. })
}
