//! A [steward](freshet_steward) that also restores its names from backups, revokes their customer's key, and has
//! duplicates of its answered calls arrive later. Once a call's outcome is unknown, it goes on with two new names.

mod backup;
mod calls;

use std::time::Duration;

use freshet_steward::{Change, Known, Table};
use tokio::time::sleep;

use self::backup::Backup;
use self::calls::{Duplicate, await_ending, insist};
use super::Workload;
use crate::client::{Client, RESEND_LIMIT};
use crate::wire::Call;
use crate::world::ms;

/// A revocation must have taken effect within this time.
const REVOCATION_LIMIT: Duration = ms(60_000);

struct Steward<'a> {
    client: &'a Client,
    pair: [(String, Known); 2],
    /// The latest, and what it must hold.
    backup: Option<(Backup, Known)>,
    customer_key: Option<String>,
    duplicates: Vec<(Change, Duplicate)>,
    may_lack_receipts: bool,
}

impl Workload {
    /// Works until `end`.
    pub(crate) async fn act_as_steward(&self, end: Duration) {
        let (client, world) = (&self.client, &self.client.fleet.world);
        while world.now() < end {
            let known = || (format!("steward-{}", client.unique()), Known::default());
            let customer_key = world.dice.chance(0.5).then(|| format!("key-{}", client.unique()));
            let (pair, duplicates) = ([known(), known()], Vec::new());
            let mut steward = Steward {
                client,
                pair,
                backup: None,
                customer_key,
                duplicates,
                may_lack_receipts: false,
            };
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
        let [(name, known), (_, other)] = &mut self.pair;
        // The archive's store takes no customer's key.
        if known.table.is_some() && self.customer_key.is_none() && dice.chance(0.25) {
            self.backup = Some((Backup::take(self.client, name).await?, known.clone()));
            return Some(());
        }
        if let Some((backup, saved)) = &self.backup
            && known.table.is_none()
            && dice.chance(0.4)
        {
            backup.restore(self.client, name).await?;
            known.clone_from(saved);
            metrics::counter!("restores by the steward").increment(1);
            return self.check("a restore").await;
        }
        let (id, value) = (dice.within(0..=3), self.client.unique());
        let change = dice.pick(&Change::choices(id, value, &known.table, &other.table));
        self.change(change).await?;
        self.check(&format!("{change:?}")).await
    }

    /// Changes the first of the pair.
    async fn change(&mut self, change: Change) -> Option<()> {
        let (client, [(name, known), (other_name, other)]) = (self.client, &mut self.pair);
        let (method, path, body) = change.render(name, other_name, self.customer_key.as_deref());
        let call = Call { method: method.parse().expect("it is a method"), path, body };
        let sent = client.fleet.world.now();
        let made;
        (made, known.undoable_for) = client
            .fleet
            .time_deletion(name, calls::make(client, &call, self.may_lack_receipts))
            .await;
        let ((mut status, mut reply), duplicates) = made?;
        if let Some(token) = reply["token"].as_str() {
            let poll = Call::get(format!("/v1/namespaces/{name}/operations/{token}"));
            (status, reply) = await_ending(client, |_| poll.clone().into_request(None)).await?;
        }
        self.duplicates.extend(duplicates.into_iter().map(|it| (change, it)));
        let is_right = known.follow(change, other, status, [sent, client.fleet.world.now()]);
        assert!(is_right, "`{name}` answered {change:?} with {status} {reply}");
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
        duplicate.deliver(self.client).await;
        metrics::counter!("duplicates of the steward's changes").increment(1);
        Some(change)
    }

    async fn revoke_for_a_while(&mut self, key: &str) -> Option<()> {
        let world = &self.client.fleet.world;
        world.storage.customer_keys.set_revoked(key, true);
        sleep(world.dice.pick(&[ms(0), ms(2_000), ms(15_000), REVOCATION_LIMIT])).await;
        self.deliver_duplicate().await;
        let mut is_known = Some(());
        if self.pair[0].1.table.as_ref().is_some_and(|it| !it.is_read_only)
            && world.dice.chance(0.5)
        {
            self.may_lack_receipts = true;
            self.pair[0].1.forget_retention();
            is_known = self.change(Change::Delete).await;
            self.deliver_duplicate().await;
        }
        world.storage.customer_keys.set_revoked(key, false);
        metrics::counter!("customers' keys revoked").increment(1);
        is_known
    }

    async fn check(&self, event: &str) -> Option<()> {
        for (name, Known { table, .. }) in &self.pair {
            assert_eq!(read(self.client, name).await?, *table, "`{name}` is wrong after {event}");
        }
        Some(())
    }
}

/// `None` if no node answers.
async fn read(client: &Client, name: &str) -> Option<Option<Table>> {
    let query = Call::post(format!("/v2/namespaces/{name}/query"), Table::query());
    let ask = |call: Call| insist(client, true, move |_| call.clone().into_request(None));
    let (found, metadata) = tokio::join!(biased; ask(query), ask(Call::metadata(name)));
    let (found, metadata) = match (found?, metadata?) {
        ((404, _), (404, _)) => return Some(None),
        ((200, found), (200, metadata)) => (found, metadata),
        replies => {
            panic!("`{name}` answered a query and a request for its metadata with {replies:?}")
        }
    };
    Some(Some(Table::seen(&found, metadata["read_only"] == true)))
}
