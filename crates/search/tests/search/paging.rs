//! Pages of one approximate ranking, on noise, where searches of different depths miss different rows.
//! Each query is a stored vector, beside which the other rows are hardest to tell apart.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_model::{
    Document, Id, Metric, Output, Precision, Query, Ranking, Scalar, ScalarType, Schema, Vector,
    VectorAttribute, VectorId,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::generate::rows;
use crate::table::{Memory, Table};

const DIMENSIONS: u32 = 400;
const ROWS: u64 = 6000;

fn vector(number: u64) -> Vector {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(number);
    Vector((0..DIMENSIONS).map(|_| random.random_range(-1.0..1.0)).collect())
}

/// Each vector is in so many rows.
fn table(copies: u64) -> Table {
    let attribute = VectorAttribute::new("vector", DIMENSIONS, Precision::F32, Metric::Cosine);
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![attribute], vec![]));
    let document = |id| Document {
        id: Id(Scalar::Uint(id)),
        vectors: [vector(id / copies)].into_iter().collect(),
        attributes: Vec::new(),
    };
    table.write((0..ROWS).map(document).collect(), Vec::new());
    table.fold_all();
    table
}

fn page(table: &Table, memory: &Arc<Memory>, number: u64, start: usize, size: usize) -> Vec<Id> {
    let (attribute, vector) = (VectorId::FIRST, vector(number));
    let mut query: Query = rows(None, Ranking::Nearest { attribute, vector, exact: false }, size);
    if let Output::Rows { offset, .. } = &mut query.output {
        *offset = start;
    }
    let rows = table.query_from(memory.clone(), &query).0.into_rows();
    assert!(rows.is_sorted_by_key(|row| row.distance.map(|it| it.to_f32())));
    rows.into_iter().map(|row| row.document.id).collect()
}

#[test]
fn pages_neither_repeat_nor_skip_a_row() {
    for (copies, sizes) in [(1, [10; 5]), (1, [3, 20, 1, 16, 10]), (12, [10; 5])] {
        let table = table(copies);
        let memory = Arc::new(table.objects.blocks.clone());
        for number in 0..300 {
            let mut paged = BTreeSet::new();
            for size in sizes {
                let ids = page(&table, &memory, number, paged.len(), size);
                assert_eq!(ids.len(), size);
                assert!(ids.into_iter().all(|id| paged.insert(id)), "query {number} repeats a row");
            }
            // A row that only the last search found may be left for the next page.
            let head = page(&table, &memory, number, 0, 25);
            assert!(
                head.iter().all(|id| paged.contains(id)),
                "query {number} of {sizes:?} skips a row"
            );
        }
    }
}

#[test]
fn the_last_page_is_short_and_those_after_it_are_empty() {
    let table = table(1);
    let memory = Arc::new(table.objects.blocks.clone());
    let lengths = [5990, 5995, 6000, 6005, 7000].map(|at| page(&table, &memory, 0, at, 10).len());
    assert_eq!(lengths, [10, 5, 0, 0, 0]);
}

#[test]
#[should_panic(expected = "known bug paging")]
fn pages_repeat_no_row_though_the_namespace_is_cached_between_them() {
    let table = table(1);
    let (cold, warm) = (table.fronts(), Arc::new(table.objects.blocks.clone()));
    for number in 0..1000 {
        let (first, second) =
            (page(&table, &cold, number, 0, 10), page(&table, &warm, number, 10, 10));
        assert!(second.iter().all(|id| !first.contains(id)), "known bug paging: query {number}");
    }
}
