//! How values become bytes, so that builds of different ages can read one another's.
//!
//! During an upgrade, and after a rollback, an old build meets what a new one wrote. It must use
//! what it can, and must never mistake the rest for damage. So a value is written as MessagePack,
//! with the names of its fields and variants, after a header that lists the [`Feature`]s that a
//! reader must know. What a reader does then depends on what it does not know:
//!
//! | It meets an unknown | And it |
//! |---|---|
//! | field | skips it. If it may write the value back, it keeps the field in an [`Unknown`], or else refuses ([`lossless`]) |
//! | variant | refuses, unless that is in a list of [`Kinds`], where it skips it |
//! | required feature | refuses |
//!
//! A refusal is [`Unsupported`], not [`Damaged`]. Names cost too much in long lists, so those are
//! [`packed`]. Reading any bytes gives a value or an error, in time and memory linear in their length.

mod kinds;
pub mod packed;
#[cfg(test)]
mod tests;
mod unknown;

use rmp_serde::decode::{Error as BodyError, ReadRefReader};
use serde::{Deserialize, Serialize};

pub use self::kinds::Kinds;
pub use self::unknown::{Unknown, lossless};
use crate::{Damaged, DecodeError, Feature, Unsupported};

/// No type nests nearly this deep. The bound keeps hostile bytes from overflowing the stack.
const MAX_DEPTH: usize = 32;

/// What a reader needs before it can start on the value. Usually it is empty, and takes one byte.
#[derive(Default, Serialize, Deserialize)]
struct Header {
    /// The names of the features without which the value would be misread.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    requires: Vec<String>,
    /// Names the key that encrypts the value. This build writes none, and refuses any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key_id: Option<String>,
}

impl Header {
    fn check(&self, known: &[Feature]) -> Result<(), Unsupported> {
        let is_known = |name: &str| known.iter().any(|feature| feature.name == name);
        if let Some(name) = self.requires.iter().find(|name| !is_known(name)) {
            return Err(Unsupported::newer(format!("it needs the feature `{name}`")));
        }
        match self.key_id {
            Some(_) => Err(Unsupported::newer("it is encrypted")),
            None => Ok(()),
        }
    }
}

/// Appends `value` to `out`, for readers that know all the `required` features.
pub fn write<T: Serialize + ?Sized>(value: &T, required: &[Feature], out: &mut Vec<u8>) {
    let requires = required.iter().map(|feature| feature.name.into()).collect();
    write_bare(&Header { requires, key_id: None }, out);
    write_bare(value, out);
}

/// The value at the start of `bytes`, unless it requires a feature that is not `known`.
pub fn read<'a, T: Deserialize<'a>>(bytes: &'a [u8], known: &[Feature]) -> Result<T, DecodeError> {
    let mut deserializer = deserializer(bytes);
    Header::deserialize(&mut deserializer).map_err(classify)?.check(known)?;
    T::deserialize(&mut deserializer).map_err(classify)
}

fn write_bare<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    rmp_serde::encode::write_named(out, value).expect("writing to memory succeeds");
}

fn read_bare<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    T::deserialize(&mut deserializer(bytes)).map_err(classify)
}

fn deserializer(bytes: &[u8]) -> rmp_serde::Deserializer<ReadRefReader<'_, [u8]>> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_DEPTH);
    deserializer
}

/// Serde reports an unknown name only through the text of its error. The tests hold it to that text.
fn classify(error: BodyError) -> DecodeError {
    match error {
        BodyError::Syntax(text)
            if text.starts_with("unknown variant") || text.starts_with("unknown field") =>
        {
            let without_alternatives = text.split(", expected").next().unwrap_or_default();
            Unsupported::newer(format!("it has the {without_alternatives}")).into()
        }
        error => Damaged::new(error).into(),
    }
}
