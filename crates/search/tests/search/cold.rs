//! How many rounds, and how many bytes, computations need when little is in memory.

use std::ops::Bound;
use std::sync::{Arc, LazyLock};

use freshet_model::{
    Aggregate, Answer, AttributeId, Document, Effort, Field, Filter, Id, Output, Projection, Query,
    Ranking, Scalar, ScalarType, Schema, Value, Vector, VectorId, Vectors,
};
use freshet_search::{Checkpoint, Chunk, IdLookups, Purpose, Segment, Snapshot, fold};
use rand::RngExt;

use crate::generate::{Generator, attribute, field, rows, scalar};
use crate::table::{Memory, Table};

const ROWS: u32 = 200_000;

fn random_vector(generator: &mut Generator) -> Vector {
    let corner = generator.random.random_range(0..1u64 << 6);
    let coordinate =
        |index: u32| (corner >> (index % 6) & 1) as f32 + generator.random.random::<f32>() / 2.0;
    Vector((0..64).map(coordinate).collect())
}

fn generator() -> Generator {
    let mut generator = Generator::new(1, ScalarType::Uint, Some(64), ROWS);
    generator.add_attribute(attribute(ScalarType::Int, false, true), 100, 1.0);
    generator.add_attribute(attribute(ScalarType::Datetime, false, true), 1 << 20, 1.0);
    generator.add_attribute(attribute(ScalarType::String, false, true), 1 << 20, 1.0);
    generator.add_attribute(attribute(ScalarType::Uint, true, true), 3000, 1.0);
    generator
}

/// One segment too large to be all front, and two small ones.
static LARGE: LazyLock<Table> = LazyLock::new(|| {
    let mut generator = generator();
    let mut table = Table::new(generator.schema.clone());
    for (count, deleting) in [(ROWS, 0.0), (5000, 0.2), (500, 0.2)] {
        let (mut upserts, deletes) = generator.changes(count, deleting);
        upserts.iter_mut().for_each(|it| it.vectors = random_vector(&mut generator).into());
        table.write(upserts, deletes);
        table.fold_all();
    }
    table
});

fn open(table: &Table, count: usize, memory: Arc<Memory>) -> usize {
    let opened = table.objects.try_read_from(memory, |reader| {
        let infos = table.snapshot.segments().take(count).map(|(segment, _)| segment.info());
        let segments =
            infos.map(|info| Segment::open(info, reader)).collect::<Result<Vec<_>, _>>()?;
        Snapshot::open(
            &Checkpoint::default(),
            table.schema.clone(),
            &segments,
            &mut IdLookups::unbounded(),
            reader,
        )
    });
    opened.unwrap().1.bytes
}

#[test]
fn the_fronts_are_modest_and_enough_to_open_a_namespace() {
    let info = LARGE.snapshot.segments().next().unwrap().0.info();
    let front_bytes: u64 = info.front.for_queries.iter().map(|range| range.end - range.start).sum();
    assert!(front_bytes <= 13 << 20 && info.bytes > 60 << 20, "{front_bytes} of {}", info.bytes);
    assert_eq!(open(&LARGE, 3, LARGE.fronts()), 0);
}

#[test]
fn a_middling_segment_is_not_all_front_merely_because_it_keeps_no_tombstones() {
    let mut generator = generator();
    let upserts = generator.changes(50_000, 0.0).0;
    let changes = vec![freshet_model::Changes { upserts, deletes: Vec::new() }];
    let built = fold(freshet_format::ObjectId(1), &generator.schema, changes, false);
    let info = built.unwrap().unwrap().info;
    let front_bytes: u64 = info.front.for_queries.iter().map(|range| range.end - range.start).sum();
    assert!((9 << 20..40 << 20).contains(&info.bytes), "{} bytes", info.bytes);
    assert!(front_bytes <= 8 << 20, "{front_bytes} of {}", info.bytes);
}

#[test]
fn opening_one_segment_reads_only_its_directory() {
    let info = LARGE.snapshot.segments().next().unwrap().0.info();
    assert_eq!(open(&LARGE, 1, Arc::default()), info.directory.payload_bytes as usize);
}

#[test]
fn a_small_namespace_is_read_whole_for_a_query() {
    let mut generator = generator();
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(10_000, 0.0).0, Vec::new());
    table.fold_all();
    let (fronts, _) = table.opened(Purpose::Query, u64::MAX);
    (0..20).for_each(|_| {
        assert_eq!(table.query_from(fronts.clone(), &generator.query(true)).1.rounds, 0)
    });
}

#[test]
fn opening_for_a_write_reads_enough_to_apply_it_and_little_else() {
    let (memory, bytes) = LARGE.opened(Purpose::Write, u64::MAX);
    assert!(bytes < 3 << 20, "{bytes} bytes");
    assert_eq!(open(&LARGE, 3, memory.clone()), 0);
    let (upserts, deletes) = generator().changes(100, 0.2);
    let chunk = Chunk::new(&LARGE.schema, freshet_model::Changes { upserts, deletes }).unwrap();
    let append = |it: &_| {
        LARGE.snapshot.append(
            LARGE.schema.clone(),
            std::slice::from_ref(&chunk),
            &mut IdLookups::unbounded(),
            it,
        )
    };
    assert_eq!(LARGE.objects.try_read_from(memory, append).unwrap().1.rounds, 0);
}

#[test]
fn a_query_takes_one_round_if_opening_could_afford_the_codes_and_otherwise_two() {
    let vector = random_vector(&mut generator());
    let nearest =
        Ranking::Nearest { attribute: VectorId::FIRST, vector, effort: Effort::USUAL, after: None };
    let query = rows(None, nearest, 10);
    for (allowance_bytes, rounds) in [(60 << 20, 1), (16 << 20, 2), (1 << 20, 2)] {
        let (memory, bytes) = LARGE.opened(Purpose::Query, allowance_bytes);
        assert!(bytes as u64 <= allowance_bytes, "{bytes} bytes");
        assert_eq!(LARGE.query_from(memory, &query).1.rounds, rounds, "within {allowance_bytes}");
    }
}

#[test]
fn looking_up_documents_reads_only_their_rows() {
    let ids = Vec::from_iter(LARGE.documents.keys().step_by(10_000).cloned());
    let look_up = |reader: &_| LARGE.snapshot.documents(&ids, reader);
    let (found, fetches) = LARGE.objects.try_read_from(LARGE.fronts(), look_up).unwrap();
    assert!(found.iter().flatten().eq(ids.iter().map(|id| &LARGE.documents[id])));
    assert!(fetches.rounds == 1 && fetches.bytes < 500 * ids.len(), "{fetches:?}");
}

#[test]
fn a_nearest_query_takes_two_rounds_after_the_fronts() {
    let one =
        |index, scalar_type, number| Filter::In(field(index), vec![scalar(scalar_type, number)]);
    let since = |number| {
        Filter::Range(
            field(1),
            Bound::Included(scalar(ScalarType::Datetime, number)),
            Bound::Unbounded,
        )
    };
    let rare_text = LARGE.documents.values().nth(777).unwrap().field(field(2)).unwrap();
    let filters = [
        Filter::And(vec![]),
        one(0, ScalarType::Int, 0),
        one(0, ScalarType::Int, 70),
        Filter::In(field(2), rare_text.to_vec()),
        Filter::Not(Box::new(Filter::In(field(2), rare_text.to_vec()))),
        one(3, ScalarType::Uint, 0),
        one(3, ScalarType::Uint, 2000),
        since(400_000),
        since(1_040_000),
        Filter::And(vec![since(400_000), Filter::Not(Box::new(since(402_000)))]),
        Filter::And(vec![since(400_000), one(3, ScalarType::Uint, 0)]),
        Filter::Or(vec![since(1_000_000), one(0, ScalarType::Int, 70)]),
    ];
    let (fronts, mut generator) = (LARGE.fronts(), generator());
    let everything = Arc::new(LARGE.objects.blocks.clone());
    for filter in filters {
        let nearest = Ranking::Nearest {
            attribute: VectorId::FIRST,
            vector: random_vector(&mut generator),
            effort: Effort::USUAL,
            after: None,
        };
        let query = rows(Some(filter), nearest, 10);
        let (answer, fetches) = LARGE.query_from(fronts.clone(), &query);
        assert!(fetches.rounds <= 2, "{fetches:?} for {:?}", query.filter);
        assert_eq!(answer, LARGE.query_from(everything.clone(), &query).0);
    }
}

/// A small vector that numbers the rows, and one like [`LARGE`]'s that clusters quite differently.
#[test]
fn a_further_vector_is_found_as_well_and_as_soon_as_the_first() {
    const COUNT: u32 = 70_000;
    let (mut generator, further) = (generator(), VectorId(1));
    generator.schema.vectors[0].dimensions = 3;
    generator.add_vector(64, freshet_model::Precision::F32);
    // Each of these asks for a range of the front, which must not crowd the vector out.
    (0..8).for_each(|_| generator.add_attribute(attribute(ScalarType::Int, false, true), 9, 1.0));
    let mut table = Table::new(generator.schema.clone());
    for (count, deleting) in [(COUNT, 0.0), (20_000, 0.5)] {
        let (mut upserts, deletes) = generator.changes(count, deleting);
        upserts.iter_mut().for_each(|it| it.vectors.set(further, random_vector(&mut generator)));
        table.write(upserts, deletes);
        table.fold_all();
    }
    let (fronts, everything) = (table.fronts(), Arc::new(table.objects.blocks.clone()));
    // From nearly all rows down to a few hundred, on both sides of what counts as sparse.
    for number in [2, 600_000, 950_000, 1_030_000, 1_044_000] {
        let since = Bound::Included(scalar(ScalarType::Datetime, number));
        let filter = Filter::Range(field(1), since, Bound::Unbounded);
        let mut found = 0;
        for _ in 0..10 {
            let vector = random_vector(&mut generator);
            let [query, exact] = [Effort::USUAL, Effort::Exact].map(|effort| {
                let ranking = Ranking::Nearest {
                    attribute: further,
                    vector: vector.clone(),
                    effort,
                    after: None,
                };
                rows(Some(filter.clone()), ranking, 10)
            });
            let (answer, fetches) = table.query_from(fronts.clone(), &query);
            assert!(fetches.rounds <= 2, "{fetches:?} for {filter:?}");
            assert_eq!(answer, table.query_from(everything.clone(), &query).0);
            assert_eq!(answer, table.query(&query));
            let (Answer::Rows(answer), Answer::Rows(nearest)) =
                (answer, table.query_from(everything.clone(), &exact).0)
            else {
                panic!("a ranking gives rows")
            };
            assert!(answer.iter().all(|row| filter.matches(&table.documents[&row.document.id])));
            found += answer.iter().filter(|row| nearest.contains(row)).count();
        }
        assert!(found >= 90, "found {found} of 100 for {filter:?}");
    }
}

#[test]
fn a_page_of_an_export_reads_little_more_than_its_rows() {
    let last = Bound::Excluded(Scalar::Uint(150_000));
    let after = Filter::Range(Field::Id, last, Bound::Unbounded);
    let query = rows(Some(after), Ranking::Field { field: Field::Id, descending: false }, 10);
    let (answer, fetches) = LARGE.query_from(Arc::default(), &query);
    crate::oracle::check(&LARGE.schema, &LARGE.documents, &query, &answer);
    assert!(fetches.rounds <= 3 && fetches.bytes < 500_000, "{fetches:?}");
}

#[test]
fn a_scan_of_an_attribute_made_filterable_later_goes_window_by_window() {
    let attributes = vec![attribute(ScalarType::String, false, false)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, Vec::new(), attributes));
    let texts = ["a", "b"].map(|letter| Scalar::String(letter.repeat(50_000).into()));
    let document = |number: u64| {
        let attributes = vec![(AttributeId(0), Value::Scalar(texts[number as usize % 2].clone()))];
        Document { id: Id(Scalar::Uint(number)), vectors: Vectors::NONE, attributes }
    };
    table.write((0..2000).map(document).collect(), Vec::new());
    table.fold_all();
    Arc::make_mut(&mut table.schema).attributes[0].filterable = true;
    table.write(Vec::new(), Vec::new());

    let filter = Some(Filter::In(field(0), vec![texts[1].clone()]));
    let query = Query { filter, output: Output::Aggregates(vec![("n".into(), Aggregate::Count)]) };
    let (answer, fetches) = table.query_from(Arc::default(), &query);
    assert_eq!(
        answer,
        Answer::Aggregates(vec![("n".into(), freshet_model::Aggregated::Integer(1000))])
    );
    assert!(fetches.largest_round_bytes < 35 << 20 && fetches.bytes < 101_000_000, "{fetches:?}");
}

#[test]
fn a_long_page_of_whole_documents_goes_window_by_window() {
    let attributes = vec![attribute(ScalarType::String, false, false)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, Vec::new(), attributes));
    let text = Value::Scalar(Scalar::String("a".repeat(6000).into()));
    let document = |number: u64| {
        let attributes = vec![(AttributeId(0), text.clone())];
        Document { id: Id(Scalar::Uint(number)), vectors: Vectors::NONE, attributes }
    };
    table.write((0..12_000).map(document).collect(), Vec::new());
    table.fold_all();

    let ranking = Ranking::Field { field: Field::Id, descending: false };
    let projection =
        Projection { vectors: Vec::new(), attributes: vec![AttributeId(0)], computed: Vec::new() };
    let output = Output::Rows { ranking, offset: 0, limit: 10_000, projection };
    let query = Query { filter: None, output };
    let (answer, fetches) = table.query_from(table.fronts(), &query);
    crate::oracle::check(&table.schema, &table.documents, &query, &answer);
    assert!(fetches.bytes > 50 << 20 && fetches.largest_round_bytes < 40 << 20, "{fetches:?}");
    assert!(fetches.rounds <= 4, "{fetches:?}");
}

#[test]
fn a_write_tests_each_row_once_and_keeps_only_a_window_of_them() {
    let attributes = vec![attribute(ScalarType::String, false, false)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, Vec::new(), attributes));
    let id = |number| Id(Scalar::Uint(number));
    let document = |number: u64| {
        let text = Scalar::String(format!("{number} {}", "x".repeat(50_000)).into());
        let attributes = vec![(AttributeId(0), Value::Scalar(text))];
        Document { id: id(number), vectors: Vectors::NONE, attributes }
    };
    table.write((0..2000).map(document).collect(), Vec::new());
    table.fold_all();
    let mut tested = freshet_search::TestedRows::default();
    let mut find = |table: &Table, regex| {
        let pattern = freshet_model::text::Pattern::regex(regex).unwrap();
        let filter = Filter::Value(field(0), Arc::new(freshet_model::ValueTest::Pattern(pattern)));
        let step = |reader: &freshet_format::Reader| {
            assert!(reader.pinned_bytes() < 50 << 20);
            table.snapshot.matching_ids(&filter, 10, &mut tested, reader)
        };
        table.objects.try_read_from(Arc::new(Memory::default()), step).unwrap()
    };
    assert_eq!(find(&table, "^7+ ").0, [7, 77, 777].map(id));

    // What it knows of a segment holds on a later snapshot, but not for another filter.
    table.write(vec![document(7777)], vec![id(77)]);
    table.fold_all();
    let (ids, fetches) = find(&table, "^7+ ");
    assert!(ids == [7, 777, 7777].map(id) && fetches.bytes < 5 << 20, "{ids:?} {fetches:?}");
    assert_eq!(find(&table, "^8+ ").0, [8, 88, 888].map(id));
}
