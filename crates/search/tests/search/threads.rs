//! Searches that are divided among threads, against the same on one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_format::{Block, BlockKey, BlockSource, ObjectId, Tier};
use freshet_governor::{Crew, with_crew};
use freshet_model::{
    Answer, Cursor, Effort, Output, Query, Ranking, RecallTarget, ScalarType, Vector, VectorId,
};
use freshet_search::{Search, SegmentInfo};
use freshet_vector::RowCounts;
use rand::RngExt;

use crate::generate::{Generator, attribute, field, rows};
use crate::shaping;
use crate::table::{Memory, Table};

/// Helps with all work, however brief. With no threads, the pieces are still searched apart.
struct Eager {
    threads: usize,
    runs: AtomicUsize,
}

impl Crew for Eager {
    fn helpers_for(&self, _: Duration) -> usize {
        1
    }

    fn run(&self, _: usize, work: &(dyn Fn() + Sync)) -> bool {
        self.runs.fetch_add(1, Relaxed);
        std::thread::scope(|scope| {
            (0..self.threads).for_each(|_| drop(scope.spawn(work)));
            work();
        });
        true
    }
}

/// Every index is in memory, and the rows are there or on disk.
struct Cached {
    blocks: Memory,
    segments: Vec<SegmentInfo>,
    rows: Tier,
}

impl BlockSource for Cached {
    fn get(&self, key: BlockKey) -> Option<Block> {
        let block = Memory::get(&self.blocks, &key).cloned();
        block.filter(|_| self.tier(key.object, key.offset) == Tier::Memory)
    }

    fn tier(&self, object: ObjectId, offset: u64) -> Tier {
        let has_row = |it: &SegmentInfo| it.contents == object && it.row_part().contains(&offset);
        if self.segments.iter().any(has_row) { self.rows } else { Tier::Memory }
    }
}

fn answer(table: &Table, rows: Tier, query: &Query) -> Answer {
    let segments = table.snapshot.segments().map(|(it, _)| it.info().clone()).collect();
    let source = Arc::new(Cached { blocks: table.objects.blocks.clone(), segments, rows });
    let mut search = Search::new(table.snapshot.clone(), query.clone());
    table.objects.try_read_from(source, |reader| search.run(reader)).unwrap().0
}

/// Gives how often the search was divided.
pub fn check(table: &Table, query: &Query) -> usize {
    let (expected, mut runs) = (answer(table, Tier::Memory, query), 0);
    for (threads, rows) in [(0, Tier::Memory), (3, Tier::Memory), (3, Tier::Disk)] {
        let crew = Eager { threads, runs: 0.into() };
        let found = with_crew(&crew, || answer(table, rows, query)).unwrap();
        assert!(found == expected, "{threads} helpers, rows in {rows:?}: {query:?}");
        runs += crew.runs.into_inner();
    }
    runs
}

#[test]
fn every_exact_kind_of_query_gets_the_same_answer_from_several_threads() {
    for (seed, ids) in (0..12).zip([100, 600, 3000].into_iter().cycle()) {
        let (mut generator, mut table) = shaping::start(seed, ids);
        for entry in 0..5 {
            let (upserts, deletes) = generator.changes(ids / 3, 0.1);
            table.write(upserts, deletes);
            table.fold(usize::from(entry < 4));
        }
        for _ in 0..50 {
            assert!(check(&table, &shaping::query(&mut generator)) > 0);
        }
    }
}

/// Four large segments, a small one and a tail, of vectors that codes tell apart only poorly.
fn noisy_table() -> (Generator, Table, Vec<Vector>) {
    const DIMENSIONS: u32 = 128;
    let mut generator = Generator::new(3, ScalarType::Uint, Some(DIMENSIONS), 400_000);
    generator.add_attribute(attribute(ScalarType::Uint, false, true), 12, 1.0);
    let noise =
        |it: &mut Generator| Vector((0..DIMENSIONS).map(|_| it.random.random::<f32>()).collect());
    let mut table = Table::new(generator.schema.clone());
    for count in [17_000, 17_000, 6_000, 6_000, 500, 100] {
        table.fold_all();
        let (mut upserts, deletes) = generator.changes(count, 0.01);
        upserts.iter_mut().for_each(|document| document.vectors = noise(&mut generator).into());
        table.write(upserts, deletes);
    }
    let vectors = (0..150).map(|_| noise(&mut generator)).collect();
    (generator, table, vectors)
}

#[test]
fn a_vector_search_finds_the_same_rows_on_several_threads_which_share_its_bound() {
    let (mut generator, table, vectors) = noisy_table();
    let (mut runs, mut measured) = (0, [0, 0]);
    let (mut found, mut wanted) = (0, 0);
    for (number, vector) in vectors.into_iter().enumerate() {
        let (attribute, exact) = (VectorId::FIRST, number % 50 == 0);
        let filter = (number % 3 == 0).then(|| generator.filter(0, field(0)));
        let effort = if exact { Effort::Exact } else { Effort::Page };
        let ranking = Ranking::Nearest { attribute, vector, effort, after: None };
        let mut query = rows(filter, ranking, generator.pick(&[1, 10, 10, 100]));
        runs += check(&table, &query);

        // Pages are exact. Plain `ANN` may miss rows, but no more for sharing its bound.
        let (mut plain, truth) = (query.clone(), answer(&table, Tier::Memory, &query).into_rows());
        if let Output::Rows { ranking: Ranking::Nearest { effort, .. }, .. } = &mut plain.output {
            *effort = Effort::Target(RecallTarget::HIGHEST);
        }
        let crew = Eager { threads: 3, runs: 0.into() };
        let shared = with_crew(&crew, || answer(&table, Tier::Memory, &plain)).unwrap().into_rows();
        found += truth.iter().filter(|it| shared.contains(it)).count();
        wanted += truth.len();

        let count = |search: &dyn Fn() -> Option<Answer>| {
            let before = RowCounts::of_this_thread();
            search();
            if exact { 0 } else { RowCounts::of_this_thread().since(before).reranked }
        };
        let alone = || answer(&table, Tier::Memory, &query);
        measured[0] += count(&|| Some(alone()));
        measured[1] += count(&|| with_crew(&Eager { threads: 0, runs: 0.into() }, alone));

        if let Some(last) = alone().into_rows().pop()
            && let Output::Rows { ranking: Ranking::Nearest { after, .. }, .. } = &mut query.output
        {
            *after = Some(Box::new(Cursor {
                distance: last.distance.unwrap().to_f64(),
                id: last.document.id,
            }));
            runs += check(&table, &query);
        }
    }
    println!("{runs} {measured:?}, and plain searches found {found} of {wanted}");
    assert!(found * 100 >= wanted * 99, "{found} of {wanted}");
    // Four searches that each kept a bound of its own would measure over three times as many rows.
    assert!(runs > 1_400 && measured[1] < 5 * measured[0] / 2, "{runs} {measured:?}");
}
