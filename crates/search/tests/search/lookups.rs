//! Looking ids up a window at a time marks the same rows as a plain map would, whatever the window and the cache.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_format::{Block, BlockKey, BlockSource, ReadError, Reader};
use freshet_model::{Changes, Document, Filter, Id, Scalar, ScalarType, Schema};
use freshet_search::{Checkpoint, Chunk, IdLookups, Snapshot, TestedRows, fold, merge};
use rand::RngExt;

use crate::generate::Generator;
use crate::memory::document;
use crate::table::{Memory, Table};

const SEEDS: u64 = 12;
const IDS: u64 = 12_000;

/// A cache that holds another third of the blocks in each round.
struct Flickering {
    blocks: Memory,
    round: AtomicU64,
}

impl BlockSource for Flickering {
    fn get(&self, key: BlockKey) -> Option<Block> {
        let mixed =
            (key.offset ^ self.round.load(Ordering::Relaxed) << 7).wrapping_mul(0x9e37_79b9);
        self.blocks.get(&key).filter(|_| (mixed >> 16).is_multiple_of(3)).cloned()
    }
}

/// Runs `change` to its end. Now and then all its pins are taken, as they are when it waits for a turn.
fn run<T>(table: &Table, mut change: impl FnMut(&Reader) -> Result<T, ReadError>) -> T {
    let cache = Arc::new(Flickering { blocks: table.objects.blocks.clone(), round: 0.into() });
    let reader = Reader::new(cache.clone());
    for round in 1..10_000u64 {
        match change(&reader) {
            Err(ReadError::Missing) => {}
            ended => return ended.unwrap(),
        }
        if round.is_multiple_of(5) {
            reader.unpin_all();
        }
        let keys = reader.take_missing().into_iter().map(|(object, block)| block.key(object));
        reader.pin(keys.map(|key| (key, cache.blocks[&key].clone())));
        cache.round.store(round, Ordering::Relaxed);
    }
    panic!("no progress")
}

/// One document for each of the table's ids is live, and no other.
#[track_caller]
fn check(table: &Table, snapshot: &Snapshot) {
    let (all, reader) = (Filter::And(vec![]), Reader::new(Arc::new(table.objects.blocks.clone())));
    let ids = snapshot.matching_ids(&all, 1 << 20, &mut TestedRows::default(), &reader).unwrap();
    assert!(ids.iter().eq(table.documents.keys()));
    assert_eq!(snapshot.size().rows, table.documents.len() as u64);
}

#[test]
fn one_set_of_lookups_serves_a_whole_history_through_any_window() {
    for seed in 0..SEEDS {
        let mut random = Generator::new(seed, ScalarType::Uint, None, 1).random;
        let (id_type, width) = [(ScalarType::Uint, 0), (ScalarType::String, 64)][seed as usize % 2];
        let id = |number: u64| match width {
            0 => Id(Scalar::Uint(number)),
            _ => Id(Scalar::String(format!("{number:0width$}").into())),
        };
        let mut table = Table::new(Schema::new(id_type, vec![], vec![]));
        let schema = table.schema.clone();
        let lookups = &mut IdLookups::within([1, 20 << 10, 300 << 10][seed as usize % 3]);
        // Of each segment, the ids that it holds and those that it deletes.
        let mut stored: Vec<[BTreeSet<Id>; 2]> = Vec::new();
        for _ in 0..6 {
            let mut folded = Vec::new();
            for _ in 0..2 {
                let (one_in, deleting) = (random.random_range(2..40), random.random::<f64>());
                let mut changes = Changes { upserts: vec![], deletes: vec![] };
                for number in 0..IDS {
                    match (random.random_ratio(1, one_in), random.random_bool(deleting)) {
                        (false, _) => {}
                        (true, true) => changes.deletes.push(id(number)),
                        (true, false) => {
                            changes.upserts.push(Document { id: id(number), ..document(0, []) })
                        }
                    }
                }
                table
                    .documents
                    .extend(changes.upserts.iter().map(|it| (it.id.clone(), it.clone())));
                changes.deletes.iter().for_each(|id| drop(table.documents.remove(id)));
                let chunks = [Chunk::new(&schema, changes.clone()).unwrap()];
                table.snapshot =
                    run(&table, |it| table.snapshot.append(schema.clone(), &chunks, lookups, it));
                check(&table, &table.snapshot);
                table.log.push(changes);
            }
            folded.extend(table.log.drain(..table.log.len() - 1));
            let [mut held, mut deleted] = [BTreeSet::new(), BTreeSet::new()];
            for Changes { upserts, deletes } in &folded {
                for it in upserts {
                    deleted.remove(&it.id);
                    held.insert(it.id.clone());
                }
                for it in deletes {
                    held.remove(it);
                    deleted.insert(it.clone());
                }
            }
            let (entries, keeps_tombstones) = (folded.len(), !stored.is_empty());
            stored.push([held, deleted]);
            let built = fold(table.objects.fresh_id(), &schema, folded, keeps_tombstones).unwrap();
            let segment = table.store(built);
            table.snapshot = run(&table, |it| {
                table.snapshot.publish_fold(entries, segment.clone(), lookups, it)
            });
            check(&table, &table.snapshot);
            if stored.len() == 3 {
                table.checkpoint = table.snapshot.checkpoint();
            }
        }

        let needless = run(&table, |it| table.snapshot.needless_tombstones(2..5, lookups, it));
        for (needless, [_, deleted]) in needless.iter().zip(&stored[2..]) {
            let is_held = |id: &&Id| stored[..2].iter().any(|[held, _]| held.contains(id));
            assert_eq!(needless.count() as usize, deleted.iter().filter(|it| !is_held(it)).count());
        }

        let segments = Vec::from_iter(table.snapshot.segments().map(|(it, _)| it.clone()));
        let tail = Vec::from_iter(table.snapshot.chunks().cloned());
        for known in [&Checkpoint::default(), &table.checkpoint] {
            let opened =
                run(&table, |it| Snapshot::open(known, schema.clone(), &segments, lookups, it));
            check(&table, &run(&table, |it| opened.append(schema.clone(), &tail, lookups, it)));
        }
        let empty = Snapshot::empty(schema.clone());
        let behind = run(&table, |it| empty.append(schema.clone(), &tail, lookups, it));
        check(&table, &run(&table, |it| behind.rebase(0, &segments, lookups, it)));

        // A merge that knew of nothing newer than its inputs.
        let early = run(&table, |it| empty.rebase(0, &segments[..3], lookups, it));
        let (inputs, object) = (early.merge_of(0..3).share(0).inputs, table.objects.fresh_id());
        let built = table.objects.read(|it| merge(object, &schema, &inputs, false, it));
        let outputs = Vec::from_iter(table.store(built));
        check(
            &table,
            &run(&table, |it| table.snapshot.publish_merge(0..3, &outputs, &[], lookups, it)),
        );
    }
}

#[test]
fn segments_whose_ids_lie_apart_are_opened_without_reading_any() {
    let schema = Schema::new(ScalarType::Uint, vec![], vec![]);
    let (mut table, nothing) = (Table::new(schema), Reader::new(Arc::new(Memory::default())));
    let open = |table: &Table, reader: &Reader| {
        let segments = Vec::from_iter(table.snapshot.segments().map(|(it, _)| it.clone()));
        let (schema, lookups) = (table.schema.clone(), &mut IdLookups::unbounded());
        Snapshot::open(&Checkpoint::default(), schema, &segments, lookups, reader)
    };
    for ids in [100..200, 0..100, 200..300] {
        table.write(ids.map(|id| document(id, [])).collect(), vec![]);
        table.fold_all();
    }
    check(&table, &open(&table, &nothing).unwrap());

    // These share one id with a segment each: its last, and its first.
    table.write((299..400).map(|id| document(id, [])).collect(), vec![]);
    table.fold_all();
    table.write(vec![], vec![Id(Scalar::Uint(0))]);
    table.fold_all();
    assert!(matches!(open(&table, &nothing), Err(ReadError::Missing)));
    check(&table, &run(&table, |reader| open(&table, reader)));
}
