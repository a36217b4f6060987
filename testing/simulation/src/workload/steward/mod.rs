//! The *steward*: a client that mixes every kind of change on the same two names, revokes their customer's key, and
//! has duplicates of its answered calls arrive later.
//!
//! Nobody else uses those names, and it makes one call at a time, so it always knows what they must hold. Once a call's
//! outcome is unknown, it goes on with two new names.

mod calls;
mod model;

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use self::calls::{Duplicate, await_ending, insist};
use self::model::{Change, RETENTION_SECONDS, Table};
use super::Workload;
use crate::client::{Client, RESEND_LIMIT};
use crate::wire::Call;
use crate::world::STORE_CLOCK_TOLERANCE;
use crate::world::ms;

/// A revocation must have taken effect within this time.
const REVOCATION_LIMIT: Duration = ms(60_000);

#[derive(Default)]
struct Known {
    name: String,
    table: Option<Table>,
    is_retained: bool,
    /// What an undeletion may bring back, and until when it must.
    deleted: Option<Table>,
    kept_until: Duration,
}

struct Steward<'a> {
    client: &'a Client,
    pair: [Known; 2],
    customer_key: Option<String>,
    duplicates: Vec<(Change, Duplicate)>,
    may_lack_receipts: bool,
}

impl Workload {
    /// Works until `end`.
    pub(crate) async fn act_as_steward(&self, end: Duration) {
        let (client, world) = (&self.client, &self.client.fleet.world);
        while world.now() < end {
            let known =
                || Known { name: format!("steward-{}", client.unique()), ..Known::default() };
            let customer_key = world.dice.chance(0.5).then(|| format!("key-{}", client.unique()));
            let (pair, duplicates) = ([known(), known()], Vec::new());
            let mut steward =
                Steward { client, pair, customer_key, duplicates, may_lack_receipts: false };
            while world.now() < end && steward.step().await.is_some() {}
        }
    }
}

impl Steward<'_> {
    /// `None` if it no longer knows what its namespaces hold.
    async fn step(&mut self) -> Option<()> {
        let dice = &self.client.fleet.world.dice;
        sleep(dice.span(ms(1_000))).await;
        if dice.chance(0.3) {
            self.pair.swap(0, 1);
        }
        if dice.chance(0.4) {
            return self.duplicate().await;
        }
        if let Some(key) = self.customer_key.clone().filter(|_| dice.chance(0.1)) {
            self.revoke_for_a_while(&key).await?;
            return self.check("a revocation").await;
        }
        let change =
            Change::draw(dice, self.client.unique(), &self.pair[0].table, &self.pair[1].table);
        self.change(change).await?;
        self.check(&format!("{change:?}")).await
    }

    /// Changes the first of the pair.
    async fn change(&mut self, change: Change) -> Option<()> {
        let (client, [known, other]) = (self.client, &mut self.pair);
        let (call, sent) = (
            change.call(&known.name, &other.name, self.customer_key.as_deref()),
            client.fleet.world.now(),
        );
        let ((mut status, mut reply), duplicates) = calls::make(client, &call).await?;
        if let Some(token) = reply["token"].as_str() {
            let poll = Call::get(format!("/v1/namespaces/{}/operations/{token}", known.name));
            (status, reply) = await_ending(client, |_| poll.clone().into_request(None)).await?;
        }
        self.duplicates.extend(duplicates.into_iter().map(|it| (change, it)));
        let after = change.apply([&known.table, &other.table, &known.deleted]);
        let may_find_nothing = match change {
            Change::Undelete => client.fleet.world.now() >= known.kept_until,
            _ => change == Change::Purge && known.table.is_none(),
        };
        let is_rightly_refused =
            matches!(status, 400 | 404) && (after.is_none() || may_find_nothing);
        let Some(after) = after.filter(|_| status == 200) else {
            assert!(
                is_rightly_refused,
                "`{}` answered {change:?} with {status} {reply}",
                known.name
            );
            return Some(());
        };
        let before = std::mem::replace(&mut known.table, after);
        match change {
            Change::Retain => known.is_retained = true,
            Change::Purge => (known.deleted, known.kept_until) = (None, sent),
            Change::Delete => {
                let settings = &client.fleet.plan.settings;
                let period = match std::mem::take(&mut known.is_retained) {
                    true => ms(RETENTION_SECONDS * 1_000),
                    false => settings.time_to_undelete().saturating_sub(2 * STORE_CLOCK_TOLERANCE),
                };
                (known.deleted, known.kept_until) = (before, sent + period);
            }
            _ => {}
        }
        metrics::counter!("changes by the steward").increment(1);
        Some(())
    }

    async fn duplicate(&mut self) -> Option<()> {
        let Some(change) = self.deliver_duplicate().await else { return Some(()) };
        self.check(&format!("a duplicate of {change:?}")).await
    }

    async fn deliver_duplicate(&mut self) -> Option<Change> {
        let world = &self.client.fleet.world;
        self.duplicates.retain(|(_, it)| world.now() < it.sent + RESEND_LIMIT);
        let (change, duplicate) =
            (!self.duplicates.is_empty()).then(|| world.dice.pick(&self.duplicates))?;
        duplicate.deliver(self.client, self.may_lack_receipts).await;
        metrics::counter!("duplicates of the steward's changes").increment(1);
        Some(change)
    }

    async fn revoke_for_a_while(&mut self, key: &str) -> Option<()> {
        let world = &self.client.fleet.world;
        world.storage.customer_keys.set_revoked(key, true);
        sleep(world.dice.pick(&[ms(0), ms(2_000), ms(15_000), REVOCATION_LIMIT])).await;
        self.deliver_duplicate().await;
        let mut is_known = Some(());
        if self.pair[0].table.as_ref().is_some_and(|it| !it.is_read_only) && world.dice.chance(0.5)
        {
            self.may_lack_receipts = true;
            self.pair[0].is_retained = false;
            is_known = self.change(Change::Delete).await;
            self.deliver_duplicate().await;
        }
        world.storage.customer_keys.set_revoked(key, false);
        metrics::counter!("customers' keys revoked").increment(1);
        is_known
    }

    async fn check(&self, event: &str) -> Option<()> {
        for Known { name, table, .. } in &self.pair {
            assert_eq!(read(self.client, name).await?, *table, "`{name}` is wrong after {event}");
        }
        Some(())
    }
}

/// `None` if no node answers.
async fn read(client: &Client, name: &str) -> Option<Option<Table>> {
    let body = json!({"top_k": 100, "exclude_attributes": ["ballast"]});
    let query = Call::post(format!("/v2/namespaces/{name}/query"), body);
    let ask = |call: Call| insist(client, true, move |_| call.clone().into_request(None));
    let (found, metadata) = tokio::join!(biased; ask(query), ask(Call::metadata(name)));
    let (found, metadata) = match (found?, metadata?) {
        ((404, _), (404, _)) => return Some(None),
        ((200, found), (200, metadata)) => (found, metadata),
        replies => {
            panic!("`{name}` answered a query and a request for its metadata with {replies:?}")
        }
    };
    let rows = found["rows"].as_array().expect("a query has rows").iter().map(|row| {
        let mut row = row.as_object().expect("a row is an object").clone();
        row.retain(|_, value| !value.is_null());
        (row["id"].as_u64().expect("ids are numbers"), row)
    });
    Some(Some(Table { rows: rows.collect(), is_read_only: metadata["read_only"] == true }))
}
