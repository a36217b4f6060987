//! [Sparse vectors and multi-vectors](crate::Packing) as clients write them: in a schema, a row and a query.

use std::fmt;
use std::sync::Arc;

use freshet_governor::{hold, spend};
use half::f16;
use serde::de::{self, Deserializer, MapAccess, Visitor};

use super::limits::{MAX_BYTES_VALUE, MAX_SPARSE_ENTRIES, MAX_SPARSE_KEY_BYTES};
use super::new_attribute::add_attribute;
use super::vector::check_dimensions;
use super::{Declaration, DeclaredType, Literal, excerpt, vector_from_numbers};
use crate::packing::{END_OF_KEY, sparse_entry};
use crate::{
    Attribute, Error, Metric, MultiQuery, MultiVectors, Packing, Scalar, Schema, SparseQuery,
    Value, Vector, VectorAttribute, refuse,
};

/// What an entry takes beside its key: its place in the array, and its string's allocation.
const ENTRY_BYTES: u64 = size_of::<Scalar>() as u64 + 40;
const PARSED_BYTE_NANOS: u64 = 10;

/// A sparse vector's keys in order, each with its weight.
#[derive(Clone, Debug)]
pub struct Weights(Vec<(String, f64)>);

impl Weights {
    /// Reads the JSON `text`, for the attribute `name`.
    pub fn parse(name: &str, text: &str) -> Result<Self, Error> {
        spend(text.len() as u64 * PARSED_BYTE_NANOS);
        let name = excerpt(name);
        // The library's error would quote all of a string.
        if !text.starts_with('{') {
            refuse!("a sparse vector for `{name}` must be an object of numbers");
        }
        let Ok(mut entries) = serde_json::Deserializer::from_str(text).deserialize_map(Entries)
        else {
            refuse!(
                "a sparse vector for `{name}` must be an object of at most {MAX_SPARSE_ENTRIES} numbers"
            );
        };
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            refuse!("a sparse vector for `{name}` has the key `{}` twice", excerpt(&pair[0].0));
        }
        for (key, weight) in &entries {
            if key.len() > MAX_SPARSE_KEY_BYTES || key.contains(END_OF_KEY) {
                refuse!(
                    "a key for `{name}` may have at most {MAX_SPARSE_KEY_BYTES} bytes, and no U+0000"
                );
            }
            if !(0.0..=f16::MAX.to_f64()).contains(weight) {
                refuse!("the weight of `{key}` for `{name}` must be from 0 to {}", f16::MAX);
            }
        }
        Ok(Self(entries))
    }

    pub(super) fn bind(&self, schema: &Schema, name: &str) -> Result<SparseQuery, Error> {
        let problem = match schema.attribute(name) {
            Some((attribute, it)) if it.packing == Some(Packing::Sparse) && it.filterable => {
                let weighty = self.0.iter().filter(|(_, weight)| *weight > 0.0);
                let terms = weighty.map(|(key, weight)| (format!("{key}{END_OF_KEY}"), *weight));
                return Ok(SparseQuery { attribute, terms: terms.collect() });
            }
            Some((_, it)) if it.packing == Some(Packing::Sparse) => {
                "`sparse_knn` is not enabled for it"
            }
            _ => "the schema has no such attribute of the type {}f16",
        };
        refuse!("cannot search `{}` by `SparseKNN`: {problem}", excerpt(name))
    }
}

struct Entries;

impl<'de> Visitor<'de> for Entries {
    type Value = Vec<(String, f64)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut entries = Vec::new();
        while let Some(entry) = members.next_entry()? {
            if entries.len() == MAX_SPARSE_ENTRIES {
                return Err(de::Error::custom("too many entries"));
            }
            entries.push(entry);
        }
        Ok(entries)
    }
}

/// `literal` as a value of the attribute `name`. `None` if it is of another shape altogether.
pub(super) fn to_packed(
    literal: &Literal,
    name: &str,
    packing: Packing,
) -> Result<Option<Value>, Error> {
    let Literal::Json(text) = literal else { return Ok(None) };
    let Packing::Multi(stored) = packing else {
        let entry = |(key, weight): &(String, f64)| {
            hold(ENTRY_BYTES + key.len() as u64);
            sparse_entry(key, f16::from_f64(*weight))
        };
        return Ok(Some(Value::Array(Weights::parse(name, text)?.0.iter().map(entry).collect())));
    };
    // The text has no white space, and whatever is not a number between these is refused.
    let Some(inside) = text.strip_prefix("[[").and_then(|it| it.strip_suffix("]]")) else {
        return Ok(None);
    };
    let (each, mut bytes) = (stored.each(name), Vec::new());
    for numbers in inside.split("],[") {
        spend(numbers.len() as u64 * PARSED_BYTE_NANOS);
        let vector = vector_from_numbers(name, numbers)?;
        each.check(&vector)?;
        stored.pack(&vector, &mut bytes);
        if bytes.len() > MAX_BYTES_VALUE {
            refuse!("the vectors of one row's `{name}` may take at most {MAX_BYTES_VALUE} bytes");
        }
    }
    hold(bytes.len() as u64);
    Ok(Some(Value::Scalar(Scalar::Bytes(bytes.into()))))
}

impl MultiVectors {
    /// What checks each vector.
    fn each(self, name: &str) -> VectorAttribute {
        VectorAttribute::new(name, self.dimensions, self.precision, self.metric)
    }
}

pub(super) fn bind_multi(
    schema: &Schema,
    name: &str,
    vectors: &Arc<[Vector]>,
) -> Result<MultiQuery, Error> {
    let Some((attribute, &Attribute { packing: Some(Packing::Multi(stored)), .. })) =
        schema.attribute(name)
    else {
        refuse!(
            "cannot rank `{}` by several vectors: the schema has no such multi-vector",
            excerpt(name)
        );
    };
    let each = stored.each(name);
    vectors.iter().try_for_each(|vector| each.check(vector))?;
    Ok(MultiQuery { attribute, stored, vectors: vectors.clone() })
}

fn check_options(it: &Declaration, packing: Packing) -> Result<(), Error> {
    let (name, is_sparse) = (&it.name, packing == Packing::Sparse);
    let is_plain = !it.searches_text() && it.paths.is_empty() && it.filterable != Some(true);
    let fits = if is_sparse { it.ann != Some(true) } else { it.sparse_knn != Some(true) };
    if !is_plain || !fits || it.embed.as_ref().is_some_and(|it| !it.is_empty()) {
        refuse!("`{name}` takes no option but `{}`", if is_sparse { "sparse_knn" } else { "ann" });
    }
    Ok(())
}

/// Applies `declaration` if it is of a packed attribute, old or new, and says whether it is.
pub(super) fn declare_packed(
    schema: &mut Arc<Schema>,
    declaration: &Declaration,
) -> Result<bool, Error> {
    let name = declaration.name.as_str();
    let known = schema.attribute(name).and_then(|(id, it)| Some((usize::from(id.0), it.packing?)));
    let is_new = schema.attribute(name).is_none() && schema.vector_named(name).is_none();
    let new = match declaration.declared_type {
        Some(DeclaredType::Sparse) if is_new => Some(Packing::Sparse),
        Some(DeclaredType::Multi(dimensions, precision)) if is_new => {
            check_dimensions(name, dimensions as usize)?;
            let metric = schema.metric_for_new(declaration.metric).unwrap_or(Metric::DEFAULT);
            Some(Packing::Multi(MultiVectors { dimensions, precision, metric }))
        }
        _ => None,
    };
    let (index, packing) = match (known, new) {
        (Some(known), _) => known,
        (None, Some(packing)) => {
            let index = add_attribute(schema, name, packing.value_type())?;
            let attribute = &mut Arc::make_mut(schema).attributes[index];
            (attribute.packing, attribute.filterable) = (Some(packing), false);
            (index, packing)
        }
        _ if declaration.sparse_knn == Some(true) || declaration.late_interaction => refuse!(
            "`{name}`: `sparse_knn` needs the type {{}}f16, and `late_interaction` one such as [][128]f16"
        ),
        _ => return Ok(false),
    };
    let current = DeclaredType::from(&schema.attributes[index]);
    if let Some(declared) = declaration.declared_type.filter(|it| *it != current) {
        refuse!("cannot change the type of `{name}` from {current} to {declared}");
    }
    check_options(declaration, packing)?;
    schema.check_metric(declaration.metric)?;
    if let Some(is_on) =
        declaration.sparse_knn.filter(|it| *it != schema.attributes[index].filterable)
    {
        Arc::make_mut(schema).attributes[index].filterable = is_on;
    }
    Ok(true)
}
