//! Finding one instant of a namespace from the bucket alone, while its owner goes on writing.
//!
//! A head and the log after it are the namespace. An entry counts once it and all before it in its epoch are
//! stored, whether or not its owner has heard so. So a listing that is made after the head was read shows a prefix
//! of the true log, with every write that had been acknowledged. Two things can make it lie, and a second read of
//! the head rules both out:
//!
//! - A slot that looks like the end of an epoch may have been folded and collected. The head's position has then
//!   passed it.
//! - A copy may have replaced the contents, so that the later entries belong to other segments. Or a setting
//!   may have changed before them. The head then shows that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::{Backoff, Host};
use freshet_model::{Error, Name};
use freshet_storage::errors::{missing, unavailable};
use freshet_storage::head::{Aspect, Contents, Head, SavedHead};
use freshet_storage::lineage::current_head::{is_foreign, look_for_head, read_current_head};
use freshet_storage::lineage::newer_objects::check_none_is_newer;
use freshet_storage::list::{list_all, list_between};
use freshet_storage::log::{
    Ends, Entry, Holding, ListedSlot, Measured, Room, SEAL_BYTES, Visitor, read_entries, walk,
};
use freshet_storage::paths::{self, Side};
use freshet_storage::position::Position;

use futures::{StreamExt, TryStreamExt, stream};

use crate::image::Image;

/// Each takes three round trips, and fails only if the namespace is folded or replaced within them.
const MAX_TRIES: usize = 8;
/// About as many entries as an owner has in flight.
const CONCURRENT_READS: usize = 24;

/// Longer than a takeover. After that the cluster is probably down.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(10);
const PAUSES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// The log after a head, as a listing shows it.
#[derive(Default)]
pub(crate) struct ListedLog {
    /// The entries that count, with their sizes.
    pub entries: Vec<(Position, u64)>,
    ends: Ends,
    /// Set if an epoch is known to be longer.
    loss: Option<Error>,
    /// Whether any of the entries is not [settled](Measured::is_settled).
    is_unsettled: bool,
}

/// A name as of one instant.
#[derive(Default)]
pub(crate) struct Captured {
    /// `None` if it has never been used.
    pub head: Option<Head>,
    /// `None` if no namespace had it.
    pub image: Option<Image>,
    /// See [`Line::is_unsettled`](crate::Line::is_unsettled).
    pub is_unsettled: bool,
}

/// The name as of some moment during the call.
pub(crate) async fn capture(host: &Host, bucket: &Bucket, name: &Name) -> Result<Captured, Error> {
    // Listed first, so that the head which is read later must account for all of it.
    let listed = list_all(bucket, &paths::prefix(name)).await?;
    let captured = find_instant(host, bucket, name).await?;
    if let Some(head) = &captured.head {
        let is_replayed = |it: Position| head.position <= it && it.epoch <= head.epoch;
        check_none_is_newer(host, bucket, name, (head, &listed), is_replayed, &Room::default())
            .await?;
    }
    Ok(captured)
}

async fn find_instant(host: &Host, bucket: &Bucket, name: &Name) -> Result<Captured, Error> {
    let mut first_revision = None;
    for _ in 0..MAX_TRIES {
        let head = match read_head(bucket, name).await {
            Ok(Some(saved)) => saved.head,
            Err(Error::Damaged(_)) if is_foreign(bucket, name).await? => {
                return Ok(Captured::default());
            }
            other => return other.map(|_| Captured::default()),
        };
        // The head before it was saved during the call, so its owner had by then applied all that we must have.
        let is_fresh = head.revision >= *first_revision.get_or_insert(head.revision) + 2
            && head.confirmed_end().epoch == head.epoch;
        let mut log = list_log(host, bucket, name, &head).await?;
        if head.has_open_log() {
            let later = SavedHead::read(bucket, name).await?;
            let later = later.ok_or_else(|| missing(&paths::head(name)))?.head;
            match later.change_since(&head) {
                _ if !log.is_confirmed(&head, &later, is_fresh) => continue,
                None => {}
                // The instant is then that of the head itself. Later entries may follow the new setting.
                Some(Aspect::Settings) if is_fresh => {
                    log.entries.retain(|(position, _)| *position < head.confirmed_end());
                }
                Some(_) => continue,
            }
        }
        log.loss.map_or(Ok(()), Err)?;
        let contents = match head.contents.clone() {
            None if head.is_new() => find_creation(host, bucket, name, &log.entries).await?,
            contents => contents,
        };
        let image = contents.map(|contents| Image::new(name, &head, contents, &log.entries));
        return Ok(Captured { head: Some(head), image, is_unsettled: log.is_unsettled });
    }
    Err(unavailable("the namespace changes faster than it can be read"))
}

/// The contents with which the `log` creates a new name, if it does. That is acknowledged before the head follows.
async fn find_creation(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    log: &[(Position, u64)],
) -> Result<Option<Contents>, Error> {
    for (position, _) in log {
        let entry = read_entries(host, bucket, name, vec![*position], None).await?.pop();
        if let Some(Entry { schema: Some(schema), written_at: created_at, .. }) = entry {
            return Ok(Some(Contents::created(schema, created_at)));
        }
    }
    Ok(None)
}

/// A head that can be believed. `None` if the name has never been used.
pub(crate) async fn read_head(bucket: &Bucket, name: &Name) -> Result<Option<SavedHead>, Error> {
    match read_current_head(bucket, name).await? {
        None => look_for_head(bucket, name).await,
        found => Ok(found),
    }
}

/// Lists the log from `head`'s position to the end of its epoch. A later epoch's writes came after the head was read.
pub(crate) async fn list_log(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    head: &Head,
) -> Result<ListedLog, Error> {
    if !head.has_open_log() {
        return Ok(ListedLog::default());
    }
    let prefix = &paths::prefix(name);
    let list = |side: Side| async move {
        let (first, last) =
            (side.key(name, head.position), side.key(name, head.epoch.next().start()));
        // A key comes after every prefix of itself.
        list_between(bucket, prefix, Some(&first[..first.len() - 1]), Some(&last)).await
    };
    let (primary, mirror) = futures::try_join!(list(Side::Primary), list(Side::Mirror))?;
    let slots = ListedSlot::all(name, head, primary.into_iter().chain(mirror));
    let listed = BTreeSet::from_iter(slots.iter().map(|it| it.position));
    let judge = |slot: ListedSlot| async move {
        Ok::<_, Error>((slot.position, measure_settled(host, bucket, name, &slot).await?))
    };
    let measured = stream::iter(slots).map(judge).buffered(CONCURRENT_READS).try_collect().await?;
    let mut lister = Lister { host, bucket, name, head, measured, log: ListedLog::default() };
    let ends = walk((host, bucket), (name, head), &listed, &mut lister).await?;
    Ok(ListedLog { ends, ..lister.log })
}

/// An entry with one key may have been acknowledged and have lost the other, so it cannot be left out. But it
/// may also be under way, and would never count if its one key were lost. So we wait for that to be settled.
async fn measure_settled(
    host: &Host,
    bucket: &Bucket,
    name: &Name,
    slot: &ListedSlot,
) -> Result<Option<Measured>, Error> {
    let (gives_up_at, mut pauses) = (host.now() + MAX_SETTLING_TIME, PAUSES);
    loop {
        let measured = slot.measure(host, bucket, name).await?;
        if measured.is_none_or(|it| it.is_settled) || host.now() >= gives_up_at {
            return Ok(measured);
        }
        host.sleep(pauses.next_pause()).await;
    }
}

/// Gathers the sizes of the entries that count.
struct Lister<'a> {
    host: &'a Host,
    bucket: &'a Bucket,
    name: &'a Name,
    head: &'a Head,
    /// The listed slots that have yet to be visited.
    measured: BTreeMap<Position, Option<Measured>>,
    log: ListedLog,
}

impl Visitor for Lister<'_> {
    async fn visit(&mut self, slot: Position) -> Result<Holding, Error> {
        let Self { host, bucket, name, head, .. } = *self;
        let measured = match self.measured.remove(&slot) {
            Some(measured) => measured,
            None => measure_settled(host, bucket, name, &ListedSlot::empty(head, slot)).await?,
        };
        Ok(match measured {
            None => Holding::Nothing,
            Some(Measured { bytes: SEAL_BYTES, .. }) => Holding::Seal,
            Some(Measured { bytes, is_settled }) => {
                self.log.entries.push((slot, bytes));
                self.log.is_unsettled |= !is_settled;
                Holding::Entry
            }
        })
    }

    async fn lose(&mut self, _: Position, loss: Error) -> Result<bool, Error> {
        self.log.loss = Some(loss);
        Ok(false)
    }
}

impl ListedLog {
    /// Whether a head that was read `later` than the listing shows that this is the log after `head`.
    /// If that `is_fresh`, any prefix will do that reaches what it confirms, however fast the owner folds.
    fn is_confirmed(&self, head: &Head, later: &Head, is_fresh: bool) -> bool {
        let is_enough = is_fresh && self.loss.is_none() && self.ends.first == self.ends.open;
        let positions = Vec::from_iter(self.entries.iter().map(|(position, _)| *position));
        let end = self.ends.open.unwrap_or(head.epoch.next().start());
        (is_enough || self.ends.first.is_none_or(|end| later.position <= end))
            && later.recorded_ends().agree_with(head.position, &positions, end)
    }
}
