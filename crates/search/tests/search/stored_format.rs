//! A segment written by an earlier build stays readable.
//!
//! `FRESHET_WRITE_FIXTURES=1` writes the file anew, which is allowed only until version 0.2.0.

use std::sync::Arc;

use freshet_format::{Block, HEADER_BYTES, ObjectId, ReadError, Reader, envelope};
use freshet_model::{AttributeId, Changes, Document, Id, ScalarType, Schema, Value, Vector};
use freshet_search::{Built, Checkpoint, Segment, SegmentInfo, Snapshot, fold};

use crate::generate::{Generator, TYPES, attribute, scalar};
use crate::oracle;
use crate::table::Table;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/segment.bin");
const ROWS: u32 = 150;

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Fixture(pub SegmentInfo, #[serde(with = "freshet_format::packed")] pub Vec<u8>);

impl envelope::Stored for Fixture {
    const MAGIC: [u8; 4] = *b"TEST";
}

/// Two vectors, every type as a scalar, then an array, then an attribute without a column.
fn generator() -> Generator {
    let mut generator = Generator::new(0, ScalarType::String, Some(4), ROWS + 10);
    generator.add_vector(19, freshet_model::Precision::F16);
    TYPES
        .iter()
        .for_each(|element| generator.add_attribute(attribute(*element, false, true), 13, 1.0));
    generator.add_attribute(attribute(ScalarType::String, true, true), 13, 1.0);
    generator.add_attribute(attribute(ScalarType::Int, false, false), 13, 1.0);
    generator
}

/// Made without random numbers, whose sequence a library may change.
fn changes(schema: &Schema) -> Changes {
    let document = |number: u32| {
        let attributes = schema.attributes.iter().zip(0u16..).filter_map(|(declared, index)| {
            let element =
                |place| scalar(declared.element, (number * place + u32::from(index)) % 13);
            let value = match declared.array {
                true => Value::Array((0..number % 3).map(element).collect()),
                false => Value::Scalar(element(1)),
            };
            (number % 11 != u32::from(index)).then_some((AttributeId(index), value))
        });
        let vector = Vector([2, 3, 5, 7].map(|modulus| (number % modulus) as f32).into());
        let further = Vector((2..21).map(|modulus| (number % modulus) as f32).collect());
        Document {
            id: Id(scalar(schema.id, number)),
            vectors: [vector, further].into_iter().collect(),
            attributes: attributes.collect(),
        }
    };
    let deletes = (ROWS..ROWS + 10).map(|number| Id(scalar(schema.id, number)));
    Changes { upserts: (0..ROWS).map(document).collect(), deletes: deletes.collect() }
}

fn build(schema: &Schema) -> Built {
    fold(ObjectId(1), schema, vec![changes(schema)], true).unwrap().unwrap()
}

#[test]
fn a_stored_segment_answers_queries() {
    if std::env::var_os("FRESHET_WRITE_FIXTURES").is_some() {
        let Built { info, bytes } = build(&generator().schema);
        std::fs::write(FIXTURE, envelope::encode(&Fixture(info, bytes))).unwrap();
    }
    let Fixture(info, bytes) = envelope::decode(&std::fs::read(FIXTURE).unwrap()).unwrap();
    assert_eq!((info.rows, info.tombstones), (ROWS, 10));
    check_answers(Built { info, bytes });
}

/// The segment as a newer build might write it, with one name in its directory changed throughout.
fn with_unknown_name(name: &[u8]) -> Built {
    let Built { info, mut bytes } = build(&generator().schema);
    let stored = bytes.split_off(info.directory.offset as usize);
    let mut directory = stored[HEADER_BYTES..].to_vec();
    let places = (0..directory.len()).filter(|&at| directory[at..].starts_with(name));
    let places: Vec<_> = places.collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| directory[at] = b'X');
    let (body, checksum) = directory.split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(body).to_le_bytes();
    Block::store(info.directory.key(info.contents), &directory, &mut bytes);
    Built { info, bytes }
}

#[test]
fn a_segment_whose_indexes_are_of_an_unknown_kind_answers_from_its_rows() {
    check_answers(with_unknown_name(b"Column"));
}

#[test]
fn a_segment_that_cannot_do_without_an_unknown_variant_is_not_damaged() {
    let built = with_unknown_name(b"Scalar");
    let mut table = Table::new(generator().schema);
    table.objects.put(&built);
    let opened = Segment::open(&built.info, &Reader::new(Arc::new(table.objects.blocks)));
    assert!(matches!(opened, Err(ReadError::Unsupported(_))));
}

#[test]
fn a_segments_bytes_can_be_read_under_another_name() {
    let Built { info, bytes } = build(&generator().schema);
    check_answers(Built { info: SegmentInfo { object: ObjectId(77), ..info }, bytes });
}

fn check_answers(Built { info, bytes }: Built) {
    let mut generator = generator();
    generator.schema.attributes.iter_mut().for_each(|attribute| attribute.filterable = true);
    let mut table = Table::new(generator.schema.clone());
    table.objects.put(&Built { info: info.clone(), bytes });
    let segments = vec![table.objects.open(&info)];
    table.snapshot = table.objects.look_up(|ids, it| {
        Snapshot::open(&Checkpoint::default(), table.schema.clone(), &segments, ids, it)
    });
    let documents =
        changes(&table.schema).upserts.into_iter().map(|it| (it.id.clone(), it)).collect();
    for _ in 0..500 {
        let query = generator.query(true);
        oracle::check(&table.schema, &documents, &query, &table.query(&query));
    }
}

#[test]
fn folding_is_deterministic() {
    let schema = generator().schema;
    assert_eq!(build(&schema).bytes, build(&schema).bytes);
}
