//! A customer's key that the store refuses fails what needs it, and nothing else.

use freshet_emulator::{Faults, Profile, Quirk};
use serde_json::json;

use crate::customer_keys::{create, revoke, start, status_of_query, under};
use crate::fixture::{settled, until_true};
use crate::table::Table;

#[tokio::test]
async fn a_prefix_leaves_out_a_hold_under_a_revoked_key_but_no_other_namespace() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    create(&client, "old", "key-1").await;
    create(&client, "acme-new", "key-2").await;
    let send = async |method, path, body: serde_json::Value| {
        settled(async || client.send(method, path, body.to_string()).await).await
    };
    let hold = json!({"branch_from_namespace": "old", "read_only": true});
    send("POST", "/v2/namespaces/acme-hold", hold).await.ok().unwrap();
    send("PATCH", "/v1/namespaces/old/metadata", json!({"read_only": true})).await.ok().unwrap();
    revoke(&cluster, &["key-1"]).await;
    for name in ["acme-hold", "old"] {
        until_true("it is shut", async || status_of_query(&client, name).await == 424).await;
    }
    let found = send("POST", "/v2/query", json!({"prefix": "acme-", "top_k": 1})).await;
    assert_eq!(found.ok().unwrap()["rows"][0]["$namespace"], "acme-new");
    for query in
        [json!({"prefix": "old", "top_k": 1}), json!({"namespaces": ["acme-hold"], "top_k": 1})]
    {
        assert_eq!(send("POST", "/v2/query", query).await.status, 424);
    }
}

#[tokio::test]
async fn a_prefix_leaves_out_a_damaged_hold_too() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let hold = Table { name: "acme-hold".into(), ..create(&client, "acme-1", "key-1").await };
    hold.write(&client, &json!({"copy_from_namespace": "acme-1", "read_only": true})).await;
    hold.until_indexed(&client).await;
    for path in cluster.objects("namespaces/acme-hold/segments/").await.unwrap().keys() {
        cluster.control().send("DELETE", &format!("/_control/objects/{path}"), "").await.unwrap();
    }
    cluster.restart_nodes(|node| node.wipe().unwrap()).await;
    let query = json!({"top_k": 1});
    let is_damaged = async || {
        let reply = client.query("acme-hold", &query).await;
        reply.is_ok_and(|it| String::from_utf8_lossy(&it.body).contains("is missing"))
    };
    until_true("the damage is met", is_damaged).await;
    let found = client.send("POST", "/v2/query", r#"{"prefix":"acme-","top_k":1}"#).await;
    assert_eq!(found.unwrap().ok().unwrap()["rows"][0]["$namespace"], "acme-1");
}

#[tokio::test]
async fn a_first_write_gets_a_424_only_if_the_store_refuses_its_key() {
    let status_with = async |faults: Faults| {
        let cluster = start(1).await;
        cluster.set_faults(&faults).await.unwrap();
        let write = json!({"upsert_rows": [{"id": 1}], "encryption": under("key-1")});
        cluster.client(0).write("new", &write).await.unwrap().status
    };
    let (quirks, revoked_keys) = (vec![Quirk::FailsUnderKeys], vec!["key-1".into()]);
    let all =
        Profile { key_contains: "canaries/".into(), unavailable_share: 1.0, ..Profile::default() };
    let statuses = futures::join!(
        status_with(Faults { revoked_keys: vec!["key-1".into()], ..Faults::default() }),
        status_with(Faults { quirks, revoked_keys, ..Faults::default() }),
        status_with(Faults { all, ..Faults::default() }),
    );
    assert_eq!(statuses, (424, 503, 503));
}

#[tokio::test]
async fn a_first_write_outlasts_a_hiccup_of_the_key_service() {
    let cluster = start(1).await;
    let (quirks, revoked_keys) = (vec![Quirk::FailsUnderKeys], vec!["key-1".into()]);
    cluster.set_faults(&Faults { quirks, revoked_keys, ..Faults::default() }).await.unwrap();
    let client = cluster.client(0);
    futures::join!(create(&client, "new", "key-1"), async {
        crate::fixture::pause(8000).await;
        revoke(&cluster, &[]).await;
    });
}

#[tokio::test]
async fn a_disabled_version_does_not_shut_a_namespace_that_has_nothing_under_it() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let table = create(&client, "sound", "key-1").await;
    for path in cluster.objects("canaries/").await.unwrap().keys() {
        let path = format!("/_control/objects/{path}?key_name=old-version");
        cluster.control().send("PUT", &path, "").await.unwrap().ok().unwrap();
    }
    revoke(&cluster, &["old-version"]).await;
    for _ in 0..25 {
        assert_eq!(status_of_query(&client, "sound").await, 200);
        crate::fixture::pause(1000).await;
    }
    cluster.restart_nodes(|_| ()).await;
    table.check(&client).await;
}
