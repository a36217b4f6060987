//! A tenant is an id: it has names of its own, in every call and tool, and never sees that id.

use freshet_local::Client;
use serde_json::{Value, json};

use crate::access::{ENDPOINTS, Tenants, send};
use crate::fixture::{Folder, settled, until};
use crate::key_lifecycle::{ids, run};
use crate::tool::tool;

/// A tenant, whose replies are checked for its id.
struct Tenant {
    id: String,
    key: String,
    client: Client,
}

impl Tenant {
    async fn add(tenants: &Tenants, flags: &str) -> Self {
        let key = tenants.mint_as_given(&format!("{flags} --access write")).await;
        let listing = run(&tenants.file(), "keys list").unwrap();
        let id = listing.lines().last().unwrap().split_whitespace().nth(2).unwrap().to_owned();
        assert_eq!(id.len(), 20, "{listing}");
        Self { id, client: tenants.client(0, &key), key }
    }

    fn at(&self, tenants: &Tenants, node: usize) -> Self {
        Self { id: self.id.clone(), key: self.key.clone(), client: tenants.client(node, &self.key) }
    }

    async fn call(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        let reply = send(&self.client, method, path, body).await;
        let all = format!("{:?} {}", reply.headers, String::from_utf8_lossy(&reply.body));
        assert!(!all.contains(&self.id), "{method} {path}: {all}");
        (reply.status, serde_json::from_slice(&reply.body).unwrap())
    }

    async fn ok(&self, method: &str, path: &str, body: &str) -> Value {
        let (status, reply) = self.call(method, path, body).await;
        assert_eq!(status, 200, "{method} {path}: {reply}");
        reply
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        self.ok("POST", &format!("/v2/namespaces/{path}"), &body.to_string()).await
    }

    async fn put(&self, name: &str, row: u64) {
        let rows = json!([{"id": row, "vector": [1, 2]}]);
        self.post(name, json!({"upsert_rows": rows, "distance_metric": "cosine_distance"})).await;
    }
}

/// The ids of a namespace's rows, or the status of the refusal.
async fn rows(client: &Client, name: &str) -> Result<Vec<u64>, u16> {
    let reply = settled(async || client.query(name, &json!({"top_k": 9})).await).await;
    let found = reply.ok().map_err(|_| reply.status)?;
    Ok(found["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect())
}

#[tokio::test]
async fn a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all() {
    let tenants = Tenants::start().await;
    let file = &tenants.file();
    let first = Tenant::add(&tenants, "smith --prefix smith.").await;
    first.put("smith.matter", 1).await;
    run(file, &format!("keys revoke {}", ids(&run(file, "keys list").unwrap())[0])).unwrap();
    let refusal = run(file, "key smith --access write --prefix smith.").unwrap_err();
    assert!(refusal.contains("--tenant smith") && refusal.contains("--new-tenant"), "{refusal}");
    let heir = Tenant::add(&tenants, "heir --tenant smith").await;
    let second = Tenant::add(&tenants, "smith --prefix smith. --new-tenant").await;
    assert_eq!(rows(&heir.client, "smith.matter").await, Ok(vec![1]));
    assert_eq!(rows(&second.client, "smith.matter").await, Err(404));
    assert_eq!(rows(&second.client, "other").await, Err(403));

    std::fs::write(file, "").unwrap();
    let third = Tenant::add(&tenants, "smith --prefix smith.").await;
    third.put("smith.matter", 3).await;
    let back = Tenant::add(&tenants, &format!("back --tenant {}", first.id)).await;
    assert_eq!(rows(&third.client, "smith.matter").await, Ok(vec![3]));
    assert_eq!(rows(&back.client, "smith.matter").await, Ok(vec![1]));
    assert!(tenants.cluster.objects("prefixes/").await.unwrap().is_empty());
}

#[tokio::test]
async fn every_call_has_the_tenants_own_names_and_none_shows_its_id() {
    let tenants = Tenants::start().await;
    let (acme, rival) = (Tenant::add(&tenants, "acme").await, Tenant::add(&tenants, "rival").await);
    tenants.create(&["a", "shared"]).await;
    rival.put("a", 9).await;
    rival.put("rivals", 9).await;
    acme.put("a", 7).await;
    // One of the two nodes forwards each request.
    for node in 0..2 {
        let (acme, longest) = (acme.at(&tenants, node), format!("{node}{}", "N".repeat(127)));
        for (method, path, body, _) in ENDPOINTS {
            acme.ok(method, &path.replace("{}", &longest), body).await;
        }
        acme.ok("POST", &format!("/v1/namespaces/{longest}/undelete"), "{}").await;
        assert_eq!(rows(&acme.client, &longest).await, Ok(vec![1]));
        acme.ok("DELETE", &format!("/v2/namespaces/{longest}"), "").await;
        assert_eq!(rows(&acme.client, &format!("{longest}N")).await, Err(400));

        let [copy, hold, late] = ["copy", "hold", "late"].map(|it| format!("{it}-{node}"));
        acme.post(&copy, json!({"copy_from_namespace": "a"})).await;
        acme.post(&hold, json!({"branch_from_namespace": "a", "read_only": true})).await;
        let start = acme.post(&format!("{late}/async"), json!({"source_namespace": "a"})).await;
        let poll = format!("/v1/namespaces/{late}/operations/{}", start["token"].as_str().unwrap());
        until("the copy ends", async || acme.ok("GET", &poll, "").await.get("result").cloned())
            .await;
        for name in [&copy, &hold, &late] {
            assert_eq!(rows(&acme.client, name).await, Ok(vec![7]), "{name}");
        }
        let metadata = acme.ok("GET", &format!("/v1/namespaces/{hold}/metadata"), "").await;
        assert_eq!(metadata["branching"]["parent"], "a");

        let rivals = format!("@{}.a", rival.id);
        for (source, status) in [("shared", 404), ("rivals", 404), (&*rivals, 403)] {
            let copy = json!({"copy_from_namespace": source}).to_string();
            let across = json!({"namespaces": [source], "top_k": 1}).to_string();
            let query = format!("/v2/namespaces/{source}/query");
            for (path, body) in
                [("/v2/namespaces/x", &*copy), ("/v2/query", &across), (&query, r#"{"top_k":1}"#)]
            {
                let (got, reply) = acme.call("POST", path, body).await;
                assert_eq!(got, status, "{path} {body} {reply}");
                assert!(
                    status == 403
                        || reply["error"].as_str().unwrap().contains(&format!("'{source}'"))
                );
            }
        }
    }
    let page = acme.ok("GET", "/v1/namespaces?page_size=2", "").await;
    assert_eq!(
        page,
        json!({"namespaces": [{"id": "a"}, {"id": "copy-0"}], "next_cursor": "copy-0"})
    );
    let page = acme.ok("GET", "/v1/namespaces?prefix=hold&cursor=hold-0&include=usage", "").await;
    let [hold] = &page["namespaces"].as_array().unwrap()[..] else { panic!("{page}") };
    assert_eq!((&hold["id"], &hold["branching"]["parent"]), (&json!("hold-1"), &json!("a")));
    assert_eq!(acme.ok("GET", "/v1/namespaces?prefix=@", "").await["namespaces"], json!([]));

    let (mut query, mut found) =
        (json!({"prefix": "", "rank_by": ["vector", "ANN", [1, 2]], "top_k": 2}), Vec::new());
    while let reply = acme.ok("POST", "/v2/query", &query.to_string()).await
        && let rows @ [.., last] = &reply["rows"].as_array().unwrap()[..]
    {
        found.extend(rows.iter().map(|row| row["$namespace"].clone()));
        query["after"] = last.clone();
        assert!(found.len() <= 5, "{found:?}");
    }
    assert_eq!(found, ["a", "copy-0", "copy-1", "late-0", "late-1"]);
}

#[tokio::test]
async fn an_sdks_change_is_fetched_at_an_address_in_the_tenants_own_names() {
    let tenants = Tenants::start().await;
    let (acme, rival) = (Tenant::add(&tenants, "acme").await, Tenant::add(&tenants, "rival").await);
    acme.put("a", 1).await;
    let sdk = (acme.client.clone())
        .with_header("prefer", "respond-async")
        .with_header("x-stainless-lang", "python")
        .with_header("x-stainless-retry-count", "0");
    let deferred = sdk.delete("a").await.unwrap();
    let address = deferred.headers["location"].to_str().unwrap().strip_prefix("../..").unwrap();
    assert!(address.starts_with("/v1/namespaces/a/operations/"), "{address}");
    assert_ne!(rival.call("GET", address, "").await.0, 200);
    acme.at(&tenants, 1).ok("GET", address, "").await;
    assert_eq!(rows(&acme.client, "a").await, Err(404));
}

#[tokio::test]
async fn a_key_to_all_tenants_picks_one_by_a_full_name_or_a_header_and_no_other_key_can() {
    let tenants = Tenants::start().await;
    let acme = Tenant::add(&tenants, "acme --max-namespaces 1").await;
    let rival = Tenant::add(&tenants, "rival").await;
    let desk = tenants.client(1, &tenants.mint("desk --access read --all-namespaces").await);
    let plain = tenants.client(1, &tenants.mint("app --access read --prefix a").await);
    tenants.create(&["a"]).await;
    rival.put("b", 9).await;
    acme.put("a", 7).await;
    assert_eq!(acme.call("POST", "/v2/namespaces/b", r#"{"upsert_rows":[{"id":1}]}"#).await.0, 403);

    let (full, picking) = (format!("@{}.a", acme.id), |it: &Client| {
        it.clone().with_header("freshet-tenant", &acme.id)
    });
    assert_eq!(rows(&desk, "a").await, Ok(vec![1]));
    assert_eq!(rows(&desk, &full).await, Ok(vec![7]));
    assert_eq!(rows(&picking(&desk), "a").await, Ok(vec![7]));
    let list = async |client| {
        send(client, "GET", "/v1/namespaces", "").await.ok().unwrap()["namespaces"].take()
    };
    let (picked, all) = (picking(&desk), list(&desk).await);
    assert!(all.as_array().unwrap().len() == 3 && all.to_string().contains(&full), "{all}");
    assert_eq!(list(&picked).await, json!([{"id": "a"}]));
    for other in [&plain, &rival.client] {
        assert_eq!(
            [rows(other, &full).await, rows(&picking(other), "a").await],
            [Err(403), Err(403)]
        );
    }
    assert_eq!(rows(&desk.clone().with_header("freshet-tenant", "acme"), "a").await, Err(400));
    let twice = desk.clone().with_header("freshet-tenant", &acme.id);
    assert_eq!(rows(&twice.with_header("freshet-tenant", &acme.id), "a").await, Err(400));
}

#[tokio::test]
async fn backups_exports_and_erasure_keep_tenants_of_one_name_apart() {
    let ((old, new), folder) = (futures::join!(Tenants::start(), Tenants::start()), Folder::new());
    let (path, longest) = (folder.0.path().display(), "Aa".repeat(64));
    let first = Tenant::add(&old, "smith").await;
    first.put(&longest, 1).await;
    let entry = std::fs::read_to_string(old.file()).unwrap();
    std::fs::write(old.file(), "").unwrap();
    let second = Tenant::add(&old, "smith").await;
    second.put(&longest, 2).await;
    std::fs::write(new.file(), std::fs::read_to_string(old.file()).unwrap() + &entry).unwrap();
    new.until_status(&first.key, 404).await;
    let both = async || {
        [
            rows(&first.at(&new, 0).client, &longest).await,
            rows(&second.at(&new, 1).client, &longest).await,
        ]
    };

    tool(&old.cluster, &format!("export --prefix= --to {path}/export")).await.ok();
    tool(&old.cluster, &format!("backup --to {path}/backup")).await.ok();
    tool(&old.cluster, &format!("verify --backup {path}/backup")).await.ok();
    tool(&new.cluster, &format!("restore --from {path}/backup")).await.ok();
    assert_eq!(both().await, [Ok(vec![1]), Ok(vec![2])]);
    let report = tool(&new.cluster, "verify").await.ok().stdout;
    assert!(report.contains(&first.id) && report.contains(&second.id), "{report}");

    let renaming = format!("restore --from {path}/backup @{}.{longest} --as again", second.id);
    tool(&new.cluster, &renaming).await.ok();
    assert_eq!(rows(&second.at(&new, 0).client, "again").await, Ok(vec![2]));

    for erase in ["erase".into(), format!("backups erase --in {path}/backup")] {
        let refused = tool(&new.cluster, &format!("{erase} --prefix @{}", &first.id[..1])).await;
        assert!(refused.stderr.contains("the whole of a tenant's id"), "{}", refused.stderr);
    }
    tool(&new.cluster, &format!("erase --prefix @{}.", first.id)).await.ok();
    assert_eq!(both().await, [Err(404), Ok(vec![2])]);
    let erase = format!("backups erase --in {path}/backup --prefix @{}.", first.id);
    assert!(tool(&old.cluster, &erase).await.ok().stdout.contains("Erased 1 "));
    tool(&new.cluster, &format!("import --into-existing --all {path}/export")).await.ok();
    assert_eq!(both().await, [Ok(vec![1]), Ok(vec![2])]);

    futures::future::join_all(old.cluster.nodes().iter().map(|node| node.terminate())).await;
    let usage = tool(&old.cluster, "usage").await.ok().stdout;
    for id in [&first.id, &second.id] {
        assert!(usage.contains(&format!("smith  {id}")), "{usage}");
    }
}

#[tokio::test]
async fn the_audit_log_has_the_tenant_and_full_names_also_of_a_refusal() {
    let tenants = Tenants::start().await;
    let acme = Tenant::add(&tenants, "acme --prefix a").await;
    acme.put("a", 1).await;
    acme.post("a-copy", json!({"copy_from_namespace": "a"})).await;
    assert_eq!(rows(&acme.client, "b").await, Err(403));
    let id = &acme.id;
    for field in
        [format!(r#""source":"@{id}.a""#), format!(r#""namespace":"@{id}.b","status":403"#)]
    {
        let line = until("it is logged", async || {
            let log = std::fs::read_to_string(tenants.cluster.node(0).log()).ok()?;
            log.lines().find(|it| it.contains(&field)).map(str::to_owned)
        });
        assert!(line.await.contains(&format!(r#""tenant":"{id}""#)));
    }
}

#[tokio::test]
async fn a_branch_names_its_parent_only_to_a_key_that_reaches_that() {
    let tenants = Tenants::start().await;
    let (acme, rival) = (Tenant::add(&tenants, "acme").await, Tenant::add(&tenants, "rival").await);
    let desk = tenants.client(0, &tenants.mint("desk --access write --all-namespaces").await);
    let plain = tenants.mint("app --access write --prefix gift").await;
    rival.put("merger", 9).await;
    let source = format!("@{}.merger", rival.id);
    let branch = json!({"branch_from_namespace": source}).to_string();
    for name in [format!("@{}.gift", acme.id), "gift".into()] {
        send(&desk, "POST", &format!("/v2/namespaces/{name}"), &branch).await.ok().unwrap();
        let metadata = send(&desk, "GET", &format!("/v1/namespaces/{name}/metadata"), "").await;
        assert_eq!(metadata.ok().unwrap()["branching"]["parent"], source);
    }
    // One of the two nodes forwards each request.
    for (node, key) in [(0, &acme.key), (1, &acme.key), (0, &plain), (1, &plain)] {
        for (method, path, body) in [
            ("GET", "/v1/namespaces/gift/metadata", ""),
            ("PATCH", "/v1/namespaces/gift/metadata", r#"{"pinning": null}"#),
            ("GET", "/v1/namespaces?include=usage", ""),
        ] {
            let reply = send(&tenants.client(node, key), method, path, body).await.ok().unwrap();
            let text = reply.to_string();
            assert!(text.contains("row_count"), "{method} {path}: {text}");
            assert!(
                !text.contains("merger") && !text.contains(&rival.id),
                "{method} {path}: {text}"
            );
        }
    }
}

#[tokio::test]
async fn a_tenants_copies_are_listed_to_it_and_to_an_admin_key_alone() {
    let tenants = Tenants::start().await;
    let acme = Tenant::add(&tenants, "acme").await;
    acme.post("a", json!({"upsert_rows": [{"id": 7}]})).await;
    let started = acme.post("copy/async", json!({"source_namespace": "a"})).await;
    let wide = tenants.client(1, &tenants.mint("wide --access write --all-namespaces").await);
    let path = format!("/v1/namespaces/@{}.copy/operations", acme.id);
    for (client, expected) in [(tenants.cluster.client(1), &started["token"]), (wide, &Value::Null)]
    {
        let reply = send(&client, "GET", &path, "").await;
        let listed: Value = serde_json::from_slice(&reply.body).unwrap();
        assert_eq!((reply.status, &listed["operations"][0]["token"]), (200, expected));
    }
    let listed = acme.ok("GET", "/v1/namespaces/copy/operations", "").await;
    assert_eq!(listed["operations"][0]["token"], started["token"]);
}
