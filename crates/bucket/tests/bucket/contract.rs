//! What Freshet assumes of a store, checked alike on every store we can run.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::doctor::{Check, Doctor};
use freshet_bucket::{
    Bucket, CloudStore, Created, FolderStore, MemoryStore, Precondition, Progress, Store,
    StoreError, Swapped, parse_upload_note,
};
use freshet_emulator::{Config, Emulator, Faults, Latency, Profile};
use freshet_host::Host;
use freshet_local::{Azurite, ExternalBucket, Seaweed};
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use tempfile::TempDir;

/// SeaweedFS takes a second to settle a race of four.
const RACERS: usize = 2;
const RACES: usize = 30;
/// Of an upload that has just begun.
const PARTS_IN_FLIGHT: usize = 4;

pub fn connect(bucket: &ExternalBucket, prefix: &str) -> Arc<dyn Store> {
    CloudStore::with_settings(&format!("{}{prefix}", bucket.location), bucket.variables()).unwrap()
}

pub async fn emulator(data: &TempDir) -> (Emulator, ExternalBucket) {
    let emulator = Emulator::start(Config::new(data.path())).await.unwrap();
    let [location, access_key, secret_key] = ["s3://bucket", "tests", "any"].map(String::from);
    let bucket = ExternalBucket { location, endpoint: emulator.url(), access_key, secret_key };
    (emulator, bucket)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_in_memory_keeps_the_contract() {
    keeps_the_contract(Arc::new(MemoryStore::new())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clusters_folder_keeps_the_contract() {
    let data = TempDir::new().unwrap();
    keeps_the_contract(Arc::new(FolderStore::for_cluster(data.path()).unwrap())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_emulator_keeps_the_contract() {
    let data = TempDir::new().unwrap();
    let (_emulator, bucket) = emulator(&data).await;
    keeps_the_contract(connect(&bucket, "")).await;
    keeps_the_contract(connect(&bucket, "/under/a-prefix")).await;
    an_unfinished_upload_is_listed_and_can_be_aborted(&*connect(&bucket, "/uploads")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS; `scripts/test rust` installs it and runs this"]
async fn seaweedfs_keeps_the_contract() {
    let data = TempDir::new().unwrap();
    let server = Seaweed::start(data.path()).await.unwrap();
    keeps_the_contract(connect(&server.bucket(), "/under/a-prefix")).await;
    an_unfinished_upload_is_listed_and_can_be_aborted(&*connect(&server.bucket(), "/uploads"))
        .await;
    let store = connect(&server.bucket(), "/hidden");
    for folder in ["namespaces/docs.versions/", "namespaces/.uploads/"] {
        let key = format!("{folder}log/1/2");
        store.put(&key, "rows".into(), Precondition::None).await.unwrap();
        for prefix in [folder, &format!("{folder}log/")] {
            assert_eq!(store.list(prefix, None, 9).await.unwrap().len(), 1, "{prefix}");
        }
    }
    let no_bucket = connect(&server.bucket(), "-absent").get("key", None).await;
    assert!(no_bucket.is_err(), "a missing bucket must not pass for an empty one");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Azurite; `scripts/test rust` installs it and runs this"]
async fn azurite_keeps_the_contract() {
    let data = TempDir::new().unwrap();
    let server = Azurite::start(data.path()).await.unwrap();
    let store = connect(&server.bucket(), "/under/a-prefix");
    keeps_the_contract(store.clone()).await;
    let absent = connect(&server.bucket(), "-absent");
    assert!(absent.get("key", None).await.is_err(), "a missing container passed for an empty one");
    assert!(absent.list("", None, 1).await.is_err());
    for key in ["heads/a.", "namespaces/a./log"] {
        assert!(store.put(key, "body".into(), Precondition::None).await.is_err(), "{key}");
    }
}

/// Starts an upload of twelve parts, and leaves it standing once it has sent some.
async fn stall_an_upload<'a>(
    store: &'a dyn Store,
    progress: &'a Progress,
) -> BoxFuture<'a, Result<(), StoreError>> {
    let mut upload = store.put_large("large", Bytes::from(vec![7; 96 << 20]), progress);
    send_a_part(&mut upload, progress).await;
    upload
}

async fn send_a_part(upload: &mut BoxFuture<'_, Result<(), StoreError>>, progress: &Progress) {
    let before = progress.received_bytes();
    while progress.received_bytes() == before {
        assert!(futures::poll!(&mut *upload).is_pending(), "the upload ended");
        tokio::task::yield_now().await;
    }
}

async fn keys(store: &dyn Store) -> Vec<String> {
    store.list("", None, 10).await.unwrap().into_iter().map(|listed| listed.key).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Azurite; `scripts/test rust` installs it and runs this"]
async fn on_azure_an_unfinished_upload_is_listed_and_its_abort_harms_no_object() {
    let data = TempDir::new().unwrap();
    let server = Azurite::start(data.path()).await.unwrap();
    let (store, progress) = (&*connect(&server.bucket(), ""), Progress::default());
    let upload = stall_an_upload(store, &progress).await;
    let listed = keys(store).await;
    assert_eq!(listed, ["large", "large.upload-"], "the parts, and their note");
    let notes = &listed[1..];
    drop(upload);
    store.delete(notes).await.unwrap();
    // A part that was on its way may land after any deletion, and is then listed again.
    let mut is_empty = false;
    for _ in 0..=PARTS_IN_FLIGHT {
        let left = keys(store).await;
        is_empty |= left.is_empty();
        assert!(left.iter().all(|key| key == "large"), "{left:?}");
        store.delete(&left).await.unwrap();
    }
    assert!(is_empty, "the parts cannot be deleted");

    // A note that outlives its upload costs the object nothing.
    store.put("large", "whole".into(), Precondition::None).await.unwrap();
    store.delete(notes).await.unwrap();
    assert_eq!(store.get("large", None).await.unwrap().unwrap().body, "whole");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Azurite; `scripts/test rust` installs it and runs this"]
async fn on_azure_parts_that_are_sent_after_an_abort_are_listed_though_their_sender_dies() {
    let data = TempDir::new().unwrap();
    let server = Azurite::start(data.path()).await.unwrap();
    let (store, progress) = (&*connect(&server.bucket(), ""), Progress::default());
    let mut upload = stall_an_upload(store, &progress).await;
    store.delete(&keys(store).await).await.unwrap();
    // At most four parts were on their way, so one of the next five is sent only now.
    while progress.received_bytes() < 48 << 20 {
        send_a_part(&mut upload, &progress).await;
    }
    std::mem::forget(upload);
    assert_eq!(keys(store).await, ["large"]);
    assert!(store.get("large", None).await.unwrap().is_none());
}

/// This runs our code for Google, but shows nothing about their service.
#[tokio::test(flavor = "multi_thread")]
async fn the_emulator_keeps_the_contract_in_googles_protocol() {
    let data = TempDir::new().unwrap();
    let (_emulator, bucket) = emulator(&data).await;
    let bucket = ExternalBucket { location: "gs://bucket".into(), ..bucket };
    keeps_the_contract(connect(&bucket, "/under/a-prefix")).await;
    an_unfinished_upload_is_listed_and_can_be_aborted(&*connect(&bucket, "/uploads")).await;
    assert_eq!(connect(&bucket, "").rewrite_interval(), Duration::from_secs(1));
}

/// Without batches, Google's client deletes ten keys at a time. These take longer than any one call may.
#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_keys_are_deleted_though_the_store_takes_them_a_few_at_a_time() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    let store = connect(&ExternalBucket { location: "gs://bucket".into(), ..bucket }, "");
    let names: Vec<_> = (0..1000).map(|slot| format!("log/{slot:04}")).collect();
    store.put(&names[999], "entry".into(), Precondition::None).await.unwrap();
    let all = Profile { latency: Some(Latency::between(130, 130)), ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    Bucket::new(Host::system(1), store.clone()).delete(&names).await.unwrap();
    assert_eq!(keys(&*store).await, [""; 0]);
}

/// The client library's own retries would turn each of these successes into a refusal.
#[tokio::test(flavor = "multi_thread")]
async fn over_real_sockets_a_lone_writer_is_never_told_that_it_lost() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    let store = connect(&bucket, "");
    let inject = |all| emulator.set_faults(Faults { all, ..Faults::default() });
    inject(Profile { dropped_reply_share: 1.0, ..Profile::default() });
    let reply = store.put("lost", "body".into(), Precondition::Absent).await;
    assert!(matches!(reply, Err(StoreError::Failed(_))));

    inject(Profile {
        unavailable_share: 0.1,
        conflict_share: 0.2,
        dropped_reply_share: 0.2,
        late_put_share: 0.2,
        late_put_ms: Some(Latency::between(0, 100)),
        ..Profile::default()
    });
    let bucket = Bucket::new(Host::system(1), store);
    let mut tag = None;
    for revision in 0..60 {
        tag = Some(loop {
            match bucket.swap("head", tag.as_ref(), revision.to_string().into()).await {
                Swapped::Saved(tag) => break tag,
                Swapped::NotSaved => panic!("fenced by nobody at revision {revision}"),
                Swapped::Unknown(_) => {}
            }
        });
    }
    inject(Profile::default());
    assert_eq!(bucket.get("head").await.unwrap().unwrap().body, "59");
}

/// A cap can only make transfers slower, so this holds on a busy machine too.
#[tokio::test(flavor = "multi_thread")]
async fn the_emulators_caps_on_bandwidth_are_shared_by_all_connections() {
    let (data, host) = (TempDir::new().unwrap(), Host::system(1));
    let (emulator, bucket) = emulator(&data).await;
    let store = connect(&bucket, "");
    let body = Bytes::from_iter((0..1_000_000_u32).map(|it| (it % 251) as u8));
    let of_client = Profile { link_mb_s: Some(20.0), ..Profile::default() };
    let caps = [
        Faults { all: of_client, ..Faults::default() },
        Faults { total_mb_s: Some(20.0), ..Faults::default() },
    ];
    for faults in caps {
        emulator.set_faults(faults);
        let began = host.now();
        join_all((0..8).map(|_| store.put("key", body.clone(), Precondition::None))).await;
        let found = join_all((0..8).map(|_| store.get("key", None))).await;
        assert!(found.into_iter().all(|it| it.unwrap().unwrap().body == body));
        assert!(host.now() - began > Duration::from_millis(750));
    }
}

pub async fn an_unfinished_upload_is_listed_and_can_be_aborted(store: &dyn Store) {
    let body = Bytes::from(vec![7; 20 << 20]);
    // The upload moves only when it is polled, so it stands still like a paused or dead indexer's.
    let progress = Progress::default();
    let mut upload = store.put_large("large", body.clone(), &progress);
    let note = loop {
        assert!(futures::poll!(&mut upload).is_pending(), "the upload left no note");
        if let Some(listed) = store.list("", None, 10).await.unwrap().pop() {
            break listed.key;
        }
    };
    assert_eq!(parse_upload_note(&note).unwrap().0, "large");
    // The second time, the upload is already gone.
    for _ in 0..2 {
        store.delete(std::slice::from_ref(&note)).await.unwrap();
    }
    assert!(upload.await.is_err(), "an aborted upload was completed");
    assert_eq!(store.list("", None, 10).await.unwrap(), []);

    store.put_large("large", body, &progress).await.unwrap();
    assert_eq!(store.list("", None, 10).await.unwrap().len(), 1, "the note goes with the upload");
}

async fn keeps_the_contract(store: Arc<dyn Store>) {
    let bucket = Bucket::new(Host::system(2), store.clone());
    bucket.probe().await.unwrap();
    Doctor::new(bucket.clone(), 1, 2).check(Check::Digests).await.unwrap();
    conditions_are_honoured(&*store).await;
    a_tag_repeats_only_if_the_body_does(&*store).await;
    a_race_has_one_winner(&bucket).await;
    objects_of_any_size_are_read_whole_and_by_range(&bucket).await;
    a_range_beyond_the_end_is_empty_and_no_failure(&bucket).await;
    a_copy_outlives_its_original(&bucket).await;
    listings_take_any_prefix_and_resume_after_any_key(&bucket).await;
    many_keys_are_listed_and_deleted(&*store, &bucket).await;
}

/// As when a segment has been cut short, which is damage and must not pass for an outage.
async fn a_range_beyond_the_end_is_empty_and_no_failure(bucket: &Bucket) {
    for bytes in [0, 100] {
        let key = format!("short/{bytes}");
        bucket.put(&key, vec![7; bytes as usize].into()).await.unwrap();
        for range in [bytes..bytes + 1, 1000..5 << 20] {
            assert_eq!(bucket.get_range(&key, range).await.unwrap(), Some(Bytes::new()));
        }
    }
}

async fn a_copy_outlives_its_original(bucket: &Bucket) {
    // The largest is stored in parts.
    for bytes in [0, 100, 40 << 20] {
        let body = Bytes::from_iter((0..bytes).map(|offset: u64| (offset % 251) as u8));
        let [from, to, never] = ["from", "to", "never"].map(|it| format!("copies/{it}-{bytes}"));
        bucket.put(&from, body.clone()).await.unwrap();
        assert!(bucket.copy(&from, &to, bytes).await.unwrap());
        bucket.delete(std::slice::from_ref(&from)).await.unwrap();
        assert!(bucket.get(&to).await.unwrap().unwrap().body == body);
        assert!(!bucket.copy(&from, &never, bytes).await.unwrap());
        assert!(bucket.get(&never).await.unwrap().is_none());
    }
}

async fn conditions_are_honoured(store: &dyn Store) {
    let put = async |key, body: &'static str, when| store.put(key, body.into(), when).await;
    let refused = |reply| matches!(reply, Err(StoreError::Refused));
    assert!(store.get("conditions", None).await.unwrap().is_none());
    let first = put("conditions", "1", Precondition::Absent).await.unwrap();
    assert!(refused(put("conditions", "2", Precondition::Absent).await));
    let second = put("conditions", "3", Precondition::Matches(first.clone())).await.unwrap();
    assert!(refused(put("conditions", "4", Precondition::Matches(first.clone())).await));
    assert!(refused(put("absent", "5", Precondition::Matches(first)).await));
    let found = store.get("conditions", None).await.unwrap().unwrap();
    assert_eq!((found.body, found.tag), ("3".into(), second));
    assert!(store.get("absent", Some(0..1)).await.unwrap().is_none());
}

/// Why swapped bodies must be unique. A stand-in whose tags never repeat would hide the mistake.
async fn a_tag_repeats_only_if_the_body_does(store: &dyn Store) {
    let put = async |body: &'static str| {
        store.put("tags", body.into(), Precondition::None).await.unwrap()
    };
    let (a, b, a_again, a_revised) =
        (put("A 1").await, put("B 2").await, put("A 1").await, put("A 3").await);
    assert!(a != b && a != a_revised && a_again != b && a_again != a_revised);
    // Azure gives every write a new tag.
    assert_eq!(a == a_again, !store.location().starts_with("az://"));
    let stale = store.put("tags", "C".into(), Precondition::Matches(a)).await;
    assert!(matches!(stale, Err(StoreError::Refused)));
}

async fn a_race_has_one_winner(bucket: &Bucket) {
    for race in 0..RACES {
        let key = format!("races/{race}");
        let body = |stage: &str, racer: usize| Bytes::from(format!("{stage} {racer}"));
        let created =
            join_all((0..RACERS).map(|racer| bucket.create(&key, body("created", racer)))).await;
        let stored = bucket.get(&key).await.unwrap().unwrap();
        for (racer, outcome) in created.into_iter().enumerate() {
            match outcome {
                Created::Ours(_) => assert_eq!(stored.body, body("created", racer)),
                Created::Theirs(theirs) => {
                    assert!(theirs.body == stored.body && theirs.body != body("created", racer))
                }
                Created::Unknown(error) => panic!("{error}"),
            }
        }
        let swap = |racer| bucket.swap(&key, Some(&stored.tag), body("swapped", racer));
        let swapped = join_all((0..RACERS).map(swap)).await;
        let stored = bucket.get(&key).await.unwrap().unwrap();
        assert!(stored.body.starts_with(b"swapped"));
        for (racer, outcome) in swapped.into_iter().enumerate() {
            assert_eq!(matches!(outcome, Swapped::Saved(_)), stored.body == body("swapped", racer));
        }
    }
}

async fn objects_of_any_size_are_read_whole_and_by_range(bucket: &Bucket) {
    for size in [0, 1000, (33 << 20) + 5] {
        let key = format!("sizes/{size}");
        let body: Bytes = (0..size).map(|index: u64| (index % 251) as u8).collect();
        bucket.put(&key, body.clone()).await.unwrap();
        assert!(bucket.get(&key).await.unwrap().unwrap().body == body);
        for range in [size / 7..size / 2, size.saturating_sub(10)..size * 2] {
            let expected = body.slice(range.start as usize..range.end.min(size) as usize);
            assert!(bucket.get_range(&key, range).await.unwrap().unwrap() == expected);
        }
    }
}

async fn listings_take_any_prefix_and_resume_after_any_key(bucket: &Bucket) {
    let keys = [
        "heads/A",
        "heads/a",
        "heads/a-b",
        "heads/a.b",
        "heads/a_b",
        "heads/ab",
        "heads/b",
        "headstone",
    ];
    for key in keys {
        bucket.put(key, key.into()).await.unwrap();
    }
    let list = async |prefix, after, limit| {
        let listed = bucket.list(prefix, after, limit).await.unwrap();
        assert!(listed.iter().all(|line| line.bytes == line.key.len() as u64));
        listed.into_iter().map(|line| line.key).collect::<Vec<_>>()
    };
    assert_eq!(list("heads/", None, 100).await, keys[..7]);
    assert_eq!(list("heads/a", None, 100).await, keys[1..6]);
    assert_eq!(list("heads/a", None, 1).await, keys[1..2]);
    assert_eq!(list("heads/a", Some("heads/a"), 100).await, keys[2..6]);
    assert_eq!(list("heads/a.", None, 100).await, keys[3..4]);
    assert_eq!(list("heads/", Some("heads/a"), 2).await, keys[2..4]);
    assert_eq!(list("heads/", Some("heads/aa"), 100).await, keys[5..7]);
    assert_eq!(list("heads/b", Some("heads/a"), 100).await, keys[6..7]);
    assert_eq!(list("heads/", Some("heads/b"), 100).await, [""; 0]);
    assert_eq!(list("nothing/", None, 100).await, [""; 0]);
}

async fn many_keys_are_listed_and_deleted(store: &dyn Store, bucket: &Bucket) {
    let mut keys: Vec<_> = (0..1100).map(|slot| format!("log/{}/{slot:04}", slot / 600)).collect();
    // One request each. The bucket would hedge a slow one, and the loser may land after the delete.
    let put = async |key| drop(store.put(key, "entry".into(), Precondition::None).await.unwrap());
    stream::iter(keys.iter().map(String::as_str)).for_each_concurrent(16, put).await;
    let first = bucket.list("log/", None, 1000).await.unwrap();
    let second = bucket.list("log/", Some(&first[999].key), 1000).await.unwrap();
    assert!(first.iter().chain(&second).map(|line| &line.key).eq(&keys));
    keys.push("log/never-written".into());
    bucket.delete(&keys).await.unwrap();
    assert_eq!(bucket.list("log/", None, 1000).await.unwrap(), []);
}
