//! What a follower has heard, and its replica has yet to follow.
//!
//! News comes from the feed, from answers to questions and from the bucket, late and in any order.
//! All of it is true for ever, so it is simply merged: the newest head, and the furthest position
//! that any owner has applied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use freshet_cluster::Incarnation;
use freshet_format::ObjectId;
use freshet_host::{Instant, Task};
use freshet_model::Error;
use freshet_search::{Segment, SegmentInfo};
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use freshet_storage::head::mirroring::RecordedEnds;
use freshet_storage::lineage::current_head::read_current_head;
use freshet_storage::log::{Entry, Onward, Peeked, Record, Room, peek_onward, read_record_within};
use freshet_storage::position::{Epoch, Position};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Notify, watch};

use super::relay::Relay;
use crate::feed::{Applied, Confirmation};
use crate::replica::{Committed, Replica};
use crate::settings::audit_interval;
use crate::state::schema_backlog_bytes;
use crate::warming::load_announced;

/// Entries that wait to be confirmed. Beyond either bound the oldest are left to the bucket.
const MAX_WAITING_BYTES: u64 = 64 << 20;
const MAX_WAITING_ENTRIES: usize = 1024;
/// Segments that are being fetched before a head names them. Some never get published.
const MAX_ANNOUNCED_SEGMENTS: usize = 16;

/// A segment that the owner has built. Holding this keeps it in the caches.
struct Announced {
    object: ObjectId,
    heard_at: Instant,
    fetching: Task<Result<Arc<Segment>, Error>>,
}

/// What a follower's tasks share.
pub(super) struct Knowledge {
    pub replica: Arc<Replica>,
    /// Held while the replica's next state is derived from its current one.
    pub changing: AsyncMutex<()>,
    pub heard: watch::Sender<Heard>,
    /// Who to ask, and the epoch that we know this for.
    pub owner: watch::Sender<(Epoch, Option<Incarnation>)>,
    /// Asks for the head to be read from the bucket.
    pub head_is_suspect: Notify,
    /// Entries that may or may not count. A slot only ever holds one entry, so once an owner has
    /// applied that slot, this is the entry that it applied.
    pub waiting: watch::Sender<BTreeMap<Position, Committed>>,
    pub relay: Relay,
    announced: Mutex<VecDeque<Announced>>,
    is_ready: AtomicBool,
    pub last_missed_owner: Mutex<Instant>,
}

#[derive(Clone, Default)]
pub(super) struct Heard {
    pub head: Option<Arc<Head>>,
    pub applied: Option<Applied>,
    /// The end of the latest log whose owner handed the namespace over.
    handed_over_at: Option<Position>,
}

impl Knowledge {
    pub fn new(replica: Replica, owner: Incarnation) -> Self {
        Self {
            last_missed_owner: Mutex::default(),
            replica: Arc::new(replica),
            changing: AsyncMutex::new(()),
            heard: watch::Sender::default(),
            owner: watch::Sender::new((Epoch(0), Some(owner))),
            head_is_suspect: Notify::new(),
            waiting: watch::Sender::default(),
            relay: Relay::default(),
            announced: Mutex::default(),
            is_ready: AtomicBool::new(false),
        }
    }

    pub fn owner(&self) -> Option<Incarnation> {
        self.owner.borrow().1
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub fn note_caught_up(&self) {
        self.is_ready.store(true, Ordering::Relaxed);
    }

    pub fn suspect_head(&self) {
        self.head_is_suspect.notify_one();
    }

    /// Notes that `node` owns the namespace in `epoch`, or with `None` has released it.
    pub fn hear_of_owner(&self, epoch: Epoch, node: Option<Incarnation>) {
        self.owner.send_if_modified(|known| {
            let is_news =
                epoch > known.0 || epoch == known.0 && node.is_none() && known.1.is_some();
            if is_news {
                *known = (epoch, node);
            }
            is_news
        });
    }

    /// Takes in what `owner` has answered to a question, and gives its position.
    pub fn hear_answer(&self, owner: Incarnation, answer: Confirmation) -> Applied {
        self.hear_of_handover(answer.handed_over_at);
        self.hear_of_owner(answer.applied.end.epoch, Some(owner));
        self.hear_applied(answer.applied);
        answer.applied
    }

    pub fn hear_applied(&self, applied: Applied) {
        self.heard.send_if_modified(|heard| {
            let is_news = Some(applied) > heard.applied;
            heard.applied = heard.applied.max(Some(applied));
            is_news
        });
    }

    /// Call it before hearing of a position in the next epoch, or that is reached by the bucket.
    pub fn hear_of_handover(&self, end_of_log: Option<Position>) {
        self.heard.send_if_modified(|heard| {
            heard.handed_over_at = heard.handed_over_at.max(end_of_log);
            false
        });
    }

    /// Where the log of `from`'s epoch ends, if a handover leads from there straight to `to`'s.
    pub fn handover_between(&self, from: Position, to: Position) -> Option<Position> {
        let end = self.heard.borrow().handed_over_at?;
        (end.epoch == from.epoch && end.epoch.next() == to.epoch).then_some(end)
    }

    /// Notes a head that was saved.
    pub fn hear_head(&self, head: Arc<Head>) {
        self.hear_of_owner(head.epoch, head.owner);
        self.hear_applied(Applied::shown_by(&head));
        self.heard.send_if_modified(|heard| {
            let is_news = heard.head.as_ref().is_none_or(|known| known.revision < head.revision);
            if is_news {
                heard.head = Some(head);
            }
            is_news
        });
    }

    /// The head as the bucket holds it at some moment during the call.
    pub async fn read_head(&self) -> Result<Arc<Head>, Error> {
        let saved = read_current_head(&self.replica.context().bucket, self.replica.name()).await?;
        // Whatever has had an owner has a head. Only a claim can find out whether it has been lost.
        let head = Arc::new(saved.ok_or_else(|| unavailable("the namespace has no head"))?.head);
        self.hear_head(head.clone());
        Ok(head)
    }

    /// Those of the newest head that has been heard of.
    pub fn recorded_ends(&self) -> RecordedEnds {
        self.heard.borrow().head.as_ref().map(|head| head.recorded_ends()).unwrap_or_default()
    }

    /// See [`peek_onward`].
    pub async fn peek(
        &self,
        from: Position,
        expected: usize,
        lookahead: Option<Epoch>,
    ) -> Result<Onward<Peeked>, Error> {
        let (bucket, ends) = (&self.replica.context().bucket, self.recorded_ends());
        peek_onward(bucket, self.replica.name(), (from, &ends), expected, lookahead).await
    }

    /// Reads a slot for a probe. No owner has announced its size, so the node may have no room for it.
    pub async fn download(&self, position: Position) -> Result<Option<Record>, Error> {
        let (context, name) = (self.replica.context(), self.replica.name());
        let room = Room::new(&context.host, &context.memory);
        read_record_within(&context.host, &context.bucket, name, position, &room).await
    }

    /// Fails if an entry that was read from the bucket belongs to another history than the head.
    pub async fn check_claim(&self, entry: &Entry) -> Result<(), Error> {
        let known = self.heard.borrow().head.clone();
        let head = match known.filter(|head| head.epoch >= entry.position.epoch) {
            Some(head) => head,
            None => Box::pin(self.read_head()).await?,
        };
        entry.check_claim(self.replica.name(), &head.claims, &head.old_entries)
    }

    /// Keeps an entry until it is confirmed, or the replica has passed its slot.
    pub fn keep_entry(&self, committed: Committed) {
        self.waiting.send_modify(|waiting| {
            waiting.insert(committed.entry.position, committed);
            // Each entry that was fed has a copy of the schema to itself.
            let size = |it: &Committed| it.entry.backlog_bytes + schema_backlog_bytes(&it.schema);
            let mut bytes: u64 = waiting.values().map(size).sum();
            while waiting.len() > MAX_WAITING_ENTRIES
                || waiting.len() > 1 && bytes > MAX_WAITING_BYTES
            {
                bytes -= waiting.pop_first().map_or(0, |(_, oldest)| size(&oldest));
            }
        });
    }

    pub fn drop_entries_before(&self, end: Position) {
        self.waiting.send_if_modified(|waiting| {
            *waiting = waiting.split_off(&end);
            false
        });
    }

    /// Starts fetching a segment, after `turn` other followers. It is searched only once a head names it.
    pub fn fetch_announced(&self, info: SegmentInfo, turn: u32) {
        let (replica, object) = (self.replica.clone(), info.object);
        let fetch =
            async move { load_announced(replica.context(), replica.name(), info, turn).await };
        let host = &self.replica.context().host;
        let fetching = host.spawn(fetch);
        let mut announced = self.announced.lock();
        if announced.len() >= MAX_ANNOUNCED_SEGMENTS {
            announced.pop_front();
        }
        announced.push_back(Announced { object, heard_at: host.now(), fetching });
    }

    /// Lets go of the segments that no head has named in time. Call it now and then.
    ///
    /// Such a segment may never have been published, or only by a head that we skipped. It would keep
    /// deleted rows on the cache disk. If a head names it after all, it is fetched again.
    pub fn expire_announced(&self) {
        let context = self.replica.context();
        let (now, limit) = (context.host.now(), audit_interval(&context.settings));
        self.announced.lock().retain(|it| now - it.heard_at < limit);
    }

    /// The announced segments that `head` names, once they are fetched. While they are held, opening
    /// them again reads nothing. The others are dropped if they were built for an earlier owner, or
    /// before the namespace was deleted or replaced.
    pub async fn take_announced(&self, head: &Head) -> Vec<Arc<Segment>> {
        let is_named = |object| head.segments().iter().any(|info| info.object == object);
        let is_replaced = self.replica.read(|state| state.generation < head.generation) == Ok(true);
        let named: VecDeque<_> = {
            let mut announced = self.announced.lock();
            let (named, mut others): (_, VecDeque<_>) =
                announced.drain(..).partition(|it| is_named(it.object));
            others.retain(|it| Epoch::of(it.object) >= head.epoch && !is_replaced);
            *announced = others;
            named
        };
        let fetched = futures::future::join_all(named.into_iter().map(|it| it.fetching));
        fetched.await.into_iter().flatten().collect()
    }
}
