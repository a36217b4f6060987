//! How the messages between members become bytes.
//!
//! Most are [envelopes](envelope), like stored objects. One that carries bulk, such as a client's request,
//! is `length of the fields (4) | fields | body` instead, so that its body is neither parsed nor copied on
//! arrival. Both use the same [`encoding`], and can change in the same ways.

use bytes::Bytes;
use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError, encoding};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Service;

/// Room for the encoded fields of a usual message.
const FIELDS_BYTES: usize = 384;
const LENGTH_BYTES: usize = size_of::<u32>();

/// A message that begins a call.
pub trait Rpc: Wire + Send + 'static {
    /// The part of the callee that reads it.
    const SERVICE: Service;
}

/// A value that crosses between members.
pub trait Wire: Serialize + DeserializeOwned {
    /// Its first bytes, if it must be told from other messages to the same service.
    const PREFIX: &[u8] = b"";

    /// The bytes that follow the encoded fields.
    fn body(&mut self) -> Option<&mut Bytes> {
        None
    }

    /// The bytes to send.
    fn encode(mut self) -> Bytes {
        let body = self.body().map(std::mem::take).unwrap_or_default();
        let start = Self::PREFIX.len() + LENGTH_BYTES;
        let mut bytes = Vec::with_capacity(start + FIELDS_BYTES + body.len());
        bytes.extend_from_slice(Self::PREFIX);
        bytes.resize(start, 0);
        encoding::write(&self, &[], &mut bytes);
        let length = u32::try_from(bytes.len() - start).expect("fields are far below 4 GiB");
        bytes[Self::PREFIX.len()..start].copy_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(&body);
        bytes.into()
    }

    /// Reads what [`Self::encode`] wrote.
    fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let (fields, rest) = bytes
            .strip_prefix(Self::PREFIX)
            .and_then(<[u8]>::split_first_chunk)
            .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
            .ok_or_else(|| Damaged::new("truncated message"))?;
        let mut value: Self = encoding::read(fields, &[])?;
        if let Some(body) = value.body() {
            *body = bytes.slice_ref(rest);
        }
        Ok(value)
    }
}

impl<T: Stored> Wire for T {
    fn encode(self) -> Bytes {
        envelope::encode(&self)
    }

    fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        envelope::decode(bytes)
    }
}

/// A reply that says only that the call has run.
#[derive(Serialize, Deserialize)]
pub struct Ack;

impl Wire for Ack {
    fn encode(self) -> Bytes {
        Bytes::new()
    }

    fn decode(_: &Bytes) -> Result<Self, DecodeError> {
        Ok(Self)
    }
}
