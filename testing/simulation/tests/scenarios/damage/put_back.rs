//! Old and lost heads that pass every read by key, so that only a listing gives them away.

use super::*;

/// Ample for a listing and the reads that follow it.
const LISTING_TIME: Duration = ms(8_000);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    OldHead,
    DeletedHead,
    NoTrace,
}

const HARMS: [Harm; 3] = [Harm::OldHead, Harm::DeletedHead, Harm::NoTrace];

/// Harms an idle namespace while the cluster runs, or `is_stopped`, and then tells `story`.
fn after(harm: Harm, is_stopped: bool, story: impl AsyncFnOnce(&Rig)) {
    let adjust = |plan: &mut Plan| plan.settings.idle_release = ms(30_000);
    let told = tell_adjusted(0, &Objects::new(), adjust, async |rig| {
        rig.write(NAME, &[1, 2, 3], &[]).await;
        rig.index(NAME).await;
        if harm == Harm::DeletedHead {
            assert_eq!(rig.delete(NAME).await, 200);
            sleep(ms(600_000)).await;
        }
        let older = rig.objects();
        rig.write(NAME, &[4], &[1]).await;
        rig.index(NAME).await;
        sleep(ms(120_000)).await;
        assert!(rig.fleet.holders(NAME).is_empty());
        if is_stopped {
            rig.kill_all_and_let_requests_land().await;
        }
        rig.keys("chores/").iter().for_each(|marker| drop(rig.replace(marker, None)));
        let is_ours = |key: &str| key.contains(NAME) && !key.starts_with("chores/");
        for (key, body) in older.into_iter().filter(|(key, _)| is_ours(key)) {
            let is_lost = harm == Harm::NoTrace && !key.starts_with("namespaces/");
            rig.replace(&key, (!is_lost).then_some(body));
        }
        if is_stopped {
            rig.restart_node().await;
        }
        story(rig).await;
    });
    told.unwrap_or_else(|reason| panic!("{harm:?}: {reason}"));
}

#[test]
fn after_a_full_stop_the_very_first_request_is_refused() {
    for harm in HARMS {
        after(harm, true, async |rig| assert_eq!(rig.rows(NAME).await, Err(500)));
        after(harm, true, async |rig| assert_eq!(rig.try_write(NAME, &[9], &[], None).await, 500));
        after(harm, true, async |rig| assert_eq!(rig.delete(NAME).await, 500));
    }
}

#[test]
fn a_running_cluster_notices_seconds_after_the_first_request() {
    for (harm, is_written) in HARMS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        after(harm, false, async |rig| {
            if is_written {
                rig.try_write(NAME, &[9], &[], None).await;
            } else {
                drop(rig.rows(NAME).await);
            }
            sleep(LISTING_TIME).await;
            assert_eq!(rig.rows(NAME).await, Err(500), "{is_written}");
        });
    }
}

/// Its old owner cannot be fenced, so nobody claims it, and a follower would stand in.
#[test]
fn no_follower_stands_in_for_the_owner_of_a_head_that_was_put_back() {
    let adjust = |plan: &mut Plan| (plan.sponsors, plan.indexers) = (3, 3);
    let told = tell_adjusted(0, &Objects::new(), adjust, async |rig| {
        rig.write(NAME, &[1, 2, 3], &[]).await;
        rig.index(NAME).await;
        let older = rig.objects();
        rig.write(NAME, &[4], &[1]).await;
        rig.index(NAME).await;
        rig.fleet.await_sponsors().await;
        rig.fleet.addresses().for_each(|it| rig.fleet.vanish(it));
        sleep(ms(1_000)).await;
        for (key, body) in older.into_iter().filter(|(key, _)| key.contains(NAME)) {
            rig.replace(&key, Some(body));
        }
        rig.fleet.replace_all().await;
        assert_eq!(rig.rows(NAME).await, Err(500));
    });
    told.unwrap();
}

#[test]
fn queries_of_absent_names_make_few_listings() {
    tell_afresh(async |rig| {
        rig.world.storage.take_requests();
        for _ in 0..3 {
            let names = Vec::from_iter((0..400).map(|number| format!("absent-{number}")));
            let answers = join_all(names.iter().map(|name| rig.rows(name))).await;
            assert!(answers.iter().all(|it| *it == Err(404)));
        }
        sleep(LISTING_TIME).await;
        let sent = rig.world.storage.take_requests();
        let listings = sent.iter().filter(|it| it.verb == Verb::List && it.key.contains("absent"));
        assert_eq!(listings.count(), 256);
    });
}

#[test]
fn a_takeover_waits_for_no_listing_even_just_after_a_full_stop() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            fleet.replace_all().await;
            let (owner, other) = create(client).await;
            fleet.await_sponsors().await;
            let _held = Vec::from_iter(fleet.addresses().map(|it| world.hold_listings(it)));
            fleet.kill(owner);
            let killed = world.now();
            succeed(client, other, READ).await;
            assert!(world.now() - killed < ms(5_000), "it took {:?}", world.now() - killed);
        },
    );
}

#[test]
#[should_panic(expected = "known bug wrong_head")]
fn a_running_cluster_never_answers_from_a_head_that_was_put_back_with_its_floor() {
    after(Harm::OldHead, false, async |rig| {
        assert!(rig.rows(NAME).await == Err(500), "known bug wrong_head");
    });
}

#[test]
#[should_panic(expected = "known bug missing_head")]
fn a_running_cluster_never_takes_a_name_that_lost_every_trace_for_unused() {
    after(Harm::NoTrace, false, async |rig| {
        assert!(rig.rows(NAME).await != Err(404), "known bug missing_head");
    });
}
