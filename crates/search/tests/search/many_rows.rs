//! What a request takes for each row of a namespace is charged while it is held, and no longer. Every pass
//! over the rows can be stopped.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use freshet_format::{ReadError, Reader};
use freshet_model::{
    Answer, Attribute, Changes, Document, Effort, Id, Query, Ranking, Scalar, ScalarType, Schema,
    Value, Vector, VectorId,
};
use freshet_search::{Checkpoint, Chunk, IdLookups, Search, Snapshot, TestedRows};
use serde_json::{Value as Json, json};

use crate::generate::{attribute, rows, vector_attribute};
use crate::memory::{analyse_with, document, taken_within, text};
use crate::table::{Memory, Table};

const ROWS: u64 = 100_000;
const FIRST_TIME: u64 = 1_700_000_000_000_000_000;

/// Each row has a word of its own in `text`, a `time` in nanoseconds, and the same `kind`.
static TABLE: LazyLock<(Table, Arc<Memory>)> = LazyLock::new(|| {
    let named =
        |name: &str, element| Attribute { name: name.into(), ..attribute(element, false, true) };
    let texts = vec![named("text", ScalarType::String)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![], texts));
    analyse_with(&mut table, "true");
    let numbers = ["time", "kind"].map(|name| named(name, ScalarType::Uint));
    Arc::make_mut(&mut table.schema).attributes.extend(numbers);
    let number = |it| Value::Scalar(Scalar::Uint(it));
    let row = |id| document(id, [text(&format!("w{id}")), number(FIRST_TIME + id), number(1)]);
    table.write((0..ROWS).map(row).collect(), vec![]);
    table.fold_all();
    let blocks = Arc::new(table.objects.blocks.clone());
    (table, blocks)
});

fn bind(body: Json) -> Query {
    let (request, _) = freshet_api::parse_query(body.to_string().as_bytes()).unwrap();
    request.bind(&TABLE.0.schema).unwrap().remove(0)
}

fn counting(filter: Json) -> Query {
    bind(json!({"aggregate_by": {"rows": ["Count"]}, "filters": filter}))
}

fn warm(query: &Query) -> Answer {
    TABLE.0.query_from(TABLE.1.clone(), query).0
}

/// With `depth` levels of eight parts each.
fn tree(depth: u32, leaf: &Json) -> Json {
    match depth {
        0 => leaf.clone(),
        _ => json!([
            if depth.is_multiple_of(2) { "And" } else { "Or" },
            vec![tree(depth - 1, leaf); 8]
        ]),
    }
}

#[test]
fn a_tree_of_filters_keeps_a_few_sets_of_rows_and_not_one_for_each_leaf() {
    let query = counting(tree(4, &json!(["text", "ContainsAnyToken", "w7"])));
    let reader = Reader::new(TABLE.1.clone());
    let select = || {
        let (filter, tested) = (query.filter.as_ref().unwrap(), &mut TestedRows::default());
        assert_eq!(TABLE.0.snapshot.matching_ids(filter, 10, tested, &reader).unwrap().len(), 1);
    };
    let (taken, fits) = taken_within(4 << 20, select);
    assert!(fits && taken < 4 << 20, "it took {taken} bytes");
}

#[test]
fn the_sets_of_rows_that_the_filters_of_a_score_keep_are_charged() {
    let boosts = vec![tree(1, &json!(["text", "ContainsAnyToken", "w7"])); 200];
    let query = bind(json!({"rank_by": ["Sum", boosts], "top_k": 1}));
    let (taken, _) = taken_within(6 << 20, || drop(warm(&query)));
    assert!(taken < 9 << 20, "it took {taken} bytes");
}

#[test]
fn scans_that_wait_for_rows_keep_no_list_of_them() {
    let boosts = vec![json!(["text", "Glob", "*z"]); 32];
    let query = bind(json!({"rank_by": ["Sum", boosts], "top_k": 1}));
    // The same texts with no column, which would answer the globs in place of the rows.
    let texts = vec![attribute(ScalarType::String, false, false)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![], texts));
    table.write((0..ROWS).map(|id| document(id, [text(&format!("w{id}"))])).collect(), vec![]);
    table.fold_all();
    let (mut search, reader) =
        (Search::new(table.snapshot.clone(), query), Reader::new(table.fronts()));
    let taken = allocation_counter::measure(|| assert!(search.run(&reader).is_err()));
    assert!(taken.bytes_max < 32 * ROWS, "it took {} bytes", taken.bytes_max);
}

#[test]
fn the_lists_of_a_prefix_are_read_one_by_one_or_else_charged() {
    let any = counting(json!(["text", "ContainsAnyToken", "w", {"last_as_prefix": true}]));
    let (taken, fits) = taken_within(1 << 20, || drop(warm(&any)));
    assert!(fits && taken < 1 << 20, "it took {taken} bytes");

    let near = counting(json!(["text", "ContainsNear", ["w7", {"prefix": "w"}], {"within": 1}]));
    let (taken, _) = taken_within(1 << 20, || drop(warm(&near)));
    assert!(taken < 3 << 20, "it took {taken} bytes");
    assert!(taken_within(32 << 20, || drop(warm(&near))).1);
}

#[test]
fn a_score_of_times_in_nanoseconds_takes_no_more_than_one_of_small_numbers() {
    let query = bind(json!({"rank_by": ["Attribute", "time"], "top_k": 2}));
    let search = || {
        let ids = warm(&query).into_rows().into_iter().map(|row| row.document.id.0);
        assert!(ids.eq([ROWS - 1, ROWS - 2].map(Scalar::Uint)));
    };
    let (taken, fits) = taken_within(9 * ROWS, search);
    assert!(fits && taken < 12 * ROWS, "it took {taken} bytes");
}

#[test]
fn searches_that_follow_one_another_are_charged_as_one() {
    let bodies = [
        json!({"rank_by": ["Attribute", "time"], "top_k": 1}),
        json!({"rank_by": ["kind", "Eq", 1], "top_k": 1}),
        json!({"aggregate_by": {"rows": ["Count"]}, "group_by": ["kind"]}),
    ];
    for body in bodies {
        let query = bind(body.clone());
        let (_, fits) = taken_within(30 * ROWS, || (0..8).for_each(|_| drop(warm(&query))));
        assert!(fits, "{body}");
    }
}

/// The time that a warm `query` counts, by which it can be stopped.
fn counted_time(query: &Query) -> Duration {
    let counted = Cell::new(Duration::ZERO);
    let note = |more| (counted.update(|it| it + more), false).1;
    freshet_governor::supervise_steps(note, || warm(query));
    counted.get()
}

#[test]
fn scoring_rows_counts_as_work_for_each_part_of_the_score() {
    let part = json!(["Saturate", ["Sum", [["id", "Gte", 0]]], {"midpoint": 1}]);
    let query = bind(json!({"rank_by": ["Sum", vec![part; 20]], "top_k": 1}));
    assert!(counted_time(&query) >= Duration::from_nanos(20 * ROWS));
}

#[test]
fn passing_over_the_lists_of_a_prefix_counts_as_work() {
    let filter = json!(["text", "ContainsAllTokens", "absent w", {"last_as_prefix": true}]);
    assert!(counted_time(&counting(filter)) >= Duration::from_nanos(100 * ROWS));
}

/// Runs `change` with nothing in memory, and checks that it never pins a third of the 7 MB of ids.
#[track_caller]
fn through_a_window<T>(
    table: &Table,
    mut change: impl FnMut(&mut IdLookups, &Reader) -> Result<T, ReadError>,
) -> T {
    let (mut lookups, mut most_bytes) = (IdLookups::within(512 << 10), 0);
    let changed = table.objects.read(|reader| {
        most_bytes = reader.pinned_bytes().max(most_bytes);
        change(&mut lookups, reader)
    });
    assert!(most_bytes < 2 << 20, "it pinned {most_bytes} bytes");
    changed
}

#[test]
fn scattered_ids_are_looked_up_a_window_at_a_time() {
    let id = |number: u64| Id(Scalar::String(format!("{number:064}").into()));
    let mut table = Table::new(Schema::new(ScalarType::String, vec![], vec![]));
    table.write((0..ROWS).map(|it| Document { id: id(it), ..document(0, []) }).collect(), vec![]);
    table.fold_all();
    // A fifth of these were never written.
    let deletes = Vec::from_iter((0..ROWS / 4 * 5).step_by(10).map(id));
    let (schema, left) = (table.schema.clone(), ROWS / 10 * 9);

    let changes = Changes { upserts: vec![], deletes: deletes.clone() };
    let chunks = [Chunk::new(&schema, changes).unwrap()];
    let append = |ids: &mut _, it: &_| table.snapshot.append(schema.clone(), &chunks, ids, it);
    assert_eq!(through_a_window(&table, append).size().rows, left);

    table.write(vec![], deletes);
    table.fold_all();
    let segments = Vec::from_iter(table.snapshot.segments().map(|(it, _)| it.clone()));
    let none = Checkpoint::default();
    let open = |ids: &mut _, it: &_| Snapshot::open(&none, schema.clone(), &segments, ids, it);
    assert_eq!(through_a_window(&table, open).size().rows, left);

    let empty = Snapshot::empty(schema.clone());
    let rebased = through_a_window(&table, |ids, it| empty.rebase(0, &segments, ids, it));
    assert_eq!(rebased.size().rows, left);

    let judge = |ids: &mut _, it: &_| table.snapshot.needless_tombstones(1..2, ids, it);
    assert_eq!(u64::from(through_a_window(&table, judge)[0].count()), ROWS / 40);
}

#[test]
fn a_cold_search_among_short_vectors_asks_for_a_window_of_rows_at_a_time() {
    const MANY: u64 = 400_000;
    let filler = vec![attribute(ScalarType::String, false, false)];
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![vector_attribute(2)], filler));
    let row = |id| {
        let vector = Vector([(id % 700) as f32, (id / 700) as f32].into());
        Document {
            vectors: [vector].into_iter().collect(),
            ..document(id, [text(&"x".repeat(120))])
        }
    };
    table.write((0..MANY).map(row).collect(), vec![]);
    table.fold_all();
    // From so far away, no code tells any two rows apart.
    for effort in [Effort::Exact, Effort::USUAL] {
        let (attribute, vector) = (VectorId::FIRST, Vector([1e9, 1e9].into()));
        let query = rows(None, Ranking::Nearest { attribute, vector, effort, after: None }, 10_000);
        let (mut search, mut most_rows) = (Search::new(table.snapshot.clone(), query), 0);
        table.objects.read(|reader| {
            search.run(reader).inspect_err(|_| {
                let records = reader.take_missing_records();
                most_rows = records.len().max(most_rows);
                reader.restore_missing(reader.take_missing(), records);
            })
        });
        assert!((100_000..300_000).contains(&most_rows), "it asked for {most_rows} rows at once");
    }
}
