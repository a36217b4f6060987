//! Values of the type `json`, and their text as it is stored.

use std::fmt;
use std::sync::Arc;

use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::limits::{MAX_JSON_BYTES, MAX_JSON_DEPTH, MAX_MATRIX_TEXT_BYTES};
use super::{Literal, excerpt};
use crate::{Error, ScalarType, refuse};

impl Literal {
    /// Reads the well-formed `text` of an object or a nested array, for the attribute `name`. It refuses what
    /// a client's parser might, since one such value would then make whole replies unreadable.
    pub fn json(name: &str, text: &str) -> Result<Self, Error> {
        let name = excerpt(name);
        // One that turns out to be no multi-vector is held to the lesser limit when it gets its type.
        let is_matrix = text.len() > MAX_JSON_BYTES && !text.contains(['{', '"']);
        let (what, most) = match is_matrix {
            true => ("multi-vector", MAX_MATRIX_TEXT_BYTES),
            false => ("`json` value", MAX_JSON_BYTES),
        };
        let Some(text) = without_white_space(text, most) else {
            refuse!("`{name}`: a {what} may be at most {most} bytes long");
        };
        match Readable(MAX_JSON_DEPTH).deserialize(&mut serde_json::Deserializer::from_str(&text)) {
            Ok(()) => Ok(Self::Json(text.into())),
            Err(problem) => refuse!("`{name}` is not a `json` value that can be kept: {problem}"),
        }
    }

    /// This as a value of the type `json`, which anything can be but an edit.
    pub(super) fn to_json(&self) -> Option<Arc<str>> {
        let finite = |it: &Self| it.to_scalar(ScalarType::Json).map(drop);
        let text = match self {
            Self::Json(text) => return (text.len() <= MAX_JSON_BYTES).then(|| text.clone()),
            Self::Vector(_) | Self::Edit(_) => return None,
            Self::Float(number) if !number.is_finite() => return None,
            Self::Huge(digits) if !digits.parse().is_ok_and(f64::is_finite) => return None,
            Self::Huge(digits) | Self::Decimal(digits) => digits.to_string(),
            Self::Negative(0) => "-0".into(),
            Self::String(text) => serde_json::to_string(&**text).ok()?,
            Self::Numbers(text) => {
                text.split(',').try_for_each(|it| finite(&Self::number(it.trim())))?;
                format!("[{}]", without_white_space(text, MAX_JSON_BYTES)?)
            }
            Self::List(elements) => {
                let texts: Option<Vec<_>> = elements.iter().map(Self::to_json).collect();
                format!("[{}]", texts?.join(","))
            }
            Self::Null | Self::Bool(_) | Self::Unsigned(_) | Self::Negative(_) | Self::Float(_) => {
                self.to_string()
            }
        };
        (text.len() <= MAX_JSON_BYTES).then(|| text.into())
    }
}

/// JSON without the white space between its tokens, so that an exported row stays on one line.
/// `None` if it has more than `most` bytes even so.
fn without_white_space(text: &str, most: usize) -> Option<String> {
    let mut kept = String::with_capacity(text.len().min(most));
    let (mut start, mut is_quoted, mut is_escaped) = (0, false, false);
    let mut keep = |piece: &str| (kept.len() + piece.len() <= most).then(|| kept.push_str(piece));
    for (place, byte) in text.bytes().enumerate() {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_quoted = !is_quoted,
            ..=b' ' if !is_quoted => keep(&text[std::mem::replace(&mut start, place + 1)..place])?,
            _ => {}
        }
    }
    keep(&text[start..])?;
    Some(kept)
}

/// Reads every string and number, in a value that may be nested this deep, and keeps nothing.
#[derive(Clone, Copy)]
struct Readable(usize);

impl Readable {
    fn inner<E: de::Error>(self) -> Result<Self, E> {
        let too_deep = || E::custom(format_args!("it is nested more than {MAX_JSON_DEPTH} deep"));
        self.0.checked_sub(1).map(Self).ok_or_else(too_deep)
    }
}

impl<'de> DeserializeSeed<'de> for Readable {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Readable {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        Ok(())
    }

    fn visit_i64<E>(self, _: i64) -> Result<(), E> {
        Ok(())
    }

    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        Ok(())
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        Ok(())
    }

    fn visit_str<E>(self, _: &str) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let inner = self.inner()?;
        while elements.next_element_seed(inner)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let inner = self.inner()?;
        while members.next_entry_seed(Key, inner)?.is_some() {}
        Ok(())
    }
}

/// An object's key. The library's own tree would take the object that has this one for something else.
struct Key;

impl<'de> DeserializeSeed<'de> for Key {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for Key {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a key")
    }

    fn visit_str<E: de::Error>(self, key: &str) -> Result<(), E> {
        match key.starts_with("$serde_json::") {
            true => Err(E::custom("no key may start with `$serde_json::`")),
            false => Ok(()),
        }
    }
}
