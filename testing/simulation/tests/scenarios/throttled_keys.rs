//! Each write waits for objects that are written again and again, which some stores allow only slowly.

use super::*;

#[test]
fn writes_share_swaps_of_a_floor_that_takes_one_a_second() {
    let told = world::run(0, async |world| {
        world.storage.throttle("", ms(1_000));
        let client = Client::new(Fleet::launch(&world, Plan::default()));
        client.fleet.settle().await;
        let (owner, _) = create(&client).await;
        let write = async |id: u64| {
            sleep(ms(10 * id)).await;
            let attempt = client.attempt(owner, NAME, &remove(id), None, ms(4_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
        };
        join_all((0..600).map(write)).await;
    });
    told.unwrap();
}

/// As on R2, which speaks S3's protocol.
#[test]
fn a_limit_on_each_floor_that_nobody_has_announced_holds_up_no_write_for_long() {
    let told = world::run(0, async |world| {
        world.storage.throttle("floors/", ms(1_000));
        let mut plan = Plan::default();
        plan.weather = Weather::fair(20..=40);
        world.storage.set_weather(plan.weather.clone());
        let client = Client::new(Fleet::launch(&world, plan));
        client.fleet.settle().await;
        client.fleet.await_sponsors().await;
        let keep_writing = async |number: u64| {
            let name = format!("tenant-{number}");
            client.perform(&name, upsert(&client, [0], 0)).await;
            sleep(ms(5_000)).await;
            for id in 0..100 {
                let attempt =
                    client.attempt(0, &name, &upsert(&client, [id % 9], 0), None, ms(2_500)).await;
                assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
                sleep(ms(100)).await;
            }
        };
        join_all((0..60).map(keep_writing)).await;
    });
    told.unwrap();
}

#[test]
fn service_is_normal_soon_after_one_kind_of_key_takes_writes_again() {
    for prefix in ["floors/", "roster-pulses/", "roster-floor"] {
        let told = world::run(0, async |world| {
            let client = Client::new(Fleet::launch(&world, Plan::default()));
            client.fleet.settle().await;
            let (_, other) = create(&client).await;
            world.storage.throttle(prefix, ms(1_000_000));
            // Each key takes one write, so it is the second takeover that is held up.
            for _ in 0..2 {
                let owner = client.fleet.holders(NAME)[0];
                client.fleet.kill(owner);
                client.fleet.start(owner);
                sleep(ms(5_000)).await;
                client.try_once(other, NAME, remove(1), ms(30_000)).await;
                succeed(&client, other, READ).await;
            }
            sleep(ms(130_000)).await;
            world.storage.throttle("", ms(0));
            sleep(ms(10_000)).await;
            let attempt = client.try_once(other, NAME, remove(2), ms(3_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{prefix}: {attempt:?}");
            client.check();
        });
        told.unwrap();
    }
}
