//! Notes that are late, lost or wrongly dated.

use freshet_scripted::{Fate, Scripted, ms};

use super::tests::{change, changed, name, unanswered};
use super::*;
use crate::list::list_all;

/// A log whose first note is long past, and a cursor that has read that.
async fn begin(store: &Scripted, bucket: &Bucket) -> (ChangeLog, Cursor) {
    let log = ChangeLog::new(store.host.clone(), bucket.clone(), 1);
    change(&log, "old").await;
    store.host.sleep(ms(20_000)).await;
    let mut cursor = Cursor::new(bucket.time_of_day(), [].iter());
    step(store, bucket, &mut cursor).await;
    (log, cursor)
}

/// `None` if it is any.
async fn step(store: &Scripted, bucket: &Bucket, cursor: &mut Cursor) -> Option<String> {
    let found;
    (found, *cursor) = cursor.clone().step(&store.host, bucket).await.unwrap();
    let names = Vec::from_iter(found.changed.iter().map(Name::as_str)).join(" ");
    found.anything_since.is_none().then_some(names)
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_note_is_late_is_found_by_a_poll_that_went_on_meanwhile() {
    for (delay_ms, is_refused) in [(18_000, true), (100_000, true), (2_800, false)] {
        let (store, bucket) = Scripted::new();
        let (log, _) = begin(&store, &bucket).await;
        let (host, lands_at) = (store.host.clone(), store.host.now() + ms(delay_ms));
        store.weather(move |_| match is_refused {
            true if host.now() < lands_at => Fate::Fails,
            true => Fate::Takes(ms(1)),
            false => Fate::Takes(ms(delay_ms)),
        });
        change(&log, "late").await;
        // No poll that missed it goes on from a later time than this, even with the worst of clocks.
        let since = bucket.time_of_day() - 2_000;
        store.host.sleep(ms(60_000)).await;
        store.weather(|_| Fate::Takes(ms(1)));
        assert_eq!(changed(&bucket, since, unanswered(&bucket)).await.0.unwrap(), "late");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_finds_each_change_once_however_it_is_dated() {
    let (store, bucket) = Scripted::new();
    let (_, mut cursor) = begin(&store, &bucket).await;
    let newest = bucket.time_of_day() - 20_000;
    store.host.sleep(ms(3_600_000)).await;
    assert_eq!(step(&store, &bucket, &mut cursor).await.unwrap(), "");
    // To this process it is an hour earlier. Like an earlier build, it does not date a late name anew.
    let mut note = Note { process: 2, through: newest, ..Note::default() };
    for text in ["a", "b"] {
        note.through += 1;
        note.names.push((name(text), note.through));
        store.plant(&key(newest, 2), note.encode()).await;
        assert_eq!(step(&store, &bucket, &mut cursor).await.unwrap(), text);
        assert_eq!(step(&store, &bucket, &mut cursor).await.unwrap(), "");
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_or_rollback_of_a_note_shows_though_its_process_has_gone() {
    for is_rolled_back in [false, true] {
        let (store, bucket) = Scripted::new();
        let (log, mut cursor) = begin(&store, &bucket).await;
        let since = bucket.time_of_day();
        change(&log, "first").await;
        let key = list_all(&bucket, CHANGES).await.unwrap().pop().unwrap().key;
        let first_version = store.holds(&key).unwrap();
        change(&log, "second").await;
        store.host.sleep(ms(20_000)).await;
        match is_rolled_back {
            true => drop(store.plant(&key, first_version).await),
            false => bucket.delete(&[key]).await.unwrap(),
        }
        assert_eq!(changed(&bucket, since, unanswered(&bucket)).await.0, None);
        assert_eq!(step(&store, &bucket, &mut cursor).await, None);
        assert_eq!(step(&store, &bucket, &mut cursor).await.unwrap(), "");
        assert_eq!(changed(&bucket, since + 15_000, unanswered(&bucket)).await.0.unwrap(), "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_tells_a_poll_of_its_last_note_so_that_even_the_loss_of_all_shows() {
    let (store, bucket) = Scripted::new();
    let (log, _) = begin(&store, &bucket).await;
    let since = bucket.time_of_day();
    change(&log, "lost").await;
    store.host.sleep(ms(20_000)).await;
    let later = list_all(&bucket, CHANGES).await.unwrap().into_iter().skip(1);
    bucket.delete(&Vec::from_iter(later.map(|it| it.key))).await.unwrap();
    let asked = Witnesses { answers: vec![log.unstored()], ..unanswered(&bucket) };
    assert_eq!(changed(&bucket, since, asked).await.0, None);
}

#[tokio::test(start_paused = true)]
async fn a_note_from_the_future_holds_up_no_cursor_and_its_process_is_not_trusted() {
    let (store, bucket) = Scripted::new();
    let (_, mut cursor) = begin(&store, &bucket).await;
    let (now, epoch) = (bucket.time_of_day(), crate::position::Epoch(1));
    let note = Note { process: 2, through: now + 3_600_000, is_open: true, ..Note::default() };
    store.plant(&key(note.through, 2), note.encode()).await;
    step(&store, &bucket, &mut cursor).await;
    crate::retention::marker::put_marker(&store.host, &bucket, &name("a"), epoch).await.unwrap();
    store.host.sleep(ms(20_000)).await;
    assert_eq!(step(&store, &bucket, &mut cursor).await.unwrap(), "a");
    assert!(cursor.until() > now);
}

#[test]
fn no_change_is_dated_before_a_poll_though_the_clock_has_gone_back() {
    let mut ledger = ledger::Ledger::default();
    ledger.tell(100_000);
    ledger.note(&name("a"), 40_000);
    assert_eq!(ledger.cut(1, 40_001).names, [(name("a"), 100_000)]);
}
