use serde_json::{Value, json};

use super::Promise::{Durable, Exact, Linearizable, RefusalsApplyNothing};
use super::{NAME, Story};
use crate::record::Exchange;
use crate::request::{Batch, Condition, Read, Request};

fn upsert(stamp: u64, ids: &[u64]) -> Batch {
    Batch { stamp, marker: stamp, upserts: ids.to_vec(), ..Batch::default() }
}

fn delete(stamp: u64, id: u64) -> Batch {
    Batch { deletes: vec![id], ..upsert(stamp, &[]) }
}

fn rows(rows: &[(u64, u64)]) -> Value {
    let row = |&(id, stamp): &(u64, u64)| json!({"id": id, "stamp": stamp, "tag": 0, "vector": [stamp, 1], "$dist": stamp * stamp});
    rows.iter().map(row).collect()
}

impl Story {
    fn write(&mut self, batch: Batch) -> &mut Exchange {
        let (upserted, deleted) = (batch.upserts.len() + 1, batch.deletes.len());
        let counts = json!({"rows_upserted": upserted, "rows_deleted": deleted});
        self.add(Request::Write(batch), 200, counts)
    }

    /// A read finds these ids and stamps, and this many markers.
    fn read(&mut self, found: &[(u64, u64)], markers: u64) -> &mut Exchange {
        let results = json!([{"rows": rows(found)}, {"aggregations": {"count": markers}}]);
        self.add(Request::Read(Read::All), 200, json!({"results": results}))
    }

    fn markers(&mut self, ids: &[u64]) {
        let rows: Value = ids.iter().map(|id| json!({"id": id})).collect();
        self.add(Request::Markers, 200, json!({"rows": rows}));
    }

    /// Rows 0 and 1 have stamp 10.
    fn with_two_rows() -> Self {
        let mut story = Self::new();
        story.write(upsert(10, &[0, 1]));
        story
    }
}

/// What is broken by a story that starts from two rows.
fn broken(tell: impl FnOnce(&mut Story)) -> Vec<super::Promise> {
    let mut story = Story::with_two_rows();
    tell(&mut story);
    story.broken()
}

#[test]
fn an_acknowledged_write_must_survive() {
    assert_eq!(broken(|story| story.markers(&[10])), []);
    assert!(broken(|story| story.markers(&[])).contains(&Durable));
    assert!(broken(|story| _ = story.fail(Request::Markers, 404)).contains(&Durable));
}

#[test]
fn a_read_may_miss_a_write_only_until_it_is_acknowledged() {
    let misses = |acknowledged: bool| {
        broken(|story| {
            let write = story.write(upsert(11, &[0]));
            if !acknowledged {
                write.lingers();
            }
            story.read(&[(0, 10), (1, 10)], 1);
        })
    };
    assert_eq!(misses(false), []);
    assert_eq!(misses(true), [Linearizable]);
}

#[test]
fn a_stale_node_may_not_take_back_what_another_has_shown() {
    let stale = broken(|story| {
        story.write(upsert(11, &[0])).lingers();
        story.read(&[(0, 11), (1, 10)], 2);
        story.read(&[(0, 10), (1, 10)], 1).node = 1;
    });
    assert_eq!(stale, [Linearizable]);
}

#[test]
fn a_batch_is_seen_whole_or_not_at_all() {
    let sees = |found: &[(u64, u64)]| {
        broken(|story| {
            story.write(upsert(11, &[0, 1])).lingers();
            story.read(found, 2);
        })
    };
    assert_eq!(sees(&[(0, 11), (1, 11)]), []);
    assert_eq!(sees(&[(0, 11), (1, 10)]), [Linearizable]);
}

#[test]
fn a_write_to_one_row_implies_earlier_writes_to_others() {
    let skipped = broken(|story| {
        story.write(upsert(11, &[0]));
        story.write(upsert(12, &[1])).lingers();
        story.read(&[(0, 10), (1, 12)], 2);
    });
    assert_eq!(skipped, [Linearizable]);
}

#[test]
fn only_a_write_in_doubt_may_appear_without_an_acknowledgment() {
    let appears = |status| {
        broken(|story| {
            story.fail(Request::Write(upsert(11, &[0])), status);
            story.markers(&[10, 11]);
        })
    };
    assert_eq!(appears(503), []);
    assert!(appears(429).contains(&RefusalsApplyNothing));
}

#[test]
fn a_write_in_doubt_that_was_seen_must_stay() {
    let vanished = broken(|story| {
        story.fail(Request::Write(upsert(11, &[0])), 503);
        story.read(&[(0, 11), (1, 10)], 2);
        story.markers(&[10]);
    });
    assert_eq!(vanished, [Linearizable]);
}

#[test]
fn an_abandoned_attempt_may_undo_a_delete_only_within_the_late_window() {
    let returns_after = |seconds| {
        broken(|story| {
            story.write(upsert(11, &[0])).reply = None;
            story.write(Batch { marker: 12, ..upsert(11, &[0]) });
            story.wait(seconds);
            story.write(delete(13, 0));
            story.read(&[(0, 11), (1, 10)], 4);
            story.markers(&[10, 11, 12, 13]);
        })
    };
    assert_eq!(returns_after(0), []);
    assert_eq!(returns_after(5), [Linearizable]);
}

#[test]
fn a_resend_under_a_key_never_undoes_a_delete() {
    let sees = |found: &[(u64, u64)]| {
        broken(|story| {
            let keyed = Batch { keyed: true, ..upsert(11, &[0]) };
            story.write(keyed.clone()).reply = None;
            story.write(keyed.clone());
            story.write(delete(12, 0));
            story.write(keyed);
            story.read(found, 3);
        })
    };
    assert_eq!(sees(&[(1, 10)]), []);
    assert_eq!(sees(&[(0, 11), (1, 10)]), [Linearizable]);
}

#[test]
fn only_one_of_two_racing_inserts_wins() {
    let second_reports = |upserted: u64| {
        broken(|story| {
            let insert =
                |stamp| Batch { upsert_if: Some(Condition::Absent), ..upsert(stamp, &[2]) };
            story.write(insert(11)).lingers();
            story.add(Request::Write(insert(12)), 200, json!({"rows_upserted": upserted}));
        })
    };
    assert_eq!(second_reports(1), []);
    assert_eq!(second_reports(2), [Linearizable]);
}

#[test]
fn a_delete_by_filter_may_miss_only_rows_written_meanwhile() {
    let spares_row = |racing: bool| {
        broken(|story| {
            let write = story.write(upsert(11, &[0]));
            if racing {
                write.lingers();
            }
            story.read(&[(0, 11), (1, 10)], 2);
            let batch = Batch { delete_tagged: Some(0), ..upsert(12, &[]) };
            story.add(Request::Write(batch), 200, json!({"rows_upserted": 1, "rows_deleted": 1}));
            story.read(&[(0, 11)], 3);
        })
    };
    assert_eq!(spares_row(true), []);
    assert_eq!(spares_row(false), [Linearizable]);
}

#[test]
fn a_deleted_namespace_leaves_nothing_to_its_successor() {
    let sees = |found: &[(u64, u64)]| {
        broken(|story| {
            story.add(Request::Drop, 200, json!({}));
            story.fail(Request::Metadata, 404);
            story.write(upsert(11, &[0]));
            story.read(found, 1);
        })
    };
    assert_eq!(sees(&[(0, 11)]), []);
    assert_eq!(sees(&[(0, 11), (1, 10)]), [Linearizable]);
}

#[test]
fn a_listing_reflects_acknowledged_creations_and_deletions() {
    let lists = |dropped: bool, names: Value| {
        broken(|story| {
            if dropped {
                story.add(Request::Drop, 200, json!({}));
            }
            story.add(Request::List, 200, json!({"namespaces": names}));
        })
    };
    assert_eq!(lists(false, json!([{"id": NAME}])), []);
    assert_eq!(lists(false, json!([])), [Linearizable]);
    assert_eq!(lists(true, json!([])), []);
    assert_eq!(lists(true, json!([{"id": NAME}])), [Linearizable]);
}

#[test]
fn aggregates_and_filtered_searches_are_fresh_and_exact() {
    let read = |read, body| broken(|story| _ = story.add(Request::Read(read), 200, body));
    assert_eq!(read(Read::Sum, json!({"aggregations": {"sum": 20}})), []);
    assert_eq!(read(Read::Sum, json!({"aggregations": {"sum": 10}})), [Linearizable]);
    let search = |found: &[(u64, u64)]| read(Read::Tagged(0), json!({"rows": rows(found)}));
    assert_eq!(search(&[(0, 10), (1, 10)]), []);
    assert_eq!(search(&[(0, 10)]), [Linearizable]);
    assert_eq!(search(&[(0, 10), (1, 10), (1, 10)]), [Exact]);
}

#[test]
fn a_copy_holds_its_source_as_it_was() {
    let copy_holds = |found: &[&[(u64, u64)]]| {
        broken(|story| {
            story.add(Request::Copy("copy".into()), 200, json!({}));
            story.write(upsert(11, &[0]));
            found.iter().for_each(|found| story.read(found, 1).namespace = "copy".into());
        })
    };
    let (old, new) = (&[(0, 10), (1, 10)][..], &[(0, 11), (1, 10)][..]);
    assert_eq!(copy_holds(&[old, old]), []);
    assert_eq!(copy_holds(&[new]), [Linearizable]);
    assert_eq!(copy_holds(&[old, new]), [Linearizable]);
}

#[test]
fn narrow_reads_may_not_go_backwards_over_a_write_that_is_never_acknowledged() {
    let sees = |read, answers: [&[(u64, u64)]; 2]| {
        broken(|story| {
            story.write(upsert(11, &[0])).reply = None;
            for (node, found) in answers.into_iter().enumerate() {
                story.add(Request::Read(read), 200, json!({"rows": rows(found)})).node = node;
            }
            story.markers(&[10, 11]);
        })
    };
    let (old, new) = (&[(0, 10)][..], &[(0, 11)][..]);
    assert_eq!(sees(Read::Row(0), [old, new]), []);
    assert_eq!(sees(Read::Row(0), [new, old]), [Linearizable]);
    let (old, new) = (&[(0, 10), (1, 10)][..], &[(1, 10), (0, 11)][..]);
    assert_eq!(sees(Read::Oldest, [old, new]), []);
    assert_eq!(sees(Read::Oldest, [new, old]), [Linearizable]);
}

#[test]
fn an_attempt_that_its_resend_overtook_is_refused_and_changes_nothing() {
    let ends = |status, found: &[(u64, u64)]| {
        broken(|story| {
            let attempt = |count| Batch { retry_count: Some(count), ..upsert(11, &[0]) };
            story.write(attempt(1));
            story.write(delete(12, 0));
            story.fail(Request::Write(attempt(0)), status);
            story.read(found, 3);
        })
    };
    assert_eq!(ends(503, &[(1, 10)]), []);
    assert_eq!(ends(200, &[(1, 10)]), [Linearizable]);
    assert_eq!(ends(503, &[(0, 11), (1, 10)]), [Linearizable]);
}

#[test]
fn only_a_deletion_under_way_excuses_a_name_missing_from_a_listing() {
    let omitted_during = |request, body| {
        broken(|story| {
            story.add(request, 200, body).lingers();
            story.add(Request::List, 200, json!({"namespaces": []}));
            story.add(Request::Metadata, 200, json!({}));
            story.add(Request::Drop, 200, json!({})).reply = None;
        })
    };
    assert_eq!(omitted_during(Request::Drop, json!({})), []);
    let write = Request::Write(upsert(11, &[]));
    assert_eq!(omitted_during(write, json!({"rows_upserted": 1})), [Linearizable]);
}
