//! A client that asks what is new, and must miss nothing.
//!
//! The list of changed namespaces is held against the changes that other clients have had acknowledged. A namespace's
//! new rows are held against all its rows in the same snapshot: each of the others must be as an earlier poll saw it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_model::request::{format_datetime, parse_datetime};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Workload;
use crate::client::{Attempt, CALM_PATIENCE};
use crate::wire::Call;
use crate::world::{STORE_CLOCK_TOLERANCE, WALL_TIME_AT_START_MS, ms};

/// What the polls of one namespace have found.
#[derive(Default)]
struct Mirror {
    cursor: i64,
    rows: BTreeMap<u64, Value>,
}

fn time(value: &Value) -> Option<i64> {
    parse_datetime(value.as_str()?)
}

impl Workload {
    /// Works until a while after `end`.
    pub(crate) async fn poll(&self, end: Duration) {
        let (world, mut mirrors) = (&self.client.fleet.world, BTreeMap::<_, Mirror>::new());
        let rows = async {
            while world.now() < end {
                let name = self.choose_namespace();
                self.poll_rows(&name, mirrors.entry(name.clone()).or_default()).await;
                sleep(self.dice().span(ms(1_500))).await;
            }
        };
        let names = async {
            while world.now() < end + ms(6_000) {
                self.poll_names(self.dice().span(world.now())).await;
                sleep(self.dice().span(ms(1_500))).await;
            }
        };
        tokio::join!(biased; rows, names);
    }

    async fn ask(&self, call: Call) -> Option<Value> {
        match self.client.send(self.client.any_node(), call, None, CALM_PATIENCE).await {
            Attempt::Answered((200, reply)) => Some(reply),
            Attempt::Answered((400, reply)) => panic!("a poll was refused: {reply}"),
            _ => None,
        }
    }

    async fn poll_names(&self, since: Duration) {
        let (client, began) = (&self.client, self.client.moment());
        let text = format_datetime(WALL_TIME_AT_START_MS + since.as_millis() as i64);
        let path =
            format!("/v1/namespaces?prefix=a&include=deleted&page_size=1000&changed_since={text}");
        let Some(reply) = self.ask(Call::get(path)).await else { return };
        if reply.get("next_cursor").is_some() {
            return;
        }
        let listed = reply["namespaces"].as_array().expect("it is a list");
        for name in &self.namespaces {
            let is_listed = listed.iter().any(|it| it["id"] == name.as_str());
            let change = client.change_between(name, since + STORE_CLOCK_TOLERANCE, began);
            assert!(
                is_listed || change.is_none(),
                "a poll since {since:?} misses `{name}`: {change:?}"
            );
            metrics::counter!(if is_listed { "names polled" } else { "names spared" }).increment(1);
        }
        let next = time(&reply["next_changed_since"]).expect("a first page says how to go on");
        let latest = client.fleet.world.now().saturating_sub(STORE_CLOCK_TOLERANCE);
        assert!(
            next <= WALL_TIME_AT_START_MS + latest.as_millis() as i64,
            "it skips time: {reply}"
        );
    }

    async fn poll_rows(&self, name: &str, mirror: &mut Mirror) {
        let attributes = ["stamp", "score", "$written_at"];
        let all =
            json!({"rank_by": ["id", "asc"], "top_k": 10_000, "include_attributes": attributes});
        let mut new = all.clone();
        new["filters"] = json!(["$written_at", "Gt", format_datetime(mirror.cursor).to_string()]);
        new["rank_by"] = json!(["$written_at", "desc"]);
        // A write may create the namespace without those attributes.
        let queries = json!({"queries": [all, new], "unknown_attributes": "null"});
        let call = Call::post(format!("/v2/namespaces/{name}/query"), queries);
        let Some(reply) = self.ask(call).await else { return };
        let [all, new] =
            [0, 1].map(|it| reply["results"][it]["rows"].as_array().expect("it has rows"));
        let stamp = |row: &Value| time(&row["$written_at"]).expect("every row has a stamp");
        let id = |row: &Value| row["id"].as_u64().expect("ids are numbers");
        assert!(new.is_sorted_by_key(|row| -stamp(row)), "out of order: {new:?}");
        assert!(new.iter().all(|row| stamp(row) > mirror.cursor), "not new: {new:?}");
        mirror.rows.extend(new.iter().map(|row| (id(row), row.clone())));
        for row in all {
            assert_eq!(mirror.rows.get(&id(row)), Some(row), "a poll of `{name}` has missed a row");
        }
        if let Some(cursor) = time(&reply["performance"]["last_included_write_at"]) {
            assert!(
                all.iter().all(|row| stamp(row) <= cursor),
                "a row is from the future: {reply}"
            );
            mirror.cursor = cursor;
        }
        metrics::counter!("rows polled").increment(new.len() as u64);
    }
}
