use std::sync::Arc;

use freshet_format::encoding;
use freshet_model::{ScalarType, Schema};

use super::*;
use crate::age::Age;
use crate::head::contents::Contents;
use crate::head::past::Past;
use crate::position::Epoch;

const PERIOD_MS: i64 = 1_600;

fn entry(stamp: i64) -> Part {
    Part::Log(Epoch(1).start().advance(stamp as u64))
}

/// What is taken at the time `now`, when the entry with that stamp is folded.
fn folded(now: i64, log_bytes: u64) -> RestorePoint {
    let schema = Arc::new(Schema::new(ScalarType::Uint, vec![], vec![]));
    let contents = Contents { updated_at: now - 1, ..Contents::created(schema, 0) };
    let (properties, purging, old_entries) = Default::default();
    let log = [Epoch(1).start().advance(now as u64)].into_iter().collect();
    let past = Past { contents: Arc::new(contents), log, properties, purging, old_entries };
    let period = Duration::from_millis(PERIOD_MS as u64);
    let retained = Retained {
        until_stamp: now,
        taken_at: now,
        grown_at: now,
        period,
        log_bytes,
        is_by_default: false,
    };
    RestorePoint { retained: Some(retained), ..RestorePoint::new(now as u64, past) }
}

#[test]
fn at_any_rate_of_writes_few_points_keep_the_whole_period_and_little_more() {
    for log_bytes in [1, FULL_LOG_BYTES / 10, FULL_LOG_BYTES] {
        let mut points = RestorePoints::default();
        for now in 1..5_000 {
            points.add(folded(now, log_bytes));
            points.expire(now);
            assert!(points.all().len() <= MAX_RETAINED);
            let oldest = (now - PERIOD_MS).max(0);
            assert!(matches!(points.at(oldest, now), Moment::Kept(_)), "at {now}");
            assert!(points.keeps(entry(oldest + 1)));
            let too_old = oldest - PERIOD_MS / i64::from(SPANS_PER_RETENTION);
            assert!(too_old < 0 || !points.keeps(entry(too_old)), "at {now}");
        }
        let mut bytes = Vec::new();
        encoding::write(&points, &[], &mut bytes);
        assert_eq!(encoding::read::<RestorePoints>(&bytes, &[]).unwrap(), points);
        assert!(bytes.len() < 200 * MAX_RETAINED, "{} bytes", bytes.len());
    }
}

#[test]
fn a_name_that_is_deleted_again_and_again_keeps_its_latest_deletions() {
    let mut points = RestorePoints::default();
    for now in (2..400).step_by(2) {
        let retained = folded(now, 1).retained.map(|it| Retained { is_by_default: true, ..it });
        points.add(RestorePoint { deleted: Some(Age::default()), retained, ..folded(now, 1) });
        assert_eq!(points.before_deletion(now, now).map(|it| it.id), Some(now as u64));
        assert_eq!(points.before_deletion(now - 2, now), None);
        assert_eq!(points.before_deletion(now, now + PERIOD_MS), None);
        assert_eq!(points.at(now, now), Moment::Deleted);
    }
    assert_eq!(points.all().len(), MAX_RETAINED);
    assert_eq!(points.at(0, 400), Moment::Forgotten { next_kept: Some(271) });
}

#[test]
fn no_number_of_deletions_ends_a_retention_early() {
    let mut points = RestorePoints::default();
    for now in 1..=MAX_PROMISED as i64 {
        assert_eq!(points.full_until(), None);
        points.add(RestorePoint { deleted: Some(Age::default()), ..folded(now, 1) });
        assert!(matches!(points.at(0, now), Moment::Kept(_)), "at {now}");
    }
    assert_eq!(points.full_until(), Some(1 + PERIOD_MS));
    points.expire(1 + PERIOD_MS);
    assert_eq!(points.full_until(), None);
}

#[test]
fn a_date_in_the_future_is_brought_back_to_the_present() {
    let mut points = RestorePoints::default();
    points.add(folded(1_000_000, 1));
    assert_eq!(points.next_expiry(5), Some(AT_ONCE));
    points.expire(5);
    assert_eq!(points.next_expiry(5), Some(5 + PERIOD_MS));
}

#[test]
fn a_point_keeps_its_period_when_the_next_has_another() {
    let mut points = RestorePoints::default();
    let retained = folded(1, 1).retained.map(|it| Retained { period: it.period * 100, ..it });
    points.add(RestorePoint { retained, ..folded(1, 1) });
    points.add(folded(2, 1));
    assert!(matches!(points.at(0, 50 * PERIOD_MS), Moment::Kept(_)));
    assert!(matches!(points.at(1, 50 * PERIOD_MS), Moment::Forgotten { .. }));
}
