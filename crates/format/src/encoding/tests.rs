//! An old and a new build's idea of one object, and what each makes of the other's bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Header, write_bare};
use crate::envelope::{Stored, decode, encode};
use crate::{DecodeError, Feature, Kinds, Unknown, Unsupported};

const SHARDS: Feature = Feature { name: "shards", summary: "" };

mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Index {
        Column(u32),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Size {
        pub rows: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Object<const IS_REWRITTEN: bool> {
        pub size: Size,
        pub main: Index,
        pub others: Kinds<Index>,
        #[serde(flatten)]
        pub unknown: Unknown,
    }

    impl<const IS_REWRITTEN: bool> Stored for Object<IS_REWRITTEN> {
        const MAGIC: [u8; 4] = *b"TEST";
        const IS_REWRITTEN: bool = IS_REWRITTEN;
    }
}

mod new {
    use super::*;

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub enum Index {
        Text { terms: Vec<String> },
        Column(u32),
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Size {
        pub rows: u32,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub bytes: Option<u64>,
    }

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    pub struct Object {
        #[serde(default)]
        pub notes: Vec<(u128, i64, f32, f64, Bytes, Option<Index>)>,
        pub size: Size,
        pub main: Index,
        pub others: Kinds<Index>,
        #[serde(default)]
        pub is_sharded: bool,
    }

    impl Stored for Object {
        const MAGIC: [u8; 4] = *b"TEST";
        const FEATURES: &[Feature] = &[SHARDS];

        fn required_features(&self) -> Vec<Feature> {
            self.is_sharded.then_some(SHARDS).into_iter().collect()
        }
    }
}

type ReadOnly = old::Object<false>;
type Rewritten = old::Object<true>;

fn text() -> new::Index {
    new::Index::Text { terms: vec!["tort".into()] }
}

fn new_object() -> new::Object {
    new::Object {
        notes: vec![(u128::MAX - 1, -5, 0.1, 0.1, Bytes::from_static(b"\xff\0"), Some(text()))],
        size: new::Size { rows: 1, bytes: None },
        main: new::Index::Column(2),
        others: Kinds(vec![new::Index::Column(3)]),
        is_sharded: false,
    }
}

fn with_checksum(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_le_bytes()].concat()
}

fn assert_newer<T: Stored + std::fmt::Debug>(bytes: &[u8], reason: &str) {
    let error = decode::<T>(bytes).unwrap_err();
    assert!(matches!(error, DecodeError::Unsupported(Unsupported::Newer(_))), "{error}");
    let message = error.to_string();
    assert!(message.contains("written by a newer version") && message.contains(reason), "{error}");
}

#[test]
fn a_field_that_an_old_build_never_wrote_takes_its_default() {
    let (size, main) = (old::Size { rows: 1 }, old::Index::Column(2));
    let others = Kinds(vec![old::Index::Column(3)]);
    let bytes = encode(&ReadOnly { size, main, others, unknown: Unknown::NONE });
    assert_eq!(decode(&bytes), Ok(new::Object { notes: vec![], ..new_object() }));
}

#[test]
fn an_old_build_writes_back_the_fields_that_it_does_not_know() {
    let mut object: Rewritten = decode(&encode(&new_object())).unwrap();
    object.size.rows = 7;
    let size = new::Size { rows: 7, bytes: None };
    assert_eq!(decode(&encode(&object)), Ok(new::Object { size, ..new_object() }));
}

#[test]
fn a_field_that_cannot_be_kept_is_skipped_by_a_reader_and_refused_by_a_writer() {
    let size = new::Size { rows: 1, bytes: Some(9) };
    let bytes = encode(&new::Object { size, ..new_object() });
    assert_eq!(decode::<ReadOnly>(&bytes).unwrap().size.rows, 1);
    assert_newer::<Rewritten>(&bytes, "`size.bytes`");
}

#[test]
fn an_unknown_variant_is_skipped_among_kinds_and_refused_elsewhere() {
    let others = Kinds(vec![text(), new::Index::Column(3)]);
    let object: ReadOnly = decode(&encode(&new::Object { others, ..new_object() })).unwrap();
    assert_eq!(*object.others, [old::Index::Column(3)]);
    assert_newer::<ReadOnly>(&encode(&new::Object { main: text(), ..new_object() }), "`Text`");
}

#[test]
fn only_a_build_that_has_a_required_feature_reads_the_object() {
    let sharded = new::Object { is_sharded: true, ..new_object() };
    assert_newer::<ReadOnly>(&encode(&sharded), "`shards`");
    assert_eq!(decode(&encode(&sharded)), Ok(sharded));
}

#[test]
fn an_encrypted_object_is_not_taken_for_damage() {
    let mut bytes = encode(&new_object())[..6].to_vec();
    write_bare(&Header { requires: vec![], key_id: Some("key-1".into()) }, &mut bytes);
    bytes.extend([0xc1; 40]);
    assert_newer::<ReadOnly>(&with_checksum(&bytes), "encrypted");
}

#[test]
fn another_version_is_damage_only_if_the_checksum_is_wrong() {
    let with_version = |version| {
        let mut bytes = encode(&new_object()).to_vec();
        bytes[4] = version;
        assert!(matches!(decode::<ReadOnly>(&bytes), Err(DecodeError::Damaged(_))));
        with_checksum(&bytes[..bytes.len() - 4])
    };
    assert_newer::<ReadOnly>(&with_version(5), "5");
    assert_eq!(decode::<ReadOnly>(&with_version(1)), Err(Unsupported::Older.into()));
}

#[test]
fn endless_nesting_and_huge_lengths_are_damage() {
    let prefix = &encode(&new_object())[..6];
    // In the header, which skips the field, and in the value, which keeps it.
    for start in [&b"\x81\xa1x"[..], b"\x80\x81\xa1x"] {
        let huge = |marker| vec![marker, 255, 255, 255, 255];
        for piece in [vec![0x91], b"\x81\xa1x".to_vec(), huge(0xdd), huge(0xdf), huge(0xc6)] {
            let bytes = with_checksum(&[prefix, start, &piece.repeat(100_000)].concat());
            assert!(matches!(decode::<Rewritten>(&bytes), Err(DecodeError::Damaged(_))));
        }
    }
}

#[test]
fn with_any_byte_changed_an_object_is_refused_or_can_be_written_back() {
    let sound = encode(&new_object());
    for (place, byte) in (0..sound.len() - 4).flat_map(|at| (0..=255).map(move |it| (at, it))) {
        let mut bytes = sound[..sound.len() - 4].to_vec();
        bytes[place] = byte;
        if let Ok(object) = decode::<Rewritten>(&with_checksum(&bytes)) {
            assert_eq!(decode::<Rewritten>(&encode(&object)).unwrap().size, object.size);
        }
    }
}
