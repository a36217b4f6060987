//! A segment written by an earlier build stays readable.
//!
//! `FRESHET_WRITE_FIXTURES=1` writes the file anew, which is allowed only until version 0.2.0.

use freshet_format::{ObjectId, envelope};
use freshet_model::{AttributeId, Changes, Document, Id, ScalarType, Schema, Value, Vector};
use freshet_search::{Built, Snapshot, fold};

use crate::generate::{Generator, TYPES, attribute, scalar};
use crate::oracle;
use crate::table::Table;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/segment.bin");
const ROWS: u32 = 150;

#[derive(serde::Serialize, serde::Deserialize)]
struct Fixture(freshet_search::SegmentInfo, #[serde(with = "freshet_format::packed")] Vec<u8>);

impl envelope::Stored for Fixture {
    const MAGIC: [u8; 4] = *b"TEST";
}

/// Every type as a scalar, then an array, then an attribute without a column.
fn generator() -> Generator {
    let mut generator = Generator::new(0, ScalarType::String, Some(4), ROWS + 10);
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
        Document {
            id: Id(scalar(schema.id, number)),
            vector: Some(vector),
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
    let mut generator = generator();
    if std::env::var_os("FRESHET_WRITE_FIXTURES").is_some() {
        let Built { info, bytes } = build(&generator.schema);
        std::fs::write(FIXTURE, envelope::encode(&Fixture(info, bytes))).unwrap();
    }
    let Fixture(info, bytes) = envelope::decode(&std::fs::read(FIXTURE).unwrap()).unwrap();
    assert_eq!((info.rows, info.tombstones), (ROWS, 10));

    generator.schema.attributes.iter_mut().for_each(|attribute| attribute.filterable = true);
    let mut table = Table::new(generator.schema.clone());
    table.objects.put(&Built { info: info.clone(), bytes });
    let segments = vec![table.objects.open(&info)];
    table.snapshot =
        table.objects.read(|it| Snapshot::open(table.schema.clone(), segments.clone(), it));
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
