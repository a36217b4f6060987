//! Many namespaces that are all written without pause.

use super::*;

const NAMESPACES: u64 = 12;
const BATCHES: u64 = 200;
const SPACING_MS: u64 = 50;

#[test]
fn busy_namespaces_share_a_budget_of_puts_which_delays_no_client_that_is_alone() {
    tell(
        |plan| {
            (plan.nodes, plan.indexers, plan.settings.max_open_namespaces) = (1, 3, 1000);
            (plan.sponsors, plan.weather) = (3, Weather::fair(150..=150));
        },
        async |client| {
            let world = &client.fleet.world;
            let names = Vec::from_iter((0..NAMESPACES).map(|number| format!("busy-{number}")));
            let all = names.iter().map(String::as_str).chain([NAME]);
            join_all(all.map(|name| client.perform(name, upsert(client, [0], 0)))).await;
            // No such row exists, so these need not be recorded.
            let time_of = async |name: &str, id: u64| {
                let began = world.now();
                let attempt = client.attempt(0, name, &remove(100 + id), None, ms(5_000)).await;
                assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
                world.now() - began
            };
            let busy = (0..NAMESPACES * BATCHES).map(async |id| {
                sleep(ms(id * SPACING_MS / NAMESPACES)).await;
                assert!(time_of(&names[(id % NAMESPACES) as usize], id).await < ms(1_200));
            });
            let alone = async {
                sleep(ms(4_000)).await;
                world.storage.take_requests();
                let began = world.now();
                for id in 0..15 {
                    assert!(time_of(NAME, id).await < ms(450));
                }
                let requests = world.storage.take_requests();
                let puts = requests.iter().filter(|it| {
                    it.verb == Verb::Put && it.key.contains("busy-") && it.key.contains("/log/")
                });
                puts.count() as f64 / (world.now() - began).as_secs_f64()
            };
            let (_, puts_per_second) = futures::join!(join_all(busy), alone);
            // With an entry for each batch there would be 480.
            println!("{puts_per_second:.1} PUTs a second");
            assert!((40.0..60.0).contains(&puts_per_second), "{puts_per_second}");
        },
    );
}
