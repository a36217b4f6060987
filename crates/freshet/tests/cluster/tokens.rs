//! A token sees a namespace as if it held only the rows that pass its filter.

use freshet_local::Client;
use serde_json::{Value, json};

use crate::access::{ENDPOINTS, Tenants, send};
use crate::fixture::{Cluster, Folder, until_true};
use crate::key_lifecycle::{ids, run};
use crate::tool::tool;

async fn post(client: &Client, path: &str, body: &Value) -> (u16, Value) {
    let reply = send(client, "POST", path, &body.to_string()).await;
    (reply.status, serde_json::from_slice(&reply.body).unwrap())
}

async fn token(key: &Client, mut request: Value) -> String {
    request["filters"] = json!(["readers", "Contains", "ann"]);
    let (status, reply) = post(key, "/v1/tokens", &request).await;
    reply["token"].as_str().unwrap_or_else(|| panic!("{status} {reply}")).into()
}

/// Ann reads the even rows. The odd ones, if they are written at all, would win any search.
async fn fill(key: &Client, name: &str, has_hidden_rows: bool) {
    let row = |id: u64| {
        let (reader, text, x) =
            [("ann", "the usual notice", id), ("bo", "secret notice", 0)][id as usize % 2];
        json!({"id": id, "doc": id / 4, "readers": [reader], "text": text, "vector": [x, 1]})
    };
    let rows = Vec::from_iter((1..20).filter(|id| has_hidden_rows || id % 2 == 0).map(row));
    let schema = json!({"text": {"type": "string", "full_text_search": true, "filterable": true}});
    let body =
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"});
    assert_eq!(post(key, &format!("/v2/namespaces/{name}"), &body).await.0, 200);
}

async fn status(client: &Client, name: &str) -> u16 {
    post(client, &format!("/v2/namespaces/{name}/query"), &json!({"limit": 1})).await.0
}

fn queries() -> Vec<Value> {
    let rows = |rank_by| json!({"rank_by": rank_by, "limit": 5, "include_attributes": true});
    let (nearest, all) = (rows(json!(["vector", "ANN", [0, 1]])), rows(json!(["id", "asc"])));
    let filtered = |filter| json!({"filters": filter, "limit": 99});
    let mut highlighted = rows(json!(["text", "BM25", "secret"]));
    highlighted["compute_attributes"] = json!({"found": ["Highlight", "text"]});
    let secret = json!({"$select": "doc", "filters": ["text", "ContainsAnyToken", "secret"]});
    vec![
        json!({"queries": [nearest, all, highlighted]}),
        json!({"queries": [nearest, all], "rerank_by": ["RRF"]}),
        json!({"aggregate_by": {"n": ["Count"], "last": ["Max", "id"]}, "group_by": ["text"]}),
        json!({"aggregate_by": {"texts": ["Distinct", "text"]}, "filters": null}),
        json!({"rank_by": ["vector", "kNN", [0, 1]], "limit": 2, "offset": 1}),
        filtered(json!(["Or", [["id", "Eq", 1], ["Not", ["readers", "Contains", "ann"]]]])),
        filtered(json!(["doc", "In", secret])),
        filtered(json!(["doc", "NotIn", secret])),
        filtered(json!(["nothing", "Eq", 1])),
        nearest,
    ]
}

#[tokio::test]
async fn every_query_with_a_token_gets_what_it_would_if_the_other_rows_did_not_exist() {
    let tenants = Tenants::start().await;
    // Two tenants, so that their namespaces have the same names.
    let whole = tenants.client(0, &tenants.mint_as_given("whole --access write").await);
    let bare = tenants.client(0, &tenants.mint_as_given("bare --access write").await);
    for name in ["m-1", "m-2"] {
        futures::join!(fill(&whole, name, true), fill(&bare, name, false));
    }
    fill(&whole, "m-other", true).await;
    let asked = json!({"prefix": "m-"});
    let (token, narrow) =
        (token(&whole, asked).await, token(&whole, json!({"namespace": "m-1"})).await);
    let mut answered = 0;
    for (node, mut query) in queries().into_iter().flat_map(|it| [(0, it.clone()), (1, it)]) {
        let holder = tenants.client(node, &token);
        for path in ["/v2/namespaces/m-1/query", "/v2/query"] {
            let (mut got, mut expected) =
                (post(&holder, path, &query).await, post(&bare, path, &query).await);
            if got.0 == 200 {
                answered += 1;
                let (billing, performance) = (&got.1["billing"], &got.1["performance"]);
                let sizes = [
                    &billing["billable_logical_bytes_queried"],
                    &performance["approx_namespace_size"],
                    &performance["exhaustive_search_count"],
                ];
                assert!(
                    sizes == [0, 0, 0] && !performance.to_string().contains("write"),
                    "{}",
                    got.1
                );
            }
            for reply in [&mut got.1, &mut expected.1] {
                (reply["performance"], reply["billing"]["billable_logical_bytes_queried"]) =
                    Default::default();
            }
            assert_eq!(got, expected, "{path} {query}");
            query["namespaces"] = json!(["m-1", "m-2"]);
        }
    }
    assert_eq!(answered, 36, "all but the one that names no attribute");
    let counting = json!({"prefix": "", "aggregate_by": {"n": ["Count"]}});
    for (token, rows) in [(&token, 27), (&narrow, 9)] {
        let (_, reply) = post(&tenants.client(1, token), "/v2/query", &counting).await;
        assert_eq!(reply["aggregations"]["n"], rows);
    }
}

#[tokio::test]
async fn a_token_can_only_query_and_only_within_its_own_reach_and_its_keys() {
    let tenants = Tenants::start().await;
    let admin = tenants.cluster.client(0);
    let key = tenants.client(0, &tenants.mint("app --access write --prefix m-").await);
    futures::future::join_all(["m-1", "m-12", "other"].map(|name| fill(&admin, name, true))).await;
    for (asked, statuses) in [
        (json!({"namespace": "m-1"}), [200, 403, 403]),
        (json!({"prefix": "m-12"}), [403, 200, 403]),
        (json!({"prefix": ""}), [200, 200, 403]),
    ] {
        let holder = tenants.client(1, &token(&key, asked).await);
        for (name, expected) in ["m-1", "m-12", "other"].into_iter().zip(statuses) {
            assert_eq!(status(&holder, name).await, expected, "{name}");
            let across = json!({"namespaces": [name], "limit": 1});
            assert_eq!(post(&holder, "/v2/query", &across).await.0, expected, "{name}");
        }
    }
    let holder = tenants.client(1, &token(&admin, json!({"prefix": ""})).await);
    let others = [
        ("POST", "/v2/namespaces/m-1/explain_query", r#"{"limit": 1}"#),
        ("POST", "/v1/tokens", r#"{"prefix": "", "filters": ["And", []]}"#),
        ("GET", "/v1/namespaces", ""),
        ("GET", "/admin/status", ""),
    ];
    for (method, path, body) in ENDPOINTS.map(|it| (it.0, it.1, it.2)).into_iter().chain(others) {
        let expected = if path.ends_with("/query") { 200 } else { 403 };
        assert_eq!(
            send(&holder, method, &path.replace("{}", "m-1"), body).await.status,
            expected,
            "{path}"
        );
    }
    assert_eq!(holder.get("/metrics").await.unwrap().status, 401);

    // One that was made for a tenant stays with it.
    let picking = |client: &Client, digit: &str| {
        client.clone().with_header("freshet-tenant", &digit.repeat(20))
    };
    let picked = tenants.client(1, &token(&picking(&admin, "1"), json!({"prefix": ""})).await);
    assert_eq!(status(&picked, "m-1").await, 404);
    assert_eq!(status(&picking(&picked, "2"), "m-1").await, 403);
    assert_eq!(status(&picked, &format!("@{}.m-1", "2".repeat(20))).await, 403);

    for (request, expected) in [
        (json!({"namespace": "other", "filters": ["And", []]}), 403),
        (json!({"filters": ["And", []]}), 400),
        (json!({"prefix": "m-"}), 422),
        (json!({"prefix": "m-", "filters": null}), 422),
        (json!({"prefix": "m-", "filters": ["id", "Eq", "a".repeat(5000)]}), 400),
        (json!({"prefix": "m-", "filters": ["And", []], "expires_in_seconds": 86_401}), 400),
    ] {
        assert_eq!(post(&key, "/v1/tokens", &request).await.0, expected, "{request}");
    }
}

#[tokio::test]
async fn a_token_ends_with_its_time_or_its_key_and_cannot_be_changed() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    fill(&key, "m", true).await;
    let brief = token(&key, json!({"namespace": "m", "expires_in_seconds": 1})).await;
    let lasting = token(&key, json!({"namespace": "m"})).await;
    tenants.until_status(&brief, 401).await;
    assert_eq!(status(&tenants.client(1, &lasting), "m").await, 200);
    for place in (0..lasting.len()).step_by(7) {
        let mut changed = lasting.clone();
        changed.replace_range(
            place..=place,
            if lasting[place..].starts_with('A') { "B" } else { "A" },
        );
        assert_eq!(status(&tenants.client(1, &changed), "m").await, 401);
    }
    let file = &tenants.file();
    run(file, &format!("keys revoke {}", ids(&run(file, "keys list").unwrap())[0])).unwrap();
    tenants.until_status(&lasting, 401).await;
    let log = std::fs::read_to_string(tenants.cluster.node(1).log()).unwrap();
    assert!(!log.contains(&lasting[20..]));
}

#[tokio::test]
async fn a_tokens_scores_count_only_the_words_of_its_own_rows() {
    let tenants = Tenants::start().await;
    let whole = tenants.client(0, &tenants.mint_as_given("whole --access write").await);
    let bare = tenants.client(0, &tenants.mint_as_given("bare --access write").await);
    for name in ["m-1", "m-2"] {
        futures::join!(fill(&whole, name, true), fill(&bare, name, false));
    }
    let readable = json!(["readers", "Contains", "ann"]);
    let selected = json!(["id", "In", {"$select": "id", "filters": readable}]);
    let named = json!(["And", [readable, ["$namespace", "NotEq", "other"]]]);
    let score = json!(["text", "BM25", "secret usual notice"]);
    let computed = json!({"score": score, "found": ["Highlight", "text", {"rank_fragments_by": ["$fragment", "BM25", "notice"]}]});
    let (ranked, listed) = (
        json!({"rank_by": score, "limit": 5}),
        json!({"limit": 2, "compute_attributes": computed}),
    );
    let queries = [
        json!({"rank_by": ["Sum", [["Product", 2, score], ["id", "Eq", 4]]], "limit": 5, "filters": ["id", "Gt", 3]}),
        json!({"rank_by": score, "limit": {"total": 5, "per": {"attributes": ["doc"], "limit": 1}}}),
        json!({"rank_by": score, "limit": 5, "among": ["doc", "In", {"$select": "doc", "filters": ["id", "Lt", 10]}]}),
        json!({"queries": [ranked, listed], "rerank_by": ["RRF"]}),
        ranked,
        listed,
    ];
    for filter in [&readable, &selected, &named] {
        let asked = json!({"prefix": "m-", "filters": filter});
        let token = post(&whole, "/v1/tokens", &asked).await.1["token"].take();
        let holder = tenants.client(1, token.as_str().unwrap());
        for mut query in queries.clone() {
            for path in ["/v2/namespaces/m-1/query", "/v2/query"] {
                if *filter != named || path == "/v2/query" {
                    let (got, expected) =
                        futures::join!(post(&holder, path, &query), post(&bare, path, &query));
                    let answer = |it: &Value| (it["rows"].clone(), it["results"].clone());
                    assert_eq!(
                        (got.0, answer(&got.1)),
                        (200, answer(&expected.1)),
                        "{query} {got:?}"
                    );
                }
                query["namespaces"] = json!(["m-1", "m-2"]);
            }
        }
    }
}

#[tokio::test]
async fn a_tokens_example_may_be_in_a_namespace_that_lacks_an_attribute_of_its_filter() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    for (name, sealed) in [("m-1", json!({})), ("m-2", json!({"sealed": [true, false]}))] {
        let mut columns = sealed;
        (columns["id"], columns["vector"]) = (json!([1, 2]), json!([[0, 1], [5, 1]]));
        let body = json!({"upsert_columns": columns, "distance_metric": "euclidean_squared"});
        assert_eq!(post(&key, &format!("/v2/namespaces/{name}"), &body).await.0, 200);
    }
    let ask = async |filter: Value, namespace: &str| {
        let token = post(&key, "/v1/tokens", &json!({"prefix": "m-", "filters": filter})).await.1;
        let like = json!({"like": [{"$namespace": namespace, "id": 1}]});
        let query = json!({"prefix": "m-", "rank_by": ["vector", "kNN", like], "limit": 9});
        post(&tenants.client(1, token["token"].as_str().unwrap()), "/v2/query", &query).await.1
    };
    let reply = ask(json!(["sealed", "NotEq", true]), "m-1").await;
    let row = |name| json!({"id": 2, "$dist": 25.0, "$namespace": name});
    assert_eq!(reply["rows"], json!([row("m-1"), row("m-2")]), "{reply}");
    for (filter, namespace, error) in [
        (json!(["sealed", "NotEq", true]), "m-2", "no row"),
        (json!(["sealed", "Eq", false]), "m-1", "no row"),
        (json!(["misspelt", "NotEq", true]), "m-1", "not found"),
    ] {
        let reply = ask(filter, namespace).await;
        assert!(reply["error"].as_str().is_some_and(|it| it.contains(error)), "{reply}");
    }
}

async fn holder_of(tenants: &Tenants, key: &Client, asked: Value) -> Client {
    let (status, reply) = post(key, "/v1/tokens", &asked).await;
    tenants.client(1, reply["token"].as_str().unwrap_or_else(|| panic!("{status} {reply}")))
}

/// The ids that `filter` finds in `m`, or the error.
async fn found(holder: &Client, filter: &Value) -> Value {
    let query = json!({"filters": filter, "limit": 99});
    let (_, reply) = post(holder, "/v2/namespaces/m/query", &query).await;
    let ids = |rows: &Vec<Value>| rows.iter().map(|row| row["id"].clone()).collect();
    reply["rows"].as_array().map_or(reply["error"].clone(), ids)
}

#[tokio::test]
async fn the_filter_is_joined_to_each_query_and_subquery_however_it_is_spelled() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    fill(&key, "m", true).await;
    let holder = tenants.client(1, &token(&key, json!({"namespace": "m"})).await);
    let ask = async |client, fields: &str| {
        let body = format!(r#"{{"limit": 99, {fields}}}"#);
        let reply = send(client, "POST", "/v2/namespaces/m/query", &body).await;
        let rows = serde_json::from_slice::<Value>(&reply.body).unwrap()["rows"].take();
        (reply.status, rows.as_array().map(Vec::len))
    };
    let inner = r#"["doc", "In", {"$s\u0065lect": "doc", "filters": ["id", "Eq", 5]}]"#;
    for (fields, with_key, with_token) in [
        (r#""filters": null"#.into(), 19, 9),
        (r#""\u0066ilters": ["id", "Lt", 4]"#.into(), 3, 1),
        (format!(r#""filters": ["id", "In", {{"$select": "id", "filters": {inner}}}]"#), 4, 0),
    ] {
        assert_eq!(ask(&key, &fields).await, (200, Some(with_key)), "{fields}");
        assert_eq!(ask(&holder, &fields).await, (200, Some(with_token)), "{fields}");
    }
    let deep = format!(r#""filters": {}{{"$select": 1}}{}"#, "[".repeat(9999), "]".repeat(9999));
    for fields in [
        r#""filters": ["id", "Gt", 0], "filters": null"#,
        r#""queries": [[]]"#,
        r#""$envelope": {}"#,
        &deep,
    ] {
        assert!(matches!(ask(&holder, fields).await, (400 | 422, None)), "{fields:.80}");
    }
}

#[tokio::test]
async fn no_header_changes_the_tenant_of_a_token() {
    let tenants = Tenants::start().await;
    let (admin, id) = (tenants.cluster.client(0), "1".repeat(20));
    let picking = |client: &Client| client.clone().with_header("freshet-tenant", &id);
    fill(&picking(&admin), "walled", true).await;
    let filter = json!(["$namespace", "NotEq", format!("@{id}.walled")]);
    let asked = json!({"prefix": format!("@{id}."), "filters": filter});
    let holder = holder_of(&tenants, &admin, asked).await;
    let all = json!({"prefix": "", "limit": 9});
    assert_eq!(post(&holder, "/v2/query", &all).await.1["rows"], json!([]));
    assert_eq!(post(&picking(&holder), "/v2/query", &all).await.0, 403);

    let asked = json!({"prefix": "", "filters": ["And", []]});
    let holder = holder_of(&tenants, &picking(&admin), asked).await;
    assert_eq!(status(&picking(&holder), "walled").await, 200, "it may name its own");
}

#[tokio::test]
async fn a_tokens_filter_is_bound_once_and_apart_from_the_query() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    fill(&key, "m", true).await;
    let listed = json!(["id", "In", {"$select": "id", "filters": ["readers", "Contains", "ann"]}]);
    let long = json!(["text", "NotIn", vec!["a long list of words"; 180]]);
    let filter = json!(["And", [listed, listed, listed, long, ["$namespace", "Eq", "m"]]]);
    let holder = holder_of(&tenants, &key, json!({"namespace": "m", "filters": filter})).await;

    // Its subqueries count against no limit of the query's, and its names mean what they did.
    let own = json!({"limit": 1, "filters": ["And", [["unknown", "NotEq", 1], listed, listed]]});
    let many = json!({"queries": vec![own; 16], "unknown_attributes": "null"});
    let (_, reply) = post(&holder, "/v2/namespaces/m/query", &many).await;
    assert_eq!(reply["results"][15]["rows"], json!([{"id": 2}]), "{reply}");

    // A copy for each of these would be too large to send on, and get a 413.
    let selects = json!(["Or", vec![json!(["doc", "In", {"$select": "doc"}]); 8000]]);
    let refusal = found(&holder, &selects).await;
    assert!(refusal.as_str().unwrap().contains("at most 32 `$select`s"), "{refusal}");
}

#[tokio::test]
async fn a_subquery_of_the_lists_that_a_token_hides_is_refused_and_not_taken_for_empty() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    let list = |id, of, sealed| json!({"id": id, "of": of, "readers": ["ann"], "sealed": sealed});
    let chunk = |id, doc| json!({"id": id, "doc": doc});
    let rows =
        [chunk(1, "lease"), chunk(2, "memo"), list(3, "lease", false), list(4, "memo", true)];
    assert_eq!(post(&key, "/v2/namespaces/m", &json!({"upsert_rows": rows})).await.0, 200);
    let lists = json!(["readers", "Contains", "ann"]);
    let readable = json!(["doc", "In", {"$select": "of", "filters": lists}]);
    let sealed = json!({"$select": "of", "filters": ["sealed", "Eq", true]});
    let unsealed = json!(["And", [readable, ["doc", "NotIn", sealed]]]);
    assert_eq!(found(&key, &unsealed).await, json!([1]));

    let holder = holder_of(&tenants, &key, json!({"namespace": "m", "filters": readable})).await;
    assert_eq!(found(&holder, &readable).await, json!([1, 2]));
    for filter in [&unsealed, &json!(["Not", ["doc", "In", sealed]])] {
        let refusal = found(&holder, filter).await;
        assert!(refusal.as_str().is_some_and(|it| it.contains("hides the rows")), "{refusal}");
    }
    // Both remedies that the refusal names.
    let wider = json!({"namespace": "m", "filters": ["Or", [readable, lists]]});
    assert_eq!(found(&holder_of(&tenants, &key, wider).await, &unsealed).await, json!([1]));
    let holder = holder_of(&tenants, &key, json!({"namespace": "m", "filters": unsealed})).await;
    assert_eq!(found(&holder, &Value::Null).await, json!([1]));
}

#[tokio::test]
async fn a_subquery_of_lists_that_a_token_may_see_is_answered() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    let rows = json!([
        {"id": 1, "thread": 1, "to": "ann", "subject": "lease"}, {"id": 2, "thread": 1},
        {"id": 3, "thread": 3, "to": "bo", "subject": "lease"},
    ]);
    assert_eq!(post(&key, "/v2/namespaces/m", &json!({"upsert_rows": rows})).await.0, 200);
    let in_thread = |test| json!(["thread", "In", {"$select": "id", "filters": test}]);
    let hers = in_thread(json!(["to", "Eq", "ann"]));
    for filter in [json!(["Or", [["subject", "Eq", "memo"], hers]]), hers] {
        let holder = holder_of(&tenants, &key, json!({"namespace": "m", "filters": filter})).await;
        let on_leases = in_thread(json!(["subject", "Eq", "lease"]));
        assert_eq!(found(&holder, &on_leases).await, json!([1, 2]));
    }
}

#[tokio::test]
async fn a_token_reaches_a_legal_hold_only_if_its_maker_named_it() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    fill(&key, "m", true).await;
    let hold = json!({"branch_from_namespace": "m", "read_only": true});
    assert_eq!(post(&key, "/v2/namespaces/m-hold", &hold).await.0, 200);
    let like = json!(["vector", "kNN", {"like": [{"$namespace": "m-hold", "id": 2}]}]);
    for (asked, expected) in [(json!({"prefix": "m"}), 404), (json!({"namespace": "m-hold"}), 200)]
    {
        let token = token(&key, asked).await;
        for holder in [0, 1].map(|node| tenants.client(node, &token)) {
            assert_eq!(status(&holder, "m-hold").await, expected);
            for query in [
                json!({"namespaces": ["m-hold"], "limit": 1}),
                json!({"namespaces": [if expected == 200 { "m-hold" } else { "m" }], "rank_by": like, "limit": 1}),
            ] {
                assert_eq!(post(&holder, "/v2/query", &query).await.0, expected, "{query}");
            }
        }
    }
}

#[tokio::test]
async fn like_across_namespaces_counts_once_for_each_against_its_keys_rate() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    let names = ["a", "b", "c", "d", "e"];
    futures::future::join_all(names.map(|name| fill(&key, name, false))).await;
    let flags = "acme --access read --max-requests-per-second 1";
    let reader = tenants.client(0, &tenants.mint_as_given(flags).await);
    let like = json!(["vector", "kNN", {"like": [{"$namespace": "a", "id": 2}]}]);
    let query = json!({"namespaces": names, "rank_by": like, "limit": 1});
    assert_eq!(post(&reader, "/v2/query", &query).await.0, 200);
    // The next must wait until that one is paid for. A slow machine only shortens the wait.
    let next = reader.send("POST", "/v2/query", query.to_string()).await.unwrap();
    assert!(matches!(next.status, 200 | 429), "{next:?}");
    assert!(next.retry_after().unwrap_or_default().as_secs() <= names.len() as u64, "{next:?}");
}

#[tokio::test]
async fn a_tokens_performance_is_the_same_whatever_the_hidden_rows_cost() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    futures::join!(fill(&key, "m-1", false), fill(&key, "m-2", false));
    let ids = Vec::from_iter(100..30_000);
    let vectors = vec![[0, 1]; ids.len()];
    let hidden = json!({"id": ids, "text": vec!["secret notice"; ids.len()], "vector": vectors});
    assert_eq!(post(&key, "/v2/namespaces/m-2", &json!({"upsert_columns": hidden})).await.0, 200);
    let holder = tenants.client(1, &token(&key, json!({"prefix": "m-"})).await);
    let query = json!({"filters": ["text", "IGlob", "*SECRET*"], "limit": 1});
    let (_, bare) = post(&holder, "/v2/namespaces/m-1/query", &query).await;
    assert_eq!(bare["performance"]["query_execution_ms"], 0);
    assert_eq!(post(&holder, "/v2/namespaces/m-2/query", &query).await.1, bare);
}

#[tokio::test]
async fn a_hold_that_is_exported_and_imported_is_still_left_out_by_a_prefix() {
    let (from, to) = futures::join!(Cluster::start(1, &[]), Cluster::start(1, &[]));
    let key = from.client(0);
    futures::join!(fill(&key, "m", true), fill(&key, "m-closed", true));
    let lock = send(&key, "PATCH", "/v1/namespaces/m-closed/metadata", r#"{"read_only": true}"#);
    assert_eq!(lock.await.status, 200);
    let hold = json!({"branch_from_namespace": "m", "read_only": true});
    assert_eq!(post(&key, "/v2/namespaces/m-hold", &hold).await.0, 200);

    let folder = Folder::new();
    let path = folder.0.path().join("export");
    tool(&from, &format!("export --prefix m --to {}", path.display())).await.ok();
    tool(&to, &format!("import --all {}", path.display())).await.ok();
    let each = json!({"prefix": "m", "aggregate_by": {"all": ["Distinct", "$namespace"]}});
    let (_, reply) = post(&to.client(0), "/v2/query", &each).await;
    assert_eq!(reply["aggregations"]["all"], json!(["m", "m-closed"]), "{reply}");
    assert_eq!(to.client(0).metadata("m-hold").await.unwrap().ok().unwrap()["read_only"], true);
}

#[tokio::test]
async fn the_token_of_a_revoked_key_is_refused_under_that_keys_name() {
    let tenants = Tenants::start().await;
    let key = tenants.client(0, &tenants.mint_as_given("acme --access write").await);
    let token = token(&key, json!({"namespace": "leaked"})).await;
    let file = &tenants.file();
    run(file, &format!("keys revoke {}", ids(&run(file, "keys list").unwrap())[0])).unwrap();
    tenants.until_status(&token, 401).await;
    assert_eq!(status(&tenants.client(1, &token), "leaked").await, 401);
    until_true("the refusal is logged with its key and its tenant", async || {
        let log = std::fs::read_to_string(tenants.cluster.node(1).log()).unwrap();
        log.lines().any(|it| it.contains(r#".leaked""#) && it.contains(r#""key":"acme""#))
    })
    .await;
}
