//! Followers on real processes: they see every change at once, and answer while the owner cannot.

use freshet_local::{Client, KeyKind};
use futures::future::join_all;
use serde_json::json;

use crate::fixture::{Cluster, owner_of, pause, until_true};
use crate::table::Table;

/// The node that placement prefers for the name "followed". Every build hashes names alike.
const HOME: &str = "node-2";

/// Three nodes that all have a ready replica of a table.
async fn followed(flags: &[&str]) -> (Cluster, Table) {
    let (cluster, mut table) = (Cluster::start(3, flags).await, Table::new("followed", 8));
    let client = cluster.client(0);
    table.upsert(&client, 0..500, 1).await;
    pin_to_all_three(&client, &table).await;
    (cluster, table)
}

pub async fn pin_to_all_three(client: &Client, table: &Table) {
    let pinning = json!({"pinning": {"replicas": 3}}).to_string();
    let path = format!("/v1/namespaces/{}/metadata", table.name);
    client.send("PATCH", &path, pinning).await.unwrap().ok().unwrap();
    until_true("all three replicas are ready", async || {
        table.metadata(client).await["pinning"]["status"]["ready_replicas"] == 3
    })
    .await;
}

/// How many queries the node behind `client` has answered as a follower, by this kind of `proof`.
pub async fn answered(client: &Client, proof: &str) -> u64 {
    let wanted = ["freshet_follower_queries_total{", "\"answered\"", &format!("\"{proof}\"")];
    counter(client, &wanted).await
}

/// The value of the metric whose line has all the `wanted` parts.
async fn counter(client: &Client, wanted: &[&str]) -> u64 {
    let page = client.get("/metrics").await.unwrap().body;
    let lines = str::from_utf8(&page).unwrap().lines().filter(|it| !it.starts_with('#'));
    let lines = lines.filter(|line| wanted.iter().all(|part| line.contains(part)));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn a_busy_namespace_moves_to_the_node_that_its_requests_come_in_by_and_stays_there() {
    let cluster = Cluster::start(3, &["--follow-load-balancer"]).await;
    let mut table = Table::new("followed", 8);
    table.upsert(&cluster.client(0), 0..10, 1).await;
    for entrance in [0, 1] {
        let (client, name) = (cluster.client(entrance), format!("node-{entrance}"));
        until_true("the namespace has moved", async || {
            join_all((0..40).map(|_| table.check(&client))).await;
            owner_of(&table.name, &client).await == name
        })
        .await;
        table.upsert(&client, 0..10, 2 + entrance as u64).await;
        // Its name would put it on another node, and the controller looks once a second.
        for _ in 0..30 {
            pause(100).await;
            assert_eq!(owner_of(&table.name, &client).await, name);
        }
    }
    table.check(&cluster.client(2)).await;
}

#[tokio::test]
async fn followers_see_each_change_at_once_while_it_is_indexed_and_collected() {
    let (cluster, mut table) = followed(&["--grace=500"]).await;
    let clients = cluster.clients();
    for round in 0..12 {
        let writer = &clients[round as usize % 3];
        table.upsert(writer, round * 40..round * 40 + 100, 2 + round).await;
        table.delete(writer, round * 7..round * 7 + 5).await;
        join_all(clients.iter().map(|client| table.check(client))).await;
        if round % 4 == 3 {
            table.until_indexed(writer).await;
        }
    }
    let counts = join_all(clients.iter().map(|client| answered(client, "owner"))).await;
    assert!(counts.iter().filter(|count| **count > 0).count() >= 2, "{counts:?}");
    table.delete_namespace(&clients[0]).await;
    for client in &clients {
        assert_eq!(client.query(&table.name, &json!({"top_k": 1})).await.unwrap().status, 404);
    }
}

/// A busy machine can make the owner slow, and a follower then probes, which reads the log and the head.
/// `warm_searches_on_followers_make_no_request_to_the_bucket`, in the simulation, allows no probe.
#[tokio::test]
async fn warm_queries_on_followers_make_no_bucket_request_unless_they_probe() {
    let cluster = Cluster::start(3, &["--grace=500"]).await;
    let (clients, mut table) = (cluster.clients(), Table::new("followed", 8));
    table.upsert(&clients[0], 0..500, 1).await;
    table.until_indexed(&clients[0]).await;
    // All that is then left in the bucket is one segment, its receipts and the owner's marker.
    until_true("the garbage is collected", async || {
        let count = async |prefix| cluster.objects(prefix).await.unwrap().len();
        (count("namespaces/").await, count("chores/").await) == (2, 1)
    })
    .await;
    pin_to_all_three(&clients[0], &table).await;
    join_all(clients.iter().map(|client| table.check(client))).await;

    let total = async |wanted: &[&str]| -> u64 {
        join_all(clients.iter().map(|client| counter(client, wanted))).await.iter().sum()
    };
    let answered = ["freshet_follower_queries_total{", "\"owner\"", "\"answered\""];
    // Those for the log and the head, the rest, those for the floor, and reads of pulses.
    let requests = async || {
        let all = cluster.stats().await.unwrap().all;
        let of_probes = all.of(KeyKind::Log).get + all.of(KeyKind::Heads).get;
        let of_membership = all.of(KeyKind::Roster).requests() + all.of(KeyKind::Pulses).put;
        let (of_floors, of_pulses) = (all.of(KeyKind::Floors).get, all.of(KeyKind::Pulses).get);
        let rest = all.total.requests() - of_membership - of_probes - of_floors - of_pulses;
        (of_probes, rest, of_floors, of_pulses)
    };
    // The note of the writes is closed some seconds after the last.
    until_true("the writes have left nothing to do", async || {
        let earlier = requests().await.1;
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        requests().await.1 == earlier
    })
    .await;
    let resent = async || {
        let of = async |cause| total(&["freshet_bucket_requests_total{", cause]).await;
        of("\"hedge\"").await + of("\"hang\"").await + of("\"retry\"").await
    };
    let resent_before = resent().await;
    let (before, answered_before) = (requests().await, total(&answered).await);
    for index in 0..90 {
        let query = json!({"rank_by": ["vector", "ANN", table.vector(index, 1)], "top_k": 10,
            "filters": ["group", "Lte", index % 10], "include_attributes": true});
        table.query(&clients[index as usize % 3], &query).await;
    }
    let after = requests().await;
    assert_eq!(after.1, before.1, "a warm query made a request that no probe makes");
    let probes = total(&["freshet_follower_probes_total "]).await;
    let looks = total(&["freshet_follower_lookaheads_total "]).await;
    assert!(looks <= probes, "{looks} looks for {probes} probes");
    // A probe of an empty log reads three slots and the head. A look far beyond the end reads 55 slots.
    // A head is believed only beside its floor, and only if the pulse shows that the store is no copy.
    let made_and_needed = [
        (after.0 - before.0, 4 * probes + 55 * looks),
        (after.2 - before.2, probes),
        (after.3 - before.3, probes),
    ];
    // Any more must be resends of those, which a read has at most two of.
    let extra: u64 =
        made_and_needed.iter().map(|(made, needed)| made.saturating_sub(*needed)).sum();
    assert!(extra <= resent().await - resent_before, "{made_and_needed:?}");
    assert!(
        made_and_needed.iter().all(|(made, needed)| *made <= 3 * needed),
        "{made_and_needed:?}"
    );
    assert!(total(&answered).await > answered_before, "no follower answered");
}

async fn a_follower_answers_while_the_owner_is_paused(flags: &[&str]) {
    let (cluster, mut table) = followed(flags).await;
    // Any other owner only stands in after a stall, and is about to swap parts with a follower.
    until_true("the namespace is at home", async || {
        owner_of(&table.name, &cluster.client(0)).await == HOME
    })
    .await;
    let cast = cluster.cast(&table.name).await;
    table.upsert(&cast.through_owner, 400..600, 2).await;
    // Once it has answered by asking, it knows that this write was applied.
    let before = answered(&cast.through_other, "owner").await;
    until_true("the follower answers", async || {
        table.check(&cast.through_other).await;
        answered(&cast.through_other, "owner").await > before
    })
    .await;
    // A router that is busy or slow itself rightly prefers the other follower.
    let is_follower = |index: &usize| cluster.node(*index).name() != cast.owner.name();
    let followers = Vec::from_iter((0..3).filter(is_follower).map(|index| cluster.client(index)));
    let by_probe = async || -> u64 {
        join_all(followers.iter().map(|client| answered(client, "probe"))).await.iter().sum()
    };
    let before = by_probe().await;
    cast.owner.pause();
    table.check(&cast.through_other).await;
    assert!(by_probe().await > before);

    table.upsert(&cast.through_other, 0..50, 3).await;
    cast.owner.resume();
    join_all(cluster.clients().iter().map(|client| table.check(client))).await;
}

#[tokio::test]
async fn a_follower_answers_while_the_owner_is_paused_with_sponsors() {
    a_follower_answers_while_the_owner_is_paused(&["--sponsors=3"]).await;
}

#[tokio::test]
async fn a_follower_answers_while_the_owner_is_paused_without_sponsors() {
    a_follower_answers_while_the_owner_is_paused(&["--sponsors=0"]).await;
}
