//! Totals by key and namespace, which `freshet usage` adds up.
//!
//! The node that a client calls counts its requests. The owner counts the bytes that it commits, since a write can
//! be applied though no attempt at it is answered, or be answered twice.
//!
//! Each process has one object for each hour in which it served anything, and rewrites it once a minute.
//! An object for each minute would make a month's report read sixty times as many.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use freshet_api::Returned;
use freshet_bucket::{Bucket, Swapped, Tag};
use freshet_host::Host;
use freshet_model::{Name, TenantId};
use freshet_namespace::Payer;
use freshet_storage::paths;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, Notify};

use super::record::{Record, json_line};
use super::sink::blocking;
use crate::facts::Search;
use crate::gzip;
use crate::keys::{BilledKey, Grant, KeyId};

pub(super) const SAVE_INTERVAL: Duration = Duration::from_secs(60);
const HOUR_MS: i64 = 3_600_000;
/// An object that has this many lines is closed, and another is begun for the same hour.
const MAX_LINES: usize = 16_384;
/// While the bucket takes none, this many closed objects are kept. The last then counts on, by key alone.
const MAX_UNSAVED: usize = 8;

/// What one key did with one namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageLine {
    /// The key's name.
    pub key: String,
    /// `None` on a node that needs no keys.
    pub key_id: Option<String>,
    /// The key's tenant. Two may have had one name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<TenantId>,
    /// `None` for requests that failed, or that are not to one namespace.
    pub namespace: Option<Name>,
    /// How much.
    pub totals: UsageTotals,
}

/// The bytes are those that replies give under `billing`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct UsageTotals {
    requests: u64,
    failed: u64,
    queries: u64,
    writes: u64,
    // Each query counts its whole namespace, so a month of them can pass 64 bits.
    bytes_queried: u128,
    bytes_returned: u64,
    bytes_written: u64,
}

impl UsageTotals {
    fn of(record: &Record<'_>) -> Self {
        let Search(_, queried, Returned(_, returned), _) = record.facts.search.unwrap_or_default();
        let written =
            record.facts.details.as_ref().and_then(|it| it.billable_logical_bytes_written);
        if record.status >= 400 {
            return Self { requests: 1, failed: 1, ..Self::default() };
        }
        Self {
            requests: 1,
            failed: 0,
            queries: record.is_query().into(),
            writes: written.is_some().into(),
            bytes_queried: queried.into(),
            bytes_returned: returned,
            bytes_written: written.filter(|_| !record.facts.is_charged).unwrap_or(0),
        }
    }

    /// Adds `other` to these.
    pub fn add(&mut self, other: Self) {
        self.requests += other.requests;
        self.failed += other.failed;
        self.queries += other.queries;
        self.writes += other.writes;
        self.bytes_queried += other.bytes_queried;
        self.bytes_returned += other.bytes_returned;
        self.bytes_written += other.bytes_written;
    }
}

/// One key's line for one namespace.
pub(super) struct Account {
    pub host: Host,
    pub tables: Arc<UsageTables>,
    pub grant: Arc<Grant>,
    pub key: BilledKey,
    pub namespace: Name,
}

impl Payer for Account {
    fn charge(&self, bytes_written: u64) {
        let key = (&*self.grant, self.key.id());
        let totals = UsageTotals { bytes_written, ..UsageTotals::default() };
        self.tables.add(key, Some(&self.namespace), totals, self.host.wall_time());
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_tuple("Account").field(&self.grant.name).finish()
    }
}

/// The contents of one object.
#[derive(Clone, Default)]
struct Table {
    /// When its hour began.
    hour: i64,
    /// Counts this process's tables.
    number: u64,
    lines: HashMap<(Option<KeyId>, Option<Name>), UsageLine, foldhash::fast::RandomState>,
    /// How often it has been added to.
    changes: u64,
}

/// The last object that was sent to the bucket.
#[derive(Default)]
struct Saved {
    /// Tells this process's objects from others'.
    first_token: Option<u64>,
    number: u64,
    /// How many of its table's changes it is known to have.
    changes: u64,
    tag: Option<Tag>,
    is_in_doubt: bool,
}

#[derive(Default)]
pub(super) struct UsageTables {
    /// Oldest first. Only the last still changes.
    tables: Mutex<VecDeque<Table>>,
    saved: AsyncMutex<Saved>,
    /// Told when a table is closed, and so should be saved.
    pub(super) closed: Notify,
}

impl UsageTables {
    pub(super) fn count(&self, record: &Record<'_>, time: i64) {
        let Some(grant) = record.grant else { return };
        // Names that do not exist would fill the table.
        let namespace = record.namespace().filter(|_| record.status == 200);
        self.add((grant, grant.id), namespace, UsageTotals::of(record), time);
    }

    fn add(
        &self,
        (grant, key_id): (&Grant, Option<KeyId>),
        mut namespace: Option<&Name>,
        totals: UsageTotals,
        time: i64,
    ) {
        let hour = time - time.rem_euclid(HOUR_MS);
        let mut tables = self.tables.lock();
        if tables.back().is_none_or(|it| it.hour != hour || it.lines.len() >= MAX_LINES) {
            let number = tables.back().map_or(0, |it| it.number + 1);
            if tables.len() > MAX_UNSAVED {
                namespace = None;
            } else {
                tables.push_back(Table { hour, number, ..Table::default() });
                if number > 0 {
                    self.closed.notify_one();
                }
            }
        }
        let table = tables.back_mut().expect("there is one now");
        let line = table.lines.entry((key_id, namespace.cloned())).or_insert_with(|| UsageLine {
            key: grant.name.clone(),
            key_id: key_id.map(|id| id.to_string()),
            tenant: grant.own_tenant_id(),
            namespace: namespace.cloned(),
            totals: UsageTotals::default(),
        });
        line.totals.add(totals);
        table.changes += 1;
    }

    /// Saves all that was counted before the call.
    pub(super) async fn save(&self, host: &Host, bucket: &Bucket) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        for _ in 0..=MAX_UNSAVED {
            let (unsaved, number, is_closed) = {
                let tables = self.tables.lock();
                let Some(oldest) = tables.front() else { break };
                let is_saved = (oldest.number, oldest.changes) == (saved.number, saved.changes);
                ((!is_saved).then(|| oldest.clone()), oldest.number, tables.len() > 1)
            };
            if let Some(table) = unsaved {
                saved.replace(host, bucket, table).await?;
            }
            if !is_closed {
                break;
            }
            let _freed_after_the_lock = self.tables.lock().pop_front_if(|it| it.number == number);
        }
        Ok(())
    }
}

impl Saved {
    /// It swaps the object, since a plain PUT that lands late would undo later counts.
    async fn replace(&mut self, host: &Host, bucket: &Bucket, table: Table) -> io::Result<()> {
        let first_token = *self.first_token.get_or_insert_with(|| host.random());
        let Table { hour, number, lines, changes } = table;
        let key = paths::records(paths::USAGE, hour, first_token.wrapping_add(number));
        if number != self.number {
            *self = Self { first_token: self.first_token, number, ..Self::default() };
        }
        let text = move || Vec::from_iter(lines.values().flat_map(json_line));
        let body = blocking(move || gzip::deflate(&text())).await?;
        if std::mem::replace(&mut self.is_in_doubt, true) {
            self.tag = bucket.get(&key).await.map_err(io::Error::other)?.map(|it| it.tag);
        }
        match bucket.swap(&key, self.tag.as_ref(), body.into()).await {
            Swapped::Saved(tag) => self.tag = Some(tag),
            Swapped::NotSaved => return Err(io::Error::other("an earlier attempt landed late")),
            Swapped::Unknown(error) => return Err(io::Error::other(error)),
        }
        (self.changes, self.is_in_doubt) = (changes, false);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::record::Occasion;
    use super::*;
    use crate::endpoint::{Endpoint, Operation};
    use crate::keys::{Access, Scope};

    #[test]
    fn no_request_is_forgotten_however_many_tables_are_unsaved() {
        let (usage, grant) =
            (UsageTables::default(), Grant::new("a", Access::Admin, Scope::Unstated));
        let requests = (MAX_UNSAVED + 3) * MAX_LINES;
        for number in 0..requests {
            let name = Name::new(&number.to_string()).unwrap();
            let record = Record {
                headers: &Default::default(),
                address: None,
                id: 0,
                grant: grant.as_ref().ok(),
                endpoint: Some(&Endpoint::Namespace(name, Operation::Query)),
                occasion: Occasion::Request,
                status: 200,
                is_unsettled: false,
                took: Duration::ZERO,
                facts: Default::default(),
            };
            usage.count(&record, 0);
        }
        let tables = usage.tables.lock();
        let lines = || tables.iter().flat_map(|it| it.lines.values());
        assert_eq!(lines().map(|it| it.totals.requests).sum::<u64>(), requests as u64);
        assert!(lines().count() <= (MAX_UNSAVED + 1) * MAX_LINES + 1);
    }
}
