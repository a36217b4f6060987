//! Sound stores differ in small ways, none of which may stop a call or mislead it.

use bytes::Bytes;
use freshet_bucket::{Bucket, CloudStore, Created};
use freshet_emulator::{Emulator, Faults, Quirk};
use freshet_host::Host;
use freshet_local::Client;
use tempfile::TempDir;

use crate::contract::{an_unfinished_upload_is_listed_and_can_be_aborted, connect, emulator};

fn imitate(emulator: &Emulator, quirk: Quirk) {
    emulator.set_faults(Faults { quirks: vec![quirk], ..Faults::default() });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_has_a_note_though_its_id_is_too_long_for_one_name() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    imitate(&emulator, Quirk::ShortNames);
    an_unfinished_upload_is_listed_and_can_be_aborted(&*connect(&bucket, "")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_the_store_will_never_take_is_soon_given_up() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    imitate(&emulator, Quirk::ShortNames);
    let bucket = Bucket::new(Host::system(1), connect(&bucket, ""));
    let error = bucket.put(&"x".repeat(250), vec![0; 32 << 20].into()).await.unwrap_err();
    assert!(error.to_string().contains("KeyTooLongError"), "{error}");
    assert_eq!(emulator.stats().all.total.put, 3, "each attempt begins one upload");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_write_is_settled_though_its_refusal_is_a_closed_connection() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    imitate(&emulator, Quirk::ClosesToRefuse);
    let bucket = Bucket::new(Host::system(1), connect(&bucket, ""));
    bucket.put("slot", "seal".into()).await.unwrap();
    let outcome = bucket.create("slot", vec![7; 1 << 20].into()).await;
    assert!(matches!(&outcome, Created::Theirs(found) if found.body == "seal"), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_passes_over_the_markers_of_folders() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    for key in ["top/", "top/a-b", "top/a/", "top/b//c", "top/d", "top/e/"] {
        let path = format!("/_control/objects/bucket/{key}");
        Client::new(&emulator.url()).send("PUT", &path, Bytes::new()).await.unwrap().ok().unwrap();
    }
    let store = connect(&bucket, "");
    let next = async |after| store.list("top/", after, 1).await.unwrap().pop().map(|it| it.key);
    assert_eq!(next(None).await.unwrap(), "top/a-b");
    assert_eq!(next(Some("top/a-b")).await.unwrap(), "top/d");
    assert_eq!(next(Some("top/d")).await, None);
}

#[test]
fn a_directory_bucket_is_refused_by_name() {
    let keys = [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];
    let error = CloudStore::with_settings("s3://ours--usw2-az1--x-s3/prefix", keys).err().unwrap();
    assert!(error.to_string().contains("S3 Express One Zone"), "{error}");
}

#[tokio::test]
async fn a_token_that_the_store_echoes_is_in_no_error() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = [
        ("AWS_ENDPOINT", &*format!("http://{}", listener.local_addr().unwrap())),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "a"),
        ("AWS_SECRET_ACCESS_KEY", "b"),
        ("AWS_SESSION_TOKEN", "hunter2"),
    ];
    let store = CloudStore::with_settings("s3://bucket", settings).unwrap();
    let echo = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        assert!(socket.read(&mut [0; 8192]).await.unwrap() > 0);
        let reply = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n\
                     <Error><Code>ExpiredToken</Code><Token-0>hunter2</Token-0></Error>";
        socket.write_all(reply.as_bytes()).await.unwrap();
    };
    let error = futures::join!(store.get("key", None), echo).0.unwrap_err().to_string();
    assert!(error.contains("ExpiredToken") && !error.contains("hunter2"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_has_told_its_time_after_one_read() {
    let data = TempDir::new().unwrap();
    let (_emulator, bucket) = emulator(&data).await;
    Bucket::new(Host::system(1), connect(&bucket, "")).put("roster", "a".into()).await.unwrap();
    let store = connect(&bucket, "");
    store.get("roster", None).await.unwrap();
    assert!(store.time_of_day().is_some());
}

#[tokio::test]
async fn every_read_tells_the_stores_time_unless_a_cache_has_answered() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = [
        ("AWS_ENDPOINT", &*format!("http://{}", listener.local_addr().unwrap())),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "a"),
        ("AWS_SECRET_ACCESS_KEY", "b"),
    ];
    let store = CloudStore::with_settings("s3://bucket", settings).unwrap();
    // To the process, it is as if its own clock had stood still, and had then run fast.
    for (hour, age, expected) in [(1, 0, 1), (5, 0, 5), (3, 0, 3), (2, 3600, 3)] {
        let answer = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            assert!(socket.read(&mut [0; 8192]).await.unwrap() > 0);
            let date = format!("Thu, 01 Jan 1970 0{hour}:00:00 GMT");
            let reply = format!(
                "HTTP/1.1 206 Partial Content\r\nConnection: close\r\nDate: {date}\r\nAge: {age}\r\n\
                 Last-Modified: {date}\r\nETag: \"a\"\r\nContent-Range: bytes 0-0/9\r\nContent-Length: 1\r\n\r\na"
            );
            socket.write_all(reply.as_bytes()).await.unwrap();
        };
        futures::join!(store.get("key", Some(0..1)), answer).0.unwrap();
        assert_eq!(store.time_of_day().unwrap().end() / 3_600_000, expected);
    }
}
