//! Sort keys, limits on groups, groups, computed attributes, tests of values and dropped attributes,
//! over random histories and against a plain map.

use std::sync::Arc;

use freshet_model::text::Pattern;
use freshet_model::{
    Aggregate, Attribute, Computation, Field, Filter, Grouping, Output, Query, Ranking, Scalar,
    ScalarType, Value, ValueTest,
};
use freshet_search::Widened;
use rand::RngExt;

use crate::following::entries_in_doubt;
use crate::generate::{Generator, ID_TYPES, attribute, field, rows};
use crate::operations::step;
use crate::oracle;
use crate::table::Table;

/// Tests that need rows, mixed with those that indexes answer.
fn filter(generator: &mut Generator, depth: u32) -> Filter {
    let mut parts = || Vec::from_iter((0..2).map(|_| filter(generator, depth.saturating_sub(1))));
    if depth > 0 {
        let parts = parts();
        let joined = if generator.random.random() { Filter::And(parts) } else { Filter::Or(parts) };
        return if generator.random.random() { Filter::Not(joined.into()) } else { joined };
    }
    let tested = generator.field(|_| true);
    let test = match generator.random.random_range(0..4) {
        0 => ValueTest::Pattern(Pattern::glob(generator.pick(&["*1*", "?", "*"]), false).unwrap()),
        1 => ValueTest::Equals(
            (0..generator.pick(&[0, 1, 2])).map(|_| generator.value(tested)).collect(),
        ),
        _ => return generator.filter(0, tested),
    };
    Filter::Value(tested, Arc::new(test))
}

fn aggregates(generator: &mut Generator) -> Vec<(String, Aggregate)> {
    let mut aggregates = vec![
        ("count".into(), Aggregate::Count),
        ("present".into(), Aggregate::Present(generator.field(|_| true))),
        ("min".into(), Aggregate::Min(generator.field(|it| !it.array).into())),
        ("max".into(), Aggregate::Max(generator.field(|it| !it.array).into())),
    ];
    let numeric = [ScalarType::Int, ScalarType::Uint, ScalarType::Float];
    let summed = generator.field(|it| !it.array && numeric.contains(&it.element));
    aggregates.extend((summed != Field::Id).then(|| ("sum".into(), Aggregate::Sum(summed.into()))));
    aggregates.push(("distinct".into(), Aggregate::Distinct(summed.into())));
    let other = aggregates[2].1.term().cloned().map(Aggregate::CountDistinct);
    aggregates.extend(other.map(|it| ("different".into(), it)));
    aggregates
}

pub fn query(generator: &mut Generator) -> Query {
    let mut query = generator.query(false);
    if generator.random.random() {
        let depth = generator.pick(&[0, 1, 2]);
        query.filter = Some(filter(generator, depth));
    }
    let count = generator.pick(&[1, 1, 2, 3]);
    let fields = Vec::from_iter((0..count).map(|_| generator.field(|it| !it.array)));
    let Output::Rows { ranking, projection, .. } = &mut query.output else {
        let mut keys = Vec::from_iter(fields.into_iter().map(|field| ("key".into(), field.into())));
        keys[count / 2].1 = generator.field(|_| true).into();
        let (aggregates, limit) = (aggregates(generator), generator.pick(&[0, 1, 5, 10_000]));
        query.output = match limit {
            0 => Output::Aggregates(aggregates),
            _ => Output::Groups(Grouping { keys, aggregates, limit, order: None }),
        };
        return query;
    };
    if generator.random.random_bool(0.4) {
        let keys = (0..3).map(|_| (generator.field(|it| !it.array), generator.random.random()));
        *ranking = Ranking::Fields(keys.collect());
    }
    if generator.random.random() {
        let limit = generator.pick(&[1, 1, 2, 7]);
        *ranking = Ranking::PerGroup { ranking: Box::new(ranking.clone()), fields, limit };
    }
    if generator.random.random() {
        projection.computed.push(("passes".into(), Computation::Filter(filter(generator, 1))));
        let distance = generator.query_vector().map(|(id, it)| Computation::Distance(id, it));
        projection.computed.extend(distance.map(|distance| ("distance".into(), distance)));
    }
    query
}

pub fn start(seed: u64, ids: u32) -> (Generator, Table) {
    println!("seed {seed}");
    let dimensions = seed.is_multiple_of(2).then_some(5);
    let mut generator = Generator::new(seed, ID_TYPES[seed as usize % 3], dimensions, ids);
    (0..4).for_each(|_| generator.add_random_attribute());
    let table = Table::new(generator.schema.clone());
    (generator, table)
}

#[test]
fn shaped_queries_over_random_histories_agree_with_a_plain_map() {
    for (seed, ids) in (0..48).zip([12, 100, 600, 600, 3000].into_iter().cycle()) {
        let (mut generator, mut table) = start(seed, ids);
        let mut merging = None;
        for _ in 0..25 {
            step(&mut table, &mut generator, &mut merging);
            for query in (0..8).map(|_| query(&mut generator)) {
                oracle::check(&table.schema, &table.documents, &query, &table.query(&query));
            }
        }
    }
}

#[test]
fn a_shaped_answer_that_is_let_through_is_right_however_many_entries_in_doubt_count() {
    let (mut limited, mut sorted, mut refused) = (0, 0, 0);
    for seed in 0..60 {
        let (mut generator, mut table) = start(seed, 300);
        let (upserts, deletes) = generator.changes(200, 0.05);
        table.write(upserts, deletes);
        table.fold_all();
        let (doubts, states) = entries_in_doubt(&table, 2, || generator.changes(3, 0.4));
        for query in (0..100).map(|_| query(&mut generator)) {
            let Some(widened) = Widened::new(query.clone()) else { continue };
            let answer = table.query(widened.query());
            let Some(answer) = widened.judge(answer, &doubts) else {
                refused += 1;
                continue;
            };
            states.iter().for_each(|state| oracle::check(&table.schema, state, &query, &answer));
            match query.output {
                _ if answer.rows().is_empty() => {}
                Output::Rows { ranking: Ranking::PerGroup { .. }, .. } => limited += 1,
                Output::Rows { ranking: Ranking::Fields(_), .. } => sorted += 1,
                _ => {}
            }
        }
    }
    assert!(limited.min(sorted).min(refused) > 50, "{limited} {sorted} {refused}");
}

#[test]
fn a_test_of_values_reads_only_the_rows_that_indexes_leave_open() {
    let mut generator = Generator::new(0, ScalarType::Uint, Some(256), 20_000);
    generator.add_attribute(attribute(ScalarType::String, false, false), 1 << 20, 1.0);
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(20_000, 0.0).0, Vec::new());
    table.fold_all();
    let glob = ValueTest::Pattern(Pattern::glob("*7", false).unwrap());
    let glob = Filter::Value(field(0), Arc::new(glob));
    let few = Filter::In(Field::Id, (10..20).map(Scalar::Uint).collect());
    let narrowed = Filter::And(vec![glob.clone(), few]);
    let bytes = |filter: Filter| {
        let output = Output::Aggregates(vec![("n".into(), Aggregate::Count)]);
        table.query_from(Arc::default(), &Query { filter: Some(filter), output }).1.bytes
    };
    let whole = bytes(glob);
    assert!(bytes(narrowed.clone()) * 3 < whole && bytes(Filter::Not(narrowed.into())) * 3 < whole);
}

#[test]
fn patterns_on_columns_agree_with_a_plain_map_and_read_no_rows() {
    let mut generator = Generator::new(0, ScalarType::String, Some(256), 20_000);
    generator.add_attribute(attribute(ScalarType::String, false, true), 1 << 20, 0.9);
    generator.add_attribute(attribute(ScalarType::String, true, true), 100, 0.9);
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(20_000, 0.0).0, Vec::new());
    table.fold_all();
    let (upserts, deletes) = generator.changes(500, 0.5);
    table.write(upserts, deletes);
    let glob = |field, text| {
        Filter::Value(field, Arc::new(ValueTest::Pattern(Pattern::glob(text, false).unwrap())))
    };
    let others = vec![glob(Field::Id, "*1*"), Filter::Not(glob(field(1), "{,?3}").into())];
    for filter in [glob(field(0), "*7"), Filter::Or(vec![glob(field(0), ""), Filter::And(others)])]
    {
        let query = Query {
            filter: Some(filter),
            output: Output::Aggregates(vec![("n".into(), Aggregate::Count)]),
        };
        let (answer, fetches) = table.query_from(Arc::default(), &query);
        oracle::check(&table.schema, &table.documents, &query, &answer);
        assert!(fetches.bytes < 20_000 * 100, "{} bytes", fetches.bytes);
    }
}

#[test]
fn folds_and_merges_leave_out_the_values_of_a_dropped_attribute() {
    const SECRET: &str = "privileged and confidential";
    let mut generator = Generator::new(0, ScalarType::Uint, Some(5), 100);
    (0..3)
        .for_each(|_| generator.add_attribute(attribute(ScalarType::String, false, true), 9, 1.0));
    let mut table = Table::new(generator.schema.clone());
    for entry in 0..2 {
        let mut upserts = generator.changes(60, 0.0).0;
        upserts
            .iter_mut()
            .for_each(|it| it.attributes[1].1 = Value::Scalar(Scalar::String(SECRET.into())));
        table.write(upserts, Vec::new());
        if entry == 0 {
            table.fold_all();
        }
    }
    let dropped = &mut Arc::make_mut(&mut table.schema).attributes[1];
    *dropped = Attribute { dropped: true, filterable: false, ..dropped.clone() };
    table.write(Vec::new(), Vec::new());
    table.fold_all();
    // For each segment, whether it asks to be rewritten, and whether its bytes have the value.
    let held = |table: &Table| {
        Vec::from_iter(table.snapshot.segments().map(|(segment, _)| {
            let blocks =
                table.objects.blocks.iter().filter(|it| it.0.object == segment.info().contents);
            let mut windows = blocks.flat_map(|(_, block)| block.windows(SECRET.len()));
            (segment.needs_text_index(&table.schema), windows.any(|it| it == SECRET.as_bytes()))
        }))
    };
    assert_eq!(held(&table), [(true, true), (false, false)]);
    table.merge(0..1);
    assert_eq!(held(&table), [(false, false); 2]);

    table.documents.values_mut().for_each(|document| drop(document.attributes.remove(1)));
    let ids = Vec::from_iter(table.documents.keys().cloned());
    let stored = table.objects.read(|reader| table.snapshot.documents(&ids, reader));
    assert!(stored.iter().flatten().eq(table.documents.values()));
}

#[test]
fn a_limit_on_groups_takes_memory_for_its_answer_and_not_for_the_rows_that_it_passes_over() {
    use freshet_model::{AttributeId, Document, Id, Schema, Vectors};

    let attributes = [ScalarType::Uint, ScalarType::String]
        .map(|it| attribute(it, false, it == ScalarType::Uint));
    let mut table = Table::new(Schema::new(ScalarType::Uint, Vec::new(), attributes.into()));
    let text = Value::Scalar(Scalar::String("x".repeat(1000).into()));
    let document = |number: u64| {
        let group = Value::Scalar(Scalar::Uint(number / 2000));
        let attributes = vec![(AttributeId(0), group), (AttributeId(1), text.clone())];
        Document { id: Id(Scalar::Uint(number)), vectors: Vectors::NONE, attributes }
    };
    table.write((0..120_000).map(document).collect(), Vec::new());
    table.fold_all();

    let ranking = Ranking::Fields(vec![(field(0), true), (Field::Id, true)]).into();
    let mut query = rows(None, Ranking::PerGroup { ranking, fields: vec![field(0)], limit: 1 }, 60);
    let Output::Rows { projection, .. } = &mut query.output else { unreachable!() };
    projection.attributes = vec![AttributeId(1)];
    let warm = || table.query_from(Arc::new(table.objects.blocks.clone()), &query).0;
    let answer = freshet_governor::within(std::time::Duration::from_secs(3600), 8 << 20, warm);
    oracle::check(&table.schema, &table.documents, &query, &answer.expect("room in 8 MiB"));
}
