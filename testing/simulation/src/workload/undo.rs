//! Going back in time: copies as of a query's commit stamp, undoing deletions, and the purges that end both.
//!
//! Each such query is recorded, and so is held against the reference. A copy must then equal what it saw.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_model::request::parse_datetime;
use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::faults::Fault;
use crate::history::Moment;
use crate::reference::{Answer, Contents, Operation, Query};
use crate::wire::{self, Call};
use crate::world::ms;

const READ: Operation = Operation::Read(Query::All);
const HARMLESS_DOUBTS: &str = "freshet_follower_doubts_total harmless";
const MAX_FROZEN: usize = 8;

/// What clients know of each namespace's past.
pub(super) type Pasts = BTreeMap<String, Past>;

#[derive(Default)]
pub(super) struct Past {
    sights: Vec<Sight>,
    /// Whether a purge has been sent.
    may_be_purged: bool,
    /// How many have had no answer, and when the last of the others had its own.
    open_purges: usize,
    purge_answered: Option<Moment>,
    /// When the last one to be acknowledged was sent.
    purged: Option<Moment>,
}

/// One query's answer.
#[derive(Clone, Debug)]
struct Sight {
    began: Moment,
    ended: Moment,
    stamp: i64,
    rows: Answer,
}

impl Past {
    fn add(&mut self, new: Sight) {
        for old in &self.sights {
            let is_in_order = old.ended > new.began || old.stamp <= new.stamp;
            assert!(is_in_order, "a commit stamp went back: {old:?}, and then {new:?}");
            let is_one_state = old.stamp != new.stamp || old.rows == new.rows;
            assert!(is_one_state, "two states have one commit stamp: {old:?} and {new:?}");
        }
        self.sights.push(new);
    }

    /// Whether the state that was seen had been replaced by the time of a purge.
    fn has_purged(&self, sight: &Sight) -> bool {
        self.sights.iter().any(|it| it.stamp > sight.stamp && Some(it.ended) < self.purged)
    }
}

impl Workload {
    /// Reads every row, and remembers that with its commit stamp.
    pub(super) async fn read_with_stamp(&self, node: usize, namespace: &str) {
        let (client, began) = (&self.client, self.client.moment());
        let harmless_doubts = || self.counters.tally().get(HARMLESS_DOUBTS).copied();
        let doubts_before = harmless_doubts();
        let reply = client.send(node, Call::of(namespace, &READ), None, CALM_PATIENCE).await;
        let Attempt::Answered((200, reply)) = reply else { return };
        let rows = wire::answer(namespace, &READ, 200, &reply).expect("the reply has rows");
        let stamp = reply["performance"]["last_included_write_at"].as_str();
        client.record(namespace, READ, began, Some(rows.clone()));
        let Some(stamp) = stamp.and_then(parse_datetime) else {
            return assert!(
                harmless_doubts() > doubts_before,
                "only a reply in doubt may lack a stamp"
            );
        };
        self.with_past(namespace, |it| {
            it.add(Sight { began, ended: client.moment(), stamp, rows })
        });
    }

    /// Branches the namespace as an earlier query saw it.
    pub(super) async fn rewind(&self, source: &str) {
        let (client, dice) = (&self.client, self.dice());
        let choose = |past: &mut Past| {
            let sight = (!past.sights.is_empty()).then(|| dice.pick(&past.sights))?;
            Some((past.has_purged(&sight), sight))
        };
        let Some((is_purged, sight)) = self.with_past(source, choose) else { return };
        if self.frozen.lock().len() >= MAX_FROZEN {
            return;
        }
        let (key, is_hold) = (client.unique(), dice.chance(0.4));
        let name = format!("rewound-{key}");
        let branch = Operation::Branch { source: source.into(), as_of: sight.stamp, is_hold };
        if client.insist(key, &name, &branch).await.0 != Answer::Yes {
            assert!(!self.must_keep(source, sight.began), "`{source}` has forgotten {sight:?}");
            return metrics::counter!("rewinds refused").increment(1);
        }
        assert!(!is_purged, "`{source}` was purged, and still has {sight:?}");
        let (found, _) = client.insist(key, &name, &READ).await;
        assert_eq!(found, sight.rows, "`{source}` as of {} is not what was seen", sight.stamp);
        let frozen = Contents { rows: found.rows().into_iter().collect(), ..Contents::default() };
        self.frozen.lock().push((name, Arc::new(frozen)));
        metrics::counter!(if is_hold { "legal holds" } else { "rewinds" }).increment(1);
    }

    /// Deletes the namespace, and soon asks for it back.
    pub(super) async fn delete_and_undo(self: &Arc<Self>, namespace: &str) {
        let (client, began) = (&self.client, self.client.moment());
        let deletion = client.perform(namespace, Operation::Delete);
        let (answer, period) = client.fleet.time_deletion(namespace, deletion).await;
        let was_deleted = answer == Answer::Yes;
        sleep(self.dice().span(ms(3_000))).await;
        if self.dice().chance(0.3) {
            return self.submit(namespace, Operation::Undelete, None).await;
        }
        match client.perform(namespace, Operation::Undelete).await {
            Answer::Yes => metrics::counter!("deletions undone").increment(1),
            Answer::Absent if was_deleted && self.must_undelete(namespace, began, period) => {
                panic!("`{namespace}` was deleted at {began:?}, and cannot be brought back")
            }
            _ => {}
        }
        self.follow_up(namespace);
    }

    pub(super) async fn purge(&self, namespace: &str) {
        let (client, began) = (&self.client, self.client.moment());
        self.with_past(namespace, |past| {
            past.may_be_purged = true;
            past.open_purges += 1;
        });
        let (node, purge) = (self.choose_node(namespace), Operation::Purge);
        // One of unknown outcome is not recorded, since undoing may always come too late.
        let attempt = client.attempt(node, namespace, &purge, None, CALM_PATIENCE).await;
        if let Attempt::Refused(_) = attempt {
            self.with_past(namespace, |past| past.open_purges -= 1);
        } else if attempt == Attempt::Answered(Answer::Yes) {
            client.record(namespace, purge, began, Some(Answer::Yes));
            self.with_past(namespace, |past| {
                past.purged = past.purged.max(Some(began));
                past.open_purges -= 1;
                past.purge_answered = Some(client.moment());
            });
        }
    }

    /// Whether the namespace is bound to have every state that it has had `since` then.
    fn must_keep(&self, namespace: &str, since: Moment) -> bool {
        self.is_within_retention(since) && !self.with_past(namespace, |past| past.may_be_purged)
    }

    /// Whether a deletion that was sent then is bound to be kept. No earlier purge is an excuse, and no clock.
    fn must_undelete(&self, namespace: &str, sent: Moment, period: Duration) -> bool {
        let are_earlier =
            |past: &mut Past| past.open_purges == 0 && past.purge_answered < Some(sent);
        let kept_until = sent.time + period;
        let is_in_time =
            self.is_within_retention(sent) || self.client.fleet.world.now() < kept_until;
        is_in_time && self.with_past(namespace, are_earlier)
    }

    fn is_within_retention(&self, since: Moment) -> bool {
        let (plan, now) = (self.plan(), self.client.fleet.world.now());
        plan.settings.retention.is_some_and(|retention| now < since.time + retention)
            && !plan.faults.iter().any(|fault| matches!(fault, Fault::WallClockJump))
    }

    fn with_past<T>(&self, namespace: &str, look: impl FnOnce(&mut Past) -> T) -> T {
        look(self.pasts.lock().entry(namespace.into()).or_default())
    }
}
