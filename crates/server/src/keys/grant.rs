//! What one key allows: a level of access, over some namespaces.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use freshet_governor::Tenant;
use freshet_model::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};

use super::quotas::Quotas;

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
    /// Read the metrics and the cluster's status, but no rows.
    Monitor,
    /// Nothing: the key is revoked.
    None,
}

impl Access {
    /// Whether a key with this access may do something that takes `needed`.
    pub(crate) fn includes(self, needed: Self) -> bool {
        self == needed
            || matches!(
                (self, needed),
                (Self::Admin, _) | (Self::Write, Self::Read) | (Self::Monitor, Self::Metrics)
            )
    }
}

/// The namespaces that a key reaches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Nothing was said. That suits keys whose access settles what they reach.
    Unstated,
    /// Those whose names start with one of these.
    Prefixes(Vec<String>),
    /// Every namespace, present and future.
    AllNamespaces,
}

/// What one key allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) name: String,
    /// Set once it is among a process's keys.
    #[serde(skip)]
    pub(crate) id: Option<KeyId>,
    pub(crate) tenant: Tenant,
    pub(crate) access: Access,
    /// Sorted, and none starts with another, so the names under them are in order too.
    pub(crate) prefixes: Vec<String>,
    /// The others that it was given, which start with one of those. They count only against other tenants.
    #[serde(skip)]
    pub(crate) inner_prefixes: Vec<String>,
    /// Longer prefixes within its own, each with whether the key reaches it. For a name the longest decides.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) exceptions: BTreeMap<String, bool>,
    /// Whether its overlaps with other tenants' prefixes are meant.
    #[serde(skip)]
    pub(crate) allow_overlap: bool,
    /// The names of tenants that have left, whose namespaces it is meant to get.
    #[serde(skip)]
    pub(crate) inherits: Vec<String>,
    #[serde(default, skip_serializing_if = "Quotas::is_unlimited")]
    pub(crate) quotas: Quotas,
    /// Whether it may not delete a namespace, a row or an attribute.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_delete: bool,
    #[serde(skip)]
    pub(crate) expires: Option<Timestamp>,
}

/// A key or a key file breaks a rule. The message never quotes the file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct KeyError(pub(super) String);

impl Grant {
    /// Allows `access` to the namespaces in `scope`. A key that reads or writes must state its
    /// scope: if silence meant every namespace, losing a line or a flag would widen the key.
    pub fn new(name: &str, access: Access, scope: Scope) -> Result<Self, KeyError> {
        let refuse = |reason| Err(KeyError(format!("key `{name}`: {reason}")));
        let mut prefixes = match (access, scope) {
            (Access::Metrics | Access::Monitor | Access::None, Scope::Unstated) => Vec::new(),
            (Access::Metrics, _) => return refuse("a metrics key reaches no namespace"),
            (Access::Monitor, _) => return refuse("a monitor key reaches no namespace"),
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
        let mut inner_prefixes = prefixes.clone();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        inner_prefixes.retain(|prefix| prefixes.binary_search(prefix).is_err());
        let tenant = tenant_named(name);
        Ok(Self {
            name: name.into(),
            id: None,
            tenant,
            access,
            prefixes,
            inner_prefixes,
            exceptions: BTreeMap::new(),
            allow_overlap: false,
            inherits: Vec::new(),
            quotas: Quotas::default(),
            no_delete: false,
            expires: None,
        })
    }

    /// The same, within limits.
    pub fn limited_to(self, quotas: Quotas) -> Self {
        Self { quotas, ..self }
    }

    /// The same, saying whether its overlaps with other tenants' prefixes are meant.
    pub fn allowing_overlap(self, allow_overlap: bool) -> Self {
        Self { allow_overlap, ..self }
    }

    /// The same, as the heir of the tenants with these names.
    pub fn inheriting(self, inherits: Vec<String>) -> Self {
        Self { inherits, ..self }
    }

    /// The same, until the time at which it `expires`.
    pub fn until(self, expires: Option<Timestamp>) -> Self {
        Self { expires, ..self }
    }

    /// The same, saying whether it may not delete.
    pub fn forbidding_deletes(self, no_delete: bool) -> Self {
        Self { no_delete, ..self }
    }

    pub(super) fn has_expired(&self, wall_time_ms: impl FnOnce() -> i64) -> bool {
        self.expires.is_some_and(|end| end.as_millisecond() <= wall_time_ms())
    }

    /// Whether it is neither revoked nor expired.
    pub(super) fn is_in_force(&self, wall_time_ms: impl FnOnce() -> i64) -> bool {
        self.access != Access::None && !self.has_expired(wall_time_ms)
    }

    pub(super) fn built_in(name: &str, access: Access) -> Arc<Self> {
        Arc::new(Self::new(name, access, Scope::Unstated).expect("its access settles its scope"))
    }

    pub(super) fn all_prefixes(&self) -> impl Iterator<Item = &String> {
        self.prefixes.iter().chain(&self.inner_prefixes)
    }

    pub(crate) fn covers(&self, name: &Name) -> bool {
        let exception = || beginnings(name.as_str()).find_map(|it| self.exceptions.get(it));
        self.prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
            && (self.exceptions.is_empty() || exception() != Some(&false))
    }
}

/// Whether any name can start with `prefix`. The store may refuse another, which would pass for an outage.
pub fn may_begin_a_name(prefix: &str) -> bool {
    ["", ".", ".."].contains(&prefix) || Name::new(prefix).is_ok()
}

pub(super) fn tenant_named(name: &str) -> Tenant {
    Tenant(first_word(&digest(name.as_bytes())))
}

/// Each prefix of `text` that is not empty, longest first.
pub(super) fn beginnings(text: &str) -> impl Iterator<Item = &str> {
    (1..=text.len()).rev().filter_map(|end| text.get(..end))
}

/// A key's id is the start of its digest, so whoever holds a leaked key can work its id out.
/// It holds the digest's first word, and shows six bytes of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct KeyId(pub(crate) u64);

impl KeyId {
    pub(super) fn of(digest: &KeyDigest) -> Self {
        Self(first_word(digest))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:012x}", self.0.swap_bytes() >> 16)
    }
}

impl Serialize for KeyId {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

pub(super) type KeyDigest = [u8; 32];

pub(super) fn digest(bytes: &[u8]) -> KeyDigest {
    Sha256::digest(bytes).into()
}

pub(super) fn first_word(digest: &KeyDigest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
