//! Writes that read rows which no cache holds.

use serde_json::json;

use super::*;

#[test]
fn patches_to_rows_in_the_bucket_wait_for_it_side_by_side() {
    let adjust = |plan: &mut Plan| {
        (plan.cache_bytes, plan.has_disks) = (1, false);
        plan.weather = Weather::fair(100..=200);
    };
    tell(adjust, async |client| {
        client.perform(NAME, upsert(client, 0..200, 0)).await;
        client.await_index(NAME).await;
        let (owner, world) = (client.fleet.holders(NAME)[0], &client.fleet.world);
        let patch = |id| {
            let batch =
                Batch { stamp: client.unique(), score: 1, patches: vec![id], ..Batch::default() };
            succeed(client, owner, Operation::Write(batch))
        };
        let began = world.now();
        join_all((0..8).map(patch)).await;
        let together = world.now() - began;
        // Each takes a few round trips to read and one to write. One after another, they would take over 4 s.
        assert!(together < ms(2_000), "{together:?}");
    });
}

#[test]
fn a_partial_patch_gets_to_the_end_though_its_rows_go_on_matching() {
    const ROWS: usize = 3000;
    let told = world::run(0, async |world| {
        let mut plan = Plan::default();
        (plan.nodes, plan.settings.request_memory_bytes) = (1, 4 << 20);
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        let post =
            |path: &str, body| client.manage("POST", format!("/v2/namespaces/m{path}"), body);
        let row = |id| json!({"id": id, "readers": ["bo", "al"], "text": "x".repeat(400)});
        let schema = json!({"note": {"type": "string", "filterable": false}});
        for ids in Vec::from_iter(0..ROWS).chunks(500) {
            post("", json!({"schema": schema, "upsert_rows": Vec::from_iter(ids.iter().copied().map(row))})).await;
        }
        for (name, patch, expected) in [
            ("readers", json!({"$add": ["cy"]}), json!(["bo", "al", "cy"])),
            ("readers", json!({"$remove": ["bo"]}), json!(["al", "cy"])),
            ("readers", json!(["cy", "al"]), json!(["cy", "al"])),
            ("year", json!(2020), json!(2020)),
            ("note", json!("sealed"), json!("sealed")),
            ("note", json!(null), json!(null)),
        ] {
            let patch = json!({"filters": ["id", "Gte", 0], "patch": {name: patch}});
            let body = json!({"patch_by_filter": patch, "patch_by_filter_allow_partial": true});
            client.await_index("m").await;
            let mut rounds = 1;
            while post("", body.clone()).await["rows_remaining"] == true {
                rounds += 1;
                assert!(rounds < 60, "{patch} never ends");
            }
            assert!(rounds > 1, "{patch} was not partial");
            for first in (0..ROWS).step_by(500) {
                let query = json!({"filters": ["id", "Gte", first], "top_k": 500, "include_attributes": [name]});
                let reply = post("/query", query).await;
                let rows = reply["rows"].as_array().unwrap().iter();
                assert_eq!(rows.filter(|row| row[name] == expected).count(), 500, "{patch}");
            }
        }
    });
    told.unwrap();
}
