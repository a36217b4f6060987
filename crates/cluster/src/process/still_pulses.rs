//! Telling from the bucket that members which do not answer are dead, and not only out of reach.
//!
//! That only shortens an evicted process's wait before it rejoins, so a mistake costs two changes of the roster.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::Instant;
use futures::future::join_all;

use super::pulse;
use super::state::Shared;
use crate::{Incarnation, View};

/// A running process saves its pulse a second after it last did.
const STILL_AFTER: Duration = Duration::from_secs(2);
const READ_LIMIT: Duration = Duration::from_secs(1);

/// The last body of some members' pulses, and when each was first seen.
#[derive(Default)]
pub(super) struct StillPulses(BTreeMap<Incarnation, (Bytes, Instant)>);

impl StillPulses {
    /// Reads the pulses of `members`, and says whether they have all stood still.
    pub(super) async fn have_stopped(
        &mut self,
        shared: &Shared,
        view: &View,
        members: impl Iterator<Item = Incarnation>,
    ) -> bool {
        self.0.retain(|member, _| view.member(*member).is_some());
        let read = |member: Incarnation| async move {
            let key = pulse::key(view.member(member)?.first_token.unwrap_or(member.token));
            let found = shared.host.timeout(READ_LIMIT, shared.bucket.get_once(&key)).await;
            Some((member, found.ok()?.ok()??.body))
        };
        let (sent, mut are_still) = (shared.host.now(), true);
        for found in join_all(members.map(read)).await {
            are_still &= found.is_some_and(|(member, body)| match self.0.get(&member) {
                Some((last, since)) if *last == body => sent >= *since + STILL_AFTER,
                _ => {
                    self.0.insert(member, (body, shared.host.now()));
                    false
                }
            });
        }
        are_still
    }
}
