//! First requests to a cluster that has been stopped, and what its nodes ask of the bucket to be ready for them.

use freshet_storage::head::{Head, HeadSummary};

use super::*;

const ROUND_TRIP: Duration = ms(150);
const TEN_MINUTES: Duration = ms(600_000);

fn soon_idle(plan: &mut Plan) {
    (plan.sponsors, plan.weather) = (3, Weather::fair(150..=150));
    (plan.settings.idle_release, plan.settings.purge_within) = (ms(30_000), ms(86_400_000));
}

fn names(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("matter-{number}")))
}

async fn create_indexed(client: &Client, names: &[String]) {
    let create = async |name: &String| {
        client.perform(name, upsert(client, 0..20, 0)).await;
        client.await_index(name).await;
    };
    join_all(names.iter().map(create)).await;
}

/// Markers would have a sweep open the namespaces before any client did.
async fn kill_all_and_restart(client: &Client) {
    let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
    fleet.addresses().for_each(|it| fleet.kill(it));
    sleep(ms(2_000)).await;
    let markers = storage.plain_contents().into_keys().filter(|key| key.starts_with("chores/"));
    markers.for_each(|key| storage.overwrite_one(&key, None));
    storage.take_requests();
    fleet.addresses().for_each(|it| fleet.start(it));
    fleet.settle().await;
    fleet.await_sponsors().await;
}

async fn round_trips(client: &Client, name: &str, operation: Operation) -> u128 {
    let began = client.fleet.world.now();
    let attempt = client.try_once_under(Some(client.unique()), 0, name, operation, CALM_PATIENCE);
    assert!(matches!(attempt.await, Attempt::Answered(_)));
    (client.fleet.world.now() - began).as_millis() / ROUND_TRIP.as_millis()
}

/// No listing ends meanwhile, so none can have been waited for.
async fn check_first_requests(client: &Client, names: &[String]) {
    let fleet = &client.fleet;
    // The first change after the roster has changed may have to raise its floor.
    join_all(
        (0..12)
            .map(async |it| client.perform(&format!("other-{it}"), upsert(client, [1], 0)).await),
    )
    .await;
    let _held = Vec::from_iter(fleet.addresses().map(|it| fleet.world.hold_listings(it)));
    let (searched, written) = names.split_at(names.len() / 2);
    for name in searched {
        // So small a namespace is read whole beside its claim.
        assert_eq!(round_trips(client, name, READ).await, 1, "{name}");
    }
    for name in written {
        assert_eq!(round_trips(client, name, upsert(client, [30], 0)).await, 2, "{name}");
        let new = format!("new-{name}");
        assert_eq!(round_trips(client, &new, upsert(client, [1], 0)).await, 2, "{new}");
    }
}

#[test]
fn after_a_full_stop_first_requests_take_two_round_trips_at_most_and_wait_for_no_listing() {
    tell(soon_idle, async |client| {
        let names = names(12);
        create_indexed(client, &names).await;
        sleep(ms(60_000)).await;
        kill_all_and_restart(client).await;
        sleep(ms(10_000)).await;
        check_first_requests(client, &names).await;
    });
}

#[test]
fn so_do_those_to_the_namespaces_that_were_open_from_ten_minutes_after_it() {
    tell(soon_idle, async |client| {
        let names = names(12);
        create_indexed(client, &names).await;
        assert!(names.iter().all(|name| !client.fleet.holders(name).is_empty()));
        kill_all_and_restart(client).await;
        sleep(TEN_MINUTES).await;
        check_first_requests(client, &names).await;
    });
}

#[test]
fn and_those_to_the_idle_namespaces_of_a_node_that_has_left_for_good() {
    tell(
        |plan| {
            soon_idle(plan);
            plan.nodes = 4;
        },
        async |client| {
            let names = names(24);
            create_indexed(client, &names).await;
            sleep(ms(60_000)).await;
            client.fleet.stop(3).await;
            sleep(TEN_MINUTES).await;
            check_first_requests(client, &names).await;
        },
    );
}

#[test]
fn taking_stock_after_a_full_stop_reads_each_head_twice_and_lists_no_namespace_by_itself() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        soon_idle(&mut plan);
        let (client, names) = (&Client::new(Fleet::launch(&world, plan)), names(600));
        client.fleet.settle().await;
        create_indexed(client, &names).await;
        sleep(ms(120_000)).await;
        kill_all_and_restart(client).await;
        sleep(TEN_MINUTES).await;
        let requests = world.storage.take_requests();
        let count = |verb, start: &str| {
            requests.iter().filter(|it| it.verb == verb && it.key.starts_with(start)).count()
        };
        let (reads, listings) = (count(Verb::Get, "heads/"), count(Verb::List, ""));
        println!("{reads} heads were read, and {listings} pages listed");
        // A node that starts before the others takes some of their names for its own.
        assert!((2 * names.len()..3 * names.len()).contains(&reads) && listings < 60);
        assert!(requests.iter().all(|it| !it.key.contains("matter-")
            || it.key.starts_with("heads/") && it.verb == Verb::Get));
    });
    told.unwrap();
}

#[test]
fn a_wrong_guess_costs_no_round_trip_and_hides_no_write() {
    tell(soon_idle, async |client| {
        let (node, _) = create(client).await;
        let (cluster, unseen) = (client.fleet.cluster(node).unwrap(), names(12));
        sleep(ms(60_000)).await;
        cluster.set_weight(0).await;
        sleep(ms(2_000)).await;
        client.perform(NAME, remove(1)).await;
        create_indexed(client, &unseen).await;
        sleep(ms(60_000)).await;
        cluster.set_weight(1).await;
        sleep(ms(5_000)).await;
        for name in unseen.iter().map(String::as_str).chain([NAME]) {
            client.perform("other", upsert(client, [1], 0)).await;
            assert!(round_trips(client, name, upsert(client, [30], 0)).await <= 3, "{name}");
            client.perform(name, READ).await;
        }
    });
}

#[test]
fn a_claim_that_lands_on_a_head_that_was_put_back_or_lost_serves_nothing_and_spares_the_floor() {
    for is_lost in [false, true] {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            soon_idle(&mut plan);
            plan.settings.grace = ms(600_000);
            let (client, storage) = (&Client::new(Fleet::launch(&world, plan)), &world.storage);
            client.fleet.settle().await;
            let view = client.fleet.cluster(0).unwrap().view();
            let preferred = view.preferred(&freshet_model::Name::new(NAME).unwrap()).unwrap();
            let is_it = |it: &usize| {
                client.fleet.cluster(*it).unwrap().view().me == Some(preferred.incarnation)
            };
            let node = (0..3).find(is_it).unwrap();
            if !is_lost {
                create(client).await;
            }
            sleep(ms(60_000)).await;
            let (old, cluster) =
                (storage.read("heads/tenant"), client.fleet.cluster(node).unwrap());
            cluster.set_weight(0).await;
            sleep(ms(2_000)).await;
            client.perform(NAME, upsert(client, [40], 0)).await;
            sleep(ms(60_000)).await;
            cluster.set_weight(1).await;
            sleep(ms(2_000)).await;

            let (latest, floor) = (storage.read("heads/tenant"), storage.read("floors/tenant"));
            storage.overwrite_one("heads/tenant", old.clone());
            storage.take_requests();
            let (path, row) = (
                format!("/v2/namespaces/{NAME}"),
                serde_json::json!({"upsert_rows": [{"id": 50}]}),
            );
            for _ in 0..3 {
                assert_eq!(client.status_of(node, "POST", path.clone(), row.clone()).await, 500);
            }
            let left = storage.read("heads/tenant").unwrap();
            let revision = old.map_or(0, |it| Head::decode(&it).unwrap().revision);
            assert_eq!(
                HeadSummary::decode(&left).unwrap().revision,
                revision + 1,
                "it was claimed once"
            );
            assert_eq!(storage.read("floors/tenant"), floor);
            let requests = storage.take_requests();
            assert!(requests.iter().all(|it| it.verb != Verb::Put || !it.key.contains("/log/")));
            storage.overwrite_one("heads/tenant", latest);
            client.perform(NAME, READ).await;
            client.check();
        });
        told.unwrap();
    }
}
