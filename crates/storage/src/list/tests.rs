//! Listings of a scripted store, on a simulated clock.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshet_scripted::{Fate, Scripted, ms, take};

use super::*;
use crate::lineage::current_head::name_note_bytes;
use crate::paths;

const DELETED: Floor = Floor { exists: false, ..Floor::LOWEST };

async fn plant_live(store: &Scripted, name: &str) {
    let name = Name::new(name).unwrap();
    store.plant(&paths::head(&name), "even").await;
    store.plant(&paths::used_name(&name), vec![0; name_note_bytes() as usize]).await;
}

/// A store that is as slow to list as the reference bucket.
async fn with_deleted_names(count: usize) -> (Arc<Scripted>, Bucket) {
    with_deleted((0..count).map(|number| format!("gone-{number}"))).await
}

async fn with_deleted(names: impl Iterator<Item = String>) -> (Arc<Scripted>, Bucket) {
    let (store, bucket) = Scripted::new();
    for name in names.map(|name| Name::new(&name).unwrap()) {
        store.plant(&paths::head(&name), "odd").await;
        store.plant(&paths::floor(&name), DELETED.encode(&name)).await;
    }
    store.weather(|_| Fate::Takes(ms(1500)));
    (store, bucket)
}

/// The same with a live name behind them. Each of their floors must be read, which here takes 150 ms.
async fn with_names_that_an_earlier_build_deleted(count: usize) -> (Arc<Scripted>, Bucket) {
    let (store, bucket) = Scripted::new();
    for number in 0..count {
        let name = Name::new(&format!("gone-{number}")).unwrap();
        store.plant(&paths::head(&name), "odd").await;
        store.plant(&paths::floor(&name), DELETED.encode_by_parity(&name)).await;
    }
    plant_live(&store, "live").await;
    // A read is counted just before its fate is decided, which tells it from a listing.
    let counter = Arc::downgrade(&store);
    store.weather(move |_| {
        let is_read = take(&counter.upgrade().unwrap().gets) > 0;
        Fate::Takes(ms(if is_read { 150 } else { 1500 }))
    });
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

#[tokio::test(start_paused = true)]
async fn a_listing_passes_fewer_names_if_an_earlier_build_deleted_them() {
    for (deleted, found) in [(15_000, Ok(1)), (17_000, Ok(1)), (40_000, Err(too_slow()))] {
        let (store, bucket) = with_names_that_an_earlier_build_deleted(deleted).await;
        let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
        assert_eq!(listed.map(|page| page.names.len()), found, "{deleted} in {took:?}");
        assert!(took <= ms(46_000));
        assert_eq!(take(&store.puts), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_very_many_deleted_namespaces_ends_with_an_error() {
    let (store, bucket) = with_names_that_an_earlier_build_deleted(40_000).await;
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
        plant_live(&store, name).await;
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
    let stores = [
        (with_deleted_names(10_000).await, Ok(2)),
        (with_deleted_names(40_000).await, Ok(2)),
        (with_names_that_an_earlier_build_deleted(10_000).await, Ok(2)),
        (with_names_that_an_earlier_build_deleted(40_000).await, Err(too_slow())),
    ];
    for ((store, bucket), counted) in stores {
        for name in ["early", "live"] {
            plant_live(&store, name).await;
        }
        assert_eq!(count(&store.host, &bucket, &[""], 10).await, counted);
    }
}

#[tokio::test(start_paused = true)]
async fn all_of_a_keys_prefixes_share_one_time_limit() {
    let (store, bucket) = with_names_that_an_earlier_build_deleted(10_000).await;
    plant_live(&store, "early").await;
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
async fn a_namespace_is_listed_behind_any_number_of_deleted_ones() {
    let (store, bucket) = with_deleted_names(40_000).await;
    plant_live(&store, "live").await;
    assert_eq!(list(&store.host, &bucket, &["l"], None, 10).await.unwrap().names.len(), 1);
    let listed = list(&store.host, &bucket, &[""], None, 10).await;
    assert!(listed.is_ok_and(|it| it.names.len() == 1));
}

#[tokio::test(start_paused = true)]
async fn a_listing_is_held_no_longer_than_any_other_read() {
    let (store, bucket) = with_deleted_names(10_000).await;
    let (_, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
    assert!(took <= ms(12_000));
}

#[tokio::test(start_paused = true)]
async fn a_namespace_is_listed_behind_any_number_that_an_earlier_build_deleted() {
    let (store, bucket) = with_names_that_an_earlier_build_deleted(17_000).await;
    let listed = list(&store.host, &bucket, &[""], None, 10).await;
    assert!(listed.is_ok_and(|it| it.names.len() == 1), "before the mending");
    mend_live_keys(&store.host, &bucket).await.unwrap();
    let (listed, took) = store.timed(list(&store.host, &bucket, &[""], None, 10)).await;
    assert!(listed.is_ok_and(|it| it.names.len() == 1) && took <= ms(10_000), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn spans_that_are_listed_side_by_side_miss_no_name_and_repeat_none_whatever_its_shape() {
    fn scrambled(number: u64) -> u64 {
        number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
    let shapes: [fn(u64) -> String; 5] = [
        |number| number.to_string(),
        |number| format!("matter-{number:08}"),
        |number| format!("{:016x}", scrambled(number)),
        |number| format!("firm-{:x}.case_{}", scrambled(number % 37), number / 37),
        |number| format!("run-{}-chunks", 1_700_000_000 + number * number / 100),
    ];
    for shape in shapes {
        // Those of the first shape lie on the very cuts.
        let is_live = |number: &u64| number.is_multiple_of(1000) || *number < 100;
        let names = |live| (0..60_000).filter(move |it| is_live(it) == live).map(shape);
        let (store, bucket) = with_deleted(names(false)).await;
        let live = std::collections::BTreeSet::from_iter(names(true));
        for name in &live {
            plant_live(&store, name).await;
        }
        let mut page = list(&store.host, &bucket, &[""], None, 1000).await.unwrap();
        let mut listed = Vec::new();
        listed.extend(page.names.iter().map(Name::to_string));
        // One page after another, these names would take ten such calls.
        if page.more {
            let after = listed.last().map(String::as_str);
            page = list(&store.host, &bucket, &[""], after, 1000).await.unwrap();
            listed.extend(page.names.iter().map(Name::to_string));
        }
        assert!(listed == Vec::from_iter(live), "{} names like {}", listed.len(), shape(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_page_of_names_takes_one_round_of_listings() {
    let (store, bucket) = with_deleted_names(0).await;
    for number in 0..2 * PAGE_KEYS {
        plant_live(&store, &format!("live-{number}")).await;
    }
    let (page, took) = store.timed(list(&store.host, &bucket, &[""], None, PAGE_KEYS)).await;
    assert!(page.is_ok_and(|page| page.more && page.names.len() == PAGE_KEYS));
    assert!(took < ms(2000), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_strangers_objects_are_no_namespace_but_a_ruined_head_with_a_log_is_one() {
    let (store, bucket) = Scripted::new();
    let strays = ["heads/.DS_Store", "floors/.DS_Store", "names/.DS_Store", "floors/Thumbs.db"];
    for key in strays.into_iter().chain(["heads/ruined"]) {
        store.plant(key, "\0\0\0\x01Bud1").await;
    }
    store.plant("heads/.keep", "").await;
    store.plant("heads/README", "odd").await;
    store.plant("namespaces/ruined/log/0000000001/000000000000", "entry").await;
    let ruined = [Name::new("ruined").unwrap()];
    assert_eq!(list(&store.host, &bucket, &[""], None, 10).await.unwrap().names, ruined);
    let verifier =
        crate::verify::Verifier { host: &store.host, bucket: &bucket, progress: &|_, _| () };
    assert_eq!(verifier.names().await.unwrap(), ruined);
}

/// Of `count` names, one in `live_one_in` is a namespace with its live keys. Gives those.
async fn with_live_keys(count: usize, live_one_in: usize) -> (Arc<Scripted>, Bucket, Vec<Name>) {
    let (store, bucket) = with_names_that_an_earlier_build_deleted(0).await;
    let mut live = Vec::new();
    for number in 0..count {
        // Some are prefixes of others, and those with a dash or a dot sort before a slash.
        let name = format!("case{}{}", number / 3, ["", "-", ".x"][number % 3]);
        let name = Name::new(&name).unwrap();
        if number % live_one_in > 0 {
            store.plant(&paths::head(&name), "odd").await;
            store.plant(&paths::floor(&name), DELETED.encode(&name)).await;
            continue;
        }
        plant_live(&store, name.as_str()).await;
        for (side, key) in live_keys::keys(&name, 1).iter().enumerate() {
            // A few have lost one of their two.
            if live.len() % 100 != side {
                store.plant(key, "").await;
            }
        }
        live.push(name);
    }
    live.sort();
    (store, bucket, live)
}

#[tokio::test(start_paused = true)]
async fn long_pages_miss_no_name_however_many_are_deleted_though_some_live_keys_are_lost() {
    for (count, live_one_in, limit) in
        [(30_000, 1, 20_000), (60_000, 2, 20_000), (150_000, 5, 20_000), (100_000, 50, 700)]
    {
        let (store, bucket, live) = with_live_keys(count, live_one_in).await;
        let wanted = Wanted { have_live_keys: true, ..Wanted::from(&["case"]) };
        let (mut listed, mut more, began) = (Vec::<Name>::new(), true, store.host.now());
        while more {
            let after = listed.last().map(Name::as_str);
            let (page, took) = store.timed(list(&store.host, &bucket, wanted, after, limit)).await;
            assert!(took <= ms(10_000));
            more = page.as_ref().unwrap().more;
            listed.extend(page.unwrap().names);
        }
        println!("one in {live_one_in}: {} in {:?}", listed.len(), store.host.now() - began);
        assert!(listed == live, "{} of {}", listed.len(), live.len());
    }
}

/// Only its last key has a name, which keeps millions of them cheap.
fn full_page(last: usize) -> Vec<freshet_bucket::Listed> {
    let mut page = vec![freshet_bucket::Listed { key: String::new(), bytes: 0 }; PAGE_KEYS];
    page[PAGE_KEYS - 1].key = format!("{last:06}");
    page
}

#[tokio::test(start_paused = true)]
async fn a_listing_of_more_than_ten_million_keys_is_whole() {
    let (store, bucket) = Scripted::new();
    store.make_up_pages(|after| match after.map_or(0, |it| it.parse().unwrap()) {
        10_001 => Vec::new(),
        pages => full_page(pages + 1),
    });
    assert_eq!(list_all(&bucket, "").await.unwrap().len(), 10_001_000);
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_does_not_advance_is_an_error() {
    let (store, bucket) = Scripted::new();
    store.make_up_pages(|_| full_page(1));
    assert!(pages(&bucket, "", None, None).take(3).try_concat().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn of_a_long_log_a_listing_keeps_the_unindexed_entries_and_the_last_before_them() {
    use crate::position::{Epoch, Position, Slot};
    let ((store, bucket), name) = (Scripted::new(), Name::new("a").unwrap());
    let at = |slot| Position { epoch: Epoch(1), slot: Slot(slot) };
    let key = |slot| paths::Part::Log(at(slot)).key(&name);
    let head = Head { epoch: Epoch(1), position: at(199_000), ..Head::unwritten() };
    store.plant(&paths::head(&name), head.encode()).await;
    for slot in 0..200_000 {
        store.plant(&key(slot), "entry").await;
    }
    let Abridged { listed, lacks_orphans } = list_abridged(&bucket, &name).await.unwrap();
    assert!(lacks_orphans && listed.len() < 75_000);
    let keys = std::collections::BTreeSet::from_iter(listed.into_iter().map(|it| it.key));
    assert!((198_999..200_000).all(|slot| keys.contains(&key(slot))));
}

#[tokio::test(start_paused = true)]
async fn a_listing_from_a_slot_skips_a_long_log_and_nothing_after_it() {
    use crate::position::{Epoch, Position, Slot};

    let ((store, bucket), name) = (Scripted::new(), Name::new("a").unwrap());
    let at = |slot| Position { epoch: Epoch(1), slot: Slot(slot) };
    let segment = paths::Part::Segment(freshet_format::ObjectId(1)).key(&name);
    let keys = |slots: std::ops::Range<u64>| {
        let log = slots.flat_map(|slot| paths::Side::BOTH.map(|side| side.key(&name, at(slot))));
        log.chain([segment.clone()])
    };
    for key in keys(0..5_010) {
        store.plant(&key, "x").await;
    }
    let listed = list_from(&bucket, &name, at(5_000)).await.unwrap();
    assert!(keys(5_001..5_010).all(|key| listed.iter().any(|it| it.key == key)));
    assert!(listed.len() < 3 * PAGE_KEYS);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_deleted_during_a_listing_is_among_the_deleted() {
    let ((store, bucket), name) = (Scripted::new(), Name::new("going").unwrap());
    let head = Head { generation: crate::head::Generation(2), revision: 3, ..Head::unwritten() };
    store.plant(&paths::head(&name), head.encode()).await;
    store.plant(&paths::floor(&name), Floor::of(&head).encode(&name)).await;
    // The heads were listed before the deletion, and the floors after it.
    let (head_says, floor_says) = (Some(true), Some(false));
    for with_deleted in [false, true] {
        let candidate = Candidate {
            name: name.clone(),
            head_says,
            floor_says,
            is_noted: true,
            has_live_key: false,
            life: None,
        };
        let (wanted, mut names) = (Wanted { with_deleted, ..Wanted::from(&[""]) }, Vec::new());
        add_existing(&store.host, &bucket, wanted, vec![candidate], &mut names, 1).await.unwrap();
        assert_eq!(names.len(), usize::from(with_deleted));
    }
}
