//! A follower that becomes the owner has the last copy of an entry that the bucket has lost, and puts it back.

use super::*;

/// Both keys of each entry in the `lost` slots go, and then the owner. `story` is told of the follower.
fn tell_of_heir(lost: &[u64], story: impl AsyncFn(&Client, usize)) {
    for is_killed in [true, false] {
        tell(
            |plan| plan.indexers = 0,
            async |client| {
                let (owner, follower) = create_with_follower(client).await;
                let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
                fleet.stop(3 - owner - follower).await;
                succeed(client, owner, remove(1)).await;
                succeed(client, owner, upsert(client, [2, 30], 1)).await;
                sleep(ms(5_000)).await;
                let keys = Vec::from_iter(lost.iter().flat_map(|it| both_keys(1, *it)));
                let read = || Vec::from_iter(keys.iter().map(|key| storage.read(key)));
                let exact = read();
                assert!(exact.iter().all(Option::is_some) && fleet.followers(NAME) == [follower]);
                keys.iter().for_each(|key| storage.overwrite_one(key, None));
                if is_killed {
                    fleet.kill(owner);
                } else {
                    fleet.stop(owner).await;
                }
                story(client, follower).await;
                fleet.kill(follower);
                assert!(read() == exact, "the entries are not back");
            },
        );
    }
}

#[test]
fn a_follower_that_takes_over_puts_lost_entries_back_before_it_acknowledges_a_write() {
    for lost in [&[2][..], &[0, 1]] {
        tell_of_heir(lost, async |client, heir| succeed(client, heir, remove(3)).await);
    }
}

#[test]
fn a_long_tail_is_listed_in_place_of_a_read_of_each_entry() {
    tell(
        |plan| plan.indexers = 0,
        async |client| {
            let (owner, follower) = create_with_follower(client).await;
            let (fleet, storage) = (&client.fleet, &client.fleet.world.storage);
            fleet.stop(3 - owner - follower).await;
            let _no_folds = [owner, follower].map(|it| fleet.world.hold_uploads(it));
            for score in 0..400 {
                succeed(client, owner, upsert(client, [1], score)).await;
            }
            let lost = both_keys(1, 300);
            lost.iter().for_each(|key| storage.overwrite_one(key, None));
            fleet.kill(owner);
            succeed(client, follower, Operation::Read(Query::Size)).await;
            storage.limit_rate(60, false);
            let attempt = client.try_once(follower, NAME, remove(3), ms(7_000)).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
            assert!(lost.iter().all(|key| storage.read(key).is_some()));
            storage.limit_rate(0, false);
        },
    );
}

#[test]
fn it_puts_them_back_though_nobody_writes() {
    tell_of_heir(&[1], async |client, heir| {
        succeed(client, heir, Operation::Read(Query::Size)).await;
        sleep(ms(8_000)).await;
    });
}
