//! Backing up and bringing back a log whose entry lacks one of its keys.

use std::sync::Arc;

use freshet_backup::{Archive, Line, Options, Restored, Restorer, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_cluster::{ROSTER_KEY, read_roster};
use freshet_format::envelope;
use freshet_governor::Governor;
use freshet_model::{Error, Name};
use freshet_storage::head::SavedHead;
use freshet_storage::head::restores::Restores;
use freshet_storage::log::{Replay, seal};
use freshet_storage::position::Epoch;
use freshet_storage::unloaded_log::read_unloaded_receipts;

use super::*;

const SLOT: &str = "namespaces/tenant/log/0000000001/000000000001";

fn without_indexers(plan: &mut Plan) {
    plan.indexers = 0;
}

/// Leaves a deletion under the first key of [`SLOT`] alone, while the last result lives. Gives the owner and another node.
async fn store_one_key(client: &Client) -> (usize, usize, impl Sized) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    client.perform(NAME, upsert(client, 0..3, 0)).await;
    sleep(ms(3_000)).await;
    let owner = fleet.holders(NAME)[0];
    let mirror = world.hold_append(owner, world::mirror_of(SLOT).unwrap());
    client.try_once(owner, NAME, remove(1), ms(1_000)).await;
    assert!(world.storage.read(SLOT).is_some());
    (owner, (owner + 1) % 3, mirror)
}

/// Takes a backup on the machine of `node`.
pub(super) async fn back_up(client: &Client, node: usize) -> (Archive, Vec<(Name, Line)>) {
    let (world, host) = (&client.fleet.world, client.fleet.computer(node).unwrap().host());
    let (bucket, transfers) = (&world.bucket(node, &host), &Transfers::new(host.clone(), 4 << 20));
    let archive =
        &Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
    let taken =
        freshet_backup::take(bucket, archive, transfers, &Options::default()).await.unwrap();
    assert_eq!(taken.failures, []);
    (archive.clone(), Vec::from_iter(taken.catalog.namespaces))
}

/// The rows of such a backup, which must be settled.
pub(super) async fn back_up_and_restore(client: &Client, node: usize) -> Answer {
    restore(client, node, back_up(client, node).await).await;
    let rows = client.insist(0, "restored", &READ).await.0;
    assert!(matches!(rows, Answer::Rows(_)));
    rows
}

/// Under the name "restored".
pub(super) async fn restore(
    client: &Client,
    node: usize,
    (archive, lines): (Archive, Vec<(Name, Line)>),
) {
    let world = &client.fleet.world;
    assert!(lines.iter().all(|(_, line)| !line.is_unsettled));
    let (archive, transport) = (&archive, &*world.transport(node));
    let (bucket, transfers) =
        (&world.bucket(node, &archive.host), &Transfers::new(archive.host.clone(), 4 << 20));
    let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
    let restored = restorer.restore(1, &lines, |_| Name::new("restored").unwrap()).await;
    restored.unwrap().remove(0).unwrap();
}

#[test]
fn a_backup_has_the_write_that_was_acknowledged_just_before_it() {
    tell(without_indexers, async |client| {
        let (_, other) = create(client).await;
        client.perform(NAME, remove(1)).await;
        assert_eq!(back_up_and_restore(client, other).await, client.perform(NAME, READ).await);
    });
}

#[test]
fn a_backup_has_the_entries_that_are_collected_between_its_read_of_the_head_and_its_listing() {
    let is_quick = |plan: &mut Plan| plan.weather = Weather::fair(1..=5);
    tell(is_quick, async |client| {
        let (world, (_, other)) = (&client.fleet.world, create(client).await);
        client.await_index(NAME).await;
        // The floor has yet to show the last of these, so it gives no loss away.
        for id in 1..=3 {
            client.perform(NAME, remove(id)).await;
        }
        let held = world.hold_listings_of(other, NAME);
        let collect = async {
            let last = SLOT.replace("000000000001", "000000000003");
            assert!(world.storage.read(&last).is_some());
            world.wait_for(ms(60_000), || world.storage.read(&last).is_none()).await.unwrap();
            sleep(ms(100)).await;
            drop(held);
        };
        let (rows, ()) = futures::join!(back_up_and_restore(client, other), collect);
        assert_eq!(rows, client.perform(NAME, READ).await);
    });
}

#[test]
fn a_query_after_a_restore_does_not_share_the_not_found_of_one_before_it() {
    let is_quick = |plan: &mut Plan| (plan.indexers, plan.weather) = (0, Weather::fair(1..=1));
    tell(is_quick, async |client| {
        let (fleet, (_, other)) = (&client.fleet, create(client).await);
        let (backup, rows) = (back_up(client, other).await, client.perform(NAME, READ).await);
        let is_preferred = |node: &usize| {
            let view = fleet.cluster(*node).unwrap().view();
            view.preferred(&Name::new("restored").unwrap()).map(|it| it.incarnation) == view.me
        };
        let node = (0..3).find(is_preferred).unwrap();
        let query = || client.attempt(node, "restored", &READ, None, CALM_PATIENCE);
        let held = fleet.world.hold_head_replies(node);
        let later = async {
            sleep(ms(10)).await;
            restore(client, (node + 1) % 3, backup).await;
            let release = async {
                sleep(ms(10)).await;
                drop(held);
            };
            futures::join!(query(), release).0
        };
        let (earlier, later) = futures::join!(query(), later);
        assert_eq!(earlier, Attempt::Answered(Answer::Absent), "the race was not staged");
        assert_eq!(later, Attempt::Answered(rows));
    });
}

#[test]
fn a_backup_leaves_out_a_write_whose_only_key_is_lost_while_it_is_under_way() {
    tell(without_indexers, async |client| {
        let (owner, other, _mirror) = store_one_key(client).await;
        let lose = async {
            sleep(ms(5_000)).await;
            client.fleet.world.storage.spoil(SLOT, None);
            client.fleet.kill(owner);
        };
        let (rows, ()) = futures::join!(back_up_and_restore(client, other), lose);
        assert_eq!(rows, client.perform(NAME, READ).await);
    });
}

#[test]
fn a_backup_holds_no_write_that_the_cluster_never_shows_unless_it_says_so() {
    tell(without_indexers, async |client| {
        let (owner, other, _mirror) = store_one_key(client).await;
        assert!(back_up(client, other).await.1[0].1.is_unsettled);
        client.fleet.world.storage.spoil(SLOT, None);
        client.fleet.kill(owner);
        let shown = client.perform(NAME, READ).await;
        assert_eq!(back_up_and_restore(client, other).await, shown);
    });
}

/// Has that deletion count beside a seal, and then replaces its key by `rubbish`. Gives a node that is running.
async fn leave_only_the_spare_key(client: &Client, rubbish: Option<usize>) -> usize {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let (owner, other, _mirror) = store_one_key(client).await;
    let bucket = world.bucket(other, &fleet.computer(other).unwrap().host());
    fleet.kill(owner);
    seal(&bucket, &Name::new(NAME).unwrap(), Epoch(1).start().next(), true).await.unwrap();
    client.perform(NAME, upsert(client, [9], 0)).await;
    world.storage.spoil(SLOT, rubbish);
    other
}

#[test]
fn a_backup_has_an_entry_beside_a_seal_that_only_its_spare_key_still_holds() {
    for rubbish in [None, Some(7), Some(3_000)] {
        tell(without_indexers, async |client| {
            let node = leave_only_the_spare_key(client, rubbish).await;
            assert_eq!(back_up_and_restore(client, node).await, client.perform(NAME, READ).await);
        });
    }
}

#[test]
fn undelete_reads_an_entry_beside_a_seal_that_only_its_spare_key_still_holds() {
    tell(without_indexers, async |client| {
        leave_only_the_spare_key(client, None).await;
        let rows = client.perform(NAME, READ).await;
        client.perform(NAME, Operation::Delete).await;
        assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Yes);
        assert_eq!(client.perform(NAME, READ).await, rows);
    });
}

#[test]
fn a_backup_has_an_entry_whose_spare_key_is_behind_two_seals() {
    tell(without_indexers, async |client| {
        let node = leave_only_the_spare_key(client, None).await;
        let bucket = client.fleet.world.bucket(node, &client.fleet.computer(node).unwrap().host());
        seal(&bucket, &Name::new(NAME).unwrap(), Epoch(1).start().next(), true).await.unwrap();
        assert_eq!(back_up_and_restore(client, node).await, client.perform(NAME, READ).await);
    });
}

#[test]
fn the_receipts_of_an_unloaded_log_are_whole_though_an_entry_has_only_its_spare_key() {
    tell(without_indexers, async |client| {
        let (node, name) =
            (leave_only_the_spare_key(client, None).await, &Name::new(NAME).unwrap());
        let host = &client.fleet.computer(node).unwrap().host();
        let (bucket, memory) =
            (&client.fleet.world.bucket(node, host), &Governor::new(1 << 30, 1 << 28));
        let head = SavedHead::read(bucket, name).await.unwrap().unwrap().head;
        let read = read_unloaded_receipts((host, memory), bucket, name, &head).await.unwrap();
        assert!(read.unread_entry.is_none());
    });
}

#[test]
fn a_key_that_is_refused_only_as_an_entry_is_repaired_is_not_taken_for_damage() {
    tell(without_indexers, async |client| {
        let (world, name) = (&client.fleet.world, &Name::new("secret").unwrap());
        let encryption = serde_json::json!({"mode": "customer-managed", "key_name": "key"});
        for id in [1, 2] {
            let write = serde_json::json!({"upsert_rows": [{"id": id}], "encryption": encryption});
            client.manage("POST", "/v2/namespaces/secret".into(), write).await;
        }
        let owner = client.fleet.holders("secret")[0];
        client.fleet.kill(owner);
        world.storage.spoil(&world::mirror_of(&SLOT.replace(NAME, "secret")).unwrap(), None);
        let host = &client.fleet.computer((owner + 1) % 3).unwrap().host();
        let bucket = &world.bucket((owner + 1) % 3, host);
        let head = SavedHead::read(bucket, name).await.unwrap().unwrap().head;
        let next = head.revised(1).claimed_by(head.owner.unwrap());
        let replay = Replay::read(host, bucket, name, next.position, &next).await.unwrap();
        world.storage.customer_keys.set_revoked("key", true);
        let log = replay.seal_all(host, bucket, name).await.unwrap();
        let errors = Vec::from_iter(log.into_iter().filter_map(Result::err));
        assert!(matches!(errors[..], [Error::KeyRefused(_)]), "{errors:?}");
        world.storage.customer_keys.set_revoked("key", false);
    });
}

#[test]
fn nothing_is_restored_into_a_cluster_that_could_misread_it() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let hold = serde_json::json!({"copy_from_namespace": NAME, "read_only": true});
            client.manage("POST", "/v2/namespaces/held".into(), hold).await;
            let (world, (archive, lines)) = (&client.fleet.world, back_up(client, 0).await);
            let bucket = &Bucket::new(archive.host.clone(), Arc::new(MemoryStore::new()));
            let mut roster = read_roster(&world.bucket(0, &archive.host)).await.unwrap().0;
            roster.features.retain(|it| it != features::FORMAT_7.name);
            bucket.put(ROSTER_KEY, envelope::encode(&roster)).await.unwrap();
            let (archive, transport) = (&archive, &*world.transport(0));
            let transfers = &Transfers::new(archive.host.clone(), 4 << 20);
            let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
            let restored = restorer.restore(1, &lines, Name::clone).await;
            assert!(matches!(restored, Err(Error::Invalid(_))), "{restored:?}");
        },
    );
}

#[test]
fn what_an_earlier_build_restored_counts_as_restored_until_it_is_written() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let (world, (archive, lines)) = (&client.fleet.world, back_up(client, 0).await);
            restore(client, 0, (archive.clone(), lines.clone())).await;
            let (bucket, name) = (&world.bucket(0, &archive.host), Name::new("restored").unwrap());
            let mut head = SavedHead::read(bucket, &name).await.unwrap().unwrap().head;
            head.restores = Restores::default();
            bucket.put(&freshet_storage::paths::head(&name), head.encode()).await.unwrap();

            let (archive, transport) = (&archive, &*world.transport(0));
            let transfers = &Transfers::new(archive.host.clone(), 4 << 20);
            let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
            let again = async || restorer.restore(2, &lines, |_| name.clone()).await.unwrap();
            assert_eq!(again().await, [Ok(Restored::Earlier)]);
            client.insist(0, "restored", &READ).await;
            assert_eq!(again().await, [Ok(Restored::Earlier)]);
            client.insist(client.unique(), "restored", &remove(1)).await;
            assert_eq!(again().await, [Ok(Restored::ChangedSince)]);
            client.await_index("restored").await;
            assert_eq!(again().await, [Ok(Restored::ChangedSince)]);
        },
    );
}

#[test]
fn a_backup_is_dated_by_the_clusters_store_whatever_its_own_clock_says() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let machine = client.fleet.computer(0).unwrap();
            let now = machine.host().wall_time();
            machine.set_wall_error(86_400_000);
            let catalog = back_up(client, 0).await.0.catalog_at(None).await.unwrap();
            assert!([catalog.began, catalog.time].iter().all(|it| it.abs_diff(now) < 60_000));
        },
    );
}

#[test]
fn a_backup_fails_where_seals_have_taken_the_place_of_an_entry_that_a_later_one_confirms() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        without_indexers(&mut plan);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let (owner, other) = create(client).await;
        sleep(ms(3_000)).await;
        let records = ["floors/tenant", "heads/tenant"].map(|key| (key, world.storage.read(key)));
        for id in 0..3 {
            client.perform(NAME, remove(id)).await;
        }
        let _claims = Vec::from_iter(client.fleet.addresses().map(|it| world.hold_claims(it)));
        client.fleet.kill(owner);
        sleep(ms(1_000)).await;
        for (key, body) in records.into_iter().chain([(SLOT, None)]) {
            world.storage.overwrite(key, body);
        }
        let host = client.fleet.computer(other).unwrap().host();
        let (bucket, transfers) =
            (&world.bucket(other, &host), &Transfers::new(host.clone(), 4 << 20));
        seal(bucket, &Name::new(NAME).unwrap(), Epoch(1).start().next(), true).await.unwrap();
        let archive =
            &Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
        let taken = freshet_backup::take(bucket, archive, transfers, &Options::default()).await;
        let failures = taken.unwrap().failures;
        assert!(matches!(failures[..], [(_, Error::Damaged(_))]), "{failures:?}");
    });
    told.unwrap();
}
