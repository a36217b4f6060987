//! Queries across namespaces on whole nodes in virtual time, held up between their steps.
#![allow(clippy::unwrap_used, reason = "tests")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_bucket::{Bucket, MemoryStore};
use freshet_cache::Cache;
use freshet_cluster::{CallError, Callee, ClusterConfig, Member, Role, Secret, Service, Transport};
use freshet_governor::Pool;
use freshet_host::{Host, Task};
use freshet_model::Name;
use freshet_server::{Keys, Node, NodeSettings, Parts};
use freshet_storage::features;
use parking_lot::Mutex;
use serde_json::{Value, json};

/// How the names of the tasks are encoded in a step.
const FIRST_STEP: &[u8] = b"\xadCountOrSearch";
const LATER_STEPS: [&[u8]; 2] = [b"\xa6Search", b"\xa5Fetch"];
const COORDINATOR: usize = 0;
const TICK: Duration = Duration::from_millis(10);

struct Network {
    host: Host,
    nodes: Mutex<BTreeMap<usize, Node>>,
    /// Calls that have these bytes wait until this is cleared.
    held: Mutex<Option<&'static [u8]>>,
    calls_held: Mutex<usize>,
}

#[async_trait]
impl Transport for Network {
    async fn call(
        &self,
        to: &Member,
        _: &Secret,
        service: Service,
        body: Bytes,
    ) -> Result<Bytes, CallError> {
        let is_held =
            || self.held.lock().is_some_and(|mark| body.windows(mark.len()).any(|it| it == mark));
        *self.calls_held.lock() += usize::from(is_held());
        while is_held() {
            self.host.sleep(TICK).await;
        }
        let refused = || CallError::NotDelivered("nothing listens".into());
        let node = self.nodes.lock().get(&to.address.parse().unwrap()).cloned();
        node.ok_or_else(refused)?.answer(to.incarnation, service, body).await.ok_or_else(refused)
    }
}

impl Network {
    async fn start() -> Arc<Self> {
        let (host, (nodes, held, calls_held)) = (Host::virtual_time(1), Default::default());
        let network = Arc::new(Self { host: host.clone(), nodes, held, calls_held });
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new()));
        for index in 0..3usize {
            let cluster = ClusterConfig {
                address: index.to_string(),
                name: index.to_string(),
                role: Role::Node,
                weight: 1,
                zone: None,
                memory_bytes: None,
                grace: Duration::ZERO,
                sponsors: Default::default(),
                may_create: true,
                features: features::ALL,
            };
            let (namespaces, limits) = Default::default();
            let settings = NodeSettings { cluster, namespaces, keys: Keys::open(), limits };
            let cache = Cache::start(host.clone(), bucket.clone(), 64 << 20, None).await;
            let parts = Parts {
                models: Default::default(),
                host: host.clone(),
                bucket: bucket.clone(),
                cache,
                transport: network.clone(),
            };
            let node = Node::start(parts, settings).await.unwrap();
            network.nodes.lock().insert(index, node);
        }
        host.sleep(Duration::from_secs(5)).await;
        network
    }

    fn node(&self, index: usize) -> Node {
        self.nodes.lock()[&index].clone()
    }

    fn post(&self, path: &str, body: &Value) -> Task<(u16, Value)> {
        let (node, request) =
            (self.node(COORDINATOR), http::Request::post(path).body(body.to_string().into()));
        self.host.spawn(async move {
            let reply = node.handle(request.unwrap()).await;
            (reply.status().as_u16(), serde_json::from_slice(reply.body()).unwrap())
        })
    }

    /// Names that placement puts on the node `owner`.
    fn names_on(&self, owner: usize) -> impl Iterator<Item = String> {
        let (view, address) = (self.node(owner).cluster().view(), owner.to_string());
        let names = (0..).map(|number| format!("matter-{number}"));
        names.filter(move |it| view.preferred(&Name::new(it).unwrap()).unwrap().address == address)
    }

    async fn write(&self, name: &str, mut body: Value) {
        body["schema"] = json!({"text": {"type": "string", "full_text_search": true}});
        assert_eq!(self.post(&format!("/v2/namespaces/{name}"), &body).await.0, 200);
    }

    /// Creates a namespace on each node. Gives a query that takes three steps, and its rows.
    async fn create_matters(&self) -> (Value, Value) {
        let names = [0, 1, 2].map(|owner| self.names_on(owner).next().unwrap());
        for name in &names {
            let rows = json!([{"id": 1, "text": "rent is due"}, {"id": 2, "text": "rent"}]);
            self.write(name, json!({"upsert_rows": rows})).await;
        }
        let rank_by = json!(["text", "BM25", "rent"]);
        let query = json!({"namespaces": names, "rank_by": rank_by, "top_k": 9, "include_attributes": true});
        let rows = self.post("/v2/query", &query).await.1["rows"].take();
        assert_eq!(rows.as_array().unwrap().len(), 6);
        (query, rows)
    }

    /// Sends `query`, and returns once its calls that have `mark` are being held.
    async fn query_until(&self, query: &Value, mark: &'static [u8]) -> Held<'_> {
        (*self.held.lock(), *self.calls_held.lock()) = (Some(mark), 0);
        let reply = self.post("/v2/query", query);
        self.host.sleep(Duration::from_secs(1)).await;
        assert!(*self.calls_held.lock() > 0);
        Held(self, reply)
    }

    fn charged_bytes(&self) -> u64 {
        let nodes = self.nodes.lock();
        nodes.values().map(|it| it.namespaces().memory().held_bytes(Pool::Requests)).sum()
    }
}

struct Held<'a>(&'a Network, Task<(u16, Value)>);

impl Held<'_> {
    async fn resume(self) -> (u16, Value) {
        *self.0.held.lock() = None;
        self.1.await
    }
}

#[tokio::test(start_paused = true)]
async fn counts_scores_and_attributes_all_come_from_one_snapshot() {
    for step in LATER_STEPS {
        let network = Network::start().await;
        let (query, rows) = network.create_matters().await;
        let held = network.query_until(&query, step).await;
        let change = json!({"upsert_rows": [{"id": 1, "text": "rent rent"}], "deletes": [2]});
        network.write(query["namespaces"][1].as_str().unwrap(), change).await;
        assert_eq!(held.resume().await.1["rows"], rows);
        assert_eq!(network.post("/v2/query", &query).await.1["rows"].as_array().unwrap().len(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_whose_node_goes_between_two_steps_begins_again() {
    for step in LATER_STEPS {
        let network = Network::start().await;
        let (query, rows) = network.create_matters().await;
        let held = network.query_until(&query, step).await;
        network.node(1).stop().await;
        network.nodes.lock().remove(&1);
        assert_eq!(held.resume().await.1["rows"], rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_part_that_does_not_answer_fails_the_query_even_if_missing_ones_are_ignored() {
    for step in [FIRST_STEP].into_iter().chain(LATER_STEPS) {
        let network = Network::start().await;
        let (mut query, _) = network.create_matters().await;
        query["ignore_missing"] = true.into();
        assert_eq!(network.query_until(&query, step).await.1.await.0, 503);
    }
}

#[tokio::test(start_paused = true)]
async fn snapshots_are_charged_until_the_query_ends_or_is_given_up_or_they_expire() {
    let network = Network::start().await;
    let (query, _) = network.create_matters().await;
    let charged_after = async |seconds| {
        network.host.sleep(Duration::from_secs(seconds)).await;
        network.charged_bytes()
    };
    assert_eq!(charged_after(1).await, 0);

    let held = network.query_until(&query, LATER_STEPS[1]).await;
    assert!(network.node(1).namespaces().memory().held_bytes(Pool::Requests) > 0);
    drop(held);
    assert_eq!(charged_after(1).await, 0);

    // As if the coordinator had died.
    assert_eq!(network.query_until(&query, b"Release").await.1.await.0, 200);
    assert!(charged_after(30).await > 0);
    assert_eq!(charged_after(31).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_prefix_may_select_a_thousand_namespaces_of_which_only_so_many_are_asked_at_once() {
    let network = Network::start().await;
    let names = Vec::from_iter(network.names_on(1).take(1001));
    let create = |name| network.write(name, json!({"upsert_rows": [{"id": 1}]}));
    futures::future::join_all(names[1..].iter().map(|name| create(name))).await;
    let query = json!({"prefix": "matter-", "aggregate_by": {"rows": ["Count"]}});
    let held = network.query_until(&query, FIRST_STEP).await;
    assert_eq!(*network.calls_held.lock(), 128);
    assert_eq!(held.resume().await.1["aggregations"]["rows"], 1000);
    create(&names[0]).await;
    assert_eq!(network.post("/v2/query", &query).await.0, 400);
}

#[tokio::test(start_paused = true)]
async fn a_part_is_sent_only_the_attributes_that_the_query_names() {
    let network = Network::start().await;
    let names = Vec::from_iter(network.names_on(1).take(2));
    for (name, row) in
        names.iter().zip([json!({"id": 1, "a\"b": 1, "unnamed": 1}), json!({"id": 2})])
    {
        let write = network.post(&format!("/v2/namespaces/{name}"), &json!({"upsert_rows": [row]}));
        assert_eq!(write.await.0, 200);
    }
    network.host.sleep(Duration::from_secs(5)).await;
    *network.held.lock() = Some(b"unnamed");
    let query = json!({"namespaces": names, "rank_by": ["a\"b", "desc"], "top_k": 5, "include_attributes": true});
    let (status, reply) = network.post("/v2/query", &query).await;
    assert_eq!((status, &reply["rows"][0]["unnamed"]), (200, &json!(1)), "{reply}");
}

#[tokio::test(start_paused = true)]
async fn the_namespaces_that_could_not_be_ranked_are_named() {
    let network = Network::start().await;
    let vector = json!({"type": "[2]f32", "ann": true});
    let text = json!({"type": "string", "full_text_search": true});
    for (name, row, schema) in [
        ("new", json!({"id": 1, "v2": [1, 0]}), json!({"v2": vector})),
        (
            "old",
            json!({"id": 1, "v1": [1, 0], "text": "rent"}),
            json!({"v1": vector, "text": text}),
        ),
    ] {
        let body =
            json!({"upsert_rows": [row], "schema": schema, "distance_metric": "cosine_distance"});
        assert_eq!(network.post(&format!("/v2/namespaces/{name}"), &body).await.0, 200);
    }
    let ranked = |rank_by: Value| json!({"rank_by": rank_by, "top_k": 9});
    let (near, words) =
        (ranked(json!(["v2", "ANN", [1, 0]])), ranked(json!(["text", "BM25", "rent"])));
    for (mut query, lacking) in [
        (near.clone(), json!(["old"])),
        (words.clone(), json!(["new"])),
        (json!({"queries": [near, words]}), json!(["new", "old"])),
        (ranked(json!(["id", "asc"])), Value::Null),
    ] {
        query["namespaces"] = json!(["old", "new"]);
        let (status, reply) = network.post("/v2/query", &query).await;
        assert_eq!((status, &reply["lacking"]), (200, &lacking), "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn fusions_groups_and_short_forms_are_alike_in_one_namespace_and_across() {
    let network = Network::start().await;
    let row = |id: usize| {
        let text = ["notice", "rent due"][id % 2];
        json!({"id": id, "vector": [id, 1], "text": text, "year": id})
    };
    let rows = Vec::from_iter((0..6).map(row));
    network
        .write("cases", json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"}))
        .await;
    for path in ["/v2/namespaces/cases/query", "/v2/query"] {
        let ask = async |mut query: Value| {
            if path == "/v2/query" {
                query["namespaces"] = json!(["cases"]);
            }
            let (status, reply) = network.post(path, &query).await;
            assert_eq!(status, 200, "{reply}");
            reply
        };
        let fuse = async |queries: Value, shown: &str| {
            let reply = ask(json!({"queries": queries, "rerank_by": ["RRF"]})).await;
            Value::from_iter(
                reply["results"][0]["rows"].as_array().unwrap().iter().map(|it| it[shown].clone()),
            )
        };
        let near = json!({"rank_by": ["vector", "kNN", [5, 1]], "limit": 6});
        let tied = json!({"rank_by": ["year", "Gte", 0], "limit": 6});
        assert_eq!(
            fuse(json!([near, tied]), "id").await,
            json!([0, 5, 1, 4, 2, 3]),
            "ties go by id"
        );

        let computed = json!({"far": ["vector", "VectorDist", [0, 1]]});
        let near = json!({"rank_by": ["vector", "kNN", [0, 1]], "limit": 1, "compute_attributes": computed});
        let words = json!({"rank_by": ["text", "BM25", "rent"], "limit": 2});
        assert_eq!(fuse(json!([near, words]), "far").await, json!([0.0, 1.0, 9.0]));

        for (offset, years, remain) in
            [(1, vec![1, 2], true), (5, vec![5], false), (9, vec![], false)]
        {
            let page = json!({"aggregate_by": {"n": ["Count"]}, "group_by": ["year"], "offset": offset, "limit": 2});
            let reply = ask(page).await;
            let groups = Value::from_iter(years.iter().map(|year| json!({"year": year, "n": 1})));
            assert_eq!(
                (&reply["aggregation_groups"], reply["groups_remaining"] == true),
                (&groups, remain)
            );
        }
        let best = ask(json!({"rank_by": ["Max", 0, ["Attribute", "year"]], "limit": 1})).await;
        assert_eq!(best["rows"][0]["id"], 5);
    }
}
