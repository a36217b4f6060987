//! Reading the owner's feed.
//!
//! Only an answer to a question is given with the owner's proof, so only that shows freshness.
//! The feed merely lets the follower be caught up by the time the answer comes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_cluster::Incarnation;
use freshet_host::{Backoff, Lane, Task};
use freshet_model::{Error, Name, Schema};
use freshet_search::Chunk;
use freshet_storage::errors::unavailable;
use freshet_storage::log::Record;
use freshet_storage::position::Position;
use futures::future::{BoxFuture, join_all};

use super::knowledge::Knowledge;
use crate::feed::{
    Confirmation, Cursor, Item, MAX_QUEUED_BYTES, MIN_RELAYED_BYTES, News, PULL_LIMIT, Pull,
};
use crate::replica::Committed;
use crate::state::{State, TailEntry};

/// While there is no owner to listen to, the head is read this often.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

/// How a follower reaches its owner, and the other followers.
pub trait Upstream: Send + Sync + 'static {
    /// Has the owner [confirm](crate::Owner::confirm), and says who that was. `guess` may be wrong,
    /// and if the namespace has no owner this finds it one.
    fn ask<'a>(
        &'a self,
        name: &'a Name,
        guess: Option<Incarnation>,
    ) -> BoxFuture<'a, Result<(Incarnation, Confirmation), Error>>;

    /// Has `owner` confirm each of `names` that it can without delay.
    fn ask_jointly(
        &self,
        owner: Incarnation,
        names: Vec<Name>,
    ) -> BoxFuture<'_, Result<Vec<Option<Confirmation>>, Error>>;

    /// Has `owner` answer a [pull](crate::Owner::pull).
    fn pull<'a>(
        &'a self,
        name: &'a Name,
        owner: Incarnation,
        pull: Pull,
    ) -> BoxFuture<'a, Result<News, Error>>;

    /// Has the follower on `relay` [pass on](crate::Follower::pass_on) an entry.
    fn fetch<'a>(
        &'a self,
        name: &'a Name,
        relay: Incarnation,
        position: Position,
    ) -> BoxFuture<'a, Result<Bytes, Error>>;
}

/// The latest fetches from relays, each with its bytes. No pull waits for them, so a relay that hangs
/// holds up only its own entries.
#[derive(Default)]
struct Fetches(VecDeque<(usize, Task<()>)>);

impl Fetches {
    /// Beyond a full feed, the oldest are left to the bucket if they have not ended.
    fn add(&mut self, bytes: usize, fetch: Task<()>) {
        self.0.push_back((bytes, fetch));
        let mut bytes: usize = self.0.iter().map(|it| it.0).sum();
        while self.0.len() > 1 && bytes > MAX_QUEUED_BYTES {
            bytes -= self.0.pop_front().map_or(0, |oldest| oldest.0);
        }
    }
}

/// Reads the feed of one owner after another. In between, it looks for the next in the head.
pub(super) async fn read_feed(knowledge: Arc<Knowledge>, upstream: Arc<dyn Upstream>) {
    let host = &knowledge.replica.context().host;
    let (mut owners, mut cursor, mut backoff) = (knowledge.owner.subscribe(), None, BACKOFF);
    let mut fetches = Fetches::default();
    loop {
        knowledge.relay.expire(host.now());
        knowledge.replica.drop_abandoned_searches();
        knowledge.expire_announced();
        let owner = owners.borrow_and_update().1;
        let listen = async {
            match pull(&knowledge, &*upstream, owner, cursor).await {
                Ok(news) => return Some(news),
                Err(_) => knowledge.suspect_head(),
            }
            if owner.is_some() {
                *knowledge.last_missed_owner.lock() = host.now();
            }
            host.sleep(host.jitter(backoff.next_pause())).await;
            None
        };
        let news = tokio::select! {
            biased;
            news = listen => news,
            _ = owners.wait_for(|(_, now)| *now != owner) => None,
        };
        if let Some(news) = news {
            (cursor, backoff) = (Some(news.cursor), BACKOFF);
            take_in(&knowledge, &upstream, &mut fetches, news).await;
        }
    }
}

async fn pull(
    knowledge: &Knowledge,
    upstream: &dyn Upstream,
    owner: Option<Incarnation>,
    cursor: Option<Cursor>,
) -> Result<News, Error> {
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let ends = context.cluster.view().me.zip(owner);
    let (follower, owner) = ends.ok_or_else(|| unavailable("there is nobody to listen to"))?;
    let pull = Pull { follower, cursor, relays: true };
    let news = context.host.timeout(PULL_LIMIT, upstream.pull(name, owner, pull)).await;
    news.unwrap_or_else(|_| Err(unavailable("the owner did not answer")))
}

async fn take_in(
    knowledge: &Arc<Knowledge>,
    upstream: &Arc<dyn Upstream>,
    fetches: &mut Fetches,
    news: News,
) {
    let host = &knowledge.replica.context().host;
    let News { cursor, head, items, turn, is_relay, handed_over_at } = news;
    knowledge.hear_of_handover(handed_over_at);
    let mut entries = Vec::new();
    for item in items {
        match item {
            Item::Entry { position, schema, body } => {
                metrics::counter!("freshet_follower_fed_bytes_total").increment(body.len() as u64);
                if is_relay && body.len() >= MIN_RELAYED_BYTES {
                    knowledge.relay.keep(position, body.clone(), host.now());
                }
                entries.push(prepare(knowledge, position, schema, body));
            }
            Item::Relayed { position, schema, bytes, from } => {
                let fetch = fetch(knowledge.clone(), upstream.clone(), from, position, schema);
                fetches.add(bytes, host.spawn(fetch));
            }
            Item::Segment(info) => knowledge.fetch_announced(*info, turn),
        }
    }
    // The entries go first, or the position would send the replica to the bucket for them.
    join_all(entries).await.into_iter().flatten().for_each(|entry| knowledge.keep_entry(entry));
    if let Some(head) = head {
        knowledge.hear_head(head);
    }
    knowledge.hear_applied(cursor.applied);
}

/// Fetches an entry from `relay`, unless the replica passes its slot first.
async fn fetch(
    knowledge: Arc<Knowledge>,
    upstream: Arc<dyn Upstream>,
    relay: Incarnation,
    position: Position,
    schema: Arc<Schema>,
) {
    let (replica, host) = (&knowledge.replica, &knowledge.replica.context().host);
    let has_passed = |_: &()| replica.read(State::end).is_ok_and(|end| end > position);
    let fetched = tokio::select! {
        biased;
        _ = async { replica.watch().wait_for(has_passed).await.is_ok() } => return,
        fetched = host.timeout(PULL_LIMIT, upstream.fetch(replica.name(), relay, position)) => fetched,
    };
    let Ok(Ok(body)) = fetched else { return };
    metrics::counter!("freshet_follower_fed_bytes_total").increment(body.len() as u64);
    knowledge.relay.keep(position, body.clone(), host.now());
    if let Some(entry) = prepare(&knowledge, position, schema, body).await {
        knowledge.keep_entry(entry);
    }
}

/// Prepares an entry for scanning while its PUT is in flight. One that cannot be read is left out,
/// and is read from the bucket if it turns out to count.
async fn prepare(
    knowledge: &Knowledge,
    position: Position,
    schema: Arc<Schema>,
    body: Bytes,
) -> Option<Committed> {
    let host = &knowledge.replica.context().host;
    let now = host.now();
    let prepare = move || {
        let Record::Entry(entry) = Record::decode(&body, position).ok()? else { return None };
        let (written_at, tail_entry) = (entry.written_at, TailEntry::of(&entry, now));
        let chunk = Chunk::new(&schema, entry.changes).ok()?;
        Some(Committed { entry: tail_entry, schema, chunk, written_at })
    };
    host.compute(Lane::Write, prepare).await
}
