//! What a proxy says in the store's place is never taken for the store's answer.

use freshet_bucket::{CloudStore, Precondition, Store, StoreError, Tag};
use freshet_local::ExternalBucket;
use serde_json::json;

use crate::fixture::{Cluster, until_true};
use crate::proxy::{Forgery, Proxy};
use crate::server::{Server, store};
use crate::table::Table;

const NO_ROUTE: Forgery = Forgery { status: 404, headers: "", body: "404 page not found" };
const MAINTENANCE_PAGE: Forgery = Forgery {
    status: 200,
    headers: "content-type: text/html\r\netag: \"5f3a-1c\"\r\n",
    body: "<html><body>Back soon</body></html>",
};

/// What a web server answers for an empty file, which has the very form of a saved PUT.
const EMPTY_FILE: Forgery = Forgery { status: 200, headers: "etag: \"5f3c1a2b-0\"\r\n", body: "" };

/// The first line of every read of an object has this, and that of no listing.
const OBJECT_READS: &str = "GET /freshet/live/";

async fn behind_proxy(server: &Server) -> (Proxy, ExternalBucket) {
    let direct = server.at("s3://freshet/live");
    let proxy = Proxy::start(&direct.endpoint).await;
    let endpoint = proxy.url.clone();
    (proxy, ExternalBucket { endpoint, ..direct })
}

#[tokio::test]
async fn no_forged_reply_settles_any_request() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let store = store(&bucket);
    meet_every_forgery(&proxy, &*store).await;
    proxy.heal();
    assert!(store.get("key", None).await.unwrap().is_none());

    for location in ["az://freshet/live", "gs://freshet/live"] {
        let (location, secret_key) = (location.into(), "YmFzZTY0".into());
        let bucket = ExternalBucket { location, secret_key, ..bucket.clone() };
        // Deletions go in batches, as they do to the real services.
        let mut settings = bucket.variables();
        settings.retain(|(name, _)| *name != "GOOGLE_DISABLE_BULK_DELETE");
        let store = CloudStore::with_settings(&bucket.location, settings).unwrap();
        meet_every_forgery(&proxy, &*store).await;
    }
}

async fn meet_every_forgery(proxy: &Proxy, store: &dyn Store) {
    let bare = |status, body| Forgery { status, headers: "", body };
    let weakly_tagged = Forgery { status: 200, headers: "etag: W/\"0-2jmj\"\r\n", body: "" };
    let json_headers = "content-type: application/json\r\netag: \"1\"\r\n";
    let forgeries = [
        NO_ROUTE,
        MAINTENANCE_PAGE,
        weakly_tagged,
        Forgery { status: 200, headers: json_headers, body: r#"{"status":"ok"}"# },
        Forgery {
            status: 200,
            headers: "content-type: text/plain\r\netag: \"1\"\r\n",
            body: "Down",
        },
        Forgery { status: 204, headers: "etag: \"1\"\r\n", body: "" },
        bare(200, ""),
        bare(200, "<html></html>"),
        bare(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"),
        bare(201, ""),
        Forgery { status: 201, ..MAINTENANCE_PAGE },
        bare(204, ""),
        bare(304, ""),
        bare(404, ""),
        bare(404, "<Error><Code>NoSuchBucket</Code></Error>"),
        bare(404, "<html><Code>NoSuchKey</Code></html>"),
        bare(409, "conflict"),
        bare(412, "<html>Precondition Failed</html>"),
    ];
    for forgery in forgeries {
        proxy.forge("", forgery);
        let put = async |when| store.put("key", "body".into(), when).await.map(drop);
        let outcomes = [
            ("get", store.get("key", None).await.map(drop)),
            ("ranged get", store.get("key", Some(0..4)).await.map(drop)),
            ("put", put(Precondition::None).await),
            ("create", put(Precondition::Absent).await),
            ("swap", put(Precondition::Matches(Tag("\"1\"".into()))).await),
            ("upload", store.put_large("key", "body".into(), &Default::default()).await),
            ("delete", store.delete(&["key".into()]).await),
            ("list", store.list("", None, 10).await.map(drop)),
        ];
        for (call, outcome) in outcomes {
            let is_unknown = matches!(outcome, Err(StoreError::Failed(_)));
            assert!(is_unknown, "{call} on {} took {forgery:?} for {outcome:?}", store.location());
        }
    }
    // Google's tag is its generation.
    let headers = "etag: \"5f3c1a2b-0\"\r\nx-goog-generation: 1\r\n";
    proxy.forge("", Forgery { headers, ..EMPTY_FILE });
    assert!(store.get("key", None).await.is_err(), "{}", store.location());
    assert!(store.list("key", None, 1).await.is_err(), "{}", store.location());
    assert!(store.put("key", "".into(), Precondition::None).await.is_err(), "{}", store.location());
}

/// Sends a delete while the proxy answers requests that contain `text`, and checks that if it is
/// acknowledged, it is kept.
async fn delete_during(text: &'static str, forgery: Forgery, is_open: bool) {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let cluster = Cluster::start_on(Some(bucket), 1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("orders", 4));
    table.upsert(&client, 0..10, 1).await;
    if !is_open {
        cluster.restart_nodes(|_| ()).await;
    }

    proxy.forge(text, forgery);
    let heal = async {
        // A second forgery shows that the first was not believed.
        until_true("the node has tried again", async || proxy.forged() >= 2).await;
        proxy.heal();
        std::future::pending().await
    };
    let deletion = json!({"deletes": [1]});
    tokio::select! {
        _ = table.write(&client, &deletion) => proxy.heal(),
        () = heal => {}
    }
    assert!(proxy.forged() > 0);
    table.rows.remove(&1);
    cluster.restart_nodes(|_| ()).await;
    table.check(&cluster.client(0)).await;
}

#[tokio::test]
async fn a_gateways_404_is_not_a_missing_namespace() {
    delete_during("/heads/", NO_ROUTE, false).await;
}

#[tokio::test]
async fn a_maintenance_page_is_not_a_saved_write() {
    delete_during("/log/", MAINTENANCE_PAGE, true).await;
}

#[tokio::test]
async fn a_bare_200_with_a_tag_is_not_a_saved_write() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let store = store(&bucket);
    let tag = store.put("saved", "body".into(), Precondition::None).await.unwrap();
    proxy.forge("PUT ", EMPTY_FILE);
    for (key, body) in [("absent", "body"), ("saved", "bod"), ("saved", "body2"), ("saved", "ydob")]
    {
        let outcome = store.put(key, body.into(), Precondition::None).await;
        assert!(matches!(outcome, Err(StoreError::Failed(_))), "{key} {body}: {outcome:?}");
    }
    // So a store whose tags are no digests can still be used.
    assert_eq!(store.put("saved", "body".into(), Precondition::None).await.unwrap(), tag);
    delete_during("/log/", EMPTY_FILE, true).await;
}

#[tokio::test]
async fn a_head_is_read_whatever_type_a_restore_has_given_it() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let headers = "content-type: application/json\r\netag: \"1\"\r\n";
    let body = "FRHD\x04\0 and the rest";
    proxy.forge("", Forgery { status: 200, headers, body });
    assert_eq!(store(&bucket).get("heads/cases.json", None).await.unwrap().unwrap().body, body);
    proxy.forge("", Forgery { status: 200, headers, body: "FRIDAY: back soon" });
    assert!(store(&bucket).get("heads/cases.json", None).await.is_err());
}

#[tokio::test]
async fn a_blank_page_passes_for_a_damaged_object_only_where_a_restore_could_have_typed_one() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    // The tag is the MD5 of nothing.
    let headers = "content-type: text/html\r\netag: \"d41d8cd98f00b204e9800998ecf8427e\"\r\n";
    let store = store(&bucket);
    let keys = ["namespaces/cases.html/log/0000000001/000000000000", "heads/cases", "roster"];
    for key in keys.into_iter().chain(["floors/cases.html"]) {
        store.put(key, "".into(), Precondition::None).await.unwrap();
    }
    proxy.forge(OBJECT_READS, Forgery { status: 200, headers, body: "" });
    assert_eq!(store.get("floors/cases.html", None).await.unwrap().unwrap().body, "");
    for key in keys {
        assert!(store.get(key, None).await.is_err(), "{key}");
    }
}

#[tokio::test]
async fn a_blank_page_without_a_type_does_not_pass_for_a_damaged_object() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    proxy.forge("", EMPTY_FILE);
    let slot = store(&bucket).get("namespaces/cases/log/0000000001/000000000000", None).await;
    assert!(slot.is_err(), "{slot:?}");
}

#[tokio::test]
async fn an_empty_reply_counts_only_if_the_store_confirms_it() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let store = store(&bucket);
    for (key, body) in [("emptied", ""), ("whole", "body"), ("whole-2", ""), ("absent-2", "")] {
        store.put(key, body.into(), Precondition::None).await.unwrap();
    }
    proxy.forge(OBJECT_READS, EMPTY_FILE);
    assert_eq!(store.get("emptied", None).await.unwrap().unwrap().body, "");
    for (key, range) in [("whole", None), ("whole", Some(0..4)), ("absent", None)] {
        assert!(store.get(key, range).await.is_err(), "{key}");
    }
}

#[tokio::test]
async fn blank_pages_in_place_of_a_log_are_not_damage() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let cluster = Cluster::start_on(Some(bucket), 1, &[]).await;
    let mut table = Table::new("orders", 4);
    table.upsert(&cluster.client(0), 0..10, 1).await;
    proxy.forge("GET /freshet/live/namespaces/orders/log/", EMPTY_FILE);
    cluster.restart_nodes(|_| ()).await;
    let (client, query) = (cluster.client(0), json!({"rank_by": ["id", "asc"], "top_k": 10}));
    let is_served = async || {
        let reply = client.send("POST", "/v2/namespaces/orders/query", query.to_string()).await;
        let status = reply.map(|reply| reply.status).ok();
        assert_ne!(status, Some(500), "the namespace was taken for damaged");
        status == Some(200)
    };
    assert!(!is_served().await && proxy.forged() > 0);
    proxy.heal();
    until_true("the namespace is served", is_served).await;
    table.check(&client).await;
}

/// A mirror is read by a range, and no such page passes for that.
#[tokio::test]
async fn pages_with_a_body_in_place_of_a_log_are_not_damage() {
    answer_with_pages("GET /freshet/live/namespaces/orders/log/").await;
}

#[tokio::test]
async fn pages_with_a_body_in_place_of_a_head_are_not_damage() {
    answer_with_pages("GET /freshet/live/heads/orders").await;
}

async fn answer_with_pages(requests: &'static str) {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let cluster = Cluster::start_on(Some(bucket), 1, &[]).await;
    Table::new("orders", 4).upsert(&cluster.client(0), 0..10, 1).await;
    // The tag is the MD5 of the body.
    let headers =
        "content-type: application/octet-stream\r\netag: \"e0aa021e21dddbd6d8cecec71e9cf564\"\r\n";
    let page = Forgery { status: 200, headers, body: "OK" };
    proxy.forge(requests, page);
    cluster.restart_nodes(|_| ()).await;
    let (client, query) = (cluster.client(0), json!({"rank_by": ["id", "asc"], "top_k": 10}));
    let is_served = async || {
        let reply = client.send("POST", "/v2/namespaces/orders/query", query.to_string()).await;
        let status = reply.map(|reply| reply.status).ok();
        assert_ne!(status, Some(500), "the namespace was taken for damaged");
        status == Some(200)
    };
    until_true("a page is taken in", async || !is_served().await && proxy.forged() > 0).await;
    proxy.heal();
    until_true("the namespace is served", is_served).await;
}

/// The note is all that leads a sweep to the parts, which may hold rows that are to be purged.
#[tokio::test]
async fn the_note_of_an_upload_stays_if_its_abort_gets_a_forged_reply() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let store = store(&bucket);
    proxy.forge("uploadId=", NO_ROUTE);
    assert!(store.put_large("key", "body".into(), &Default::default()).await.is_err());
    let notes =
        Vec::from_iter(store.list("", None, 10).await.unwrap().into_iter().map(|it| it.key));
    assert_eq!(notes.len(), 1);
    for forgery in [MAINTENANCE_PAGE, EMPTY_FILE, NO_ROUTE] {
        proxy.forge("uploadId=", forgery);
        assert!(store.delete(&notes).await.is_err(), "{forgery:?}");
    }
    proxy.heal();
    assert_eq!(store.list("", None, 10).await.unwrap().len(), 1);
    store.delete(&notes).await.unwrap();
    assert_eq!(store.list("", None, 10).await.unwrap(), []);
}

#[tokio::test]
async fn an_upload_fails_if_the_replies_to_its_parts_or_to_their_joining_are_forged() {
    let server = Server::start().await;
    let (proxy, bucket) = behind_proxy(&server).await;
    let store = store(&bucket);
    let body = "<CompleteMultipartUploadResult><ETag>\"1\"</ETag></CompleteMultipartUploadResult>";
    for (text, forgery) in
        [("partNumber=", EMPTY_FILE), ("uploadId=", Forgery { body, ..EMPTY_FILE })]
    {
        proxy.forge(text, forgery);
        assert!(store.put_large("key", "body".into(), &Default::default()).await.is_err());
        assert!(store.get("key", None).await.unwrap().is_none());
    }
}
