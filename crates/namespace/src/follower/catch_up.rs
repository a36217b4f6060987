//! Bringing a follower's replica in line with what it has heard.
//!
//! One task appends the entries that are confirmed. Another follows heads, which may mean fetching
//! segments for seconds, while the first carries on. Every state that they install is one that an
//! owner has applied, and none is older than the last.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Backoff, Lane};
use freshet_model::{Error, Schema};
use freshet_search::{Chunk, Purpose, Segment};
use freshet_storage::errors::{damaged, unavailable};
use freshet_storage::head::Head;
use freshet_storage::log::{Entry, read_entries, read_onward};
use freshet_storage::paths::Part;
use freshet_storage::position::{Position, Slot};
use futures::future::try_join_all;

use super::knowledge::{Heard, Knowledge};
use crate::feed::Applied;
use crate::replica::Committed;
use crate::state::{Documents, Live, State, TailEntry, check_key};
use crate::warming::prefetch;

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(2));
/// An answer to a question can overtake the feed. This is how long the feed gets before the bucket
/// is read as well.
const MAX_FEED_LAG: Duration = Duration::from_millis(20);
/// A follower that is further behind than this waits for a head to cover the entries.
const MAX_ENTRIES_AT_ONCE: usize = 1 << 16;

/// Appends entries as they are confirmed.
pub(super) async fn follow_log(knowledge: Arc<Knowledge>) {
    let (replica, host) = (&knowledge.replica, &knowledge.replica.context().host);
    let (mut heard, mut updates) = (knowledge.heard.subscribe(), replica.watch());
    let mut backoff = BACKOFF;
    loop {
        updates.mark_unchanged();
        let target = heard.borrow_and_update().clone();
        if let Err(error) = follow_log_once(&knowledge, target).await {
            tracing::debug!(namespace = %replica.name(), %error, "a follower cannot catch up");
            knowledge.suspect_head();
            let _ = host.timeout(host.jitter(backoff.next_pause()), updates.changed()).await;
            continue;
        }
        backoff = BACKOFF;
        tokio::select! {
            biased;
            _ = heard.changed() => {}
            _ = updates.changed() => {}
        }
    }
}

async fn follow_log_once(knowledge: &Knowledge, heard: Heard) -> Result<(), Error> {
    let replica = &knowledge.replica;
    let (Some(head), Some(target)) = (heard.head, heard.applied) else { return Ok(()) };
    let look = |state: &State| {
        let folded = state.tail.iter().take_while(|entry| entry.position < head.position);
        (Applied::of(state), folded.map(|entry| entry.backlog_bytes).sum::<u64>())
    };
    let Ok((ours, folded_bytes)) = replica.read(look) else { return Ok(()) };
    // The other task has to move first: to replace the state, or to keep the tail bounded.
    if head.generation > ours.generation
        || folded_bytes > replica.context().settings.backlog_limit_bytes
    {
        return Ok(());
    }
    append_up_to(knowledge, target).await?;
    // The head that records a creation is about to begin another generation, for which we must load again.
    if !(head.is_new() && replica.documents()?.snapshot().is_some()) {
        knowledge.note_caught_up();
    }
    Ok(())
}

async fn append_up_to(knowledge: &Knowledge, target: Applied) -> Result<(), Error> {
    let replica = &knowledge.replica;
    let (ours, documents) = replica.read(|state| (Applied::of(state), state.documents.clone()))?;
    if ours >= target {
        return Ok(());
    }
    if ours.generation != target.generation {
        return Err(unavailable("the namespace has been created, replaced or deleted"));
    }
    let schema = documents.snapshot().map(|snapshot| snapshot.schema().clone());
    drop(documents);
    let mut entries = fetch_entries(knowledge, ours, target.end, schema).await?;

    let _changing = knowledge.changing.lock().await;
    let (now, documents) = replica.read(|state| (Applied::of(state), state.documents.clone()))?;
    if now >= target {
        return Ok(());
    }
    entries.retain(|committed| committed.entry.position >= now.end);
    let documents = with_entries(knowledge, documents, &entries).await?;
    replica.change(|state| {
        state.tail.extend(entries.into_iter().map(|committed| committed.entry));
        (state.documents, state.end) = (documents, target.end);
    })?;
    knowledge.drop_entries_before(target.end);
    Ok(())
}

async fn with_entries(
    knowledge: &Knowledge,
    documents: Documents,
    entries: &[Committed],
) -> Result<Documents, Error> {
    let Some(Committed { schema, written_at, .. }) = entries.last() else { return Ok(documents) };
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let chunks = entries.iter().map(|committed| committed.chunk.clone()).collect();
    let before = documents.existing()?.cloned();
    let stamps = entries[0].written_at..=*written_at;
    let live = Live::append(context, name, before, schema.clone(), chunks, stamps).await?;
    Ok(Documents::Live(live))
}

/// The entries from `from` up to `end`, which an owner has applied. `schema` is that before them.
async fn fetch_entries(
    knowledge: &Knowledge,
    from: Applied,
    end: Position,
    schema: Option<Arc<Schema>>,
) -> Result<Vec<Committed>, Error> {
    let context = knowledge.replica.context();
    let first = from.end.max(end.epoch.start());
    // After a handover the new owner says where the old log ended, all of which was applied.
    let handed_over_at = knowledge.handover_between(from.end, end);
    let rest_of_epoch = slots(from.end, handed_over_at.unwrap_or(from.end));
    let slots = rest_of_epoch.chain(slots(first, end));
    if slots.size_hint().0 > MAX_ENTRIES_AT_ONCE {
        return Err(unavailable("the follower is far behind"));
    }
    let mut waiting = knowledge.waiting.subscribe();
    let fed = waiting.wait_for(|waiting| slots.clone().all(|slot| waiting.contains_key(&slot)));
    let _ = context.host.timeout(MAX_FEED_LAG, async { fed.await.is_ok() }).await;

    let mut entries =
        Vec::from_iter(slots.clone().filter_map(|it| waiting.borrow().get(&it).cloned()));
    // After a takeover, nobody has said which of the earlier owner's fed entries count. Any number
    // may have come after its seal, or never have landed. So the bucket has to show them.
    let unvouched_end = if handed_over_at.is_some() { from.end } else { first };
    let is_fed =
        |slot: &Position| entries.binary_search_by_key(slot, |it| it.entry.position).is_ok();
    let lacking = slots.filter(|slot| !is_fed(slot)).collect();
    let (mut read, (current, fed_late)) = futures::try_join!(
        read_sealed_epochs(knowledge, from, unvouched_end),
        read_unless_fed(knowledge, lacking),
    )?;
    read.extend(current);
    entries.extend(fed_late);
    for entry in &read {
        knowledge.check_claim(entry).await?;
    }
    if !read.is_empty() {
        metrics::counter!("freshet_follower_entries_read_total").increment(read.len() as u64);
        entries.extend(prepare(knowledge, read, &entries, schema).await?);
    }
    entries.sort_by_key(|committed| committed.entry.position);
    Ok(entries)
}

/// The entries in `slots`, either from the bucket or from the feed. One that is late is still likely to be first.
async fn read_unless_fed(
    knowledge: &Knowledge,
    slots: Vec<Position>,
) -> Result<(Vec<Entry>, Vec<Committed>), Error> {
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let head = knowledge.heard.borrow().head.clone();
    let lineage = head.as_ref().map(|head| (&head.claims, &head.old_entries));
    let fed = async {
        let mut waiting = knowledge.waiting.subscribe();
        let waiting = waiting.wait_for(|it| slots.iter().all(|slot| it.contains_key(slot))).await;
        let waiting = waiting.expect("the sender is ours");
        Vec::from_iter(slots.iter().map(|slot| waiting[slot].clone()))
    };
    tokio::select! {
        biased;
        fed = fed => Ok((Vec::new(), fed)),
        read = read_entries(&context.host, &context.bucket, name, slots.clone(), lineage) => {
            Ok((read?, Vec::new()))
        }
    }
}

/// The positions from `from` up to `end`, which is in the same epoch.
fn slots(from: Position, end: Position) -> impl Iterator<Item = Position> + Clone {
    (from.slot.0..end.slot.0).map(move |slot| Position { slot: Slot(slot), ..end })
}

/// The entries from `from` up to `end`, the start of a later epoch.
async fn read_sealed_epochs(
    knowledge: &Knowledge,
    from: Applied,
    end: Position,
) -> Result<Vec<Entry>, Error> {
    if from.end >= end {
        return Ok(Vec::new());
    }
    let (context, name) = (knowledge.replica.context(), knowledge.replica.name());
    let expected = knowledge.waiting.borrow().range(from.end..end).count();
    let (host, bucket, ends) = (&context.host, &context.bucket, knowledge.recorded_ends());
    let log = read_onward(host, bucket, name, (from.end, &ends), end, expected).await?;
    if log.end < end {
        return Err(unavailable("the log has been collected"));
    }
    // A slow claimant can put a seal into a slot whose entry was collected. A head that still needs
    // our first slot *after* we have read the seals shows that none of them is of that kind.
    let head = knowledge.read_head().await?;
    if head.generation != from.generation || head.position > from.end {
        return Err(unavailable("the head has moved on"));
    }
    let found = Vec::from_iter(log.entries.iter().map(|entry| entry.position));
    if !head.recorded_ends().agree_with(from.end, &found, end) {
        return Err(unavailable("an epoch has ended elsewhere than it seemed to"));
    }
    metrics::counter!("freshet_follower_epochs_crossed_total").increment(1);
    Ok(log.entries)
}

/// Prepares the entries that were `read` from the bucket. A schema only grows, so the last one among
/// them and those that were `fed` describes them all.
async fn prepare(
    knowledge: &Knowledge,
    read: Vec<Entry>,
    fed: &[Committed],
    schema_before: Option<Arc<Schema>>,
) -> Result<Vec<Committed>, Error> {
    let (host, name) = (&knowledge.replica.context().host, knowledge.replica.name());
    let logged = read.iter().filter_map(|entry| Some((entry.position, entry.schema.as_ref()?)));
    let known = logged.chain(fed.iter().map(|it| (it.entry.position, &it.schema)));
    let last = known.max_by_key(|(position, _)| *position).map(|(_, schema)| schema.clone());
    let schema = last.or(schema_before).ok_or_else(|| unavailable("the log has no schema"))?;
    let prepare = |logged: Entry| {
        let (schema, entry) = (schema.clone(), TailEntry::of(&logged, host.now()));
        let (key, written_at) = (Part::Log(logged.position).key(name), logged.written_at);
        host.compute(Lane::Write, move || {
            let chunk = Chunk::new(&schema, logged.changes).map_err(|it| damaged(&key, it))?;
            Ok(Committed { entry, schema, chunk, written_at })
        })
    };
    try_join_all(read.into_iter().map(prepare)).await
}

/// Follows the newest head that it has heard of, and reads the bucket's when that is suspect.
pub(super) async fn follow_heads(knowledge: Arc<Knowledge>) {
    let (replica, host) = (&knowledge.replica, &knowledge.replica.context().host);
    let follow = async {
        let (mut heard, mut followed, mut backoff) = (knowledge.heard.subscribe(), None, BACKOFF);
        loop {
            let is_new = |heard: &Heard| heard.head.as_ref().map(|it| it.revision) > followed;
            let head = heard.wait_for(is_new).await.ok().and_then(|heard| heard.head.clone());
            let head = head.expect("the sender is ours, and has sent a head");
            match Box::pin(follow_head(&knowledge, &head)).await {
                Ok(()) => (followed, backoff) = (Some(head.revision), BACKOFF),
                Err(error) => {
                    tracing::debug!(namespace = %replica.name(), %error, "a head cannot be followed");
                    knowledge.suspect_head();
                    host.sleep(host.jitter(backoff.next_pause())).await;
                }
            }
        }
    };
    let reread = async {
        loop {
            knowledge.head_is_suspect.notified().await;
            let _ = Box::pin(knowledge.read_head()).await;
        }
    };
    futures::join!(follow, reread);
}

async fn follow_head(knowledge: &Knowledge, head: &Head) -> Result<(), Error> {
    let replica = &knowledge.replica;
    let _announced = knowledge.take_announced(head).await;
    let reaches_head = |state: &State| {
        // A handover's head starts the next epoch if the old log was all indexed.
        let is_next = head.position == head.epoch.start()
            && knowledge.handover_between(state.end, head.position).is_some();
        state.generation == head.generation && (state.end >= head.position || is_next)
    };
    if replica.read(reaches_head) != Ok(true) {
        return reload(knowledge, head).await;
    }
    let documents = replica.documents()?;
    let segments = documents.open_segments(replica.context(), replica.name(), head).await?;
    drop(documents);
    // Its segments may need a schema that is that recent.
    match append_up_to(knowledge, Applied::shown_by(head)).await {
        Ok(()) => rebase(knowledge, head, segments).await,
        // Appending looks ids up in our old segments, which may have been collected by now.
        Err(Error::Damaged(_)) => reload(knowledge, head).await,
        Err(error) => Err(error),
    }
}

/// Swaps the segments of `head` in. Most of the work is done while entries go on being appended,
/// since queries wait for those.
async fn rebase(
    knowledge: &Knowledge,
    head: &Head,
    segments: Vec<Arc<Segment>>,
) -> Result<(), Error> {
    let replica = &knowledge.replica;
    let (context, name) = (replica.context(), replica.name());
    let before = replica.read(State::clone)?;
    let entries_before = before.tail.len();
    let mut rebased = before.rebase(context, name, head, segments).await?;

    let _changing = knowledge.changing.lock().await;
    let State { documents, tail, end, .. } = replica.read(State::clone)?;
    if let (Documents::Live(live), true) = (documents, tail.len() > entries_before) {
        let (snapshot, base) = (&live.snapshot, rebased.documents.existing()?.cloned());
        let chunks = snapshot.chunks().skip(entries_before).cloned().collect();
        let (schema, stamps) = (snapshot.schema().clone(), live.created_at..=live.updated_at);
        let appended = Live::append(context, name, base, schema, chunks, stamps).await?;
        rebased.documents = Documents::Live(appended);
        rebased.tail.extend(tail.into_iter().skip(entries_before));
    }
    replica.reload(State { end, ..rebased });
    Ok(())
}

/// Starts afresh from `head`, and from the log as far as the head shows it to be applied.
async fn reload(knowledge: &Knowledge, head: &Head) -> Result<(), Error> {
    let replica = &knowledge.replica;
    let (context, name) = (replica.context(), replica.name());
    let from = Applied { generation: head.generation, end: head.position };
    let schema = head.contents.as_ref().map(|contents| contents.schema.clone());
    let indexed = async {
        if !replica.is_serving() {
            check_key(context, name, &head.encryption(), head.segments()).await?;
            prefetch(context, name, head.segments()).await?;
        }
        State::load_segments(context, name, head, Purpose::Query).await
    };
    let entries = fetch_entries(knowledge, from, head.confirmed_end(), schema);
    let (indexed, entries) = futures::try_join!(indexed, entries)?;
    let indexed = indexed.map_or(Documents::Absent, Documents::Live);
    let documents = with_entries(knowledge, indexed, &entries).await?;
    let tail = entries.into_iter().map(|committed| committed.entry).collect();
    let state = State { end: head.confirmed_end(), ..State::under(head, documents, tail) };

    let _changing = knowledge.changing.lock().await;
    if replica.read(Applied::of).is_ok_and(|ours| ours > Applied::of(&state)) {
        return Err(unavailable("the follower has caught up by the log meanwhile"));
    }
    knowledge.drop_entries_before(state.end);
    replica.reload(state);
    metrics::counter!("freshet_follower_loads_total").increment(1);
    Ok(())
}
