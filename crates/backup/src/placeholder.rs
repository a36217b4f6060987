//! Placeholders: what a key of the archive holds between its creation and the PUT of its real bytes.
//! The [lock](crate::lock) says why.

use bytes::Bytes;

const MAGIC: &[u8] = b"FRBP";

/// Nothing else in an archive is this small, so a listing tells them apart.
pub(crate) const BYTES: u64 = 20;

/// One of the command that has this `token`. Each PUT needs a new `nonce`, so that no two have the same tag.
pub(crate) fn encode(token: u64, nonce: u64) -> Bytes {
    [MAGIC, &token.to_le_bytes(), &nonce.to_le_bytes()].concat().into()
}

/// The token in `body`, if that is a placeholder.
pub(crate) fn token_in(body: &[u8]) -> Option<u64> {
    let rest = body.strip_prefix(MAGIC).filter(|_| body.len() as u64 == BYTES)?;
    rest.first_chunk().copied().map(u64::from_le_bytes)
}
