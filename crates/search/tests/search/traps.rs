//! Ways in which other databases have returned an old, deleted or missing row, and awkward queries.

use std::time::Duration;

use freshet_model::{
    Aggregate, Aggregated, Answer, AttributeId, Changes, Document, Effort, Filter, Float, Id,
    Output, Query, Ranking, Scalar, ScalarType, Schema, Value, Vector, VectorId, Vectors,
};
use freshet_search::{Chunk, Search};

use crate::generate::{attribute, field, rows, vector_attribute};
use crate::table::Table;

fn table() -> Table {
    let attributes = vec![attribute(ScalarType::Uint, false, true)];
    Table::new(Schema::new(ScalarType::Uint, vec![vector_attribute(1)], attributes))
}

fn id(number: u64) -> Id {
    Id(Scalar::Uint(number))
}

fn document(number: u64, position: f32, colour: u64) -> Document {
    let attributes = vec![(AttributeId(0), Value::Scalar(Scalar::Uint(colour)))];
    Document { id: id(number), vectors: Vector([position].into()).into(), attributes }
}

/// Rows 0 to `count`, each at its own number and of colour 0.
fn line(count: u64) -> Vec<Document> {
    (0..count).map(|number| document(number, number as f32, 0)).collect()
}

fn near_zero(colour: Option<u64>, limit: usize) -> Query {
    let filter = colour.map(|colour| Filter::In(field(0), vec![Scalar::Uint(colour)]));
    rows(
        filter,
        Ranking::Nearest {
            attribute: VectorId::FIRST,
            vector: Vector([0.0].into()),
            effort: Effort::USUAL,
            after: None,
        },
        limit,
    )
}

fn ids_of(answer: Answer) -> Vec<Id> {
    let Answer::Rows(rows) = answer else { panic!("not rows") };
    rows.into_iter().map(|row| row.document.id).collect()
}

/// Applies `entries` with a fold after each subset of them, and expects the same answer every
/// time: as it stands, after a takeover, and after everything is merged.
fn expect_wherever_folded(entries: &[(Vec<Document>, Vec<Id>)], query: &Query, expected: &[u64]) {
    let expected: Vec<_> = expected.iter().copied().map(id).collect();
    for folds in 0..1 << entries.len() {
        let mut table = table();
        for (index, (upserts, deletes)) in entries.iter().enumerate() {
            table.write(upserts.clone(), deletes.clone());
            if folds >> index & 1 == 1 {
                table.fold_all();
            }
        }
        assert_eq!(ids_of(table.query(query)), expected, "folds {folds:b}");
        table.reopen();
        assert_eq!(ids_of(table.query(query)), expected, "folds {folds:b}, reopened");
        table.merge(0..table.segment_count());
        assert_eq!(ids_of(table.query(query)), expected, "folds {folds:b}, merged");
    }
}

#[test]
fn an_overwrite_that_moves_far_away_hides_the_old_copy() {
    let entries = [(line(5), vec![]), (vec![document(0, 100.0, 0)], vec![])];
    expect_wherever_folded(&entries, &near_zero(None, 2), &[1, 2]);
}

#[test]
fn an_overwrite_that_leaves_the_filter_hides_the_old_copy() {
    let entries = [(line(5), vec![]), (vec![document(0, 0.0, 1)], vec![])];
    expect_wherever_folded(&entries, &near_zero(Some(0), 2), &[1, 2]);
}

#[test]
fn a_delete_reaches_a_row_on_either_side_of_every_fold() {
    let entries =
        [(line(3), vec![]), (vec![document(7, 0.5, 0)], vec![id(0)]), (vec![], vec![id(7)])];
    expect_wherever_folded(&entries, &near_zero(None, 10), &[1, 2]);
}

#[test]
fn a_delete_reaches_a_row_that_is_being_folded() {
    let mut table = table();
    table.write(line(3), vec![]);
    table.write(vec![document(1, 9.0, 0)], vec![id(0)]);
    table.fold(1);
    assert_eq!(ids_of(table.query(&near_zero(None, 10))), [2, 1].map(id));
}

#[test]
fn a_delete_reaches_a_row_that_is_being_merged() {
    let mut table = table();
    table.write(line(4), vec![]);
    table.fold_all();
    let merged = table.build_merge(0..1);
    table.write(vec![], vec![id(0)]);
    table.fold_all();
    table.write(vec![], vec![id(1)]);
    table.publish_merge(merged);
    assert_eq!(ids_of(table.query(&near_zero(None, 10))), [2, 3].map(id));
}

#[test]
fn the_last_of_several_writes_to_an_id_wins_before_and_after_indexing() {
    let entries = [1, 2, 3].map(|colour| (vec![document(0, 0.0, colour)], vec![]));
    expect_wherever_folded(&entries, &near_zero(Some(3), 10), &[0]);
    expect_wherever_folded(&entries, &near_zero(Some(2), 10), &[]);
}

#[test]
fn an_entry_that_changes_an_id_twice_is_refused() {
    let twice = [
        (vec![document(0, 0.0, 1), document(0, 0.0, 2)], vec![]),
        (vec![document(0, 0.0, 1)], vec![id(0)]),
    ];
    for (upserts, deletes) in twice {
        assert!(Chunk::new(&table().schema, Changes { upserts, deletes }).is_err());
    }
}

#[test]
fn superseding_the_nearest_rows_does_not_shorten_the_answer() {
    let moved = (0..10).map(|number| document(number, 500.0, 0)).collect();
    let entries = [(line(40), vec![]), (moved, (10..20).map(id).collect())];
    expect_wherever_folded(&entries, &near_zero(None, 3), &[20, 21, 22]);
}

#[test]
fn an_old_delete_does_not_hide_a_reinsert() {
    let entries = [(line(2), vec![]), (vec![], vec![id(0)]), (vec![document(0, 5.0, 0)], vec![])];
    expect_wherever_folded(&entries, &near_zero(None, 10), &[1, 0]);
}

#[test]
fn a_query_keeps_its_snapshot_through_a_merge_between_its_rounds() {
    let mut table = table();
    table.write(line(5), vec![]);
    table.fold_all();
    let mut search = Search::new(table.snapshot.clone(), near_zero(Some(0), 3));
    let empty = freshet_format::Reader::new(std::sync::Arc::new(crate::table::Memory::default()));
    assert!(search.run(&empty).is_err());

    table.write(vec![], vec![id(0), id(1)]);
    table.fold_all();
    table.merge(0..2);
    assert_eq!(ids_of(table.objects.read(|reader| search.run(reader))), [0, 1, 2].map(id));
    assert_eq!(ids_of(table.query(&near_zero(Some(0), 3))), [2, 3, 4].map(id));
}

#[test]
fn merging_only_newer_segments_does_not_revive_older_rows() {
    let mut table = table();
    let entries = [
        (line(4), vec![]),
        (vec![document(1, 0.0, 0), document(2, 9.0, 0)], vec![id(0)]),
        (vec![], vec![id(1)]),
    ];
    for (upserts, deletes) in entries {
        table.write(upserts, deletes);
        table.fold_all();
    }
    table.merge(1..3);
    table.reopen();
    assert_eq!(ids_of(table.query(&near_zero(None, 10))), [3, 2].map(id));

    table.merge(0..2);
    let (merged, hidden) = table.snapshot.segments().next().unwrap();
    assert_eq!((merged.info().rows, merged.info().tombstones, hidden), (2, 0, 0));
}

#[test]
fn a_sum_survives_partial_sums_beyond_the_range_of_floats() {
    assert_sum(&[f64::MAX, f64::MAX, 2.5, f64::MIN, f64::MIN], 2.5);
}

#[test]
fn a_sum_of_floats_is_rounded_only_once() {
    assert_sum(&[1e100, 1e50, 1.0, -1e100, -1e50], 1.0);
    assert_sum(&[1e300, 1e280, 1e260, 0.5, -1e300, -1e280, -1e260], 0.5);
    // The least part decides which way a half is rounded.
    assert_sum(&[1e16, 1.0, 1e-16], 1e16 + 2.0);
    let huge = 2f64.powi(900);
    assert_sum(&[huge, -huge / 2.0, 1.0, -huge / 2.0], 1.0);
}

/// Checks the sum of `values`, in the tail and in a segment.
#[track_caller]
fn assert_sum(values: &[f64], expected: f64) {
    let attributes = vec![attribute(ScalarType::Float, false, true)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, Vec::new(), attributes));
    let output = Output::Aggregates(vec![("sum".into(), Aggregate::Sum(field(0).into()))]);
    let sum = Query { filter: None, output };
    let expected = Answer::Aggregates(vec![("sum".into(), Aggregated::Float(expected))]);

    let documents = values.iter().copied().zip(0..).map(|(value, number)| {
        let attributes = vec![(AttributeId(0), Value::Scalar(Scalar::Float(Float(value))))];
        Document { id: id(number), vectors: Vectors::NONE, attributes }
    });
    table.write(documents.collect(), vec![]);
    assert_eq!(table.query(&sum), expected);
    table.fold_all();
    assert_eq!(table.query(&sum), expected);
}

#[test]
fn planning_is_forecast_to_be_slow_for_a_list_that_is_long_or_deeply_nested() {
    let cost = |values: u64, depth: usize| {
        let list = Filter::In(field(0), (0..values).map(Scalar::Uint).collect());
        let filter = (0..depth).fold(list, |inner, _| Filter::And(vec![inner]));
        Search::planning_cost(&Query { filter: Some(filter), ..near_zero(None, 1) })
    };
    assert!(cost(100, 2) < Duration::from_micros(100));
    assert!(cost(100_000, 0) > Duration::from_millis(5));
    assert!(cost(4_000, 31) > Duration::from_millis(5));
}

#[test]
fn paging_through_identical_vectors_neither_repeats_nor_skips() {
    let mut table = table();
    let position = |number: u64| if number.is_multiple_of(2) { 0.0 } else { number as f32 };
    for remainder in 0..3 {
        let numbers = (remainder..18_000).step_by(3);
        table.write(numbers.map(|number| document(number, position(number), 0)).collect(), vec![]);
        table.fold(1);
    }
    let page = |start: usize| {
        let mut query = near_zero(None, 50);
        let Output::Rows { offset, .. } = &mut query.output else { panic!("not rows") };
        *offset = start;
        ids_of(table.query(&query))
    };
    let paged: Vec<Id> = (0..500).step_by(50).flat_map(page).collect();
    assert!(paged.into_iter().eq((0..1000).step_by(2).map(id)));
}
