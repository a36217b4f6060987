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
