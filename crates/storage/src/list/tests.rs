use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshet_scripted::{Fate, Scripted, ms, take};

use super::*;

const DELETED: Floor = Floor { exists: false, ..Floor::LOWEST };

/// A store that is as slow to list as the reference bucket.
async fn with_deleted_names(count: usize) -> (Arc<Scripted>, Bucket) {
    let (store, bucket) = Scripted::new();
    for number in 0..count {
        let name = Name::new(&format!("gone-{number}")).unwrap();
        store.plant(&paths::head(&name), "odd").await;
        store.plant(&paths::floor(&name), DELETED.encode(&name)).await;
    }
    store.weather(|_| Fate::Takes(ms(1500)));
    (store, bucket)
}

#[tokio::test(start_paused = true)]
async fn names_that_an_earlier_build_deleted_are_passed_over_without_a_write() {
    let (store, bucket) = Scripted::new();
    let name = Name::new("gone").unwrap();
    store.plant(&paths::head(&name), "odd").await;
    store.plant(&paths::floor(&name), DELETED.encode_by_parity(&name)).await;
    let listed = list(&store.host, &bucket, &[""], None, 10).await;
    assert_eq!(listed.unwrap().names, []);
    assert_eq!(store.puts.load(Ordering::SeqCst), 0);
}

/// Each of their floors must be read, which here takes 150 ms.
#[tokio::test(start_paused = true)]
async fn a_listing_passes_fewer_names_if_an_earlier_build_deleted_them() {
    for (deleted, found) in [(15_000, Ok(1)), (17_000, Err(too_slow()))] {
        let (store, bucket) = Scripted::new();
        for number in 0..deleted {
            let name = Name::new(&format!("gone-{number}")).unwrap();
            store.plant(&paths::head(&name), "odd").await;
            store.plant(&paths::floor(&name), DELETED.encode_by_parity(&name)).await;
        }
        store.plant(&format!("{}live", paths::HEADS), "even").await;
        // A read is counted just before its fate is decided, which tells it from a listing.
        let counter = Arc::downgrade(&store);
        store.weather(move |_| {
            let is_read = take(&counter.upgrade().unwrap().gets) > 0;
            Fate::Takes(ms(if is_read { 150 } else { 1500 }))
        });
        let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
        assert_eq!(listed.map(|page| page.names.len()), found, "{deleted} in {took:?}");
        assert!(took <= ms(46_000));
        assert_eq!(take(&store.puts), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_very_many_deleted_namespaces_ends_with_an_error() {
    let (store, bucket) = with_deleted_names(40_000).await;
    let listed = list(&store.host, &bucket, &[""], None, 10).await;
    assert!(matches!(listed, Err(Error::Unavailable(_))));
    assert!(list(&store.host, &bucket, &["gone-1"], None, 10).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn names_among_very_many_deleted_ones_are_listed_in_short_pages_and_in_time() {
    let (store, bucket) = with_deleted_names(40_000).await;
    let mut live = Vec::from_iter((0..40).map(|number| format!("gone-{number}000-not")));
    live.sort();
    for name in &live {
        store.plant(&format!("{}{name}", paths::HEADS), "even").await;
    }
    let (mut listed, mut more) = (Vec::<String>::new(), true);
    while more {
        let after = listed.last().map(String::as_str);
        let (page, took) = store.timed(list(&store.host, &bucket, &[""], after, 100)).await;
        let page = page.unwrap();
        assert!(took <= ms(10_000) && !(page.more && page.names.is_empty()));
        listed.extend(page.names.iter().map(Name::to_string));
        more = page.more;
    }
    assert_eq!(listed, live);
}

#[tokio::test(start_paused = true)]
async fn a_count_is_never_cut_short() {
    for (deleted, counted) in [(10_000, Ok(2)), (40_000, Err(too_slow()))] {
        let (store, bucket) = with_deleted_names(deleted).await;
        for name in ["early", "late"] {
            store.plant(&format!("{}{name}", paths::HEADS), "even").await;
        }
        assert_eq!(count(&store.host, &bucket, &[""], 10).await, counted);
    }
}

#[tokio::test(start_paused = true)]
async fn all_of_a_keys_prefixes_share_one_time_limit() {
    let (store, bucket) = with_deleted_names(10_000).await;
    store.plant(&format!("{}early", paths::HEADS), "even").await;
    let (page, took) = store.timed(list(&store.host, &bucket, &["e", "g"], None, 10)).await;
    assert_eq!(page, Ok(NamePage { names: vec![Name::new("early").unwrap()], more: true }));
    assert!(took <= ms(10_000));
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_the_bucket_ignores_is_held_no_longer_than_any_other_read() {
    let (store, bucket) = Scripted::new();
    store.weather(|_| Fate::Hangs);
    let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
    assert!(matches!(listed, Err(Error::Unavailable(_))) && took <= ms(10_000));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug listing_takes_too_long")]
async fn a_namespace_is_listed_behind_any_number_of_deleted_ones() {
    let (store, bucket) = with_deleted_names(40_000).await;
    store.plant(&format!("{}live", paths::HEADS), "even").await;
    assert_eq!(list(&store.host, &bucket, &["l"], None, 10).await.unwrap().names.len(), 1);
    let listed = list(&store.host, &bucket, &[""], None, 10).await;
    assert!(listed.is_ok_and(|it| it.names.len() == 1), "known bug listing_takes_too_long");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known bug listing_takes_too_long")]
async fn a_listing_is_held_no_longer_than_any_other_read() {
    let (store, bucket) = with_deleted_names(10_000).await;
    let (_, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
    assert!(took <= ms(12_000), "known bug listing_takes_too_long");
}
