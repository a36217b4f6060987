//! Encrypts a value that a client is to hand back, so that any node can read it, and no client can read or change it.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshet_cluster::Secret;
use freshet_format::encoding;
use freshet_host::Host;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

/// Room for a token with no body.
const USUAL_BYTES: usize = 512;

/// What is sealed for one `purpose` opens for no other.
pub(crate) fn seal(value: &impl Serialize, host: &Host, secret: &Secret, purpose: &str) -> String {
    let random = host.token().to_le_bytes();
    let nonce: [u8; NONCE_LEN] = std::array::from_fn(|index| random[index]);
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    encoding::write(value, &[], &mut bytes);
    cipher(secret, purpose)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
        .expect("a token is far shorter than the cipher's limit");
    URL_SAFE_NO_PAD.encode([&nonce[..], &bytes].concat())
}

pub(crate) fn open<T: DeserializeOwned>(text: &str, secret: &Secret, purpose: &str) -> Option<T> {
    let mut sealed = URL_SAFE_NO_PAD.decode(text).ok()?;
    let (nonce, encrypted) = sealed.split_first_chunk_mut()?;
    let nonce = Nonce::assume_unique_for_key(*nonce);
    let plain = cipher(secret, purpose).open_in_place(nonce, Aad::empty(), encrypted).ok()?;
    encoding::read(plain, &[]).ok()
}

fn cipher(Secret(secret): &Secret, purpose: &str) -> LessSafeKey {
    let key = Sha256::new_with_prefix(purpose).chain_update(secret);
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key.finalize());
    LessSafeKey::new(key.expect("a SHA-256 is as long as the cipher's key"))
}
