//! A backup that follows a quiet cluster, amid wrong clocks, kills, and change notes that are late or lost.
//!
//! A busy namespace hides a missed change, since its next one brings that in. So writes are rare here. Afterwards, each
//! namespace of each catalog is restored, and must have every write that the catalog vouches for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_backup::{Archive, Follower, Line, Restored, Restorer, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_model::{Error, Name};
use freshet_storage::paths::CHANGES;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::Plan;
use crate::client::Client;
use crate::fleet::Fleet;
use crate::reference::{Answer, Batch, Operation, Query};
use crate::world::{Computer, OPERATOR, Temper, WALL_TIME_AT_START_MS, Weather, World, ms};

/// The store leaves the last out of its listing of all markers.
const NAMES: [&str; 4] = ["cases", "deals", "mail", "docs.versions"];
const LENGTH: Duration = ms(180_000);
/// By this time after the last write and fault, a catalog must vouch for everything.
const CATCH_UP_LIMIT: Duration = ms(120_000);
const CLOCK_ERRORS_MS: [i64; 5] = [-3_600_000, -40_000, 0, 40_000, 3_600_000];

struct Run {
    client: Client,
    store: Arc<MemoryStore>,
    /// Each row that was written, with the time of day of its acknowledgment.
    written: Mutex<Vec<(&'static str, u64, i64)>>,
    acknowledged: Notify,
}

pub(crate) async fn run(world: &Arc<World>) {
    let dice = &world.dice;
    let mut plan = Plan { nodes: dice.pick(&[1, 2, 3]), ..Plan::default() };
    plan.clock_rates = vec![0.9, 1.0, 1.1];
    plan.weather = Weather::fair(dice.pick(&[1..=5, 100..=200]));
    plan.settings.idle_release = ms(dice.pick(&[2_000, 60_000]));
    world.storage.hide_folders();
    let client = Client::new(Fleet::launch(world, plan));
    client.fleet.settle().await;
    let (store, written, acknowledged) = Default::default();
    let (run, end) = (Run { client, store, written, acknowledged }, world.now() + LENGTH);
    let archive = open_archive(&Computer::new(world, "operator", Temper::default()), &run.store);
    let story = async {
        let writers = join_all(NAMES.map(|name| run.write(name, end)));
        tokio::join!(biased; writers, run.harm_nodes(end), run.delay_notes(end));
        run.await_backup_of_now(&archive).await;
    };
    let follow = async {
        loop {
            run.follow_until_killed(end).await;
        }
    };
    tokio::select! {
        biased;
        () = story => run.check(&archive).await,
        never = follow => never,
    }
}

fn open_archive(computer: &Arc<Computer>, store: &Arc<MemoryStore>) -> Archive {
    Archive { bucket: Bucket::new(computer.host(), store.clone()), host: computer.host() }
}

impl Run {
    fn world(&self) -> &Arc<World> {
        &self.client.fleet.world
    }

    fn time_of_day(&self) -> i64 {
        WALL_TIME_AT_START_MS + self.world().now().as_millis() as i64
    }

    /// Waits for up to that time. False once the `end` has come.
    async fn rest(&self, longest_ms: u64, end: Duration) -> bool {
        let world = self.world();
        sleep(world.dice.span(ms(longest_ms)).min(end.saturating_sub(world.now()))).await;
        world.now() < end
    }

    async fn write(&self, name: &'static str, end: Duration) {
        while self.rest(self.world().dice.pick(&[3_000, 50_000]), end).await {
            let id = self.written.lock().iter().filter(|it| it.0 == name).count() as u64;
            let stamp = self.client.unique();
            let batch = Batch { stamp, upserts: vec![id], ..Batch::default() };
            self.client.insist(stamp, name, &Operation::Write(batch)).await;
            self.written.lock().push((name, id, self.time_of_day()));
            self.acknowledged.notify_waiters();
        }
    }

    /// Strikes just after a write, whose name may then be in no note.
    async fn harm_nodes(&self, end: Duration) {
        let (fleet, dice) = (&self.client.fleet, &self.world().dice);
        while self.rest(50_000, end).await {
            let _ = tokio::time::timeout(ms(20_000), self.acknowledged.notified()).await;
            let name = self.written.lock().last().map_or(NAMES[0], |it| it.0);
            let Some(&node) = fleet.holders(name).first() else { continue };
            let Some(computer) = fleet.computer(node) else { continue };
            if dice.chance(0.2) {
                computer.set_wall_error(dice.pick(&CLOCK_ERRORS_MS));
                continue;
            }
            fleet.kill(node);
            sleep(dice.span(ms(5_000))).await;
            fleet.start(node);
            metrics::counter!("nodes killed beside a following backup").increment(1);
        }
    }

    async fn delay_notes(&self, end: Duration) {
        let storage = &self.world().storage;
        while self.rest(120_000, end).await {
            storage.refuse_writes_under(Some(CHANGES));
            self.rest(45_000, end).await;
            storage.refuse_writes_under(None);
        }
    }

    /// Before the `end`, it is often paused, and a note is then lost that it may not have read.
    async fn follow_until_killed(&self, end: Duration) {
        let (world, dice) = (self.world(), &self.world().dice);
        let temper = Temper { clock_rate: dice.pick(&[0.5, 1.0, 2.0]), ..Temper::default() };
        let computer = Computer::new(world, "backup", temper);
        let archive = &open_archive(&computer, &self.store);
        let (source, transfers) = (
            &world.bucket(OPERATOR, &archive.host),
            &Transfers::new(archive.host.clone(), 4 << 20),
        );
        let follower =
            Follower { source, archive, transfers, keep: None, rekeys: &[], report: &|_| {} };
        let mut running = Box::pin(follower.run());
        loop {
            let calm = async {
                if !self.rest(50_000, end).await {
                    std::future::pending().await
                }
            };
            tokio::select! {
                biased;
                Err(error) = &mut running => {
                    assert!(matches!(error, Error::Unavailable(_)), "following has ended: {error}");
                    return computer.kill();
                }
                () = calm => computer.set_wall_error(dice.pick(&CLOCK_ERRORS_MS)),
            }
            if dice.chance(0.25) {
                return computer.kill();
            }
            let _pause = if dice.chance(0.5) { computer.pause() } else { computer.freeze() };
            self.rest(30_000, end).await;
            self.lose_note();
        }
    }

    /// The newest that its process has finished with, which another note then names.
    fn lose_note(&self) {
        let storage = &self.world().storage;
        let mut notes = storage.objects.contents();
        notes.retain(|key, _| key.starts_with(CHANGES));
        let is_named = |key: &&String| {
            notes.values().any(|body| body.windows(key.len()).any(|it| it == key.as_bytes()))
        };
        if let Some(key) = notes.keys().rfind(is_named) {
            storage.overwrite_one(key, None);
            metrics::counter!("change notes lost").increment(1);
        }
    }

    async fn await_backup_of_now(&self, archive: &Archive) {
        let (now, give_up) = (self.time_of_day(), self.world().now() + CATCH_UP_LIMIT);
        loop {
            let followed = archive.catalog_at(None).await.ok().and_then(|it| it.followed);
            if followed.as_ref().is_some_and(|it| it.complete_until(|_| true) > now) {
                return;
            }
            assert!(self.world().now() < give_up, "the backup does not catch up: {followed:?}");
            sleep(ms(5_000)).await;
        }
    }

    async fn check(&self, archive: &Archive) {
        let mut restored = BTreeMap::new();
        for time in archive.times().await.expect("its store never fails") {
            let catalog = archive.catalog(time).await.expect("its store never fails");
            let Some(followed) = &catalog.followed else { continue };
            for text in NAMES {
                let name = Name::new(text).expect("it is a name");
                let line = catalog.namespaces.get(&name);
                if let Some(line) = line.filter(|it| !restored.contains_key(&it.image)) {
                    restored.insert(line.image, self.restore(archive, (name.clone(), *line)).await);
                }
                let until = followed.complete_until(|it| *it == name);
                let has = |id| line.is_some_and(|it| restored[&it.image].contains(&id));
                let written = self.written.lock();
                let missed = written.iter().find(|it| it.0 == text && it.2 < until && !has(it.1));
                assert!(
                    missed.is_none(),
                    "the backup {time} goes up to {until}, but lacks {missed:?}"
                );
            }
        }
    }

    /// The ids of its rows.
    async fn restore(&self, archive: &Archive, line: (Name, Line)) -> BTreeSet<u64> {
        let (world, id) = (self.world(), self.client.unique());
        let (bucket, transport) =
            (&world.bucket(OPERATOR, &archive.host), &*world.transport(OPERATOR));
        let transfers = &Transfers::new(archive.host.clone(), 64 << 20);
        let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
        let (name, lines) = (format!("restored-{id}"), [line]);
        let restoring = restorer.restore(id, &lines, |_| Name::new(&name).expect("it is a name"));
        assert_eq!(Box::pin(restoring).await, Ok(vec![Ok(Restored::Now)]));
        metrics::counter!("restores from a following backup").increment(1);
        match self.client.insist(0, &name, &Operation::Read(Query::All)).await.0 {
            Answer::Rows(rows) => rows.iter().map(|(id, _)| *id).collect(),
            other => panic!("`{name}` came out as {other:?}"),
        }
    }
}
