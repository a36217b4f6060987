//! The stored forms of heads and log records: what they promise to listings, and that they are stable.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, RosterVersion};
use freshet_format::{DecodeError, ObjectId, envelope};
use freshet_model::{
    Attribute, AttributeId, Changes, Document, Id, Metric, Precision, Scalar, ScalarType, Schema,
    Value, ValueType, Vector, VectorAttribute, WriteOutcome,
};
use proptest::prelude::*;

use crate::age::Age;
use crate::head::{Contents, Head, ReceiptsInfo};
use crate::log::{Entry, Record, SEAL_BYTES};
use crate::paths::Part;
use crate::position::{Epoch, Position, Slot};
use crate::receipts::{Effect, KeptAnswer, Kind, Receipt, ReceiptFile, RequestHash};

const OWNER: Incarnation = Incarnation { admitted: RosterVersion(3), token: 99 };
const POSITION: Position = Position { epoch: Epoch(2), slot: Slot(5) };
const AGE: Age = Age(Duration::from_secs(8));
/// After the magic, the version and a header that requires no feature.
const VALUE_START: usize = 7;

fn schema() -> Arc<Schema> {
    let vector = VectorAttribute::new("vector", 2, Precision::F32, Metric::Cosine);
    let text = Attribute::new("text", ValueType { element: ScalarType::String, array: false });
    Arc::new(Schema::new(ScalarType::Uint, vec![vector], vec![text]))
}

fn head() -> Head {
    let contents = Contents { updated_at: 2, ..Contents::created(schema(), 1) };
    let head = Head::unwritten().claimed_by(OWNER).claimed_by(OWNER).revised(7);
    let receipts = vec![ReceiptsInfo {
        object: Epoch(1).object_id(3),
        last_issued: AGE,
        has_resends: true,
        holds_no_ids: false,
        skipped: Duration::ZERO,
    }];
    // Earlier builds recorded no claims.
    let head = Head { claims: Head::unwritten().claims, ..head };
    Head { position: POSITION, contents: Some(contents), receipts, age: AGE, ..head }
}

fn entry() -> Entry {
    let vectors = Vector([0.5, -1.0].into()).into();
    let upserts = vec![Document { id: Id(Scalar::Uint(1)), vectors, attributes: vec![] }];
    Entry {
        null_bytes: None,
        namespace: None,
        claim: None,
        old_checksum: None,
        position: POSITION,
        committed: Slot(4),
        written_at: 9,
        schema: Some(schema()),
        changes: Changes { upserts, deletes: vec![Id(Scalar::Uint(2))] },
        receipts: [
            Kind::Keyed {
                key: RequestHash(6),
                answer: KeptAnswer::OfUnknownRequest(WriteOutcome::default()),
            },
            Kind::Numbered {
                request: RequestHash(6),
                retry_count: 2,
                effect: Some(Effect::UNKNOWN),
            },
        ]
        .map(|kind| Receipt { issued: AGE, kind })
        .into(),
    }
}

/// What an earlier build stored. `FRESHET_WRITE_FIXTURES=1` replaces it with `current`, which is
/// allowed only until version 0.2.0.
fn fixture(name: &str, current: &[u8]) -> Vec<u8> {
    let path = format!("{}/fixtures/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("FRESHET_WRITE_FIXTURES").is_some() {
        std::fs::write(&path, current).unwrap();
    }
    std::fs::read(path).unwrap()
}

/// If this fails, objects already in users' buckets can no longer be read.
#[test]
fn what_earlier_builds_stored_is_read_the_same() {
    assert_eq!(Head::decode(&fixture("head", &head().encode())), Ok(head()));
    for (name, record) in [("entry", Record::Entry(entry())), ("seal", Record::Seal(POSITION))] {
        assert_eq!(Record::decode(&fixture(name, &record.encode()), POSITION), Ok(record));
    }
    let wordy = wordy_entry();
    let stored = fixture("compressed-entry", &wordy.encode_compactly());
    assert_eq!(Record::decode(&stored, POSITION), Ok(wordy));
    let file = ReceiptFile { receipts: entry().receipts, object: Some(Epoch(1).object_id(3)) };
    let stored: ReceiptFile =
        envelope::decode(&fixture("receipts", &envelope::encode(&file))).unwrap();
    assert_eq!(stored.receipts, file.receipts);
}

/// Whether `new` has all of `old`, and differs only by further fields.
fn extends(new: &rmpv::Value, old: &rmpv::Value) -> bool {
    use rmpv::Value::{Array, Map};
    match (new, old) {
        (Map(new), Map(old)) => old.iter().all(|(name, old)| {
            new.iter().any(|(new_name, new)| new_name == name && extends(new, old))
        }),
        (Array(new), Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| extends(new, old))
        }
        _ => new == old,
    }
}

/// If this fails, an earlier build may misread what this one stores, so an upgrade cannot be undone.
#[test]
fn what_earlier_builds_stored_is_still_written() {
    let receipts = envelope::encode(&ReceiptFile {
        receipts: entry().receipts,
        object: Some(Epoch(1).object_id(3)),
    });
    let [entry, seal] = [Record::Entry(entry()), Record::Seal(POSITION)].map(|it| it.encode());
    let objects =
        [("head", head().encode()), ("entry", entry), ("seal", seal), ("receipts", receipts)];
    for (name, current) in objects {
        let stored = fixture(name, &current);
        assert_eq!(current[..VALUE_START], stored[..VALUE_START], "{name}");
        assert!(extends(&value_of(&current), &value_of(&stored)), "{name}");
    }
}

fn value_of(bytes: &[u8]) -> rmpv::Value {
    rmpv::decode::read_value(&mut &bytes[VALUE_START..]).unwrap()
}

fn wordy_entry() -> Record {
    let mut entry = entry();
    let text = Scalar::String("res ipsa loquitur ".repeat(1000).into());
    entry.changes.upserts[0].attributes.push((AttributeId(0), Value::Scalar(text)));
    Record::Entry(entry)
}

#[test]
fn a_compressed_entry_never_looks_like_a_seal() {
    let wordy = wordy_entry();
    let compressed = wordy.encode_compactly();
    assert!((SEAL_BYTES as usize + 1..1000).contains(&compressed.len()));
    assert!(Record::decode(&compressed, POSITION.next()).is_err());
}

#[test]
fn f16_vectors_are_logged_in_16_bits_and_read_back_exactly() {
    let vector = |name, precision| VectorAttribute::new(name, 256, precision, Metric::Cosine);
    let vectors = vec![vector("short", Precision::F16), vector("long", Precision::F32)];
    let halves = Schema::new(ScalarType::Uint, vectors, Vec::new());
    let row = |id: u64, text: &str| {
        // The last row's numbers are no `f16`s.
        let number =
            |it: u64| ((it + id) * (it + 7) % 2003) as f32 / if id < 9 { -64.0 } else { 3.0 };
        let vectors =
            std::iter::repeat_n(Vector((0..256).map(number).collect()), 1 + usize::from(id == 0));
        let text = freshet_model::Value::Scalar(Scalar::String(text.into()));
        let attributes = vec![(freshet_model::AttributeId(0), text)];
        Document { id: Id(Scalar::Uint(id)), vectors: vectors.collect(), attributes }
    };
    for (name, text) in
        [("halved-entry", "rent".into()), ("halved-wordy-entry", "rent ".repeat(500))]
    {
        let changes =
            Changes { upserts: (0..10).map(|id| row(id, &text)).collect(), deletes: vec![] };
        let record = Record::Entry(Entry { changes, ..entry() });
        assert_eq!(record.encode_halved(&schema()), None);
        let stored = record.encode_halved(&halves).unwrap();
        assert!(stored.len() < 9 * 512 + 2 * 1024 + 1024, "{}", stored.len());
        for stored in [fixture(name, &stored), stored.to_vec()] {
            assert_eq!(Record::decode(&stored, POSITION).as_ref(), Ok(&record));
        }
    }
}

/// Copies of `value`, each with one more field in one of its maps, and the path to that map.
fn with_a_new_field(value: &rmpv::Value) -> Vec<(String, rmpv::Value)> {
    use rmpv::Value::{Array, Map};
    let mut copies = Vec::new();
    match value {
        Map(fields) => {
            copies.push((String::new(), Map([&fields[..], &[("new".into(), 7.into())]].concat())));
            for (index, (name, field)) in fields.iter().enumerate() {
                for (path, changed) in with_a_new_field(field) {
                    let mut fields = fields.clone();
                    fields[index].1 = changed;
                    copies.push((format!(".{}{path}", name.as_str().unwrap()), Map(fields)));
                }
            }
        }
        Array(items) if !items.is_empty() => {
            let rebuild = |(path, first)| (path, Array([&[first], &items[1..]].concat()));
            copies.extend(with_a_new_field(&items[0]).into_iter().map(rebuild));
        }
        _ => {}
    }
    copies
}

#[test]
fn a_new_field_anywhere_in_a_head_is_written_back_or_refused_as_newer() {
    let built = freshet_search::fold(ObjectId(1), &schema(), vec![entry().changes], true);
    let mut head = head();
    head.contents.as_mut().unwrap().segments.push(built.unwrap().unwrap().info);
    let (sound, mut kept) = (head.encode(), Vec::new());
    for (path, newer) in with_a_new_field(&value_of(&sound)) {
        let mut bytes = sound[..VALUE_START].to_vec();
        rmpv::encode::write_value(&mut bytes, &newer).unwrap();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        match Head::decode(&bytes) {
            Ok(read) => {
                assert_eq!(value_of(&read.encode()), newer, "{path}");
                kept.push(path);
            }
            Err(DecodeError::Unsupported(_)) => {}
            Err(error) => panic!("{path}: {error}"),
        }
    }
    let schema = ".contents.schema";
    let parts = [format!("{schema}.vectors"), format!("{schema}.attributes")];
    for path in ["", schema, &parts[0], &parts[1], ".contents.segments"] {
        assert!(kept.iter().any(|kept| kept == path), "{path} is not among {kept:?}");
    }
}

#[test]
fn a_record_copied_to_another_slot_is_refused() {
    let bytes = Record::Entry(entry()).encode();
    assert_eq!(Record::decode(&bytes, POSITION), Ok(Record::Entry(entry())));
    assert!(Record::decode(&bytes, POSITION.next()).is_err());
}

#[test]
fn a_release_closes_the_epoch_only_if_the_log_is_all_indexed() {
    assert!(!head().released(POSITION).has_open_log());
    assert!(head().released(POSITION.next()).has_open_log());
}

#[test]
fn an_owners_work_in_progress_and_a_successors_files_are_never_garbage() {
    let segment = |epoch| Part::Segment(Epoch(epoch).object_id(1 << 100));
    assert!(head().is_done_with(segment(1)));
    assert!(!head().is_done_with(segment(2)));
    assert!(!head().is_done_with(segment(3)));
    assert!(head().released(POSITION).is_done_with(segment(2)));
    assert!(!head().released(POSITION).is_done_with(segment(3)));
    assert!(!head().is_done_with(Part::Log(POSITION)));
}

proptest! {
    #[test]
    fn a_heads_size_tells_whether_the_namespace_exists(token: u64, revision: u64, exists: bool) {
        let head = Head { token, revision, contents: head().contents.filter(|_| exists), ..head() };
        let bytes = head.encode();
        prop_assert_eq!(Head::exists_by_size(bytes.len() as u64), exists);
        prop_assert_eq!(Head::decode(&bytes), Ok(head));
    }

    #[test]
    fn only_seals_have_a_seals_size(epoch: u32, slot: u64, shift in 0..32u32) {
        let position = Position { epoch: Epoch(epoch >> shift), slot: Slot(slot >> (2 * shift)) };
        let empty = Entry { position, schema: None, changes: Changes::default(), receipts: vec![], ..entry() };
        prop_assert_eq!(Record::Seal(position).encode().len() as u64, SEAL_BYTES);
        prop_assert!(Record::Entry(empty).encode().len() as u64 > SEAL_BYTES);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// The checksum is made right again, so that the damage reaches the decoder.
    #[test]
    fn mutated_objects_decode_or_fail_without_panicking(
        edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>(), 0..12usize), 1..4),
    ) {
        let mutate = |bytes: &[u8]| {
            let mut body = bytes[..bytes.len() - 4].to_vec();
            for (index, byte, repeats) in &edits {
                let at = index.index(body.len());
                body.splice(at..=at, std::iter::repeat_n(*byte, *repeats));
            }
            let checksum = crc32fast::hash(&body);
            [&body[..], &checksum.to_le_bytes()].concat()
        };
        if let Ok(head) = Head::decode(&mutate(&head().encode())) {
            let end = head.position;
            prop_assert!(head.revised(1).released(end).claimed_by(OWNER).epoch > Epoch(0));
        }
        let _ = Record::decode(&mutate(&Record::Entry(entry()).encode()), POSITION);
        let _ = Record::decode(&mutate(include_bytes!("../fixtures/compressed-entry.bin")), POSITION);
    }
}
