//! The key file: a TOML table for each key.
//!
//! Damage to the file may cost a key its rights, but never gives it more. Two rules see to that.
//! Every right is stated, so a missing line grants nothing. And `freshet key` starts each entry
//! with a checksum of the rest, which notices a prefix that lost a letter, or one key's hash that
//! ended up with its neighbour's rights. The checksum may be left out, to edit an entry by hand.
//! It comes first so that a gap which joins parts of two entries leaves the first one's in place.
//!
//! Each entry stands or falls alone. Otherwise one mistake would keep every later edit from taking
//! effect, and a key that was then revoked would go on working.

use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};

use super::grant::{Access, Grant, KeyDigest, KeyError, Scope, digest};
use super::quotas::Quotas;

/// The checksum guards against accidents only: whoever can write the file can add any key.
const CHECKSUM_BYTES: usize = 8;

const EXPECTED: &str = "expected [[key]] tables of `name`, `sha256`, `access` (read, write, admin \
                        or metrics), `prefixes` or `all_namespaces`, and perhaps limits above zero";

#[derive(Serialize)]
struct File {
    key: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    checksum: Option<String>,
    name: String,
    sha256: String,
    access: Access,
    prefixes: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    all_namespaces: bool,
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
        // An entry without limits keeps the checksum that it had before there were any.
        let values = match self.quotas() {
            quotas if quotas.is_unlimited() => serde_json::to_vec(&rights),
            quotas => serde_json::to_vec(&(rights, quotas)),
        };
        hex::encode(&digest(&values.expect("they are valid JSON"))[..CHECKSUM_BYTES])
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
        let quotas = self.quotas();
        let scope = match (self.prefixes, self.all_namespaces) {
            (Some(_), true) => return refuse("it has both `prefixes` and `all_namespaces`"),
            (Some(prefixes), false) => Scope::Prefixes(prefixes),
            (None, true) => Scope::AllNamespaces,
            (None, false) => Scope::Unstated,
        };
        Ok((digest, Grant::new(&self.name, self.access, scope)?.limited_to(quotas)))
    }
}

type ParsedEntry = Result<(KeyDigest, Grant), KeyError>;

/// Each entry of a file, or what is wrong with it.
pub(super) fn parse(text: &str) -> Vec<ParsedEntry> {
    let mut parsed = Vec::new();
    if parse_into(text, &mut parsed).is_ok() {
        return parsed;
    }
    let mut lines_before = 0;
    for piece in pieces(text) {
        // Someone may have pasted a real key into the file, and the parser's messages quote it.
        if let Err(error) = parse_into(piece, &mut parsed) {
            let before = piece.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            let line = lines_before + before.matches('\n').count() + 1;
            parsed.push(Err(KeyError(format!("line {line}: {EXPECTED}"))));
        }
        lines_before += piece.matches('\n').count();
    }
    parsed
}

/// Cuts a file that is not TOML before each line that is, or was meant to be, `[[key]]`. Any other
/// stray line stays in its entry and spoils it, since a cut there could take the entry's limits off.
fn pieces(text: &str) -> Vec<&str> {
    let (mut pieces, mut start, mut end) = (Vec::new(), 0, 0);
    for line in text.split_inclusive('\n') {
        if line.trim_start().starts_with('[') && line.contains("key") {
            pieces.push(&text[std::mem::replace(&mut start, end)..end]);
        }
        end += line.len();
    }
    pieces.push(&text[start..]);
    pieces
}

/// Adds nothing if `text` is not TOML.
fn parse_into(text: &str, parsed: &mut Vec<ParsedEntry>) -> Result<(), toml::de::Error> {
    for (name, value) in toml::from_str::<toml::Table>(text)? {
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
        let has_prefixes = !all_namespaces && self.access != Access::Metrics;
        let mut entry = Entry {
            checksum: None,
            name: self.name.clone(),
            sha256: hex::encode(digest(key.as_bytes())),
            access: self.access,
            prefixes: has_prefixes.then(|| self.prefixes.clone()),
            all_namespaces,
            max_connections: self.quotas.max_connections,
            max_requests_per_second: self.quotas.max_requests_per_second,
            max_namespaces: self.quotas.max_namespaces,
            max_namespace_bytes: self.quotas.max_namespace_bytes,
        };
        entry.checksum = Some(entry.expected_checksum());
        toml::to_string(&File { key: vec![entry] }).expect("an entry is valid TOML")
    }
}
