//! Keeps the ids in a receipt from whoever lacks its idempotency key.
//!
//! A key is owed its first answer for five minutes, and that answer may list ids. With a short time to
//! purge within, those may have to leave the bucket sooner. So the answer is encrypted under a secret
//! that only the client has: the hash of its key, which is then stored nowhere. The receipt is filed
//! under a second hash instead. Whoever can guess the key can read the answer too.
//!
//! Nobody can guess a random key, so its answer is always encrypted, and no purge has to wait for it.
//!
//! The reply to an update describes the namespace. That description is kept in a second receipt, which is
//! saved with the first and expires with it. It is always encrypted, since it may outlive the namespace.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::digest::{Digest, SHA256, digest};
use bytes::Bytes;
use freshet_format::encoding;
use freshet_model::{Error, WriteOutcome};

use crate::age::Age;
use crate::errors::damaged;
use crate::receipts::{KeptAnswer, Kind, Receipt, Refusal, RequestHash};

/// The hash under which the encrypted receipt of `key` is filed.
pub fn alias(key: RequestHash) -> RequestHash {
    derive_hash("alias", key)
}

/// The hash under which the description in the answer to `key` is filed.
pub fn description_alias(key: RequestHash) -> RequestHash {
    derive_hash("description", key)
}

/// The hash under which the kind of an encrypted refusal to `key` is [filed](Receipt::kind_of_refusal).
pub fn refusal_alias(key: RequestHash) -> RequestHash {
    derive_hash("refusal", key)
}

/// Leaves a receipt as it is if it holds no ids.
pub fn encrypt(receipt: Receipt, is_key_random: bool) -> Receipt {
    let Kind::Keyed { key, answer: KeptAnswer::Plain { request, ref answer } } = receipt.kind
    else {
        return receipt;
    };
    if !receipt.may_hold_ids() {
        return receipt;
    }
    let mut bytes = Vec::new();
    encoding::write(answer, &[], &mut bytes);
    let answer = seal(key, bytes);
    let answer = KeptAnswer::Encrypted { request, answer, is_key_random };
    Receipt { issued: receipt.issued, kind: Kind::Keyed { key: alias(key), answer } }
}

/// Reads the answer of a [`KeptAnswer::Encrypted`].
pub fn decrypt(key: RequestHash, answer: &[u8]) -> Result<Result<WriteOutcome, Refusal>, Error> {
    encoding::read(&open(key, answer)?, &[]).map_err(|error| damaged("a receipt", error))
}

/// The second receipt of `key`. The stored form of the first has no place for a description.
pub fn encrypt_description(key: RequestHash, description: &[u8], issued: Age) -> Receipt {
    let (hash, answer) = (description_alias(key), seal(key, description.to_vec()));
    // It holds no ids, so no purge need wait for it.
    let answer = KeptAnswer::Encrypted { request: hash, answer, is_key_random: true };
    Receipt { issued, kind: Kind::Keyed { key: hash, answer } }
}

/// Reads what [`encrypt_description`] kept. `None` if a deletion had no room for it.
pub fn decrypt_description(key: RequestHash, kept: &KeptAnswer) -> Result<Option<Bytes>, Error> {
    let KeptAnswer::Encrypted { answer, .. } = kept else { return Ok(None) };
    Ok(Some(open(key, answer)?.into()))
}

fn seal(key: RequestHash, mut bytes: Vec<u8>) -> Bytes {
    // One key can get different answers over time, and no two may share a nonce.
    let nonce = digest(&SHA256, &[derive("nonce", key).as_ref(), &bytes].concat());
    let nonce: [u8; NONCE_LEN] = std::array::from_fn(|index| nonce.as_ref()[index]);
    cipher(key)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
        .expect("an answer is far shorter than the cipher's limit");
    [&nonce[..], &bytes].concat().into()
}

fn open(key: RequestHash, sealed: &[u8]) -> Result<Vec<u8>, Error> {
    let read = || {
        let (nonce, encrypted) = sealed.split_first_chunk()?;
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(*nonce), encrypted.to_vec());
        let length = cipher(key).open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    };
    read().ok_or_else(|| damaged("a receipt", "its key does not decrypt its answer"))
}

fn cipher(key: RequestHash) -> LessSafeKey {
    let key = UnboundKey::new(&CHACHA20_POLY1305, derive("cipher", key).as_ref());
    LessSafeKey::new(key.expect("a SHA-256 is as long as the cipher's key"))
}

fn derive_hash(purpose: &str, key: RequestHash) -> RequestHash {
    let digest = derive(purpose, key);
    RequestHash(u128::from_le_bytes(std::array::from_fn(|index| digest.as_ref()[index])))
}

fn derive(purpose: &str, RequestHash(key): RequestHash) -> Digest {
    digest(&SHA256, &[purpose.as_bytes(), &key.to_le_bytes()].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_in_an_encrypted_receipt_reads_its_answer_but_the_key_does() {
        let (key, request) = (RequestHash(1), RequestHash(2));
        let first = Err(Refusal::Invalid("the id jane.doe@example.com appears twice".into()));
        let kind =
            Kind::Keyed { key, answer: KeptAnswer::Plain { request, answer: first.clone() } };
        let stored = encrypt(Receipt { issued: Default::default(), kind }, false);
        let Kind::Keyed { key: filed_under, answer: KeptAnswer::Encrypted { answer, .. } } =
            &stored.kind
        else {
            panic!("{stored:?}")
        };
        assert!(decrypt(*filed_under, answer).is_err() && decrypt(request, answer).is_err());
        assert_eq!(decrypt(key, answer), Ok(first));
    }
}
