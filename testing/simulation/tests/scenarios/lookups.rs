//! Writes that read rows which no cache holds.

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
