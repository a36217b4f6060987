//! Changing what a head holds: swap the head, then update the replica, then discard what is replaced.
//!
//! Creation, publishing, deletion, the end of a copy and updates of metadata all go through here,
//! and the order matters.
//!
//! 1. New objects are marked as kept *before* the swap is sent. Its outcome may never be known, and
//!    deleting an object that a saved head names would lose data.
//! 2. The replica follows only a *saved* head. Otherwise a query could see a deletion that a
//!    successor then undoes.
//! 3. Old objects are discarded last, so that their grace period starts once no new query can find
//!    them. Those that are still wanted are not, since the same swap takes a restore point of them.
//!
//! If the generation rises, the owner is [silent](crate::owner::tenure) from the swap until the update.
//! If the head is saved and the replica cannot follow, the two would disagree, so the tenure ends.

use freshet_model::Error;
use freshet_storage::head::life::Filling;
use freshet_storage::head::{Contents, Head, SavedHead};
use tokio::sync::MutexGuard;

use crate::owner::collect::{Collector, Output};
use crate::owner::ending::Ending;
use crate::owner::retention::keep_what_is_wanted;
use crate::owner::tenure::Tenure;
use crate::replica::{Superseded, Update};
use crate::state::{Documents, TailEntry};

/// The next head, and what goes with it.
pub(crate) struct HeadChange {
    /// A [revision](Tenure::revise) of the saved head.
    pub head: Head,
    /// The objects that it is the first to name.
    pub outputs: Vec<Output>,
    /// Brings the replica in line with it.
    pub update: Update,
}

impl HeadChange {
    /// One that leaves the documents and the segments as they are.
    pub fn bare(head: Head) -> Self {
        Self { head, outputs: Vec::new(), update: Update::Publish(Vec::new()) }
    }
}

/// Ends the restore points whose retention is over.
pub(crate) async fn expire_points(tenure: &Tenure, collector: &Collector) -> Result<(), Error> {
    let mut saved = tenure.head.lock().await;
    tenure.context.persist(|| collector.ensure_marker()).await?;
    // Once the tenure has ended, the head may be a successor's.
    tenure.replica.read(|_| ())?;
    let mut head = tenure.revise(&saved);
    head.restore_points.expire(tenure.context.bucket.time_of_day());
    change_head(tenure, collector, &mut saved, HeadChange::bare(head)).await
}

/// Makes the head say that the namespace exists, if so far only its log does.
pub(crate) async fn record_creation(
    tenure: &Tenure,
    collector: &Collector,
    mut saved: MutexGuard<'_, SavedHead>,
) -> Result<(), Error> {
    if saved.head.contents.is_none()
        && let Documents::Live(live) = tenure.replica.documents()?
    {
        let mut head = tenure.revise(&saved);
        // Nothing is indexed yet, so the log can still give every state since the first.
        head.fill(Filling::by_write(Contents { updated_at: live.created_at, ..live.contents() }));
        change_head(tenure, collector, &mut saved, HeadChange::bare(head)).await?;
    }
    Ok(())
}

/// The caller holds the head's lock. After an error, `saved` shows whether the swap is known to stand.
pub(crate) async fn change_head(
    tenure: &Tenure,
    collector: &Collector,
    saved: &mut SavedHead,
    HeadChange { mut head, outputs, update }: HeadChange,
) -> Result<(), Error> {
    keep_what_is_wanted(tenure, &saved.head, &mut head)?;
    outputs.into_iter().for_each(Output::keep);
    let old = saved.head.clone();
    tenure.swap_head(saved, head).await?;

    // Commits may have gone on during the swap. From here they wait, but queries do not.
    let is_publish = matches!(update, Update::Publish(_));
    let applied = tenure.replica.apply(update, Some(&saved.head)).await;
    let Superseded { documents, entries } = applied.inspect_err(|_| tenure.end(Ending::Untidy))?;
    if let Ok(current @ (Documents::Absent | Documents::Live(_))) = tenure.replica.documents() {
        let segments = current.segments();
        let infos = segments.iter().map(|segment| segment.info());
        assert!(infos.eq(saved.head.segments()), "the replica follows the head");
    }

    if is_publish && tenure.context.tracks_changes() && may_purge(&old, &entries, &saved.head) {
        tenure.context.changes.note_rewrite(&tenure.name);
    }
    tenure.feed.publish(&saved.head);
    collector.discard_replaced(&old, &saved.head, &entries);
    if matches!(documents, Documents::Damaged(_)) {
        // We never learnt which log entries there are. The next sweep lists them.
        collector.leave_to_sweep();
    }
    if !entries.is_empty() {
        tenure.backlog.lock().drain(&entries, tenure.context.host.now());
        tenure.charge_excess();
    }
    Ok(())
}

/// Whether the `new` head may lack a value that the `old` had, in its segments or in the `folded` entries. A backup
/// that still has that must then be told.
fn may_purge(old: &Head, folded: &[TailEntry], new: &Head) -> bool {
    let rows = |head: &Head| head.segments().iter().map(|it| it.rows as usize).sum::<usize>();
    let is_kept = old.segments().iter().zip(new.segments()).filter(|(a, b)| a.object == b.object);
    is_kept.count() < old.segments().len()
        || rows(new) < rows(old) + folded.iter().map(|it| it.upserts).sum::<usize>()
}
