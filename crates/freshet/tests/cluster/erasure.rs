//! Erasing a client's namespaces with proof, and listing sizes, as an administrator would.

use freshet_local::{Faults, Profile};
use serde_json::{Value, json};

use crate::access::{Tenants, send};
use crate::fixture::{Cluster, Folder, gauge, until_true};
use crate::tool::tool;

const ROWS: &str = r#"{"upsert_rows":[{"id":1,"text":"one"},{"id":2,"text":"two"}]}"#;

async fn call(cluster: &Cluster, method: &str, path: &str, body: &str) -> Value {
    send(&cluster.client(0), method, path, body).await.ok().unwrap()
}

#[tokio::test]
async fn erasing_a_prefix_purges_its_past_too_and_lists_what_it_spared() {
    let cluster = Cluster::start(2, &["--grace=1s", "--retention=7d"]).await;
    let hold = r#"{"branch_from_namespace":"acme-a","read_only":true}"#;
    for (name, body) in
        [("acme-a", ROWS), ("acme-old", ROWS), ("acme2", ROWS), ("acme-held", hold), ("z", hold)]
    {
        call(&cluster, "POST", &format!("/v2/namespaces/{name}"), body).await;
    }
    call(&cluster, "DELETE", "/v2/namespaces/acme-old", "").await;
    let status = call(&cluster, "GET", "/v1/namespaces/acme-old/purge", "").await;
    assert!(status["deleted_at"].is_string() && status["purged_at"].is_null(), "{status}");

    let spared = "spared acme-held: it is under a legal hold\n\
                  spared z: it is a legal hold of acme-a, outside the prefix\n";
    let planned = tool(&cluster, "erase --prefix acme- --dry-run").await.ok().stdout;
    assert_eq!(planned, format!("would erase acme-a\nwould erase acme-old\n{spared}"));
    tool(&cluster, "erase --prefix acne-").await.failed("has ever had the prefix");
    tool(&cluster, "erase --prefix=").await.failed("a value is required");
    let report = tool(&cluster, "erase --prefix acme- --wait").await.ok().stdout;
    assert!(report.ends_with(spared), "{report}");
    for name in ["acme-a", "acme-old"] {
        let left = cluster.objects(&format!("namespaces/{name}/")).await.unwrap();
        assert!(left.iter().all(|(key, bytes)| *bytes == 128 || key.contains("/receipts/")));
        let status = call(&cluster, "GET", &format!("/v1/namespaces/{name}/purge"), "").await;
        let [deleted, purged] = ["deleted_at", "purged_at"].map(|it| status[it].as_str().unwrap());
        assert!(report.contains(&format!("erased {name}: deleted {deleted}, purged {purged}")));
    }
    tool(&cluster, "import acme-a missing.ndjson --replace").await.failed("missing.ndjson");
    assert!(
        call(&cluster, "GET", "/v1/namespaces/acme-a/purge", "").await["purged_at"].is_string()
    );
    let again = tool(&cluster, "erase --prefix acme-").await.ok().stdout;
    assert!(again.len() == report.len() && again.lines().all(|it| report.contains(it)), "{again}");
    for name in ["acme2", "acme-held", "z"] {
        let path = format!("/v2/namespaces/{name}/query");
        assert_eq!(call(&cluster, "POST", &path, r#"{"top_k":5}"#).await["rows"][1]["id"], 2);
    }

    // The proof is of one deletion, and not of the name.
    call(&cluster, "POST", "/v2/namespaces/acme-a", ROWS).await;
    assert!(call(&cluster, "GET", "/v1/namespaces/acme-a/purge", "").await["deleted_at"].is_null());
    call(&cluster, "DELETE", "/v2/namespaces/acme-a", "").await;
    assert!(call(&cluster, "GET", "/v1/namespaces/acme-a/purge", "").await["purged_at"].is_null());
}

#[tokio::test]
async fn only_an_admin_key_can_erase_or_see_deleted_names() {
    let tenants = Tenants::start().await;
    let key = tenants.mint("acme --access write --prefix a-").await;
    tenants.create(&["a-1", "b-1"]).await;
    let erase = format!("erase --prefix a- --api-key {key}");
    tool(&tenants.cluster, &erase).await.failed("takes an admin key");
    let client = tenants.client(0, &key);
    assert_eq!(send(&client, "GET", "/admin/backups", "").await.status, 403);
    assert_eq!(send(&client, "GET", "/v1/namespaces?include=size", "").await.status, 400);
    let listed = send(&client, "GET", "/v1/namespaces?include=usage", "").await.ok().unwrap();
    assert_eq!(listed["namespaces"].as_array().unwrap().len(), 1, "{listed}");
}

#[tokio::test]
async fn the_list_call_gives_the_sizes_of_open_and_idle_namespaces_and_opens_none() {
    let cluster = Cluster::start(2, &["--idle-release=1s"]).await;
    for body in [ROWS, ROWS, r#"{"deletes":[2]}"#] {
        call(&cluster, "POST", "/v2/namespaces/a", body).await;
    }
    let metadata =
        call(&cluster, "PATCH", "/v1/namespaces/a/metadata", r#"{"read_only":true}"#).await;
    let check = async || {
        for client in cluster.clients() {
            let page = send(&client, "GET", "/v1/namespaces?include=usage", "").await.ok().unwrap();
            for field in ["approx_row_count", "approx_logical_bytes", "updated_at", "read_only"] {
                assert_eq!(page["namespaces"][0][field], metadata[field], "{field}");
            }
            assert_ne!(page["namespaces"][0]["stored_bytes"], json!(0));
        }
    };
    check().await;
    for client in cluster.clients() {
        let is_closed = async || gauge(&client, "freshet_open_namespaces").await == Some(0.0);
        until_true("it is released", is_closed).await;
    }
    until_true("a listing leaves the head as it was", async || {
        let before = cluster.objects("heads/").await.unwrap();
        check().await;
        let status = call(&cluster, "GET", "/admin/status", "").await;
        status["namespaces"] == json!([]) && before == cluster.objects("heads/").await.unwrap()
    })
    .await;
}

#[tokio::test]
async fn erasing_names_a_deleted_branch_until_that_is_purged() {
    let cluster = Cluster::start(1, &["--grace=1s", "--retention=7d"]).await;
    call(&cluster, "POST", "/v2/namespaces/acme-a", ROWS).await;
    call(&cluster, "POST", "/v2/namespaces/trial", r#"{"branch_from_namespace":"acme-a"}"#).await;
    call(&cluster, "DELETE", "/v2/namespaces/trial", "").await;
    let plan = async || tool(&cluster, "erase --prefix acme- --dry-run").await.ok().stdout;
    let spared = "spared trial: it is a deleted but unpurged branch of acme-a, outside the prefix";
    assert_eq!(plan().await, format!("would erase acme-a\n{spared}\n"));
    call(&cluster, "POST", "/v1/namespaces/trial/purge", "").await;
    assert_eq!(plan().await, "would erase acme-a\n");
}

#[tokio::test]
async fn a_retention_or_a_time_to_purge_needs_a_unit() {
    let cluster = Cluster::start(1, &[]).await;
    for command in ["node", "dev"] {
        for flag in ["--retention", "--purge-within"] {
            tool(&cluster, &format!("{command} {flag} 30 --help")).await.failed("needs a unit");
        }
    }
}

/// Erases `acme-a`, and lets `refill` store rows under `folder` until it is stuck at the `failing` keys and is killed.
async fn erase_again_after(folder: &str, failing: &str, refill: impl AsyncFnOnce(&Cluster)) {
    let cluster = Cluster::start(1, &["--grace=1s"]).await;
    call(&cluster, "POST", "/v2/namespaces/acme-a", ROWS).await;
    tool(&cluster, "backup --to s3://backups/b").await.ok();
    tool(&cluster, "erase --prefix acme-").await.ok();
    let has_rows = async || {
        let left = cluster.objects(&format!("namespaces/acme-a/{folder}/")).await.unwrap();
        left.iter().any(|(_, bytes)| *bytes != 128)
    };
    assert!(!has_rows().await);
    let all =
        Profile { key_contains: failing.into(), unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    tokio::select! {
        () = refill(&cluster) => panic!("it was not cut short"),
        () = until_true("rows are stored", has_rows) => cluster.node(0).kill().await,
    }
    cluster.set_faults(&Faults::default()).await.unwrap();
    cluster.node(0).start().await.unwrap();
    tool(&cluster, "erase --prefix acme-").await.ok();
    assert!(!has_rows().await);
}

#[tokio::test]
async fn erasing_reaches_a_first_write_that_was_cut_short_after_a_purge() {
    let write = async |it: &Cluster| _ = call(it, "POST", "/v2/namespaces/acme-a", ROWS).await;
    erase_again_after("log", "heads/acme-a", write).await;
}

#[tokio::test]
async fn erasing_reaches_a_restore_that_was_cut_short_after_a_purge() {
    let restore =
        async |it: &Cluster| _ = tool(it, "restore --from s3://backups/b acme-a").await.ok();
    erase_again_after("segments", "live/a/acme-a", restore).await;
}

#[tokio::test]
async fn erasing_a_tenant_spares_another_whose_prefix_lies_within_its_own() {
    let tenants = Tenants::start().await;
    tokio::join!(tenants.note_acme(), tenants.note_labs(""));
    tenants.mint_earlier("labs --access write --prefix acme-labs-").await;
    tenants.mint_earlier("acme --access write --prefix acme-").await;
    let cluster = &tenants.cluster;
    tenants.create(&["acme-1", "acme-labs-1"]).await;
    let report = tool(cluster, "erase --prefix acme- --dry-run").await.ok().stdout;
    assert!(report.starts_with("would erase acme-1\nspared acme-labs-1: "), "{report}");
    for prefix in ["acme-labs-", "acme"] {
        let ran = tool(cluster, &format!("erase --prefix {prefix} --dry-run")).await.ok();
        assert!(ran.stdout.contains("would erase acme-labs-1"), "{ran:?}");
    }
    let folder = Folder::new();
    let archive = folder.0.path().display();
    tool(cluster, &format!("backup --to {archive}")).await.ok();
    let ran = tool(cluster, &format!("backups erase --in {archive} --prefix acme-")).await.ok();
    assert!(ran.stdout.contains("acme-1: erased\nErased 1 "), "{ran:?}");
}

#[tokio::test]
async fn erasing_waits_for_no_lifted_hold_that_it_has_yet_to_purge() {
    let cluster = Cluster::start(1, &["--grace=1s", "--retention=7d", "--purge-within=40s"]).await;
    let (client, mut table) = (cluster.client(0), crate::table::Table::new("acme-a", 8));
    table.upsert(&client, 0..50, 1).await;
    table.until_indexed(&client).await;
    let key_contains = "acme-b/segments/".into();
    let all = Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let hold = r#"{"branch_from_namespace":"acme-a","read_only":true}"#;
    call(&cluster, "POST", "/v2/namespaces/acme-b", hold).await;
    call(&cluster, "PATCH", "/v1/namespaces/acme-b/metadata", r#"{"read_only":false}"#).await;
    // The hold's own purge waits for its copying to end.
    let heal = async {
        until_true("the hold is deleted", async || {
            client.metadata("acme-b").await.unwrap().status == 404
        })
        .await;
        cluster.set_faults(&Faults::default()).await.unwrap();
    };
    let ran = tokio::join!(tool(&cluster, "erase --prefix acme- --jobs 1 --wait 60"), heal).0.ok();
    assert_eq!(ran.stdout.matches("erased acme-").count(), 2, "{ran:?}");
}

#[tokio::test]
async fn an_erasure_spares_what_two_tenants_share_and_fails_until_that_is_erased_too() {
    let tenants = Tenants::start().await;
    tokio::join!(tenants.note_acme(), tenants.note_labs(".shared"));
    tenants.mint_earlier("acme --access write --prefix acme-").await;
    tenants.mint("labs --access write --prefix acme-labs- --allow-overlap").await;
    let (cluster, folder) = (&tenants.cluster, Folder::new());
    tenants.create(&["acme-1", "acme-labs-1"]).await;
    let archive = folder.0.path().display();
    tool(cluster, &format!("backup --to {archive}")).await.ok();
    for erase in [&format!("backups erase --in {archive}"), "erase"] {
        tool(cluster, &format!("{erase} --prefix acme-")).await.failed("--prefix acme-labs-");
        assert_eq!(
            cluster.client(0).query("acme-labs-1", &json!({"top_k": 1})).await.unwrap().status,
            200
        );
        let ran = tool(cluster, &format!("{erase} --prefix acme-labs-")).await.ok();
        assert!(ran.stdout.contains("acme-labs-1"), "{ran:?}");
    }
    tool(cluster, "erase --prefix acme-").await.ok();
}
