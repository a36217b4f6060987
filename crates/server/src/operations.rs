//! Listing the copies that have been started in the [background](crate::background).
//!
//! A copy is known to the node that started it, and to any that was polled. So a listing asks them all, and it lacks
//! a copy that only a lost node knew of. Nobody would go on with that one either, until its client polls it.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use freshet_api::{self as api, OperationCursor};
use freshet_cluster::{Cluster, Role, Wire};
use freshet_governor::Tenant;
use freshet_host::{Host, Instant};
use freshet_model::{Error, Name};
use freshet_storage::errors::unavailable;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::forward::{Message, WantedCopies};
use crate::keys::{Access, Grant};
use crate::reply::Reply;

/// How long a finished copy is listed.
const KEPT_FOR: Duration = Duration::from_secs(3600);
/// For each tenant, on each node. A further one pushes out the oldest.
const MAX_FINISHED: usize = 1024;
const MAX_REPLY_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
struct Known {
    token: String,
    ending: Option<Bytes>,
}

/// One node's part of a listing.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer(Vec<(OperationCursor, Known)>);

impl Wire for Answer {}

struct Entry {
    destination: Name,
    known: Known,
    ended_at: Option<Instant>,
}

/// The copies that this node knows of. Those that are running are bounded by whoever runs them.
#[derive(Default)]
pub(crate) struct Operations(Mutex<BTreeMap<(Tenant, OperationCursor), Entry>>);

impl Operations {
    pub(crate) fn begin(&self, id: (Tenant, OperationCursor), destination: Name, token: &str) {
        let known = Known { token: token.into(), ending: None };
        self.0.lock().entry(id).or_insert(Entry { destination, known, ended_at: None });
    }

    /// With no `ending`, this node has failed to find out.
    pub(crate) fn end(&self, id: (Tenant, OperationCursor), ending: Option<Bytes>, now: Instant) {
        let mut all = self.0.lock();
        if let Some(entry) = all.get_mut(&id).filter(|it| it.ended_at.is_none()) {
            (entry.known.ending, entry.ended_at) = (ending, Some(now));
        }
        all.retain(|_, it| {
            it.ended_at.is_none_or(|at| it.known.ending.is_some() && now < at + KEPT_FOR)
        });
        let mut finished = all.iter().filter(|(key, it)| key.0 == id.0 && it.ended_at.is_some());
        if let Some(oldest) = finished.next().map(|(key, _)| *key)
            && finished.count() >= MAX_FINISHED
        {
            all.remove(&oldest);
        }
    }

    pub(crate) fn answer(&self, question: &WantedCopies, now: Instant) -> Answer {
        let all = self.0.lock();
        let from = question.tenant.map_or(Unbounded, |it| Included((it, Default::default())));
        let theirs = all.range((from, Unbounded));
        let theirs = theirs.take_while(|((it, _), _)| question.tenant.is_none_or(|own| own == *it));
        let mut wanted = Vec::from_iter(theirs.filter(|((_, place), it)| {
            Some(*place) > question.after
                && it.destination == question.destination
                && it.ended_at.is_none_or(|at| now < at + KEPT_FOR)
        }));
        wanted.sort_by_key(|((_, place), _)| *place);
        wanted.truncate(question.limit);
        Answer(wanted.into_iter().map(|((_, place), it)| (*place, it.known.clone())).collect())
    }

    /// Answers the call that has this `query` string. A key sees its tenant's copies, and an admin key all.
    pub(crate) async fn list(
        &self,
        (host, cluster): (&Host, &Cluster),
        (grant, destination): (&Grant, &Name),
        query: &str,
    ) -> Result<Reply, Error> {
        let (after, page_size) = api::parse_operations(query)?;
        let tenant = (grant.access != Access::Admin).then_some(grant.tenant);
        let question =
            WantedCopies { tenant, destination: destination.clone(), after, limit: page_size + 1 };
        let ask = async |node| {
            let asked = cluster
                .ask::<Answer, _>(cluster.way_to(node), Message::Operations(question.clone()));
            let answer = host.timeout(MAX_REPLY_TIME, asked).await.ok().and_then(Result::ok);
            answer.ok_or_else(|| unavailable("a node did not say which copies it is running"))
        };
        let view = cluster.view();
        let nodes =
            view.roster.members.iter().filter(|it| it.role == Role::Node).map(|it| it.incarnation);
        let others = Vec::from_iter(nodes.filter(|it| Some(*it) != view.me));
        let mut answers = try_join_all(others.into_iter().map(ask)).await?;
        answers.push(self.answer(&question, host.now()));
        let mut all = Vec::from_iter(answers.into_iter().flat_map(|it| it.0));
        // One node may know of an ending before another.
        all.sort_by_key(|(place, known)| (*place, known.ending.is_none()));
        all.dedup_by_key(|(place, _)| *place);
        let all = all.iter().map(|(place, it)| (*place, &*it.token, it.ending.as_deref()));
        Ok(Reply::ok(api::render_operations(&Vec::from_iter(all), page_size)))
    }
}
