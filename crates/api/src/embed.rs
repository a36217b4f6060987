//! `embed` in a schema, and `["Embed", ...]` in a query.

use freshet_model::request::limits::{MAX_DIMENSIONS, MAX_EMBEDDED_VECTORS};
use freshet_model::request::{EMBED, EmbedDeclaration, VectorSource};
use freshet_model::{Error, Precision, Schema, Vector, embeddings_of};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::json::{self, Elements, Object, as_text, count, inside_array, parse_part};

/// The option in which a node passes on the vector that it has had made.
pub const MADE_VECTOR: &str = "$vector";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmbedBody {
    model: String,
    attribute: Option<String>,
    dims: Option<u64>,
    dtype: Option<Dtype>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Dtype {
    F16,
    F32,
}

/// Reads the `embed` of the schema's entry `field`.
pub fn parse_declarations(field: &str, raw: &RawValue) -> Result<Vec<EmbedDeclaration>, Error> {
    let field = &format!("{field}.embed");
    let one = |raw: &RawValue| {
        if let Some(model) = as_text(raw) {
            return Ok(EmbedDeclaration { model: model.into(), ..Default::default() });
        }
        let Object(EmbedBody { model, attribute, dims, dtype }) = parse_part(field, raw)?;
        let dimensions = dims.map(|it| count("embed.dims", it, MAX_DIMENSIONS)).transpose()?;
        let precision = dtype.map(|it| match it {
            Dtype::F16 => Precision::F16,
            Dtype::F32 => Precision::F32,
        });
        Ok(EmbedDeclaration {
            model,
            attribute,
            dimensions: dimensions.map(|it| it as u32),
            precision,
        })
    };
    match raw.get() {
        "null" | "false" => Ok(Vec::new()),
        _ if inside_array(raw).is_some() => {
            let Elements::<&RawValue, MAX_EMBEDDED_VECTORS>(all) = parse_part(field, raw)?;
            all.into_iter().map(one).collect()
        }
        _ => Ok(vec![one(raw)?]),
    }
}

/// The `embed` that a schema shows for the attribute `text`, in a form that declares it again.
pub fn describe(schema: &Schema, text: &str) -> Option<Value> {
    let vectors = embeddings_of(&schema.vectors, text).into_iter();
    let mut all = Vec::from_iter(vectors.map(|it| {
        let dtype = if it.precision == Precision::F32 { "f32" } else { "f16" };
        json!({"model": it.model(), "attribute": it.name, "dims": it.dimensions, "dtype": dtype})
    }));
    if all.len() > 1 { Some(all.into()) } else { all.pop() }
}

/// `["Embed", text, options]`
pub struct Embed<'a> {
    pub text: String,
    pub options: Options<'a>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options<'a> {
    pub model: Option<String>,
    #[serde(borrow, rename = "$vector")]
    made: Option<&'a RawValue>,
}

/// Whether `raw`, which stands in the place of a vector, is an [`Embed`].
pub fn is_embed(raw: &RawValue) -> bool {
    let first = inside_array(raw).and_then(|it| it.trim_ascii_start().strip_prefix('"'));
    first.and_then(|it| it.strip_prefix(EMBED)).is_some_and(|rest| rest.starts_with('"'))
}

impl<'a> Embed<'a> {
    pub fn parse(raw: &'a RawValue) -> Result<Self, Error> {
        let Elements::<&RawValue, 3>(parts) = parse_part(EMBED, raw)?;
        let Some(text) = parts.get(1).and_then(|it| as_text(it)) else {
            let forms = r#"expected ["Embed", text] or ["Embed", text, {"model": name}]"#;
            return Err(Error::WrongShape(format!("rank_by: {forms}")));
        };
        let options = parts.get(2).map(|raw| parse_part(EMBED, raw)).transpose()?;
        Ok(Self { text: text.into(), options: options.map(|Object(it)| it).unwrap_or_default() })
    }
}

/// Reads what a query ranks the attribute `name` by. While that is only a text, the vector is empty.
pub fn parse_query_vector(name: &str, raw: &RawValue) -> Result<(Vector, VectorSource), Error> {
    if !is_embed(raw) {
        return Ok((json::query_vector(name, raw)?, VectorSource::Client));
    }
    Ok(match Embed::parse(raw)?.options {
        Options { model: Some(model), made: Some(made) } => {
            (json::query_vector(name, made)?, VectorSource::Model(model.into()))
        }
        _ => (Vector([].into()), VectorSource::Awaited),
    })
}
