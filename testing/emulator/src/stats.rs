//! Counts of requests since the start, by client and by the kind of Freshet object they name.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use crate::faults::Operation;

/// Requests are counted apart for this many namespaces at most, to bound memory.
const MAX_NAMESPACES: usize = 100_000;

/// What a key holds, judged from Freshet's layout under any prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyKind {
    /// `roster` and `roster-floor`
    Roster,
    /// `roster-pulses/<token>`
    Pulses,
    /// `heads/<name>`
    Heads,
    /// `floors/<name>` and `names/<name>`
    Floors,
    /// `namespaces/<name>/log/...`
    Log,
    /// `namespaces/<name>/segments/...`
    Segments,
    /// Anything else.
    Other,
}

impl KeyKind {
    /// The kind of a key or of a listing's prefix, and the namespace it lies under.
    pub(crate) fn of(key: &str) -> (Self, Option<&str>) {
        if let Some((_, rest)) = key.split_once("/namespaces/") {
            let mut parts = rest.split('/');
            let namespace = parts.next();
            return match parts.next() {
                Some("log") => (Self::Log, namespace),
                Some("segments") => (Self::Segments, namespace),
                _ => (Self::Other, namespace),
            };
        }
        match key {
            _ if key.contains("/heads/") => (Self::Heads, None),
            _ if key.contains("/floors/") || key.contains("/names/") => (Self::Floors, None),
            _ if key.ends_with("/roster") || key.ends_with("/roster-floor") => (Self::Roster, None),
            _ if key.contains("/roster-pulses/") => (Self::Pulses, None),
            _ => (Self::Other, None),
        }
    }
}

/// Requests received, whatever their outcome. Each step of a multipart upload is a `put`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// GET and HEAD requests.
    pub get: u64,
    /// PUT requests.
    pub put: u64,
    /// Pages of listings.
    pub list: u64,
    /// Delete requests, of one key or many.
    pub delete: u64,
    /// Object bytes sent to clients.
    pub get_bytes: u64,
    /// Object bytes received from clients.
    pub put_bytes: u64,
}

impl Counts {
    /// Requests of every class.
    pub fn requests(&self) -> u64 {
        self.get + self.put + self.list + self.delete
    }
}

/// Counts in all and by kind of key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// For all keys.
    #[serde(flatten)]
    pub total: Counts,
    /// For each kind that has been asked for.
    pub by_kind: BTreeMap<KeyKind, Counts>,
}

impl Traffic {
    /// The counts for one kind of key.
    pub fn of(&self, kind: KeyKind) -> Counts {
        self.by_kind.get(&kind).copied().unwrap_or_default()
    }
}

/// What the bucket holds now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The number of objects.
    pub objects: u64,
    /// The sum of their sizes.
    pub bytes: u64,
}

/// The reply to `GET /_control/stats`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// From all clients.
    #[serde(flatten)]
    pub all: Traffic,
    /// By access key.
    pub by_client: BTreeMap<String, Traffic>,
    /// All objects.
    pub stored: Stored,
    /// The same, by kind of key.
    pub stored_by_kind: BTreeMap<KeyKind, Stored>,
    /// For the log, segments and other keys of the namespace asked about, if any.
    pub namespace: Traffic,
}

#[derive(Default)]
pub(crate) struct Counters {
    all: Traffic,
    by_client: BTreeMap<String, Traffic>,
    by_namespace: HashMap<String, Traffic>,
}

impl Counters {
    pub fn count_request(&mut self, client: &str, operation: Operation, key: &str) {
        self.count(client, key, |counts| match operation {
            Operation::Get => counts.get += 1,
            Operation::Put { .. } => counts.put += 1,
            Operation::List => counts.list += 1,
            Operation::Delete => counts.delete += 1,
        });
    }

    pub fn count(&mut self, client: &str, key: &str, add: impl Fn(&mut Counts)) {
        let (kind, namespace) = KeyKind::of(key);
        let known = &mut self.by_namespace;
        let namespace =
            namespace.filter(|name| known.len() < MAX_NAMESPACES || known.contains_key(*name));
        let of_namespace = namespace.map(|name| known.entry(name.to_owned()).or_default());
        let of_client = self.by_client.entry(client.to_owned()).or_default();
        for traffic in [&mut self.all, of_client].into_iter().chain(of_namespace) {
            add(&mut traffic.total);
            add(traffic.by_kind.entry(kind).or_default());
        }
    }

    pub fn report(&self, by_kind: BTreeMap<KeyKind, Stored>, namespace: Option<&str>) -> Stats {
        Stats {
            all: self.all.clone(),
            by_client: self.by_client.clone(),
            stored: Stored {
                objects: by_kind.values().map(|stored| stored.objects).sum(),
                bytes: by_kind.values().map(|stored| stored.bytes).sum(),
            },
            stored_by_kind: by_kind,
            namespace: namespace
                .and_then(|name| self.by_namespace.get(name))
                .cloned()
                .unwrap_or_default(),
        }
    }
}
