//! What a deletion, a copy or the undoing of a deletion makes of the head.

use std::future::ready;

use freshet_format::ObjectId;
use freshet_model::{Error, Properties, WriteOutcome};
use freshet_search::Purpose;
use freshet_storage::errors::unavailable;
use freshet_storage::head::Head;
use freshet_storage::head::life::Filling;
use freshet_storage::receipts::Receipt;
use freshet_storage::retention::copies::FinishedCopy;
use freshet_storage::retention::loan::Loan;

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
    pub(super) fn install(&mut self, head: &mut Head, stamp: i64, now: i64) -> Result<(), Error> {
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
        if let Some(deletion) = self.undoes {
            // Only the restore point has kept its segments from being collected.
            let point = head.undeletable(now).filter(|_| head.deleted_at == Some(deletion));
            let past = &point.ok_or_else(|| unavailable("the deletion has been overtaken"))?.past;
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
        Ok(())
    }

    /// What the head is to remember of it, if anything.
    pub(super) fn record(&self, identity: Identity, stamp: i64) -> Option<FinishedCopy> {
        let key = identity.stored_key().filter(|_| self.is_polled)?;
        let rows = self.outcome.upserted.as_ref()?.rows;
        Some(FinishedCopy { key, stamp, rows, logical_bytes: self.outcome.logical_bytes })
    }
}
