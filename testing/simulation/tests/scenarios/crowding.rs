//! Namespaces that are released while clients still want them.

use freshet_storage::head::Head;

use super::*;

#[test]
fn a_node_takes_back_a_namespace_that_its_successor_has_just_released() {
    tell(
        |plan| plan.settings.idle_release = ms(2_000),
        async |client| {
            let fleet = &client.fleet;
            let (owner, door) = create(client).await;
            client.await_index(NAME).await;
            client.perform(NAME, READ).await;
            let cluster = fleet.cluster(owner).unwrap();
            cluster.set_weight(0).await;
            while !matches!(fleet.holders(NAME)[..], [holder] if holder != owner) {
                client.perform(NAME, READ).await;
            }
            while !fleet.holders(NAME).is_empty() {
                sleep(ms(100)).await;
            }
            cluster.set_weight(1_000_000).await;
            sleep(ms(500)).await;
            let asked = fleet.world.now();
            succeed(client, door, READ).await;
            assert!(fleet.world.now() - asked < ms(2_500));
        },
    );
}

#[test]
fn namespaces_that_take_turns_at_too_few_places_are_indexed_all_the_same() {
    tell(
        |plan| (plan.nodes, plan.settings.max_open_namespaces) = (1, 2),
        async |client| {
            let world = &client.fleet.world;
            let names = Vec::from_iter((0..6).map(|number| format!("tenant-{number}")));
            let open_epochs = |name: &String| {
                let head = world.storage.read(&format!("heads/{name}")).unwrap();
                let head = Head::decode(&head).unwrap();
                head.epoch.0.saturating_sub(head.position.epoch.0)
            };
            let write = async |name| {
                let (began, mut most) = (world.now(), 0);
                while world.now() - began < ms(120_000) {
                    client.perform(String::as_str(name), upsert(client, [0], 0)).await;
                    most = most.max(open_epochs(name));
                    sleep(ms(300)).await;
                }
                most
            };
            let most = join_all(names.iter().map(write)).await;
            assert!(most.iter().all(|epochs| *epochs < 12), "{most:?}");
        },
    );
}
