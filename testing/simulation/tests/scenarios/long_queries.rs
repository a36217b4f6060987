//! Queries that outlast their deadline: which are waited for, and which get their 503 on time.

use std::sync::Arc;

use freshet_simulation::world::World;

use super::*;

/// The 10 s for which a read is held, the 2 s that a query may overrun them, and the way back.
const ON_TIME: Duration = Duration::from_millis(12_200);

/// A namespace whose every query reads its large rows from the bucket.
pub(super) struct Stage {
    pub world: Arc<World>,
    pub client: Client,
    pub owner: usize,
    other: usize,
    /// What one query reads.
    pub bytes: u64,
}

impl Stage {
    pub fn tell<T>(story: impl AsyncFnOnce(&Self) -> T) -> T {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.cache_bytes, plan.has_disks) = (1, false);
            let client = Client::new(Fleet::launch(&world, plan));
            client.fleet.settle().await;
            for id in BALLAST_ID..BALLAST_ID + 28 {
                client.perform(NAME, upsert(&client, [id], 0)).await;
            }
            client.await_index(NAME).await;
            sleep(ms(60_000)).await;
            let owner = client.fleet.holders(NAME)[0];
            let before = world.storage.downloaded_bytes(owner);
            succeed(&client, owner, READ).await;
            let bytes = (world.storage.downloaded_bytes(owner) - before) as u64;
            story(&Self { world, client, owner, other: (owner + 1) % 3, bytes }).await
        });
        told.unwrap()
    }

    /// Narrows the store's link in two stages, so that the nodes can learn its pace.
    async fn slow_down(&self) {
        let stretch_reads_to = |seconds| {
            let total_bytes_per_second = Some(self.bytes / seconds);
            let weather = Weather { total_bytes_per_second, ..Weather::fair(20..=50) };
            self.world.storage.set_weather(weather);
        };
        stretch_reads_to(5);
        succeed(&self.client, self.owner, READ).await;
        stretch_reads_to(15);
    }

    /// Whether one query through `router` is answered, and how long that takes to learn.
    async fn ask(&self, router: usize) -> (bool, Duration) {
        let began = self.world.now();
        let attempt = self.client.try_once(router, NAME, READ, ms(400_000)).await;
        (matches!(attempt, Attempt::Answered(_)), self.world.now() - began)
    }
}

#[test]
fn a_long_query_is_answered_through_a_third_node() {
    Stage::tell(async |stage| {
        let _cut = stage.world.sever(Place::Process(stage.owner), Place::Process(stage.other));
        // The first query is what shows that the link is bad.
        stage.ask(stage.other).await;
        stage.slow_down().await;
        let (is_answered, took) = stage.ask(stage.other).await;
        assert!(is_answered && took > ms(13_000), "{is_answered} after {took:?}");
    });
}

#[test]
fn a_query_whose_reads_stand_still_gets_its_503_on_time() {
    // A silent read fails after 5 s, and the router tries again. The delay moves that second attempt
    // across the deadline.
    for delay in [0, 1_500, 3_000, 4_500] {
        Stage::tell(async |stage| {
            let _held = [0, 1, 2].map(|node| stage.world.hold_downloads(node));
            let cut = stage.world.sever(Place::Process(stage.other), Place::Process(stage.owner));
            let mend = async {
                sleep(ms(delay)).await;
                drop(cut);
            };
            let ((), (is_answered, took)) = tokio::join!(mend, stage.ask(stage.other));
            assert!(!is_answered && took < ON_TIME, "{is_answered} after {took:?}");
        });
    }
}

#[test]
fn a_query_whose_owner_falls_silent_just_before_the_deadline_gets_its_503_on_time() {
    Stage::tell(async |stage| {
        stage.slow_down().await;
        let cut = async {
            sleep(ms(9_000)).await;
            let _cut = stage.world.sever(Place::Process(stage.owner), Place::Process(stage.other));
            sleep(ms(30_000)).await;
        };
        let ((), (is_answered, took)) = tokio::join!(cut, stage.ask(stage.other));
        assert!(!is_answered && took < ON_TIME, "{is_answered} after {took:?}");
    });
}

#[test]
#[should_panic(expected = "known bug long_queries_are_held")]
fn a_query_that_advances_is_held_no_longer_than_any_other_read() {
    let (_, took) = Stage::tell(async |stage| {
        stage.slow_down().await;
        stage.ask(stage.owner).await
    });
    assert!(took < ON_TIME, "known bug long_queries_are_held");
}
