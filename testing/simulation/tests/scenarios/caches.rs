//! What leaves the cache disks, and where namespaces go when the caches are too small.

use super::*;

/// Longer than indexing takes, and than a new segment is kept off the disk.
const UNTIL_ON_DISK: Duration = ms(90_000);

fn files_of(client: &Client, node: usize) -> usize {
    client.fleet.disk(node).files().iter().filter(|file| file.namespace.as_str() == NAME).count()
}

#[test]
fn a_deleted_namespace_leaves_the_disk_of_its_owner_and_of_earlier_owners() {
    tell(
        |plan| plan.settings.purge_within = ms(60_000),
        async |client| {
            let (fleet, (first, _)) = (&client.fleet, create(client).await);
            let mut owners = vec![first];
            for is_killed in [true, false] {
                sleep(UNTIL_ON_DISK).await;
                let owner = fleet.holders(NAME)[0];
                match is_killed {
                    true => fleet.kill(owner),
                    false => fleet.cluster(owner).unwrap().set_weight(0).await,
                }
                for _ in 0..20 {
                    client.perform(NAME, READ).await;
                    sleep(ms(500)).await;
                }
                owners.push(fleet.holders(NAME)[0]);
            }
            sleep(UNTIL_ON_DISK).await;
            assert!(owners.iter().all(|owner| files_of(client, *owner) > 0), "{owners:?}");

            client.perform(NAME, Operation::Delete).await;
            sleep(ms(1_000)).await;
            assert_eq!(files_of(client, owners[2]), 0);
            sleep(ms(20_000)).await;
            assert_eq!(files_of(client, owners[1]), 0);
            fleet.start(first);
            sleep(ms(10_000)).await;
            assert_eq!(files_of(client, first), 0);
        },
    );
}

#[test]
fn namespaces_in_use_that_do_not_fit_on_their_node_spread_out_and_then_stay() {
    tell(
        |plan| (plan.cache_bytes, plan.has_disks) = (CACHE_BYTES, false),
        async |client| {
            let (fleet, mut crowded) = (&client.fleet, Vec::new());
            for name in (0..60).map(|number| format!("tenant-{number}")) {
                client.perform(&name, upsert(client, 0..20, 0)).await;
                crowded.extend((fleet.holders(&name) == [0]).then_some(name));
            }
            crowded.truncate(12);
            let owners_after = async |seconds| {
                for _ in 0..seconds / 5 {
                    join_all(crowded.iter().map(|name| client.perform(name, READ))).await;
                    sleep(ms(5_000)).await;
                }
                Vec::from_iter(crowded.iter().flat_map(|name| fleet.holders(name)))
            };
            let owners = owners_after(120).await;
            let stayed = owners.iter().filter(|owner| **owner == 0).count();
            assert!((4..crowded.len()).contains(&stayed), "{owners:?}");
            assert_eq!(owners_after(300).await, owners);
        },
    );
}

/// Holds about half of twelve namespaces of twenty rows.
const CACHE_BYTES: u64 = 24 << 10;
