//! `{"like": [...], "unlike": [...]}`, which stands in the place of a query's vector.
//!
//! The node that has the client reads the examples' vectors with an ordinary query, and then sends another with their
//! weighted mean. So a token's filter holds for the examples too, and they may lie in any namespace.

use std::collections::{BTreeMap, BTreeSet};

use freshet_governor::spend;
use freshet_model::request::limits::MAX_EXAMPLES;
use freshet_model::request::{EMBED, excerpt};
use freshet_model::{Error, Metric, NAMESPACE, Name, Precision, Vector, VectorAttribute, refuse};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::embed::{Embed, is_embed};
use crate::json::{self, Elements, Object, as_text, inside_array, is_object, parse_part};

const FIELD: &str = "like";

/// The examples of one role share its weight evenly.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    /// A vector or a text in `like`. However many rows are marked, the question still counts for half.
    Question,
    Liked,
    Unliked,
}

impl Role {
    fn weight(self) -> f64 {
        if self == Self::Unliked { -0.5 } else { 1.0 }
    }
}

#[derive(Clone, Debug)]
pub enum Source {
    Row(RowName),
    Text { text: String, model: Option<String> },
    Given,
}

#[derive(Clone, Debug)]
pub struct RowName {
    namespace: Option<Name>,
    /// A number or a string.
    id: Value,
}

impl RowName {
    fn is_in(&self, namespaces: &[Name]) -> bool {
        self.namespace.as_ref().is_none_or(|it| namespaces.contains(it))
    }
}

/// The reading of some examples' vectors with one query.
#[derive(Clone, Debug)]
pub struct Lookup {
    /// Where they are. It is empty unless the query is across namespaces.
    pub namespaces: Vec<Name>,
    /// The name that the vector has there.
    pub vector: String,
}

impl Lookup {
    /// The body of a query that `namespace` refuses with a list of its vectors.
    pub fn probe(namespace: &Name) -> Vec<u8> {
        let rank_by = json!(["id", "kNN", [EMBED, ""]]);
        json!({"namespaces": [namespace], "rank_by": rank_by, "limit": 1}).to_string().into()
    }
}

#[derive(Clone, Debug)]
pub struct Example {
    role: Role,
    pub source: Source,
    /// Once it is known.
    pub vector: Option<Vector>,
}

/// The examples of one query.
#[derive(Clone, Debug)]
pub struct Like(pub Vec<Example>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "'de: 'a"))]
struct LikeBody<'a> {
    like: Elements<&'a RawValue, MAX_EXAMPLES>,
    unlike: Option<Elements<&'a RawValue, MAX_EXAMPLES>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RowBody<'a> {
    #[serde(borrow)]
    id: &'a RawValue,
    #[serde(rename = "$namespace")]
    namespace: Option<String>,
}

impl Like {
    /// Reads what a query ranks the attribute `name` by.
    pub fn parse(name: &str, raw: &RawValue) -> Result<Self, Error> {
        let LikeBody { like: Elements(like), unlike } = parse_part("rank_by", raw)?;
        let unlike = unlike.map(|it| it.0).unwrap_or_default();
        if like.is_empty() || like.len() + unlike.len() > MAX_EXAMPLES {
            refuse!("`like` needs an example, and with `unlike` may have at most {MAX_EXAMPLES}");
        }
        let all =
            like.into_iter().map(|it| (it, true)).chain(unlike.into_iter().map(|it| (it, false)));
        let example = |(raw, is_liked): (&RawValue, bool)| {
            let (source, vector) = parse_example(name, raw)?;
            let role = match source {
                _ if !is_liked => Role::Unliked,
                Source::Row(_) => Role::Liked,
                _ => Role::Question,
            };
            Ok(Example { role, source, vector })
        };
        let like = Self(all.map(example).collect::<Result<_, Error>>()?);
        if like.models().any(|model| model != like.model()) {
            refuse!("the texts of `like` and `unlike` must all name the same `model`, or none");
        }
        Ok(like)
    }

    fn models(&self) -> impl Iterator<Item = Option<&str>> {
        self.0.iter().filter_map(|it| match &it.source {
            Source::Text { model, .. } => Some(model.as_deref()),
            _ => None,
        })
    }

    /// The one that its texts name.
    pub fn model(&self) -> Option<&str> {
        self.models().next().flatten()
    }

    fn rows(&self) -> impl Iterator<Item = &RowName> {
        self.0
            .iter()
            .filter_map(|it| if let Source::Row(row) = &it.source { Some(row) } else { None })
    }

    /// Refuses a row that does not name its namespace if, and only if, the query is across namespaces.
    pub fn check_scope(&self, is_across: bool) -> Result<(), Error> {
        match self.rows().all(|row| row.namespace.is_some() == is_across) {
            true => Ok(()),
            false if is_across => {
                refuse!(
                    r#"across namespaces, a row of `like` is {{"{NAMESPACE}": name, "id": id}}"#
                )
            }
            false => {
                refuse!("a row of `like` has a `{NAMESPACE}` only in a query across namespaces")
            }
        }
    }

    /// Whether the schema is to choose the model for its texts.
    pub fn leaves_model_to_schema(&self) -> bool {
        self.models().next() == Some(None)
    }

    /// Those that its rows name.
    pub fn namespaces(&self) -> BTreeSet<&Name> {
        self.rows().flat_map(|row| &row.namespace).collect()
    }

    /// The filter that passes just those of its rows that are in the `namespaces` or name none, if there are any.
    pub fn filter(&self, namespaces: &[Name]) -> Option<Value> {
        let mut ids = BTreeMap::<_, Vec<_>>::new();
        for row in self.rows().filter(|row| row.is_in(namespaces)) {
            ids.entry(&row.namespace).or_default().push(&row.id);
        }
        let mut each = Vec::from_iter(ids.into_iter().map(|(namespace, ids)| match namespace {
            Some(name) => json!(["And", [[NAMESPACE, "Eq", name], ["id", "In", ids]]]),
            None => json!(["id", "In", ids]),
        }));
        if each.len() > 1 { Some(json!(["Or", each])) } else { each.pop() }
    }

    /// The body of the query for `lookup`, if that has any rows. It is bound to the schemas of the `other` namespaces
    /// too, as far as those exist.
    pub fn query(&self, lookup: &Lookup, others: &[Name]) -> Option<Vec<u8>> {
        let Lookup { namespaces, vector } = lookup;
        let filter = self.filter(namespaces)?;
        let mut body =
            json!({"filters": filter, "limit": MAX_EXAMPLES, "include_attributes": [vector]});
        if !namespaces.is_empty() {
            body["namespaces"] = json!(BTreeSet::from_iter(namespaces.iter().chain(others)));
            body["ignore_missing"] = json!(!others.is_empty());
        }
        Some(body.to_string().into())
    }

    /// Takes in the `reply` to that query. A row that a token hides is not in it, and so gets the same error as any other.
    pub fn take_rows(&mut self, lookup: &Lookup, reply: &[u8]) -> Result<(), Error> {
        #[derive(Deserialize)]
        struct Reply<'a> {
            #[serde(borrow)]
            rows: Vec<BTreeMap<String, &'a RawValue>>,
        }
        let unusable = |_| Error::Unavailable("the rows of `like` could not be read".into());
        let Reply { rows } = serde_json::from_slice(reply).map_err(unusable)?;
        let named = |row: &BTreeMap<_, &RawValue>, field| {
            row.get(field).and_then(|raw| serde_json::from_str(raw.get()).ok()).unwrap_or_default()
        };
        let names: Vec<(Value, Value)> =
            rows.iter().map(|row| (named(row, NAMESPACE), named(row, "id"))).collect();
        let name = &*lookup.vector;
        for example in &mut self.0 {
            let Source::Row(row @ RowName { namespace, id }) = &example.source else { continue };
            if !row.is_in(&lookup.namespaces) {
                continue;
            }
            // A reply has one spelling for each UUID.
            let uuid = id.as_str().and_then(|it| Uuid::try_parse(it).ok());
            let spellings = [Some(id.clone()), uuid.map(|it| it.to_string().into())];
            let find = |id| names.iter().position(|it| it.1 == id && it.0 == json!(namespace));
            let found = spellings.into_iter().flatten().find_map(find);
            let Some(raw) = found.and_then(|place| rows[place].get(name)) else {
                let place = namespace.as_ref().map(|it| format!(" in '{it}'")).unwrap_or_default();
                let id = id.to_string();
                refuse!("`like`: no row{place} has the id {} and a `{name}`", excerpt(&id));
            };
            example.vector = Some(json::vector(name, raw)?);
        }
        Ok(())
    }

    /// The weighted mean, once every example has its vector. Under the cosine, only their directions count.
    pub fn mean(&self, target: &VectorAttribute) -> Result<Vector, Error> {
        let (mut sum, mut total) = (vec![0.0; target.dimensions as usize], 0.0);
        for Example { role, vector, .. } in &self.0 {
            let Some(Vector(vector)) = vector.as_ref().filter(|it| it.0.len() == sum.len()) else {
                refuse!("each example for `{}` must have {} dimensions", target.name, sum.len());
            };
            spend(vector.len() as u64);
            let weight = role.weight() / self.0.iter().filter(|it| it.role == *role).count() as f64;
            let length = vector.iter().map(|it| f64::from(*it).powi(2)).sum::<f64>().sqrt();
            let is_scaled = target.metric == Metric::Cosine && length > 0.0;
            let factor = if is_scaled { weight / length } else { weight };
            sum.iter_mut().zip(&**vector).for_each(|(sum, it)| *sum += factor * f64::from(*it));
            total += weight;
        }
        let mean = sum.iter().map(|it| it / total);
        if target.precision != Precision::I8 {
            return Ok(Vector(mean.map(|it| it as f32).collect()));
        }
        // Under the cosine any length will do, so it takes the one that rounding changes least.
        let greatest = mean.clone().fold(0.0, |most, it| it.abs().max(most));
        let is_scaled = target.metric == Metric::Cosine && greatest > 0.0;
        let factor = if is_scaled { f64::from(i8::MAX) / greatest } else { 1.0 };
        Ok(Vector(mean.map(|it| f32::from((it * factor).round() as i8)).collect()))
    }
}

/// A string is always an id, so a vector cannot be base64 here.
fn parse_example(name: &str, raw: &RawValue) -> Result<(Source, Option<Vector>), Error> {
    if is_embed(raw) {
        let Embed { text, options } = Embed::parse(raw)?;
        return Ok((Source::Text { text, model: options.model }, None));
    }
    if inside_array(raw).is_some() {
        return Ok((Source::Given, Some(json::vector(name, raw)?)));
    }
    let (id, namespace) = match is_object(raw) {
        true => parse_part(FIELD, raw).map(|Object(RowBody { id, namespace })| (id, namespace))?,
        false => (raw, None),
    };
    let id = match (as_text(id), id.get().parse::<u64>()) {
        (Some(text), _) => Value::from(text),
        (_, Ok(number)) => number.into(),
        _ => {
            let forms = r#"expected an id, an array of numbers or ["Embed", text]"#;
            return Err(Error::WrongShape(format!("{FIELD}: {forms}")));
        }
    };
    let namespace = namespace.as_deref().map(Name::new).transpose()?;
    Ok((Source::Row(RowName { namespace, id }), None))
}
