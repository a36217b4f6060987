//! Backups and restores on stores that are slow, fail, or have rules of their own.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_backup::{
    Archive, Job, Line, Options, Request, Restored, Restorer, Selection, Transfers,
};
use freshet_bucket::{Bucket, Listed, MemoryStore, Object, Precondition, Store, StoreError, Tag};
use freshet_host::Host;
use freshet_model::Name;
use freshet_storage::list::list_all;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde_json::{Value, json};

use super::undo::{HOUR, MINUTE, path};
use super::*;

pub(super) type Hook =
    dyn Fn(Verb, &str, usize) -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync;

/// A store that waits for a `hook` before each PUT and listing, and lists folder by folder, as SeaweedFS does.
struct Front {
    bucket: Bucket,
    hook: Box<Hook>,
}

#[async_trait]
impl Store for Front {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, StoreError> {
        let Some(range) = range else { return Ok(self.bucket.get(key).await.unwrap()) };
        let part = self.bucket.get_range(key, range).await.unwrap();
        Ok(part.map(|body| Object { body, tag: Tag(String::new()) }))
    }

    async fn put(&self, key: &str, body: Bytes, when: Precondition) -> Result<Tag, StoreError> {
        (self.hook)(Verb::Put, key, body.len()).await?;
        self.bucket.put_plainly(key, body, when).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.bucket.delete(keys).await.map_err(|error| StoreError::Failed(error.reason))
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Listed>, StoreError> {
        (self.hook)(Verb::List, prefix, 0).await?;
        let mut listed = list_all(&self.bucket, prefix).await.unwrap();
        listed.retain(|it| it.key.split('/').gt(after.unwrap_or("").split('/')));
        listed.sort_by(|first, second| first.key.split('/').cmp(second.key.split('/')));
        listed.truncate(limit);
        Ok(listed)
    }
}

pub(super) struct Operator {
    pub(super) host: Host,
    pub(super) cluster: Bucket,
    pub(super) archive: Archive,
}

impl Operator {
    pub(super) fn new(client: &Client) -> Self {
        let host = client.fleet.computer(0).unwrap().host();
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new()));
        let cluster = client.fleet.world.bucket(0, &host);
        Self { archive: Archive { host: host.clone(), bucket }, cluster, host }
    }

    pub(super) fn front(&self, bucket: &Bucket, hook: Box<Hook>) -> Bucket {
        Bucket::new(self.host.clone(), Arc::new(Front { bucket: bucket.clone(), hook }))
    }

    pub(super) async fn back_up(&self) -> Vec<(Name, Line)> {
        let (transfers, options) = (Transfers::new(self.host.clone(), 4 << 30), Options::default());
        let taken =
            freshet_backup::take(&self.cluster, &self.archive, &transfers, &options).await.unwrap();
        assert_eq!(taken.failures, []);
        Vec::from_iter(taken.catalog.namespaces)
    }

    pub(super) async fn restore(&self, client: &Client, lines: &[(Name, Line)]) -> Restored {
        let (archive, bucket) = (&self.archive, &self.cluster);
        let (transport, transfers) =
            (&*client.fleet.world.transport(0), &Transfers::new(self.host.clone(), 4 << 30));
        let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
        let results = restorer.restore(1, lines, |_| Name::new("restored").unwrap()).await;
        results.unwrap().remove(0).unwrap()
    }
}

#[test]
fn a_restore_that_fails_after_its_swap_does_not_undo_a_deletion() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let (mut operator, deleted) =
                (Operator::new(client), Arc::new(std::sync::OnceLock::new()));
            let (lines, is_deleted) = (operator.back_up().await, deleted.clone());
            let fail_floors = move |_, key: &str, _| {
                let fails = key.starts_with("floors/") && is_deleted.get().is_none();
                async move { if fails { Err(StoreError::Failed("outage".into())) } else { Ok(()) } }
                    .boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(fail_floors));
            let delete = async {
                sleep(ms(8_000)).await;
                assert_eq!(
                    client.insist(client.unique(), "restored", &Operation::Delete).await.0,
                    Answer::Yes
                );
                sleep(ms(8_000)).await;
                deleted.set(()).unwrap();
            };
            let (restored, ()) = futures::join!(operator.restore(client, &lines), delete);
            assert_ne!(restored, Restored::NameInUse);
            assert_eq!(client.insist(0, "restored", &READ).await.0, Answer::Absent);
        },
    );
}

#[test]
fn a_backup_that_has_a_write_has_the_settings_that_were_made_before_it() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            create(client).await;
            sleep(ms(3_000)).await;
            let (mut operator, path) =
                (Operator::new(client), |name| format!("/v1/namespaces/{name}/purge"));
            let list_slowly = |verb, key: &str, _| {
                let is_of_log = verb == Verb::List && key.contains(NAME);
                sleep(ms(if is_of_log { 3_500 } else { 0 })).map(Ok).boxed()
            };
            let listing = Arc::new(tokio::sync::Notify::new());
            let began = listing.clone();
            let hook = move |verb, key: &str, bytes| {
                key.contains(NAME).then(|| began.notify_one());
                list_slowly(verb, key, bytes)
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(hook));
            let change = async {
                listing.notified().await;
                client.manage("PATCH", path(NAME), json!({"within_seconds": 4000})).await;
                client.perform(NAME, remove(1)).await;
            };
            let (lines, ()) = futures::join!(operator.back_up(), change);
            operator.restore(client, &lines).await;
            assert_eq!(
                client.insist(0, "restored", &READ).await.0,
                client.perform(NAME, READ).await
            );
            assert_eq!(
                client.manage("GET", path("restored"), Value::Null).await["within_seconds"],
                4000
            );
        },
    );
}

#[test]
fn a_setting_that_is_made_after_a_backup_has_read_the_head_is_not_left_behind_by_a_write() {
    tell(
        |plan| (plan.indexers, plan.weather) = (0, Weather::fair(1..=5)),
        async |client| {
            create(client).await;
            sleep(ms(3_000)).await;
            let (mut operator, listed) =
                (Operator::new(client), Arc::new(tokio::sync::Notify::new()));
            let listing = listed.clone();
            let list_slowly = move |verb, key: &str, _| {
                let is_of_log = verb == Verb::List && key.contains(NAME);
                is_of_log.then(|| listing.notify_one());
                sleep(ms(if is_of_log { 1_000 } else { 0 })).map(Ok).boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(list_slowly));
            let change = async {
                // The head is read between the first listing and the second.
                listed.notified().await;
                sleep(ms(1_200)).await;
                client.manage("PATCH", path(NAME, "purge"), json!({"within_seconds": 4000})).await;
                client.perform(NAME, remove(1)).await;
            };
            let (lines, ()) = futures::join!(operator.back_up(), change);
            operator.restore(client, &lines).await;
            let rows = client.perform(NAME, READ).await;
            assert_eq!(client.insist(0, "restored", &READ).await.0, rows);
            let status = client.manage("GET", path("restored", "purge"), Value::Null).await;
            assert_eq!(status["within_seconds"], 4000);
        },
    );
}

#[test]
fn a_backup_finds_one_instant_though_the_settings_never_stop_changing() {
    tell(
        |plan| plan.weather = Weather::fair(100..=200),
        async |client| {
            let (mut operator, path) =
                (Operator::new(client), |name| format!("/v1/namespaces/{name}/purge"));
            let list_slowly = |verb, _: &str, _| {
                sleep(ms(if verb == Verb::List { 1_500 } else { 0 })).map(Ok).boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(list_slowly));
            client.perform(NAME, upsert(client, [0], 0)).await;
            let is_over = std::cell::Cell::new(false);
            let change = async {
                for last in (1..1_000).take_while(|_| !is_over.get()) {
                    client
                        .manage("PATCH", path(NAME), json!({"within_seconds": 4000 + last}))
                        .await;
                    client.perform(NAME, upsert(client, [last], 0)).await;
                }
            };
            let (lines, ()) =
                futures::join!(operator.back_up().inspect(|_| is_over.set(true)), change);
            operator.restore(client, &lines).await;
            let Answer::Rows(rows) = client.insist(0, "restored", &READ).await.0 else { panic!() };
            let status = client.manage("GET", path("restored"), Value::Null).await;
            let setting = status["within_seconds"].as_u64().unwrap() as usize - 4000;
            assert!([setting, setting + 1].contains(&rows.len()), "{setting} with {rows:?}");
        },
    );
}

#[test]
fn a_backup_over_a_narrow_link_only_takes_longer() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let host = Operator::new(client).host;
            for number in 0..40 {
                let text =
                    String::from_iter((0..12_000).map(|_| format!("{:016x}", host.random())));
                let schema = json!({"text": {"type": "string", "filterable": false}});
                let write = json!({"upsert_rows": [{"id": 1, "text": text}], "schema": schema});
                client.manage("POST", format!("/v2/namespaces/t{number}"), write).await;
            }
            let (mut operator, link) =
                (Operator::new(client), Arc::new(tokio::sync::Mutex::new(())));
            // The uploads take turns at 100 kB a second.
            let share_link = move |_, _: &str, bytes| {
                let link = link.clone();
                let send = async move {
                    for _ in 0..bytes / 1_000 {
                        let _turn = link.lock().await;
                        sleep(ms(10)).await;
                    }
                    Ok(())
                };
                send.boxed()
            };
            operator.archive.bucket =
                operator.front(&operator.archive.bucket, Box::new(share_link));
            let began = client.fleet.world.now();
            let bytes: u64 = operator.back_up().await.iter().map(|(_, line)| line.bytes).sum();
            let (took, needed) = (client.fleet.world.now() - began, ms(bytes / 100));
            assert!(
                needed > ms(20_000) && took < needed * 2,
                "it took {took:?}, and needs {needed:?}"
            );
        },
    );
}

#[test]
fn a_file_that_the_store_can_never_take_fails_its_namespace_at_once() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let mut operator = Operator::new(client);
            let refuse = |verb, key: &str, _| {
                let refuses = verb == Verb::Put && key.starts_with("data/");
                let refusal = refuses.then(|| StoreError::Unacceptable("over quota".into()));
                async { refusal.map_or(Ok(()), Err) }.boxed()
            };
            operator.archive.bucket = operator.front(&operator.archive.bucket, Box::new(refuse));
            let (Operator { host, cluster, archive }, options) = (&operator, &Options::default());
            let (transfers, began) = (&Transfers::new(host.clone(), 4 << 20), host.now());
            let taken = freshet_backup::take(cluster, archive, transfers, options).await.unwrap();
            assert!(taken.failures[0].1.to_string().contains("over quota"), "{taken:?}");
            assert!(host.now() - began < ms(10_000), "it took {:?}", host.now() - began);
        },
    );
}

#[test]
fn old_backups_expire_though_the_store_refuses_a_file() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let mut operator = Operator::new(client);
            operator.back_up().await;
            client.perform("other", upsert(client, [1], 0)).await;
            let refuse = |verb, key: &str, _| {
                let refuses = verb == Verb::Put && key.starts_with("data/other/");
                let refusal = refuses.then(|| StoreError::Unacceptable("too large".into()));
                async { refusal.map_or(Ok(()), Err) }.boxed()
            };
            operator.archive.bucket = operator.front(&operator.archive.bucket, Box::new(refuse));
            let Operator { host, cluster, archive } = &operator;
            let options = &Options { keep: Some(Duration::ZERO), ..Options::default() };
            let transfers = &Transfers::new(host.clone(), 4 << 20);
            let taken = freshet_backup::take(cluster, archive, transfers, options).await.unwrap();
            assert_eq!((taken.failures.len(), taken.pruned.unwrap().backups), (1, 1));
        },
    );
}

/// Takes a backup that fails for one namespace with this `reason`. Says how many older ones it removes.
async fn expired_despite(operator: &Operator, reason: &str) -> usize {
    let Operator { host, cluster, archive } = operator;
    let options = &Options { keep: Some(Duration::ZERO), ..Options::default() };
    let transfers = &Transfers::new(host.clone(), 4 << 20);
    let taken = freshet_backup::take(cluster, archive, transfers, options).await.unwrap();
    assert!(format!("{:?}", taken.failures).contains(reason), "{taken:?}");
    taken.pruned.unwrap().backups
}

#[test]
fn no_backup_expires_while_the_store_does_not_show_whose_a_name_is() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let mut operator = Operator::new(client);
            operator.back_up().await;
            let fail = |_, key: &str, _| {
                let outage = key.contains(NAME).then(|| StoreError::Failed("outage".into()));
                async { outage.map_or(Ok(()), Err) }.boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(fail));
            assert_eq!(expired_despite(&operator, "Unavailable").await, 0);
        },
    );
}

#[test]
fn a_namespace_that_the_last_backup_could_not_read_may_be_replaced() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            client.perform("other", upsert(client, [1], 0)).await;
            let mut operator = Operator::new(client);
            operator.back_up().await;

            let fail = |_, key: &str, _| {
                let outage = key.contains(NAME).then(|| StoreError::Failed("outage".into()));
                async { outage.map_or(Ok(()), Err) }.boxed()
            };
            operator.cluster = operator.front(&operator.cluster, Box::new(fail));
            assert_eq!(expired_despite(&operator, "Unavailable").await, 0);
            client.perform(NAME, Operation::Delete).await;
            client.perform(NAME, upsert(client, [1], 0)).await;
            operator.cluster = client.fleet.world.bucket(0, &operator.host);
            let Operator { host, cluster, archive } = &operator;
            let (transfers, options) = (Transfers::new(host.clone(), 4 << 20), Options::default());
            let taken = freshet_backup::take(cluster, archive, &transfers, &options).await.unwrap();
            assert_eq!(taken.failures, []);
            assert_eq!(taken.catalog.namespaces.len(), 2);
        },
    );
}

#[test]
fn old_backups_expire_though_a_log_of_the_same_cluster_is_damaged() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            create(client).await;
            let mut operator = Operator::new(client);
            operator.back_up().await;
            client.perform(NAME, remove(1)).await;
            sleep(ms(3_000)).await;
            let copy = super::backup_races::copy_of(&operator.cluster).await;
            operator.cluster = Bucket::new(operator.host.clone(), copy);
            let log = list_all(&operator.cluster, &format!("namespaces/{NAME}/log/")).await;
            let keys = Vec::from_iter(log.unwrap().into_iter().map(|it| it.key));
            operator.cluster.delete(&keys).await.unwrap();
            assert_eq!(expired_despite(&operator, "Damaged").await, 1);
        },
    );
}

#[test]
fn a_backup_is_saved_though_a_killed_erasure_has_yet_to_edit_a_damaged_catalog() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let operator = Operator::new(client);
            operator.back_up().await;
            let stall = |verb, key: &str, _| {
                let stalls = verb == Verb::Put && key.starts_with("catalogs/");
                sleep(if stalls { HOUR } else { Duration::ZERO }).map(Ok).boxed()
            };
            let bucket = &operator.archive.bucket;
            let stalled = Archive {
                bucket: operator.front(bucket, Box::new(stall)),
                host: operator.host.clone(),
            };
            let selection = Selection { prefix: Some(NAME.into()), ..Selection::default() };
            let erasure = freshet_backup::erase(&stalled, &selection, false);
            assert!(tokio::time::timeout(ms(5_000), erasure).await.is_err());
            let catalog = list_all(bucket, "catalogs/").await.unwrap().remove(0).key;
            bucket.put(&catalog, "rubbish".into()).await.unwrap();
            assert_eq!(operator.back_up().await.len(), 1);
        },
    );
}

#[test]
fn an_erasure_leaves_nothing_on_a_store_that_lists_folder_by_folder() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let names =
                (0..170).flat_map(|it| ["", "-hold", "-notes"].map(|end| format!("t{it:03}{end}")));
            for names in Vec::from_iter(names).chunks(30) {
                join_all(names.iter().map(|name| client.perform(name, upsert(client, [1], 0))))
                    .await;
            }
            let mut operator = Operator::new(client);
            operator.archive.bucket = operator
                .front(&operator.archive.bucket, Box::new(|_, _, _| async { Ok(()) }.boxed()));
            assert_eq!(operator.back_up().await.len(), 510);
            let selection = Selection { prefix: Some("t166".into()), ..Selection::default() };
            freshet_backup::erase(&operator.archive, &selection, false).await.unwrap();
            assert_eq!(list_all(&operator.archive.bucket, "data/t166").await.unwrap(), []);
        },
    );
}

#[test]
fn no_wrong_clock_lets_a_backup_remove_what_a_restore_is_reading() {
    const DAY_MS: i64 = 86_400_000;
    for [restores_error, backups_error] in [[0, DAY_MS], [-DAY_MS, 0]] {
        tell(
            |_| {},
            async |client| {
                create(client).await;
                let (operator, rows) = (Operator::new(client), client.perform(NAME, READ).await);
                operator.back_up().await;
                let (archive, bucket) = (&operator.archive, &operator.cluster);
                let (transport, machine) =
                    (&*client.fleet.world.transport(0), client.fleet.computer(0).unwrap());
                let transfers = &Transfers::new(operator.host.clone(), 4 << 20);
                let restorer = &Restorer { archive, bucket, transport, transfers, rekeys: &[] };
                let request =
                    Request { new_name: Name::new("restored").ok(), ..Request::default() };
                client.perform(NAME, Operation::Delete).await;

                machine.set_wall_error(restores_error);
                let job = Job::begin(restorer, request).await.unwrap();
                machine.set_wall_error(backups_error);
                sleep(ms(3_000)).await;
                let options = Options { keep: Some(Duration::ZERO), ..Options::default() };
                freshet_backup::take(bucket, archive, transfers, &options).await.unwrap();
                machine.set_wall_error(restores_error);
                assert_eq!(job.run(restorer).await, Ok(vec![Ok(Restored::Now)]));
                machine.set_wall_error(0);
                assert_eq!(client.insist(0, "restored", &READ).await.0, rows);
            },
        );
    }
}

/// Restores a backup of [`NAME`], with a `pause` at its first segment. That and the caller get the segment's key.
pub(super) async fn restore_with_a_pause(client: &Client, pause: impl AsyncFn(&str)) -> String {
    let mut operator = Operator::new(client);
    let (lines, (uploads, mut keys)) = (operator.back_up().await, tokio::sync::mpsc::channel(1));
    let report = move |verb, key: &str, _| {
        if verb == Verb::Put && key.contains("/segments/") {
            let _ = uploads.try_send(key.to_owned());
        }
        async { Ok(()) }.boxed()
    };
    operator.cluster = operator.front(&operator.cluster, Box::new(report));
    let mut restore = Box::pin(operator.restore(client, &lines));
    let segment = tokio::select! {
        biased;
        key = keys.recv() => key.unwrap(),
        _ = &mut restore => panic!("it uploaded nothing"),
    };
    pause(&segment).await;
    assert_eq!(restore.await, Restored::Now);
    segment
}

#[test]
fn a_restore_deletes_what_a_later_rival_had_uploaded_when_it_was_killed() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            client.perform(NAME, upsert(client, [1], 0)).await;
            let (storage, rivals) = (&client.fleet.world.storage, std::sync::OnceLock::new());
            let run_rival = async |_: &str| {
                let rival = restore_with_a_pause(client, async |segment| {
                    rivals.set(segment.to_owned()).unwrap();
                    sleep(HOUR).await;
                });
                assert!(tokio::time::timeout(MINUTE, rival).await.is_err());
                assert!(storage.read(rivals.get().unwrap()).is_some());
            };
            let own = restore_with_a_pause(client, run_rival).await;
            assert!(storage.read(&own).is_some());
            assert!(storage.read(rivals.get().unwrap()).is_none());
        },
    );
}

#[test]
fn a_sweep_aborts_no_upload_of_a_running_restore() {
    tell(
        |plan| plan.settings.purge_within = ms(40_000),
        async |client| {
            create(client).await;
            let bucket = Operator::new(client).cluster;
            restore_with_a_pause(client, async |segment| {
                let note = format!("{segment}.upload-31");
                bucket.put(&note, Bytes::new()).await.unwrap();
                sleep(ms(35_000)).await;
                assert!(bucket.get(&note).await.unwrap().is_some());
            })
            .await;
        },
    );
}

#[test]
fn a_restore_keeps_to_its_memory_though_logs_are_far_smaller_than_their_rows() {
    const MEMORY_BYTES: usize = 4 << 20;
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            for number in 0..12 {
                let rows = Vec::from_iter((0..2_000).map(|id| json!({"id": id})));
                let schema = json!({"vector": {"type": "[256]f32", "ann": true, "nullable": true}});
                let write = json!({"upsert_rows": rows, "schema": schema, "distance_metric": "cosine_distance"});
                client.manage("POST", format!("/v2/namespaces/t{number}"), write).await;
            }
            let (operator, room) =
                (Operator::new(client), Arc::new(tokio::sync::Semaphore::new(MEMORY_BYTES)));
            let hold = move |_, key: &str, _| {
                // Each fold has had so much of stand-ins.
                let bytes = if key.contains("/segments/") { 2_000 * 256 * 4 } else { 0 };
                let held =
                    room.clone().try_acquire_many_owned(bytes).expect("it has too much in hand");
                sleep(ms(300)).map(|()| drop(held)).map(Ok).boxed()
            };
            let (archive, bucket) =
                (&operator.archive, &operator.front(&operator.cluster, Box::new(hold)));
            let transport = &*client.fleet.world.transport(0);
            let transfers = &Transfers::new(operator.host.clone(), MEMORY_BYTES as u64);
            let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
            let rename = |name: &Name| Name::new(&format!("restored-{name}")).unwrap();
            let restored = restorer.restore(1, &operator.back_up().await, rename).await;
            assert_eq!(restored, Ok(vec![Ok(Restored::Now); 12]));
        },
    );
}
