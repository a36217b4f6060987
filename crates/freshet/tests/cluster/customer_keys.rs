//! Customer-managed keys, on the emulator's imitation of a key service.

use std::collections::BTreeMap;
use std::path::Path;

use freshet_emulator::{Faults, Profile, Quirk};
use freshet_local::{Client, Latency};
use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder, gauge, settled, until_true};
use crate::table::{Table, page_from};
use crate::tool::tool;

const SEAL_BYTES: u64 = 128;
/// Too few for the ids of 500 rows.
const OUTLINE_BYTES: u64 = 500;

pub fn under(key: &str) -> Value {
    json!({"mode": "customer-managed", "key_name": key})
}

pub async fn revoke(cluster: &Cluster, keys: &[&str]) {
    let all = Profile { latency: Some(Latency::between(2, 10)), ..Profile::default() };
    let revoked_keys = keys.iter().map(ToString::to_string).collect();
    cluster.set_faults(&Faults { all, revoked_keys, ..Faults::default() }).await.unwrap();
}

/// Leaves the log of `name` as an earlier build wrote it, so that a revocation hides its receipts.
pub async fn lose_outlines(cluster: &Cluster, name: &str) {
    for path in cluster.objects(&format!("namespaces/{name}/outlines/")).await.unwrap().keys() {
        cluster.control().send("DELETE", &format!("/_control/objects/{path}"), "").await.unwrap();
    }
}

pub async fn start(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes, &["--grace", "200ms"]).await;
    revoke(&cluster, &[]).await;
    cluster
}

pub async fn create(client: &Client, name: &str, key: &str) -> Table {
    let mut table = Table::new(name, 16);
    let mut batch = table.batch(0..500, 1);
    batch["encryption"] = under(key);
    table.write(client, &batch).await;
    table.expect(0..500, 1);
    table
}

/// Asserts that every object under `prefix` is under `key`, but for those that hold no row, and that some are of each kind.
async fn assert_under(cluster: &Cluster, prefix: &str, key: &str, kinds: &[&str]) {
    let keys =
        cluster.control().get(&format!("/_control/encryption?prefix=freshet/{prefix}")).await;
    let mut keys: BTreeMap<String, String> =
        serde_json::from_value(keys.unwrap().ok().unwrap()).unwrap();
    let sizes = cluster.objects(prefix).await.unwrap();
    keys.retain(|path, _| sizes.get(path) != Some(&SEAL_BYTES) && !path.contains("/image-"));
    // Receipts that list no ids are outside the key.
    keys.retain(|path, its| {
        let has_receipts = path.contains("/receipts/") || path.contains("/outlines/");
        !(has_receipts && its.is_empty() && sizes[path] < OUTLINE_BYTES)
    });
    assert!(keys.values().all(|its| its == key), "{keys:?}");
    assert!(kinds.iter().all(|kind| keys.keys().any(|path| path.contains(kind))), "{keys:?}");
}

/// Whether a file under `folder` has `name` in its path.
fn has_file_of(folder: &Path, name: &str) -> bool {
    let mut paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.any(|path| {
        path.is_file() && path.to_string_lossy().contains(name) || has_file_of(&path, name)
    })
}

pub async fn status_of_query(client: &Client, name: &str) -> u16 {
    settled(async || client.query(name, &page_from(0)).await).await.status
}

#[tokio::test]
async fn every_object_with_rows_is_under_the_key_through_indexing_copies_holds_and_backups() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let mut matter = create(&client, "matter", "key-1").await;
    let mut with_ids = matter.batch(0..500, 1);
    with_ids["return_affected_ids"] = true.into();
    matter.write(&client, &with_ids).await;
    matter.until_indexed(&client).await;
    cluster.indexer(0).terminate().await;
    matter.upsert(&client, 400..600, 2).await;
    // A successor gives an entry its lost second key again.
    cluster.node(0).kill().await;
    for path in cluster.objects("namespaces/matter/log/mirror/").await.unwrap().keys() {
        cluster.control().send("DELETE", &format!("/_control/objects/{path}"), "").await.unwrap();
    }
    cluster.node(0).start().await.unwrap();
    matter.check(&client).await;
    let kinds = ["/segments/", "/log/0", "/log/mirror/", "/receipts/"];
    assert_under(&cluster, "namespaces/matter/", "key-1", &kinds).await;

    let rekeyed = json!({"source_namespace": "matter", "dest_encryption": under("key-2")});
    let copies = [
        ("copy", json!({"copy_from_namespace": "matter"}), "key-1"),
        ("hold", json!({"branch_from_namespace": "matter", "read_only": true}), "key-1"),
        ("rekeyed", json!({"copy_from_namespace": rekeyed, "read_only": true}), "key-2"),
        ("plain", json!({"copy_from_namespace": "matter", "encryption": {"mode": "default"}}), ""),
    ];
    for (name, body, key) in &copies {
        let copy = Table { name: name.to_string(), ..matter.clone() };
        copy.write(&client, body).await;
        copy.until_indexed(&client).await;
        assert_under(&cluster, &format!("namespaces/{name}/segments/"), key, &[""]).await;
        assert_eq!(
            copy.metadata(&client).await["encryption"]["key_name"].as_str().unwrap_or(""),
            *key
        );
    }

    let folder = Folder::new();
    let to_folder = format!("backup --to {} matter", folder.0.path().display());
    tool(&cluster, &to_folder).await.failed("--rekey");
    assert!(!has_file_of(folder.0.path(), "matter"));
    tool(&cluster, &format!("{to_folder} --rekey *=default")).await.ok();
    tool(&cluster, "backup --to s3://freshet/kept --rekey key-2=key-3").await.ok();
    assert_under(&cluster, "kept/data/matter/", "key-1", &["/entry-", "/segment-"]).await;
    assert_under(&cluster, "kept/data/rekeyed/", "key-3", &["/segment-"]).await;
    for (name, flags, key) in
        [("matter", " --rekey key-1=key-4", "key-4"), ("rekeyed", "", "key-2")]
    {
        tool(&cluster, &format!("restore --from s3://freshet/kept {name} --as {key}{flags}"))
            .await
            .ok();
        let mut restored = Table { name: key.into(), ..matter.clone() };
        if name == "matter" {
            restored.upsert(&client, [1], 3).await;
        }
        restored.check(&client).await;
        assert_under(&cluster, &format!("namespaces/{key}/"), key, &["/segments/"]).await;
    }
}

/// One id is too small for `assert_under` to tell its receipt by its size.
#[tokio::test]
async fn a_receipt_that_lists_one_id_is_under_the_key() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let write = json!({"upsert_rows": [{"id": "Zq7-marked"}], "return_affected_ids": true, "encryption": under("key")});
    // The answer to a random key would be encrypted, and could not be found.
    let keyed = cluster.client(0).with_header("idempotency-key", "1");
    settled(async || keyed.write("matter", &write).await).await.ok().unwrap();
    Table::new("matter", 16).until_indexed(&client).await;
    let path = "/_control/encryption?prefix=freshet/namespaces/matter/receipts/";
    let keys = cluster.control().get(path).await.unwrap().ok().unwrap();
    let mut found_under = Vec::new();
    for (path, key) in keys.as_object().unwrap() {
        let object = cluster.control().get(&format!("/_control/objects/{path}")).await.unwrap();
        found_under
            .extend(String::from_utf8_lossy(&object.body).contains("Zq7-marked").then_some(key));
    }
    assert!(
        !found_under.is_empty() && found_under.iter().all(|it| *it == "key"),
        "{found_under:?} {keys}"
    );
}

#[tokio::test]
async fn a_revoked_key_gives_its_own_error_empties_every_cache_and_harms_nothing_else() {
    let cluster = start(2).await;
    let (client, clients) = (cluster.client(0), cluster.clients());
    let mut secret = create(&client, "secret", "key-1").await;
    let mut other = create(&client, "other", "key-2").await;
    secret.until_indexed(&client).await;
    let pin = json!({"pinning": {"replicas": 2}}).to_string();
    let pin = async || client.send("PATCH", "/v1/namespaces/secret/metadata", pin.clone()).await;
    settled(pin).await.ok().unwrap();
    let cached =
        || cluster.nodes().iter().filter(|it| has_file_of(it.directory(), "secret")).count();
    until_true("both nodes have it on disk", async || cached() == 2).await;
    cluster.indexer(0).terminate().await;
    secret.upsert(&client, 0..10, 2).await;

    revoke(&cluster, &["key-1"]).await;
    until_true("no node has, with no request to prompt it", async || cached() == 0).await;
    for client in &clients {
        assert_eq!(status_of_query(client, "secret").await, 424);
        let mut first_write = secret.batch([1], 1);
        first_write["encryption"] = under("key-1");
        let copy = json!({"copy_from_namespace": "secret", "encryption": under("key-2")});
        for (name, body) in [("secret", secret.batch([1], 3)), ("new", first_write), ("new", copy)]
        {
            assert_eq!(
                settled(async || client.write(name, &body).await).await.status,
                424,
                "{body}"
            );
        }
        assert_eq!(status_of_query(client, "new").await, 404);
        other.upsert(client, [1], 2).await;
        other.check(client).await;
        assert_eq!(client.get("/readyz").await.unwrap().status, 200);
        assert_eq!(gauge(client, "freshet_damaged_namespaces_total").await.unwrap_or(0.0), 0.0);
    }
    tool(&cluster, "verify secret")
        .await
        .failed("NOT CHECKED: the encryption key has been revoked");

    revoke(&cluster, &[]).await;
    until_true("it is back", async || status_of_query(&client, "secret").await == 200).await;
    secret.upsert(&client, 5..20, 4).await;
    secret.check(&client).await;
}

#[tokio::test]
async fn a_node_that_was_down_serves_nothing_under_a_revoked_key_and_can_erase_it() {
    let cluster = start(1).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let (mut asked, idle) =
        (create(&client, "asked", "key").await, create(&client, "idle", "key").await);
    for table in [&asked, &idle] {
        table.until_indexed(&client).await;
        let is_cached = async || {
            table.check(&client).await;
            has_file_of(node.directory(), &table.name)
        };
        until_true("it is on disk", is_cached).await;
    }
    cluster.indexer(0).terminate().await;
    let mut logged = create(&client, "logged", "key").await;
    node.kill().await;
    revoke(&cluster, &["key"]).await;
    cluster.start_all().await.unwrap();

    for table in [&mut asked, &mut logged] {
        assert_eq!(status_of_query(&client, &table.name).await, 424);
        table.delete_namespace(&client).await;
        let purge = format!("/v1/namespaces/{}/purge", table.name);
        settled(async || client.send("POST", &purge, "").await).await.ok().unwrap();
    }
    for table in [&mut asked, &mut logged] {
        let path = format!("/_control/encryption?prefix=freshet/namespaces/{}/", table.name);
        let is_erased = async || {
            let keys = cluster.control().get(&path).await.unwrap().ok().unwrap();
            keys.as_object().unwrap().values().all(|key| key == "")
        };
        until_true("nothing under the key is left", is_erased).await;
        // The deletion of a log that cannot be read loses receipts, after which no client's key is served.
        settled(async || client.write(&table.name, &table.batch(0..20, 2)).await)
            .await
            .ok()
            .unwrap();
        table.expect(0..20, 2);
    }
    until_true("the disk is wiped", async || !has_file_of(node.directory(), "idle")).await;
    asked.check(&client).await;
    logged.check(&client).await;
}

#[tokio::test]
async fn a_hold_under_a_revoked_key_can_be_lifted_but_not_by_a_duplicate() {
    let cluster = start(1).await;
    let (client, node) = (cluster.client(0), cluster.node(0));
    let mut held = create(&client, "held", "key").await;
    held.until_indexed(&client).await;
    let set_hold = async |read_only: bool, idempotency_key: &str| {
        let client = cluster.client(0).with_header("idempotency-key", idempotency_key);
        let body = json!({"read_only": read_only}).to_string();
        let patch =
            async || client.send("PATCH", "/v1/namespaces/held/metadata", body.clone()).await;
        let described = settled(patch).await.ok().unwrap();
        assert_eq!(described["read_only"] == true, read_only);
        assert_eq!(described["approx_row_count"], 500);
        let listed = settled(async || client.get("/v1/namespaces?include=usage").await).await;
        listed.ok().unwrap()["namespaces"][0]["read_only"] == true
    };
    for (read_only, key) in [(true, "placed"), (false, "lifted"), (true, "placed again")] {
        assert_eq!(set_hold(read_only, key).await, read_only);
    }
    node.kill().await;
    revoke(&cluster, &["key"]).await;
    node.start().await.unwrap();

    assert!(set_hold(false, "lifted").await, "a duplicate has lifted the hold");
    assert!(!set_hold(false, "lifted again").await, "the hold cannot be lifted");
    held.delete_namespace(&client).await;
}

#[tokio::test]
async fn a_deleted_log_under_a_revoked_key_is_not_called_damaged_and_is_purged() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    cluster.indexer(0).terminate().await;
    let mut matter = create(&client, "matter", "key-1").await;
    // Of a large entry, a collector reads only the end.
    matter.upsert(&client, 0..5_000, 2).await;
    matter.delete_namespace(&client).await;
    cluster.node(0).terminate().await;
    revoke(&cluster, &["key-1"]).await;
    cluster.node(0).start().await.unwrap();
    assert!(
        !tool(&cluster, "verify matter").await.failed("NOT CHECKED").stdout.contains("is lost")
    );

    let path = "/v1/namespaces/matter/purge";
    settled(async || client.send("POST", path, "").await).await.ok().unwrap();
    until_true("the log is purged", async || {
        let log = cluster.objects("namespaces/matter/log/").await.unwrap();
        log.values().all(|bytes| *bytes == SEAL_BYTES)
    })
    .await;
}

#[tokio::test]
async fn a_restore_that_is_resumed_under_another_key_leaves_nothing_under_the_first() {
    let cluster = start(1).await;
    let matter = create(&cluster.client(0), "matter", "key-1").await;
    matter.until_indexed(&cluster.client(0)).await;
    tool(&cluster, "backup --to s3://freshet/kept").await.ok();
    let restore = "restore --from s3://freshet/kept matter --as back";
    let has_begun =
        async || !cluster.objects("namespaces/back/segments/").await.unwrap().is_empty();
    let all = Profile { latency: Some(Latency::between(400, 400)), ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    tokio::select! {
        ran = tool(&cluster, restore) => panic!("it ended too soon: {ran:?}"),
        () = until_true("it has uploaded a segment", has_begun) => {}
    }
    revoke(&cluster, &[]).await;
    tool(&cluster, &format!("{restore} --rekey key-1=key-2")).await.ok();
    assert_under(&cluster, "namespaces/back/segments/", "key-2", &[""]).await;
}

#[tokio::test]
async fn a_resumed_restore_names_what_an_earlier_run_finished_under_another_key() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let mut tables = [create(&client, "a", "key-1").await, create(&client, "b", "key-2").await];
    tool(&cluster, "backup --to s3://freshet/kept").await.ok();
    for table in &mut tables {
        table.delete_namespace(&client).await;
    }
    revoke(&cluster, &["typo"]).await;
    let restore = "restore --from s3://freshet/kept --rekey";
    tool(&cluster, &format!("{restore} key-2=typo")).await.failed("b: NOT RESTORED");
    let restore = format!("{restore} *=key-3");
    tool(&cluster, &restore).await.failed("a: NOT RESTORED: an earlier run");
    tables[0].delete_namespace(&client).await;
    tool(&cluster, &restore).await.ok();
}

#[tokio::test]
async fn a_restore_that_loses_to_a_rival_leaves_nothing_under_its_own_key() {
    let cluster = start(1).await;
    let matter = create(&cluster.client(0), "matter", "key-1").await;
    matter.until_indexed(&cluster.client(0)).await;
    tool(&cluster, "backup --to s3://freshet/kept").await.ok();
    let all = Profile { latency: Some(Latency::between(400, 400)), ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let restore = async |key| {
        let line = format!("restore --from s3://freshet/kept matter --as back --rekey *={key}");
        tool(&cluster, &line).await.succeeded.then_some(key)
    };
    let (first, second) = tokio::join!(restore("key-2"), restore("key-3"));
    assert_under(&cluster, "namespaces/back/segments/", first.xor(second).unwrap(), &[""]).await;
}

#[tokio::test]
async fn a_revoked_key_does_not_make_a_poll_say_that_a_finished_copy_has_failed() {
    let cluster = start(2).await;
    let client = cluster.client(0);
    create(&client, "matter", "key-1").await;
    let body = json!({"copy_from_namespace": "matter"});
    let started = client
        .send("POST", "/v2/namespaces/copy/async", body.to_string())
        .await
        .unwrap()
        .ok()
        .unwrap();
    let path = format!("/v1/namespaces/copy/operations/{}", started["token"].as_str().unwrap());
    let poll = async |node| cluster.client(node).get(&path).await.unwrap().ok().unwrap();
    until_true("the copy ends", async || poll(0).await["status"] == "finished").await;
    // This write's receipt ends up in an object that is under the key.
    let mut copy = Table::new("copy", 16);
    copy.upsert(&cluster.client(0).with_header("idempotency-key", "write"), 0..1, 2).await;
    copy.until_indexed(&client).await;
    revoke(&cluster, &["key-1"]).await;
    for node in cluster.nodes() {
        node.kill().await;
        node.start().await.unwrap();
    }
    until_true("the key is refused", async || status_of_query(&client, "copy").await == 424).await;
    until_true("the poll ends", async || poll(1).await["status"] == "finished").await;
    let ended = poll(1).await;
    assert_eq!(ended["result"]["success"]["rows_affected"], 500);
    assert_eq!(
        (&ended["token"], &ended["type"]),
        (&started["token"], &json!("copy_from_namespace"))
    );
}

#[tokio::test]
async fn a_revocation_is_noticed_though_the_store_does_not_mention_a_key() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let mut secret = create(&client, "secret", "key-1").await;
    secret.until_indexed(&client).await;
    cluster.indexer(0).terminate().await;
    secret.upsert(&client, 0..10, 2).await;
    let (quirks, revoked_keys) =
        (vec![Quirk::DeniesKeysPlainly], vec!["key-1".into(), "typo".into()]);
    cluster.set_faults(&Faults { quirks, revoked_keys, ..Faults::default() }).await.unwrap();

    let mistyped = json!({"upsert_rows": [{"id": 1}], "encryption": under("typo")});
    assert_eq!(client.write("new", &mistyped).await.unwrap().status, 424);
    until_true("it is noticed", async || status_of_query(&client, "secret").await == 424).await;
    cluster.node(0).kill().await;
    cluster.node(0).start().await.unwrap();
    settled(async || client.send("DELETE", "/v2/namespaces/secret", "").await).await.ok().unwrap();
}

/// Has the store refuse a namespace's objects with these `faults`, but not the object by which their key was tried.
async fn disable_a_version(faults: Faults) -> Cluster {
    let cluster = start(1).await;
    let client = cluster.client(0);
    create(&client, "secret", "key-1").await.until_indexed(&client).await;
    // What is stored by this call is under no key, and so stays readable.
    for path in cluster.objects("canaries/").await.unwrap().keys() {
        let path = format!("/_control/objects/{path}");
        cluster.control().send("PUT", &path, "").await.unwrap().ok().unwrap();
    }
    cluster.set_faults(&Faults { revoked_keys: vec!["key-1".into()], ..faults }).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_revocation_is_noticed_though_other_objects_are_under_another_version_of_the_key() {
    let cluster = disable_a_version(Faults::default()).await;
    let client = cluster.client(0);
    until_true("it is noticed", async || status_of_query(&client, "secret").await == 424).await;
    revoke(&cluster, &[]).await;
    until_true("it is back", async || status_of_query(&client, "secret").await == 200).await;
}

/// The same with a 503, until the lease has run out.
async fn fail_under_a_version(faults: Faults) -> Cluster {
    let cluster = disable_a_version(Faults { quirks: vec![Quirk::FailsUnderKeys], ..faults }).await;
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    cluster
}

#[tokio::test]
async fn a_disabled_version_of_a_key_is_noticed_though_the_store_answers_with_a_503() {
    let cluster = fail_under_a_version(Faults::default()).await;
    let client = cluster.client(0);
    let query = client.send("POST", "/v2/namespaces/secret/query", r#"{"top_k":1}"#).await;
    assert!(!query.is_ok_and(|reply| reply.status == 200));
    revoke(&cluster, &[]).await;
    until_true("it is back", async || status_of_query(&client, "secret").await == 200).await;
}

#[tokio::test]
async fn a_namespace_can_be_deleted_while_a_version_of_its_key_fails() {
    let cluster = fail_under_a_version(Faults::default()).await;
    let reply = cluster.client(0).send("DELETE", "/v2/namespaces/secret", "").await;
    assert!(reply.is_ok_and(|it| it.status == 200));
}

#[tokio::test]
async fn a_disabled_version_of_a_key_is_noticed_though_each_503_is_slow() {
    let latency = Some(Latency::between(1000, 1000));
    let all = Profile { key_contains: "secret/segments".into(), latency, ..Profile::default() };
    let cluster = fail_under_a_version(Faults { all, ..Faults::default() }).await;
    let query = cluster.client(0).query("secret", &json!({"top_k": 1})).await;
    assert!(!query.is_ok_and(|reply| reply.status == 200));
}

#[tokio::test]
async fn a_namespace_whose_key_the_store_refuses_with_a_503_gets_a_503_and_can_be_deleted() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    cluster.indexer(0).terminate().await;
    for name in ["kept", "doomed"] {
        create(&client, name, "key-1").await;
    }
    let (quirks, revoked_keys) = (vec![Quirk::FailsUnderKeys], vec!["key-1".into()]);
    cluster.set_faults(&Faults { quirks, revoked_keys, ..Faults::default() }).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(60)).await;
    assert_eq!(client.query("kept", &page_from(0)).await.unwrap().status, 503);
    client.send("DELETE", "/v2/namespaces/doomed", "").await.unwrap().ok().unwrap();
    revoke(&cluster, &[]).await;
    until_true("it is back", async || status_of_query(&client, "kept").await == 200).await;
    assert_eq!(status_of_query(&client, "doomed").await, 404);
}

#[tokio::test]
async fn no_value_of_a_refused_first_write_is_stored_without_its_key() {
    let cluster = start(1).await;
    let client = cluster.client(0).with_header("idempotency-key", "batch-1");
    let rows = json!([{"id": 1, "age": "confidential"}]);
    let write = json!({"schema": {"age": "int"}, "encryption": under("key"), "upsert_rows": rows});
    let refusal = client.write("cases", &write).await.unwrap().ok().unwrap_err().to_string();
    assert!(refusal.starts_with("400") && refusal.contains("confidential"), "{refusal}");
    assert_eq!(client.write("cases", &write).await.unwrap().status, 400);
    let receipts = cluster.objects("namespaces/cases/receipts/").await.unwrap();
    assert!(!receipts.is_empty());
    for path in receipts.keys() {
        let object = cluster.control().get(&format!("/_control/objects/{path}")).await.unwrap();
        assert!(
            object.status == 200 && !String::from_utf8_lossy(&object.body).contains("confidential")
        );
    }
}

#[tokio::test]
async fn a_branch_cannot_ask_to_leave_its_sources_key() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    create(&client, "cases", "key-1").await;
    let source = json!({"source_namespace": "cases", "dest_encryption": {"mode": "default"}});
    let body = json!({"branch_from_namespace": source}).to_string();
    let send =
        async || Ok(crate::access::send(&client, "POST", "/v2/namespaces/branch", &body).await);
    assert_eq!(settled(send).await.status, 400);
}

#[tokio::test]
async fn a_node_that_wakes_answers_nothing_under_a_key_that_was_revoked_meanwhile() {
    let cluster = start(1).await;
    cluster.indexer(0).terminate().await;
    let client = cluster.client(0);
    create(&client, "secret", "key-1").await;
    assert_eq!(status_of_query(&client, "secret").await, 200);
    cluster.node(0).pause();
    let all = Profile { latency: Some(Latency::between(200, 210)), ..Profile::default() };
    let revoked_keys = vec!["key-1".into()];
    let quirks = vec![Quirk::DeniesKeysPlainly];
    cluster.set_faults(&Faults { all, quirks, revoked_keys, ..Faults::default() }).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(21)).await;
    cluster.node(0).resume();
    assert_ne!(status_of_query(&client, "secret").await, 200);
}
