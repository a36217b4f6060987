//! One request's record, and its line in the audit log.

use std::borrow::Cow;
use std::io::Write;
use std::net::IpAddr;
use std::time::Duration;

use freshet_api::Returned;
use freshet_model::request::format_datetime;
use freshet_model::{Name, TenantId};
use http::HeaderMap;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

use super::settings::AuditLevel;
use crate::audit_headers::{ACTOR, FORWARDED_FOR, MAX_HEADER_BYTES, given_request_id};
use crate::endpoint::{Endpoint, Operation};
use crate::facts::{Details, Facts, Search};
use crate::keys::{Grant, KeyId};

/// The status of a request that ended before it had a reply, as web servers log it.
pub(super) const UNANSWERED: u16 = 499;

/// Who asked for what, and how that ended.
pub(crate) struct Record<'a> {
    pub(crate) headers: &'a HeaderMap,
    pub(crate) address: Option<IpAddr>,
    /// The node's own id for it.
    pub(crate) id: u64,
    /// `None` unless the key is one of ours, though it may be revoked or have expired.
    pub(crate) grant: Option<&'a Grant>,
    /// `None` if the path names nothing.
    pub(crate) endpoint: Option<&'a Endpoint>,
    pub(crate) occasion: Occasion,
    pub(crate) status: u16,
    /// A change that did not succeed may have been applied all the same.
    pub(crate) is_unsettled: bool,
    pub(crate) took: Duration,
    pub(crate) facts: Facts,
}

/// What a record is made for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Request,
    /// A request for the answer to a deferred change.
    Fetch,
    /// The same for a copy in the background.
    Poll,
    /// Such a copy has ended.
    EndOfCopy,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(serialize_with = "time_of_day")]
    time: i64,
    node: &'a str,
    request_id: Cow<'a, str>,
    key: Option<&'a str>,
    key_id: Option<KeyId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tenant: Option<TenantId>,
    actor: Option<Cow<'a, str>>,
    address: Option<IpAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    forwarded_for: Option<Cow<'a, str>>,
    operation: &'static str,
    namespace: Option<&'a Name>,
    status: u16,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_be_applied: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    slow: bool,
    total_ms: f64,
    #[serde(flatten)]
    search: Option<SearchFields>,
    #[serde(flatten)]
    details: Option<&'a Details>,
}

struct SearchFields(Search);

impl Serialize for SearchFields {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Search(stages, queried_bytes, Returned(rows, returned_bytes), stamp) = &self.0;
        let mut map = out.serialize_map(None)?;
        stages.milliseconds().try_for_each(|(name, time)| map.serialize_entry(name, &time))?;
        map.serialize_entry("restarts", &stages.restarts())?;
        map.serialize_entry("rows_returned", rows)?;
        map.serialize_entry("billable_logical_bytes_queried", queried_bytes)?;
        map.serialize_entry("billable_logical_bytes_returned", returned_bytes)?;
        if *stamp != 0 {
            let stamp = format_datetime(*stamp);
            map.serialize_entry("last_included_write_at", &format_args!("{stamp}"))?;
        }
        map.end()
    }
}

fn time_of_day<S: Serializer>(time: &i64, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&format_datetime(*time))
}

impl Record<'_> {
    pub(super) fn operation(&self) -> &'static str {
        match self.endpoint {
            _ if self.is_poll() => "poll",
            _ if self.occasion == Occasion::EndOfCopy => "background_copy_end",
            Some(Endpoint::Namespace(_, Operation::PurgeStatus)) => "purge_status",
            Some(Endpoint::Namespace(_, Operation::SetPurge)) => "purge_settings",
            Some(endpoint) => endpoint.label(),
            None => "other",
        }
    }

    pub(super) fn namespace(&self) -> Option<&Name> {
        if let Endpoint::Namespace(name, _) | Endpoint::Operations(name) = self.endpoint? {
            Some(name)
        } else {
            None
        }
    }

    fn is_poll(&self) -> bool {
        self.occasion == Occasion::Poll
    }

    fn change(&self) -> Option<Operation> {
        let Endpoint::Namespace(_, operation) = self.endpoint? else { return None };
        (operation.changes_state() && !self.is_poll()).then_some(*operation)
    }

    pub(super) fn is_query(&self) -> bool {
        self.endpoint.is_some_and(Endpoint::is_query)
    }

    pub(super) fn is_denial(&self) -> bool {
        matches!(self.status, 401 | 403)
    }

    /// The lowest level at which it is logged.
    pub(super) fn level(&self) -> AuditLevel {
        // A write whose owner has said nothing of it may have been a deletion.
        let only_adds = || {
            let details = self.facts.details.as_ref();
            details.is_some_and(|it| !it.removes && !it.from_receipt && it.source.is_none())
        };
        match self.change() {
            _ if self.is_denial() => AuditLevel::Deletions,
            // Its start was logged with a 200, whatever has become of it.
            _ if self.occasion == Occasion::EndOfCopy => AuditLevel::Deletions,
            None => AuditLevel::Reads,
            Some(Operation::Write | Operation::UpdateSchema) if only_adds() => AuditLevel::Changes,
            // A hold refuses a deletion with a 400.
            Some(Operation::Delete) if self.status == 400 => AuditLevel::Deletions,
            Some(_) if self.status == 400 && self.facts.details.is_some() => AuditLevel::Deletions,
            Some(_) if self.status == 200 || self.is_unsettled => AuditLevel::Deletions,
            Some(_) => AuditLevel::Changes,
        }
    }

    /// One line of JSON, with its line feed. It takes the ids, so a second line has none.
    pub(super) fn take_line(&mut self, node: &str, time: i64, slow: bool) -> Vec<u8> {
        let header = |name| {
            let value = self.headers.get(name)?.as_bytes();
            Some(String::from_utf8_lossy(&value[..value.len().min(MAX_HEADER_BYTES)]))
        };
        let given_id = given_request_id(self.headers).and_then(|id| id.to_str().ok());
        let ids = self.facts.details.as_mut().and_then(|details| details.ids.take());
        let fields = Line {
            time,
            node,
            request_id: given_id.map_or_else(|| self.id.to_string().into(), Cow::from),
            key: self.grant.map(|grant| grant.name.as_str()),
            key_id: self.grant.and_then(|grant| grant.id),
            tenant: self.grant.and_then(|grant| grant.tenant_id),
            actor: header(ACTOR),
            address: self.address,
            forwarded_for: header(FORWARDED_FOR),
            operation: self.operation(),
            namespace: self.namespace(),
            status: self.status,
            may_be_applied: self.is_unsettled && self.change().is_some(),
            slow,
            total_ms: self.took.as_micros() as f64 / 1e3,
            search: self.facts.search.map(SearchFields),
            details: self.facts.details.as_deref(),
        };
        let mut line = json_line(&fields);
        if let Some(ids) = ids {
            line.truncate(line.len() - "}\n".len());
            line.extend_from_slice(br#","ids":"#);
            write_visibly(&ids, &mut line);
            line.extend_from_slice(b"}\n");
        }
        line
    }
}

/// `fields` as one line of JSON, with its line feed.
pub(super) fn json_line(fields: &impl Serialize) -> Vec<u8> {
    const USUAL_BYTES: usize = 768;
    let mut line = Vec::with_capacity(USUAL_BYTES);
    serde_json::to_writer(&mut line, fields).expect("a record's keys are strings");
    if !line.is_ascii() || line.contains(&0x7f) {
        write_visibly(&String::from_utf8_lossy(&std::mem::take(&mut line)), &mut line);
    }
    line.push(b'\n');
    line
}

/// JSON escapes only ASCII's control characters. Others can end a line for some readers, command a
/// terminal or reverse the text, so whatever is not visible is escaped too.
fn write_visibly(json: &str, out: &mut Vec<u8>) {
    for letter in json.chars() {
        if matches!(letter, ' '..='~') || letter.escape_debug().len() == 1 {
            out.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
        } else {
            for unit in letter.encode_utf16(&mut [0; 2]) {
                write!(out, "\\u{unit:04x}").expect("a vector takes every write");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_holds_only_visible_characters_and_reads_back_the_same() {
        let text = "Zoë\"}\n{\u{1b}[2J\u{7f}\u{85}\u{9b}\u{2028}\u{202e}\u{e0041}\\";
        let line = String::from_utf8(json_line(&[text])).unwrap();
        assert!(line.trim_end().chars().all(|it| it.is_ascii_graphic() || it == 'ë'), "{line}");
        assert_eq!(serde_json::from_str::<[String; 1]>(&line).unwrap(), [text]);
    }
}
