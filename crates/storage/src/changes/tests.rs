//! One process's notes and their readers, on a simulated clock.

use std::time::Duration;

use freshet_scripted::{Fate, Scripted, ms, take};

use super::*;
use crate::list::list_all;
use crate::position::Epoch;
use crate::retention::marker::{put_marker, put_reminder};

fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

/// `None` if it is any.
async fn changed(bucket: &Bucket, time: i64, witnesses: Witnesses) -> (Option<String>, i64) {
    let Changed { changes, until } = since(bucket, time, witnesses, &|_| true).await.unwrap();
    let mut names = changes.map(|all| Vec::from_iter(all.iter().map(|it| it.name.to_string())));
    names.iter_mut().for_each(Vec::dedup);
    (names.map(|it| it.join(" ")), until)
}

async fn change(log: &ChangeLog, text: &str) {
    log.note(&name(text));
    futures::future::OptionFuture::from(log.await_cover()).await;
}

#[tokio::test(start_paused = true)]
async fn a_busy_node_stores_a_note_every_few_seconds_and_an_idle_one_none() {
    let (store, bucket) = Scripted::new();
    let log = ChangeLog::new(store.host.clone(), bucket.clone(), 1);
    for step in 0..10_000 {
        change(&log, &format!("n{}", step / 10)).await;
        store.host.sleep(ms(10)).await;
    }
    store.host.sleep(ms(10_000)).await;
    assert!((20..=24).contains(&take(&store.puts)));
    store.host.sleep(ms(600_000)).await;
    assert_eq!(take(&store.puts), 0);
}

#[tokio::test(start_paused = true)]
async fn a_reader_finds_what_is_not_stored_by_asking_or_else_stops_short_of_it() {
    let (store, bucket) = Scripted::new();
    let log = ChangeLog::new(store.host.clone(), bucket.clone(), 1);
    change(&log, "old").await;
    store.host.sleep(ms(100_000)).await;
    let start = bucket.time_of_day();
    change(&log, "first").await;
    store.host.sleep(ms(1_000)).await;
    change(&log, "second").await;

    let asked = Witnesses::Asked { asked_at: bucket.time_of_day(), answers: vec![log.unstored()] };
    assert_eq!(changed(&bucket, start, asked).await.0.unwrap(), "first second");
    let (names, until) = changed(&bucket, start, Witnesses::None).await;
    assert_eq!((names.unwrap(), until), ("first".into(), start - CLOCK_MARGIN_MS));
    store.host.sleep(ms(10_000)).await;
    assert_eq!(changed(&bucket, until, Witnesses::None).await.0.unwrap(), "first second");
}

#[tokio::test(start_paused = true)]
async fn markers_stand_in_for_a_silent_node_for_as_long_as_its_note_covers() {
    let (store, bucket) = Scripted::new();
    let start = bucket.time_of_day();
    let note = Note { process: 1, through: start, is_open: true, names: Vec::new() };
    store.plant(&key(start, 1), note.encode()).await;
    let id = put_marker(&store.host, &bucket, &name("marked"), Epoch(1)).await.unwrap();
    put_reminder(&bucket, &name("resting"), id, 0).await.unwrap();
    store.host.sleep(ms(60_000)).await;
    assert_eq!(changed(&bucket, start + COVER_MS, Witnesses::None).await.0.unwrap(), "marked");
    assert_eq!(changed(&bucket, start + COVER_MS + 1, Witnesses::None).await.0.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_beyond_the_cover_of_the_last_stored_note() {
    let (store, bucket) = Scripted::new();
    let log = ChangeLog::new(store.host.clone(), bucket.clone(), 1);
    change(&log, "first").await;
    store.weather(|_| Fate::Takes(ms(3_600_000)));
    store.host.sleep(ms(COVER_MS as u64 + 1)).await;
    assert!(store.host.timeout(ms(60_000), change(&log, "late")).await.is_err());
    store.weather(|_| Fate::Takes(ms(1)));
    log.await_stored(&name("late")).await;
}

#[tokio::test(start_paused = true)]
async fn any_namespace_may_have_changed_where_the_notes_cannot_tell() {
    let (store, bucket) = Scripted::new();
    let is_any = async |time| changed(&bucket, time, Witnesses::None).await.0.is_none();
    assert!(is_any(bucket.time_of_day()).await, "there is no note");
    let start = bucket.time_of_day();
    for _ in 0..3 {
        note_once(&store.host, &bucket, &[name("a")]).await.unwrap();
        store.host.sleep(ms(1_000)).await;
    }
    assert!(is_any(start - 1).await && !is_any(start).await && is_any(start + 3_600_000).await);
    store.plant(&key(start + 1, 0), "damaged").await;
    assert!(is_any(start).await);

    store.host.sleep(Duration::from_secs(26 * 3600)).await;
    delete_old_notes(&bucket).await.unwrap();
    assert_eq!(list_all(&bucket, CHANGES).await.unwrap().len(), 1);
    assert!(is_any(start + 60_000).await && !is_any(bucket.time_of_day() - KEPT_MS + 60_000).await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_node_does_not_make_a_poll_list_the_reminders_one_page_after_another() {
    let (store, bucket) = Scripted::new();
    let id = put_marker(&store.host, &bucket, &name("n7"), Epoch(1)).await.unwrap();
    for number in 0..60_000 {
        let reminder = crate::paths::Marker { id, due: Some(0) };
        store.plant(&reminder.key(&name(&format!("n{number}"))), "").await;
    }
    let start = bucket.time_of_day();
    let note = Note { process: 1, through: start, is_open: true, names: Vec::new() };
    store.plant(&key(start, 1), note.encode()).await;
    store.host.sleep(ms(20_000)).await;
    store.weather(|_| Fate::Takes(ms(1_000)));
    let ((names, _), took) = store.timed(changed(&bucket, start, Witnesses::None)).await;
    assert_eq!(names.unwrap(), "n7");
    assert!(took <= ms(20_000), "{took:?} of simulated round trips");
}
