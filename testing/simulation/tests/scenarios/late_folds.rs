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

/// The manual's prices rest on these counts. The writes come steadily, at nearly twice the node's budget of folds.
/// Each namespace stays open, and its receipts expire between its writes.
#[test]
fn lone_writes_on_a_busy_node_share_their_merges() {
    const NAMESPACES: usize = 600;
    const ROUNDS: u64 = 3;
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings) = (1, freshet_namespace::Settings::default());
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let write = async |number: usize, id| {
            let (name, write) = (format!("tenant-{number}"), upsert(client, [id], 0));
            sleep(ms(550) * number as u32).await;
            let written = client.send_deferrable(&name, &write).await;
            assert!(matches!(written, Attempt::Answered((200, _))), "{written:?}");
        };
        for id in 0..=ROUNDS {
            join_all((0..NAMESPACES).map(|number| write(number, id))).await;
            if id == 0 {
                world.storage.take_requests();
            }
        }
        let mut requests = world.storage.take_requests();
        requests.retain(|it| !it.is_for_membership());
        let each = |verb, part| {
            let count =
                requests.iter().filter(|it| it.verb == verb && it.key.contains(part)).count();
            count as f64 / (NAMESPACES as f64 * ROUNDS as f64)
        };
        for part in ["", "/log/", "floors/", "heads/", "chores/", "/segments/", "/receipts/"] {
            println!(
                "{part:12} {:.1} PUTs, {:.1} GETs",
                each(Verb::Put, part),
                each(Verb::Get, part)
            );
        }
        assert!(each(Verb::Put, "/segments/") < 1.6);
    });
    told.unwrap();
}
