//! What a successor has collected is no damage.

use super::*;

#[test]
fn a_node_that_is_deposed_while_it_samples_vectors_reports_no_damage() {
    let told = tell_adjusted(
        0,
        &Objects::new(),
        |plan| (plan.nodes, plan.settings.retention) = (2, Some(Duration::ZERO)),
        async |rig| {
            let (fleet, world) = (&rig.fleet, &rig.world);
            fleet.stop(NODE + 1).await;
            let row =
                |id: u64| json!({"id": id, "vector": Vec::from_iter((0..256).map(|it| id ^ it))});
            let rows = Vec::from_iter((0..2_000).map(row));
            let write = json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"});
            assert_eq!(rig.call("POST", "/v2/namespaces/tenant", write, None).await.0, 200);
            rig.index(NAME).await;

            let held = world.hold_downloads(NODE);
            let purge = "/v1/namespaces/tenant/_debug/purge_cache";
            assert_eq!(rig.call("GET", purge, Value::Null, None).await.0, 200);
            let succession = async {
                sleep(ms(200)).await;
                let _paused = fleet.computer(NODE).unwrap().pause();
                world.evict(NODE);
                fleet.start(NODE + 1);
                world.wait_for(ms(10_000), || fleet.node(NODE + 1).is_some()).await.unwrap();
                succeed(&Client::new(fleet.clone()), NODE + 1, Operation::Delete).await;
                let is_collected = || rig.keys("namespaces/tenant/segments/").is_empty();
                world.wait_for(ms(10_000), is_collected).await.unwrap();
                drop(held);
            };
            let recall = rig.call("POST", "/v1/namespaces/tenant/_debug/recall", json!({}), None);
            let ((status, reply), ()) = tokio::join!(recall, succession);
            assert_eq!(status, 404, "{reply}");
        },
    );
    told.unwrap();
}
