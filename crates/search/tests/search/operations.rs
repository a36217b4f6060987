//! Random writes, folds, merges, schema changes and takeovers, checked against a plain map.

use std::sync::Arc;

use freshet_model::{
    Aggregate, Answer, Effort, Field, Filter, Id, Output, Precision, Query, Ranking, ScalarType,
};
use rand::RngExt;

use crate::generate::{Generator, ID_TYPES, attribute};
use crate::oracle;
use crate::table::{Merged, Table};

/// Up to this many rows, an approximate search finds the nearest.
const EXACT_ROWS: u32 = 1000;

fn check_queries(table: &Table, generator: &mut Generator, count: usize) {
    for _ in 0..count {
        let query = generator.query(generator.ids <= EXACT_ROWS);
        let answer = table.query(&query);
        oracle::check(&table.schema, &table.documents, &query, &answer);
        check_tail_is_exact(table, query, &answer);
    }
}

/// Among equal vectors, approximate search may pass over an indexed row, but not one in the tail.
fn check_tail_is_exact(table: &Table, mut query: Query, answer: &Answer) {
    let (
        Output::Rows { ranking: Ranking::Nearest { effort, .. }, offset: 0, .. },
        Answer::Rows(rows),
    ) = (&mut query.output, answer)
    else {
        return;
    };
    *effort = Effort::Exact;
    let Answer::Rows(nearest) = table.query(&query) else { unreachable!() };
    for row in nearest.iter().filter(|row| !rows.contains(row)) {
        let mut unindexed = table.log.iter().flat_map(|changes| &changes.upserts);
        assert!(unindexed.all(|document| document.id != row.document.id), "{query:?}");
    }
}

fn check_lookups(table: &Table, generator: &mut Generator) {
    let Table { snapshot, objects, documents, .. } = table;
    assert_eq!(snapshot.size().rows, documents.len() as u64);
    let changes = table.log.iter().map(|it| (it.upserts.len() + it.deletes.len()) as u64);
    assert_eq!(snapshot.size().unindexed_rows, changes.sum::<u64>());

    let numbers: Vec<_> =
        (0..20).map(|_| generator.random.random_range(0..generator.ids + 2)).collect();
    let ids: Vec<Id> = numbers.into_iter().map(|number| generator.id(number)).collect();
    let expected: Vec<_> = ids.iter().map(|id| documents.get(id).cloned()).collect();
    assert_eq!(objects.read(|reader| snapshot.documents(&ids, reader)), expected);

    let (filter, limit) = (generator.filter(2, Field::Id), generator.pick(&[0, 5, usize::MAX]));
    let matches = documents.values().filter(|document| filter.matches(document));
    let expected: Vec<_> = matches.map(|document| document.id.clone()).take(limit).collect();
    let tested = &mut freshet_search::TestedRows::default();
    assert_eq!(objects.read(|it| snapshot.matching_ids(&filter, limit, tested, it)), expected);

    for id in table.schema.vector_ids() {
        let sample = objects.read(|reader| snapshot.sample_vectors(id, 5, 1, reader));
        let live = || documents.values().filter_map(|document| document.vectors.get(id));
        assert_eq!(sample.len(), live().take(5).count());
        assert!(sample.iter().all(|vector| live().any(|live| live == vector)));
    }
}

pub fn step(table: &mut Table, generator: &mut Generator, merging: &mut Option<Merged>) {
    match generator.random.random_range(0..14) {
        0..=2 if !table.log.is_empty() => {
            table.fold(generator.random.random_range(1..=table.log.len()))
        }
        3..=5 if table.segment_count() > 0 => match merging.take() {
            Some(merged) => table.publish_merge(merged),
            None => {
                let start = generator.random.random_range(0..table.segment_count());
                let end = generator.random.random_range(start + 1..=table.segment_count());
                let divisor = generator.pick(&[1, 1, 2, 3]);
                *merging = Some(table.build_split_merge(start..end, divisor));
            }
        },
        6 => {
            table.reopen();
            if generator.random.random() {
                table.checkpoint = table.snapshot.checkpoint();
            }
        }
        7 => {
            let index = generator.random.random_range(0..generator.schema.attributes.len());
            let attribute = &mut generator.schema.attributes[index];
            attribute.filterable ^= !attribute.name.starts_with('$');
            generator.add_random_attribute();
            table.schema = Arc::new(generator.schema.clone());
            table.write(Vec::new(), Vec::new());
        }
        _ => {
            let count = generator.pick(&[1, 3, 64, generator.ids / 3, generator.ids]);
            let deleting = generator.pick(&[0.0, 0.0, 0.2, 0.2, 0.5, 1.0]);
            let (upserts, deletes) = generator.changes(count, deleting);
            table.write(upserts, deletes);
        }
    }
}

fn run_history(seed: u64, ids: u32, steps: usize) {
    println!("seed {seed}");
    let dimensions = [None, Some(1), Some(5), Some(33)][seed as usize / 3 % 4];
    run_steps(Generator::new(seed, ID_TYPES[seed as usize % 3], dimensions, ids), steps);
}

fn run_steps(mut generator: Generator, steps: usize) {
    (0..4).for_each(|_| generator.add_random_attribute());
    let mut table = Table::new(generator.schema.clone());
    let mut merging = None;
    for _ in 0..steps {
        step(&mut table, &mut generator, &mut merging);
        check_queries(&table, &mut generator, 8);
        check_lookups(&table, &mut generator);
    }
}

#[test]
fn histories_over_a_few_ids_agree_with_a_plain_map() {
    (0..120).for_each(|seed| run_history(seed, 12, 60));
}

#[test]
fn histories_over_hundreds_of_ids_agree_with_a_plain_map() {
    (200..236).for_each(|seed| run_history(seed, 600, 50));
}

#[test]
fn histories_that_fill_several_dictionary_pages_agree_with_a_plain_map() {
    (300..312).for_each(|seed| run_history(seed, 5000, 30));
}

#[test]
fn histories_with_vectors_that_come_later_agree_with_a_plain_map() {
    for (seed, ids) in (500..530).zip([12, 100, 600, 1000, 5000].into_iter().cycle()) {
        println!("seed {seed}");
        let first = (seed % 2 == 0).then_some(5);
        let mut generator = Generator::new(seed, ID_TYPES[seed as usize % 3], first, ids);
        generator.add_random_attribute();
        let mut table = Table::new(generator.schema.clone());
        let mut merging = None;
        for number in 0..40 {
            if [8, 20].contains(&number) {
                let (dimensions, chance) =
                    (generator.pick(&[3, 33]), generator.pick(&[0.01, 0.5, 1.0]));
                generator.add_nullable_vector(dimensions, chance);
                table.schema = Arc::new(generator.schema.clone());
                table.write(Vec::new(), Vec::new());
            }
            step(&mut table, &mut generator, &mut merging);
            check_queries(&table, &mut generator, 8);
            check_lookups(&table, &mut generator);
        }
        for (segment, _) in table.snapshot.segments() {
            table
                .objects
                .read(|reader| freshet_search::check(&table.schema, segment.info(), reader));
        }
    }
}

#[test]
fn histories_with_several_vectors_agree_with_a_plain_map() {
    for (seed, ids) in (400..430).zip([12, 600, 600, 1000, 5000].into_iter().cycle()) {
        println!("seed {seed}");
        let mut generator = Generator::new(seed, ID_TYPES[seed as usize % 3], Some(5), ids);
        generator.add_vector(33, Precision::F32);
        generator.add_vector(if seed % 2 == 0 { 1 } else { 20 }, Precision::F16);
        run_steps(generator, 30);
    }
}

#[test]
fn the_tail_alone_equals_brute_force_with_ties_and_near_duplicates() {
    for seed in 0..12 {
        let dimensions = [2, 16, 100][seed as usize % 3];
        let mut generator = Generator::new(seed, ScalarType::Uint, Some(dimensions), 3000);
        (0..3).for_each(|_| generator.add_random_attribute());
        let mut table = Table::new(generator.schema.clone());
        for _ in 0..30 {
            let count = generator.pick(&[1, 17, 64, 500]);
            let (upserts, deletes) = generator.changes(count, 0.1);
            table.write(upserts, deletes);
        }
        for _ in 0..100 {
            let mut query = generator.query(true);
            let answer = table.query(&query);
            // In the tail, an approximate search is held to the standard of an exact one.
            if let Output::Rows { ranking: Ranking::Nearest { effort, .. }, .. } = &mut query.output
            {
                *effort = Effort::Exact;
            }
            oracle::check(&table.schema, &table.documents, &query, &answer);
        }
    }
}

#[test]
fn a_segment_with_several_pages_of_everything_agrees_with_a_plain_map() {
    let mut generator = Generator::new(7, ScalarType::Uint, None, 140_000);
    generator.add_attribute(attribute(ScalarType::Int, false, true), 3, 1.0);
    generator.add_attribute(attribute(ScalarType::Datetime, false, true), 1 << 20, 0.9);
    generator.add_attribute(attribute(ScalarType::String, false, true), 3000, 1.0);
    generator.add_attribute(attribute(ScalarType::Uint, true, true), 200, 0.9);
    generator.add_attribute(attribute(ScalarType::Float, false, true), 1000, 0.01);
    let mut table = Table::new(generator.schema.clone());
    for (count, deleting) in [(140_000, 0.0), (3000, 0.5)] {
        let (upserts, deletes) = generator.changes(count, deleting);
        table.write(upserts, deletes);
        table.fold_all();
    }
    check_queries(&table, &mut generator, 250);
    check_lookups(&table, &mut generator);
}

#[test]
fn every_subset_of_a_columns_outermost_values_selects_the_right_rows() {
    const ROWS: u32 = 20_000;
    let mut generator = Generator::new(0, ScalarType::Uint, None, ROWS);
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(ROWS, 0.0).0, Vec::new());
    table.fold_all();
    let ids: Vec<_> = table.documents.keys().map(|id| id.0.clone()).collect();
    let outermost = [&ids[..5], &ids[ids.len() - 4..]].concat();
    for subset in 0..1 << outermost.len() {
        let chosen = outermost.iter().enumerate().filter(|(index, _)| subset >> index & 1 == 1);
        let filter = Filter::In(Field::Id, chosen.map(|(_, id)| id.clone()).collect());
        for filter in [filter.clone(), Filter::Not(Box::new(filter))] {
            let output = Output::Aggregates(vec![("sum".into(), Aggregate::Sum(Field::Id.into()))]);
            let query = Query { filter: Some(filter), output };
            oracle::check(&table.schema, &table.documents, &query, &table.query(&query));
        }
    }
}

#[test]
fn vectors_of_half_precision_survive_a_merge() {
    let mut generator = Generator::new(0, ScalarType::Uint, Some(5), 300);
    generator.schema.vectors[0].precision = Precision::F16;
    let mut table = Table::new(generator.schema.clone());
    for _ in 0..2 {
        let (upserts, deletes) = generator.changes(200, 0.1);
        table.write(upserts, deletes);
        table.fold_all();
    }
    table.merge(0..2);
    check_queries(&table, &mut generator, 50);
}
