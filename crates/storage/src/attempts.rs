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
        mut self,
        host: &Host,
        goes_on: impl Fn(&Error, u32) -> bool,
        attempt: impl Fn(u32) -> Attempt,
    ) -> Result<T, Error> {
        for number in 1..self.most {
            match attempt(number).await {
                Err(error) if goes_on(&error, number) => {}
                result => return result,
            }
            host.sleep(host.jitter(self.pauses.next_pause())).await;
        }
        attempt(self.most).await
    }
}

/// Whether the same may succeed later.
pub fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Unavailable(_) | Error::Overloaded { .. })
}
