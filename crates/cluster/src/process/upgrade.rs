//! Turns [`CORRECTIONS`] on in a cluster that an older build wrote, once no older member is alive.
//!
//! The guarantee: this build joins only a roster in which the feature is on, and such a roster lists
//! no older member and admits none. One that was only paused finds itself evicted, and its namespaces
//! are taken over after the usual quarantine.
//!
//! The step cannot be undone, so silence alone is not taken for death. Silent members are first
//! evicted with the feature still off. One that is alive then joins again, and is left alone.

use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_format::envelope;
use freshet_host::{Host, Instant};
use futures::future::join_all;

use super::challenge::{self, Verdict};
use crate::roster::Change;
use crate::{CORRECTIONS, JoinError, Member, ROSTER_KEY, Roster, RosterVersion, Transport};

/// How long each older member has to answer.
const ANSWER_LIMIT: Duration = Duration::from_secs(2);
/// An evicted member that can reach the bucket joins an empty roster again within this time.
const RETURN_LIMIT: Duration = Duration::from_secs(6);
/// Shorter than the limit on joining, so that the error can name the members.
const MAX_WAIT: Duration = Duration::from_secs(45);
const PAUSE: Duration = Duration::from_secs(1);

/// One starting process's attempt at the upgrade.
pub(super) struct Upgrade<'a> {
    host: &'a Host,
    bucket: &'a Bucket,
    transport: &'a dyn Transport,
    began: Instant,
    /// The version in which we evicted the silent members. Whoever joined after it is alive.
    emptied: Option<RosterVersion>,
    /// The version that has no older member, and when we first read it.
    quiet_since: Option<(RosterVersion, Instant)>,
}

impl<'a> Upgrade<'a> {
    pub(super) fn new(host: &'a Host, bucket: &'a Bucket, transport: &'a dyn Transport) -> Self {
        Self { host, bucket, transport, began: host.now(), emptied: None, quiet_since: None }
    }

    /// Does what can be done about `roster`, in which the feature is off. The caller reads it again.
    pub(super) async fn step(&mut self, roster: &Roster, tag: &Tag) -> Result<(), JoinError> {
        let older = Vec::from_iter(roster.members_without(CORRECTIONS.name));
        if older.is_empty() {
            self.turn_on_once_quiet(roster, tag).await;
            return Ok(());
        }
        let Some(alive) = self.alive(roster, &older).await? else { return Ok(()) };
        if alive.is_empty() {
            self.evict(roster, tag, &older).await;
            return Ok(());
        }
        let reason = JoinError::older_members(&alive);
        if self.host.now() - self.began >= MAX_WAIT {
            return Err(reason);
        }
        tracing::warn!(%reason, "waiting to join");
        self.host.sleep(PAUSE).await;
        Ok(())
    }

    /// The names of those that show a sign of life, or `None` if they could not be asked.
    async fn alive(
        &self,
        roster: &Roster,
        older: &[&Member],
    ) -> Result<Option<Vec<String>>, JoinError> {
        let token = self.host.random();
        if challenge::write(self.bucket, token).await.is_err() {
            return Ok(None);
        }
        let ask = |member| challenge::ask(self.transport, member, &roster.secret, token);
        let verdicts = join_all(older.iter().map(|it| self.host.timeout(ANSWER_LIMIT, ask(it))));
        let verdicts = verdicts.await;
        challenge::delete(self.bucket, token).await;

        let mut alive = Vec::new();
        for (member, verdict) in older.iter().zip(verdicts) {
            if let Ok(Ok(Verdict::OtherStore)) = verdict {
                let evidence = format!("its member {} runs on another store", member.name);
                return Err(JoinError::copied(&self.bucket.location(), &evidence));
            }
            let has_returned = self.emptied.is_some_and(|it| member.incarnation.admitted > it);
            if has_returned || matches!(verdict, Ok(Ok(_))) {
                alive.push(member.name.clone());
            }
        }
        Ok(Some(alive))
    }

    async fn evict(&mut self, roster: &Roster, tag: &Tag, silent: &[&Member]) {
        let leave = |it: &&Member| Change::Evict { member: it.incarnation, by: it.incarnation };
        let changes = Vec::from_iter(silent.iter().map(leave));
        let Some(next) = roster.after(&changes, 0, self.host.random()) else { return };
        let names = Vec::from_iter(silent.iter().map(|member| &member.name));
        tracing::warn!(?names, "evicting members of an older build that do not answer");
        let swapped = self.bucket.swap(ROSTER_KEY, Some(tag), envelope::encode(&next)).await;
        if !matches!(swapped, Swapped::NotSaved) {
            self.emptied = Some(next.version);
        }
    }

    async fn turn_on_once_quiet(&mut self, roster: &Roster, tag: &Tag) {
        let now = self.host.now();
        let Some((_, since)) = self.quiet_since.filter(|(version, _)| *version == roster.version)
        else {
            tracing::info!("an older build wrote this cluster: waiting to see that none runs");
            self.quiet_since = Some((roster.version, now));
            return;
        };
        if now - since >= RETURN_LIMIT
            && let Ok(next) = roster.with_feature(CORRECTIONS, self.host.random())
            && let Swapped::Saved(_) =
                self.bucket.swap(ROSTER_KEY, Some(tag), envelope::encode(&next)).await
        {
            tracing::info!(feature = CORRECTIONS.name, "turned on: older builds cannot join now");
        }
    }
}
