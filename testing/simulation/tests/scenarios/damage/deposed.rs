//! Neither what a successor has collected nor what a deposed node has found is damage.

use freshet_storage::head::Head;
use freshet_storage::lineage::floor::Floor;

use super::*;

/// Until then it may be deposed, and its successor may end the log before an entry that has lost a key.
#[test]
fn a_claimant_tells_the_floor_where_the_log_ended_only_once_the_head_has_that() {
    let adjust = |plan: &mut Plan| (plan.indexers, plan.sponsors) = (0, 0);
    crate::tell(adjust, async |client| {
        let (world, (owner, _)) = (&client.fleet.world, create(client).await);
        sleep(ms(5_000)).await;
        let (head, floor) = (format!("heads/{NAME}"), format!("floors/{NAME}"));
        let head = || Head::decode(&world.storage.read(&head).unwrap()).unwrap();
        let name = freshet_model::Name::new(NAME).unwrap();
        let applied =
            || Floor::decode(&world.storage.read(&floor).unwrap(), &name).unwrap().applied;
        let (before, _no_floor) = (applied(), world.refuse_floor_swaps(owner, &floor));
        assert_eq!(client.try_once(owner, NAME, remove(2), ms(500)).await, Attempt::Unknown);
        client.fleet.kill(owner);
        let raised = async {
            world.wait_for(ms(60_000), || applied() > before).await.unwrap();
            assert!(head().epoch > before.epoch && !head().has_unrecorded_ends());
        };
        tokio::join!(client.perform(NAME, READ), raised);
    });
}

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
