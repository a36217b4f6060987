//! API keys: who a caller is, and what it may touch.
//!
//! Only a key's SHA-256 is kept. Keys are long and random, so a slow hash would add nothing.

mod file;
mod grant;
mod inventory;
mod overlap;
pub(crate) mod quotas;
#[cfg(test)]
mod tests;
mod web_page;

use std::collections::BTreeSet;
use std::sync::Arc;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use http::header::AUTHORIZATION;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use tokio::sync::Notify;

pub(crate) use self::grant::KeyId;
pub use self::grant::{Access, Grant, KeyError, Scope, may_begin_a_name};
use self::grant::{KeyDigest, digest, first_word};
pub use self::inventory::{KeySummary, list_keys, revoke_key};
pub(crate) use self::overlap::Claim;
use self::overlap::Prefixes;
pub use self::quotas::Quotas;
use crate::reply::Reply;
pub(crate) use freshet_governor::Tenant;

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
    /// Of every key file so far. An entry that is spoiled, cut off or revoked must not open its
    /// namespaces to a shorter prefix.
    prefixes: Arc<Mutex<Prefixes>>,
    /// Told of each key file.
    pub(crate) loaded: Arc<Notify>,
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
        Self {
            anyone: None,
            table: Arc::new(ArcSwap::new(fixed.clone())),
            fixed,
            prefixes: Arc::default(),
            loaded: Arc::default(),
        }
    }

    /// Replaces the keys of the last key file with the sound entries of this one, and says what is
    /// wrong with the others. Whatever the text, no key of an earlier file stays.
    pub fn load(&self, text: &str) -> Vec<KeyError> {
        let mut table = Table::clone(&self.fixed);
        let mut problems = Vec::new();
        let mut repeated = Vec::new();
        for entry in file::parse(text) {
            match entry {
                Ok((digest, grant)) => {
                    if let Err(problem) = insert(&mut table, digest, Arc::new(grant)) {
                        problems.push(problem);
                        repeated.push(first_word(&digest));
                    }
                }
                Err(problem) => problems.push(problem),
            }
        }
        // Nobody can tell which of two entries was meant, so neither counts. A setting always does.
        table.retain(|word, _| !repeated.contains(word));
        table.extend(Table::clone(&self.fixed));
        self.put_in_force(table, &mut self.prefixes.lock(), problems.is_empty());
        problems
    }

    /// Judges the present keys afresh, as if these `claims` had come before them.
    pub(crate) fn start_from(&self, claims: &BTreeSet<Claim>) {
        let mut prefixes = self.prefixes.lock();
        *prefixes = Prefixes::default();
        prefixes.learn(claims);
        // A process starts only on a sound file.
        self.put_in_force(Table::clone(&self.table.load()), &mut prefixes, true);
    }

    /// Holds the present keys to further `claims`.
    pub(crate) fn learn(&self, claims: &BTreeSet<Claim>) {
        let mut prefixes = self.prefixes.lock();
        prefixes.learn(claims);
        self.put_in_force(Table::clone(&self.table.load()), &mut prefixes, false);
    }

    /// See [`Prefixes::claims`].
    pub(crate) fn claims(&self) -> [Vec<Claim>; 2] {
        self.prefixes.lock().claims()
    }

    fn put_in_force(&self, mut table: Table, prefixes: &mut Prefixes, is_sound: bool) {
        prefixes.update(&Vec::from_iter(table.values().map(|(_, grant)| &**grant)), is_sound);
        for (_, grant) in table.values_mut() {
            Arc::make_mut(grant).exceptions = prefixes.exceptions_to(grant);
        }
        self.table.store(Arc::new(table));
        self.loaded.notify_one();
    }

    /// What the request may do, or its refusal.
    pub(crate) fn authenticate(
        &self,
        headers: &HeaderMap,
        wall_time_ms: impl FnOnce() -> i64,
    ) -> Result<Arc<Grant>, Reply> {
        match &self.anyone {
            None => match self.find(headers).filter(|grant| grant.access != Access::None) {
                Some(grant) if grant.has_expired(wall_time_ms) => {
                    Err(Reply::refusal(StatusCode::UNAUTHORIZED, "the API key has expired"))
                }
                grant => grant.ok_or_else(Reply::unauthorized),
            },
            Some(_) if web_page::is_foreign(headers) => Err(Reply::refusal(
                StatusCode::FORBIDDEN,
                "a process without keys answers only to a loopback name, and not to other sites",
            )),
            Some(grant) => Ok(grant.clone()),
        }
    }

    /// Whether that key is still known, and is neither revoked nor expired.
    pub(crate) fn is_in_force(&self, KeyId(word): KeyId, wall_time_ms: i64) -> bool {
        self.table.load().get(&word).is_some_and(|(_, grant)| grant.is_in_force(|| wall_time_ms))
    }

    /// What the request's bearer key allows, if it is one of ours.
    pub(crate) fn find(&self, headers: &HeaderMap) -> Option<Arc<Grant>> {
        let (scheme, key) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
        let offered = digest(key.trim_ascii());
        let table = self.table.load();
        let (known, grant) = table.get(&first_word(&offered))?;
        let matches = scheme.eq_ignore_ascii_case(b"bearer ") && bool::from(known.ct_eq(&offered));
        matches.then(|| grant.clone())
    }
}

fn insert(table: &mut Table, digest: KeyDigest, mut grant: Arc<Grant>) -> Result<(), KeyError> {
    Arc::make_mut(&mut grant).id = Some(KeyId::of(&digest));
    match table.insert(first_word(&digest), (digest, grant.clone())) {
        None => Ok(()),
        Some(_) => Err(KeyError(format!("key `{}`: the same key is given twice", grant.name))),
    }
}
