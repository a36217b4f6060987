//! What a deletion, a copy or the undoing of a deletion makes of the head.

use std::future::ready;
use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_model::request::LoadId;
use freshet_model::{Error, Properties, WriteOutcome};
use freshet_search::Purpose;
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use freshet_storage::head::life::Filling;
use freshet_storage::receipts::Receipt;
use freshet_storage::retention::copies::FinishedCopy;
use freshet_storage::retention::loan::Loan;
use parking_lot::Mutex;

use crate::owner::collect::Output;
use crate::owner::tenure::Tenure;
use crate::receipts::identity::Identity;
use crate::state::{Documents, Live};

/// What takes the place of a namespace's documents.
pub(crate) struct Replacement {
    /// They have no tail.
    pub documents: Documents,
    pub properties: Properties,
    /// From when each segment that has hidden rows counts as having waited to be purged.
    pub hidden_since: Vec<(ObjectId, i64)>,
    /// Their segments.
    pub outputs: Vec<Output>,
    /// The receipts of the log that they replace or bring back, if the replica lacks those.
    pub unloaded_receipts: Vec<Receipt>,
    /// What the client is told.
    pub outcome: WriteOutcome,
    /// The commit stamp of the deletion that it undoes, if it does.
    pub undoes: Option<i64>,
    /// The terms on which it may name the segments that it borrows.
    pub loan: Option<Loan>,
    /// Whether the head is to remember the outcome.
    pub is_polled: bool,
}

/// Where the rows of a replacement come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Provenance {
    /// This bulk load.
    Load(LoadId),
    /// An earlier state of the same name.
    OwnPast,
    /// Another name, or nowhere.
    Elsewhere,
}

/// A replacement that stays with whoever made it until a head that names it is sent. So a swap that is held back, or
/// that fails before then, costs a copy or a load nothing. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Offer {
    replacement: Arc<Mutex<Option<Replacement>>>,
    pub provenance: Provenance,
}

impl Offer {
    pub fn new(replacement: Replacement, provenance: Provenance) -> Self {
        Self { replacement: Arc::new(Mutex::new(Some(replacement))), provenance }
    }

    /// Looks at it or changes it, unless it has been taken.
    pub fn with<T>(&self, work: impl FnOnce(&mut Replacement) -> T) -> Option<T> {
        self.replacement.lock().as_mut().map(work)
    }

    /// All of it but its outputs, from which to make a head.
    pub(super) fn draft(&self) -> Result<Replacement, Error> {
        let draft = |it: &mut Replacement| Replacement {
            documents: it.documents.clone(),
            properties: it.properties.clone(),
            hidden_since: it.hidden_since.clone(),
            outputs: Vec::new(),
            unloaded_receipts: it.unloaded_receipts.clone(),
            outcome: it.outcome.clone(),
            loan: it.loan.clone(),
            ..*it
        };
        self.with(draft).ok_or_else(taken)
    }

    /// Empties it. Its objects can so be named by only one head.
    pub(super) fn take(&self) -> Result<Vec<Output>, Error> {
        Ok(self.replacement.lock().take().ok_or_else(taken)?.outputs)
    }
}

fn taken() -> Error {
    unavailable("another attempt has swapped these rows in")
}

impl Replacement {
    /// The segments that need a new loan. Those that a deleted namespace had borrowed are still lent to it.
    pub fn to_borrow(&self) -> Vec<ObjectId> {
        let borrowed = self.documents.borrowed_segments().into_iter().map(|info| info.object);
        borrowed.filter(|_| self.undoes.is_none()).collect()
    }

    /// Has a copy's rows count as written at `stamp`, so that whoever polls the destination finds them. Those of an
    /// undeletion have been there before.
    pub(super) async fn stamp_rows(&mut self, tenure: &Tenure, stamp: i64) -> Result<(), Error> {
        let (Documents::Live(live), None) = (&mut self.documents, self.undoes) else {
            return Ok(());
        };
        let (mut contents, hidden) = (live.contents(), ready(live.snapshot.checkpoint()));
        contents.stamp_rows(stamp);
        let Tenure { context, name, .. } = tenure;
        *live = Live::open_from(hidden, context, name, &contents, Purpose::Write).await?;
        Ok(())
    }

    /// Puts it in the place of all that `head` holds, as the change with this commit `stamp`.
    pub(super) fn install(
        &mut self,
        head: &mut Head,
        provenance: Provenance,
        (stamp, now): (i64, i64),
    ) -> Result<(), Error> {
        let is_lent = self.loan.as_ref().is_some_and(|loan| head.may_take_up(loan));
        if !is_lent && !self.to_borrow().is_empty() {
            return Err(unavailable("the source's segments were not borrowed in time"));
        }
        let Documents::Live(live) = &mut self.documents else {
            head.delete(stamp);
            return Ok(());
        };
        if head.encryption().is_some_and(|own| Some(own) != live.snapshot.schema().encryption) {
            return Err(unavailable(
                "the destination has meanwhile been created under another key",
            ));
        }
        let first_entry = std::mem::replace(&mut live.created_at, stamp);
        live.updated_at = stamp;
        // A copy only fills a namespace, so what was chosen for that stays.
        let (pinned_replicas, mut within) = (head.pinned_replicas, head.purging.within);
        let retention = self.properties.retention.or(head.properties.retention);
        let mut may_have_purged_rows = provenance == Provenance::OwnPast;
        if let Some(deletion) = self.undoes {
            // Only the restore point has kept its segments from being collected.
            let point = head.undeletable(now).filter(|_| head.deleted_at == Some(deletion));
            let point = point.ok_or_else(|| unavailable("the deletion has been overtaken"))?;
            let past = &point.past;
            may_have_purged_rows = point.delays_purge();
            live.created_at =
                if past.is_undated() { first_entry } else { past.contents.created_at };
            live.given_life = past.contents.given_life;
            within = past.purging.within;
        }
        head.fill(Filling {
            contents: live.contents(),
            properties: Properties { retention, ..self.properties.clone() },
            pinned_replicas,
            purge_within: within,
            hidden_since: self.hidden_since.clone(),
            tombstones_since: self.hidden_since.clone(),
            size: Some(live.snapshot.size()),
            restored_from: None,
        });
        if may_have_purged_rows {
            head.restart_purge();
        }
        if let Provenance::Load(id) = provenance {
            head.loads.end(id);
        }
        Ok(())
    }

    /// What the head is to remember of it, if anything.
    pub(super) fn record(&self, identity: Identity, stamp: i64) -> Option<FinishedCopy> {
        let key = identity.stored_key().filter(|_| self.is_polled)?;
        let rows = self.outcome.upserted.as_ref()?.rows;
        Some(FinishedCopy { key, stamp, rows, logical_bytes: self.outcome.logical_bytes })
    }
}
