//! The `schema` of a write, and a schema as replies show it.

use freshet_model::request::limits::{
    MAX_ATTRIBUTES, MAX_FULL_TEXT_SEARCH_BYTES, MAX_PATHS, MAX_VECTORS,
};
use freshet_model::request::{Declaration, DeclaredType, VECTOR, excerpt};
use freshet_model::{
    Error, Metric, Packing, RecallTarget, ScalarType, Schema, TimePrecision, ValueType, refuse,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use crate::embed;
use crate::json::{Members, Object, as_text, even_if_null, is_object, parse_part};

/// The type shown for an id or a vector that the first upsert will decide. Declaring it says nothing.
pub const UNKNOWN_TYPE: &str = "unknown";

/// The metric of sparse vectors.
pub const DOT_PRODUCT: &str = "dot_product";

/// Room for the id and the vectors too.
pub type SchemaBody<'a> = Members<&'a RawValue, { MAX_ATTRIBUTES + MAX_VECTORS + 1 }>;

/// A metric as the API spells it. [`Metric`] keeps its own names, which stored objects may hold.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DistanceMetric {
    CosineDistance,
    EuclideanSquared,
}

impl From<DistanceMetric> for Metric {
    fn from(metric: DistanceMetric) -> Self {
        match metric {
            DistanceMetric::CosineDistance => Self::Cosine,
            DistanceMetric::EuclideanSquared => Self::EuclideanSquared,
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct AttributeSchema<'a> {
    #[serde(rename = "type")]
    type_name: Option<String>,
    filterable: Option<bool>,
    ann: Option<&'a RawValue>,
    nullable: Option<bool>,
    model: Option<String>,
    full_text_search: Option<&'a RawValue>,
    // These three let an attribute take such filters, which is no gain that could be measured. They
    // are off because no index answers a pattern in general, so it may read every row that the rest
    // of the filter leaves. Turn one on for an attribute that needs that filter. See
    // journal/query-language.md.
    regex: Option<bool>,
    glob: Option<bool>,
    fuzzy: Option<bool>,
    #[serde(default, deserialize_with = "even_if_null")]
    embed: Option<&'a RawValue>,
    sparse_knn: Option<&'a RawValue>,
    paths: Option<Paths>,
    precision: Option<TimePrecision>,
    drop: Option<bool>,
    settled: Option<bool>,
}

/// There is room to drop all of an attribute's paths, and declare as many others.
type Paths = Members<Option<String>, { 2 * MAX_PATHS }>;

/// The form that metadata shows, so that a schema can be read from one namespace and given to
/// another.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Ann<'a> {
    distance_metric: Option<DistanceMetric>,
    #[serde(borrow)]
    recall_target: Option<&'a RawValue>,
    late_interaction: Option<bool>,
}

pub fn parse_recall_target(raw: Option<&RawValue>) -> Result<Option<RecallTarget>, Error> {
    raw.map(|raw| RecallTarget::parse(raw.get().parse().ok())).transpose()
}

pub fn declarations(Members(entries): SchemaBody<'_>) -> Result<Vec<Declaration>, Error> {
    entries.into_iter().map(|(name, raw)| declaration(name, raw)).collect()
}

/// Reads one entry of a schema.
pub fn declaration(name: String, raw: &RawValue) -> Result<Declaration, Error> {
    let field = format!("schema.{}", excerpt(&name));
    let entry = match as_text(raw) {
        Some(text) => AttributeSchema { type_name: Some(text.into()), ..Default::default() },
        None => parse_part::<Object<AttributeSchema>>(&field, raw)?.0,
    };
    if let Some(drop) = entry.drop {
        if !drop || entry.has_options_beside_drop() {
            refuse!("{field}: `drop` must be true, with no other option beside it");
        }
        return Ok(Declaration { name, drop, ..Declaration::default() });
    }
    let type_name =
        entry.type_name.filter(|text| text != UNKNOWN_TYPE || !["id", VECTOR].contains(&&*name));
    let declared_type = type_name.map(|text| DeclaredType::parse(&name, &text)).transpose()?;
    let mut late_interaction = false;
    let (ann, metric, recall_target) = match entry.ann {
        Some(raw) if is_object(raw) => {
            let ann: Ann = parse_part(&field, raw)?;
            late_interaction = ann.late_interaction == Some(true);
            let metric = ann.distance_metric.map(Metric::from);
            (Some(true), metric, parse_recall_target(ann.recall_target)?)
        }
        Some(raw) => (Some(parse_part(&field, raw)?), None, None),
        None => (None, None, None),
    };
    let full_text_search =
        entry.full_text_search.map(|raw| full_text_setting(&field, raw)).transpose()?;
    let paths = entry.paths.into_iter().flat_map(|Members(paths)| paths);
    let paths = paths.map(|(keys, it)| Ok((keys, it.map(|it| path_type(&name, &it)).transpose()?)));
    let paths = paths.collect::<Result<_, Error>>()?;
    let AttributeSchema { filterable, nullable, glob, regex, fuzzy, .. } = entry;
    Ok(Declaration {
        name,
        declared_type,
        filterable,
        ann,
        late_interaction,
        sparse_knn: entry.sparse_knn.map(|raw| sparse_knn(&field, raw)).transpose()?,
        nullable,
        metric,
        recall_target,
        model: entry.model,
        full_text_search,
        glob,
        regex,
        fuzzy,
        embed: entry.embed.map(|raw| embed::parse_declarations(&field, raw)).transpose()?,
        paths,
        precision: entry.precision,
        drop: false,
        settles: entry.settled == Some(true),
    })
}

fn path_type(name: &str, text: &str) -> Result<ValueType, Error> {
    match DeclaredType::parse(name, text)? {
        DeclaredType::Value(value_type) => Ok(value_type),
        other => refuse!("a path of `{}` cannot have the type {other}", excerpt(name)),
    }
}

impl AttributeSchema<'_> {
    fn has_options_beside_drop(&self) -> bool {
        let Self { type_name, filterable, nullable, regex, glob, fuzzy, .. } = self;
        let Self { ann, full_text_search, embed, sparse_knn, .. } = self;
        type_name.is_some()
            || self.paths.is_some()
            || self.precision.is_some()
            || self.model.is_some()
            || [filterable, nullable, regex, glob, fuzzy, &self.settled]
                .iter()
                .any(|it| it.is_some())
            || [ann, full_text_search, sparse_knn].iter().any(|it| it.is_some())
            || embed.is_some_and(|it| it.get() != "null")
    }
}

/// Whether the option turns the index on. Its only metric must be named.
fn sparse_knn(field: &str, raw: &RawValue) -> Result<bool, Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct SparseKnn {
        distance_metric: String,
    }
    if raw.get() == "false" {
        return Ok(false);
    }
    let Object(SparseKnn { distance_metric }) = parse_part(&format!("{field}.sparse_knn"), raw)?;
    if distance_metric != DOT_PRODUCT {
        refuse!("{field}: the `distance_metric` of `sparse_knn` must be {DOT_PRODUCT}");
    }
    Ok(true)
}

/// The setting as JSON text. Its options are checked when it meets the attribute.
fn full_text_setting(field: &str, raw: &RawValue) -> Result<Option<String>, Error> {
    if raw.get().len() > MAX_FULL_TEXT_SEARCH_BYTES {
        refuse!("{field}: `full_text_search` may be at most {MAX_FULL_TEXT_SEARCH_BYTES} bytes");
    }
    match parse_part(field, raw)? {
        Value::Bool(false) => Ok(None),
        setting @ (Value::Bool(true) | Value::Object(_)) => Ok(Some(setting.to_string())),
        _ => Err(Error::WrongShape(format!(
            "{field}: `full_text_search` must be a boolean or an object"
        ))),
    }
}

/// The schema as its own endpoint shows it.
pub fn describe(schema: &Schema) -> Map<String, Value> {
    let entry = |type_name: String, filterable: Option<bool>, setting: Option<Value>| json!({"type": type_name, "filterable": filterable, "full_text_search": setting});
    let mut entries = Map::new();
    let id_type = if schema.untyped_id { UNKNOWN_TYPE } else { schema.id.name() };
    entries.insert("id".into(), entry(id_type.into(), None, None));
    for (_, vector) in schema.live_vectors() {
        let mut described = entry(DeclaredType::from(vector).to_string(), None, None);
        described["ann"] = match vector.recall_target {
            Some(target) => json!({"recall_target": target.share()}),
            None => true.into(),
        };
        if vector.presence.is_some() {
            described["nullable"] = true.into();
        }
        // Otherwise its text's `embed` says so.
        if let Some(model) = vector.made_by().filter(|_| vector.model().is_none()) {
            described["model"] = model.into();
        }
        entries.insert(vector.name.clone(), described);
    }
    for (_, attribute) in schema.live_attributes().filter(|(_, it)| it.as_path().is_none()) {
        let setting = attribute.text_options().map(|options| json!(options));
        let type_name = DeclaredType::from(attribute).to_string();
        let mut described =
            entry(type_name, Some(attribute.filterable && attribute.packing.is_none()), setting);
        match attribute.packing {
            Some(Packing::Sparse) if attribute.filterable => {
                described["sparse_knn"] = json!({"distance_metric": DOT_PRODUCT});
            }
            Some(Packing::Multi(_)) => {
                described["ann"] = json!({"late_interaction": true});
                if let Some(metric) = schema.metric() {
                    described["ann"]["distance_metric"] = metric.name().into();
                }
            }
            _ => {}
        }
        let patterns =
            [("glob", attribute.glob), ("regex", attribute.regex), ("fuzzy", attribute.fuzzy)];
        for (option, _) in patterns.into_iter().filter(|(_, is_on)| *is_on) {
            described[option] = true.into();
        }
        if let Some(embed) = embed::describe(schema, &attribute.name) {
            described["embed"] = embed;
        }
        if attribute.element == ScalarType::Json {
            for (_, keys, path) in schema.paths_of(&attribute.name) {
                described["paths"][keys] = path.value_type().to_string().into();
            }
        }
        entries.insert(attribute.name.clone(), described);
    }
    entries
}

/// The schema as metadata shows it.
pub fn summarise(schema: &Schema) -> Map<String, Value> {
    let mut entries = describe(schema);
    for entry in entries.values_mut().filter_map(Value::as_object_mut) {
        entry.retain(|_, value| !value.is_null());
    }
    let Some(metric) = schema.metric() else { return entries };
    let ann = || json!({"distance_metric": metric.name()});
    if schema.vectors.is_empty() && schema.unsettled {
        entries.insert(VECTOR.into(), json!({"type": UNKNOWN_TYPE, "ann": ann()}));
    }
    for (_, vector) in schema.live_vectors() {
        let mut ann = ann();
        if let Some(target) = vector.recall_target {
            ann["recall_target"] = target.share().into();
        }
        entries[&vector.name]["ann"] = ann;
    }
    entries
}
