//! One process's notes and their readers, on a simulated clock.

use std::time::Duration;

use freshet_scripted::{Fate, Scripted, ms, take};

use futures::FutureExt;

use super::*;
use crate::list::list_all;
use crate::position::Epoch;
use crate::retention::marker::{put_marker, put_reminder};

pub(super) fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

/// `None` if it is any.
pub(super) async fn changed(
    bucket: &Bucket,
    time: i64,
    witnesses: Witnesses,
) -> (Option<String>, i64) {
    let Changed { names, until } =
        Reader::default().since(bucket, time, witnesses, &|_| true).await.unwrap();
    (names.map(|it| joined(&it)), until)
}

fn joined(names: &std::collections::BTreeSet<Name>) -> String {
    Vec::from_iter(names.iter().map(Name::as_str)).join(" ")
}

pub(super) fn unanswered(bucket: &Bucket) -> Witnesses {
    Witnesses { asked_at: bucket.time_of_day(), answers: Vec::new() }
}

pub(super) async fn change(log: &ChangeLog, text: &str) {
    log.note(&name(text));
    futures::future::OptionFuture::from(log.await_cover(&name(text))).await;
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
    let cursor = Cursor::new(bucket.time_of_day() - CLOCK_MARGIN_MS, [].iter());
    let (_, cursor) = cursor.step(&store.host, &bucket).await.unwrap();
    let start = bucket.time_of_day();
    change(&log, "first").await;
    store.host.sleep(ms(1_000)).await;
    change(&log, "second").await;

    let asked = Witnesses { asked_at: bucket.time_of_day(), answers: vec![log.unstored()] };
    assert_eq!(changed(&bucket, start, asked).await.0.unwrap(), "first second");
    let (found, cursor) = cursor.step(&store.host, &bucket).await.unwrap();
    assert_eq!((joined(&found.changed), cursor.until()), ("first".into(), start - CLOCK_MARGIN_MS));
    store.host.sleep(ms(10_000)).await;
    assert_eq!(joined(&cursor.step(&store.host, &bucket).await.unwrap().0.changed), "second");
}

#[tokio::test(start_paused = true)]
async fn markers_stand_in_for_a_silent_node_for_as_long_as_its_note_covers() {
    let (store, bucket) = Scripted::new();
    let start = bucket.time_of_day();
    let note = Note { process: 1, through: start, is_open: true, ..Note::default() };
    store.plant(&key(start, 1), note.encode()).await;
    let id = put_marker(&store.host, &bucket, &name("marked"), Epoch(1)).await.unwrap();
    put_reminder(&bucket, &name("resting"), id, 0).await.unwrap();
    store.host.sleep(ms(60_000)).await;
    assert_eq!(changed(&bucket, start + COVER_MS, unanswered(&bucket)).await.0.unwrap(), "marked");
    assert_eq!(changed(&bucket, start + COVER_MS + 1, unanswered(&bucket)).await.0.unwrap(), "");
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
    let is_any = async |time| changed(&bucket, time, unanswered(&bucket)).await.0.is_none();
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
    let note = Note { process: 1, through: start, is_open: true, ..Note::default() };
    store.plant(&key(start, 1), note.encode()).await;
    store.host.sleep(ms(20_000)).await;
    store.weather(|_| Fate::Takes(ms(1_000)));
    let ((names, _), took) = store.timed(changed(&bucket, start, unanswered(&bucket))).await;
    assert_eq!(names.unwrap(), "n7");
    assert!(took <= ms(20_000), "{took:?} of simulated round trips");
}

/// The names that a poll finds, and how many requests it made one after another.
async fn poll(store: &Scripted, bucket: &Bucket, reader: &Reader, time: i64) -> (String, u64) {
    let asked = Witnesses { asked_at: bucket.time_of_day(), answers: Vec::new() };
    let (changed, took) = store.timed(reader.since(bucket, time, asked, &|_| true)).await;
    (joined(&changed.unwrap().names.unwrap()), took.as_millis() as u64 / 100)
}

#[tokio::test(start_paused = true)]
async fn only_the_first_poll_after_a_loss_reads_notes_again_and_markers_are_listed_only_while_they_can_tell_more()
 {
    let ((store, bucket), reader) = (Scripted::new(), &Reader::default());
    store.host.sleep(ms(1_000)).await;
    let start = bucket.time_of_day();
    let lose = async |process, through, text: &str| {
        let note = Note { process, through, is_open: true, ..Note::default() };
        store.plant(&key(through, process), note.encode()).await;
        put_marker(&store.host, &bucket, &name(text), Epoch(1)).await.unwrap();
    };
    for through in start - 9..start {
        lose(1, through, "a").await;
    }
    store.weather(|_| Fate::Takes(ms(100)));
    take(&store.gets);
    assert_eq!(
        (poll(&store, &bucket, reader, start).await, take(&store.gets)),
        (("a".into(), 5), 10)
    );

    // It may only be cut off, and go on acknowledging.
    put_marker(&store.host, &bucket, &name("b"), Epoch(1)).await.unwrap();
    assert_eq!(
        (poll(&store, &bucket, reader, start).await, take(&store.gets)),
        (("a b".into(), 3), 9)
    );
    store.host.sleep(ms(40_000)).await;
    assert_eq!(poll(&store, &bucket, reader, start).await, ("a b".into(), 3));
    assert_eq!(poll(&store, &bucket, reader, start).await, ("a b".into(), 2));

    lose(2, bucket.time_of_day(), "c").await;
    assert_eq!(poll(&store, &bucket, reader, start).await, ("a b c".into(), 5));
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_knows_the_names_or_has_listed_them_lists_all_the_markers_side_by_side() {
    let (store, bucket) = Scripted::new();
    let names =
        std::collections::BTreeSet::from_iter((0..30_000).map(|it| name(&format!("n{it}"))));
    for name in &names {
        let due = (!name.as_str().ends_with("00")).then_some(0);
        let marker = crate::paths::Marker { id: Epoch(1).object_id(0), due };
        store.plant(&marker.key(name), "").await;
    }
    store.host.sleep(ms(1_000)).await;
    let start = bucket.time_of_day();
    let note = Note { process: 1, through: start, is_open: true, ..Note::default() };
    store.plant(&key(start, 1), note.encode()).await;
    store.weather(|_| Fate::Takes(ms(100)));
    let (learning, told) = (Reader::default(), Cursor::new(start, names.iter()));
    let (marked, trips) = poll(&store, &bucket, &learning, start).await;
    assert!(marked.split(' ').count() == 299 && trips > 8, "{trips}");
    assert_eq!(poll(&store, &bucket, &learning, start).await, (marked.clone(), 3));
    let ((_, told), first) = store.timed(told.step(&store.host, &bucket).map(Result::unwrap)).await;
    store.host.sleep(ms(15_000)).await;
    let (second, took) = store.timed(told.step(&store.host, &bucket)).await;
    assert_eq!((joined(&second.unwrap().0.changed), (first + took).as_millis() / 100), (marked, 5));
}
