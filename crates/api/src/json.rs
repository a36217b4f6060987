//! The few things that the parsers need beyond what serde derives.
//!
//! Values whose type only a schema can give are taken as [`RawValue`]s. Skipping over one takes no
//! stack however deep it is, and leaves its digits as the client wrote them.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use freshet_governor::{Scratch, hold, release, spend};
use freshet_model::request::limits::{
    MAX_ARRAY_ELEMENTS, MAX_STRING_TEXT_BYTES, RESIDENT_PER_QUERY_BYTE,
};
use freshet_model::request::{
    Literal, excerpt, unsupported, vector_from_base64, vector_from_numbers,
};
use freshet_model::{Error, Vector, refuse};
use serde::de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// serde's errors carry only text, so one that stands for [`Error::Invalid`] starts with this.
const BROKEN_RULE: &str = "broken rule: ";
/// serde quotes what it did not expect, which may be most of the body.
const MAX_MESSAGE_BYTES: usize = 1024;
/// An error about a string of up to this length takes a few megabytes at most, and only while a thread makes it.
const UNCHARGED_STRING_BYTES: usize = 256 << 10;
const PARSED_BYTE_NANOS: u64 = 2;

/// An element's place in two lists, and the allocation for its text.
const PARSED_ELEMENT_BYTES: u64 = 64;

/// Parses a request's body, which must be an object.
pub fn parse_body<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Error> {
    let text = str::from_utf8(body).map_err(not_json)?;
    if strings_over(MAX_STRING_TEXT_BYTES, text).next().is_some() {
        refuse!("a string may be at most {MAX_STRING_TEXT_BYTES} bytes long");
    }
    match parse_text::<Object<T>>(text) {
        Ok(Object(parsed)) => Ok(parsed),
        // The first fault may be one of shape, in a body that further on is not JSON at all.
        Err(error) => {
            Err(serde_json::from_str::<IgnoredAny>(text).map_or_else(not_json, |_| error))
        }
    }
}

/// Parses a part of the body that was put aside. `field` names it in errors.
pub fn parse_part<'a, T: Deserialize<'a>>(field: &str, raw: &'a RawValue) -> Result<T, Error> {
    // Each level of a nested expression reads all that lies below it again.
    spend(raw.get().len() as u64 * PARSED_BYTE_NANOS);
    parse_text(raw.get()).map_err(|error| match error {
        Error::WrongShape(message) => Error::WrongShape(format!("{}: {message}", excerpt(field))),
        other => Error::Invalid(format!("{}: {other}", excerpt(field))),
    })
}

fn parse_text<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, Error> {
    let _error = Scratch::of(error_bytes(text));
    let message = match serde_json::from_str(text) {
        Ok(parsed) => return Ok(parsed),
        Err(error) if error.is_data() => shorten(error),
        Err(error) => return Err(not_json(error)),
    };
    // Tracking the path allocates for every key, so only a request that has failed pays for it.
    let mut again = serde_json::Deserializer::from_str(text);
    let path = match serde_path_to_error::deserialize::<_, T>(&mut again) {
        Err(error) if error.path().iter().len() > 0 => shorten(error.path()) + ": ",
        _ => String::new(),
    };
    Err(match message.strip_prefix(BROKEN_RULE) {
        Some(rule) => Error::Invalid(path + rule),
        None => Error::WrongShape(path + &message),
    })
}

/// The start of `message`, without a copy of all of it.
fn shorten(message: impl fmt::Display) -> String {
    struct Start(String);
    impl fmt::Write for Start {
        fn write_str(&mut self, text: &str) -> fmt::Result {
            let end = text.floor_char_boundary(MAX_MESSAGE_BYTES - self.0.len());
            self.0.push_str(&text[..end]);
            if end == text.len() { Ok(()) } else { Err(fmt::Error) }
        }
    }
    let mut start = Start(String::new());
    let _ = fmt::write(&mut start, format_args!("{message}"));
    start.0
}

/// The strings in `text` that are over `bytes` long, as they are written.
fn strings_over(bytes: usize, text: &str) -> impl Iterator<Item = &str> {
    let text = if text.len() > bytes { text } else { "" };
    let (mut opened, mut escaped) = (None, None);
    let strings = memchr::memchr2_iter(b'"', b'\\', text.as_bytes()).filter_map(move |place| {
        match (text.as_bytes()[place], opened) {
            _ if escaped == Some(place) => {}
            (b'\\', _) => escaped = Some(place + 1),
            (_, None) => opened = Some(place + 1),
            (_, Some(_)) => return opened.take().map(|start| &text[start..place]),
        }
        None
    });
    strings.filter(move |string| string.len() > bytes)
}

/// The most that an error about `text` can take. serde copies a string that it did not expect into its
/// error, with escapes of up to six times the size, and then once more as that buffer grows.
fn error_bytes(text: &str) -> u64 {
    let escaped_bytes = |it: char| match it {
        '\\' => 4,
        ' '..='~' => 1,
        _ => it.escape_debug().len().max(it.len_utf8()) as u64,
    };
    let quoted_bytes = |string: &str| string.chars().map(escaped_bytes).sum::<u64>();
    2 * strings_over(UNCHARGED_STRING_BYTES, text).map(quoted_bytes).max().unwrap_or(0)
}

fn not_json(error: impl fmt::Display) -> Error {
    Error::Invalid(format!("the body is not valid JSON: {error}"))
}

/// Carries `error` out through serde.
pub fn abort<E: de::Error>(error: Error) -> E {
    match error {
        Error::WrongShape(message) => E::custom(message),
        other => E::custom(format_args!("{BROKEN_RULE}{other}")),
    }
}

/// A field that is not built. Leaving it out, or giving `null`, is not using it.
pub type Later = Option<IgnoredAny>;

/// Refuses the first of the fields that is used.
pub fn refuse_later<const N: usize>(fields: [(&str, Later); N]) -> Result<(), Error> {
    match fields.iter().find(|(_, value)| value.is_some()) {
        Some((name, _)) => Err(unsupported(&format!("`{name}`"))),
        None => Ok(()),
    }
}

/// A null removes a setting, while an absent field leaves it as it is.
pub fn even_if_null<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(input).map(Some)
}

/// A string, borrowed from the body unless it has escapes.
#[derive(Deserialize)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// A struct that must be written as an object. Derived code would also take an array.
pub struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(OnlyMap(deserializer)).map(Self)
    }
}

struct OnlyMap<D>(D);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for OnlyMap<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_map(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// An array of at most `LIMIT` elements.
pub struct Elements<T, const LIMIT: usize>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for Elements<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut elements = Vec::new();
        deserializer
            .deserialize_seq(EachElement::new(|element| push(&mut elements, element, LIMIT)))?;
        Ok(Self(elements))
    }
}

/// An object of at most `LIMIT` members, in the client's order, with no name twice.
pub struct Members<T, const LIMIT: usize>(pub Vec<(String, T)>);

impl<'de, T: Deserialize<'de>, const LIMIT: usize> Deserialize<'de> for Members<T, LIMIT> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut members: Vec<(String, T)> = Vec::new();
        deserializer.deserialize_map(EachMember::new(|name: &str, value| {
            if members.iter().any(|(earlier, _)| earlier == name) {
                refuse!("`{}` is given twice", excerpt(name));
            }
            push(&mut members, (name.into(), value), LIMIT)
        }))?;
        Ok(Self(members))
    }
}

fn push<T>(entries: &mut Vec<T>, entry: T, limit: usize) -> Result<(), Error> {
    if entries.len() == limit {
        refuse!("at most {limit} entries are allowed");
    }
    entries.push(entry);
    Ok(())
}

/// Visits an array, handing on each element as it is read.
pub struct EachElement<T, F>(F, PhantomData<T>);

impl<T, F: FnMut(T) -> Result<(), Error>> EachElement<T, F> {
    pub fn new(each: F) -> Self {
        Self(each, PhantomData)
    }
}

impl<'de, T: Deserialize<'de>, F: FnMut(T) -> Result<(), Error>> Visitor<'de>
    for EachElement<T, F>
{
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while let Some(element) = elements.next_element()? {
            self.0(element).map_err(abort)?;
        }
        Ok(())
    }
}

/// Visits an object, handing on each member as it is read.
pub struct EachMember<T, F>(F, PhantomData<T>);

impl<T, F: FnMut(&str, T) -> Result<(), Error>> EachMember<T, F> {
    pub fn new(each: F) -> Self {
        Self(each, PhantomData)
    }
}

impl<'de, T, F> Visitor<'de> for EachMember<T, F>
where
    T: Deserialize<'de>,
    F: FnMut(&str, T) -> Result<(), Error>,
{
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut members: A) -> Result<(), A::Error> {
        while let Some((Text(name), value)) = members.next_entry()? {
            self.0(&name, value).map_err(abort)?;
        }
        Ok(())
    }
}

/// The text of `raw`, if it is a string.
pub fn as_text(raw: &RawValue) -> Option<Cow<'_, str>> {
    let quoted = raw.get().strip_prefix('"')?.strip_suffix('"')?;
    if quoted.contains('\\') { serde_json::from_str(raw.get()).ok() } else { Some(quoted.into()) }
}

/// What is between the brackets of `raw`, if it is an array.
pub fn inside_array(raw: &RawValue) -> Option<&str> {
    raw.get().strip_prefix('[')?.strip_suffix(']')
}

/// The name of the first of the `fields` that is given.
pub fn first_given<const N: usize>(fields: [(&'static str, bool); N]) -> Option<&'static str> {
    fields.into_iter().find_map(|(name, given)| given.then_some(name))
}

/// Whether `raw` is an object.
pub fn is_object(raw: &RawValue) -> bool {
    raw.get().starts_with('{')
}

/// Reads the value of the attribute `name`, or an operand to compare it with.
pub fn literal(name: &str, raw: &RawValue) -> Result<Literal, Error> {
    literal_with(Literal::number, name, raw)
}

/// As [`literal`], in a row. Its type is not known yet, and `json` keeps every digit.
pub fn literal_as_written(name: &str, raw: &RawValue) -> Result<Literal, Error> {
    let number = |text: &str| {
        let number = Literal::number_as_written(text);
        if let Literal::Decimal(text) = &number {
            hold(text.len() as u64);
        }
        number
    };
    literal_with(number, name, raw)
}

fn literal_with(
    number: impl Fn(&str) -> Literal,
    name: &str,
    raw: &RawValue,
) -> Result<Literal, Error> {
    let Some(inside) = inside_array(raw).map(str::trim_ascii) else {
        return scalar(number, name, raw);
    };
    // Well-formed JSON made of only these bytes is numbers with commas between them. The test
    // does not stop early, so that it compiles to vector instructions.
    let numeric = |byte| matches!(byte, 0..=b' ' | b'+'..=b'9' | b'e' | b'E');
    if !inside.is_empty() && inside.bytes().fold(true, |all, byte| all & numeric(byte)) {
        if memchr::memchr_iter(b',', inside.as_bytes()).count() >= MAX_ARRAY_ELEMENTS {
            refuse!("{}: at most {MAX_ARRAY_ELEMENTS} entries are allowed", excerpt(name));
        }
        return Ok(Literal::Numbers(inside.into()));
    }
    // The caller charges for the list, but only once it has been made.
    let commas = memchr::memchr_iter(b',', inside.as_bytes()).count().min(MAX_ARRAY_ELEMENTS);
    let _memory = Scratch::of(commas as u64 * PARSED_ELEMENT_BYTES + inside.len() as u64);
    let Elements::<&RawValue, MAX_ARRAY_ELEMENTS>(elements) = parse_part(name, raw)?;
    if elements.iter().any(|element| element.get().starts_with(['{', '['])) {
        return Literal::json(name, raw.get());
    }
    let elements = elements.into_iter().map(|element| scalar(&number, name, element));
    Ok(Literal::List(elements.collect::<Result<_, _>>()?))
}

fn scalar(number: impl Fn(&str) -> Literal, name: &str, raw: &RawValue) -> Result<Literal, Error> {
    Ok(match raw.get().bytes().next() {
        Some(b'n') => Literal::Null,
        Some(b't') => Literal::Bool(true),
        Some(b'f') => Literal::Bool(false),
        Some(b'"') => match as_text(raw) {
            Some(text) => Literal::String(text.into()),
            None => refuse!("`{}` has a string that is not valid Unicode", excerpt(name)),
        },
        Some(b'{') => return Literal::json(name, raw.get()),
        _ => number(raw.get()),
    })
}

/// Reads a value that must be a vector, for the attribute `name`.
pub fn vector(name: &str, raw: &RawValue) -> Result<Vector, Error> {
    let name = excerpt(name);
    if let Some(numbers) = inside_array(raw) {
        if numbers.trim_ascii_start().starts_with('[') {
            return Err(unsupported(&format!("a multi-vector in `{name}`")));
        }
        return vector_from_numbers(name, numbers);
    }
    match as_text(raw) {
        Some(base64) => vector_from_base64(name, &base64),
        None => refuse!("vector `{name}` must be an array of numbers or a base64 string"),
    }
}

/// As [`vector`], in a query. All of a query's text is charged as if it were a filter, and this gives
/// back what a vector does not need, which is most of the usual query's charge.
pub fn query_vector(name: &str, raw: &RawValue) -> Result<Vector, Error> {
    /// As parsed, as bound, and as prepared for searching.
    const COPIES: u64 = 4;
    let vector = vector(name, raw)?;
    let charged_bytes = raw.get().len() as u64 * RESIDENT_PER_QUERY_BYTE;
    release(charged_bytes.saturating_sub(COPIES * size_of_val(&*vector.0) as u64));
    Ok(vector)
}

/// A number from 1 to `most`.
pub fn count(field: &str, value: u64, most: usize) -> Result<usize, Error> {
    match usize::try_from(value) {
        Ok(value) if (1..=most).contains(&value) => Ok(value),
        _ => refuse!("`{field}` must be from 1 to {most}, not {value}"),
    }
}
