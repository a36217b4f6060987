//! Split merges and checkpoints. The random histories check that they change no answer.

use std::sync::Arc;

use freshet_model::{
    AttributeId, Document, Id, Scalar, ScalarType, Schema, Value, Vector, VectorId,
};
use freshet_search::{IdLookups, Snapshot};

use crate::generate::{attribute, vector_attribute};
use crate::table::{Memory, Table};

fn table() -> Table {
    let attributes = vec![attribute(ScalarType::String, false, false)];
    Table::new(Schema::new(ScalarType::Uint, vec![vector_attribute(1)], attributes))
}

fn id(number: u64) -> Id {
    Id(Scalar::Uint(number))
}

/// Rows lie in four places that are far apart, in turn.
fn document(number: u64, text_bytes: usize) -> Document {
    let text = Value::Scalar(Scalar::String("x".repeat(text_bytes).into()));
    let position = (number % 4 * 1000) as f32 + number as f32 / 1e4;
    let (vectors, attributes) = (Vector([position].into()).into(), vec![(AttributeId(0), text)]);
    Document { id: id(number), vectors, attributes }
}

fn four_segments() -> Table {
    let mut table = table();
    for first in (0..40_000).step_by(10_000) {
        table.write((first..first + 10_000).map(|number| document(number, 1000)).collect(), vec![]);
        table.fold_all();
    }
    table
}

#[test]
fn each_share_fits_its_job_and_reads_little_but_its_own_rows() {
    let table = four_segments();
    let whole = table.snapshot.merge_of(0..4);
    let job_bytes = whole.memory_bytes(0) / 3;
    let split = table.objects.read(|reader| whole.within(job_bytes, 1, reader));
    let row_bytes: u64 = table.snapshot.segments().map(|(it, _)| it.info().index_offset).sum();
    assert_eq!(split.count(), 4);
    for share in (0..4).map(|number| split.share(number)) {
        assert!(share.memory_bytes <= job_bytes);
        let object = freshet_format::ObjectId(99);
        let merge = |it: &_| freshet_search::merge(object, &table.schema, &share.inputs, false, it);
        let (_, fetches) =
            table.objects.try_read_from(Arc::new(crate::table::Memory::default()), merge).unwrap();
        assert!((fetches.bytes as u64) < row_bytes / 2, "{} of {row_bytes}", fetches.bytes);
    }
}

#[test]
fn a_merge_is_expected_to_take_memory_for_the_indexes_that_it_will_add() {
    let mut table = four_segments();
    let mut bytes_after = |change: fn(&mut Schema)| {
        change(Arc::make_mut(&mut table.schema));
        table.write(vec![], vec![]);
        table.snapshot.merge_of(0..4).memory_bytes(0)
    };
    let plain = bytes_after(|_| {});
    let with_text = bytes_after(|it| it.attributes[0].full_text_search = Some("true".into()));
    let with_vector = bytes_after(|it| it.add_nullable_vector(vector_attribute(1000)));
    assert!(with_text > plain + 40_000 * 2 * 1000 && with_vector > with_text + 40_000 * 4 * 1000);
}

#[test]
fn an_index_that_is_to_be_rebuilt_is_not_counted_twice() {
    let mut table = table();
    let mut bytes_under = |setting: &str, rows: u64| {
        Arc::make_mut(&mut table.schema).attributes[0].full_text_search = Some(setting.into());
        table.write((0..rows).map(|number| document(number, 9)).collect(), vec![]);
        table.fold_all();
        table.snapshot.merge_of(0..1).memory_bytes(0)
    };
    assert_eq!(bytes_under("true", 100), bytes_under(r#"{"stemming": true}"#, 0));
}

#[test]
fn a_merge_leaves_no_copy_of_a_deleted_vector_standing_in_for_a_null() {
    const SECRET: [f32; 4] = [1.234, 5.678, 9.012, 3.456];
    let mut table = table();
    Arc::make_mut(&mut table.schema).add_nullable_vector(vector_attribute(4));
    let mut documents = Vec::from_iter((0..50).map(|number| document(number, 1)));
    for (document, vector) in documents.iter_mut().zip([SECRET, [1.0; 4]]) {
        document.set_vector(&table.schema, VectorId(1), Some(Vector(vector.into())));
    }
    table.write(documents, vec![]);
    table.fold_all();
    let copies = |table: &Table| {
        let object = table.snapshot.segments().next().unwrap().0.info().contents;
        let blocks = table.objects.blocks.iter().filter(|(key, _)| key.object == object);
        let secret = SECRET.map(f32::to_le_bytes).concat();
        blocks.flat_map(|(_, block)| block.windows(secret.len())).filter(|it| *it == secret).count()
    };
    assert_eq!(copies(&table), 25);
    table.write(vec![], vec![id(0)]);
    table.fold_all();
    table.merge(0..2);
    assert_eq!(copies(&table), 0);
}

#[test]
fn one_huge_row_does_not_multiply_the_shares() {
    let mut table = table();
    let size = |number| if number == 7 { 1 << 20 } else { 1 };
    table.write((0..200).map(|number| document(number, size(number))).collect(), vec![]);
    table.fold_all();
    let whole = table.snapshot.merge_of(0..1);
    assert_eq!(table.objects.read(|reader| whole.within(16 << 10, 1, reader)).count(), 1);
}

#[test]
fn a_tombstone_hides_older_segments_but_no_sibling() {
    let mut table = four_segments();
    table.write(vec![], (0..100).map(id).collect());
    table.fold_all();
    table.write((0..50).map(|number| document(number, 1)).collect(), vec![]);
    table.fold_all();
    let merged = table.build_split_merge(1..6, 3);
    table.publish_merge(merged);
    assert!(table.segment_count() > 3);
    table.reopen();
    let ids = Vec::from_iter((0..100).map(id));
    let found = table.objects.read(|reader| table.snapshot.documents(&ids, reader));
    assert_eq!(found, Vec::from_iter((0..100).map(|it| (it < 50).then(|| document(it, 1)))));
}

#[test]
fn opening_from_a_checkpoint_reads_no_ids_unless_a_segment_is_newer() {
    let mut table = four_segments();
    table.write((0..10).map(|number| document(number, 1)).collect(), vec![id(10)]);
    table.fold_all();
    let checkpoint = table.snapshot.checkpoint();
    let open = |table: &Table| {
        let segments = Vec::from_iter(table.snapshot.segments().map(|(it, _)| it.clone()));
        let open = |it: &_| {
            Snapshot::open(
                &checkpoint,
                table.schema.clone(),
                &segments,
                &mut IdLookups::unbounded(),
                it,
            )
        };
        let (opened, fetches) =
            table.objects.try_read_from(Arc::new(Memory::default()), open).unwrap();
        (opened.size().rows, fetches.bytes)
    };
    assert_eq!(open(&table), (39_999, 0));
    table.write(vec![], vec![id(0), id(11)]);
    table.fold_all();
    assert_eq!(open(&table).0, 39_997);
}
