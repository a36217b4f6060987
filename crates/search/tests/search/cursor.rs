//! Pages that follow a cursor, in segments and in the tail.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_model::{
    Cursor, Document, Effort, Field, Filter, Id, Metric, Precision, Ranking, Row, Scalar,
    ScalarType, Schema, Vector, VectorAttribute, VectorId,
};
use freshet_search::Widened;
use freshet_vector::RowCounts;

use crate::following::entries_in_doubt;
use crate::generate::rows;
use crate::paging::{DIMENSIONS, ROWS, mixed_table, table, unindexed_table, vector};
use crate::table::Table;

fn after(last: Option<&Row>, vector: Vector, exact: bool) -> Ranking {
    let cursor = |row: &Row| Cursor {
        distance: row.distance.unwrap().to_f64(),
        id: row.document.id.clone(),
    };
    Ranking::Nearest {
        attribute: VectorId::FIRST,
        vector,
        effort: if exact { Effort::Exact } else { Effort::Page },
        after: last.map(cursor).map(Box::new),
    }
}

#[test]
fn a_cursor_walks_through_all_rows_in_order_and_repeats_none() {
    let tables = [unindexed_table(12), table(12), table(700), mixed_table(DIMENSIONS, 12)];
    for (table, step) in tables.iter().flat_map(|it| [(it, 1), (it, 7), (it, 150)]) {
        let memories = [table.fronts(), Arc::new(table.objects.blocks.clone())];
        let filter = Filter::In(Field::Id, (0..ROWS).step_by(step).map(Scalar::Uint).collect());
        let walk = |exact, sizes: &[usize]| {
            let mut walked: Vec<Row> = Vec::new();
            for (&size, memory) in sizes.iter().cycle().zip(memories.iter().cycle()) {
                let query =
                    rows(Some(filter.clone()), after(walked.last(), vector(3), exact), size);
                let page = table.query_from(memory.clone(), &query).0.into_rows();
                let is_last = page.len() < size;
                walked.extend(page);
                if is_last || walked.len() > ROWS as usize {
                    break;
                }
            }
            walked
        };
        let (whole, sizes) = (walk(true, &[10_000]), [1, 5, 12, 100, 500]);
        assert_eq!(whole.len(), (ROWS as usize).div_ceil(step));
        assert!(walk(true, &sizes) == whole);

        assert!(walk(false, &sizes) == whole);
    }
}

#[test]
fn a_deep_page_holds_its_recall_and_does_not_measure_all_the_rows_before_it() {
    let table = mixed_table(32, 1);
    let memory = Arc::new(table.objects.blocks.clone());
    let ask =
        |ranking, size| table.query_from(memory.clone(), &rows(None, ranking, size)).0.into_rows();
    let (mut found, mut measured) = (0, 0);
    for number in 0..50 {
        let query = Vector(vector(2 * ROWS + number).0[..32].into());
        let truth = ask(after(None, query.clone(), true), 5020);
        let before = RowCounts::of_this_thread().reranked;
        let page = ask(after(Some(&truth[4999]), query, false), 20);
        measured += RowCounts::of_this_thread().reranked - before;
        let ids = BTreeSet::from_iter(page.iter().map(|row| &row.document.id));
        found += truth[5000..].iter().filter(|row| ids.contains(&row.document.id)).count();
    }
    assert!(found == 1000, "{found} of 1,000");
    assert!(measured / 50 < 5000, "{} rows a page", measured / 50);
}

#[test]
fn pages_repeat_no_row_though_the_rows_are_indexed_between_them() {
    let tables = [unindexed_table(1), table(1)];
    let memories = tables.each_ref().map(|table| Arc::new(table.objects.blocks.clone()));
    // The longer the pages, the more rows lie near the border between them.
    for number in 0..1000 {
        let page = |at: usize, last: Option<&Row>| {
            let query = rows(None, after(last, vector(number), false), 1000);
            tables[at].query_from(memories[at].clone(), &query).0.into_rows()
        };
        let first = page(0, None);
        let second = page(1, first.last());
        let ids = BTreeSet::from_iter(first.iter().chain(&second).map(|row| &row.document.id));
        assert_eq!(ids.len(), 2000, "query {number}");
    }
}

fn table_of(metric: Metric, vectors: Vec<Vector>) -> Table {
    let attribute =
        VectorAttribute::new("vector", vectors[0].0.len() as u32, Precision::F32, metric);
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![attribute], vec![]));
    table.write((0..).zip(vectors).map(document).collect(), Vec::new());
    table.fold_all();
    table
}

fn document((id, vector): (u64, Vector)) -> Document {
    Document {
        id: Id(Scalar::Uint(id)),
        vectors: [vector].into_iter().collect(),
        attributes: Vec::new(),
    }
}

fn scaled(number: u64, scale: f32) -> Vector {
    Vector(vector(number).0[..128].iter().map(|it| it * scale).collect())
}

fn ids_of_all_pages(table: &Table, query: &Vector, size: usize) -> BTreeSet<Id> {
    let (memory, mut walked) = (Arc::new(table.objects.blocks.clone()), Vec::<Row>::new());
    for _ in 0..=table.documents.len().div_ceil(size) {
        let query = rows(None, after(walked.last(), query.clone(), false), size);
        walked.extend(table.query_from(memory.clone(), &query).0.into_rows());
    }
    walked.into_iter().map(|row| row.document.id).collect()
}

#[test]
fn a_cursor_reaches_every_row_from_a_query_of_zeros() {
    let table = table_of(Metric::Cosine, (0..2000).map(|it| scaled(it, 1.0)).collect());
    assert_eq!(ids_of_all_pages(&table, &scaled(0, 0.0), 100).len(), 2000);
}

#[test]
fn a_cursor_reaches_the_few_rows_that_are_too_far_for_codes() {
    let is_far = |id: &u64| id % 200 == 1;
    let vectors = (0..5000).map(|it| scaled(it, if is_far(&it) { 1e18 } else { 1.0 }));
    let table = table_of(Metric::EuclideanSquared, vectors.collect());
    let ids = ids_of_all_pages(&table, &scaled(0, 1.0), 996);
    let missed = (0..5000).filter(is_far).filter(|id| !ids.contains(&Id(Scalar::Uint(*id))));
    assert_eq!(missed.count(), 0);
}

#[test]
fn a_row_in_doubt_is_ranked_by_its_distance_however_tiny_or_huge() {
    let places = [0.0, 1e-30, 1e-20, 1.0, 1e20, 1e30];
    let at = |place: f32| Vector([1.0, place].into());
    for stored in places {
        let table = table_of(Metric::EuclideanSquared, vec![at(stored)]);
        for doubted in places {
            let changes = || (vec![document((1, at(doubted)))], Vec::new());
            let (doubts, _) = entries_in_doubt(&table, 1, changes);
            let widened = Widened::new(rows(None, after(None, at(0.0), true), 1)).unwrap();
            let answer = table.query(widened.query());
            let is_answered = widened.judge(answer, &doubts).is_some();
            assert_eq!(is_answered, doubted > stored, "{doubted} beside {stored}");
        }
    }
}
