//! What changes under `freshet verify` is no damage.

use super::*;

/// A copy brings a schema and leaves the log's position alone, so the entries after it follow the old head too.
#[test]
fn a_copy_that_arrives_between_the_head_and_the_listing_raises_no_alarm() {
    tell_afresh(async |rig| {
        rig.write("source", &[1], &[]).await;
        rig.index("source").await;
        rig.write(NAME, &[1], &[]).await;
        assert_eq!(rig.delete(NAME).await, 200);
        rig.kill_indexer();

        let computer = Computer::new(&rig.world, "operator", Default::default());
        let host = computer.host();
        let bucket = rig.world.bucket(OPERATOR, &host);
        let verifier = Verifier { host: &host, bucket: &bucket, progress: &|_, _| {} };
        let held = rig.world.hold_listings(OPERATOR);
        let filling = async {
            sleep(ms(1_000)).await;
            let copy = json!({"copy_from_namespace": "source"});
            assert_eq!(rig.call("POST", "/v2/namespaces/tenant", copy, None).await.0, 200);
            rig.write(NAME, &[2], &[]).await;
            drop(held);
        };
        let name = Name::new(NAME).unwrap();
        let found = tokio::join!(verifier.verify(&name), filling).0.unwrap();
        assert_eq!(found.damage, [""; 0]);
        assert!(found.exists && found.segments == 1, "{found:?}");
    });
}

#[test]
fn what_an_older_owner_has_collected_of_a_copys_restore_point_is_no_damage() {
    use freshet_storage::head::{Head, past::Past, restore_points::RestorePoint};
    use freshet_storage::retention::copies::CopyId;

    tell_afresh(async |rig| {
        rig.append(NAME, 0..3).await;
        rig.index(NAME).await;
        sleep(ms(120_000)).await;
        rig.lose_mirrors().await;
        let mut head = Head::decode(&rig.world.storage.read("heads/tenant").unwrap()).unwrap();
        let (contents, log) = (head.contents.clone().unwrap().into(), [head.epoch.start()]);
        let (properties, purging, old_entries) = Default::default();
        let past =
            Past { contents, log: log.into_iter().collect(), properties, purging, old_entries };
        let destination = freshet_model::Name::new("copy").unwrap();
        let readers =
            [CopyId { destination, generation: head.generation, key: None, request: None }].into();
        head.restore_points.add(RestorePoint { readers, ..RestorePoint::new(1, past) });
        rig.replace("heads/tenant", Some(head.encode()));
        let found = rig.verify().await.remove(0);
        assert!(found.damage.is_empty() && found.lost_history.is_empty(), "{found:?}");
    });
}

#[test]
fn a_digest_that_is_lost_or_cut_short_is_reported() {
    tell_afresh(async |rig| {
        let row = json!({"upsert_rows": [{"id": 1}]});
        assert_eq!(rig.call("POST", "/v2/namespaces/tenant", row, Some("key")).await.0, 200);
        sleep(ms(700_000)).await;
        let found = rig.verify().await.remove(0);
        assert!(found.lost_history.is_empty() && found.lost_digests.is_empty(), "{found:?}");
        let mut keys = rig.world.storage.objects.contents().into_keys();
        let key = keys.find(|key| key.starts_with("digests/")).unwrap();
        for damaged in [Some(rig.world.storage.read(&key).unwrap().slice(..10)), None] {
            rig.replace(&key, damaged);
            let found = rig.verify().await.remove(0);
            assert!(
                matches!(&found.lost_digests[..], [(lost, _)] if lost.contains(&key)),
                "{found:?}"
            );
            assert_eq!(found.lost_history, [""; 0]);
        }
    });
}
