//! Reads a request's first line and headers, and what they say about the connection.

use std::mem::MaybeUninit;

use bytes::{Buf, BytesMut};
use http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING};
use http::request::Parts as Head;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, Version};
use httparse::{Header, Status};

use self::NoRequest::{Malformed, TooLarge};
use super::framing::{Framing, number};

/// Bounds a request's head, and each read of a body.
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADERS: usize = 100;

/// Why there is no further request.
#[derive(Debug, PartialEq, Eq)]
pub(in crate::net) enum NoRequest {
    Ended,
    Malformed,
    TooLarge,
}

/// How a request is to be read and answered. The default is for one that could not be read.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Terms {
    pub framing: Framing,
    pub keeps_alive: bool,
    /// The client waits for a 100 before it sends the body.
    pub awaits_invitation: bool,
    pub wants_only_head: bool,
    /// It speaks HTTP/1.0.
    pub is_old: bool,
}

/// Moves a head from the start of `input` into `head`, if it is whole. Earlier calls have looked at `seen_bytes`.
pub(super) fn take(
    input: &mut BytesMut,
    seen_bytes: &mut usize,
    head: &mut Head,
) -> Result<Option<Terms>, NoRequest> {
    input.advance(input.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count());
    let bytes = &input[..input.len().min(MAX_HEAD_BYTES)];
    let seen_bytes = std::mem::replace(seen_bytes, bytes.len());
    // Parsing it all again for each byte that trickles in would take seconds.
    let has_empty_line = |it: &[u8]| it == b"\n\r\n" || it.ends_with(b"\n\n");
    let may_be_whole = match seen_bytes {
        0 => !bytes.is_empty(),
        _ => bytes[seen_bytes.saturating_sub(2)..].windows(3).any(has_empty_line),
    };
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut []);
    let length = match may_be_whole.then(|| request.parse_with_uninit_headers(bytes, &mut headers))
    {
        Some(Ok(Status::Complete(length))) => length,
        Some(Err(httparse::Error::TooManyHeaders)) => return Err(TooLarge),
        Some(Err(_)) => return Err(Malformed),
        _ if bytes.len() == MAX_HEAD_BYTES => return Err(TooLarge),
        _ => return Ok(None),
    };
    let terms = fill_in(&request, head).ok_or(Malformed)?;
    input.advance(length);
    Ok(Some(terms))
}

fn fill_in(request: &httparse::Request<'_, '_>, head: &mut Head) -> Option<Terms> {
    let is_old = request.version? == 0;
    head.version = if is_old { Version::HTTP_10 } else { Version::HTTP_11 };
    head.method = Method::from_bytes(request.method?.as_bytes()).ok()?;
    head.uri = Uri::try_from(request.path?).ok()?;
    replace_headers(&mut head.headers, request.headers)?;
    let terms = terms_of(request.headers, is_old)?;
    Some(Terms { wants_only_head: head.method == Method::HEAD, ..terms })
}

/// A client mostly repeats its last request's headers, and so the map that was built for those is kept.
fn replace_headers(map: &mut HeaderMap, headers: &[Header<'_>]) -> Option<()> {
    let is_same =
        |(name, new): (&HeaderName, &Header)| new.name.eq_ignore_ascii_case(name.as_str());
    if map.len() == headers.len()
        && map.keys_len() == map.len()
        && map.keys().zip(headers).all(is_same)
    {
        for (value, new) in map.values_mut().zip(headers).filter(|(old, new)| **old != new.value) {
            *value = HeaderValue::from_bytes(new.value).ok()?;
        }
        return Some(());
    }
    map.clear();
    for Header { name, value } in headers {
        let name = HeaderName::from_bytes(name.as_bytes()).ok()?;
        map.try_append(name, HeaderValue::from_bytes(value).ok()?).ok()?;
    }
    Some(())
}

/// `None` if the body's end is in doubt.
fn terms_of(headers: &[Header<'_>], is_old: bool) -> Option<Terms> {
    let (mut length, mut is_chunked, mut expects) = (None, false, false);
    let (mut asks_to_close, mut asks_to_keep) = (false, false);
    for &Header { name, value } in headers {
        let is = |known: HeaderName| name.eq_ignore_ascii_case(known.as_str());
        if is(CONTENT_LENGTH) {
            let bytes = number(value, 10)?;
            (*length.get_or_insert(bytes) == bytes).then_some(())?;
        } else if is(TRANSFER_ENCODING) {
            (!is_old && !is_chunked && value.eq_ignore_ascii_case(b"chunked")).then_some(())?;
            is_chunked = true;
        } else if is(CONNECTION) {
            for option in value.split(|byte| *byte == b',').map(<[u8]>::trim_ascii) {
                asks_to_close |= option.eq_ignore_ascii_case(b"close");
                asks_to_keep |= option.eq_ignore_ascii_case(b"keep-alive");
            }
        } else if is(EXPECT) {
            expects = value.eq_ignore_ascii_case(b"100-continue");
        }
    }
    let framing =
        if is_chunked { Framing::ChunkSize } else { Framing::Length(length.unwrap_or(0)) };
    // A proxy may have gone by the length, and would then take the next reply for another request's.
    let is_ambiguous = is_chunked && length.is_some();
    Some(Terms {
        awaits_invitation: expects && !is_old && framing != Framing::Length(0),
        keeps_alive: !asks_to_close && !is_ambiguous && (asks_to_keep || !is_old),
        wants_only_head: false,
        framing,
        is_old,
    })
}
