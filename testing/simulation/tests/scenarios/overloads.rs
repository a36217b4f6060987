//! Bursts of openings and of queries across namespaces, and openings that meet an outage.

use std::collections::BTreeSet;

use freshet_governor::Tenant;
use freshet_host::Share;
use serde_json::{Value, json};

use super::*;

async fn write(client: &Client, name: &str, row: Value) -> u16 {
    client
        .status_of(0, "POST", format!("/v2/namespaces/{name}"), json!({"upsert_rows": [row]}))
        .await
}

fn names(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("burst-{number}")))
}

#[test]
fn a_first_write_that_is_under_way_outlasts_a_short_outage() {
    tell(
        |_| {},
        async |client| {
            let outage = async {
                sleep(ms(50)).await;
                let _cut = client.fleet.world.sever(Place::Processes, Place::Bucket);
                sleep(ms(10_000)).await;
            };
            assert_eq!(tokio::join!(biased; write(client, "new", json!({"id": 1})), outage).0, 200);
        },
    );
}

#[test]
fn a_small_node_makes_its_claims_take_turns() {
    tell(
        |plan| (plan.nodes, plan.settings.backlog_memory_bytes) = (1, 40 << 20),
        async |client| {
            let names = names(200);
            let statuses =
                join_all(names.iter().map(|it| write(client, it, json!({"id": 1})))).await;
            assert_eq!(statuses, [200; 200]);
            let (mut claims, mut seen) =
                (client.fleet.world.storage.take_requests(), BTreeSet::new());
            claims.retain(|it| {
                it.verb != Verb::Get && it.key.starts_with("heads/b") && seen.insert(it.key.clone())
            });
            assert_eq!(claims.len(), 200);
            assert!(claims.windows(121).all(|it| it[120].at > it[0].at + ms(200)));
        },
    );
}

#[test]
fn a_lone_query_across_namespaces_is_not_crowded_out_by_its_own_steps() {
    tell(
        |plan| (plan.nodes, plan.settings.request_memory_bytes) = (1, 64 << 20),
        async |client| {
            let names = names(100);
            join_all(names.iter().map(|it| write(client, it, json!({"id": 1, "a": "b"})))).await;
            let values = Vec::from_iter((0..6000).map(|it| format!("{it:036}")));
            let query = json!({"namespaces": names, "filters": ["a", "In", values], "top_k": 1});
            assert_eq!(client.status_of(0, "POST", "/v2/query".into(), query).await, 200);
        },
    );
}

#[test]
fn the_openings_of_one_key_do_not_hold_up_those_of_another() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            let (fleet, host) = (&client.fleet, client.fleet.computer(0).unwrap().host());
            let open = |tenant, name: &str| {
                let call = freshet_namespace::Call {
                    payer: None,
                    name: name.to_owned().try_into().unwrap(),
                    arrived: host.now(),
                    ticket: None,
                    deadline: host.now() + ms(10_000),
                    may_claim: true,
                    held_bytes: 0,
                    presence: None,
                    text: Default::default(),
                };
                let (node, share) = (fleet.node(0).unwrap(), Share::new(Tenant(tenant), name));
                host.spawn(share.scope(async move { node.namespaces().size(&call).await.is_ok() }))
            };
            let _flood = Vec::from_iter(names(5000).iter().map(|name| open(1, name)));
            sleep(ms(50)).await;
            let began = fleet.world.now();
            assert!(!open(2, "missing").await);
            assert!(fleet.world.now() - began < ms(1_000));
        },
    );
}
