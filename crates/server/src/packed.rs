//! A usual query and its answer between nodes, as fixed fields without names. It needs `format-8`.
//!
//! Writing and reading the names of a [`Message`]'s fields took as long as parsing the query. This form cannot
//! grow, so whatever it has no field for goes as a [`Message`] or an [`Outcome`]. A callee answers in this form
//! only if it was asked in it. Numbers are little-endian, and neither prefix is a length that those could begin with.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use freshet_api::Returned;
use freshet_cluster::{Incarnation, RosterVersion, Wire};
use freshet_format::{Damaged, DecodeError};
use freshet_governor::Stages;
use freshet_model::Name;

use crate::facts::{Facts, Search};
use crate::forward::{Attempt, Message, Outcome, Request};
use crate::keys::Tenant;
use crate::limits::SMALL_BODY_BYTES;
use crate::reply::{News, Reply};

const QUERY: &[u8] = b"FMQ1";
const ANSWER: &[u8] = b"FMA1";
/// Room for all but the name and the body.
const FIELDS_BYTES: usize = 128;

/// Whether a call's `body` is a packed query.
pub(crate) fn is_query(body: &[u8]) -> bool {
    body.starts_with(QUERY)
}

/// Whose it is, if it is one.
pub(crate) fn tenant_of(body: &[u8]) -> Option<Tenant> {
    let mut fields = Fields(body.strip_prefix(QUERY)?);
    let (_flags, _id) = (fields.flags::<5>()?, fields.number()?);
    fields.number().map(Tenant)
}

/// `None` unless it is a usual query.
pub(crate) fn pack_query(request: &Request, attempt: &Attempt) -> Option<Bytes> {
    let Attempt { may_claim, from_memory, known_replicas, holders, unwatched_until, .. } = *attempt;
    let Request { name, body, gzipped, accepts_gzip, lists_ids, retry_count, .. } = request;
    let has_more_to_say = unwatched_until.is_some() || attempt.refusals.is_some();
    if !request.is_plain_query() || has_more_to_say || body.len() > SMALL_BODY_BYTES {
        return None;
    }
    let mut bytes = Vec::with_capacity(FIELDS_BYTES + name.as_str().len() + body.len());
    bytes.put_slice(QUERY);
    bytes.put_slice(&[may_claim, from_memory, *gzipped, *accepts_gzip, *lists_ids].map(u8::from));
    [request.id, request.tenant.0].into_iter().for_each(|it| bytes.put_u64_le(it));
    [attempt.waited, attempt.time_left].into_iter().for_each(|it| put_time(&mut bytes, it));
    put_option(&mut bytes, *retry_count, Vec::put_u8);
    put_option(&mut bytes, known_replicas, Vec::put_u64_le);
    for holder in holders {
        put_option(&mut bytes, holder, |bytes, Incarnation { admitted, token }| {
            bytes.put_u64_le(admitted.0);
            bytes.put_u64_le(token);
        });
    }
    bytes.put_u8(name.as_str().len().try_into().ok()?);
    bytes.put_slice(name.as_str().as_bytes());
    bytes.put_slice(body);
    Some(bytes.into())
}

/// Reads the body of a call to a node's router, in either form.
pub(crate) fn read_message(bytes: &Bytes) -> Result<Message, DecodeError> {
    match bytes.strip_prefix(QUERY) {
        Some(fields) => unpack_query(bytes, Fields(fields)).ok_or_else(unreadable),
        None => Message::decode(bytes),
    }
}

fn unpack_query(bytes: &Bytes, mut fields: Fields<'_>) -> Option<Message> {
    let [may_claim, from_memory, gzipped, accepts_gzip, lists_ids] = fields.flags()?;
    let (id, tenant) = (fields.number()?, Tenant(fields.number()?));
    let (waited, time_left) = (fields.time()?, fields.time()?);
    let (retry_count, known_replicas) =
        (fields.option(Fields::byte)?, fields.option(Fields::number)?);
    let holders = [fields.option(Fields::incarnation)?, fields.option(Fields::incarnation)?];
    let name_bytes = fields.byte()?.into();
    let (name, body) = fields.0.split_at_checked(name_bytes)?;
    let name = Name::new(str::from_utf8(name).ok()?).ok()?;
    let query = Request::query(name, tenant, bytes.slice_ref(body));
    Some(Message::Request {
        request: Request { id, gzipped, accepts_gzip, lists_ids, retry_count, ..query },
        attempt: Attempt {
            may_claim,
            from_memory,
            known_replicas,
            holders,
            unwatched_until: None,
            refusals: None,
            waited,
            time_left,
        },
    })
}

/// `None` unless it is a usual answer.
pub(crate) fn pack_answer(outcome: &Outcome) -> Option<Bytes> {
    let Outcome::Replied(reply) = outcome else { return None };
    let (search, search_delay) =
        (reply.facts.search?, reply.news.as_ref().map(|it| it.search_delay));
    // Whatever else a reply may come to say, it is packed only if unpacking would give it back.
    let is_usual = reply.body.len() <= SMALL_BODY_BYTES
        && *reply == answer(search, search_delay, reply.gzipped, reply.body.clone());
    is_usual.then(|| {
        let Search(stages, searched_bytes, Returned(rows, returned_bytes), stamp) = search;
        let mut bytes = Vec::with_capacity(FIELDS_BYTES + reply.body.len());
        bytes.put_slice(ANSWER);
        bytes.put_u8(reply.gzipped.into());
        stages.to_numbers().into_iter().for_each(|it| bytes.put_u32_le(it));
        [searched_bytes, rows, returned_bytes].into_iter().for_each(|it| bytes.put_u64_le(it));
        bytes.put_i64_le(stamp);
        put_option(&mut bytes, search_delay, put_time);
        bytes.put_slice(&reply.body);
        bytes.into()
    })
}

/// Reads the reply to a packed query, in either form.
pub(crate) fn read_outcome(bytes: &Bytes) -> Result<Outcome, DecodeError> {
    match bytes.strip_prefix(ANSWER) {
        Some(fields) => unpack_answer(bytes, Fields(fields)).ok_or_else(unreadable),
        None => Outcome::decode(bytes),
    }
}

fn unpack_answer(bytes: &Bytes, mut fields: Fields<'_>) -> Option<Outcome> {
    let ([gzipped], mut stages) = (fields.flags()?, Stages::default().to_numbers());
    for number in &mut stages {
        *number = fields.0.try_get_u32_le().ok()?;
    }
    let (searched_bytes, returned) =
        (fields.number()?, Returned(fields.number()?, fields.number()?));
    let stamp = fields.0.try_get_i64_le().ok()?;
    let search = Search(Stages::from_numbers(stages), searched_bytes, returned, stamp);
    let search_delay = fields.option(Fields::time)?;
    Some(Outcome::Replied(answer(search, search_delay, gzipped, bytes.slice_ref(fields.0))))
}

fn answer(search: Search, search_delay: Option<Duration>, gzipped: bool, body: Bytes) -> Reply {
    let news = search_delay.map(|search_delay| News { search_delay, replicas: None });
    let facts = Facts { search: Some(search), ..Facts::default() };
    Reply { gzipped, news, facts, ..Reply::ok(body) }
}

fn unreadable() -> DecodeError {
    Damaged::new("malformed packed message").into()
}

fn put_time(bytes: &mut Vec<u8>, time: Duration) {
    bytes.put_u64_le(time.as_nanos().try_into().unwrap_or(u64::MAX));
}

fn put_option<T>(bytes: &mut Vec<u8>, value: Option<T>, put: impl FnOnce(&mut Vec<u8>, T)) {
    bytes.put_u8(value.is_some().into());
    if let Some(value) = value {
        put(bytes, value);
    }
}

/// What is left to read. Each method gives `None` if that is too little.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn flags<const N: usize>(&mut self) -> Option<[bool; N]> {
        let (flags, rest) = self.0.split_first_chunk::<N>()?;
        self.0 = rest;
        Some(flags.map(|it| it != 0))
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.try_get_u8().ok()
    }

    fn number(&mut self) -> Option<u64> {
        self.0.try_get_u64_le().ok()
    }

    fn time(&mut self) -> Option<Duration> {
        self.number().map(Duration::from_nanos)
    }

    fn incarnation(&mut self) -> Option<Incarnation> {
        Some(Incarnation { admitted: RosterVersion(self.number()?), token: self.number()? })
    }

    fn option<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.byte()? == 0 { Some(None) } else { read(self).map(Some) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::endpoint::Operation;

    /// A query whose flags and optional fields are the `bits`.
    fn query(bits: u32) -> (Request, Attempt) {
        let is = |bit: u32| bits >> bit & 1 == 1;
        let node = |token| Incarnation { admitted: RosterVersion(3), token };
        let request = Request {
            id: 1,
            gzipped: is(0),
            accepts_gzip: is(1),
            lists_ids: is(2),
            retry_count: is(3).then_some(0),
            ..Request::query(Name::new("cases").unwrap(), Tenant(2), "{}".into())
        };
        let attempt = Attempt {
            may_claim: is(4),
            from_memory: is(5),
            known_replicas: is(6).then_some(4),
            holders: [is(7).then(|| node(5)), is(8).then(|| node(6))],
            unwatched_until: None,
            refusals: None,
            waited: Duration::from_nanos(7),
            time_left: Duration::from_secs(8),
        };
        (request, attempt)
    }

    fn usual_reply() -> Reply {
        let search = Search(Stages::from_numbers([1, 2, 3, 4, 5, 6]), 7, Returned(8, 9), -10);
        answer(search, Some(Duration::from_micros(11)), true, "rows".into())
    }

    #[test]
    fn a_packed_query_says_all_that_its_message_would() {
        for (request, attempt) in (0..1 << 9).map(query) {
            let packed = pack_query(&request, &attempt).unwrap();
            let read = read_message(&packed).unwrap().encode();
            assert_eq!(read, Message::Request { request, attempt }.encode());
            assert!((0..packed.len() - 2).all(|end| read_message(&packed.slice(..end)).is_err()));
        }
    }

    #[test]
    fn a_packed_query_shows_its_tenant_before_it_is_read() {
        let (request, attempt) = query(0b10101);
        assert_eq!(tenant_of(&pack_query(&request, &attempt).unwrap()), Some(request.tenant));
        assert_eq!([tenant_of(QUERY), tenant_of(&Message::Probe.encode())], [None; 2]);
    }

    #[test]
    fn a_packed_answer_says_all_that_its_outcome_would() {
        for reply in [usual_reply(), Reply { news: None, gzipped: false, ..usual_reply() }] {
            let outcome = Outcome::Replied(reply);
            let packed = pack_answer(&outcome).unwrap();
            assert_eq!(read_outcome(&packed).unwrap().encode(), outcome.encode());
            assert!((0..packed.len() - 4).all(|end| read_outcome(&packed.slice(..end)).is_err()));
        }
    }

    #[test]
    fn what_has_no_field_is_not_packed() {
        let (request, attempt) = query(0);
        assert_eq!(pack_query(&Request { operation: Operation::Part, ..request }, &attempt), None);
        let mut with_details = usual_reply();
        with_details.facts.details().removes = true;
        for reply in [with_details, Reply { status: 429, ..usual_reply() }] {
            assert_eq!(pack_answer(&Outcome::Replied(reply)), None);
        }
    }
}
