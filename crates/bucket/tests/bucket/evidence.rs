//! A write counts only on evidence that the store has its very bytes.

use bytes::Bytes;
use freshet_bucket::{CloudStore, Precondition, Progress};
use freshet_emulator::{Defect, Faults, Profile};
use freshet_local::ExternalBucket;
use tempfile::TempDir;

use crate::contract::{connect, emulator};

#[tokio::test(flavor = "multi_thread")]
async fn a_put_that_is_damaged_on_its_way_is_neither_saved_nor_acknowledged() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    let all = Profile { damaged_put_share: 1.0, ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    for location in ["s3://bucket", "gs://bucket"] {
        let store = connect(&ExternalBucket { location: location.into(), ..bucket.clone() }, "");
        for bytes in [1, 1 << 20] {
            let body = Bytes::from(vec![7; bytes]);
            assert!(store.put("key", body.clone(), Precondition::None).await.is_err());
            assert!(store.put("key", body.clone(), Precondition::Absent).await.is_err());
            assert!(store.put_large("key", body, &Progress::default()).await.is_err());
            assert!(store.get("key", None).await.unwrap().is_none(), "{location}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_put_is_not_acknowledged_even_if_the_store_ignores_its_digest() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    let store = connect(&bucket, "");
    store.put("sound", "body".into(), Precondition::Absent).await.unwrap();
    assert_eq!(emulator.stats().all.total.get, 0, "a reply with the digest needs no reading back");
    let defect = Some((Defect::IgnoresDigest, 1.0));
    let all = Profile { damaged_put_share: 1.0, defect, ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    assert!(store.put("key", "body".into(), Precondition::Absent).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crc_guards_a_put_as_well_as_an_md5_does() {
    let data = TempDir::new().unwrap();
    let (emulator, bucket) = emulator(&data).await;
    let settings = bucket.variables().into_iter().chain([("AWS_CHECKSUM_ALGORITHM", "crc64nvme")]);
    let store = CloudStore::with_settings(&bucket.location, settings).unwrap();
    let (body, progress) = (Bytes::from(vec![7; 1 << 20]), Progress::default());
    store.put("whole", body.clone(), Precondition::Absent).await.unwrap();
    assert_eq!(emulator.stats().all.total.get, 0, "a reply with the CRC needs no reading back");
    store.put_large("parts", body.clone(), &progress).await.unwrap();
    assert_eq!(store.get("parts", None).await.unwrap().unwrap().body, body);
    assert!(store.refuses_damage("key", body.clone()).await.unwrap());

    let all = Profile { damaged_put_share: 1.0, ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    assert!(store.put("key", body.clone(), Precondition::Absent).await.is_err());
    assert!(store.put_large("key", body.clone(), &progress).await.is_err());
    assert!(store.get("key", None).await.unwrap().is_none());

    let defect = Some((Defect::IgnoresDigest, 1.0));
    let all = Profile { damaged_put_share: 1.0, defect, ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    assert!(store.put("key", body.clone(), Precondition::Absent).await.is_err());
    assert!(!store.refuses_damage("other", body).await.unwrap());
}
