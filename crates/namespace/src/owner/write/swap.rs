//! The swap of the head that makes an [unlogged](super::unlogged) change, while writes are paused.
//!
//! The next head is drafted, then all that it names is stored, and only then is anything taken from the change. So a
//! failure before the head is sent leaves a copy or a load as it was, for the next attempt.

use freshet_format::ObjectId;
use freshet_model::{Error, MetadataUpdate, PurgeChange};
use freshet_storage::features::{FORMAT_8, FORMAT_9};
use freshet_storage::head::{Deletion, Head};
use freshet_storage::lineage::arrival::put_arrival;
use freshet_storage::position::{Arrival, Position};
use freshet_storage::receipts::Receipt;

use super::group_commit::{GroupCommit, PausedWrites};
use super::replacement::{Offer, Replacement};
use super::sequencer::Sequencer;
use crate::context::{Context, SETTLE_LIMIT};
use crate::failure::unsettled;
use crate::owner::collect::Collector;
use crate::owner::deletion::{self, is_log_foreign};
use crate::owner::head_change::{HeadChange, change_head};
use crate::owner::overdue;
use crate::owner::retention::{check_room, chosen_period};
use crate::owner::saved_receipts::store_receipts_of_swap;
use crate::owner::tenure::Tenure;
use crate::receipts::identity::Identity;
use crate::replica::Update;
use crate::state::{Documents, State};

pub(super) enum Change {
    Replace(Offer),
    Metadata(MetadataUpdate),
    Purging(PurgeChange),
}

/// Saves `change` with the receipts that were `issued` for it. A deletion drops the `lost` objects of receipts.
pub(super) async fn swap(
    mut paused: PausedWrites,
    (change, identity): (Change, Identity),
    mut issued: Vec<Receipt>,
    lost: &[ObjectId],
) -> Result<(), Error> {
    let GroupCommit { tenure, collector, sequencer, .. } = &mut *paused.group_commit;
    let (tenure, collector) = (&tenure.clone(), &collector.clone());
    let mut saved = tenure.head.lock().await;
    let mut draft = Draft { head: tenure.revise(&saved), tenure, end: paused.end };
    let before = tenure.replica.documents()?;
    let (mut receipts, mut after) = (Vec::new(), None);
    match &change {
        Change::Replace(offer) => {
            let mut replacement = Box::pin(draft.replace(offer, identity, lost, sequencer)).await?;
            issued.append(&mut replacement.unloaded_receipts);
            // Receipts outlive the documents, or a late duplicate would create the namespace again.
            receipts = tenure.replica.read(|state| state.tail_receipts().cloned().collect())?;
            after = Some(replacement.documents);
        }
        Change::Metadata(update) => draft.update_metadata(*update),
        Change::Purging(change) => draft.change_purging(*change),
    }
    let is_deletion = matches!(after, Some(Documents::Absent));
    // Those of settings hold nothing of any row.
    let encryption = after.as_ref().and_then(|_| before.encryption());
    receipts.extend(issued.clone());
    // If we die with only the receipts stored, the census finds them.
    let stored = store_receipts_of_swap(collector, &encryption, receipts, is_deletion);
    let (marked, stored, ()) =
        futures::join!(collector.ensure_marker(), stored, draft.note_foreign_log(is_deletion));
    let (mut head, (infos, mut outputs)) =
        (draft.head, marked.and(stored)?.into_iter().unzip::<_, _, Vec<_>, Vec<_>>());
    head.receipts.extend(infos);
    if let Change::Replace(offer) = &change {
        outputs.append(&mut offer.take()?);
    }
    let update = after.clone().map_or(Update::Publish(Vec::new()), Update::Replace);
    let (revision, change) = (head.revision, HeadChange { head, outputs, update });
    let changed = change_head(tenure, collector, &mut saved, change).await;
    // Once the swap is saved the change stands, even if the tenure has ended meanwhile.
    if saved.head.revision != revision {
        return changed;
    }
    issued.into_iter().for_each(|receipt| sequencer.ledger.table.remember(receipt));
    if let Some(documents) = &after {
        sequencer.restart(documents);
        overdue::note_filled(tenure, &saved.head);
    }
    if after.is_some() && !matches!(before, Documents::Absent) {
        // Under the same lock, or the point could be expired first.
        let renewed = deletion::renew_point(tenure, collector, &mut saved, SETTLE_LIMIT);
        Box::pin(renewed).await.map_err(|_| unsettled())?;
    }
    paused.group_commit.charge_receipts();
    drop(paused);
    Box::pin(note_arrival(tenure, collector, &saved.head, revision)).await
}

/// Stores the note of contents that have arrived with this `revision`, if any have. The caller holds the head's lock,
/// so no later swap can discard the note before it is there.
async fn note_arrival(
    tenure: &Tenure,
    collector: &Collector,
    head: &Head,
    revision: u64,
) -> Result<(), Error> {
    let Some(arrival) = head.arrival.filter(|it| it.revision == revision) else { return Ok(()) };
    let put = |bucket| async move { put_arrival(&bucket, &tenure.name, arrival).await };
    let encryption = head.encryption();
    let stored = tenure.context.persist(|| collector.put_watched(&encryption, put));
    // An evicted owner may store nothing, and would keep the rows cached for as long as it tried.
    tokio::select! {
        biased;
        stored = stored => stored.map_err(|_| unsettled()),
        _ = tenure.ended() => Err(unsettled()),
    }
}

/// The next head.
struct Draft<'a> {
    head: Head,
    tenure: &'a Tenure,
    /// That of the log.
    end: Position,
}

impl Draft<'_> {
    /// Gives what it has put in the place of the documents, without its outputs.
    async fn replace(
        &mut self,
        offer: &Offer,
        identity: Identity,
        lost: &[ObjectId],
        sequencer: &mut Sequencer,
    ) -> Result<Replacement, Error> {
        let (mut replacement, tenure) = (offer.draft()?, self.tenure);
        let is_deletion = matches!(replacement.documents, Documents::Absent);
        check_room(tenure, &self.head, is_deletion)?;
        let has_rows = tenure.replica.documents()?.snapshot().is_some_and(|it| it.size().rows > 0);
        if is_deletion || has_rows {
            overdue::check_deletion(tenure, &self.head)?;
        }
        let earlier = if is_deletion { self.note_deletion(lost)? } else { None };
        let head = &mut self.head;
        head.position = self.end;
        let stamp = earlier.unwrap_or_else(|| sequencer.stamp(tenure.context.host.wall_time()));
        if tenure.context.tracks_changes() {
            replacement.stamp_rows(tenure, stamp).await?;
        }
        let now = tenure.context.bucket.time_of_day();
        // One that no longer fits the head must be made anew.
        replacement
            .install(head, offer.provenance, (stamp, now))
            .inspect_err(|_| drop(offer.take()))?;
        if !is_deletion && replacement.undoes.is_none() {
            head.last_copy = Some(head.generation);
        }
        if !is_deletion && tenure.context.cluster.view().roster.is_on(FORMAT_9) {
            head.arrival = Some(Arrival { epoch: head.epoch, revision: head.revision });
        }
        head.filled_by = replacement.record(identity, stamp).or(head.filled_by);
        Ok(replacement)
    }

    /// Deleting what is absent only drops `lost` receipts. This then gives the stamp of the deletion that can be
    /// undone, which stays the latest.
    fn note_deletion(&mut self, lost: &[ObjectId]) -> Result<Option<i64>, Error> {
        let (tenure, head) = (self.tenure, &mut self.head);
        let (Context { cluster, bucket, .. }, documents) =
            (&*tenure.context, tenure.replica.documents()?);
        let (roster, pulse) = (&cluster.view().roster, Some(cluster.pulse_mark()));
        let dated = roster.is_on(FORMAT_8).then(|| (tenure.age(), bucket.time_of_day()));
        head.deletion =
            Some(Deletion { cluster: roster.cluster_id(), pulse, end: self.end, dated });
        head.receipts.retain(|info| !lost.contains(&info.object));
        if documents.existing().is_err() {
            // This is the repair, so whatever does not fit the earlier claims may go too.
            head.claims.forget_earlier();
        }
        Ok(head.deleted_at.filter(|_| matches!(documents, Documents::Absent)))
    }

    async fn note_foreign_log(&mut self, is_deletion: bool) {
        let tail = |state: &State| Vec::from_iter(state.tail.iter().map(|entry| entry.position));
        let tail = self.tenure.replica.read(tail).unwrap_or_default();
        if is_deletion && Box::pin(is_log_foreign(self.tenure, &tail)).await {
            self.head.foreign_log_before = Some(self.end);
        }
    }

    fn update_metadata(&mut self, update: MetadataUpdate) {
        let (head, context) = (&mut self.head, &self.tenure.context);
        head.update_metadata(update);
        if let (Some(_), Some(contents)) = (update.retention, &head.contents) {
            let chosen = chosen_period(context, &head.properties);
            head.restore_points.set_period(contents, chosen, context.settings.time_to_undelete());
        }
    }

    fn change_purging(&mut self, change: PurgeChange) {
        match change {
            PurgeChange::Within(time) => self.head.purging.within = time,
            PurgeChange::Now => {
                self.head.ask_for_purge(self.end, self.tenure.context.bucket.time_of_day());
                self.head = self.head.without_history();
            }
        }
    }
}
