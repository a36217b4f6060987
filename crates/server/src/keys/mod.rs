//! API keys: who a caller is, and what it may touch.
//!
//! Only a key's SHA-256 is kept. Keys are long and random, so a slow hash would add nothing.

mod file;
#[cfg(test)]
mod tests;
mod web_page;

use std::sync::Arc;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use freshet_model::Name;
use http::header::AUTHORIZATION;
use http::{HeaderMap, StatusCode};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::reply::Reply;

/// What a key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Query, describe and list namespaces.
    Read,
    /// Also write, copy and delete them.
    Write,
    /// Everything, including the cluster's status, which speaks of every namespace.
    Admin,
    /// Read the metrics, which name no namespace, and nothing else.
    Metrics,
}

impl Access {
    /// Whether a key with this access may do something that takes `needed`.
    pub(crate) fn includes(self, needed: Self) -> bool {
        self == needed || matches!((self, needed), (Self::Admin, _) | (Self::Write, Self::Read))
    }
}

/// The namespaces that a key reaches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Nothing was said. That suits admin and metrics keys, whose access settles what they reach.
    Unstated,
    /// Those whose names start with one of these.
    Prefixes(Vec<String>),
    /// Every namespace, present and future.
    AllNamespaces,
}

/// Whose share of a node a request uses: a hash of its key's name, the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Tenant(pub(crate) u64);

/// What one key allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) name: String,
    pub(crate) tenant: Tenant,
    pub(crate) access: Access,
    /// Sorted, and none starts with another, so the names under them are in order too.
    pub(crate) prefixes: Vec<String>,
}

/// A key or a key file breaks a rule. The message never quotes the file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct KeyError(String);

impl Grant {
    /// Allows `access` to the namespaces in `scope`. A key that reads or writes must state its
    /// scope: if silence meant every namespace, losing a line or a flag would widen the key.
    pub fn new(name: &str, access: Access, scope: Scope) -> Result<Self, KeyError> {
        let refuse = |reason| Err(KeyError(format!("key `{name}`: {reason}")));
        let mut prefixes = match (access, scope) {
            (Access::Metrics, Scope::Unstated) => Vec::new(),
            (Access::Metrics, _) => return refuse("a metrics key reaches no namespace"),
            (Access::Admin, Scope::Prefixes(_)) => {
                return refuse("an admin key cannot have prefixes");
            }
            (Access::Admin, _) | (_, Scope::AllNamespaces) => vec![String::new()],
            (_, Scope::Unstated) => {
                return refuse(
                    "say which namespaces it reaches: `prefixes` or `all_namespaces = true` in a \
                     key file, --prefix or --all-namespaces for `freshet key`",
                );
            }
            // An unset variable in a script or a template must not make a key to every namespace.
            (_, Scope::Prefixes(prefixes)) if prefixes.iter().any(String::is_empty) => {
                return refuse("a prefix cannot be empty");
            }
            (_, Scope::Prefixes(prefixes)) => prefixes,
        };
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        let tenant = Tenant(first_word(&digest(name.as_bytes())));
        Ok(Self { name: name.into(), tenant, access, prefixes })
    }

    fn built_in(name: &str, access: Access) -> Arc<Self> {
        Arc::new(Self::new(name, access, Scope::Unstated).expect("its access settles its scope"))
    }

    pub(crate) fn covers(&self, name: &Name) -> bool {
        self.prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
    }
}

type KeyDigest = [u8; 32];

/// By the digest's first word. The time a lookup takes can tell at most that word, which is no
/// help in finding a key; the whole digest is compared in constant time.
type Table = HashMap<u64, (KeyDigest, Arc<Grant>)>;

/// The keys that a process accepts. Clones share one set, which can be replaced while serving.
#[derive(Clone)]
pub struct Keys {
    /// Set only if no key is needed. An emptied key file never opens a node.
    anyone: Option<Arc<Grant>>,
    /// The keys that were given as settings, which outlast every key file.
    fixed: Arc<Table>,
    table: Arc<ArcSwap<Table>>,
}

impl Keys {
    /// Lets any program do anything, though not a web page. Safe only on the loopback interface
    /// of a machine whose users are all trusted.
    pub fn open() -> Self {
        Self {
            anyone: Some(Grant::built_in("admin", Access::Admin)),
            ..Self::with(Table::default())
        }
    }

    /// Accepts the keys that are given, and whatever is [loaded](Self::load) later.
    pub fn new(admin_key: Option<&str>, metrics_key: Option<&str>) -> Result<Self, KeyError> {
        let mut fixed = Table::default();
        let given =
            [("admin", Access::Admin, admin_key), ("metrics", Access::Metrics, metrics_key)];
        for (name, access, key) in given {
            if let Some(key) = key {
                insert(&mut fixed, digest(key.as_bytes()), Grant::built_in(name, access))?;
            }
        }
        Ok(Self::with(fixed))
    }

    fn with(fixed: Table) -> Self {
        let fixed = Arc::new(fixed);
        Self { anyone: None, table: Arc::new(ArcSwap::new(fixed.clone())), fixed }
    }

    /// Replaces the keys of the last key file with those of this one; on an error, keeps them.
    pub fn load(&self, text: &str) -> Result<(), KeyError> {
        let mut table = Table::clone(&self.fixed);
        for (digest, grant) in file::parse(text)? {
            insert(&mut table, digest, Arc::new(grant))?;
        }
        self.table.store(Arc::new(table));
        Ok(())
    }

    /// What the request may do, or its refusal.
    pub(crate) fn authenticate(&self, headers: &HeaderMap) -> Result<Arc<Grant>, Reply> {
        match &self.anyone {
            None => self.find(headers).ok_or_else(Reply::unauthorized),
            Some(_) if web_page::is_foreign(headers) => Err(Reply::refusal(
                StatusCode::FORBIDDEN,
                "a process without keys answers only to a loopback name, and not to other sites",
            )),
            Some(grant) => Ok(grant.clone()),
        }
    }

    /// What the request's bearer key allows, if it is one of ours.
    fn find(&self, headers: &HeaderMap) -> Option<Arc<Grant>> {
        let (scheme, key) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
        let offered = digest(key.trim_ascii());
        let table = self.table.load();
        let (known, grant) = table.get(&first_word(&offered))?;
        let matches = scheme.eq_ignore_ascii_case(b"bearer ") && bool::from(known.ct_eq(&offered));
        matches.then(|| grant.clone())
    }
}

fn insert(table: &mut Table, digest: KeyDigest, grant: Arc<Grant>) -> Result<(), KeyError> {
    match table.insert(first_word(&digest), (digest, grant.clone())) {
        None => Ok(()),
        Some(_) => Err(KeyError(format!("key `{}`: the same key is given twice", grant.name))),
    }
}

fn digest(bytes: &[u8]) -> KeyDigest {
    Sha256::digest(bytes).into()
}

fn first_word(digest: &KeyDigest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
