//! A merge of text indexes builds the very bytes that analysing the rows would.

use std::sync::Arc;

use freshet_format::ObjectId;
use freshet_model::{Id, Scalar, ScalarType, Schema, Vector, Vectors};
use freshet_search::{Rotation, TextSource, merge_with};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::readings::{Dice, outdated, schema};
use crate::generate::vector_attribute;
use crate::table::{Memory, Table};

const IDS: usize = 3000;

/// Overwrites and deletes scattered rows, of which some lack attributes, and folds them.
fn add_segment(table: &mut Table, dice: &mut Dice) {
    let one_in = [3, 10, 1000][dice.below(3)];
    let (mut upserts, mut deletes) = (Vec::new(), Vec::new());
    for id in 0..IDS as u64 {
        match dice.below(4 * one_in) {
            0 => deletes.push(Id(Scalar::Uint(id))),
            1..4 => upserts.extend(dice.documents(id..id + 1)),
            _ => {}
        }
    }
    for document in &mut upserts {
        document.attributes.retain(|_| dice.below(5) > 0);
        if let Some(attribute) = table.schema.vectors.first() {
            let values = (0..attribute.dimensions).map(|_| dice.0.random_range(-1.0..1.0));
            document.vectors = Vectors::from(Vector(values.collect()));
        }
    }
    table.write(upserts, deletes);
    table.fold_all();
}

/// Merges all segments both ways. Says whether any index was read.
fn assert_same_bytes(table: &Table, memory_bytes: u64) -> bool {
    let inputs = table.snapshot.merge_of(0..table.snapshot.segments().count()).share(0).inputs;
    let [merged, afresh] = [TextSource::Indexes, TextSource::Rows].map(|text| {
        let (object, rotation) = (ObjectId(1 << 40), Rotation::DrawnTwice(7));
        let build = |reader: &_| {
            merge_with(text, (object, rotation), &table.schema, &inputs, None, memory_bytes, reader)
        };
        let (built, fetches) =
            table.objects.try_read_from(Arc::new(Memory::default()), build).unwrap();
        (built.map(|built| built.bytes), fetches)
    });
    assert!(merged.0 == afresh.0);
    assert_eq!(merged.1.rounds, afresh.1.rounds);
    merged.1.bytes > afresh.1.bytes
}

#[test]
fn merged_indexes_equal_those_built_afresh_over_any_history() {
    for seed in 0..8 {
        // Vectors shuffle the rows in each merge.
        let vectors = Vec::from_iter((seed % 2 == 0).then(|| vector_attribute(8)));
        let schema = Schema::new(ScalarType::Uint, vectors, schema(true).attributes);
        let (mut table, dice) = (Table::new(schema), &mut Dice(StdRng::seed_from_u64(seed)));
        for _ in 0..5 {
            add_segment(&mut table, dice);
            assert!(assert_same_bytes(&table, u64::MAX) || table.documents.is_empty());
            let count = table.snapshot.segments().count();
            if count > 0 && dice.below(3) == 0 {
                table.merge(dice.below(count)..count);
            }
        }
    }
}

#[test]
fn merged_indexes_equal_fresh_ones_if_inputs_have_an_older_tokenizer_other_options_or_no_index() {
    for seed in 0..6 {
        let mut table = if seed % 2 == 0 { outdated() } else { Table::new(schema(true)) };
        let dice = &mut Dice(StdRng::seed_from_u64(seed));
        for _ in 0..4 {
            add_segment(&mut table, dice);
            assert_same_bytes(&table, u64::MAX);
            let mut changed = Schema::clone(&table.schema);
            let [to, from] = [0, 1].map(|more| dice.below(changed.attributes.len() + more));
            changed.attributes[to].full_text_search =
                schema(true).attributes.get(from).and_then(|it| it.full_text_search.clone());
            table.schema = Arc::new(changed);
        }
    }
}

#[test]
fn a_merge_with_no_room_for_the_postings_of_other_rows_reads_no_index() {
    let (mut table, dice) = (Table::new(schema(true)), &mut Dice(StdRng::seed_from_u64(1)));
    table.write(dice.documents(0..200), Vec::new());
    table.fold_all();
    table.write(Vec::new(), (0..150).map(|id| Id(Scalar::Uint(id))).collect());
    assert!(!assert_same_bytes(&table, 1000));
}
