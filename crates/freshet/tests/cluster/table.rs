//! A namespace beside a plain map of what it should hold.

use std::collections::{BTreeMap, BTreeSet};

use freshet_local::Client;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::fixture::{settled, until_true};

const PAGE_ROWS: usize = 10_000;
const TOP_K: usize = 10;

/// A row is a function of its id and its version, so the map holds only versions.
#[derive(Clone)]
pub struct Table {
    pub name: String,
    pub dimensions: usize,
    pub rows: BTreeMap<u64, u64>,
}

impl Table {
    pub fn new(name: &str, dimensions: usize) -> Self {
        Self { name: name.to_owned(), dimensions, rows: BTreeMap::new() }
    }

    /// Multiples of 1/64, which are exact as `f32` and in JSON.
    pub fn vector(&self, id: u64, version: u64) -> Vec<f64> {
        let mut random = StdRng::seed_from_u64(id << 24 | version);
        (0..self.dimensions).map(|_| f64::from(random.random_range(-640..640)) / 64.0).collect()
    }

    pub fn batch(&self, ids: impl IntoIterator<Item = u64>, version: u64) -> Value {
        let row = |id| json!({"id": id, "vector": self.vector(id, version), "version": version, "group": id % 10});
        let rows: Value = ids.into_iter().map(row).collect();
        json!({"distance_metric": "euclidean_squared", "upsert_rows": rows})
    }

    /// Notes a write that was made some other way.
    pub fn expect(&mut self, ids: impl IntoIterator<Item = u64>, version: u64) {
        self.rows.extend(ids.into_iter().map(|id| (id, version)));
    }

    /// Writes until acknowledged, under one idempotency key so that no resend can land late.
    pub async fn write(&self, client: &Client, body: &Value) -> Value {
        let client =
            client.clone().with_header("idempotency-key", &rand::random::<u128>().to_string());
        let client = client.with_header("x-stainless-retry-count", "0");
        settled(async || client.write(&self.name, body).await).await.ok().unwrap()
    }

    pub async fn upsert(
        &mut self,
        client: &Client,
        ids: impl IntoIterator<Item = u64> + Clone,
        version: u64,
    ) {
        self.write(client, &self.batch(ids.clone(), version)).await;
        self.expect(ids, version);
    }

    pub async fn delete(&mut self, client: &Client, ids: impl IntoIterator<Item = u64>) {
        let ids: BTreeSet<u64> = ids.into_iter().collect();
        self.write(client, &json!({"deletes": ids})).await;
        self.rows.retain(|id, _| !ids.contains(id));
    }

    pub async fn delete_namespace(&mut self, client: &Client) {
        let status = settled(async || client.delete(&self.name).await).await.status;
        assert!(matches!(status, 200 | 404), "{status}");
        self.rows.clear();
    }

    pub async fn query(&self, client: &Client, body: &Value) -> Value {
        settled(async || client.query(&self.name, body).await).await.ok().unwrap()
    }

    pub async fn metadata(&self, client: &Client) -> Value {
        settled(async || client.metadata(&self.name).await).await.ok().unwrap()
    }

    pub async fn until_indexed(&self, client: &Client) {
        let status = async || self.metadata(client).await["index"]["status"] == "up-to-date";
        until_true("the index is up to date", status).await;
    }

    /// What the namespace does hold.
    pub async fn export(&self, client: &Client) -> BTreeMap<u64, u64> {
        let mut rows = BTreeMap::new();
        loop {
            let page = page_from(rows.last_key_value().map_or(0, |(id, _)| id + 1));
            let page = versions(&self.query(client, &page).await);
            let is_last = page.len() < PAGE_ROWS;
            rows.extend(page);
            if is_last {
                return rows;
            }
        }
    }

    /// Asserts that the namespace holds just the map's rows, and that searches agree with it.
    pub async fn check(&self, client: &Client) {
        self.assert_rows(&self.export(client).await);
        let target = self.vector(rand::random::<u32>().into(), 0);
        for (method, group) in [("kNN", None), ("ANN", None), ("ANN", Some(3))] {
            self.check_search(client, method, &target, group).await;
        }
    }

    pub fn assert_rows(&self, found: &BTreeMap<u64, u64>) {
        let ids: BTreeSet<_> = found.keys().chain(self.rows.keys()).collect();
        let pairs = ids.into_iter().map(|id| (id, self.rows.get(id), found.get(id)));
        let wrong: Vec<_> =
            pairs.filter(|(_, expected, found)| expected != found).take(10).collect();
        assert!(
            wrong.is_empty(),
            "{}: (id, version expected, version found): {wrong:?}",
            self.name
        );
    }

    /// Asserts that one search agrees with the map.
    pub async fn check_search(
        &self,
        client: &Client,
        method: &str,
        target: &[f64],
        group: Option<u64>,
    ) {
        let mut body = json!({"rank_by": ["vector", method, target], "top_k": TOP_K, "include_attributes": true});
        if let Some(group) = group {
            body["filters"] = json!(["group", "Eq", group]);
        }
        let matches = |id: u64| group.is_none_or(|group| id % 10 == group);
        let distance = |id: u64| -> f64 {
            self.vector(id, self.rows[&id]).iter().zip(target).map(|(a, b)| (a - b) * (a - b)).sum()
        };
        let mut nearest: Vec<f64> =
            self.rows.keys().copied().filter(|&id| matches(id)).map(distance).collect();
        nearest.sort_by(f64::total_cmp);
        nearest.truncate(TOP_K);

        let reply = self.query(client, &body).await;
        assert_eq!(versions(&reply).len(), nearest.len(), "{method} gave too few rows");
        for (row, least) in reply["rows"].as_array().unwrap().iter().zip(nearest) {
            let (id, reported) = (row["id"].as_u64().unwrap(), row["$dist"].as_f64().unwrap());
            assert!(matches(id) && self.rows.get(&id) == row["version"].as_u64().as_ref(), "{row}");
            let vector: Vec<f32> = serde_json::from_value(row["vector"].clone()).unwrap();
            assert!(vector.into_iter().map(f64::from).eq(self.vector(id, self.rows[&id])), "{row}");
            let near = |expected: f64| (reported - expected).abs() <= 1e-4 * (1.0 + expected);
            assert!(near(distance(id)) && (method == "ANN" || near(least)), "{method}: {row}");
        }
    }
}

/// A query for the versions of rows, in id order.
pub fn page_from(first_id: u64) -> Value {
    json!({"rank_by": ["id", "asc"], "top_k": PAGE_ROWS, "filters": ["id", "Gte", first_id], "include_attributes": ["version"]})
}

/// The version of each row in a reply, none of which may be listed twice.
pub fn versions(reply: &Value) -> BTreeMap<u64, u64> {
    let rows = reply["rows"].as_array().unwrap();
    let entry = |row: &Value| (row["id"].as_u64().unwrap(), row["version"].as_u64().unwrap());
    let versions: BTreeMap<_, _> = rows.iter().map(entry).collect();
    assert_eq!(versions.len(), rows.len(), "a row is listed twice");
    versions
}
