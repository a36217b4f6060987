//! What is remembered of an attempt that got a 424, because a customer's key was refused.
//!
//! That ends its call, so none of the call's other attempts may undo what happens once the key is back. But it decides
//! nothing, and its client may send the same again, even under the same idempotency key. So an attempt with a count stops
//! only lower counts. But a proxy may hold a twin that looks just the same, so one that shows a proxy stops every
//! repeat once the namespace has changed. A digest keeps neither counts nor ages, so once only that is left, the call
//! needs a new key.

use freshet_model::Error;
use freshet_storage::age::Age;
use freshet_storage::receipts::encrypted_answers::alias;
use freshet_storage::receipts::{Effect, Kind, Receipt, RequestHash};

use super::identity::{Identity, KeyOrigin, Reach};
use super::presence::Presence;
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
pub(crate) fn issue(identity: Identity, presence: Option<Presence>, now: Age) -> Option<Receipt> {
    let (request, retry_count) = match identity {
        Identity::Numbered { request, retry_count, .. } if identity.may_be_resend() => {
            (request, retry_count)
        }
        _ if presence.is_some_and(|it| it.is_proxied) => (place(identity)?.0, NO_COUNT),
        Identity::Keyed { retry_count: Some(1..), .. }
        | Identity::Keyed { origin: KeyOrigin::Deferral { .. }, .. } => place(identity)?,
        _ => return None,
    };
    // Even a first attempt is looked up by its key, so a digest must keep this whatever its count.
    let has_own_key = matches!(identity, Identity::Keyed { origin: KeyOrigin::Client, .. });
    let effect = has_own_key.then_some(Effect::NOTHING);
    Some(Receipt { issued: now, kind: Kind::Numbered { request, retry_count, effect } })
}

/// Whether a receipt could be that of a change, for all that a new owner can tell.
pub(crate) fn may_be_change(receipt: &Receipt) -> bool {
    !matches!(receipt.kind, Kind::Numbered { retry_count: NO_COUNT, .. })
}

/// Whether an attempt with this key has got a 424 within the window.
pub(crate) fn has_receipt(table: &ReceiptTable, identity: Identity, now: Age) -> bool {
    place(identity).is_some_and(|(hash, _)| table.numbered(hash, now).next().is_some())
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
