//! API keys: who a caller is, and what it may touch.
//!
//! Only a key's SHA-256 is kept. Keys are long and random, so a slow hash would add nothing.

use std::sync::Arc;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use freshet_model::Name;
use http::HeaderMap;
use http::header::AUTHORIZATION;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// What a key may do. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Query, describe and list namespaces.
    Read,
    /// Also write, copy and delete them.
    Write,
    /// Also see the cluster's status and metrics, which speak of every namespace.
    Admin,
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
    /// Allows `access` to the namespaces that start with one of `prefixes`; with `None`, to all.
    pub fn new(
        name: &str,
        access: Access,
        prefixes: Option<Vec<String>>,
    ) -> Result<Self, KeyError> {
        if access == Access::Admin && prefixes.is_some() {
            return Err(KeyError(format!("key `{name}`: an admin key cannot have prefixes")));
        }
        // An unset variable in a script or a template must not make a key to every namespace.
        if prefixes.iter().flatten().any(String::is_empty) {
            return Err(KeyError(format!("key `{name}`: a prefix cannot be empty")));
        }
        let mut prefixes = prefixes.unwrap_or_else(|| vec![String::new()]);
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        let tenant = Tenant(first_word(&digest(name.as_bytes())));
        Ok(Self { name: name.into(), tenant, access, prefixes })
    }

    fn unlimited() -> Arc<Self> {
        Arc::new(Self::new("admin", Access::Admin, None).expect("it has no prefixes"))
    }

    pub(crate) fn covers(&self, name: &Name) -> bool {
        self.prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
    }

    /// The entry of a key file that gives `key` this grant.
    pub fn entry_for(&self, key: &str) -> String {
        let entry = Entry {
            name: self.name.clone(),
            sha256: hex::encode(digest(key.as_bytes())),
            access: self.access,
            prefixes: (self.prefixes != [""]).then(|| self.prefixes.clone()),
        };
        toml::to_string(&File { key: vec![entry] }).expect("an entry is valid TOML")
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    key: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    sha256: String,
    access: Access,
    prefixes: Option<Vec<String>>,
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
    admin: Option<KeyDigest>,
    table: Arc<ArcSwap<Table>>,
}

impl Keys {
    /// Lets anyone do anything. Safe only on loopback.
    pub fn open() -> Self {
        Self { anyone: Some(Grant::unlimited()), ..Self::new(None) }
    }

    /// Accepts `admin_key`, if given, and whatever is [loaded](Self::load) later.
    pub fn new(admin_key: Option<&str>) -> Self {
        let admin = admin_key.map(|key| digest(key.as_bytes()));
        Self { anyone: None, admin, table: Arc::new(ArcSwap::from_pointee(admin_table(admin))) }
    }

    /// Replaces the keys of the last key file with those of this one; on an error, keeps them.
    pub fn load(&self, text: &str) -> Result<(), KeyError> {
        // Someone may have pasted a real key into the file, and the parser's messages quote it.
        let file: File = toml::from_str(text).map_err(|error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
            KeyError(format!(
                "line {}: expected [[key]] tables of `name`, `sha256`, `access` (read, write or \
                 admin) and optionally `prefixes`",
                before.matches('\n').count() + 1
            ))
        })?;
        let mut table = admin_table(self.admin);
        for Entry { name, sha256, access, prefixes } in file.key {
            let mut digest = KeyDigest::default();
            hex::decode_to_slice(&sha256, &mut digest)
                .map_err(|_| KeyError(format!("key `{name}`: sha256 must be 64 hex digits")))?;
            let grant = Arc::new(Grant::new(&name, access, prefixes)?);
            if table.insert(first_word(&digest), (digest, grant)).is_some() {
                return Err(KeyError(format!("key `{name}`: the same key is given twice")));
            }
        }
        self.table.store(Arc::new(table));
        Ok(())
    }

    /// What the request's bearer key allows, if it is one of ours.
    pub(crate) fn authenticate(&self, headers: &HeaderMap) -> Option<Arc<Grant>> {
        if self.anyone.is_some() {
            return self.anyone.clone();
        }
        let (scheme, key) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
        let offered = digest(key.trim_ascii());
        let table = self.table.load();
        let (known, grant) = table.get(&first_word(&offered))?;
        let matches = scheme.eq_ignore_ascii_case(b"bearer ") && bool::from(known.ct_eq(&offered));
        matches.then(|| grant.clone())
    }
}

fn admin_table(admin: Option<KeyDigest>) -> Table {
    admin.into_iter().map(|digest| (first_word(&digest), (digest, Grant::unlimited()))).collect()
}

fn digest(bytes: &[u8]) -> KeyDigest {
    Sha256::digest(bytes).into()
}

fn first_word(digest: &KeyDigest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn access(keys: &Keys, header: &str) -> Option<Access> {
        let headers = HeaderMap::from_iter([(AUTHORIZATION, header.parse().unwrap())]);
        keys.authenticate(&headers).map(|grant| grant.access)
    }

    #[test]
    fn a_new_key_file_replaces_the_last_and_spares_the_admin_key() {
        let keys = Keys::new(Some("root"));
        let reader = Grant::new("acme", Access::Read, Some(vec!["acme-".into()])).unwrap();
        keys.load(&reader.entry_for("old")).unwrap();
        assert_eq!(access(&keys, "bearer old"), Some(Access::Read));
        assert_eq!(access(&keys, "Digest old"), None);
        keys.load(&reader.entry_for("new")).unwrap();
        assert_eq!(access(&keys, "Bearer old"), None);
        assert_eq!(access(&keys, "Bearer new"), Some(Access::Read));
        keys.load("").unwrap();
        assert_eq!(access(&keys, "Bearer new"), None);
        assert_eq!(access(&keys, "Bearer root"), Some(Access::Admin));
    }

    #[test]
    fn a_broken_key_file_changes_nothing_and_is_not_quoted() {
        let keys = Keys::new(None);
        keys.load(&Grant::new("a", Access::Write, None).unwrap().entry_for("kept")).unwrap();
        for text in ["hunter2", "[[key]]\nhunter2 = 1", "[[key]]\naccess = 'hunter2'"] {
            assert!(!keys.load(text).unwrap_err().to_string().contains("hunter2"));
        }
        assert_eq!(access(&keys, "Bearer kept"), Some(Access::Write));
    }

    #[test]
    fn an_empty_list_of_prefixes_covers_nothing() {
        let grant = Grant::new("a", Access::Write, Some(vec![])).unwrap();
        assert!(!grant.covers(&Name::new("a").unwrap()));
    }

    #[test]
    fn an_empty_prefix_is_refused_rather_than_taken_for_every_namespace() {
        let prefixes = vec!["acme-".into(), String::new()];
        assert!(Grant::new("acme", Access::Write, Some(prefixes)).is_err());
    }
}
