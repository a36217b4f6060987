//! The emulator as a real S3 client sees it.
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "tests on real sockets")]

use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_emulator::{Config, Emulator, Faults, KeyKind, Latency, Profile, Stored};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use tempfile::TempDir;

struct Fixture {
    emulator: Emulator,
    s3: AmazonS3,
    folder: TempDir,
}

impl Fixture {
    async fn new() -> Self {
        Self::open(TempDir::new().unwrap()).await
    }

    async fn open(folder: TempDir) -> Self {
        let emulator = Emulator::start(Config::new(folder.path())).await.unwrap();
        Self { s3: client(&emulator, "first"), emulator, folder }
    }

    async fn put(&self, key: &str, body: &[u8], mode: PutMode) -> Result<PutMode, Error> {
        let saved = self.s3.put_opts(&key.into(), body.to_vec().into(), mode.into()).await?;
        Ok(PutMode::Update(saved.into()))
    }

    async fn get(&self, key: &str) -> Option<Bytes> {
        match self.s3.get(&key.into()).await {
            Err(Error::NotFound { .. }) => None,
            found => Some(found.unwrap().bytes().await.unwrap()),
        }
    }

    fn inject(&self, all: Profile) {
        self.emulator.set_faults(Faults { all, ..Faults::default() });
    }

    fn files(&self) -> usize {
        std::fs::read_dir(self.folder.path().join("files")).unwrap().count()
    }
}

fn client(emulator: &Emulator, name: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(emulator.url())
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id(name)
        .with_secret_access_key("any")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()
        .unwrap()
}

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < Duration::from_secs(30), "it never came true");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn one_of_many_racing_conditional_puts_wins() {
    let bucket = Fixture::new().await;
    let mut mode = PutMode::Create;
    for round in 0..10 {
        let body = |racer| format!("{round}.{racer} ").repeat(1 + round % 2 * 30_000).into_bytes();
        let bodies: Vec<_> = (0..16).map(body).collect();
        let race = join_all(bodies.iter().map(|body| bucket.put("key", body, mode.clone()))).await;
        let mut winners = race.into_iter().zip(&bodies).filter(|(outcome, _)| outcome.is_ok());
        let (outcome, body) = winners.next().unwrap();
        assert!(winners.next().is_none());
        assert_eq!(bucket.get("key").await.unwrap(), body[..]);
        mode = outcome.unwrap();
    }
    until(async || bucket.files() == 1).await;
}

#[tokio::test]
async fn tags_follow_content_and_govern_conditional_gets() {
    let bucket = Fixture::new().await;
    let mut tags = Vec::new();
    for body in ["a", "b", "a"] {
        tags.push(bucket.s3.put(&"key".into(), body.into()).await.unwrap().e_tag);
    }
    assert!(tags[0] == tags[2] && tags[0] != tags[1]);
    let get = async |if_match, if_none_match| {
        let options = GetOptions { if_match, if_none_match, ..GetOptions::default() };
        bucket.s3.get_opts(&"key".into(), options).await
    };
    assert!(matches!(get(None, tags[0].clone()).await, Err(Error::NotModified { .. })));
    assert!(matches!(get(tags[1].clone(), None).await, Err(Error::Precondition { .. })));
    assert!(get(tags[0].clone(), tags[1].clone()).await.is_ok());
}

#[tokio::test]
async fn ranges_cross_the_parts_of_a_multipart_object() {
    let bucket = Fixture::new().await;
    let (key, body) = (Path::from("large"), pattern((10 << 20) + 77));
    let mut upload = bucket.s3.put_multipart(&key).await.unwrap();
    for part in body.chunks(5 << 20) {
        upload.put_part(part.to_vec().into()).await.unwrap();
    }
    assert_eq!(bucket.get("large").await, None);
    upload.complete().await.unwrap();
    assert_eq!(bucket.get("large").await.unwrap(), body);
    for range in [0..1, (5 << 20) - 3..(10 << 20) + 3, 5 << 20..6 << 20] {
        let read = bucket.s3.get_range(&key, range.start as u64..range.end as u64).await;
        assert_eq!(read.unwrap(), body[range]);
    }
    let suffix = GetOptions { range: Some(GetRange::Suffix(100)), ..GetOptions::default() };
    let read = bucket.s3.get_opts(&key, suffix).await.unwrap().bytes().await.unwrap();
    assert_eq!(read, body[body.len() - 100..]);
    assert!(bucket.s3.get_range(&key, 11 << 20..12 << 20).await.is_err());

    bucket.s3.delete(&key).await.unwrap();
    until(async || bucket.files() == 0).await;
    assert_eq!(bucket.emulator.stats().stored, Stored::default());
}

#[tokio::test]
async fn listings_page_in_order_and_reflect_bulk_deletes() {
    let bucket = Fixture::new().await;
    let keys: Vec<Path> = (0..1200).map(|index| format!("a/{index:04}").into()).collect();
    let others = ["a0", "b/c/d", "b/c/e", "b/f"].map(Path::from);
    let puts = keys.iter().chain(&others).map(|key| bucket.s3.put(key, "".into()));
    futures::stream::iter(puts).buffer_unordered(64).try_collect::<Vec<_>>().await.unwrap();
    let after = async |offset: &str| -> Vec<Path> {
        let listing = bucket.s3.list_with_offset(Some(&"a".into()), &offset.into());
        listing.map_ok(|object| object.location).try_collect().await.unwrap()
    };
    assert_eq!(after("").await, keys);
    assert_eq!(after("a/0099").await, keys[100..]);
    let folded = bucket.s3.list_with_delimiter(Some(&"b".into())).await.unwrap();
    assert_eq!((folded.common_prefixes, folded.objects.len()), (vec!["b/c".into()], 1));

    let doomed = futures::stream::iter(keys[1..].to_vec()).map(Ok).boxed();
    bucket.s3.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(after("").await, keys[..1]);
}

#[tokio::test]
async fn a_restart_keeps_objects_and_removes_files_that_nothing_names() {
    let bucket = Fixture::new().await;
    let large = pattern(3 << 20);
    let next = bucket.put("p/roster", b"small", PutMode::Create).await.unwrap();
    bucket.put("p/namespaces/n/segments/1", &large, PutMode::Create).await.unwrap();
    let before = bucket.emulator.stats().stored_by_kind;
    assert_eq!(before[&KeyKind::Segments], Stored { objects: 1, bytes: 3 << 20 });
    bucket.emulator.stop().await;
    std::fs::write(bucket.folder.path().join("files/99"), "left by a crash").unwrap();

    let bucket = Fixture::open(bucket.folder).await;
    assert_eq!((bucket.emulator.stats().stored_by_kind, bucket.files()), (before, 1));
    bucket.put("p/roster", &large[1..], next).await.unwrap();
    assert_eq!(bucket.get("p/namespaces/n/segments/1").await.unwrap(), large);
}

#[tokio::test]
async fn a_cut_holds_one_client_until_it_heals() {
    let bucket = Fixture::new().await;
    let other = client(&bucket.emulator, "second");
    bucket.emulator.set_faults(Faults::cut(&["second"]));
    let held = tokio::spawn(async move { other.put(&"roster".into(), "held".into()).await });
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(bucket.get("roster").await.is_none() && !held.is_finished());

    bucket.emulator.set_faults(Faults { cut_replies: vec!["second".into()], ..Faults::default() });
    until(async || bucket.get("roster").await.is_some()).await;
    assert!(!held.is_finished());

    bucket.emulator.set_faults(Faults::default());
    held.await.unwrap().unwrap();
    let second = &bucket.emulator.stats().by_client["second"];
    assert_eq!((second.total.requests(), second.of(KeyKind::Roster).put_bytes), (1, 4));
}

#[tokio::test]
async fn refusals_store_nothing_but_lost_replies_do() {
    let bucket = Fixture::new().await;
    bucket.inject(Profile { conflict_share: 1.0, ..Profile::default() });
    assert!(
        bucket.put("key", b"1", PutMode::Create).await.unwrap_err().to_string().contains("409")
    );
    bucket.inject(Profile { unavailable_share: 1.0, ..Profile::default() });
    assert!(
        bucket.put("key", b"2", PutMode::Create).await.unwrap_err().to_string().contains("503")
    );

    bucket.inject(Profile { dropped_reply_share: 1.0, ..Profile::default() });
    assert!(matches!(bucket.put("key", b"3", PutMode::Create).await, Err(Error::Generic { .. })));
    assert_eq!(bucket.get("key").await.unwrap(), "3");

    let (start, late_put_ms) = (Instant::now(), Some(Latency::between(500, 500)));
    bucket.inject(Profile { late_put_share: 1.0, late_put_ms, ..Profile::default() });
    assert!(matches!(bucket.put("late", b"4", PutMode::Create).await, Err(Error::Generic { .. })));
    until(async || bucket.get("late").await.is_some()).await;
    assert!(start.elapsed() >= Duration::from_millis(499));
}

#[tokio::test]
async fn delays_and_the_bandwidth_cap_are_lower_bounds() {
    let bucket = Fixture::new().await;
    let latency = Some(Latency::between(30, 40));
    bucket.inject(Profile { latency, bandwidth_mib_s: Some(10), ..Profile::default() });
    assert!(millis(bucket.put("key", &pattern(2 << 20), PutMode::Create)).await >= 225);
    assert!(millis(bucket.get("key")).await >= 225);
    assert!(millis(bucket.s3.list(None).count()).await >= 295);
    bucket.inject(Profile { slow_share: 1.0, ..Profile::default() });
    assert!(millis(bucket.get("absent")).await >= 395);
}

async fn millis(request: impl Future) -> u128 {
    let start = Instant::now();
    request.await;
    start.elapsed().as_millis()
}
