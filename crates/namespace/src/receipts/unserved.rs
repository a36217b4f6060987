//! What is remembered of an attempt that got a 424, because a customer's key was refused.
//!
//! That ends its call, so none of the call's other attempts may undo what happens once the key is back. But it decides
//! nothing, and its client may send the same again, even under the same idempotency key. So an attempt with a count stops
//! only lower counts, and one with none stops a repeat only if that writes what has changed since.

use freshet_model::{Error, Id};
use freshet_storage::age::Age;
use freshet_storage::receipts::encrypted_answers::alias;
use freshet_storage::receipts::{Kind, Receipt, RequestHash};

use super::identity::{Identity, KeyOrigin, Reach};
use super::table::ReceiptTable;

/// In place of a count, and beyond any that an SDK reaches.
const NO_COUNT: u8 = u8::MAX - 1;

/// Where its receipt is filed, and with which count. That of a numbered attempt is an ordinary one.
fn place(identity: Identity) -> Option<(RequestHash, u8)> {
    match identity {
        Identity::Anonymous { request, .. } => Some((alias(request), NO_COUNT)),
        Identity::Keyed { key, retry_count, origin: KeyOrigin::Client, .. } => {
            Some((alias(key), retry_count.unwrap_or(NO_COUNT)))
        }
        // A transport may copy a fetch.
        Identity::Keyed { key, origin: KeyOrigin::Deferral { .. }, .. } => {
            Some((alias(key), NO_COUNT))
        }
        Identity::Keyed { origin: KeyOrigin::Copy, .. } | Identity::Numbered { .. } => None,
    }
}

/// `None` if a receipt could stop nothing.
pub(crate) fn issue(identity: Identity, now: Age) -> Option<Receipt> {
    let (request, retry_count) = match identity {
        Identity::Numbered { request, retry_count, .. } if identity.may_be_resend() => {
            (request, retry_count)
        }
        _ => place(identity).filter(|(_, count)| *count > 0)?,
    };
    Some(Receipt { issued: now, kind: Kind::Numbered { request, retry_count, effect: None } })
}

/// Fills an empty `table` with the receipts of earlier owners. Any of them may stand for a change, but for those of this module.
pub(crate) fn inherit(table: &mut ReceiptTable, receipts: impl Iterator<Item = Receipt>) {
    let mut unserved = Vec::new();
    for receipt in receipts {
        let unknown_until = &mut table.last_changes.unknown_until;
        match receipt.kind {
            Kind::Numbered { request, retry_count: NO_COUNT, effect: None } => {
                unserved.push((receipt.issued, request))
            }
            _ => *unknown_until = Some(receipt.issued).max(*unknown_until),
        }
        table.remember(receipt);
    }
    for (issued, request) in unserved {
        let is_first = !has_changed(table, request, issued);
        table.last_changes.refusals.note(request, is_first, issued);
    }
}

fn has_changed(table: &ReceiptTable, hash: RequestHash, now: Age) -> bool {
    let mut answers = table.dated(hash, now).filter(|(count, _)| *count == NO_COUNT);
    answers.any(|(_, (issued, _))| table.last_changes.may_be_any_since(Reach::Everything, issued))
}

/// Whether the attempt could undo what has happened since its twin got a 424. One with a lower count is refused.
pub(crate) fn may_undo(table: &ReceiptTable, identity: Identity, now: Age) -> Result<bool, Error> {
    let Some((hash, own)) = place(identity) else { return Ok(false) };
    if table.numbered(hash, now).any(|(count, _)| own < count && count != NO_COUNT) {
        return Err(Error::Overtaken);
    }
    Ok(has_changed(table, hash, now))
}

/// Whether a 424 is all that the request has had, and it writes some rows, of which none has changed since.
pub(crate) fn may_write<'a>(
    table: &ReceiptTable,
    identity: Identity,
    ids: impl Iterator<Item = &'a Id>,
) -> bool {
    let (mut ids, refusals) = (ids.peekable(), &table.last_changes.refusals);
    ids.peek().is_some() && place(identity).is_some_and(|(hash, _)| refusals.may_write(hash, ids))
}
