//! Turns on the features that this build cannot do without, before a process joins an older cluster.
//!
//! Members that have them go on serving. One that lacks any must have stopped: if it still answers, the
//! process refuses to start and changes nothing. If it is silent, it is evicted, and cannot come back.

use std::time::Duration;

use freshet_format::{Feature, envelope};
use freshet_host::Host;
use futures::future::join_all;

use super::messages::Request;
use crate::roster::Change;
use crate::{JoinError, Member, Roster, Service, Transport};

/// How long an older member has to show that it runs.
const MAX_WAIT: Duration = Duration::from_secs(2);

/// The successor of `roster` in which all of `features` are on.
pub(super) async fn turn_on(
    host: &Host,
    transport: &dyn Transport,
    roster: Roster,
    features: &[Feature],
) -> Result<Roster, JoinError> {
    let off = Vec::from_iter(features.iter().copied().filter(|it| !roster.is_on(*it)));
    let is_older = |it: &&Member| off.iter().any(|feature| !it.features.contains(feature.name));
    let older = Vec::from_iter(roster.members.iter().filter(is_older));
    let ping = envelope::encode(&Request::Ping(roster.version));
    let name_if_running = async |member: &&Member| {
        let call = transport.call(member, &roster.secret, Service::Cluster, ping.clone());
        matches!(host.timeout(MAX_WAIT, call).await, Ok(Ok(_))).then(|| member.name.clone())
    };
    let answers = join_all(older.iter().map(name_if_running)).await;
    let running = Vec::from_iter(answers.into_iter().flatten());
    if !running.is_empty() {
        return Err(JoinError(format!(
            "these members run a build that is too old to work beside this one: {}. Stop every \
             process, and then start this build",
            running.join(", ")
        )));
    }
    let evict = |it: &&Member| Change::Evict { member: it.incarnation, by: it.incarnation };
    let evictions = Vec::from_iter(older.iter().map(evict));
    let rest = roster.after(&evictions, 0, host.random()).unwrap_or(roster);
    let next =
        off.into_iter().try_fold(rest, |it, feature| it.with_feature(feature, host.random()));
    next.map_err(|error| JoinError(error.to_string()))
}
