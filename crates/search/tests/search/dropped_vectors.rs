//! Vectors that are dropped amid random writes, folds, split merges and takeovers.

use std::sync::Arc;

use freshet_format::Reader;
use freshet_model::{Effort, Output, Precision, Ranking, ScalarType, Vector, VectorId};
use rand::seq::SliceRandom;

use crate::generate::{Generator, rows};
use crate::operations::step;
use crate::oracle;
use crate::table::Table;

fn start(seed: u64) -> (Generator, Table) {
    println!("seed {seed}");
    let mut generator = Generator::new(seed, ScalarType::Uint, Some(5), 300);
    generator.add_vector(33, Precision::F16);
    generator.add_nullable_vector(4, 0.5);
    generator.add_nullable_vector(9, 0.01);
    generator.add_random_attribute();
    let table = Table::new(generator.schema.clone());
    (generator, table)
}

fn drop_vector(table: &mut Table, generator: &mut Generator, id: VectorId) {
    generator.schema.drop_vector(id);
    table.schema = Arc::new(generator.schema.clone());
    table.write(Vec::new(), Vec::new());
}

fn check(table: &Table, generator: &mut Generator) {
    for (attribute, declared) in table.schema.live_vectors() {
        let (vector, exact) =
            (generator.vector(declared.dimensions), generator.pick(&[true, false]));
        let effort = if exact { Effort::Exact } else { Effort::USUAL };
        let mut query = rows(None, Ranking::Nearest { attribute, vector, effort, after: None }, 10);
        let Output::Rows { projection, .. } = &mut query.output else { unreachable!() };
        projection.vectors = table.schema.vector_ids().collect();
        oracle::check(&table.schema, &table.documents, &query, &table.query(&query));
    }
    let everything = Reader::new(Arc::new(table.objects.blocks.clone()));
    for (segment, _) in table.snapshot.segments() {
        freshet_search::check(&table.schema, segment.info(), &everything).unwrap();
    }
}

#[test]
fn the_vectors_that_are_left_agree_with_a_plain_map_in_whatever_order_others_are_dropped() {
    for seed in 0..16 {
        let ((mut generator, mut table), mut merging) = (start(seed), None);
        let mut ids = Vec::from_iter(table.schema.vector_ids());
        ids.shuffle(&mut generator.random);
        for number in 1..60 {
            step(&mut table, &mut generator, &mut merging);
            if number % 12 == 0 {
                drop_vector(&mut table, &mut generator, ids.pop().unwrap());
            }
            check(&table, &mut generator);
        }
    }
}

#[test]
fn folds_and_merges_leave_out_the_numbers_of_a_dropped_vector() {
    const SECRET: f32 = 1234.5678;
    for (id, dimensions) in [(VectorId::FIRST, 5), (VectorId(2), 4)] {
        let (mut generator, mut table) = start(0);
        for entry in 0..2 {
            let mut upserts = generator.changes(60, 0.0).0;
            let secret = || Some(Vector(vec![SECRET; dimensions].into()));
            upserts.iter_mut().for_each(|it| it.set_vector(&table.schema, id, secret()));
            table.write(upserts, Vec::new());
            if entry == 0 {
                table.fold_all();
            }
        }
        drop_vector(&mut table, &mut generator, id);
        table.fold_all();
        // For each segment, whether it asks to be rewritten, and whether its bytes have the number.
        let held = |table: &Table| {
            Vec::from_iter(table.snapshot.segments().map(|(segment, _)| {
                let blocks = table.objects.blocks.iter();
                let own = blocks.filter(|(key, _)| key.object == segment.info().contents);
                let mut numbers = own.flat_map(|(_, block)| block.windows(size_of::<f32>()));
                let has_secret = numbers.any(|it| it == SECRET.to_le_bytes());
                (segment.holds_dropped_values(&table.schema), has_secret)
            }))
        };
        assert_eq!(held(&table), [(true, true), (false, false)]);
        table.merge(0..1);
        assert_eq!(held(&table), [(false, false); 2]);
    }
}
