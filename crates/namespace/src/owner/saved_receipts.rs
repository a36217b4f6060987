//! Reading the receipts that earlier owners saved, and saving those that have no log entry to go in.
//!
//! A customer's key may be revoked, and that must not make any request pass for new. So what identifies a request
//! is stored outside that key. If some answers may hold ids or values, the receipts are stored twice: whole under
//! the key, and then as an *outline* without those answers. The two objects have the same `last_issued`.

use std::sync::Arc;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_governor::Pool;
use freshet_host::{Lane, Share};
use freshet_model::{Encryption, Error};
use freshet_storage::age::Age;
use freshet_storage::head::ReceiptsInfo;
use freshet_storage::receipts::{Gap, Kind, Receipt, read_receipts};
use freshet_storage::unloaded_log::{UnloadedReceipts, read_unloaded_receipts};
use futures::future::try_join_all;

use crate::context::Context;
use crate::owner::collect::{Collector, Output};
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::tenure::Tenure;
use crate::receipts::table::{self as receipt_table, ReceiptTable};
use crate::replica::Update;

/// A deletion is the repair, so it waits no longer than this for receipts that have all expired.
const EXPIRED_LOG_PATIENCE: Duration = Duration::from_secs(5);

/// What a change that must work on a damaged namespace is judged by, beyond the usual.
#[derive(Default)]
pub(crate) struct Salvage {
    /// The objects of receipts that it does without.
    pub lost: Vec<ObjectId>,
    /// A gap for each of those, and the receipts of a log that is not loaded. That log's gaps are left out,
    /// since no deletion or setting that was applied has its receipt there.
    pub receipts: Vec<Receipt>,
}

impl Salvage {
    pub fn new(lost: &[ReceiptsInfo], unloaded: &[Receipt]) -> Self {
        let logged = unloaded.iter().filter(|it| !matches!(it.kind, Kind::Gap(_))).cloned();
        let receipts = logged.chain(gaps_for(lost)).collect();
        Self { lost: lost.iter().map(|info| info.object).collect(), receipts }
    }
}

/// What stands for the `lost` objects.
pub(crate) fn gaps_for(lost: &[ReceiptsInfo]) -> impl Iterator<Item = Receipt> {
    lost.iter().map(|info| Receipt::gap(Gap::Lost, info.last_issued))
}

/// The receipts in the tail, and in all the head's objects but the `lost`. The caller holds the
/// sequencer's lock, and no receipt is on its way to the bucket.
///
/// A node may inherit more receipts than it has memory. It then loads none of this namespace's, and so
/// refuses every change that they could be about, until some have expired.
pub(crate) async fn load_receipts(
    tenure: &Tenure,
    lost: &[ObjectId],
) -> Result<ReceiptTable, Error> {
    let context = &tenure.context;
    let mut table = ReceiptTable::new(context.settings.idempotency_window);
    // Held while reading, so that none expires and is collected, or leaves the tail, meanwhile.
    let saved = tenure.head.lock().await;
    let (objects, now) = (saved.head.receipts.iter(), tenure.age());
    let memory = context.memory.reserve(Pool::Receipts, Share::current().tenant);
    let check_memory = || memory.may_inherit().then_some(()).ok_or_else(receipt_table::full);
    let read = async |info: &ReceiptsInfo| {
        check_memory()?;
        let receipts = match read_object(tenure, info).await {
            Err(Error::KeyRefused(_)) if has_outline(&saved.head.receipts, info) => Vec::new(),
            // An earlier build stored no outline.
            Err(Error::KeyRefused(_)) => vec![Receipt::gap(Gap::Lost, info.last_issued)],
            read => read?,
        };
        memory.inherit(receipts.iter().map(|it| it.memory_bytes() as u64).sum());
        check_memory().map(|()| receipts)
    };
    let reads = objects
        .filter(|info| !table.is_expired(info.last_issued, now) && !lost.contains(&info.object))
        .map(read);
    let lists = try_join_all(reads).await;
    *tenure.early_receipts.lock() = None;
    let mut lists = lists?;
    lists.push(tenure.replica.read(|state| state.tail_receipts().cloned().collect())?);
    drop(saved);
    if lists.iter().all(Vec::is_empty) {
        return Ok(table);
    }
    let fill = move || {
        lists.into_iter().flatten().for_each(|receipt| table.remember(receipt));
        table
    };
    Ok(context.host.compute(Lane::Write, fill).await)
}

pub(crate) fn has_outline(all: &[ReceiptsInfo], info: &ReceiptsInfo) -> bool {
    all.windows(2).any(|pair| pair[0] == *info && pair[1].last_issued == info.last_issued)
}

pub(crate) async fn read_object(
    tenure: &Tenure,
    info: &ReceiptsInfo,
) -> Result<Vec<Receipt>, Error> {
    let early = tenure.early_receipts.lock().clone();
    if let Some(early) = early
        && let Some(receipts) = early.get(info.object).await
    {
        return Ok(receipts);
    }
    read_receipts(&tenure.context.bucket, &tenure.name, info).await
}

/// The receipts in the log of a namespace that is damaged or set aside, with a gap for those that cannot be had.
/// Those that have expired are kept for a digest.
pub(crate) async fn find_unloaded_receipts(tenure: &Tenure) -> Result<Vec<Receipt>, Error> {
    let Context { host, memory, bucket, settings, .. } = &*tenure.context;
    let window = settings.idempotency_window;
    if tenure.replica.documents()?.existing().is_ok() {
        return Ok(Vec::new());
    }
    let head = tenure.head.lock().await.head.clone();
    let read = read_unloaded_receipts((host, memory), bucket, &tenure.name, &head);
    let read = if head.failed_opens.have_outlasted_receipts() {
        // Reading that log may be what kills nodes.
        None
    } else {
        // The receipts may expire while they are being read.
        let left = || (tenure.unloaded_since + window).0.saturating_sub(tenure.age().0);
        match host.timeout(left() + EXPIRED_LOG_PATIENCE, read).await {
            Ok(Err(error)) if !left().is_zero() => return Err(error),
            read => read.ok().and_then(Result::ok),
        }
    };
    let Some(UnloadedReceipts { receipts, unread_entry }) = read else {
        return Ok(vec![Receipt::gap(Gap::Expired, tenure.age())]);
    };
    // Our age went on from the head's, which the log may have left far behind.
    let now = tenure.age();
    let latest = receipts.iter().map(|it| it.issued).fold(now, Ord::max);
    let reissue = |receipt: Receipt| match receipt.issued + window > latest {
        true => Receipt { issued: now, ..receipt },
        false => Receipt { issued: Age::default(), ..receipt.without_answer() },
    };
    let mut receipts = Vec::from_iter(receipts.into_iter().map(reissue));
    if head.encryption().is_some() {
        // They will be stored outside that key.
        receipts = receipts.into_iter().map(Receipt::without_answer).collect();
    }
    receipts.extend(unread_entry.map(|gap| Receipt::gap(gap, tenure.unloaded_since)));
    Ok(receipts)
}

/// The head's objects of receipts that are missing or damaged. One under a revoked key is neither.
pub(crate) async fn find_lost_receipts(tenure: &Tenure) -> Result<Vec<ReceiptsInfo>, Error> {
    let objects = tenure.head.lock().await.head.receipts.clone();
    let check = async |info: ReceiptsInfo| match read_object(tenure, &info).await {
        Ok(_) | Err(Error::KeyRefused(_)) => Ok(None),
        Err(Error::Damaged(_)) => Ok(Some(info)),
        Err(error) => Err(error),
    };
    let checked = try_join_all(objects.into_iter().map(check)).await?;
    Ok(checked.into_iter().flatten().collect())
}

/// Stores `receipts`, with their answers under `encryption`. A head must name the objects in this order.
pub(crate) async fn store_receipts(
    collector: &Arc<Collector>,
    encryption: &Encryption,
    receipts: Vec<Receipt>,
) -> Result<Vec<(ReceiptsInfo, Output)>, Error> {
    let outline = encryption.as_ref().map(|_| without_answers(&receipts));
    let objects = match outline {
        _ if receipts.is_empty() => Vec::new(),
        Some(outline) if outline != receipts => vec![(encryption, receipts), (&None, outline)],
        _ => vec![(&None, receipts)],
    };
    let puts = objects.into_iter().map(|(key, it)| collector.store_receipts_under(key, it));
    try_join_all(puts).await
}

/// The same, but a revoked key stops no deletion. That does without the answers, which the revocation would hide anyway.
pub(crate) async fn store_receipts_of_swap(
    collector: &Arc<Collector>,
    encryption: &Encryption,
    receipts: Vec<Receipt>,
    is_deletion: bool,
) -> Result<Vec<(ReceiptsInfo, Output)>, Error> {
    let outline = (is_deletion && encryption.is_some()).then(|| without_answers(&receipts));
    match (store_receipts(collector, encryption, receipts).await, outline) {
        (Err(Error::KeyRefused(_)), Some(outline)) => {
            store_receipts(collector, &None, outline).await
        }
        (stored, _) => stored,
    }
}

/// What may be stored of them outside a customer's key.
fn without_answers(receipts: &[Receipt]) -> Vec<Receipt> {
    receipts.iter().cloned().map(Receipt::without_answer).collect()
}

/// Makes the head name `receipts`, which have no log entry to go in.
pub(crate) async fn save_receipts(
    tenure: &Tenure,
    collector: &Arc<Collector>,
    receipts: Vec<Receipt>,
) -> Result<(), Error> {
    let mut saved = tenure.head.lock().await;
    tenure.context.persist(|| collector.ensure_marker()).await?;
    let encryption = tenure.encryption()?;
    let store = || store_receipts(collector, &encryption, receipts.clone());
    let (infos, outputs): (Vec<_>, _) = tenure.context.persist(store).await?.into_iter().unzip();
    let mut head = tenure.revise(&saved);
    head.receipts.extend(infos);
    let change = HeadChange { head, outputs, update: Update::Publish(Vec::new()) };
    change_head(tenure, collector, &mut saved, change).await
}
