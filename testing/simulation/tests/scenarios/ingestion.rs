//! One namespace that is written without pause, while its indexers or a part of the store are slow.

use std::collections::BTreeMap;

use freshet_storage::head::Head;

use super::*;

/// A full fold is a quarter of this.
const BACKLOG_BYTES: u64 = 64 << 10;
/// A batch of so many rows in this time fills that in about eight seconds.
const BATCH_ROWS: u64 = 24;
const BATCH_GAP: Duration = ms(400);

fn small_backlog(plan: &mut Plan) {
    plan.settings.backlog_limit_bytes = BACKLOG_BYTES;
    // No request is then slow enough to be hedged, so a second read shows that work was lost.
    plan.weather = Weather::fair(150..=150);
}

/// Each batch overwrites half of the last, and none may be refused.
async fn write_steadily(client: &Client, owner: usize, batches: std::ops::Range<u64>) {
    for batch in batches {
        let first = batch * BATCH_ROWS / 2;
        let write = succeed(client, owner, upsert(client, first..first + BATCH_ROWS, 0));
        tokio::join!(write, sleep(BATCH_GAP));
    }
}

/// Creates `NAME` and writes one more entry. Gives the owner, and that entry's key.
async fn begin_tail(client: &Client) -> (usize, String) {
    let (owner, _) = create(client).await;
    client.await_index(NAME).await;
    let storage = &client.fleet.world.storage;
    storage.take_requests();
    write_steadily(client, owner, 0..1).await;
    let mut requests = storage.take_requests().into_iter();
    (owner, requests.find(|it| it.verb == Verb::Put && it.key.contains(FIRST_KEY)).unwrap().key)
}

/// How often the indexer has asked for each entry but the `slow` one, in log order.
fn reads_of_other_entries(client: &Client, slow: &str) -> Vec<usize> {
    let mut reads = BTreeMap::new();
    for request in client.fleet.world.storage.take_requests() {
        if request.from == INDEXER && request.key.contains(FIRST_KEY) && request.key != slow {
            *reads.entry(request.key).or_default() += 1;
        }
    }
    reads.into_values().collect()
}

#[test]
fn writes_go_on_while_no_merge_ends() {
    tell(small_backlog, async |client| {
        let (owner, _) = create(client).await;
        let stall = client.fleet.world.hold_downloads(INDEXER);
        write_steadily(client, owner, 0..400).await;
        let segments = || client.fleet.world.storage.named_segments(NAME).len();
        assert!(segments() > 64, "{}", segments());
        client.perform(NAME, READ).await;
        drop(stall);
        client.fleet.world.wait_for(ms(120_000), || segments() < 8).await.unwrap();
    });
}

#[test]
fn writes_go_on_while_one_of_two_indexers_ends_no_job() {
    tell(
        |plan| (small_backlog(plan), plan.indexers = 2).0,
        async |client| {
            let (owner, _) = create(client).await;
            client.await_index(NAME).await;
            let _stall = client.fleet.world.hold_segments(INDEXER);
            write_steadily(client, owner, 0..100).await;
        },
    );
}

#[test]
fn writes_go_on_while_indexers_are_killed_with_their_folds() {
    tell(
        |plan| (small_backlog(plan), plan.indexers = 3).0,
        async |client| {
            let ((owner, _), fleet) = (create(client).await, &client.fleet);
            let kill = async {
                for victim in [0, 1, 2, 0].map(|it| INDEXER + it) {
                    let stall = fleet.world.hold_segments(victim);
                    sleep(ms(4_000)).await;
                    fleet.kill(victim);
                    drop(stall);
                    fleet.start(victim);
                    sleep(ms(5_000)).await;
                }
            };
            tokio::join!(kill, write_steadily(client, owner, 0..100));
        },
    );
}

#[test]
fn a_fold_that_outlasts_its_time_limit_in_slow_parts_of_the_store_reads_nothing_twice() {
    tell(small_backlog, async |client| {
        let ((owner, slow), world) = (begin_tail(client).await, &client.fleet.world);
        let (read, upload) =
            (world.hold_log_read(INDEXER, slow.clone()), world.hold_segments(INDEXER));
        write_steadily(client, owner, 1..4).await;
        sleep(ms(22_000)).await;
        drop(read);
        sleep(ms(22_000)).await;
        drop(upload);
        client.await_index(NAME).await;
        assert_eq!(reads_of_other_entries(client, &slow), [1; 3]);
    });
}

#[test]
fn the_folds_after_one_that_keeps_failing_are_built_once_and_published_after_it() {
    tell(small_backlog, async |client| {
        let ((owner, slow), world) = (begin_tail(client).await, &client.fleet.world);
        let read = world.hold_log_read(INDEXER, slow.clone());
        write_steadily(client, owner, 1..16).await;
        // Its rows are in the fold that fails, so the last fold's tombstones must be kept.
        succeed(client, owner, remove(1)).await;
        sleep(ms(100_000)).await;
        assert!(world.storage.named_segments(NAME).len() <= 1, "a fold was published beyond a gap");
        client.perform(NAME, READ).await;
        drop(read);
        client.await_index(NAME).await;
        let reads = reads_of_other_entries(client, &slow);
        assert!(reads[0] > 1 && reads.ends_with(&[1; 8]), "{reads:?}");
    });
}

#[test]
fn folds_that_wait_behind_a_failed_one_bring_nothing_back_after_a_deletion() {
    tell(small_backlog, async |client| {
        let ((owner, slow), world) = (begin_tail(client).await, &client.fleet.world);
        let read = world.hold_log_read(INDEXER, slow);
        write_steadily(client, owner, 1..16).await;
        sleep(ms(33_000) + world.dice.span(ms(8_000))).await;
        client.perform(NAME, Operation::Delete).await;
        drop(read);
        client.perform(NAME, upsert(client, 500..503, 0)).await;
        client.await_index(NAME).await;
        client.perform(NAME, READ).await;
    });
}

#[test]
fn a_busy_namespace_drops_its_expired_receipts_with_its_folds() {
    tell(
        |plan| (small_backlog(plan), plan.settings.idempotency_window = ms(20_000)).0,
        async |client| {
            let ((owner, _), storage) = (create(client).await, &client.fleet.world.storage);
            // Merges would swap the head too.
            let _stall = client.fleet.world.hold_downloads(INDEXER);
            let head = || Head::decode(&storage.read(&format!("heads/{NAME}")).unwrap()).unwrap();
            write_steadily(client, owner, 0..100).await;
            let before = head();
            write_steadily(client, owner, 100..200).await;
            let after = head();
            let swaps = (after.revision - before.revision) as usize;
            let folds = after.segments().len() - before.segments().len();
            // Receipts are looked through for a digest once in each window, which takes a swap.
            assert!(folds > 10 && swaps <= folds + 3, "{swaps} swaps for {folds} folds");
            let kept = after.receipts.len();
            assert!((1..folds).contains(&kept), "{kept} objects of receipts");
        },
    );
}
