//! Compressed bodies. Inflating stops at the size limit, however small the input.

use std::io::{self, BufRead, Read, Write};

use flate2::Compression;
use flate2::bufread::MultiGzDecoder;
use flate2::write::GzEncoder;
use freshet_governor::spend;
use freshet_model::Error;
use http::HeaderMap;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};

use crate::limits::BodyMemory;

/// Smaller replies are not worth compressing.
pub(crate) const MIN_BYTES: usize = 1024;
/// How much is inflated between checks of the limits.
const STEP_BYTES: u64 = 1 << 20;
const DEFLATE_STEP_BYTES: usize = 64 << 10;
/// Inflating takes about one.
const DEFLATED_BYTE_NANOS: u64 = 5;
/// The decoder is given this much input at a time, and each byte of it counts for so long.
const INPUT_STEP_BYTES: usize = 4 << 10;
const INPUT_BYTE_NANOS: u64 = 10;

/// Input that counts as work when it is taken, since any amount of it may inflate to nothing.
struct Counted<'a>(&'a [u8]);

impl BufRead for Counted<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(&self.0[..self.0.len().min(INPUT_STEP_BYTES)])
    }

    fn consume(&mut self, bytes: usize) {
        spend(bytes as u64 * INPUT_BYTE_NANOS);
        self.0.consume(bytes);
    }
}

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

/// Whether the request's body is gzipped.
pub(crate) fn is_used(headers: &HeaderMap) -> Result<bool, Error> {
    match headers.get(CONTENT_ENCODING).map(|value| value.as_bytes()) {
        None => Ok(false),
        Some(coding) if coding.eq_ignore_ascii_case(b"identity") => Ok(false),
        Some(coding) if coding.eq_ignore_ascii_case(b"gzip") => Ok(true),
        Some(_) => Err(Error::Invalid("Content-Encoding must be gzip or identity".into())),
    }
}

/// Whether the client takes a gzipped reply.
pub(crate) fn is_accepted(headers: &HeaderMap) -> bool {
    let verdict_on = |name| {
        let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
        lists.flat_map(|list| list.split(',')).find_map(|entry| {
            let (coding, weight) = entry.split_once(';').unwrap_or((entry, ""));
            let weight = weight.trim().strip_prefix("q=").and_then(|q| q.parse::<f32>().ok());
            coding.trim().eq_ignore_ascii_case(name).then_some(weight != Some(0.0))
        })
    };
    // The star stands only for the codings that are not named.
    verdict_on("gzip").or_else(|| verdict_on("*")).unwrap_or(false)
}

pub(crate) fn inflate(body: &[u8], memory: &mut BodyMemory) -> Result<Vec<u8>, Error> {
    let mut decoder = MultiGzDecoder::new(Counted(body));
    let mut inflated = Vec::new();
    loop {
        spend(STEP_BYTES);
        let read = (&mut decoder).take(STEP_BYTES).read_to_end(&mut inflated);
        let read = read.map_err(|error| Error::Invalid(format!("invalid gzip body: {error}")))?;
        memory.grow_to(inflated.len())?;
        if (read as u64) < STEP_BYTES {
            return Ok(inflated);
        }
    }
}

/// Shows what a body inflates to without holding it all. [`inflate`] must have accepted the body.
#[inline(never)]
pub(crate) fn inflate_in_pieces(body: &[u8], mut visit: impl FnMut(&[u8])) {
    let (mut decoder, mut piece) = (MultiGzDecoder::new(Counted(body)), [0; 32 << 10]);
    while let Ok(length @ 1..) = decoder.read(&mut piece) {
        spend(length as u64);
        visit(&piece[..length]);
    }
}

pub(crate) fn deflate(body: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::with_capacity(body.len() / 2), Compression::fast());
    let written = body.chunks(DEFLATE_STEP_BYTES).try_for_each(|piece| {
        spend(piece.len() as u64 * DEFLATED_BYTE_NANOS);
        encoder.write_all(piece)
    });
    written.and_then(|()| encoder.finish()).expect("writing to memory succeeds")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Tenant;
    use crate::limits::Limits;

    #[test]
    fn inflating_stops_at_the_limit() {
        let governor = freshet_governor::Governor::new(1 << 30, 0);
        let limits = Limits { max_body_bytes: 3 << 20, ..Limits::default() };
        let inflate =
            |body: &[u8]| inflate(body, &mut BodyMemory::new(&governor, limits, Tenant(0)));
        let largest = vec![b' '; 3 << 20];
        assert_eq!(inflate(&deflate(&largest)).unwrap(), largest);
        assert!(matches!(inflate(&deflate(&vec![0; (3 << 20) + 1])), Err(Error::TooLarge(_))));
        assert!(matches!(inflate(&deflate(&largest)[..100]), Err(Error::Invalid(_))));
    }

    #[test]
    fn input_that_inflates_to_nothing_can_be_stopped() {
        let governor = freshet_governor::Governor::new(1 << 30, 0);
        let memory = || BodyMemory::new(&governor, Limits::default(), Tenant(0));
        let (member, time) = (deflate(b""), std::time::Duration::from_millis(2));
        let empty_blocks = [&member[..10], &[0, 0, 0, 255, 255].repeat(100_000), &member[10..]];
        for body in [member.repeat(20_000), empty_blocks.concat()] {
            assert_eq!(inflate(&body, &mut memory()).unwrap(), b"");
            assert!(freshet_governor::within(time, 0, || inflate(&body, &mut memory())).is_none());
            assert!(
                freshet_governor::within(time, 0, || inflate_in_pieces(&body, |_| ())).is_none()
            );
        }
    }

    #[test]
    fn a_weight_of_zero_declines_gzip() {
        let accepts = |value: &str| {
            is_accepted(&HeaderMap::from_iter([(ACCEPT_ENCODING, value.parse().unwrap())]))
        };
        assert!(accepts("gzip") && accepts("br, GZIP;q=0.5"));
        assert!(!accepts("identity") && !accepts("gzip; q=0.0, br"));
        assert!(accepts("*") && accepts("*;q=0, gzip"));
        assert!(!accepts("*;q=0") && !accepts("*, gzip;q=0"));
    }
}
