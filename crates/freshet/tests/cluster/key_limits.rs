//! The limits of a key: on its pins, namespaces, bytes and connections.

use freshet_local::{Client, Reply};
use serde_json::{Value, json};

use crate::access::{Tenants, send};
use crate::fixture::{settled, until_true};
use crate::raw::{Raw, head};

#[tokio::test]
async fn a_key_can_pin_only_so_much_on_each_node() {
    let tenants = Tenants::start().await;
    let acme = tenants.client(0, &tenants.mint("acme --access write --prefix acme-").await);
    let rival = tenants.client(0, &tenants.mint("rival --access write --prefix rival-").await);
    tenants.create(&["acme-a", "acme-b", "acme-c", "rival-a"]).await;
    let pin = async |client, name: &str, pinning: Value| {
        let (path, body) = (format!("/v1/namespaces/{name}/metadata"), json!({"pinning": pinning}));
        send(client, "PATCH", &path, &body.to_string()).await.status
    };
    // Of three namespaces, at least two share an owner.
    let mut refused = Vec::new();
    for name in ["acme-a", "acme-b", "acme-c"] {
        if pin(&acme, name, json!({"replicas": 200})).await == 403 {
            refused.push(name);
        }
    }
    assert!((1..=2).contains(&refused.len()), "{refused:?}");
    assert_eq!(pin(&acme, refused[0], json!({"replicas": 2})).await, 200);
    assert_eq!(pin(&rival, "rival-a", json!({"replicas": 200})).await, 200);
}

#[tokio::test]
async fn pins_that_come_together_keep_to_the_limit() {
    let tenants = Tenants::start().await;
    let acme = tenants.client(0, &tenants.mint("acme --access write --prefix acme-").await);
    let names = Vec::from_iter((0..12).map(|number| format!("acme-{number}")));
    tenants.create(&Vec::from_iter(names.iter().map(String::as_str))).await;
    let body = json!({"pinning": {"replicas": 200}}).to_string();
    let pin =
        async |name| send(&acme, "PATCH", &format!("/v1/namespaces/{name}/metadata"), &body).await;
    let replies = futures::future::join_all(names.iter().map(pin)).await;
    let pinned = replies.iter().filter(|reply| reply.status == 200).count();
    assert!((1..=2).contains(&pinned), "two nodes allowed {pinned}");
}

#[tokio::test]
async fn a_key_that_reaches_a_limit_is_told_which_and_can_still_clean_up() {
    let tenants = Tenants::start().await;
    let assert_refused = |reply: Reply, status: u16, limit: &str| {
        let body = String::from_utf8_lossy(&reply.body);
        assert!(reply.status == status && body.contains(limit), "{} {body}", reply.status);
    };
    let limits = "--max-namespaces 2 --max-namespace-bytes 100";
    let key = tenants.mint(&format!("acme --access write --prefix acme- {limits}")).await;
    let client = tenants.client(0, &key);
    let write =
        async |name: &str, body: Value| settled(async || client.write(name, &body).await).await;
    let row = |id: u64| json!({"upsert_rows": [{"id": id, "text": "a".repeat(100)}]});
    for name in ["acme-1", "acme-2"] {
        write(name, row(1)).await.ok().unwrap();
    }
    assert_refused(write("acme-3", row(1)).await, 403, "`max_namespaces` of 2");
    assert_refused(
        write("acme-3", json!({"copy_from_namespace": "acme-1"})).await,
        403,
        "`max_namespaces`",
    );
    assert_refused(write("acme-1", row(2)).await, 403, "`max_namespace_bytes` of 100");
    let beside =
        json!({"deletes": [9], "upsert_rows": [], "patch_rows": [], "create_namespace": true});
    write("acme-1", beside).await.ok().unwrap();
    let empty = json!({"create_namespace": true, "schema": {"id": "uint"}});
    assert_refused(write("acme-3", empty).await, 403, "`max_namespaces`");
    write("acme-1", json!({"deletes": [1]})).await.ok().unwrap();
    write("acme-1", row(2)).await.ok().unwrap();
    client.delete("acme-2").await.unwrap().ok().unwrap();
    write("acme-3", row(1)).await.ok().unwrap();

    let list = async |client: &Client| client.get("/v1/namespaces").await.unwrap();
    let key = tenants
        .mint("slow --access read --prefix a --allow-overlap --max-requests-per-second 1")
        .await;
    let client = tenants.client(0, &key);
    let burst = futures::future::join_all((0..20).map(|_| list(&client))).await;
    let refusal = burst.into_iter().find(|reply| reply.status != 200).unwrap();
    assert_refused(refusal, 429, "`max_requests_per_second` of 1");

    let key =
        tenants.mint("few --access read --prefix a --allow-overlap --max-connections 1").await;
    let [first, second] = [0, 0].map(|node| tenants.client(node, &key));
    list(&first).await.ok().unwrap();
    assert_refused(list(&second).await, 429, "`max_connections` of 1");
    drop(first);
    until_true("the place is free", async || list(&second).await.status == 200).await;
}

#[tokio::test]
async fn the_resend_of_a_write_that_reached_a_limit_is_not_refused() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix acme- --max-namespace-bytes 100").await;
    let row = json!({"upsert_rows": [{"id": 1, "text": "a".repeat(100)}]});
    let keyed = |name| tenants.client(0, &key).with_header("idempotency-key", name);
    for (name, status) in [("first", 200), ("first", 200), ("second", 403)] {
        let client = keyed(name);
        assert_eq!(settled(async || client.write("acme-1", &row).await).await.status, status);
    }
    // The refusal stands for all the attempts under its key, though there is room again.
    let (client, deletes) = (keyed("third"), json!({"deletes": [1]}));
    settled(async || client.write("acme-1", &deletes).await).await.ok().unwrap();
    let client = keyed("second");
    assert_eq!(settled(async || client.write("acme-1", &row).await).await.status, 403);
}

#[tokio::test]
async fn an_upload_beyond_its_keys_connections_soon_gives_up_its_place() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("busy --access write --prefix a --max-connections 1").await;
    let (url, mut uploads) = (tenants.cluster.node(0).url(), Vec::new());
    for _ in 0..2 {
        let mut upload = Raw::connect(&url).await;
        upload.send(head("POST /v2/namespaces/a", &key, 1000, "") + "{").await;
        uploads.push(Box::pin(async move { (upload.status().await, upload.status().await) }));
    }
    // Other refused bodies are awaited for ten seconds.
    let first_to_end = futures::future::select_all(uploads);
    let ended = tokio::time::timeout(std::time::Duration::from_secs(8), first_to_end).await;
    assert_eq!(ended.expect("it keeps its place").0, (Some(429), None));
}

#[tokio::test]
#[should_panic(expected = "known bug pins_move_together")]
async fn pins_that_move_to_one_node_keep_to_the_limit() {
    let tenants = Tenants::start().await;
    let acme = tenants.client(0, &tenants.mint("acme --access write --prefix acme-").await);
    let body = json!({"pinning": {"replicas": 200}}).to_string();
    // Each of the two nodes allows one such pin.
    let mut pinned = Vec::new();
    for name in (0..40).map(|number| format!("acme-{number}")) {
        tenants.create(&[&name]).await;
        let reply = send(&acme, "PATCH", &format!("/v1/namespaces/{name}/metadata"), &body).await;
        pinned.extend((reply.status == 200).then_some(name));
        if pinned.len() == 2 {
            break;
        }
    }
    assert_eq!(pinned.len(), 2);
    tenants.cluster.node(1).terminate().await;
    let mut replicas = 0;
    for name in &pinned {
        let metadata = settled(async || acme.metadata(name).await).await.ok().unwrap();
        replicas += metadata["pinning"]["replicas"].as_u64().unwrap_or(0);
    }
    assert!(replicas <= 256, "known bug pins_move_together");
}

#[tokio::test]
#[should_panic(expected = "known bug limits_overshot")]
async fn writes_that_race_create_no_more_namespaces_than_their_key_may_have() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix acme- --max-namespaces 3").await;
    let (client, row) = (tenants.client(0, &key), json!({"upsert_rows": [{"id": 1}]}));
    let write =
        async |number| settled(async || client.write(&format!("acme-{number}"), &row).await).await;
    write(0).await.ok().unwrap();
    let replies = futures::future::join_all((1..40).map(write)).await;
    assert!(replies.iter().filter(|it| it.status == 200).count() < 3, "known bug limits_overshot");
}
