//! The key file: a TOML table for each key.
//!
//! Damage to the file may cost a key its rights, but never gives it more than its entry did. Two rules see to that.
//! Every right is stated, so a missing line grants nothing. And `freshet key` starts each entry
//! with a checksum of the rest, which notices a prefix that lost a letter, or one key's hash that
//! ended up with its neighbour's rights. The checksum may be left out, to edit an entry by hand.
//! It comes first so that a gap which joins parts of two entries leaves the first one's in place.
//!
//! A tenant's id is part of each of its entries' `prefixes`, and has no line of its own that could be lost. To
//! a release from before ids, those are prefixes that no name has.
//!
//! Each entry stands or falls alone. Otherwise one mistake would keep every later edit from taking
//! effect, and a key that was then revoked would go on working.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

use super::grant::{Access, Grant, KeyDigest, KeyError, Scope, digest};
use super::quotas::Quotas;

/// The checksum guards against accidents only: whoever can write the file can add any key.
const CHECKSUM_BYTES: usize = 8;

const EXPECTED: &str = "expected [[key]] tables of `name`, `sha256`, `access` (read, write, admin, \
                        metrics, monitor or none), `prefixes` or `all_namespaces`, and perhaps limits \
                        above zero";

/// TOML has no block comments, but someone may try these to take entries out.
const BLOCK_COMMENTS: [(&str, &str); 4] =
    [("/*", "*/"), ("<!--", "-->"), ("'''", "'''"), ("\"\"\"", "\"\"\"")];

#[derive(Serialize, Deserialize)]
struct File {
    key: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    checksum: Option<String>,
    name: String,
    sha256: String,
    // These come before `access`, so that an entry which is cut short cannot lose only them.
    expires: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    no_delete: bool,
    access: Access,
    prefixes: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    all_namespaces: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_overlap: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    inherits: Vec<String>,
    max_connections: Option<NonZeroU32>,
    max_requests_per_second: Option<NonZeroU32>,
    max_namespaces: Option<NonZeroU32>,
    max_namespace_bytes: Option<NonZeroU64>,
}

impl Entry {
    /// Covers the values and not their layout, so a tool may reformat the file.
    fn expected_checksum(&self) -> String {
        let Self { name, sha256, access, prefixes, all_namespaces, .. } = self;
        let rights = (name, sha256, access, prefixes, all_namespaces);
        // An entry without options keeps the checksum that it had before there were any.
        let values = match self.quotas() {
            quotas if self.expires.is_some() || self.no_delete => serde_json::to_vec(&(
                rights,
                quotas,
                self.allow_overlap,
                &self.expires,
                self.no_delete,
            )),
            quotas if self.allow_overlap => serde_json::to_vec(&(rights, quotas, true)),
            quotas if quotas.is_unlimited() => serde_json::to_vec(&rights),
            quotas => serde_json::to_vec(&(rights, quotas)),
        };
        let mut values = values.expect("they are valid JSON");
        values.extend(self.inherits.iter().flat_map(|name| digest(name.as_bytes())));
        hex::encode(&digest(&values)[..CHECKSUM_BYTES])
    }

    fn quotas(&self) -> Quotas {
        Quotas {
            max_connections: self.max_connections,
            max_requests_per_second: self.max_requests_per_second,
            max_namespaces: self.max_namespaces,
            max_namespace_bytes: self.max_namespace_bytes,
        }
    }

    fn into_grant(self) -> Result<(KeyDigest, Grant), KeyError> {
        let refuse = |reason| Err(KeyError(format!("key `{}`: {reason}", self.name)));
        if self.checksum.as_ref().is_some_and(|checksum| *checksum != self.expected_checksum()) {
            return refuse(
                "the entry does not match its checksum; if you changed it on purpose, delete its \
                 `checksum` line",
            );
        }
        let mut digest = KeyDigest::default();
        if hex::decode_to_slice(&self.sha256, &mut digest).is_err() {
            return refuse("sha256 must be 64 hex digits");
        }
        let Ok(expires) = self.expires.as_deref().map(str::parse).transpose() else {
            return refuse("`expires` must be a time such as \"2030-01-31T17:00:00Z\"");
        };
        let quotas = self.quotas();
        let scope = match (self.prefixes, self.all_namespaces) {
            (Some(_), true) => return refuse("it has both `prefixes` and `all_namespaces`"),
            (Some(prefixes), false) => Scope::Prefixes(prefixes),
            (None, true) => Scope::AllNamespaces,
            (None, false) => Scope::Unstated,
        };
        let grant = Grant::new(&self.name, self.access, scope)?.inheriting(self.inherits);
        let grant = grant.until(expires).forbidding_deletes(self.no_delete);
        Ok((digest, grant.limited_to(quotas).allowing_overlap(self.allow_overlap)))
    }
}

/// The checksum that suits the first entry of `text`.
pub(super) fn checksum_for(text: &str) -> Option<String> {
    Some(toml::from_str::<File>(text).ok()?.key.first()?.expected_checksum())
}

type ParsedEntry = Result<(KeyDigest, Grant), KeyError>;

/// Each entry of a file, or what is wrong with it.
pub(super) fn parse(text: &str) -> Vec<ParsedEntry> {
    let (mut parsed, mut lines_before) = (Vec::new(), 0);
    if parse_into(text, &mut parsed).is_ok() {
        return parsed;
    }
    for piece in cut(text) {
        // Someone may have pasted a real key into the file, and the parser's messages quote it.
        if let Err(offset) = parse_into(piece, &mut parsed) {
            let line = lines_before + piece.get(..offset).unwrap_or("").matches('\n').count() + 1;
            parsed.push(Err(KeyError(format!("line {line}: {EXPECTED}"))));
        }
        lines_before += piece.matches('\n').count();
    }
    parsed
}

/// The parts of a file that are [parsed](parse) apart. That is all of it, if it is TOML.
pub(super) fn pieces(text: &str) -> Vec<&str> {
    if parse_into(text, &mut Vec::new()).is_ok() { vec![text] } else { cut(text) }
}

/// Cuts an unsound file before each line that is, or was meant to be, `[[key]]`. Any other stray line
/// stays in its entry and spoils it. No cut takes an entry's limits off, or frees one from a comment.
fn cut(text: &str) -> Vec<&str> {
    let (mut cuts, mut start, mut comment_end) = (Vec::new(), 0, 0);
    for line in text.split_inclusive('\n') {
        if start >= comment_end && line.trim_start().starts_with('[') && line.contains("key") {
            cuts.push(start);
        }
        comment_end = comment_end.max(start + block_comment_bytes(line, &text[start..]));
        start += line.len();
    }
    let ends = cuts.iter().skip(1).copied().chain([text.len()]);
    let fields = |(start, end): (usize, usize)| text[start..end].lines().map(field_of);
    let spans = cuts.iter().copied().zip(ends).filter(|span| !are_loose_limits(fields(*span)));
    let bounds = Vec::from_iter([0].into_iter().chain(spans.map(|it| it.0)).chain([text.len()]));
    bounds.windows(2).map(|pair| &text[pair[0]..pair[1]]).collect()
}

/// How much of `rest` may be in a block comment that opens in its first `line`. Comments may be nested,
/// so it lasts until the last closer. With none, the opener is a mistake like any other.
fn block_comment_bytes(line: &str, rest: &str) -> usize {
    // What stands within a value's quotes opens nothing.
    if line.parse::<toml::Table>().is_ok() {
        return 0;
    }
    let code = line.split('#').next().unwrap_or(line);
    let length = |(opener, closer): (&str, &str)| {
        let inside = code.find(opener)? + opener.len();
        Some(inside + rest[inside..].rfind(closer)? + closer.len())
    };
    BLOCK_COMMENTS.into_iter().filter_map(length).max().unwrap_or(0)
}

fn field_of(line: &str) -> &str {
    line.split('=').next().unwrap_or(line).trim().trim_matches(['"', '\''])
}

/// Whether a table with these fields limits a key without naming one. A stray header has then cut it
/// off from the entry above.
fn are_loose_limits<'a>(fields: impl Iterator<Item = &'a str>) -> bool {
    let fields = Vec::from_iter(fields);
    fields
        .iter()
        .any(|field| field.starts_with("max_") || matches!(*field, "expires" | "no_delete"))
        && !fields.iter().any(|field| matches!(*field, "name" | "sha256"))
}

fn has_loose_limits(value: &toml::Value) -> bool {
    match value {
        toml::Value::Array(values) => values.iter().any(has_loose_limits),
        toml::Value::Table(table) => are_loose_limits(table.keys().map(String::as_str)),
        _ => false,
    }
}

/// Adds nothing if `text` is not TOML or has loose limits, and then gives the offset of the mistake.
fn parse_into(text: &str, parsed: &mut Vec<ParsedEntry>) -> Result<(), usize> {
    let offset = |error: toml::de::Error| error.span().map_or(0, |span| span.start);
    let table = toml::from_str::<toml::Table>(text).map_err(offset)?;
    if table.values().any(has_loose_limits) {
        return Err(0);
    }
    for (name, value) in table {
        match value {
            toml::Value::Array(entries) if name == "key" => {
                parsed.extend(entries.into_iter().zip(parsed.len() + 1..).map(parse_entry));
            }
            _ => parsed.push(Err(KeyError(EXPECTED.into()))),
        }
    }
    Ok(())
}

fn parse_entry((entry, number): (toml::Value, usize)) -> ParsedEntry {
    let misshapen = |_| KeyError(format!("entry {number}: {EXPECTED}"));
    Entry::deserialize(entry).map_err(misshapen)?.into_grant()
}

impl Grant {
    /// The entry of a key file that gives `key` this grant.
    pub fn entry_for(&self, key: &str) -> String {
        let all_namespaces = self.prefixes == [""];
        let has_prefixes =
            !all_namespaces && !matches!(self.access, Access::Metrics | Access::Monitor);
        let mut entry = Entry {
            checksum: None,
            name: self.name.clone(),
            sha256: hex::encode(digest(key.as_bytes())),
            expires: self.expires.map(|it| it.to_string()),
            no_delete: self.no_delete,
            access: self.access,
            prefixes: has_prefixes.then(|| [&self.prefixes[..], &self.inner_prefixes].concat()),
            all_namespaces,
            allow_overlap: self.allow_overlap,
            inherits: self.inherits.clone(),
            max_connections: self.quotas.max_connections,
            max_requests_per_second: self.quotas.max_requests_per_second,
            max_namespaces: self.quotas.max_namespaces,
            max_namespace_bytes: self.quotas.max_namespace_bytes,
        };
        entry.checksum = Some(entry.expected_checksum());
        toml::to_string(&File { key: vec![entry] }).expect("an entry is valid TOML")
    }
}
