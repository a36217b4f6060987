//! Telling from their pulses that the nodes have seen a change of the roster, for a program that is not a member.

use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_format::envelope;
use freshet_host::Host;
use futures::future::join_all;

use super::pulse::{self, Beat};
use crate::{Member, Role, Roster};

/// A running process saves its pulse a second after it last did, and reads the roster as often.
const STILL_AFTER: Duration = Duration::from_secs(4);
const LIMIT: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(250);

/// Waits until every node that is running has seen this `roster`. Gives the names of those that have not in a minute.
pub async fn await_uptake<'a>(host: &Host, bucket: &Bucket, roster: &'a Roster) -> Vec<&'a str> {
    let has_failed = async |node: &'a Member| {
        host.timeout(LIMIT, await_node(host, bucket, roster, node)).await.err().map(|_| &*node.name)
    };
    let nodes = roster.members.iter().filter(|it| it.role == Role::Node);
    join_all(nodes.map(has_failed)).await.into_iter().flatten().collect()
}

async fn await_node(host: &Host, bucket: &Bucket, roster: &Roster, node: &Member) {
    let key = pulse::key(node.first_token.unwrap_or(node.incarnation.token));
    let (mut count, mut since) = (None, host.now());
    loop {
        let sent = host.now();
        if let Ok(found) = bucket.get(&key).await {
            let beat = found.and_then(|it| envelope::decode::<Beat>(&it.body).ok());
            // That of an earlier build, which does not say, is only given time.
            match beat.and_then(|it| Some((it.roster?, it.count))) {
                Some((seen, _)) if seen >= roster.version => return,
                Some((_, new)) if count != Some(new) => (count, since) = (Some(new), host.now()),
                _ if since + STILL_AFTER <= sent => return,
                _ => {}
            }
        }
        host.sleep(PAUSE).await;
    }
}
