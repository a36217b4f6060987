//! Hostile segments, whose checksums are valid: any answer or error will do, but never a panic,
//! a hang or a huge allocation.

use std::sync::Arc;

use freshet_format::{Block, BlockKey, Damaged, ObjectId};
use freshet_model::{Changes, Document, Id, Precision, Scalar, ScalarType, Value, Vector, Vectors};
use freshet_search::{
    Checkpoint, Chunk, Hidden, IdLookups, Search, Segment, SegmentInfo, Snapshot, check, fold,
    merge,
};
use rand::RngExt;

use crate::generate::{Generator, ID_TYPES, attribute};
use crate::table::Table;

fn mutate(bytes: &mut [u8], generator: &mut Generator) {
    for _ in 0..generator.pick(&[1, 1, 2, 8]) {
        // Offsets and counts gather at the start of a block.
        let reach = generator.pick(&[64, usize::MAX, usize::MAX]).min(bytes.len());
        let at = generator.random.random_range(0..reach);
        let length = generator.pick(&[1, 1, 1, 4]).min(bytes.len() - at);
        let near = [bytes[at].wrapping_add(1), bytes[at].wrapping_sub(1)];
        let choices = [0, 0x7f, 0xff, near[0], near[1], generator.random.random()];
        bytes[at..at + length].fill(generator.pick(&choices));
    }
}

/// Uses both segments in every way there is, and goes on past errors where it can.
fn exercise(
    table: &Table,
    infos: &[SegmentInfo],
    generator: &mut Generator,
) -> Result<(), Damaged> {
    let Table { objects, schema, .. } = table;
    let checked = infos.iter().try_for_each(|info| objects.try_read(|it| check(schema, info, it)));
    let open = |info| objects.try_read(|reader| Segment::open(info, reader));
    let segments: Vec<_> = infos.iter().map(open).collect::<Result<_, _>>()?;
    let snapshot = objects.try_read(|it| {
        Snapshot::open(
            &Checkpoint::default(),
            schema.clone(),
            &segments,
            &mut IdLookups::unbounded(),
            it,
        )
    })?;
    let (upserts, deletes) = generator.changes(20, 0.5);
    let chunks = [Chunk::new(schema, Changes { upserts, deletes }).unwrap()];
    let snapshot = objects.try_read(|reader| {
        snapshot.append(schema.clone(), &chunks, &mut IdLookups::unbounded(), reader)
    })?;
    let mut outcome = Ok(());
    for _ in 0..12 {
        let mut search = Search::new(snapshot.clone(), generator.query(true));
        outcome = outcome.and(objects.try_read(|reader| search.run(reader)).map(drop));
    }
    let ids: Vec<_> = (0..generator.ids).step_by(7).map(|number| generator.id(number)).collect();
    outcome = outcome.and(objects.try_read(|reader| snapshot.documents(&ids, reader)).map(drop));
    let inputs: Vec<_> = infos.iter().map(|info| (info.clone(), Hidden::default())).collect();
    let merged = objects.try_read(|reader| merge(ObjectId(99), schema, &inputs, true, reader));
    assert!(merged.is_ok() || checked.is_err(), "the check passed what a merge refuses");
    merged?;
    outcome
}

fn fuzz(seed: u64, ids: u32, trials: usize) -> usize {
    let dimensions = seed.is_multiple_of(2).then_some(3);
    fuzz_with(Generator::new(seed, ID_TYPES[seed as usize % 3], dimensions, ids), seed, trials)
}

fn fuzz_with(mut generator: Generator, seed: u64, trials: usize) -> usize {
    let ids = generator.ids;
    generator.add_attribute(attribute(ScalarType::String, true, true), 30, 0.9);
    (0..3).for_each(|_| generator.add_random_attribute());
    let mut table = Table::new(generator.schema.clone());
    for (count, deleting) in [(ids, 0.0), (ids / 3, 0.5)] {
        let (upserts, deletes) = generator.changes(count, deleting);
        table.write(upserts, deletes);
        table.fold_all();
    }
    let infos: Vec<_> = table.snapshot.segments().map(|(it, _)| it.info().clone()).collect();
    let mut keys: Vec<BlockKey> = table.objects.blocks.keys().copied().collect();
    keys.sort();
    let directories: Vec<_> = infos.iter().map(|info| info.directory.key(info.contents)).collect();
    exercise(&table, &infos, &mut generator).unwrap();
    for info in &infos {
        table.objects.try_read(|reader| check(&table.schema, info, reader)).unwrap();
    }

    let mut detected = 0;
    for trial in 0..trials {
        println!("seed {seed}, trial {trial}");
        let key = generator.pick(if trial % 2 == 0 { &directories } else { &keys });
        let mut bytes = table.objects.blocks[&key].to_vec();
        mutate(&mut bytes, &mut generator);
        if directories.contains(&key) {
            let (body, checksum) = bytes.split_last_chunk_mut().unwrap();
            *checksum = crc32fast::hash(body).to_le_bytes();
        }
        let sound = table.objects.blocks.insert(key, Block::copy_of(&bytes)).unwrap();
        detected += usize::from(exercise(&table, &infos, &mut generator).is_err());
        table.objects.blocks.insert(key, sound);
    }
    detected
}

#[test]
fn mutated_small_segments_never_cause_a_panic() {
    let detected: usize = (0..24).map(|seed| fuzz(seed, 90, 500)).sum();
    assert!(detected > 6000, "only {detected} were noticed");
}

#[test]
fn mutated_segments_with_several_pages_never_cause_a_panic() {
    let detected: usize = (30..36).map(|seed| fuzz(seed, 2200, 200)).sum();
    assert!(detected > 400, "only {detected} were noticed");
}

#[test]
fn mutated_segments_with_several_vectors_never_cause_a_panic() {
    let fuzz = |seed| {
        let mut generator = Generator::new(seed, ScalarType::Uint, Some(3), 200);
        generator.add_vector(20, Precision::F16);
        fuzz_with(generator, seed, 500)
    };
    let detected: usize = (40..46).map(fuzz).sum();
    assert!(detected > 1000, "only {detected} were noticed");
}

#[test]
fn a_head_that_misdescribes_a_segment_is_an_error() {
    let mut generator = Generator::new(0, ScalarType::Uint, Some(2), 10);
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(10, 0.0).0, Vec::new());
    table.fold_all();
    let info = table.snapshot.segments().next().unwrap().0.info();
    for wrong in [
        SegmentInfo { rows: u32::MAX, ..info.clone() },
        SegmentInfo { tombstones: 1, ..info.clone() },
        SegmentInfo { bytes: info.bytes + 1, ..info.clone() },
    ] {
        assert!(table.objects.try_read(|reader| Segment::open(&wrong, reader)).is_err());
    }
}

#[test]
fn changes_that_do_not_fit_the_schema_are_errors() {
    let mut generator = Generator::new(0, ScalarType::Uint, Some(2), 10);
    generator.add_attribute(attribute(ScalarType::Int, false, true), 5, 1.0);
    let sound = generator.document(0);
    let (known, value) = sound.attributes[0].clone();
    let with = |attributes| Document { attributes, ..sound.clone() };
    let unfit = [
        Document { id: Id(Scalar::Int(0)), ..sound.clone() },
        Document { vectors: Vectors::NONE, ..sound.clone() },
        Document { vectors: Vector(Arc::new([1.0])).into(), ..sound.clone() },
        Document { vectors: Vector(Arc::new([1.0, f32::NAN])).into(), ..sound.clone() },
        Document { vectors: vec![generator.vector(2); 2].into_iter().collect(), ..sound.clone() },
        with(vec![(known, Value::Scalar(Scalar::Uint(0)))]),
        with(vec![(known, Value::Array(value.elements().into()))]),
        with(vec![(known, value.clone()), (known, value.clone())]),
        with(vec![(freshet_model::AttributeId(1), value)]),
    ];
    for document in unfit {
        let changes = Changes { upserts: vec![document], deletes: Vec::new() };
        assert!(Chunk::new(&generator.schema, changes.clone()).is_err(), "{changes:?}");
        assert!(fold(ObjectId(1), &generator.schema, vec![changes], false).is_err());
    }
}
