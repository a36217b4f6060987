//! A merge takes about the memory that it was forecast to, and an open segment little, whatever the rows.

use std::sync::Arc;
use std::time::Duration;

use freshet_format::{ObjectId, Reader};
use freshet_model::text::TextOptions;
use freshet_model::{
    Attribute, AttributeId, Changes, Document, Effort, Field, Filter, Id, Output, Projection,
    Query, Ranking, Scalar, ScalarType, Schema, Score, Value, Vector, VectorId, Vectors,
};
use freshet_search::{
    Chunk, Rotation, TestedRows, TextSource, fold, merge, merge_with, text_bytes, text_room_bytes,
};

use crate::generate::{attribute, field, rows, vector_attribute};
use crate::table::Table;

fn table(attributes: Vec<Attribute>) -> Table {
    Table::new(Schema::new(ScalarType::Uint, vec![], attributes))
}

/// It has the first attributes, one for each of `values`.
pub fn document(id: u64, values: impl IntoIterator<Item = Value>) -> Document {
    let attributes = (0..).map(AttributeId).zip(values).collect();
    Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes }
}

pub fn text(text: &str) -> Value {
    Value::Scalar(Scalar::String(text.into()))
}

fn change_attributes(table: &mut Table, change: impl Fn(&mut Attribute)) {
    Arc::make_mut(&mut table.schema).attributes.iter_mut().for_each(change);
    table.write(vec![], vec![]);
}

#[track_caller]
fn assert_merge_keeps_to_its_forecast(table: &Table) {
    let share = table.snapshot.merge_of(0..table.segment_count()).share(0);
    let reader = Reader::new(Arc::new(table.objects.blocks.clone()));
    let taken = allocation_counter::measure(|| {
        merge(ObjectId(u128::MAX), &table.schema, &share.inputs, false, &reader).unwrap();
    });
    // This also counts room that is reserved and never touched.
    let (taken, forecast) = (taken.bytes_max, share.memory_bytes);
    assert!(taken < 3 * forecast, "it took {taken} bytes, and was forecast to take {forecast}");
}

#[test]
fn a_merge_does_not_list_the_repeats_in_arrays() {
    let mut table = table(vec![attribute(ScalarType::Bool, true, true)]);
    let flags = || Value::Array(vec![Scalar::Bool(true); 2000].into());
    table.write((0..500).map(|id| document(id, [flags()])).collect(), vec![]);
    table.fold_all();
    assert_merge_keeps_to_its_forecast(&table);
}

#[test]
fn a_merge_is_forecast_with_the_lengths_of_texts_that_became_searchable() {
    let mut table = table(vec![attribute(ScalarType::String, false, false); 1000]);
    let bare = (1..10_000).map(|id| document(id, []));
    table.write(bare.chain([document(0, vec![text("a"); 1000])]).collect(), vec![]);
    table.fold_all();
    let setting = TextOptions::parse("true", None).unwrap().to_setting();
    change_attributes(&mut table, |it| it.full_text_search = Some(setting.clone()));
    assert_merge_keeps_to_its_forecast(&table);
}

#[test]
fn a_merge_is_forecast_with_the_column_of_arrays_that_became_filterable() {
    let mut table = table(vec![attribute(ScalarType::Uint, true, false)]);
    let pages = || Value::Array((0..100).map(Scalar::Uint).collect());
    table.write((0..5000).map(|id| document(id, [pages()])).collect(), vec![]);
    table.fold_all();
    change_attributes(&mut table, |it| it.filterable = true);
    assert_merge_keeps_to_its_forecast(&table);
}

#[test]
fn long_strings_that_begin_alike_stay_out_of_the_directory_and_are_still_found_and_ordered() {
    let mut table = table(vec![attribute(ScalarType::String, false, true)]);
    let draft = |id: u64| format!("{}{:03}", "The tenant shall pay. ".repeat(4000), 99 - id);
    table.write((0..100).map(|id| document(id, [text(&draft(id))])).collect(), vec![]);
    table.fold_all();
    let (segment, _) = table.snapshot.segments().next().unwrap();
    assert!(segment.info().directory.payload_bytes < 64 << 10);

    let ids = |filter, field| {
        let found = table.query(&rows(filter, Ranking::Field { field, descending: false }, 2));
        Vec::from_iter(found.into_rows().into_iter().map(|row| row.document.id.0))
    };
    let seventh = Filter::In(field(0), vec![Scalar::String(draft(7).into())]);
    assert_eq!(ids(Some(seventh), Field::Id), [Scalar::Uint(7)]);
    assert_eq!(ids(None, field(0)), [99, 98].map(Scalar::Uint));
}

#[test]
fn long_tokens_that_begin_alike_stay_out_of_the_directory() {
    let mut table = table(vec![attribute(ScalarType::String, true, false)]);
    let draft = |id: u64| Scalar::String(format!("{}{id:03}", "x".repeat(70_000)).into());
    let drafts = (0..20).map(|id| document(id, [Value::Array([draft(id)].into())]));
    table.write(drafts.collect(), vec![]);
    let options = TextOptions::parse(r#"{"tokenizer":"pre_tokenized_array"}"#, None).unwrap();
    change_attributes(&mut table, |it| it.full_text_search = Some(options.to_setting()));
    table.fold_all();
    let (segment, _) = table.snapshot.segments().next().unwrap();
    assert!(segment.info().directory.payload_bytes < 64 << 10);
}

#[test]
fn an_order_by_long_strings_is_charged_for_those_that_it_keeps() {
    // Strings that begin alike are read from the rows, and the others from a column.
    for begin_alike in [true, false] {
        let mut table = table(vec![attribute(ScalarType::String, false, true)]);
        let filler = "x".repeat(80_000);
        let draft =
            |id| if begin_alike { format!("{filler}{id}") } else { format!("{id}{filler}") };
        table.write((0..100).map(|id| document(id, [text(&draft(id))])).collect(), vec![]);
        table.fold_all();
        let fits = |limit| {
            let ranking = Ranking::Field { field: field(0), descending: false };
            let output =
                Output::Rows { ranking, offset: 0, limit, projection: Projection::default() };
            let search = || table.query(&Query { filter: None, output });
            freshet_governor::within(Duration::from_secs(3600), 2 << 20, search).is_some()
        };
        assert_eq!([2, 100].map(fits), [true, false]);
    }
}

#[test]
fn an_order_is_charged_for_the_rows_that_each_of_many_segments_finds() {
    const ROWS: u64 = 5000;
    let mut table = table(vec![]);
    for segment in 0..16 {
        let ids = segment * ROWS..(segment + 1) * ROWS;
        table.write(ids.map(|id| document(id, [])).collect(), vec![]);
        table.fold_all();
    }
    let fits = |limit, bytes| {
        let ranking = Ranking::Field { field: Field::Id, descending: false };
        let output = Output::Rows { ranking, offset: 0, limit, projection: Projection::default() };
        taken_within(bytes, || drop(table.query(&Query { filter: None, output }))).1
    };
    assert!(fits(1000, 2 << 20) && fits(ROWS as usize, 16 << 20));
    assert!(!fits(ROWS as usize, 2 << 20));
}

#[test]
fn rows_that_tie_for_the_last_place_take_little_and_are_charged() {
    const ROWS: u64 = 100_000;
    let mut table = table(vec![]);
    table.write((0..ROWS).map(|id| document(id, [])).collect(), vec![]);
    table.fold_all();
    let ranking = Ranking::Score(Score::Filter(Filter::And(vec![])));
    let output = Output::Rows { ranking, offset: 0, limit: 10, projection: Projection::default() };
    let query = Query { filter: None, output };
    let fits = |bytes| {
        freshet_governor::within(Duration::from_secs(3600), bytes, || table.query(&query)).is_some()
    };
    let taken = allocation_counter::measure(|| assert!(fits(16 * ROWS)));
    assert!(taken.bytes_max < 16 * ROWS, "it took {} bytes", taken.bytes_max);
    assert!(!fits(4 * ROWS));
}

/// What `work` takes at most, when it may hold `bytes`, and whether that was enough.
pub fn taken_within(bytes: u64, work: impl FnOnce()) -> (u64, bool) {
    let mut fits = false;
    let taken = allocation_counter::measure(|| {
        fits = freshet_governor::within(Duration::from_secs(3600), bytes, work).is_some();
    });
    (taken.bytes_max, fits)
}

#[test]
fn a_search_among_equal_vectors_stops_before_it_takes_more_than_it_may() {
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![vector_attribute(2)], vec![]));
    let vector = Vector([1.0, 2.0].into());
    let row = |id| Document { vectors: [vector.clone()].into_iter().collect(), ..document(id, []) };
    table.write((0..100_000).map(row).collect(), vec![]);
    table.fold_all();
    let ranking =
        Ranking::Nearest { attribute: VectorId::FIRST, vector, effort: Effort::Exact, after: None };
    let query = rows(None, ranking, 10);
    let blocks = Arc::new(table.objects.blocks.clone());
    let search = || drop(table.query_from(blocks.clone(), &query));
    let (taken, _) = taken_within(2 << 20, search);
    assert!(taken < 6 << 20, "it took {taken} bytes");
    assert!(taken_within(64 << 20, search).1);
}

#[test]
fn a_shortlist_of_a_few_megabytes_is_charged_until_its_search_ends() {
    let mut table = Table::new(Schema::new(ScalarType::Uint, vec![vector_attribute(2)], vec![]));
    let row = |id| {
        let vector = Vector([(id % 400) as f32, (id / 400) as f32].into());
        Document { vectors: [vector].into_iter().collect(), ..document(id, []) }
    };
    table.write((0..150_000).map(row).collect(), vec![]);
    table.fold_all();
    // From so far away, no code tells any two rows apart.
    let (attribute, vector) = (VectorId::FIRST, Vector([1e9, 1e9].into()));
    let query =
        rows(None, Ranking::Nearest { attribute, vector, effort: Effort::USUAL, after: None }, 10);
    let blocks = Arc::new(table.objects.blocks.clone());
    let search = |times| (0..times).for_each(|_| drop(table.query_from(blocks.clone(), &query)));
    assert!(!taken_within(2 << 20, || search(1)).1);
    assert!(taken_within(12 << 20, || search(5)).1);
}

#[test]
fn the_ids_that_a_write_selects_are_charged_and_listed_a_segment_at_a_time() {
    const WANTED: u64 = 30_000;
    let mut table = table(vec![]);
    for segment in 0..8 {
        table.write((0..WANTED).map(|it| document(it * 8 + segment, [])).collect(), vec![]);
        table.fold_all();
    }
    let reader = Reader::new(Arc::new(table.objects.blocks.clone()));
    let select = || {
        let (all, tested) = (Filter::And(vec![]), &mut TestedRows::default());
        let ids = table.snapshot.matching_ids(&all, WANTED as usize, tested, &reader).unwrap();
        assert!(ids.into_iter().eq((0..WANTED).map(|id| Id(Scalar::Uint(id)))));
    };
    let (taken, fits) = taken_within(200 * WANTED, select);
    assert!(fits && taken < 300 * WANTED, "it took {taken} bytes");
    assert!(!taken_within(40 * WANTED, select).1);
}

#[test]
fn an_entry_of_one_wide_row_is_charged_for_its_columns() {
    let mut table = table(vec![attribute(ScalarType::String, false, true); 1000]);
    let row = document(0, vec![text("a"); 1000]);
    let (changes, mut chunk) = (Changes { upserts: vec![row.clone()], deletes: vec![] }, None);
    let taken = allocation_counter::measure(|| chunk = Some(Chunk::new(&table.schema, changes)));
    table.write(vec![row], vec![]);
    let (taken, charged) = (taken.bytes_current as u64, table.snapshot.excess_tail_bytes());
    assert!(taken < charged * 3 / 2, "it took {taken} bytes, and was charged {charged}");
}

#[test]
fn a_fold_of_words_that_never_repeat_keeps_to_its_forecast() {
    let mut table = table(vec![attribute(ScalarType::String, false, false)]);
    let setting = TextOptions::parse("true", None).unwrap().to_setting();
    change_attributes(&mut table, |it| it.full_text_search = Some(setting.clone()));
    let words = Vec::from_iter((0..500_000).map(|it| format!("{it:x}"))).join(" ");
    let changes = vec![Changes { upserts: vec![document(0, [text(&words)])], deletes: vec![] }];
    // An indexer reserves three times a fold's input, and the room for its text.
    let text_bytes = text_bytes(&changes[0].upserts, |_| true);
    let forecast = 3 * words.len() as u64 + text_room_bytes(text_bytes);
    let taken = allocation_counter::measure(|| {
        fold(ObjectId(u128::MAX), &table.schema, changes, false).unwrap();
    });
    assert!(taken.bytes_max < forecast * 5 / 4, "{} for {forecast}", taken.bytes_max);
}

fn distinct_words(numbers: std::ops::Range<u64>) -> String {
    Vec::from_iter(numbers.map(|it| format!("{it:x}"))).join(" ")
}

pub fn analyse_with(table: &mut Table, options: &str) {
    let setting = TextOptions::parse(options, None).unwrap().to_setting();
    change_attributes(table, |it| it.full_text_search = Some(setting.clone()));
}

fn lacks_text_index(table: &Table) -> bool {
    table.snapshot.segments().any(|(segment, _)| segment.needs_text_index(&table.schema))
}

#[test]
fn a_fold_leaves_indexes_that_together_outgrow_its_room_to_a_merge() {
    let mut table = table(vec![attribute(ScalarType::String, false, false); 20]);
    analyse_with(&mut table, "true");
    let words = distinct_words(0..60_000);
    table.write(vec![document(0, vec![text(&words); 20])], vec![]);
    let room_bytes = text_room_bytes(20 * words.len() as u64);
    assert!(table.snapshot.excess_tail_bytes() < room_bytes * 2 / 3);
    table.fold_all();
    assert!(lacks_text_index(&table));
    table.merge(0..1);
    assert!(!lacks_text_index(&table));
}

#[test]
fn the_shares_of_a_first_text_index_keep_to_their_jobs_though_a_few_rows_have_all_the_words() {
    const JOB_BYTES: u64 = 40 << 20;
    let mut table = table(vec![attribute(ScalarType::String, false, false)]);
    let long = (0..8).map(|id| document(id, [text(&distinct_words(id << 17..(id + 1) << 17))]));
    table.write(long.chain((8..20_000).map(|id| document(id, []))).collect(), vec![]);
    table.fold_all();
    analyse_with(&mut table, "true");
    let whole = table.snapshot.merge_of(0..1);
    let split = table.objects.read(|reader| whole.within(JOB_BYTES, 1, reader));
    let reader = Reader::new(Arc::new(table.objects.blocks.clone()));
    for share in (0..split.count()).map(|number| split.share(number)) {
        let taken = allocation_counter::measure(|| {
            merge(ObjectId(u128::MAX), &table.schema, &share.inputs, false, &reader).unwrap();
        });
        assert!(taken.bytes_max < JOB_BYTES * 5 / 4, "a share took {}", taken.bytes_max);
    }
}

#[test]
fn a_merge_gives_up_on_an_analysis_that_finds_far_more_terms_and_the_next_one_expects_them() {
    let mut table = table(vec![attribute(ScalarType::String, false, false)]);
    analyse_with(&mut table, r#"{"tokenizer":"whitespace"}"#);
    table.write(vec![document(0, [text(&distinct_words(0..300_000).replace(' ', "-"))])], vec![]);
    table.fold_all();
    analyse_with(&mut table, "true");
    let share = table.snapshot.merge_of(0..1).share(0);
    let (object, schema) = (table.objects.fresh_id(), table.schema.clone());
    let built = table.objects.read(|reader| {
        merge_with(
            TextSource::Indexes,
            (object, Rotation::Drawn(1)),
            &schema,
            &share.inputs,
            None,
            share.memory_bytes,
            reader,
        )
    });
    assert!(built.as_ref().unwrap().info.bytes < share.memory_bytes / 2, "it has an index");

    let segment = table.store(built).unwrap();
    assert!(segment.merge_bytes(&schema, 0) > 300_000 * 100);
    let inputs = [(segment.info().clone(), Default::default())];
    let object = table.objects.fresh_id();
    let built = table.objects.read(|it| {
        merge_with(TextSource::Indexes, (object, Rotation::Drawn(1)), &schema, &inputs, None, 0, it)
    });
    assert!(!table.store(built).unwrap().needs_text_index(&schema));
}

#[test]
fn a_first_text_index_takes_no_job_for_each_row_in_the_block_of_a_huge_one() {
    let mut table = table(vec![attribute(ScalarType::String, false, false)]);
    let small = (0..200).map(|id| document(id, [text("word")]));
    table.write(small.chain([document(200, [text(&"-".repeat(1_200_000))])]).collect(), vec![]);
    table.fold_all();
    analyse_with(&mut table, "true");
    let whole = table.snapshot.merge_of(0..1);
    let shares = table.objects.read(|reader| whole.within(16 << 10, 1, reader)).count();
    assert!(shares <= 12, "201 rows were split into {shares} shares");
}

#[test]
fn rows_from_before_a_vector_was_added_get_no_stand_ins_in_the_tail() {
    const DIMENSIONS: usize = 4096;
    let mut table = table(vec![]);
    table.write((0..10_000).map(|id| document(id, [])).collect(), vec![]);
    Arc::make_mut(&mut table.schema).add_nullable_vector(vector_attribute(DIMENSIONS as _));
    let vectors = [Vector(vec![1.0; DIMENSIONS].into())].into_iter().collect();
    let row = Document { vectors, ..document(10_000, [Value::Scalar(Scalar::Bool(true))]) };
    let taken = allocation_counter::measure(|| {
        (0..3).for_each(|_| table.write(vec![row.clone()], vec![]));
    });
    assert!(taken.bytes_max < 4 << 20, "it took {} bytes", taken.bytes_max);
}

#[test]
fn a_limit_on_groups_does_not_try_each_full_group_on_each_row() {
    let mut table = table(vec![attribute(ScalarType::String, false, false); 2]);
    let row = |id: u64| document(id, [id / 20, id / 10].map(|it| text(&it.to_string())));
    table.write((0..20_000).map(row).collect(), vec![]);
    table.fold_all();
    for attributes in [1..2, 0..2] {
        let fields = attributes.map(|it| Field::Attribute(AttributeId(it))).collect();
        let ranking = Box::new(Ranking::Field { field: Field::Id, descending: false });
        let query = rows(None, Ranking::PerGroup { ranking, fields, limit: 1 }, 2000);
        // This is time as the governor counts it, which no clock affects.
        let counted = std::cell::Cell::new(Duration::ZERO);
        let is_too_long = |more| counted.replace(counted.get() + more) > Duration::from_millis(300);
        let answer = freshet_governor::supervise_steps(is_too_long, || table.query(&query));
        let ids =
            answer.expect("it counted too much").into_rows().into_iter().map(|it| it.document.id);
        assert!(ids.eq((0..2000).map(|group| Id(Scalar::Uint(group * 10)))));
    }
}
