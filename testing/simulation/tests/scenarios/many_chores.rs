//! Background work for more namespaces than a node has places for, or than one page of a listing shows.

use freshet_model::Name;
use freshet_storage::head::Head;
use freshet_storage::paths::Marker;
use freshet_storage::position::Epoch;
use freshet_storage::retention::purging;
use futures::{StreamExt, stream};

use super::*;

fn name(number: usize) -> String {
    format!("matter-{number}")
}

async fn create_all(client: &Client, count: usize, at_once: usize) {
    let create = async |number| drop(client.perform(&name(number), upsert(client, [1], 0)).await);
    stream::iter(0..count).for_each_concurrent(at_once, create).await;
}

/// Those of so many that no node has open, and whose log no segment covers.
fn left_with_a_tail(client: &Client, count: usize) -> usize {
    let head = |number| client.fleet.world.storage.read(&format!("heads/{}", name(number)));
    let heads = (0..count).map(|number| Head::decode(&head(number).unwrap()).unwrap());
    heads.filter(|head| head.owner.is_none() && head.has_open_log()).count()
}

#[test]
fn a_node_that_creates_more_namespaces_than_it_has_places_for_folds_them_before_they_leave() {
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 400);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        create_all(client, 900, 8).await;
        let left = left_with_a_tail(client, 900);
        println!("{left} of 900 were released with a tail, after {:?}", world.now());
        assert!(left < 25);
    });
    told.unwrap();
}

#[test]
fn one_node_sweeps_dozens_of_abandoned_namespaces_a_second() {
    const COUNT: usize = 2_400;
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.max_open_namespaces) = (1, 32_768);
        let client = &Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        create_all(client, COUNT, 200).await;
        client.fleet.addresses().for_each(|it| client.fleet.kill(it));
        sleep(ms(2_000)).await;
        world.storage.take_requests();
        let marked = world
            .storage
            .plain_contents()
            .into_keys()
            .filter(|it| it.starts_with("chores/"))
            .count();
        client.fleet.addresses().for_each(|it| client.fleet.start(it));
        sleep(ms(110_000)).await;
        let mut claims = std::collections::BTreeMap::new();
        for request in world.storage.take_requests() {
            if request.verb == Verb::Put && request.key.starts_with("heads/") {
                claims.entry(request.key).or_insert(request.at);
            }
        }
        let took = *claims.values().max().unwrap() - *claims.values().min().unwrap();
        let rate = claims.len() as f64 / took.as_secs_f64();
        println!("{} namespaces with {marked} markers were visited in {took:?}", claims.len());
        assert!(claims.len() > COUNT * 9 / 10 && rate > 25.0, "{rate}");
    });
    told.unwrap();
}

#[test]
fn nodes_divide_the_listing_of_many_markers_and_each_still_finds_its_own() {
    const PAGES: usize = 30;
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        plan.nodes = 8;
        let (client, storage) = (&Client::new(Fleet::launch(&world, plan)), &world.storage);
        client.fleet.settle().await;
        let plant = |number, due| {
            let marker = Marker { id: Epoch(0).object_id(0), due: Some(due) };
            let key = marker.key(&Name::new(&name(number)).unwrap());
            storage.overwrite_one(&key, Some(bytes::Bytes::new()));
            key
        };
        let now = client.fleet.computer(0).unwrap().host().wall_time();
        let later = now + purging::wait_ms(Plan::default().settings.purge_within);
        (0..PAGES * 1_000).for_each(|number| drop(plant(number, later)));
        let due = Vec::from_iter((0..PAGES).map(|page| plant(page * 1_000 + 7, now)));
        storage.take_requests();
        client.fleet.kill(7);
        sleep(ms(90_000)).await;
        let mut listings = storage.take_requests();
        listings.retain(|it| it.verb == Verb::List && it.key == "chores/");
        let by_node =
            Vec::from_iter((0..7).map(|it| listings.iter().filter(|one| one.from == it).count()));
        println!("pages listed by each node: {by_node:?}");
        assert!(listings.len() < 3 * PAGES && by_node.iter().all(|pages| *pages < PAGES));
        assert!(due.iter().all(|key| storage.read(key).is_none()));
    });
    told.unwrap();
}
