//! The one home of a namespace's receipts: it judges each attempt at a change, and records each final answer.
//!
//! A receipt counts from the moment that it is recorded, and waits here until the sequencer closes its group.

use std::time::Duration;

use freshet_model::{Error, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::receipts::Receipt;
use freshet_storage::receipts::encrypted_answers::encrypt;

use super::descriptions;
use super::duplicates::{self, Earlier, Verdict};
use super::identity::Identity;
use super::table::ReceiptTable;

pub(crate) struct Ledger {
    /// It must have every receipt of earlier owners before any attempt is judged.
    pub table: ReceiptTable,
    /// Whether a receipt could outlast the time in which the ids that it holds must be purged.
    pub encrypts_answers: bool,
    for_log: Vec<Receipt>,
    for_head: Vec<Receipt>,
}

/// Where a receipt is to be saved.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Place {
    /// In the open group's entry.
    Log,
    /// In an object that the head names, which can be read without the customer's key.
    Head,
}

/// The receipts that one answer leaves.
pub(crate) struct Issued {
    is_key_random: bool,
    answer: Option<Receipt>,
    /// That of a key's description, or of a count's mark.
    second: Option<Receipt>,
}

impl Issued {
    /// For an attempt that gets `answer`, and that `is_change` unless it leaves everything as it was.
    pub fn new(
        identity: Identity,
        answer: Result<&WriteOutcome, &Error>,
        is_change: bool,
        now: Age,
    ) -> Self {
        let description = answer.ok().and_then(|it| descriptions::issue(identity, it, now));
        let answer = duplicates::issue(identity, answer, is_change, now);
        Self {
            is_key_random: matches!(identity, Identity::Keyed { is_key_random: true, .. }),
            second: description.or_else(|| duplicates::issue_for_mark(identity, answer.as_ref()?)),
            answer,
        }
    }

    /// For an attempt that gets a 424.
    pub fn for_refused_key(identity: Identity, now: Age) -> Self {
        let answer = duplicates::issue_for_refused_key(identity, now);
        Self { is_key_random: false, answer, second: None }
    }

    pub fn is_empty(&self) -> bool {
        self.answer.is_none()
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.second.as_ref().map_or(0, Receipt::backlog_bytes)
    }

    pub fn into_receipts(self) -> impl Iterator<Item = Receipt> {
        self.answer.into_iter().chain(self.second)
    }
}

impl Ledger {
    pub fn new(window: Duration) -> Self {
        let (for_log, for_head) = Default::default();
        Self { table: ReceiptTable::new(window), encrypts_answers: false, for_log, for_head }
    }

    /// Whether an attempt may be applied. `earlier` is what the digests know of its call.
    pub fn judge(&self, identity: Identity, earlier: &Earlier, now: Age) -> Result<Verdict, Error> {
        let verdict = duplicates::judge(&self.table, identity, now)?;
        if verdict == Verdict::Apply
            && let Some(trace) = earlier.clone()?
        {
            return Ok(duplicates::judge_by_digest(&self.table, identity, trace, now));
        }
        Ok(verdict)
    }

    /// Makes the receipts count. Their answer must not be given until they have been saved in that `place`.
    pub fn record(&mut self, issued: Issued, place: Place) {
        let is_key_random = issued.is_key_random;
        let encrypts = is_key_random || self.encrypts_answers;
        for receipt in issued.into_receipts() {
            let kind = if encrypts { receipt.kind_of_refusal() } else { Vec::new() };
            let receipt = if encrypts { encrypt(receipt, is_key_random) } else { receipt };
            for receipt in [receipt].into_iter().chain(kind) {
                self.table.remember(receipt.clone());
                self.unsaved(place).push(receipt);
            }
        }
    }

    /// The receipts that were recorded for this `place` since the last call.
    pub fn take(&mut self, place: Place) -> Vec<Receipt> {
        std::mem::take(self.unsaved(place))
    }

    fn unsaved(&mut self, place: Place) -> &mut Vec<Receipt> {
        match place {
            Place::Log => &mut self.for_log,
            Place::Head => &mut self.for_head,
        }
    }
}
