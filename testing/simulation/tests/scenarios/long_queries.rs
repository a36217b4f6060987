//! Queries that outlast their deadline: which are waited for, and which get their 503 on time.

use std::sync::Arc;

use freshet_simulation::world::World;
use serde_json::{Value, json};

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
        Self::tell_with(|_| {}, story)
    }

    fn tell_with<T>(adjust: impl FnOnce(&mut Plan), story: impl AsyncFnOnce(&Self) -> T) -> T {
        let told = world::run(0, async |world| {
            let mut plan = Plan::default();
            (plan.cache_bytes, plan.has_disks) = (1, false);
            adjust(&mut plan);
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

    /// Deletes every row, and asks for a purge. That takes the segments out of the head with little reading.
    async fn replace_segments(&self) -> Vec<String> {
        let Self { world, client, .. } = self;
        let segments = world.storage.named_segments(NAME);
        let deletes = Vec::from_iter(BALLAST_ID..BALLAST_ID + 28);
        client.perform(NAME, Operation::Write(Batch { deletes, ..Batch::default() })).await;
        client.manage("POST", format!("/v1/namespaces/{NAME}/purge"), Value::Null).await;
        let are_replaced =
            || world.storage.named_segments(NAME).iter().all(|it| !segments.contains(it));
        world.wait_for(ms(60_000), are_replaced).await.unwrap();
        segments
    }

    fn holds_any(&self, keys: &[String]) -> bool {
        keys.iter().any(|key| self.world.storage.read(key).is_some())
    }

    async fn is_purging(&self) -> bool {
        let status = self.client.manage("GET", format!("/v1/namespaces/{NAME}/purge"), Value::Null);
        status.await["is_purging"].as_bool().unwrap()
    }

    /// Like [`Self::ask`], for 16 searches in one request. The first owner reads for only one in each `pause`.
    async fn ask_slowly(&self, pause: Duration) -> (bool, Duration) {
        self.ask_slowly_for(1, pause).await
    }

    /// The same, for searches of so many `rows`, which may take several rounds of reads.
    async fn ask_slowly_for(&self, rows: u32, pause: Duration) -> (bool, Duration) {
        let Self { world, client, .. } = self;
        let trickle = async {
            loop {
                let held = world.hold_downloads(self.owner);
                sleep(pause).await;
                drop(held);
                sleep(ms(1)).await;
            }
        };
        let search = json!({"rank_by": ["id", "asc"], "top_k": rows, "include_attributes": true});
        let request = http::Request::post(format!("/v2/namespaces/{NAME}/query"));
        let (body, began) = (json!({"queries": vec![search; 16]}), world.now());
        tokio::select! {
            biased;
            status = keys::send(client, self.other, request, body) => (status == 200, world.now() - began),
            never = trickle => never,
        }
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

fn without_grace(plan: &mut Plan) {
    plan.settings.grace = ms(0);
}

#[test]
fn a_long_query_keeps_its_segments_and_a_purge_is_done_only_after_it() {
    Stage::tell_with(without_grace, async |stage| {
        let purge = async {
            sleep(ms(2_000)).await;
            let segments = stage.replace_segments().await;
            while stage.is_purging().await {
                sleep(ms(200)).await;
            }
            assert!(!stage.holds_any(&segments), "the purge was done early");
        };
        let ((), (is_answered, took)) = tokio::join!(purge, stage.ask_slowly(ms(1_000)));
        // Had it begun again, it would have had no rows to read.
        assert!(is_answered && took > ms(16_000), "{is_answered} after {took:?}");
    });
}

#[test]
fn a_query_keeps_its_segments_for_a_tenth_of_the_time_to_purge() {
    let adjust = |plan: &mut Plan| {
        (plan.settings.grace, plan.settings.purge_within) = (ms(0), ms(1_200_000));
    };
    Stage::tell_with(adjust, async |stage| {
        let purge = async {
            sleep(ms(2_000)).await;
            stage.replace_segments().await;
        };
        let ((), (is_answered, took)) = tokio::join!(purge, stage.ask_slowly_for(28, ms(2_500)));
        assert!(is_answered && took > ms(115_000), "{is_answered} after {took:?}");
    });
}

#[test]
fn a_query_that_would_put_a_purge_off_loses_its_segments_and_begins_again() {
    Stage::tell_with(with_prompt_purges, async |stage| {
        let purge = async {
            sleep(ms(2_000)).await;
            let segments = stage.replace_segments().await;
            let wait = stage.world.wait_for(ms(23_000), || !stage.holds_any(&segments));
            wait.await.expect("the segments were spared for too long")
        };
        let (spared, (is_answered, took)) = tokio::join!(purge, stage.ask_slowly(ms(3_000)));
        assert!(is_answered && spared > ms(15_000), "{is_answered} after {took:?}, {spared:?}");
    });
}

#[test]
fn a_long_query_is_answered_though_its_owner_stops_and_the_successor_replaces_its_segments() {
    Stage::tell_with(without_grace, async |stage| {
        let stop = async {
            sleep(ms(9_000)).await;
            let replace = async {
                let has_left = || !stage.client.fleet.holders(NAME).contains(&stage.owner);
                stage.world.wait_for(ms(60_000), has_left).await.unwrap();
                stage.replace_segments().await;
            };
            tokio::join!(stage.client.fleet.stop(stage.owner), replace);
        };
        let ((), (is_answered, took)) = tokio::join!(stop, stage.ask_slowly(ms(1_000)));
        assert!(is_answered && took > ms(12_000), "{is_answered} after {took:?}");
    });
}

#[test]
fn a_query_that_a_stopping_node_cannot_wait_for_begins_again_on_another() {
    Stage::tell(async |stage| {
        let stop = async {
            sleep(ms(1_000)).await;
            stage.client.fleet.stop(stage.owner).await;
        };
        let ((), (is_answered, took)) = tokio::join!(stop, stage.ask_slowly(ms(2_000)));
        assert!(is_answered && took > ms(15_000), "{is_answered} after {took:?}");
    });
}

fn with_prompt_purges(plan: &mut Plan) {
    (plan.settings.grace, plan.settings.purge_within) = (ms(0), ms(20_000));
}

#[test]
fn long_queries_that_overlap_for_ever_keep_no_deleted_namespace_past_its_deadline() {
    Stage::tell_with(with_prompt_purges, async |stage| {
        let ask = async |number| {
            sleep(ms(500) * number).await;
            loop {
                stage.ask_slowly(ms(4_000)).await;
                sleep(ms(100)).await;
            }
        };
        let delete = async {
            sleep(ms(3_000)).await;
            let segments = stage.world.storage.named_segments(NAME);
            stage.client.perform(NAME, Operation::Delete).await;
            stage.world.wait_for(ms(23_000), || !stage.holds_any(&segments)).await.unwrap();
        };
        tokio::select! {
            biased;
            () = delete => {}
            _ = join_all((0..4).map(ask)) => {}
        }
    });
}

#[test]
#[should_panic(expected = "known bug slow_query_beside_a_stop")]
fn a_long_query_is_answered_though_a_purge_takes_its_segments_in_every_attempt() {
    Stage::tell_with(with_prompt_purges, async |stage| {
        let Stage { world, client, .. } = stage;
        let rewrite = async {
            loop {
                // By then the query has begun, or begun again.
                sleep(ms(9_000)).await;
                let segments = world.storage.named_segments(NAME);
                client.perform(NAME, upsert(client, BALLAST_ID..BALLAST_ID + 28, 0)).await;
                client.manage("POST", format!("/v1/namespaces/{NAME}/purge"), Value::Null).await;
                world.wait_for(ms(60_000), || !stage.holds_any(&segments)).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            (is_answered, took) = stage.ask_slowly(ms(4_000)) => {
                assert!(is_answered, "known bug slow_query_beside_a_stop: refused after {took:?}");
            }
            never = rewrite => never,
        }
    });
}
