//! What one key allows: a level of access, over some namespaces.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use freshet_governor::Tenant;
use freshet_model::{Branching, Error, Name, Properties, TenantId};
use http::{HeaderMap, HeaderName};
use jiff::Timestamp;
use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};

use super::claims::Claims;
use super::quotas::Quotas;
use crate::reply::forbidden;

/// Has the id of the tenant whose names a request uses, if its key reaches all tenants.
const TENANT_HEADER: HeaderName = HeaderName::from_static("freshet-tenant");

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
    /// Those whose full names start with one of these.
    Prefixes(Vec<String>),
    /// Every namespace, present and future.
    AllNamespaces,
}

impl Scope {
    /// The same among the namespaces of `tenant`, which are all meant if nothing was said.
    pub fn within(self, tenant: TenantId) -> Result<Self, KeyError> {
        let full = |prefix: &String| match TenantId::split(prefix) {
            (None, plain) if !plain.is_empty() => Ok(TenantId::join(Some(tenant), plain)),
            _ => Err(KeyError("a prefix cannot be empty, or have a tenant's id".into())),
        };
        match self {
            Self::Prefixes(prefixes) => prefixes.iter().map(full).collect(),
            Self::Unstated | Self::AllNamespaces => Ok(vec![tenant.prefix().into()]),
        }
        .map(Self::Prefixes)
    }
}

/// What one key allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub(crate) name: String,
    /// Set once it is among a process's keys.
    #[serde(skip)]
    pub(crate) id: Option<KeyId>,
    /// Whose share of a node it uses.
    pub(crate) tenant: Tenant,
    /// The tenant whose names its requests and replies have. With none, they have full names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) tenant_id: Option<TenantId>,
    pub(crate) access: Access,
    /// Sorted, and none starts with another, so the names under them are in order too.
    pub(crate) prefixes: Vec<String>,
    /// The others that it was given, which start with one of those. They count only in the shared space.
    #[serde(skip)]
    pub(crate) inner_prefixes: Vec<String>,
    /// Longer prefixes within its own, each with whether the key reaches it. For a name the longest decides.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) exceptions: BTreeMap<String, bool>,
    /// Whether its overlaps with other customers' prefixes in the shared space are meant.
    #[serde(skip)]
    pub(crate) allow_overlap: bool,
    /// The earlier names of its customer in the shared space.
    #[serde(skip)]
    pub(crate) inherits: Vec<String>,
    #[serde(default, skip_serializing_if = "Quotas::is_unlimited")]
    pub(crate) quotas: Quotas,
    /// Whether it may not delete a namespace, a row or an attribute.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_delete: bool,
    #[serde(skip)]
    pub(crate) expires: Option<Timestamp>,
    /// Set if it is a token's. Its requests carry the filter in their envelopes, and no grant.
    #[serde(skip)]
    pub(crate) claims: Option<Box<Claims>>,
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
        let tenant_id = prefixes.first().and_then(|prefix| TenantId::split(prefix).0);
        // Part of an id would stand for many tenants.
        let is_apart = |prefix: &String| {
            let (id, rest) = TenantId::split(prefix);
            id != tenant_id || rest.starts_with('@')
        };
        if prefixes.iter().any(is_apart) {
            return refuse(
                "if one prefix begins with `@`, all must begin with one tenant's `@ID.`",
            );
        }
        prefixes.sort();
        let mut inner_prefixes = prefixes.clone();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        inner_prefixes.retain(|prefix| prefixes.binary_search(prefix).is_err());
        let tenant = tenant_named(tenant_id.as_ref().map_or(name, TenantId::prefix));
        Ok(Self {
            name: name.into(),
            id: None,
            tenant,
            tenant_id,
            access,
            prefixes,
            inner_prefixes,
            exceptions: BTreeMap::new(),
            allow_overlap: false,
            inherits: Vec::new(),
            quotas: Quotas::default(),
            no_delete: false,
            expires: None,
            claims: None,
        })
    }

    /// The same, within limits.
    pub fn limited_to(self, quotas: Quotas) -> Self {
        Self { quotas, ..self }
    }

    pub(super) fn allowing_overlap(self, allow_overlap: bool) -> Self {
        Self { allow_overlap, ..self }
    }

    pub(super) fn inheriting(self, inherits: Vec<String>) -> Self {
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

    pub(crate) fn has_expired(&self, wall_time_ms: impl FnOnce() -> i64) -> bool {
        self.expires.is_some_and(|end| end.as_millisecond() <= wall_time_ms())
    }

    /// Whether it is neither revoked nor expired.
    pub(super) fn is_in_force(&self, wall_time_ms: impl FnOnce() -> i64) -> bool {
        self.access != Access::None && !self.has_expired(wall_time_ms)
    }

    pub(super) fn built_in(name: &str, access: Access) -> Arc<Self> {
        Arc::new(Self::new(name, access, Scope::Unstated).expect("its access settles its scope"))
    }

    /// The tenant that the key belongs to, and not one that a header has picked.
    pub fn own_tenant_id(&self) -> Option<TenantId> {
        self.tenant_id.filter(|id| tenant_named(id.prefix()) == self.tenant)
    }

    /// The same within the tenant that the request's [`TENANT_HEADER`] names, if it has one.
    pub(crate) fn narrowed_by(self: Arc<Self>, headers: &HeaderMap) -> Result<Arc<Self>, Error> {
        if !headers.contains_key(TENANT_HEADER) {
            return Ok(self);
        }
        // Several are one list, which is no id. So a client cannot put its own before a gateway's.
        let values = headers.get_all(TENANT_HEADER).iter().map(|it| it.to_str().unwrap_or(""));
        let id: TenantId = Vec::from_iter(values).join(",").parse()?;
        // A token's tenant was settled when it was made, since that decides what the names in its filter mean.
        if self.claims.is_some() {
            return if self.tenant_id == Some(id) { Ok(self) } else { Err(forbidden()) };
        }
        self.within(id).map(Arc::new).ok_or_else(forbidden)
    }

    /// The same for one tenant, if it reaches them all.
    pub(crate) fn within(&self, id: TenantId) -> Option<Self> {
        let (tenant_id, prefixes) = (Some(id), vec![id.prefix().into()]);
        (self.prefixes == [""]).then(|| Self { tenant_id, prefixes, ..self.clone() })
    }

    /// What a token of this key allows. That is nothing if the key is revoked, but its record still names that.
    pub(super) fn narrowed_to(&self, claims: Claims) -> Option<Self> {
        let grant = match claims.tenant_id {
            same if same == self.tenant_id => self.clone(),
            picked => self.within(picked?)?,
        };
        let end = Timestamp::from_millisecond(claims.expires_ms).ok()?;
        let expires = Some(self.expires.map_or(end, |own| own.min(end)));
        let access = if self.access.includes(Access::Read) { Access::Read } else { Access::None };
        Some(Self { access, expires, claims: Some(claims.into()), ..grant })
    }

    /// The full name of the namespace that its requests call `name`. It need not [cover](Self::covers) that.
    pub(crate) fn resolve(&self, name: &Name) -> Name {
        Name::within(self.tenant_id, name.as_str()).expect("a name is valid for every tenant")
    }

    /// What its replies call the namespace that has this full `name`.
    pub(crate) fn show(&self, name: &Name) -> Name {
        if self.tenant_id.is_some() { name.plain() } else { name.clone() }
    }

    /// Makes `properties` fit for its replies. A key to all namespaces may have made a branch from one that this
    /// key does not reach, whose name must not show.
    pub(crate) fn show_parent(&self, properties: &mut Properties) {
        let reached = properties.branching.take().filter(|it| self.covers(&it.parent));
        properties.branching = reached.map(|it| Branching { parent: self.show(&it.parent), ..it });
    }

    /// Whether it reaches the namespace that has this full `name`.
    pub(crate) fn covers(&self, name: &Name) -> bool {
        self.covers_text(name.as_str())
            && self.claims.as_ref().is_none_or(|it| it.reaches(name.as_str()))
    }

    pub(super) fn covers_text(&self, name: &str) -> bool {
        let exception = || beginnings(name).find_map(|it| self.exceptions.get(it));
        self.prefixes.iter().any(|prefix| name.starts_with(prefix))
            && (self.exceptions.is_empty() || exception() != Some(&false))
    }
}

/// Whether any name can start with `prefix`. The store may refuse another, which would pass for an outage.
pub fn may_begin_a_name(prefix: &str) -> bool {
    let plain = TenantId::split(prefix).1;
    let digits = prefix.strip_prefix('@').filter(|it| it.bytes().all(|it| it.is_ascii_digit()));
    ["", ".", ".."].contains(&plain)
        || Name::new(prefix).is_ok()
        || digits.is_some_and(|it| format!("{it:0<20}").parse::<TenantId>().is_ok())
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

/// The id of the key that sent a write, as its owner is told it. A node that needs no keys has none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BilledKey {
    id: Option<u64>,
}

impl BilledKey {
    pub(crate) fn of(grant: &Grant) -> Self {
        Self { id: grant.id.map(|id| id.0) }
    }

    pub(crate) fn id(&self) -> Option<KeyId> {
        self.id.map(KeyId)
    }
}

pub(super) type KeyDigest = [u8; 32];

pub(super) fn digest(bytes: &[u8]) -> KeyDigest {
    Sha256::digest(bytes).into()
}

pub(super) fn first_word(digest: &KeyDigest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
