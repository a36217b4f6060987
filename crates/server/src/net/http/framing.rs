//! Finds the end of a request's body, which has a length or comes in chunks.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use http::HeaderName;

/// Bounds a chunk's size with its extensions, and each trailer.
const MAX_LINE_BYTES: usize = 4 << 10;
const MAX_TRAILERS: u8 = 16;

/// What comes next of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Framing {
    /// So many bytes, and then its end.
    Length(u64),
    ChunkSize,
    /// So many bytes, and then the end of a line.
    Chunk(u64),
    /// These are passed over. So many more may come.
    Trailers(u8),
    /// Nothing more can be read.
    Broken,
}

impl Default for Framing {
    fn default() -> Self {
        Self::Length(0)
    }
}

impl Framing {
    /// Takes as much of the body as there is at the start of `input`, which may be nothing.
    pub fn take(&mut self, input: &mut BytesMut) -> io::Result<Bytes> {
        if let Self::Length(left) = self {
            let bytes = (*left).min(input.len() as u64);
            *left -= bytes;
            return Ok(input.split_to(bytes as usize).freeze());
        }
        let mut data = Vec::new();
        while let Some(next) = self.step(input, &mut data) {
            *self = next;
        }
        if *self == Self::Broken {
            return Err(io::Error::other("a chunk is malformed"));
        }
        Ok(data.into())
    }

    /// `None` if that needs more input, or there is nothing left to do.
    fn step(self, input: &mut BytesMut, data: &mut Vec<u8>) -> Option<Self> {
        if let Self::Chunk(left @ 1..) = self {
            let bytes = left.min(input.len() as u64) as usize;
            data.extend_from_slice(&input[..bytes]);
            input.advance(bytes);
            return (bytes > 0).then_some(Self::Chunk(left - bytes as u64));
        }
        if matches!(self, Self::Length(_) | Self::Broken) {
            return None;
        }
        let Some(end) = input.iter().take(MAX_LINE_BYTES).position(|byte| *byte == b'\n') else {
            return (input.len() >= MAX_LINE_BYTES).then_some(Self::Broken);
        };
        let line = input[..end].strip_suffix(b"\r").filter(|line| !line.contains(&b'\r'));
        let next = line.and_then(|line| self.after(line));
        input.advance(end + 1);
        Some(next.unwrap_or(Self::Broken))
    }

    fn after(self, line: &[u8]) -> Option<Self> {
        match (self, line) {
            (Self::Chunk(_), []) => Some(Self::ChunkSize),
            (Self::Trailers(_), []) => Some(Self::Length(0)),
            (Self::Trailers(left), _) => {
                HeaderName::from_bytes(&line[..line.iter().position(|byte| *byte == b':')?])
                    .ok()?;
                Some(Self::Trailers(left.checked_sub(1)?))
            }
            (Self::ChunkSize, _) => {
                let size = number(line.split(|byte| *byte == b';').next()?.trim_ascii_end(), 16)?;
                Some(if size == 0 { Self::Trailers(MAX_TRAILERS) } else { Self::Chunk(size) })
            }
            _ => None,
        }
    }
}

/// Unlike `from_str_radix`, it takes no sign.
pub(super) fn number(digits: &[u8], radix: u32) -> Option<u64> {
    let append = |sum: u64, digit: &u8| {
        sum.checked_mul(radix.into())?.checked_add(char::from(*digit).to_digit(radix)?.into())
    };
    digits.iter().try_fold(0, append).filter(|_| !digits.is_empty())
}
