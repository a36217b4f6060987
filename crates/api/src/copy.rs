//! The source of a copy, the calls that run one in the background, and the call that undoes a deletion.

use freshet_model::request::limits::MAX_PAGE_SIZE;
use freshet_model::request::{format_datetime, parse_datetime};
use freshet_model::{CopyKind, CopyRequest, Error, Name, refuse};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::encryption::{EncryptionBody, parse_encryption};
use crate::json::{Later, Members, Object, as_text, parse_body, parse_part, refuse_later};
use crate::list::{ListRequest, parse_list};

/// The end of the year 9999.
const LAST_STAMP: u64 = 253_402_300_799_999;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CopySource {
    source_namespace: String,
    as_of: Option<Instant>,
    source_region: Later,
    source_api_key: Later,
    dest_encryption: Option<Object<EncryptionBody>>,
}

/// A time, or the `since` of a bulk load.
#[derive(Deserialize)]
#[serde(untagged, expecting = "a time, or a number of milliseconds since 1970")]
enum Instant {
    Text(String),
    Milliseconds(u64),
}

impl CopySource {
    fn into_request(self, field: &str, kind: CopyKind) -> Result<CopyRequest, Error> {
        refuse_later([
            ("source_region", self.source_region),
            ("source_api_key", self.source_api_key),
        ])?;
        let encryption = parse_encryption(self.dest_encryption)?;
        if kind == CopyKind::Branch && encryption.as_ref().is_some_and(Option::is_some) {
            refuse!("a branch has its source's key: for another, copy the namespace");
        }
        let stamp = |instant| match instant {
            Instant::Text(text) => parse_datetime(&text),
            Instant::Milliseconds(stamp) => (stamp <= LAST_STAMP).then_some(stamp as i64),
        };
        let as_of = match self.as_of.map(stamp) {
            Some(None) => refuse!("`as_of` must be a time such as \"2027-01-08T09:30:00Z\""),
            as_of => as_of.flatten(),
        };
        Ok(CopyRequest { as_of, encryption, ..request_for(field, &self.source_namespace, kind)? })
    }
}

fn request_for(field: &str, source: &str, kind: CopyKind) -> Result<CopyRequest, Error> {
    let source = Name::new(source).map_err(|error| Error::Invalid(format!("{field}: {error}")))?;
    Ok(CopyRequest::new(source, kind))
}

/// Parses the `field` of a write, which is a namespace's name or an object.
pub(crate) fn parse_source(
    field: &'static str,
    source: &RawValue,
    kind: CopyKind,
) -> Result<CopyRequest, Error> {
    match as_text(source) {
        Some(name) => request_for(field, &name, kind),
        None => parse_part::<Object<CopySource>>(field, source)?.0.into_request(field, kind),
    }
}

/// Parses a body that is nothing but a source.
pub(crate) fn parse_bare_source(body: &[u8], kind: CopyKind) -> Result<CopyRequest, Error> {
    parse_body::<CopySource>(body)?.into_request("source_namespace", kind)
}

/// Whether a body is missing, null, or an object with no members.
pub(crate) fn says_nothing(body: &[u8]) -> bool {
    matches!(body.trim_ascii(), b"" | b"null") || parse_body::<Members<IgnoredAny, 0>>(body).is_ok()
}

/// Refuses a request to undo a deletion whose body says anything.
pub fn check_undeletion(body: &[u8]) -> Result<(), Error> {
    if !says_nothing(body) {
        refuse!(
            "`undelete` takes no options: for an earlier state, copy the namespace with `as_of`"
        );
    }
    Ok(())
}

/// The reply to a request to start a copy.
pub fn render_started(token: &str) -> Vec<u8> {
    json!({"token": token}).to_string().into_bytes()
}

/// How a background copy ended, given the `status` and the `reply` that a client who waited would have had.
pub fn render_ending(status: u16, reply: &[u8], finished_at: i64) -> Vec<u8> {
    let reply: Value = serde_json::from_slice(reply).unwrap_or_default();
    let result = match status {
        200 => json!({"success": reply}),
        _ => json!({"error": {"status_code": status, "detail": reply}}),
    };
    let finish_time = format_datetime(finished_at).to_string();
    json!({"status": "finished", "finish_time": finish_time, "result": result}).to_string().into()
}

/// The reply to a poll of a copy, which is running unless it has an [`ending`](render_ending).
pub fn render_poll(token: &str, started_at: i64, ending: Option<&[u8]>) -> Vec<u8> {
    describe(token, started_at, ending).to_string().into_bytes()
}

fn describe(token: &str, started_at: i64, ending: Option<&[u8]>) -> Value {
    let ending = ending.and_then(|it| serde_json::from_slice(it).ok()).map(Value::Object);
    let mut reply = ending.unwrap_or_else(|| json!({"status": "running"}));
    reply["token"] = token.into();
    reply["type"] = "copy_from_namespace".into();
    reply["start_time"] = format_datetime(started_at).to_string().into();
    reply
}

/// A copy's place in a listing: when it was started, and what tells it from others of that time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationCursor(i64, u64);

impl OperationCursor {
    /// `key` is a hash.
    pub fn new(started_at: i64, key: u128) -> Self {
        Self(started_at, key as u64)
    }

    fn parse(text: &str) -> Option<Self> {
        let (started_at, key) = text.split_once('_')?;
        Some(Self(started_at.parse().ok()?, key.parse().ok()?))
    }
}

/// The cursor and the page size in the query string of a listing of copies.
pub fn parse_operations(query_string: &str) -> Result<(Option<OperationCursor>, usize), Error> {
    let ListRequest { after, limit, .. } = parse_list(query_string)?;
    match after.as_deref().map(OperationCursor::parse) {
        Some(None) => refuse!("`cursor` must be the `next_cursor` of an earlier page"),
        after => Ok((after.flatten(), limit.min(MAX_PAGE_SIZE))),
    }
}

/// The reply to that, given at least a page of copies if there are so many, each with its token and its ending.
pub fn render_operations(
    all: &[(OperationCursor, &str, Option<&[u8]>)],
    page_size: usize,
) -> Vec<u8> {
    let entries = all.iter().take(page_size).map(|(place, token, ending)| {
        let mut entry = describe(token, place.0, *ending);
        entry.as_object_mut().map(|it| it.remove("result"));
        entry
    });
    let mut reply = json!({"operations": Value::from_iter(entries)});
    if all.len() > page_size {
        let OperationCursor(started_at, key) = all[page_size - 1].0;
        reply["next_cursor"] = format!("{started_at}_{key}").into();
    }
    reply.to_string().into_bytes()
}
