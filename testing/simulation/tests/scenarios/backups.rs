//! Backups that are taken while a write is under way.

use std::sync::Arc;

use freshet_backup::{Archive, Options, Restorer, Transfers};
use freshet_bucket::{Bucket, MemoryStore};
use freshet_model::Name;

use super::*;

#[test]
#[should_panic(expected = "known bug backup_has_write_that_is_lost")]
fn a_backup_holds_no_write_that_the_cluster_never_shows() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            client.perform(NAME, upsert(client, 0..3, 0)).await;
            sleep(ms(3_000)).await;
            let owner = fleet.holders(NAME)[0];
            let other = (owner + 1) % 3;
            let slot = "namespaces/tenant/log/0000000001/000000000001";
            let _mirror = world.hold_append(owner, world::mirror_of(slot).unwrap());
            client.try_once(owner, NAME, remove(1), ms(1_000)).await;
            assert!(world.storage.read(slot).is_some());

            let host = fleet.computer(other).unwrap().host();
            let (bucket, transfers) =
                (&world.bucket(other, &host), &Transfers::new(host.clone(), 4 << 20));
            let archive =
                &Archive { bucket: Bucket::new(host.clone(), Arc::new(MemoryStore::new())), host };
            let taken = freshet_backup::take(bucket, archive, transfers, &Options::default()).await;
            let lines = Vec::from_iter(taken.unwrap().catalog.namespaces);
            world.storage.spoil(slot, None);
            fleet.kill(owner);

            let transport = &*world.transport(other);
            let restorer = Restorer { archive, bucket, transport, transfers, rekeys: &[] };
            let restored = restorer.restore(&lines, |_| Name::new("restored").unwrap()).await;
            restored.unwrap().remove(0).unwrap();
            let rows = client.insist(0, "restored", &READ).await.0;
            assert!(matches!(rows, Answer::Rows(_)));
            assert_eq!(
                rows,
                client.perform(NAME, READ).await,
                "known bug backup_has_write_that_is_lost"
            );
        },
    );
}
