//! Backups and restores while the bucket, the archive or the cluster's features change under them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_backup::{Options, Selection};
use freshet_bucket::StoreError;
use freshet_model::Name;
use futures::FutureExt;
use serde_json::json;

use super::backup_stores::Operator;
use super::following::{follow, tell_once};
use super::whats_new::{archive_on, changed, check_latest, now};
use super::*;

#[test]
fn an_old_copy_of_the_bucket_takes_no_backup_from_the_later_state() {
    for (has_format_9, is_written) in [(true, true), (true, false), (false, true), (false, false)] {
        tell_once(
            |plan| (plan.nodes, plan.indexers) = (1, usize::from(has_format_9)),
            async |client| {
                let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
                if !has_format_9 {
                    fleet.world.change_roster(|it| _ = it.features.remove(features::FORMAT_9.name));
                }
                let restart = async |between: &dyn Fn()| {
                    for address in fleet.addresses() {
                        fleet.stop(address).await;
                    }
                    sleep(ms(5_000)).await;
                    between();
                    fleet.addresses().for_each(|address| fleet.start(address));
                    fleet.settle().await;
                };
                let write = async |name: &str, id: u64| {
                    let body = json!({"upsert_rows": [{"id": id}]});
                    client.manage("POST", format!("/v2/namespaces/{name}"), body).await
                };
                write("cases", 1).await;
                write("idle", 1).await;
                let copy = std::sync::OnceLock::new();
                restart(&|| drop(copy.set(storage.objects.contents()))).await;
                write("cases", 2).await;
                if has_format_9 {
                    client.await_index("cases").await;
                }
                let host = world::Computer::new(&fleet.world, "backup", Default::default()).host();
                let bucket = freshet_bucket::Bucket::new(
                    host.clone(),
                    Arc::new(freshet_bucket::MemoryStore::new()),
                );
                let (source, transfers) = (
                    fleet.world.bucket(INDEXER, &host),
                    freshet_backup::Transfers::new(host.clone(), 4 << 20),
                );
                let archive = freshet_backup::Archive { host, bucket };
                let options = Options { keep: Some(Duration::ZERO), ..Options::default() };
                let take = || freshet_backup::take(&source, &archive, &transfers, &options);
                let (first, name) = (take().await.unwrap().catalog, Name::new("cases").unwrap());
                restart(&|| {
                    storage
                        .objects
                        .contents()
                        .keys()
                        .for_each(|key| storage.overwrite_one(key, None));
                    let copy = copy.get().unwrap().clone().into_iter();
                    copy.for_each(|(key, body)| storage.overwrite_one(&key, Some(body)));
                })
                .await;
                if is_written {
                    write("cases", 3).await;
                }
                let taken = take().await.unwrap();
                assert!(matches!(&taken.failures[..], [(it, _)] if *it == name), "{taken:?}");
                assert_eq!(taken.catalog.namespaces[&name].image, first.namespaces[&name].image);
            },
        );
    }
}

#[test]
fn a_following_backup_begins_again_if_a_name_was_erased_while_it_could_not_reach_the_archive() {
    tell_once(
        |_| {},
        async |client| {
            let (_, other) = create(client).await;
            // The daily visit comes to one name a minute.
            let others = Vec::from_iter((0..60).map(|it| format!("other-{it}")));
            join_all(others.iter().map(|name| client.perform(name, upsert(client, [0], 0)))).await;
            sleep(ms(200_000)).await;
            client.perform("other-0", remove(0)).await;
            let (direct, is_out) = (archive_on(client, INDEXER), Arc::new(AtomicBool::new(false)));
            let (mut site, fails) = (direct.clone(), is_out.clone());
            let hook = move |_, _: &str, _| {
                let failure = fails.load(Relaxed).then(|| StoreError::Failed("503".into()));
                async move { failure.map_or(Ok(()), Err) }.boxed()
            };
            site.0.bucket = Operator::new(client).front(&direct.0.bucket, Box::new(hook));
            follow(&site, None, async {
                sleep(ms(40_000)).await;
                is_out.store(true, Relaxed);
                sleep(ms(150_000)).await;
                let selection = Selection { prefix: Some(NAME.into()), ..Selection::default() };
                freshet_backup::erase(&direct.0, &selection, false).await.unwrap();
                is_out.store(false, Relaxed);
                sleep(ms(60_000)).await;
            })
            .await;
            check_latest(client, other, direct).await;
        },
    );
}

#[test]
fn a_restore_that_spans_the_turning_on_of_polls_is_found_by_them() {
    tell_once(
        |_| {},
        async |client| {
            let (world, feature) = (&client.fleet.world, features::FORMAT_8.name);
            world.change_roster(|roster| _ = roster.features.remove(feature));
            sleep(ms(10_000)).await;
            create(client).await;
            let operator = Operator::new(client);
            let lines = operator.back_up().await;
            let (mut restoring, upload) =
                (Box::pin(operator.restore(client, &lines)), "heads/restored");
            let is_reserved = world.wait_for(ms(60_000), || world.storage.read(upload).is_some());
            tokio::select! {
                biased;
                _ = is_reserved => {}
                _ = &mut restoring => panic!("it has ended too soon"),
            }
            world.change_roster(|roster| _ = roster.features.insert(feature.into()));
            sleep(ms(3_000)).await;
            client.perform(NAME, remove(1)).await;
            sleep(ms(15_000)).await;
            let since = now(client);
            restoring.await;
            assert_eq!(changed(client, &since, "&prefix=restored").await.0, ["restored"]);
            let query = json!({"top_k": 100, "filters": ["$written_at", "Gt", "2001-01-01"]});
            let reply = client.manage("POST", "/v2/namespaces/restored/query".into(), query).await;
            assert_eq!(reply["rows"].as_array().unwrap().len(), 20);
        },
    );
}
