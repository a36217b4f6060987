//! A fetch or a poll runs the call that its token seals, with that call's rights and names.

use freshet_emulator::{Faults, Profile};
use freshet_local::{Client, Latency};
use serde_json::{Value, json};

use crate::access::{Tenants, send};
use crate::fixture::{Cluster, settled, until};
use crate::key_lifecycle::run;

/// Sends a change as a current SDK does, and gives the address that it would fetch.
pub async fn defer(client: &Client, method: &str, path: &str, body: &Value) -> String {
    let sdk = client.clone().with_header("prefer", "respond-async");
    let sdk = sdk.with_header("x-stainless-retry-count", "0");
    let deferred = settled(async || sdk.send(method, path, body.to_string()).await).await;
    deferred.headers["location"].to_str().unwrap().strip_prefix("../..").unwrap().into()
}

async fn post(client: &Client, path: &str, body: Value) -> Value {
    send(client, "POST", &format!("/v2/namespaces/{path}"), &body.to_string()).await.ok().unwrap()
}

async fn ids(client: &Client, name: &str) -> Value {
    let mut found = post(client, &format!("{name}/query"), json!({"top_k": 9})).await;
    found["rows"].as_array_mut().unwrap().iter_mut().map(|row| row["id"].take()).collect()
}

/// A key of a new tenant and its id. The tenant's `template` has the rows 1 and 2, and that of the shared space 9.
async fn add_tenant(tenants: &Tenants) -> (String, String) {
    let key = tenants.mint_as_given("acme --access write").await;
    let listing = run(&tenants.file(), "keys list").unwrap();
    let id = listing.lines().last().unwrap().split_whitespace().nth(2).unwrap().to_owned();
    post(&tenants.client(0, &key), "template", json!({"upsert_rows": [{"id": 1}, {"id": 2}]}))
        .await;
    post(&tenants.cluster.client(0), "template", json!({"upsert_rows": [{"id": 9}]})).await;
    (key, id)
}

#[tokio::test]
async fn a_fetch_keeps_the_tenant_that_its_change_picked_by_a_header() {
    let tenants = Tenants::start().await;
    let (key, id) = add_tenant(&tenants).await;
    let picking = tenants.cluster.client(0).with_header("freshet-tenant", &id);
    let copy = json!({"copy_from_namespace": "template"});
    for (name, fetcher) in [("a", tenants.cluster.client(1)), ("b", picking.clone())] {
        let address = defer(&picking, "POST", &format!("/v2/namespaces/{name}"), &copy).await;
        send(&fetcher, "GET", &address, "").await.ok().unwrap();
        assert_eq!(ids(&tenants.client(0, &key), name).await, json!([1, 2]));
    }
}

/// The starter's node is killed while the files are copied, so only the poll sees the copy through.
#[tokio::test]
async fn a_copy_has_its_starters_rights_and_names_whoever_polls_it() {
    for poller in ["--no-delete", "--prefix matter", "admin"] {
        let tenants = Tenants::start().await;
        let (cluster, (key, id)) = (&tenants.cluster, add_tenant(&tenants).await);
        let (starter, poller, name) = if poller == "admin" {
            let picking = cluster.client(0).with_header("freshet-tenant", &id);
            (picking, cluster.client(1), format!("@{id}.matter"))
        } else {
            let other = tenants.mint_as_given(&format!("acme --access write {poller}")).await;
            (tenants.client(0, &key), tenants.client(1, &other), "matter".into())
        };
        let slow = Profile {
            key_contains: "matter/segments/".into(),
            latency: Some(Latency::between(3_000, 3_000)),
            ..Profile::default()
        };
        cluster.set_faults(&Faults { all: slow, ..Faults::default() }).await.unwrap();
        let started = post(&starter, "matter/async", json!({"source_namespace": "template"})).await;
        cluster.node(0).kill().await;
        let acme = tenants.client(1, &key);
        post(&acme, "template", json!({"deletes": [1]})).await;
        let poll =
            format!("/v1/namespaces/{name}/operations/{}", started["token"].as_str().unwrap());
        let result = until("the copy ends", async || {
            send(&poller, "GET", &poll, "").await.ok().unwrap().get("result").cloned()
        });
        assert!(result.await.get("success").is_some());
        assert_eq!(ids(&acme, "matter").await, json!([1, 2]));
    }
}

#[tokio::test]
async fn a_fetch_that_is_answered_from_its_receipt_is_logged_as_a_deletion_would_be() {
    let cluster = Cluster::start(2, &[]).await;
    post(&cluster.client(0), "deals", json!({"upsert_rows": [{"id": 1}]})).await;
    let deletion = json!({"deletes": Vec::from_iter(0..600)});
    let address = defer(&cluster.client(0), "POST", "/v2/namespaces/deals", &deletion).await;
    for node in 0..2 {
        send(&cluster.client(node), "GET", &address, "").await.ok().unwrap();
        until("the fetch is logged", async || {
            let log = std::fs::read_to_string(cluster.node(node).log()).ok()?;
            log.lines()
                .any(|it| it.contains(r#""status":200"#) && it.contains(r#""removes":true"#))
                .then_some(())
        })
        .await;
    }
}
