//! The size and CPU time of a head, log entries and a forwarded query in each candidate encoding.
//!
//! `cargo run --release -p freshet-storage --example encodings`
//!
//! Postcard cannot write a struct that keeps unknown fields, so the candidates are compared on
//! copies of the types. The rows marked "as stored" use the real ones, checksum included.
#![allow(clippy::disallowed_methods, clippy::unwrap_used, reason = "a benchmark")]

use std::hint::black_box;
use std::ops::Range;
use std::time::{Duration, Instant};

use freshet_cluster::{Incarnation, RosterVersion};
use freshet_format::{BlockRef, ObjectId, encoding};
use freshet_model::{AttributeId, Changes, Document, Id, Scalar, ScalarType, Value, Vector};
use freshet_storage::head::Head;
use freshet_storage::log::{Entry, Record};
use freshet_storage::position::{Epoch, Position, Slot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const POSITION: Position = Position { epoch: Epoch(3), slot: Slot(70_000) };
const ENGLISH: &str = concat!(
    include_str!("../../../docs/guarantees.md"),
    include_str!("../../../docs/tools.md"),
    include_str!("../../search/README.md"),
    include_str!("../README.md"),
    include_str!("../../../docs/api/keywords.md"),
);

#[derive(Serialize, Deserialize)]
struct PlainHead {
    revision: u64,
    token: u64,
    owner: Option<Incarnation>,
    epoch: Epoch,
    generation: u64,
    position: Position,
    contents: Option<PlainContents>,
    receipts: Vec<()>,
    age: Duration,
}

#[derive(Serialize, Deserialize)]
struct PlainContents {
    schema: PlainSchema,
    segments: Vec<PlainSegment>,
    created_at: i64,
    updated_at: i64,
}

#[derive(Serialize, Deserialize)]
struct PlainSchema {
    id: ScalarType,
    vector: Option<()>,
    attributes: Vec<PlainAttribute>,
}

#[derive(Serialize, Deserialize)]
struct PlainAttribute {
    name: String,
    element: ScalarType,
    array: bool,
    filterable: bool,
    full_text_search: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct PlainSegment {
    object: ObjectId,
    contents: ObjectId,
    bytes: u64,
    rows: u32,
    tombstones: u32,
    index_offset: u64,
    directory: BlockRef,
    front: Vec<Range<u64>>,
}

/// The fields that travel before a query's body.
#[derive(Default, Serialize, Deserialize)]
struct Forwarded {
    id: u64,
    name: String,
    operation: String,
    tenant: u64,
    grant: Option<()>,
    idempotency_key: Option<u128>,
    retry_count: Option<u8>,
    gzipped: bool,
    accepts_gzip: bool,
    may_claim: bool,
    from_memory: bool,
    waited: Duration,
    time_left: Duration,
    onward: Option<Incarnation>,
}

fn head() -> PlainHead {
    let attribute = |number| PlainAttribute {
        name: format!("attribute_{number}"),
        element: ScalarType::String,
        array: false,
        filterable: true,
        full_text_search: None,
    };
    let segment = |number: u32| PlainSegment {
        object: ObjectId(rand::random::<u128>() >> 30),
        contents: ObjectId(rand::random::<u128>() >> 30),
        bytes: 1 << (20 + number),
        rows: 300 << number,
        tombstones: 10,
        index_offset: 1 << (19 + number),
        directory: BlockRef { offset: 1 << (20 + number), payload_bytes: 30_000 },
        front: vec![1 << 20..1 << 21, 1 << 22..1 << 23],
    };
    let attributes = (0..20).map(attribute).collect();
    let schema = PlainSchema { id: ScalarType::Uint, vector: None, attributes };
    let segments = (0..10).map(segment).collect();
    PlainHead {
        revision: 5000,
        token: rand::random(),
        owner: Some(Incarnation { admitted: RosterVersion(40), token: rand::random() }),
        epoch: POSITION.epoch,
        generation: 1,
        position: POSITION,
        contents: Some(PlainContents {
            schema,
            segments,
            created_at: 1 << 50,
            updated_at: 1 << 50,
        }),
        receipts: Vec::new(),
        age: Duration::from_millis(123_456_789),
    }
}

/// Rows with six small attributes, and a passage of about `text_bytes` that no other row repeats.
fn changes(rows: usize, dimensions: usize, text_bytes: usize) -> Changes {
    let document = |row: usize| {
        let passage = &ENGLISH.as_bytes()[row * text_bytes..][..text_bytes];
        let small = (0..6).map(|_| Scalar::Uint(rand::random_range(0..10_000)));
        let values = small.chain([Scalar::String(String::from_utf8_lossy(passage).into())]);
        Document {
            id: Id(Scalar::Uint(rand::random_range(0..1 << 30))),
            vectors: Vector((0..dimensions).map(|_| rand::random()).collect()).into(),
            attributes: (0..).map(AttributeId).zip(values.map(Value::Scalar)).collect(),
        }
    };
    Changes { upserts: (0..rows).map(document).collect(), deletes: Vec::new() }
}

/// The least of several timings, since a busy machine can only add to them.
fn microseconds<T>(mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        (0..10).for_each(|_| drop(black_box(work())));
        start.elapsed().as_secs_f64() * 1e5
    };
    (0..100).map(time).fold(f64::MAX, f64::min)
}

fn row<B: AsRef<[u8]>, T>(name: &str, encode: impl Fn() -> B, decode: impl Fn(&[u8]) -> T) {
    let bytes = encode();
    let (size, encoding) = (bytes.as_ref().len(), microseconds(&encode));
    let decoding = microseconds(|| decode(bytes.as_ref()));
    println!("  {name:<28} {size:>8} bytes {encoding:>9.2} us to write {decoding:>9.2} us to read");
}

fn candidates<T: Serialize + DeserializeOwned>(title: &str, value: &T) {
    println!("{title}");
    let to_postcard = || postcard::to_stdvec(value).unwrap();
    row("postcard", to_postcard, |bytes| postcard::from_bytes::<T>(bytes).unwrap());
    let to_named = || rmp_serde::to_vec_named(value).unwrap();
    row("MessagePack with names", to_named, |bytes| rmp_serde::from_slice::<T>(bytes).unwrap());
    let to_cbor = || {
        let mut bytes = Vec::new();
        ciborium::into_writer(value, &mut bytes).map(|()| bytes).unwrap()
    };
    let scratch = std::cell::RefCell::new(vec![0; 1 << 16]);
    row("CBOR with names", to_cbor, |bytes| {
        ciborium::de::from_reader_with_buffer::<T, _>(bytes, &mut scratch.borrow_mut()).unwrap()
    });
}

fn entries(title: &str, changes: Changes) {
    candidates(title, &changes);
    let (position, committed, receipts) = (POSITION, POSITION.slot, Vec::new());
    let entry = Entry {
        position,
        committed,
        written_at: 1 << 50,
        schema: None,
        changes,
        receipts,
        null_bytes: None,
        namespace: None,
        claim: None,
        old_checksum: None,
    };
    let record = Record::Entry(entry);
    let decode = |bytes: &[u8]| Record::decode(bytes, POSITION).unwrap();
    row("as stored", || record.encode(), decode);
    row("as stored, compressed-log on", || record.encode_compactly(), decode);
}

fn main() {
    let (plain, mut bytes) = (head(), Vec::new());
    candidates("A head with 20 attributes and 10 segments", &plain);
    encoding::write(&plain, &[], &mut bytes);
    let real: Head = encoding::read(&bytes, &[]).unwrap();
    row("as stored", || real.encode(), |bytes| Head::decode(bytes).unwrap());

    let (name, operation) = ("tenant-12345".into(), "Query".into());
    let (id, time_left) = (rand::random(), Duration::from_micros(9_999_950));
    let query = Forwarded { id, name, operation, time_left, ..Forwarded::default() };
    candidates("A forwarded query, without its body", &query);

    entries("An entry of 450 rows of 128 dimensions", changes(450, 128, 16));
    entries("An entry of 450 rows of 768 dimensions", changes(450, 768, 16));
    entries("An entry of 25 rows of 768 dimensions and 2 KB of text", changes(25, 768, 2000));
    entries("An entry of 25 rows of 4 dimensions and 2 KB of text", changes(25, 4, 2000));
}
