//! API keys: who a caller is, and what it may touch.
//!
//! A tenant is a random id, which begins the [full name](freshet_model::Name) of each of its namespaces. Its keys'
//! prefixes begin with that id too. The names in its requests are [resolved](Grant::resolve) to full names, and
//! those in its replies are [shown](Grant::show) without the id. So no name or prefix that it may be given leads to
//! another's rows, and nobody need remember who had one before.
//!
//! Only a key's SHA-256 is kept. Keys are long and random, so a slow hash would add nothing.

mod claims;
mod file;
mod grant;
mod inventory;
mod new_key;
mod owner_notes;
pub(crate) mod quotas;
mod shared_space;
#[cfg(test)]
mod tests;
mod web_page;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use freshet_api::PrefixHolder;
use freshet_cluster::Secret;
use freshet_host::Host;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use http::header::AUTHORIZATION;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use tokio::sync::Notify;

pub(crate) use self::claims::Claims;
pub use self::grant::{Access, Grant, KeyError, Scope, may_begin_a_name};
pub(crate) use self::grant::{BilledKey, KeyId};
use self::grant::{KeyDigest, digest, first_word};
pub use self::inventory::{KeySummary, list_keys, revoke_key};
pub use self::new_key::{Directory, Owner};
pub use self::owner_notes::{EarlierPrefixes, noted_tenants};
pub use self::quotas::Quotas;
use self::shared_space::Holders;
use crate::reply::Reply;
pub(crate) use freshet_governor::Tenant;

/// A request waits this long for the key file to be read, or to be given up, and looks that often.
const READ_WAIT: Duration = Duration::from_secs(12);
const READ_POLL: Duration = Duration::from_millis(10);

/// Says whether the key file was read too long ago to show that a key is not revoked.
type Overdue = Box<dyn Fn() -> bool + Send + Sync>;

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
    holders: Arc<Mutex<Holders>>,
    /// Told of each key file.
    loaded: Arc<Notify>,
    overdue: Arc<OnceLock<Overdue>>,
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
            holders: Arc::default(),
            loaded: Arc::default(),
            overdue: Arc::default(),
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
        self.put_in_force(table, &mut self.holders.lock(), problems.is_empty());
        self.loaded.notify_one();
        problems
    }

    /// From now on, no request is judged by the key file while `is_overdue` says that it has not been read lately.
    pub fn hold_requests_while(&self, is_overdue: impl Fn() -> bool + Send + Sync + 'static) {
        let _ = self.overdue.set(Box::new(is_overdue));
    }

    /// Whether the request must [wait](Self::await_read), as after a pause of the process.
    pub(crate) fn are_overdue_for(&self, headers: &HeaderMap) -> bool {
        let is_fixed = |key| self.fixed.contains_key(&first_word(&digest(key)));
        self.overdue.get().is_some_and(|is_overdue| is_overdue())
            && bearer(headers).is_some_and(|key| !is_fixed(key))
    }

    /// Waits until the key file has been read lately enough for this request.
    pub(crate) async fn await_read(&self, host: &Host, headers: &HeaderMap) -> Result<(), Error> {
        let read = async {
            while self.are_overdue_for(headers) {
                host.sleep(READ_POLL).await;
            }
        };
        host.timeout(READ_WAIT, read).await.map_err(|_| unavailable("the key file is being read"))
    }

    /// Holds the keys to the [`EarlierPrefixes`] that have these names.
    fn learn<'a>(&self, notes: impl Iterator<Item = &'a str>) {
        let mut holders = self.holders.lock();
        holders.learn(notes);
        self.put_in_force(Table::clone(&self.table.load()), &mut holders, false);
    }

    fn divide_the_shared_space(&self) -> bool {
        self.table.load().values().any(|(_, grant)| grant.shared_prefixes().next().is_some())
    }

    /// Who has which prefix in the shared space.
    pub(crate) fn prefix_holders(&self) -> Vec<PrefixHolder> {
        self.holders.lock().last_of_each()
    }

    fn put_in_force(&self, mut table: Table, holders: &mut Holders, is_sound: bool) {
        let grants = Vec::from_iter(table.values().map(|(_, grant)| &**grant));
        holders.update(&grants, is_sound, jiff::Timestamp::now().as_millisecond());
        for (_, grant) in table.values_mut() {
            Arc::make_mut(grant).exceptions = holders.exceptions_to(grant);
        }
        self.table.store(Arc::new(table));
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
        let offered = digest(bearer(headers)?);
        let table = self.table.load();
        let (known, grant) = table.get(&first_word(&offered))?;
        bool::from(known.ct_eq(&offered)).then(|| grant.clone())
    }

    /// What the request's bearer token allows, if it is one of this cluster's and its key is still known.
    pub(crate) fn find_token(&self, headers: &HeaderMap, secret: &Secret) -> Option<Arc<Grant>> {
        let claims = Claims::open(bearer(headers)?, secret)?;
        Some(Arc::new(self.table.load().get(&claims.key)?.1.narrowed_to(claims)?))
    }
}

fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, key) = headers.get(AUTHORIZATION)?.as_bytes().split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| key.trim_ascii())
}

fn insert(table: &mut Table, digest: KeyDigest, mut grant: Arc<Grant>) -> Result<(), KeyError> {
    Arc::make_mut(&mut grant).id = Some(KeyId::of(&digest));
    match table.insert(first_word(&digest), (digest, grant.clone())) {
        None => Ok(()),
        Some(_) => Err(KeyError(format!("key `{}`: the same key is given twice", grant.name))),
    }
}
