//! Pages of one approximate ranking, on noise, where searches of different depths miss different rows.
//! Each query is a stored vector, beside which the other rows are hardest to tell apart.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_model::{
    Document, Effort, Field, Filter, Id, Metric, Output, Precision, Query, Ranking, Scalar,
    ScalarType, Schema, Vector, VectorAttribute, VectorId,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::generate::rows;
use crate::table::{Memory, Table};

pub const DIMENSIONS: u32 = 400;
pub const ROWS: u64 = 6000;

pub fn vector(number: u64) -> Vector {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(number);
    Vector((0..DIMENSIONS).map(|_| random.random_range(-1.0..1.0)).collect())
}

/// Each vector is in so many rows.
pub fn table(copies: u64) -> Table {
    let mut table = unindexed_table(copies);
    table.fold_all();
    table
}

pub fn unindexed_table(copies: u64) -> Table {
    let attribute = VectorAttribute::new("vector", DIMENSIONS, Precision::F32, Metric::Cosine);
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![attribute], vec![]));
    let document = |id| Document {
        id: Id(Scalar::Uint(id)),
        vectors: [vector(id / copies)].into_iter().collect(),
        attributes: Vec::new(),
    };
    table.write((0..ROWS).map(document).collect(), Vec::new());
    table
}

fn page(table: &Table, memory: &Arc<Memory>, number: u64, start: usize, size: usize) -> Vec<Id> {
    let (attribute, vector) = (VectorId::FIRST, vector(number));
    page_of(
        table,
        memory,
        rows(None, Ranking::Nearest { attribute, vector, effort: Effort::Page, after: None }, size),
        start,
    )
}

fn page_of(table: &Table, memory: &Arc<Memory>, mut query: Query, start: usize) -> Vec<Id> {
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
            let head = page(&table, &memory, number, 0, 50);
            assert!(
                head.iter().all(|id| paged.contains(id)),
                "query {number} of {sizes:?} skips a row"
            );
        }
    }
}

#[test]
fn pages_by_offset_miss_no_row_though_the_rows_are_indexed_between_them() {
    let tables = [unindexed_table(1), table(1)];
    let memories = tables.each_ref().map(|table| Arc::new(table.objects.blocks.clone()));
    for number in 0..300 {
        let page = |at: usize, start, size| page(&tables[at], &memories[at], number, start, size);
        let paged = BTreeSet::from_iter([page(0, 0, 1000), page(1, 1000, 1000)].concat());
        let missed = page(0, 0, 2000).iter().filter(|id| !paged.contains(id)).count();
        assert!(missed == 0, "query {number} misses {missed} rows");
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
fn pages_repeat_no_row_though_the_namespace_is_cached_between_them() {
    let table = table(1);
    let (cold, warm) = (table.fronts(), Arc::new(table.objects.blocks.clone()));
    for number in 0..1000 {
        let (first, second) =
            (page(&table, &cold, number, 0, 10), page(&table, &warm, number, 10, 10));
        assert!(second.iter().all(|id| !first.contains(id)), "query {number}");
    }
}

/// Long and short vectors, with and without near copies, in two segments and the tail.
pub fn mixed_table(dimensions: u32, copies: u64) -> Table {
    let attribute = VectorAttribute::new("vector", dimensions, Precision::F32, Metric::Cosine);
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![attribute], vec![]));
    let document = |id: u64| {
        let (original, jitter) = (vector(id % (ROWS / copies)), vector(ROWS + id));
        let pairs = original.0.iter().zip(jitter.0.iter());
        let near = pairs.map(|(it, jitter)| it + jitter / 100.0).take(dimensions as usize);
        let vectors = [Vector(near.collect())].into_iter().collect();
        Document { id: Id(Scalar::Uint(id)), vectors, attributes: Vec::new() }
    };
    for ids in [0..4500, 4500..ROWS - 100, ROWS - 100..ROWS] {
        table.fold_all();
        table.write(ids.map(document).collect(), Vec::new());
    }
    table
}

#[test]
fn pages_of_any_sizes_make_up_one_search_whatever_each_finds_cached() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for (dimensions, copies) in [(DIMENSIONS, 1), (DIMENSIONS, 12), (128, 1)] {
        let table = mixed_table(dimensions, copies);
        let memories = [0.0, 0.5, 0.9, 1.0].map(|share| {
            let mut memory = table.objects.blocks.clone();
            memory.retain(|key, _| (key.offset % 1009) as f64 / 1009.0 < share);
            Arc::new(memory)
        });
        for number in 0..120 {
            let vector = Vector(vector(2 * ROWS + number).0[..dimensions as usize].into());
            let mut ranking = Ranking::Nearest {
                attribute: VectorId::FIRST,
                vector,
                effort: Effort::Page,
                after: None,
            };
            if number % 5 == 0 {
                ranking = Ranking::PerGroup {
                    ranking: ranking.into(),
                    fields: vec![Field::Id],
                    limit: 1,
                };
            }
            let step = [None, None, Some(3), Some(30), Some(100), None][number as usize % 6];
            let ids = |step| (0..ROWS).step_by(step).map(Scalar::Uint).collect();
            let filter = step.map(|step| Filter::In(Field::Id, ids(step)));
            let query = |size| rows(filter.clone(), ranking.clone(), size);
            let mut paged = Vec::new();
            while paged.len() < 40 {
                let size = [1, 1, 2, 5, 10, 20][random.random_range(0..6)];
                let memory = &memories[random.random_range(0..memories.len())];
                paged.extend(page_of(&table, memory, query(size), paged.len()));
            }
            let mut whole = page_of(&table, &memories[3], query(paged.len()), 0);
            paged.sort();
            whole.sort();
            assert_eq!(paged, whole, "query {number} of {dimensions} dimensions, {copies} copies");
        }
    }
}
