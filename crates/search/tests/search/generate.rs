//! Seeded schemas, documents, filters and queries, with a taste for the awkward.

use std::ops::Bound;

use freshet_model::{
    Aggregate, Attribute, AttributeId, Document, Effort, Field, Filter, Float, Id, Metric, Output,
    Precision, Projection, Query, Ranking, Scalar, ScalarType, Schema, Value, Vector,
    VectorAttribute, VectorId, Vectors,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub const ID_TYPES: [ScalarType; 3] = [ScalarType::Uint, ScalarType::String, ScalarType::Uuid];
pub const TYPES: [ScalarType; 7] = {
    use ScalarType::{Bool, Datetime, Float, Int, String, Uint, Uuid};
    [Bool, Int, Uint, Float, String, Uuid, Datetime]
};

pub fn vector_attribute(dimensions: u32) -> VectorAttribute {
    let (precision, metric) = (Precision::F32, Metric::EuclideanSquared);
    VectorAttribute::new("vector", dimensions, precision, metric)
}

pub fn attribute(element: ScalarType, array: bool, filterable: bool) -> Attribute {
    let name = format!("{element:?}");
    Attribute { filterable, ..Attribute::new(name, freshet_model::ValueType { element, array }) }
}

pub fn field(index: usize) -> Field {
    Field::Attribute(AttributeId(index as u16))
}

pub fn rows(filter: Option<Filter>, ranking: Ranking, limit: usize) -> Query {
    Query {
        filter,
        output: Output::Rows { ranking, offset: 0, limit, projection: Projection::default() },
    }
}

/// The value numbered `number`: distinct numbers give distinct values, extremes first.
pub fn scalar(scalar_type: ScalarType, number: u32) -> Scalar {
    let index = number as usize;
    let signed = [i64::MIN, i64::MAX].get(index).copied().unwrap_or(i64::from(number) - 20);
    match scalar_type {
        ScalarType::Bool => Scalar::Bool(number % 2 == 1),
        ScalarType::Int => Scalar::Int(signed),
        ScalarType::Datetime => Scalar::Datetime(signed),
        ScalarType::FineTime => Scalar::FineTime(freshet_model::FineTime(signed)),
        ScalarType::Uint => Scalar::Uint(if number == 1 { u64::MAX } else { number.into() }),
        ScalarType::Float => {
            let extreme = [-0.0, 0.0, 1e290, -1e-310].get(index).copied();
            Scalar::Float(Float(extreme.unwrap_or((f64::from(number) - 30.0) / 7.0)))
        }
        ScalarType::String => Scalar::String(match number % 5 {
            _ if number < 4 => ["", "\0", "\0\0", "\u{10ffff}"][index].into(),
            0 => format!("{}{number}", "\u{10ffff}é".repeat(12)).into(),
            _ => number.to_string().into(),
        }),
        ScalarType::Json => Scalar::Json(format!("[{number}]").into()),
        ScalarType::Bytes => Scalar::Bytes(number.to_le_bytes().into()),
        ScalarType::Uuid => {
            let spread = u128::from(number).wrapping_mul(u128::MAX / 0x1234_5679);
            Scalar::Uuid(if number == 1 { [0xff; 16] } else { spread.to_be_bytes() })
        }
    }
}

/// How one attribute's values are drawn.
#[derive(Clone, Copy)]
struct Spread {
    distinct: u32,
    present: f64,
}

pub struct Generator {
    pub random: StdRng,
    pub schema: Schema,
    pub ids: u32,
    spreads: Vec<Spread>,
}

impl Generator {
    /// Documents will have ids numbered below `ids`.
    pub fn new(seed: u64, id: ScalarType, dimensions: Option<u32>, ids: u32) -> Self {
        let schema = Schema::new(id, Vec::from_iter(dimensions.map(vector_attribute)), Vec::new());
        Self { random: StdRng::seed_from_u64(seed), schema, ids, spreads: Vec::new() }
    }

    pub fn add_vector(&mut self, dimensions: u32, precision: Precision) {
        let name = format!("vector{}", self.schema.vectors.len());
        self.schema.vectors.push(VectorAttribute {
            name,
            precision,
            ..vector_attribute(dimensions)
        });
    }

    /// Documents will have it with this chance.
    pub fn add_nullable_vector(&mut self, dimensions: u32, chance: f64) {
        let name = format!("vector{}", self.schema.vectors.len());
        self.schema.add_nullable_vector(VectorAttribute { name, ..vector_attribute(dimensions) });
        self.spreads.push(Spread { distinct: 2, present: chance });
    }

    pub fn add_attribute(&mut self, attribute: Attribute, distinct: u32, present: f64) {
        self.schema.attributes.push(attribute);
        self.spreads.push(Spread { distinct, present });
    }

    pub fn add_random_attribute(&mut self) {
        let element = self.pick(&TYPES);
        let attribute =
            attribute(element, self.random.random_bool(0.3), self.random.random_bool(0.8));
        let (distinct, present) =
            (self.pick(&[1, 3, 12, 100, 1 << 20]), self.pick(&[1.0, 1.0, 0.7, 0.01]));
        self.add_attribute(attribute, distinct, present);
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }

    pub fn id(&self, number: u32) -> Id {
        Id(scalar(self.schema.id, number))
    }

    /// Many vectors are equal, or differ by a hair.
    pub fn vector(&mut self, dimensions: u32) -> Vector {
        let step = self.pick(&[0.0, 1.0 / 64.0, 1.0, 1.0, 1.0]);
        let coordinate = |_| 4.0 + step * self.random.random_range(-4..=4) as f32;
        Vector((0..dimensions).map(coordinate).collect())
    }

    /// One for each vector attribute.
    fn vectors(&mut self) -> Vec<Vector> {
        let lengths: Vec<_> = self.schema.vectors.iter().map(|it| it.dimensions).collect();
        lengths.into_iter().map(|dimensions| self.vector(dimensions)).collect()
    }

    /// A query for one of the vector attributes, if there are any.
    pub fn query_vector(&mut self) -> Option<(VectorId, Vector)> {
        let mut vectors = self.vectors();
        let place = match vectors.len() {
            0 => return None,
            1 => 0,
            count => self.random.random_range(0..count),
        };
        Some((VectorId(place as u8), vectors.swap_remove(place)))
    }

    pub fn document(&mut self, number: u32) -> Document {
        let mut attributes = Vec::new();
        for index in 0..self.spreads.len() {
            if self.random.random_bool(self.spreads[index].present) {
                let value = if self.schema.attributes[index].array {
                    let length = self.random.random_range(0..4);
                    Value::Array((0..length).map(|_| self.value(field(index))).collect())
                } else {
                    Value::Scalar(self.value(field(index)))
                };
                attributes.push((AttributeId(index as u16), value));
            }
        }
        let mut document = Document { id: self.id(number), vectors: Vectors::NONE, attributes };
        for (id, vector) in VectorId::all().zip(self.vectors()) {
            let presence = self.schema.vector(id).unwrap().presence;
            let has_it = presence.is_none_or(|presence| document.get(presence).is_some());
            document.set_vector(&self.schema, id, has_it.then_some(vector));
        }
        document
    }

    /// Upserts and deletes of up to `count` distinct ids.
    pub fn changes(&mut self, count: u32, deleting: f64) -> (Vec<Document>, Vec<Id>) {
        let count = count.min(self.ids) as usize;
        let (mut upserts, mut deletes) = (Vec::new(), Vec::new());
        for number in rand::seq::index::sample(&mut self.random, self.ids as usize, count) {
            if self.random.random_bool(deleting) {
                deletes.push(self.id(number as u32));
            } else {
                upserts.push(self.document(number as u32));
            }
        }
        (upserts, deletes)
    }

    /// Skewed, so that a field has frequent values and rare ones.
    pub fn value(&mut self, field: Field) -> Scalar {
        let Field::Attribute(AttributeId(index)) = field else {
            return scalar(self.schema.id, self.random.random_range(0..self.ids + 2));
        };
        let skew = self.pick(&[1, 1, 8]);
        let share = self.random.random::<f64>().powi(skew);
        let number = share * f64::from(self.spreads[usize::from(index)].distinct);
        scalar(self.schema.attributes[usize::from(index)].element, number as u32)
    }

    /// The id, or an attribute that `accept`s.
    pub fn field(&mut self, accept: impl Fn(&Attribute) -> bool) -> Field {
        let accepted = self.schema.attributes.iter().enumerate().filter(|(_, it)| accept(it));
        let fields: Vec<_> = accepted.map(|(index, _)| field(index)).chain([Field::Id]).collect();
        self.pick(&fields)
    }

    pub fn filter(&mut self, depth: u32, favourite: Field) -> Filter {
        let field =
            if self.random.random_bool(0.4) { favourite } else { self.field(|it| it.filterable) };
        match self.random.random_range(0..if depth == 0 { 7 } else { 13 }) {
            0 => Filter::IsNull(field),
            1..=3 => {
                let length = self.pick(&[0, 1, 1, 1, 2, 5, 60]);
                let mut list: Vec<_> = (0..length).map(|_| self.value(field)).collect();
                list.sort();
                list.dedup();
                Filter::In(field, list)
            }
            4..=6 => Filter::Range(field, self.bound(field), self.bound(field)),
            7 | 8 => Filter::Not(Box::new(self.filter(depth - 1, favourite))),
            kind => {
                let count = self.pick(&[0, 1, 2, 2, 2, 2, 3, if depth == 2 { 30 } else { 3 }]);
                let parts = (0..count).map(|_| self.filter(depth - 1, favourite)).collect();
                if kind % 2 == 0 { Filter::And(parts) } else { Filter::Or(parts) }
            }
        }
    }

    fn bound(&mut self, field: Field) -> Bound<Scalar> {
        match self.random.random_range(0..3) {
            0 => Bound::Included(self.value(field)),
            1 => Bound::Excluded(self.value(field)),
            _ => Bound::Unbounded,
        }
    }

    /// Any query; approximate ones only if `approximate`.
    pub fn query(&mut self, approximate: bool) -> Query {
        let ordered = self.field(|it| it.filterable && !it.array);
        let depth = self.pick(&[0, 0, 1, 2, 3]);
        let filter = self.random.random_bool(0.85).then(|| self.filter(depth, ordered));
        let ranking = match (self.random.random_range(0..3), self.query_vector()) {
            (0, _) => return Query { filter, output: self.aggregates() },
            (1, Some((attribute, vector))) => Ranking::Nearest {
                attribute,
                vector,
                effort: if !approximate || self.random.random() {
                    Effort::Exact
                } else {
                    Effort::USUAL
                },
                after: None,
            },
            _ => Ranking::Field { field: ordered, descending: self.random.random() },
        };
        let mut attributes: Vec<_> = (0..self.spreads.len() as u16).map(AttributeId).collect();
        attributes.retain(|_| self.random.random());
        let mut vectors: Vec<_> = VectorId::all().take(self.schema.vectors.len().max(1)).collect();
        vectors.retain(|id| self.random.random() && self.schema.vector(*id).is_some());
        let projection = Projection { vectors, attributes, computed: Vec::new() };
        let (offset, limit) = (self.pick(&[0, 0, 0, 1, 7, 300]), self.pick(&[1, 3, 10, 100, 2000]));
        Query { filter, output: Output::Rows { ranking, offset, limit, projection } }
    }

    fn aggregates(&mut self) -> Output {
        let numeric = [ScalarType::Int, ScalarType::Uint, ScalarType::Float];
        let summed = self.field(|it| !it.array && numeric.contains(&it.element));
        let mut aggregates = vec![("count".into(), Aggregate::Count)];
        if summed != Field::Id || self.schema.id == ScalarType::Uint {
            aggregates.push(("sum".into(), Aggregate::Sum(summed.into())));
        }
        Output::Aggregates(aggregates)
    }
}
