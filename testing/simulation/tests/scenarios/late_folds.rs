//! Many namespaces that each get a small write now and then.

use freshet_storage::head::Head;

use super::*;

#[test]
fn a_node_with_many_small_tails_folds_them_late_but_for_those_that_a_client_waits_for() {
    tell(
        |plan| {
            (plan.nodes, plan.settings.max_open_namespaces) = (1, 1000);
            (plan.settings.idle_release, plan.settings.purge_within) =
                (ms(900_000), ms(86_400_000));
        },
        async |client| {
            let world = &client.fleet.world;
            let names = Vec::from_iter((0..100).map(|number| format!("tenant-{number}")));
            let indexed_to = |name: &String| {
                let head = world.storage.read(&format!("heads/{name}")).unwrap();
                Head::decode(&head).unwrap().position
            };
            let write_to_all = async |id| {
                join_all(names.iter().map(|name| client.perform(name, upsert(client, [id], 0))))
                    .await
            };
            write_to_all(0).await;
            join_all(names.iter().map(|name| client.await_index(name))).await;

            let before = Vec::from_iter(names.iter().map(|name| (name, indexed_to(name))));
            let unfolded =
                || before.iter().filter(|(name, position)| indexed_to(name) == *position);
            write_to_all(1).await;
            sleep(ms(30_000)).await;
            assert!(unfolded().count() > 50, "{}", unfolded().count());

            let asked = world.now();
            client.await_index(unfolded().next().unwrap().0).await;
            assert!(world.now() - asked < ms(5_000));

            sleep(ms(100_000)).await;
            assert_eq!(unfolded().count(), 0);
        },
    );
}
