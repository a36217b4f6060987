//! What the reply to an update says of the namespace.
//!
//! An update of the schema, the settings or the purging is answered with the whole of that. Once it is
//! confirmed, the namespace may have changed again, or be gone. So the description is made *before* the
//! update is saved. If that has a key, it is saved with the receipt, and every resend gets the same.

use bytes::Bytes;
use freshet_format::encoding;
use freshet_model::{Error, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::receipts::encrypted_answers::{
    decrypt_description, description_alias, encrypt_description,
};
use freshet_storage::receipts::{Receipt, RequestHash};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::identity::Identity;
use super::table::ReceiptTable;

/// For [`WriteOutcome::description`].
pub(crate) fn encode(description: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    encoding::write(description, &[], &mut bytes);
    bytes.into()
}

/// `None` if the namespace is damaged, or an earlier build answered the update's key.
pub(crate) fn described<T: DeserializeOwned>(outcome: &WriteOutcome) -> Option<T> {
    encoding::read(outcome.description.as_ref()?, &[]).ok()
}

/// The receipt to save beside the attempt's own, if its `outcome` has a description.
pub(crate) fn issue(identity: Identity, outcome: &WriteOutcome, now: Age) -> Option<Receipt> {
    let Identity::Keyed { key, .. } = identity else { return None };
    Some(encrypt_description(key, outcome.description.as_ref()?, now))
}

/// The first `outcome` of `key`, with its description again. If that was given up, so is the answer.
pub(crate) fn restore(
    table: &ReceiptTable,
    key: RequestHash,
    outcome: WriteOutcome,
    now: Age,
) -> Result<WriteOutcome, Error> {
    let Some(kept) = table.keyed(description_alias(key), now) else { return Ok(outcome) };
    let description = decrypt_description(key, &kept)?.ok_or(Error::Ambiguous)?;
    Ok(WriteOutcome { description: Some(description), ..outcome })
}
