//! The feed: what an owner tells its followers, so that they need not read the bucket.
//!
//! An entry is fed when it is *sent* to the bucket, so that the PUT hides the transfer, and a segment
//! when it is built. Neither counts until the owner says that it has applied it.
//!
//! Followers pull, each at its own pace, from one bounded queue. The owner only ever adds to that
//! queue, so it never waits for a follower. One that misses an item reads it from the bucket.
//!
//! A link carries a busy namespace's entries only a few times over. So a large entry goes to the first two
//! followers that pull it, and the others are told which follower to fetch it from, two to each. Every entry
//! thus gets a tree of its own, which has the quickest followers at its root and lacks those that have stopped.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::Incarnation;
use freshet_format::packed;
use freshet_host::Instant;
use freshet_model::{Error, Schema};
use freshet_search::SegmentInfo;
use freshet_storage::head::{Generation, Head};
use freshet_storage::position::{Epoch, Position};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::replica::Replica;
use crate::state::{State, schema_backlog_bytes};

/// A pull that finds no news is answered after this long, so that each side knows the other is there.
pub(crate) const MAX_PULL_WAIT: Duration = Duration::from_millis(500);
/// Long enough to send a full feed.
pub(crate) const PULL_LIMIT: Duration = MAX_PULL_WAIT.saturating_mul(6);
/// A follower that has not pulled for this long is forgotten, and nothing more is kept for it.
const MAX_ABSENCE: Duration = Duration::from_secs(2);
/// What is kept for the slowest follower. The newest item is kept whatever its size.
pub(crate) const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_QUEUED_ITEMS: usize = 1024;
/// How many times the owner, and then each follower, sends a large entry.
const FAN_OUT: usize = 2;
/// A smaller entry is not worth a call of its own.
pub(crate) const MIN_RELAYED_BYTES: usize = 64 << 10;

/// How far an owner has applied the log. Later values are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Applied {
    /// A deletion or a copy changes this, and leaves `end` where it was.
    pub(crate) generation: Generation,
    /// The first slot that is not applied.
    pub(crate) end: Position,
}

impl Applied {
    pub(crate) fn of(state: &State) -> Self {
        Self { generation: state.generation, end: state.end }
    }

    /// Whether a state that has come this far has all that one at `other` has.
    pub(crate) fn includes(self, other: Self) -> bool {
        self.generation == other.generation && self.end >= other.end
    }

    pub(crate) fn shown_by(head: &Head) -> Self {
        Self { generation: head.generation, end: head.confirmed_end() }
    }
}

/// An owner's answer to a follower's question.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    pub(crate) applied: Applied,
    /// See [`Feed::handed_over_at`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) handed_over_at: Option<Position>,
}

/// An owner's answers to a joint question, in the order asked. They are packed, since most queries on
/// followers cause one.
#[derive(Serialize, Deserialize)]
pub struct Confirmations(#[serde(with = "packed")] Vec<Option<(Applied, Option<Position>)>>);

impl FromIterator<Option<Confirmation>> for Confirmations {
    fn from_iter<I: IntoIterator<Item = Option<Confirmation>>>(answers: I) -> Self {
        let pack = |it: Confirmation| (it.applied, it.handed_over_at);
        Self(answers.into_iter().map(|answer| answer.map(pack)).collect())
    }
}

impl From<Confirmations> for Vec<Option<Confirmation>> {
    fn from(Confirmations(answers): Confirmations) -> Self {
        let unpack = |(applied, handed_over_at)| Confirmation { applied, handed_over_at };
        answers.into_iter().map(|answer| answer.map(unpack)).collect()
    }
}

/// A follower's request for news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub(crate) follower: Incarnation,
    /// From the last news that it had.
    pub(crate) cursor: Option<Cursor>,
    /// Whether it can fetch entries from other followers, and pass them on. An older build cannot.
    #[serde(default)]
    pub(crate) relays: bool,
}

/// What a follower has been told by one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Its epoch says which owner this is from.
    pub applied: Applied,
    revision: u64,
    next_item: u64,
}

/// What has happened since a follower's last pull.
#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    pub(crate) cursor: Cursor,
    /// The last head that the owner has applied, if the follower has not had it.
    pub(crate) head: Option<Arc<Head>>,
    pub(crate) items: Vec<Item>,
    /// How many followers download a new segment before this one does.
    #[serde(default)]
    pub(crate) turn: u32,
    /// Whether other followers may come to this one for the large entries among `items`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_relay: bool,
    /// See [`Feed::handed_over_at`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) handed_over_at: Option<Position>,
}

/// Something that a follower will probably need soon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    /// An entry as it is stored, and the schema after it.
    Entry { position: Position, schema: Arc<Schema>, body: Bytes },
    /// An entry of so many bytes, to be fetched from another follower.
    Relayed { position: Position, schema: Arc<Schema>, bytes: usize, from: Incarnation },
    /// A segment that a head is about to name.
    Segment(Box<SegmentInfo>),
}

impl Item {
    fn bytes(&self) -> usize {
        match self {
            // The queue shares one schema among its entries, but the news has a copy for each.
            Self::Entry { schema, body, .. } => body.len() + schema_backlog_bytes(schema) as usize,
            Self::Relayed { .. } | Self::Segment(_) => 0,
        }
    }
}

struct Queued {
    item: Item,
    /// The followers that have been told of it and can pass it on, in that order.
    relays: Vec<Incarnation>,
}

impl Queued {
    /// The item as `follower` is to get it. That is only ever sent to one that was told before it,
    /// even if it pulls again, so no two wait for each other.
    fn relay_to(&mut self, follower: Incarnation) -> Item {
        let Item::Entry { position, schema, body } = &self.item else { return self.item.clone() };
        if body.len() < MIN_RELAYED_BYTES {
            return self.item.clone();
        }
        let place = self.relays.iter().position(|it| *it == follower).unwrap_or_else(|| {
            self.relays.push(follower);
            self.relays.len() - 1
        });
        let Some(parent) = (place / FAN_OUT).checked_sub(1) else { return self.item.clone() };
        let (position, schema, from) = (*position, schema.clone(), self.relays[parent]);
        Item::Relayed { position, schema, bytes: body.len(), from }
    }
}

/// One tenure's feed.
pub(crate) struct Feed {
    /// Where the last owner's log ended, if it handed the namespace over. With this a follower
    /// enters our epoch without reading the bucket.
    pub handed_over_at: Option<Position>,
    replica: Arc<Replica>,
    queue: Mutex<Queue>,
    changed: watch::Sender<()>,
}

struct Queue {
    epoch: Epoch,
    head: Arc<Head>,
    items: VecDeque<Queued>,
    /// The number of the oldest of `items`.
    first_item: u64,
    bytes: usize,
    /// No larger than the cluster.
    followers: BTreeMap<Incarnation, Subscriber>,
}

struct Subscriber {
    heard_at: Instant,
    next_item: u64,
}

impl Feed {
    pub fn new(replica: Arc<Replica>, head: &Head, handed_over_at: Option<Position>) -> Self {
        Self {
            handed_over_at,
            replica,
            queue: Mutex::new(Queue::new(head)),
            changed: watch::Sender::new(()),
        }
    }

    /// Feeds an entry that is on its way to the bucket.
    pub fn send_entry(&self, position: Position, schema: &Arc<Schema>, body: &Bytes) {
        self.push(Item::Entry { position, schema: schema.clone(), body: body.clone() });
    }

    /// Tells of a new segment, so that followers can fetch it while the owner does.
    pub fn announce(&self, segment: &SegmentInfo) {
        self.push(Item::Segment(Box::new(segment.clone())));
    }

    /// Tells of a head that is saved and applied.
    pub fn publish(&self, head: &Head) {
        self.queue.lock().head = Arc::new(head.clone());
        self.changed.send_replace(());
    }

    /// Keeps items for `follower` as if it had just pulled.
    pub fn expect(&self, follower: Incarnation) {
        self.queue.lock().subscribe(&Pull { follower, cursor: None, relays: false }, self.now());
    }

    pub async fn pull(&self, pull: Pull) -> Result<News, Error> {
        let (mut updates, mut changed) = (self.replica.watch(), self.changed.subscribe());
        let deadline = self.now() + MAX_PULL_WAIT;
        self.queue.lock().subscribe(&pull, self.now());
        loop {
            // Read first, so that every entry that it counts has been queued.
            let applied = self.replica.read(Applied::of)?;
            let news = self.queue.lock().news(&pull, applied);
            let news = News { handed_over_at: self.handed_over_at, ..news };
            if Some(news.cursor) != pull.cursor {
                return Ok(news);
            }
            tokio::select! {
                biased;
                _ = updates.changed() => {}
                _ = changed.changed() => {}
                () = self.replica.context().host.sleep_until(deadline) => return Ok(news),
            }
        }
    }

    fn push(&self, item: Item) {
        self.queue.lock().push(item, self.now());
        self.changed.send_replace(());
    }

    fn now(&self) -> Instant {
        self.replica.context().host.now()
    }
}

impl Queue {
    fn new(head: &Head) -> Self {
        let (items, first_item, bytes, followers) = Default::default();
        let (epoch, head) = (head.epoch, Arc::new(head.clone()));
        Self { epoch, head, items, first_item, bytes, followers }
    }

    fn push(&mut self, item: Item, now: Instant) {
        self.bytes += item.bytes();
        self.items.push_back(Queued { item, relays: Vec::new() });
        self.trim(now);
    }

    fn subscribe(&mut self, pull: &Pull, now: Instant) {
        let next_item = self.own(pull.cursor).map_or(self.first_item, |cursor| cursor.next_item);
        let subscriber = Subscriber { heard_at: now, next_item };
        self.followers.insert(pull.follower, subscriber);
        self.trim(now);
    }

    /// Drops what every follower has had, and what is beyond the bounds.
    fn trim(&mut self, now: Instant) {
        self.followers.retain(|_, follower| now - follower.heard_at < MAX_ABSENCE);
        let wanted = self.followers.values().map(|it| it.next_item).min().unwrap_or(u64::MAX);
        while (self.first_item < wanted || self.is_overfull())
            && let Some(Queued { item, .. }) = self.items.pop_front()
        {
            self.bytes -= item.bytes();
            self.first_item += 1;
        }
    }

    fn is_overfull(&self) -> bool {
        self.items.len() > MAX_QUEUED_ITEMS || self.items.len() > 1 && self.bytes > MAX_QUEUED_BYTES
    }

    /// A cursor from an earlier owner says nothing about this queue.
    fn own(&self, cursor: Option<Cursor>) -> Option<Cursor> {
        cursor.filter(|cursor| cursor.applied.end.epoch == self.epoch)
    }

    fn news(&mut self, pull: &Pull, applied: Applied) -> News {
        let (cursor, revision) = (self.own(pull.cursor), self.head.revision);
        let seen = cursor.map_or(0, |cursor| cursor.next_item.saturating_sub(self.first_item));
        let next_item = self.first_item + self.items.len() as u64;
        let is_relay = pull.relays && self.followers.len() > FAN_OUT;
        let tell =
            |it: &mut Queued| if is_relay { it.relay_to(pull.follower) } else { it.item.clone() };
        News {
            head: cursor.is_none_or(|it| it.revision != revision).then(|| self.head.clone()),
            items: self.items.iter_mut().skip(seen as usize).map(tell).collect(),
            cursor: Cursor { applied, revision, next_item },
            turn: self.followers.range(..pull.follower).count() as u32,
            is_relay,
            handed_over_at: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_cluster::RosterVersion;
    use freshet_model::{Attribute, ScalarType, ValueType};

    use super::*;

    const OWNER: u64 = 0;
    const OLDER_BUILD: u64 = 99;

    fn entry(bytes: usize) -> Item {
        let schema = Arc::new(Schema::new(ScalarType::Uint, Default::default(), vec![]));
        Item::Entry { position: Epoch(0).start(), schema, body: vec![0; bytes].into() }
    }

    fn pull(queue: &mut Queue, token: u64, cursor: Option<Cursor>) -> News {
        let follower = Incarnation { admitted: RosterVersion(1), token };
        let pull = Pull { follower, cursor, relays: token != OLDER_BUILD };
        queue.subscribe(&pull, Instant::default());
        queue.news(&pull, Applied { generation: Generation(0), end: Epoch(0).start() })
    }

    /// Whom each of the followers is to get an entry of `bytes` from, if they pull it in that order.
    fn sources<const N: usize>(bytes: usize, order: [u64; N]) -> [u64; N] {
        let queue = &mut Queue::new(&Head::unwritten());
        order.iter().for_each(|token| drop(pull(queue, *token, None)));
        queue.push(entry(bytes), Instant::default());
        order.map(|token| match &pull(queue, token, None).items[..] {
            [Item::Entry { .. }] => OWNER,
            [Item::Relayed { from, .. }] => from.token,
            items => panic!("{items:?}"),
        })
    }

    #[test]
    fn nobody_sends_a_large_entry_more_than_twice_and_the_first_to_pull_pass_it_on() {
        let sources = sources(MIN_RELAYED_BYTES, [7, 3, 1, 2, 4, 5, 6]);
        assert_eq!(sources, [OWNER, OWNER, 7, 7, 3, 3, 1]);
    }

    #[test]
    fn a_follower_that_pulls_again_is_not_sent_to_those_that_wait_for_it() {
        assert_eq!(sources(MIN_RELAYED_BYTES, [1, 2, 3, 4, 1, 3]), [OWNER, OWNER, 1, 1, OWNER, 1]);
    }

    #[test]
    fn small_entries_and_older_builds_are_left_out_of_relaying() {
        assert_eq!(sources(MIN_RELAYED_BYTES - 1, [1, 2, 3, 4]), [OWNER; 4]);
        let sources = sources(MIN_RELAYED_BYTES, [OLDER_BUILD, 1, 2, 3, OLDER_BUILD]);
        assert_eq!(sources, [OWNER, OWNER, OWNER, 1, OWNER]);
    }

    #[test]
    fn news_of_tiny_entries_is_bounded_though_each_carries_a_wide_schema() {
        let (queue, now) = (&mut Queue::new(&Head::unwritten()), Instant::default());
        let cursor = pull(queue, 1, None).cursor;
        let text = ValueType { element: ScalarType::String, array: false };
        let attribute = |number| Attribute::new(format!("{number:0128}"), text);
        let attributes = Vec::from_iter((0..1000).map(attribute));
        let schema = Arc::new(Schema::new(ScalarType::Uint, vec![], attributes));
        for _ in 0..MAX_QUEUED_ITEMS {
            let (position, schema) = (Epoch(0).start(), schema.clone());
            queue.push(Item::Entry { position, schema, body: Bytes::new() }, now);
        }
        let name_bytes = pull(queue, 1, Some(cursor)).items.len() * 1000 * 128;
        assert!((1..=MAX_QUEUED_BYTES).contains(&name_bytes), "{name_bytes}");
    }

    #[test]
    fn a_follower_that_stops_pulling_costs_bounded_memory_and_then_none() {
        let (queue, now) = (&mut Queue::new(&Head::unwritten()), Instant::default());
        pull(queue, 1, None);
        let mut cursor = pull(queue, 2, None).cursor;
        for _ in 0..40 {
            queue.push(entry(1 << 20), now);
            let news = pull(queue, 2, Some(cursor));
            assert!(news.items.len() == 1 && news.head.is_none());
            cursor = news.cursor;
        }
        assert_eq!(queue.bytes, MAX_QUEUED_BYTES);
        queue.push(entry(1), now + MAX_ABSENCE);
        assert!(queue.items.is_empty() && queue.followers.is_empty());
    }
}
