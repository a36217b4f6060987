//! Two commands against each other on one archive. The first is stopped at each of its requests in turn.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use async_trait::async_trait;
use bytes::Bytes;
use freshet_backup::{Archive, Catalog, Options, Restorer, Selection, Transfers};
use freshet_bucket::{Bucket, Listed, MemoryStore, Object, Precondition, Store, StoreError, Tag};
use freshet_host::Host;
use freshet_model::Name;
use freshet_storage::list::list_all;
use tokio::sync::watch;

use super::*;

/// Only a placeholder is as small, and it holds no rows.
const PLACEHOLDER_BYTES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Command {
    /// Of the cluster in one of its states, keeping no older backup.
    Backup(usize),
    /// Of [`NAME`].
    Erase,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// It goes on, with no sign that time has passed.
    Pause,
    Kill,
    /// It is killed, and what it had sent lands late.
    Delay,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Running,
    Stopped,
    Released,
}

/// One command's way to the archive. At its request of one `number`, the story goes on to the `next` stage.
struct Path {
    store: Arc<MemoryStore>,
    stage: watch::Sender<Stage>,
    requests: AtomicUsize,
    number: usize,
    next: Stage,
}

impl Path {
    /// A request lands whether or not its sender is still there.
    async fn send<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if self.requests.fetch_add(1, SeqCst) == self.number {
            self.stage.send_replace(self.next);
        }
        let mut stage = self.stage.subscribe();
        let is_held = self.next == Stage::Stopped && *stage.borrow() == Stage::Stopped;
        let landing = tokio::spawn(async move {
            if is_held && stage.wait_for(|it| *it == Stage::Released).await.is_err() {
                return None;
            }
            Some(request.await)
        });
        landing.await.unwrap().unwrap()
    }
}

#[async_trait]
impl Store for Path {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let (store, key) = (self.store.clone(), key.to_owned());
        self.send(async move { store.get(&key, range).await }).await
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        let (store, key) = (self.store.clone(), key.to_owned());
        self.send(async move { store.put(&key, body, when).await }).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let (store, keys) = (self.store.clone(), keys.to_vec());
        self.send(async move { store.delete(&keys).await }).await
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        let (store, prefix, after) =
            (self.store.clone(), prefix.to_owned(), after.map(String::from));
        self.send(async move { store.list(&prefix, after.as_deref(), limit).await }).await
    }
}

/// The cluster at one moment.
struct State {
    bucket: Bucket,
    /// Of a backup that nothing disturbed.
    catalog: Catalog,
    rows: Answer,
}

struct Story<'a> {
    client: &'a Client,
    host: Host,
    states: Vec<State>,
    /// An archive with a backup of the first state.
    start: Bucket,
}

pub(super) async fn copy_of(bucket: &Bucket) -> Arc<MemoryStore> {
    let copy = Arc::new(MemoryStore::new());
    for Listed { key, .. } in list_all(bucket, "").await.unwrap() {
        if let Some(object) = bucket.get(&key).await.unwrap() {
            copy.put(&key, object.body, Precondition::None).await.unwrap();
        }
    }
    copy
}

impl<'a> Story<'a> {
    /// Each state shares files with the one before, and the first has a namespace that the others lack.
    async fn new(client: &'a Client) -> Self {
        let (world, host) = (&client.fleet.world, client.fleet.computer(0).unwrap().host());
        let empty = || Bucket::new(host.clone(), Arc::new(MemoryStore::new()));
        let (mut states, start) = (Vec::new(), empty());
        client.perform("closed", upsert(client, 0..3, 0)).await;
        client.perform(NAME, Operation::Copy("closed".into(), Arc::default())).await;
        for id in 0..3 {
            client.perform(NAME, upsert(client, [id], 0)).await;
            sleep(FLOOR_LAG).await;
            let bucket = Bucket::new(host.clone(), copy_of(&world.bucket(0, &host)).await);
            let archive = Archive {
                host: host.clone(),
                bucket: if id == 0 { start.clone() } else { empty() },
            };
            let (transfers, options) = (Transfers::new(host.clone(), 4 << 20), Options::default());
            let taken = freshet_backup::take(&bucket, &archive, &transfers, &options).await;
            let rows = client.perform(NAME, READ).await;
            states.push(State { bucket, catalog: taken.unwrap().catalog, rows });
            client.perform("closed", Operation::Delete).await;
        }
        Self { client, host, states, start }
    }

    fn archive(&self, store: Arc<dyn Store>) -> (Archive, Transfers) {
        let (host, bucket) = (self.host.clone(), Bucket::new(self.host.clone(), store));
        (Archive { host: host.clone(), bucket }, Transfers::new(host, 4 << 20))
    }

    /// Says whether it succeeded.
    async fn run(&self, command: Command, store: Arc<dyn Store>) -> bool {
        let (archive, transfers) = self.archive(store);
        let Command::Backup(state) = command else {
            let selection = Selection { prefix: Some(NAME.into()), ..Selection::default() };
            return freshet_backup::erase(&archive, &selection, false).await.is_ok();
        };
        let options = Options { keep: Some(Duration::ZERO), ..Options::default() };
        let taking =
            freshet_backup::take(&self.states[state].bucket, &archive, &transfers, &options);
        taking.await.is_ok_and(|taken| taken.failures.is_empty() && taken.pruned.is_ok())
    }

    /// Stops the `first` command at one of its requests, and lets it go on at one of the `second`'s, or else after
    /// that. Gives the archive, and whether each request was reached.
    async fn race(
        &self,
        [first, second]: [Command; 2],
        fault: Fault,
        numbers: [usize; 2],
    ) -> (Arc<MemoryStore>, [bool; 2]) {
        let (store, stage) = (copy_of(&self.start).await, watch::Sender::new(Stage::Running));
        let paths =
            [(numbers[0], Stage::Stopped), (numbers[1], Stage::Released)].map(|(number, next)| {
                let (store, stage) = (store.clone(), stage.clone());
                Arc::new(Path { store, stage, requests: 0.into(), number, next })
            });
        let (mut running, mut seen) =
            (Box::pin(self.run(first, paths[0].clone())), stage.subscribe());
        tokio::select! {
            biased;
            _ = seen.wait_for(|it| *it == Stage::Stopped) => {}
            _ = &mut running => return (store, [false; 2]),
        }
        let paused = (fault == Fault::Pause).then_some(running);
        if fault != Fault::Kill {
            // This stands for the time in which the lock runs out, and lets none of the first's time limits pass.
            store.delete(&["freshet-backups".into()]).await.unwrap();
        }
        let overtake = async {
            let succeeded = self.run(second, paths[1].clone()).await;
            if fault != Fault::Kill {
                stage.send_replace(Stage::Released);
            }
            succeeded
        };
        let (succeeded, _) = futures::join!(overtake, join_all(paused));
        sleep(ms(1)).await;
        let case =
            format!("{fault:?} of {first:?} against {second:?}, at the requests {numbers:?}");
        let reached = paths.map(|path| path.requests.load(SeqCst) > path.number);
        // Only a command that comes back meanwhile may still have the lock.
        assert!(succeeded || reached[1], "{case}: the second command failed");
        // One that had not yet asked for the lock has simply run second.
        let came_last = succeeded && (fault != Fault::Pause || numbers[0] > 1);
        self.check(&store, came_last.then_some(second), &case).await;
        (store, reached)
    }

    /// Every backup must be whole, and the archive be as the `last` command said that it left it.
    async fn check(&self, store: &Arc<MemoryStore>, last: Option<Command>, case: &str) {
        let (archive, transfers) = &self.archive(store.clone());
        let images = |catalog: &Catalog| {
            BTreeMap::from_iter(
                catalog.namespaces.iter().map(|(name, it)| (name.to_string(), it.image)),
            )
        };
        for time in archive.times().await.unwrap() {
            let catalog = archive.catalog(time).await.unwrap();
            let is_back = last == Some(Command::Erase) && images(&catalog).contains_key(NAME);
            assert!(!is_back, "{case}: a backup has what was erased");
            let lines = Vec::from_iter(catalog.namespaces);
            for damage in freshet_backup::verify(archive, transfers, &lines).await {
                assert_eq!(damage, Ok(Vec::new()), "{case}: a backup is not whole");
            }
        }
        let latest = archive.catalog_at(None).await.unwrap();
        if let Some(Command::Backup(state)) = last {
            assert_eq!(images(&latest), images(&self.states[state].catalog), "{case}");
        }
        for (key, body) in store.contents().into_iter().filter(|_| last == Some(Command::Erase)) {
            assert!(
                !key.contains(NAME) || body.len() == PLACEHOLDER_BYTES,
                "{case}: {key} is back"
            );
        }
    }

    /// The latest backup must have the `rows`.
    async fn check_restore(&self, store: Arc<MemoryStore>, rows: &Answer) {
        let (world, (archive, transfers)) = (&self.client.fleet.world, &self.archive(store));
        let (bucket, transport) = (&world.bucket(0, &self.host), &*world.transport(0));
        let lines = Vec::from_iter(archive.catalog_at(None).await.unwrap().namespaces);
        let name = format!("restored-{}", self.client.unique());
        let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
        restorer.restore(1, &lines, |_| Name::new(&name).unwrap()).await.unwrap();
        assert_eq!(self.client.insist(0, &name, &READ).await.0, *rows);
    }
}

fn race_at_every_request(commands: [Command; 2]) {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.indexers = 0;
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let story = Story::new(&client).await;
        for fault in [Fault::Pause, Fault::Delay, Fault::Kill] {
            for stop in 0.. {
                let (store, [was_stopped, _]) =
                    story.race(commands, fault, [stop, usize::MAX]).await;
                if !was_stopped {
                    assert!(stop > 10, "the command made only {stop} requests");
                    break;
                }
                // Whatever was left must serve the next backup.
                assert!(story.run(Command::Backup(2), store.clone()).await);
                story.check(&store, Some(Command::Backup(2)), "the next backup").await;
                story.check_restore(store, &story.states[2].rows).await;
                for release in (0..).take_while(|_| fault != Fault::Kill) {
                    if !story.race(commands, fault, [stop, release]).await.1[1] {
                        break;
                    }
                }
            }
        }
    });
    told.unwrap();
}

#[test]
fn a_backup_that_has_lost_its_lock_harms_no_later_backup() {
    race_at_every_request([Command::Backup(1), Command::Backup(2)]);
}

#[test]
fn a_backup_that_has_lost_its_lock_undoes_no_erasure_and_saves_no_damaged_backup() {
    race_at_every_request([Command::Backup(1), Command::Erase]);
}

#[test]
fn an_erasure_that_has_lost_its_lock_harms_no_later_backup() {
    race_at_every_request([Command::Erase, Command::Backup(1)]);
}

#[test]
fn an_erasure_that_has_lost_its_lock_is_finished_by_the_next() {
    race_at_every_request([Command::Erase, Command::Erase]);
}
