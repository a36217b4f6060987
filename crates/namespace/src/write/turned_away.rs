//! Lets a loop of partial writes go on through backpressure.
//!
//! A by-filter write with `allow_partial` is meant to be sent again, byte for byte, until no rows
//! remain. Each fills much of the backlog, so the next often gets a 429, and the SDK's resend of that
//! one would be [ambiguous](super::duplicates). But an attempt that follows a 429 to each earlier
//! count is the first of its call that can take effect, and so is judged as a first attempt.
//!
//! Two calls of the same bytes at once could be mistaken for one another, so no other write is let
//! through in this way. Each 429 accounts for only one resend.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;
use freshet_model::Batch;
use freshet_storage::receipts::RequestHash;
use parking_lot::Mutex;

use super::identity::Identity;

/// Losing one only makes a resend ambiguous.
const MAX_REFUSALS: usize = 256;

/// The longest `Retry-After`, with time to spare.
const MAX_RESEND_GAP: Duration = Duration::from_secs(15);

/// The request, the count of the resend that is expected, and until when.
#[derive(Default)]
pub(super) struct TurnedAway(Mutex<VecDeque<(RequestHash, u8, Instant)>>);

impl TurnedAway {
    /// The identity by which to judge an attempt.
    pub fn identify(&self, identity: Identity, now: Instant) -> Identity {
        let Identity::Numbered { request, retry_count: count @ 1.. } = identity else {
            return identity;
        };
        let mut expected = self.0.lock();
        let found = expected.iter().position(|it| (it.0, it.1) == (request, count) && now < it.2);
        match found.and_then(|index| expected.remove(index)) {
            Some(_) => Identity::Numbered { request, retry_count: 0 },
            None => identity,
        }
    }

    /// Notes a 429 to an attempt that was `sent` with one identity and `judged` by the other.
    pub fn note(&self, batch: &Batch, sent: Identity, judged: Identity, now: Instant) {
        let patched = batch.patch_by_filter.iter().map(|(selection, _)| selection);
        let is_partial = patched.chain(&batch.delete_by_filter).any(|it| it.allow_partial);
        if let Identity::Numbered { request, retry_count } = sent
            && let Some(next) = retry_count.checked_add(1)
            && is_partial
            && !judged.may_be_resend()
        {
            let mut expected = self.0.lock();
            if expected.len() == MAX_REFUSALS {
                expected.pop_front();
            }
            expected.push_back((request, next, now + MAX_RESEND_GAP));
        }
    }
}
