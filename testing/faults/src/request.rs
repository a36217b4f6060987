//! The requests that clients make, and their form on the wire.
//!
//! A **ledger** is a namespace of a few contended rows, with several writers. A **corpus** is a
//! large one with a single writer. A **stamp** is a number that no other write of the run has.

use std::ops::Range;

use freshet_steward::{Change, Table};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::documents::{DIMENSIONS, Document, Space, TextSearch, Vector, spell};
use crate::story::{Attempt, Header};

/// A ledger's contended rows have ids below this, and stamps begin here.
pub const LEDGER_ROWS: u64 = 6;
pub const TAGS: u64 = 3;
pub const TOP_K: usize = 10;
/// The limit of [`Read::Oldest`].
pub const OLDEST_ROWS: usize = 2;
/// The most rows that a query may return.
const LIMIT: usize = 10_000;
/// The nodes' limit. Every batch is under half of it.
pub const BACKLOG_LIMIT: u64 = 512 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Write(Batch),
    Read(Read),
    /// Lists a ledger's markers.
    Markers,
    Load(Load),
    Search(Search),
    Metadata,
    List,
    Drop,
    /// Copies the namespace to the one named.
    Copy(String),
    Story(Attempt),
    /// Reads a story's row.
    Look,
    /// A [steward's](freshet_steward) change. It always carries a `key`.
    Tend {
        change: Change,
        key: u64,
        other: String,
        customer_key: Option<String>,
    },
    /// Reads a steward's rows.
    Inspect,
}

/// A write to a ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub stamp: u64,
    /// The id of a further row, which nothing else touches, and so shows that the batch was
    /// applied. Resends under a key share it, and other resends each have their own.
    pub marker: u64,
    /// Whether it carries an `Idempotency-Key`.
    pub keyed: bool,
    /// The SDKs' number for this attempt. Attempts that differ only in it share their marker.
    #[serde(default)]
    pub retry_count: Option<u32>,
    /// What upserts and patches set the tag to.
    pub tag: u64,
    pub delete_tagged: Option<u64>,
    pub patch_tagged: Option<u64>,
    pub upserts: Vec<u64>,
    pub patches: Vec<u64>,
    pub deletes: Vec<u64>,
    pub upsert_if: Option<Condition>,
    /// Patches and deletes by id apply only to rows with this tag, unless a filter of their kind is there.
    pub change_if_tagged: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Absent,
    Older,
    Tagged(u64),
}

/// A query of a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Read {
    /// The contended rows and the number of markers, from one snapshot.
    All,
    /// A filtered ANN query with room for every match.
    Tagged(u64),
    /// The sum of the contended rows' stamps.
    Sum,
    /// One contended row. Most writes leave it alone, so a follower that cannot reach the owner may
    /// answer while they are in doubt.
    Row(u64),
    /// The contended rows with the lowest stamps. Rows outside the answer can change it too.
    Oldest,
}

/// A write to a corpus. It always carries a key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub stamp: u64,
    pub upserts: Range<u64>,
    pub deletes: Range<u64>,
    /// Further bytes in each row.
    pub padding: usize,
    /// If given, rows also have a text and a second vector, and this is the text's setting from now on.
    #[serde(default)]
    pub text_search: Option<TextSearch>,
}

/// A query of a corpus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub ranking: Ranking,
    /// The id and stamp of the row that the query vector lies near.
    pub aim: (u64, u64),
    #[serde(default)]
    pub space: Space,
    pub filter: Filter,
    /// Also counts and sums the whole corpus in the same snapshot, which exposes a partial batch.
    pub totals: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ranking {
    Approximate,
    Exact,
    ById,
    /// By BM25 for these words.
    Keywords([u8; 3]),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Filter {
    None,
    GroupBelow(u64),
    Group(u64),
    NotGroup(u64),
    Ids(Range<u64>),
    /// The text has both words.
    Words([u8; 2]),
    /// It has them side by side.
    Phrase([u8; 2]),
}

impl Request {
    /// The method, the path and the body.
    pub fn render(&self, namespace: &str) -> (&'static str, String, String) {
        let path = format!("/v2/namespaces/{namespace}");
        let query = |body: Value| ("POST", format!("{path}/query"), body.to_string());
        let write = |path: &str, body: Value| ("POST", path.to_owned(), body.to_string());
        match self {
            Self::Write(batch) => write(&path, batch.render()),
            Self::Load(load) => write(&path, load.render()),
            Self::Read(read) => query(read.render()),
            Self::Search(search) => query(search.render()),
            Self::Markers => query(json!({"filters": ["id", "Gte", LEDGER_ROWS], "limit": LIMIT})),
            Self::Metadata => ("GET", format!("{path}/metadata"), String::new()),
            Self::List => ("GET", format!("/v1/namespaces?prefix={namespace}"), String::new()),
            Self::Drop => ("DELETE", path, String::new()),
            Self::Story(attempt) => {
                let (method, body) = attempt.change.render();
                (method, path, body)
            }
            Self::Look => query(json!({"limit": TOP_K})),
            Self::Tend { change, other, customer_key, .. } => {
                let (method, path, body) = change.render(namespace, other, customer_key.as_deref());
                (method, path, body.map(|it| it.to_string()).unwrap_or_default())
            }
            Self::Inspect => query(Table::query()),
            Self::Copy(to) => {
                write(&format!("/v2/namespaces/{to}"), json!({"copy_from_namespace": namespace}))
            }
        }
    }

    /// What the attempts at one write have in common, if together they apply at most once.
    pub fn identity(&self) -> Option<u64> {
        match self {
            Self::Write(batch) => Some(batch.marker),
            Self::Load(load) => Some(load.stamp),
            _ => None,
        }
    }

    pub fn retry_count(&self) -> Option<u32> {
        match self {
            Self::Write(batch) => batch.retry_count,
            Self::Story(Attempt { header: Header::RetryCount(count), .. }) => Some(*count),
            _ => None,
        }
    }

    pub fn idempotency_key(&self) -> Option<u64> {
        match self {
            Self::Write(Batch { keyed: false, .. }) => None,
            Self::Story(Attempt { header: Header::Key(key), .. }) | Self::Tend { key, .. } => {
                Some(*key)
            }
            _ => self.identity(),
        }
    }
}

fn tagged(tag: u64) -> Value {
    json!(["tag", "Eq", tag])
}

impl Batch {
    /// The condition of its patches by id. The API refuses one beside a filter of the same kind.
    pub fn patch_if_tagged(&self) -> Option<u64> {
        self.change_if_tagged.filter(|_| self.patch_tagged.is_none())
    }

    /// Likewise, of its deletes by id.
    pub fn delete_if_tagged(&self) -> Option<u64> {
        self.change_if_tagged.filter(|_| self.delete_tagged.is_none())
    }

    fn render(&self) -> Value {
        let Self { stamp, tag, .. } = *self;
        let row = |id, tag| json!({"id": id, "vector": [stamp, 1], "stamp": stamp, "tag": tag});
        let upserts = self.upserts.iter().map(|&id| row(id, tag));
        let mut body = json!({
            "distance_metric": "euclidean_squared",
            "schema": {"stamp": "int", "tag": "int", "patched": "int"},
            "upsert_rows": upserts.chain([row(self.marker, TAGS)]).collect::<Value>(),
        });
        if let Some(old) = self.delete_tagged {
            body["delete_by_filter"] = tagged(old);
        }
        if let Some(old) = self.patch_tagged {
            body["patch_by_filter"] =
                json!({"filters": tagged(old), "patch": {"patched": stamp, "tag": tag}});
        }
        if let Some(condition) = self.upsert_if {
            body["upsert_condition"] = match condition {
                Condition::Absent => json!(["id", "Eq", null]),
                Condition::Older => json!(["stamp", "Lt", {"$ref_new": "stamp"}]),
                Condition::Tagged(old) => tagged(old),
            };
        }
        let patch = |id| json!({"id": id, "patched": stamp, "tag": tag});
        let patches = Vec::from_iter(self.patches.iter().map(patch));
        let deletes = Vec::from_iter(self.deletes.iter().map(|id| json!(id)));
        let changes = [
            ("patch_rows", "patch_condition", patches, self.patch_if_tagged()),
            ("deletes", "delete_condition", deletes, self.delete_if_tagged()),
        ];
        for (field, condition, rows, only) in changes.into_iter().filter(|it| !it.2.is_empty()) {
            body[field] = rows.into();
            if let Some(old) = only {
                body[condition] = tagged(old);
            }
        }
        body
    }
}

impl Read {
    fn render(self) -> Value {
        let contended = json!(["id", "Lt", LEDGER_ROWS]);
        match self {
            Self::All => json!({"queries": [
                {"filters": contended, "limit": TOP_K, "include_attributes": true},
                {"filters": ["Not", contended], "aggregate_by": {"count": ["Count"]}},
            ]}),
            Self::Tagged(tag) => json!({
                "rank_by": ["vector", "ANN", [0, 1]],
                "filters": tagged(tag),
                "limit": TOP_K,
                "include_attributes": true,
            }),
            Self::Sum => json!({"filters": contended, "aggregate_by": {"sum": ["Sum", "stamp"]}}),
            Self::Row(id) => json!({
                "rank_by": ["id", "asc"],
                "filters": ["id", "Eq", id],
                "limit": 1,
                "include_attributes": true,
            }),
            Self::Oldest => json!({
                "rank_by": ["stamp", "asc"],
                "filters": contended,
                "limit": OLDEST_ROWS,
                "include_attributes": true,
            }),
        }
    }
}

impl Load {
    fn render(&self) -> Value {
        let row = |id| {
            let document = Document::new(id, self.stamp);
            let Document { stamp, group, vector, .. } = document;
            let padding = "x".repeat(self.padding);
            let mut row = json!({"id": id, "vector": vector, "stamp": stamp, "group": group});
            row["padding"] = padding.into();
            if self.text_search.is_some() {
                row["second"] = json!(document.vector_in(Space::Second));
                row["text"] = json!(document.text().map(|words| spell(&words)));
            }
            row
        };
        let mut body = json!({
            "distance_metric": "euclidean_squared",
            "schema": {"padding": {"type": "string", "filterable": false}},
            "upsert_rows": self.upserts.clone().map(row).collect::<Value>(),
        });
        if let Some(search) = self.text_search {
            let (k1, b) = search.parameters();
            let setting =
                json!({"case_sensitive": search == TextSearch::CaseSensitive, "k1": k1, "b": b});
            body["schema"]["text"] = json!({"type": "string", "full_text_search": setting});
            body["schema"]["second"] = json!({"type": format!("[{DIMENSIONS}]f32"), "ann": true});
        }
        if !self.deletes.is_empty() {
            body["deletes"] = self.deletes.clone().collect();
        }
        body
    }
}

impl Search {
    pub fn limit(&self) -> usize {
        if self.ranking == Ranking::ById { LIMIT } else { TOP_K }
    }

    pub fn vector(&self) -> Vector {
        Document::new(self.aim.0, self.aim.1).query(self.space)
    }

    fn render(&self) -> Value {
        let name = if self.space == Space::First { "vector" } else { "second" };
        let rank_by = match self.ranking {
            Ranking::Approximate => json!([name, "ANN", self.vector()]),
            Ranking::Exact => json!([name, "kNN", self.vector()]),
            Ranking::ById => json!(["id", "asc"]),
            Ranking::Keywords(words) => json!(["text", "BM25", spell(&words)]),
        };
        let mut query =
            json!({"rank_by": rank_by, "limit": self.limit(), "include_attributes": ["stamp"]});
        if let Some(filter) = self.filter.render() {
            query["filters"] = filter;
        }
        let totals = json!({"aggregate_by": {"count": ["Count"], "sum": ["Sum", "stamp"]}});
        if self.totals { json!({"queries": [query, totals]}) } else { query }
    }
}

impl Filter {
    fn render(&self) -> Option<Value> {
        Some(match self {
            Self::None => return None,
            Self::GroupBelow(bound) => json!(["group", "Lt", bound]),
            Self::Group(group) => json!(["group", "Eq", group]),
            Self::NotGroup(group) => json!(["Not", ["group", "In", [group]]]),
            Self::Ids(ids) => json!(["And", [["id", "Gte", ids.start], ["id", "Lt", ids.end]]]),
            Self::Words(words) => json!(["text", "ContainsAllTokens", spell(words)]),
            Self::Phrase(words) => json!(["text", "ContainsTokenSequence", spell(words)]),
        })
    }
}
