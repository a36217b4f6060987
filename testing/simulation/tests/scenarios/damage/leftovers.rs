//! What stays in the bucket after a crash or while a namespace is damaged, and what makes it go.

use freshet_cluster::PULSES_PREFIX;

use super::*;

const HOUR: Duration = ms(3_600_000);
const SECRET: &str = "a value that was deleted";

#[test]
fn the_pulse_of_a_process_that_crashed_is_deleted_and_no_other() {
    tell_afresh(async |rig| {
        let before = rig.keys(PULSES_PREFIX);
        rig.restart_node().await;
        assert_eq!(rig.keys(PULSES_PREFIX).len(), 3);
        sleep(2 * HOUR + ms(10_000)).await;
        let after = rig.keys(PULSES_PREFIX);
        assert_eq!((after.len(), after.intersection(&before).count()), (2, 1));
    });
}

/// Nothing is deleted before the repair, since it may be needed for that.
#[test]
fn a_damaged_namespace_never_says_that_it_is_purged_and_is_purged_after_either_repair() {
    for is_put_back in [true, false] {
        tell_afresh(async |rig| {
            let has_secret = || {
                let holds =
                    |body: &[u8]| body.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
                rig.world.storage.plain_contents().values().any(|body| holds(body))
            };
            let rows = json!({"upsert_rows": [{"id": 1, "tenant": SECRET}, {"id": 2}]});
            assert_eq!(rig.call("POST", "/v2/namespaces/tenant", rows, None).await.0, 200);
            rig.index(NAME).await;
            rig.kill_indexer();
            rig.write(NAME, &[], &[1]).await;
            let key = slot(NAME, 1, 1);
            let exact = rig.replace(&key, None);
            rig.restart_node().await;
            rig.fleet.start(NODE + 1);
            let purge = async |method, body| {
                rig.call(method, "/v1/namespaces/tenant/purge", body, None).await.0
            };
            assert_eq!([purge("POST", json!({})).await, purge("GET", Value::Null).await], [500; 2]);
            assert!(has_secret());
            if is_put_back {
                rig.replace(&key, exact);
                rig.restart_node().await;
                assert_eq!(purge("POST", json!({})).await, 200);
            } else {
                assert_eq!(rig.delete(NAME).await, 200);
            }
            let deadline = rig.world.now() + HOUR;
            while has_secret() {
                assert!(rig.world.now() < deadline);
                sleep(ms(10_000)).await;
            }
        });
    }
}

/// A store may refuse for good to delete one object, such as one under a legal hold.
#[test]
fn objects_that_cannot_be_deleted_keep_no_others_in_the_bucket() {
    collect_beside_locked_objects(Some(Duration::ZERO), HOUR / 4);
}

#[test]
fn undeletable_objects_keep_no_others_past_the_deadline_of_a_deletion_that_could_be_undone() {
    collect_beside_locked_objects(None, HOUR);
}

fn collect_beside_locked_objects(retention: Option<Duration>, collected_within: Duration) {
    let adjust = |plan: &mut Plan| plan.settings.retention = retention;
    for is_inherited in [false, true] {
        tell_adjusted(0, &Objects::new(), adjust, async |rig| {
            rig.kill_indexer();
            rig.append(NAME, 0..40).await;
            let locked = BTreeSet::from([0, 1, 17].map(|place| slot(NAME, 1, place)));
            rig.world.storage.lock_against_deletion(locked.clone());
            assert_eq!(rig.delete(NAME).await, 200);
            if is_inherited {
                rig.restart_node().await;
            }
            let entries = || {
                let log = (0..40).map(|place| slot(NAME, 1, place));
                BTreeSet::from_iter(log.filter(|key| rig.world.storage.read(key).is_some()))
            };
            sleep(collected_within).await;
            assert_eq!(entries(), locked);
            rig.world.storage.lock_against_deletion(BTreeSet::new());
            sleep(HOUR).await;
            assert_eq!(entries(), BTreeSet::new());
        })
        .unwrap();
    }
}

#[test]
fn the_probes_of_a_killed_process_are_deleted_and_the_doctors_verdict_is_not() {
    tell_afresh(async |rig| {
        let dead = [
            format!("probes/{:016x}-challenge", 7),
            format!("probes/{:032x}-taken", 7),
            format!("probes/{:032x}-doctor/a", 7),
        ];
        let kept = ["probes/a-strangers", "probes/unsafe"].map(String::from);
        dead.iter().chain(&kept).for_each(|key| drop(rig.replace(key, Some("x".into()))));
        sleep(ms(3_700_000)).await;
        assert_eq!(rig.keys("probes/").len(), 5, "one look cannot tell that they are unused");
        sleep(ms(3_600_000)).await;
        assert_eq!(rig.keys("probes/"), kept.into());
    });
}
