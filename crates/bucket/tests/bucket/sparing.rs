//! Sparing reads give whole objects, and only a few large ones at a time.

use freshet_scripted::{Scripted, take};
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn a_sparing_read_gives_the_whole_object_and_a_small_one_in_one_request() {
    let (store, bucket) = Scripted::new();
    for (bytes, requests) in [(0, 2), (100, 1), (32 << 10, 2), (300 << 10, 3), (17 << 20, 5)] {
        let tag = store.plant("key", vec![7; bytes]).await;
        let object = bucket.sparing().get("key").await.unwrap().unwrap();
        assert_eq!((object.body.len(), object.tag, take(&store.gets)), (bytes, tag, requests));
    }
}

#[tokio::test(start_paused = true)]
async fn sparing_reads_of_large_objects_take_turns() {
    let (store, bucket) = Scripted::new();
    store.plant("key", vec![7; 12 << 20]).await;
    let read = async |_| store.timed(bucket.sparing().get("key")).await.1;
    let ends = join_all((0..40).map(read)).await;
    assert!(ends.iter().all(|end| ends.iter().filter(|it| *it == end).count() <= 4), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn a_replay_peeks_at_hundreds_of_objects_at_once_however_small_its_node() {
    let (store, bucket) = Scripted::new();
    store.plant("key", vec![7; 100]).await;
    bucket.limit_reads(0);
    let replay = bucket.replaying();
    let peek = async |_| store.timed(replay.get_range("key", 0..33)).await.1;
    let alone = peek(0).await;
    assert_eq!(join_all((0..300).map(peek)).await, [alone; 300]);
}
