//! Gives inherited log entries back the keys that they have lost.
//!
//! A replay repairs what it reads, or reports its loss. But an owner that was a follower has its tail already, and reads
//! none of it. If an entry has lost both keys, that tail is its last copy, and no later entry could be replayed without it.
//! So it is stored again from memory, and no write is acknowledged until each entry is known to have a key.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_host::Lane;
use freshet_model::{Changes, Error};
use freshet_storage::features::FORMAT_8;
use freshet_storage::log::{
    Entry, Loss, Record, SEAL_BYTES, find_loss, has_any_key, lost_entry, restore_entry, restore_key,
};
use freshet_storage::paths::Side;
use freshet_storage::position::{Position, Slot};
use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::collect::Collector;
use super::fence::InheritedLogCheck;
use super::tenure::Tenure;
use crate::other_fields::OtherFields;
use crate::state::{State, TailEntry};

/// Most tails are indexed by then, and need no look at their second keys.
const CHECK_AFTER: Duration = Duration::from_secs(5);
/// A look that a write waits for covers the usual tail in one round trip. A longer one is listed meanwhile, since
/// a store that throttles would take many seconds for a read of each entry.
const ENTRIES_IN_A_HURRY: usize = 64;
const KEYS_PER_PAGE: usize = 1000;
const ENTRIES_AT_LEISURE: usize = 8;

fn rebuild(entry: TailEntry, changes: Changes) -> Entry {
    let TailEntry { position, written_at, receipts, old_checksum, other_fields, .. } = entry;
    let OtherFields { committed, schema, null_bytes, namespace, claim } = other_fields;
    let (committed, receipts) = (Slot(committed), receipts.to_vec());
    Entry {
        position,
        committed,
        written_at,
        schema,
        changes,
        receipts,
        null_bytes,
        namespace,
        claim,
        old_checksum,
    }
}

struct Inheritance {
    tenure: Arc<Tenure>,
    collector: Arc<Collector>,
    /// Held by the one entry that is being stored, which bounds the memory of its copies.
    restoring: Mutex<()>,
}

/// Runs in the background, until the tenure ends at the latest. Call it before the first request.
pub(super) fn start(tenure: Arc<Tenure>, collector: Arc<Collector>) {
    let (host, check) = (tenure.context.host.clone(), tenure.fence.doubt_inherited_log());
    host.detach(async move {
        let inheritance = Inheritance { tenure, collector, restoring: Mutex::default() };
        tokio::select! {
            biased;
            _ = inheritance.tenure.ended() => {}
            _ = join(inheritance.look_for_writes(check), inheritance.look_at_both_keys()) => {}
        }
    });
}

impl Inheritance {
    /// Once a write waits, makes sure that each entry has a key. If that fails, the next claim reports why.
    async fn look_for_writes(&self, check: InheritedLogCheck) {
        let Tenure { context, name, fence, .. } = &*self.tenure;
        check.awaited().await;
        let (bucket, positions) = (&context.bucket.replaying(), self.positions());
        let listed = &parking_lot::Mutex::new(BTreeSet::new());
        let keep_a_key = |position| async move {
            let is_listed = listed.lock().contains(&position);
            if !is_listed
                && self.is_needed(position)?
                && !has_any_key(bucket, name, position).await?
            {
                Box::pin(self.repair(position)).await?;
            }
            Ok(())
        };
        let keep_a_key = |position| context.persist(move || keep_a_key(position));
        let all = stream::iter(positions.clone()).map(Ok);
        let kept = tokio::select! {
            biased;
            kept = all.try_for_each_concurrent(ENTRIES_IN_A_HURRY, keep_a_key) => kept,
            never = self.list(&positions, listed) => match never {},
        };
        match kept {
            Ok(()) => check.pass(),
            Err(error) => {
                tracing::warn!(namespace = %name, %error, "could not make sure of the inherited log");
                fence.end_untidily();
            }
        }
    }

    /// Adds those of the later `positions` that a listing shows. One that fails or leaves keys out only saves less.
    async fn list(
        &self,
        positions: &[Position],
        listed: &parking_lot::Mutex<BTreeSet<Position>>,
    ) -> Infallible {
        let Tenure { context, name, .. } = &*self.tenure;
        let later = positions.get(ENTRIES_IN_A_HURRY - 1..).unwrap_or_default();
        for page in later.chunks(KEYS_PER_PAGE).filter(|page| page.len() > 1) {
            let after = Side::Primary.key(name, page[0]);
            let folder = after.trim_end_matches(|it| it != '/');
            let Ok(keys) = context.bucket.list_urgently(folder, &after, page.len()).await else {
                break;
            };
            let entries = keys.iter().filter(|it| it.bytes > SEAL_BYTES);
            listed.lock().extend(entries.filter_map(|it| Some(Side::parse(name, &it.key)?.1)));
        }
        std::future::pending().await
    }

    async fn look_at_both_keys(&self) {
        let Tenure { context, name, .. } = &*self.tenure;
        context.host.sleep(CHECK_AFTER).await;
        let (head, mut positions) = (self.tenure.saved_head().await.head, self.positions());
        positions.retain(|it| head.mirrors(it.epoch));
        let check_one = |position| async move {
            if let Err(error) = context.persist(|| self.repair(position)).await {
                tracing::warn!(namespace = %name, %error, "could not check a log entry's keys");
            }
        };
        stream::iter(positions).for_each_concurrent(ENTRIES_AT_LEISURE, check_one).await;
    }

    /// Those of the inherited entries that no segment covers yet.
    fn positions(&self) -> Vec<Position> {
        let inherited = |state: &State| {
            let positions = state.tail.iter().map(|it| it.position);
            positions.take_while(|it| it.epoch < self.tenure.epoch).collect()
        };
        self.tenure.replica.read(inherited).unwrap_or_default()
    }

    fn is_needed(&self, position: Position) -> Result<bool, Error> {
        self.tenure
            .replica
            .read(|state| state.tail.front().is_some_and(|it| it.position <= position))
    }

    async fn repair(&self, position: Position) -> Result<(), Error> {
        let (Tenure { context, name, .. }, collector) = (&*self.tenure, &self.collector);
        let find = async || match self.is_needed(position)? {
            true => find_loss(&context.bucket, name, position).await,
            false => Ok(None),
        };
        if find().await?.is_none() {
            return Ok(());
        }
        // The other look may be mending the same entry.
        let _restoring = self.restoring.lock().await;
        let Some(loss) = find().await? else { return Ok(()) };
        let body = match loss {
            Loss::OneKey => None,
            Loss::BothKeys => self.encode_again(position).await?,
        };
        if !self.is_needed(position)? {
            return Ok(());
        }
        // The entry may be indexed and collected before the copy lands, so a sweep must look for that.
        let _marked = collector.keep_marker();
        collector.ensure_marker().await?;
        collector.leave_to_sweep();
        let put = |bucket| async move {
            let Some(body) = body else {
                return restore_key(&context.host, &bucket, name, position).await;
            };
            tracing::error!(namespace = %name, ?position, "the bucket has lost a log entry, which is put back from memory");
            restore_entry(&bucket, name, position, body).await
        };
        collector.put_watched(&self.tenure.encryption()?, put).await
    }

    /// The entry as its owner would have stored it. `None` if it has left the tail.
    async fn encode_again(&self, position: Position) -> Result<Option<Bytes>, Error> {
        let Tenure { context, name, replica, .. } = &*self.tenure;
        let held = replica.read(|state| {
            let place = state.tail.binary_search_by_key(&position, |it| it.position).ok()?;
            let snapshot = state.documents.snapshot()?;
            let chunk = snapshot.chunks().nth(place)?.clone();
            Some((state.tail[place].clone(), chunk, snapshot.schema().clone()))
        })?;
        let Some((entry, chunk, schema)) = held else { return Ok(None) };
        // The head knows an earlier build's entry by its checksum, which this build's bytes need not have.
        if entry.old_checksum.is_some() {
            return Err(lost_entry(name, position, false));
        }
        let may_halve = context.cluster.view().roster.is_on(FORMAT_8);
        let encode = move || {
            let record = Record::Entry(rebuild(entry, chunk.changes()));
            let halved = may_halve.then(|| record.encode_halved(&schema)).flatten();
            halved.unwrap_or_else(|| record.encode_compactly())
        };
        Ok(Some(context.host.compute(Lane::Write, encode).await))
    }
}
