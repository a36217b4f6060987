//! A write that has been checked against the schema, but not yet against the stored documents.
//!
//! Conditions, patches and filters depend on the writes before this one, so they stay unresolved
//! until the batch has its place in the log. Resolving them gives the [`Changes`](crate::Changes) to store.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_governor::spend;

use crate::filter::comparing_nanos;
use crate::request::Brought;
use crate::{
    AttributeId, Document, Error, Field, Filter, Id, Operator, Scalar, Schema, Value, ValueTest,
    Vector, VectorId, Vectors,
};

/// Roughly what it takes to make one value an operand.
const SORTED_VALUE_NANOS: u64 = 50;

/// One atomic write. Its parts take effect in the order of the fields, and no id appears twice
/// among `upserts`, `patches` and `deletes`.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The schema afterwards: the very same `Arc` if the batch leaves it alone.
    pub schema: Arc<Schema>,
    /// All must hold of the documents before it.
    pub guards: Vec<Guard>,
    /// Deletes the matching documents.
    pub delete_by_filter: Option<Selection>,
    /// Patches the matching documents.
    pub patch_by_filter: Option<(Selection, Patch)>,
    /// Whole documents.
    pub upserts: Vec<Document>,
    /// Changes to documents that exist.
    pub patches: Vec<(Id, Patch)>,
    /// Ids to delete.
    pub deletes: Vec<Id>,
    /// Tested for each upsert whose document exists.
    pub upsert_condition: Option<Condition>,
    /// Tested for each patch.
    pub patch_condition: Option<Condition>,
    /// Tested for each delete.
    pub delete_condition: Option<Condition>,
    /// The vectors that its rows have brought, where a model would have made them.
    pub brought: Brought,
    /// Whether the outcome lists ids as well as counting them.
    pub return_affected_ids: bool,
}

/// Something that no document may match, if a batch is to be applied at all.
#[derive(Clone, Debug)]
pub struct Guard {
    /// Which.
    pub filter: Filter,
    /// The batch's answer if one does.
    pub refusal: Error,
}

/// The documents that a by-filter operation touches.
#[derive(Clone, Debug)]
pub struct Selection {
    /// Which.
    pub filter: Filter,
    /// Those whose initials are [too close to tell](too_close_to_tell). If one exists, the write is refused.
    pub undecidable: Option<Filter>,
    /// At most how many.
    pub row_limit: usize,
    /// Whether more matches than that mean doing a part, rather than refusing.
    pub allow_partial: bool,
}

/// What to set, or with `None` to clear, in ascending order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Patch {
    /// Attributes other than vectors.
    pub attributes: Vec<(AttributeId, Option<Value>)>,
    /// Other attributes, whose arrays are changed and not replaced.
    pub edits: Vec<(AttributeId, ArrayEdit)>,
    /// Nullable vectors.
    pub vectors: Vec<(VectorId, Option<Vector>)>,
    /// Those of them that a model has made of the row's own text.
    pub made: Vec<(VectorId, MadeOf)>,
}

/// The text of which a model has made a patch's vector.
#[derive(Clone, Debug, PartialEq)]
pub enum MadeOf {
    /// The one that the patch sets.
    NewText,
    /// The one that its writer has read in this attribute. A row that has another by now keeps its vector.
    StoredText(AttributeId, Value),
}

impl Patch {
    /// `document` with the patch applied, and without the values that `schema` has dropped.
    pub fn apply(&self, mut document: Document, schema: &Schema) -> Document {
        let values = self.values(&document);
        let patched = |id: &AttributeId| {
            self.attributes.binary_search_by_key(id, |(id, _)| *id).is_ok()
                || self.edits.binary_search_by_key(id, |(id, _)| *id).is_ok()
        };
        document.attributes.retain(|(id, _)| !patched(id) && !schema.is_dropped(*id));
        document.attributes.extend(values);
        document.attributes.sort_unstable_by_key(|(id, _)| *id);
        let dropped = VectorId::all().zip(&schema.vectors).filter(|(_, vector)| vector.dropped);
        dropped.for_each(|(id, _)| document.vectors.remove(id));
        for (id, vector) in &self.vectors {
            match self.made_of(*id) {
                Some(MadeOf::StoredText(text, read)) if document.get(*text) != Some(read) => {}
                _ => document.set_vector(schema, *id, vector.clone()),
            }
        }
        document
    }

    fn made_of(&self, vector: VectorId) -> Option<&MadeOf> {
        self.made.iter().find(|(id, _)| *id == vector).map(|(_, text)| text)
    }

    /// A filter for every row that it changes. It also passes rows that it leaves as they are, if it
    /// sets a vector that is not that of its new text, or both removes and adds one element.
    pub fn may_change(&self, schema: &Schema) -> Filter {
        let not = |filter| Filter::Not(Box::new(filter));
        let set = self.attributes.iter().map(|(id, value)| {
            let field = Field::Attribute(*id);
            not(match value {
                None => Filter::IsNull(field),
                Some(Value::Scalar(it)) if schema.attributes[usize::from(id.0)].filterable => {
                    Filter::In(field, vec![it.clone()])
                }
                Some(it) => Filter::Value(field, Arc::new(ValueTest::Equals(it.elements().into()))),
            })
        });
        let edited = self.edits.iter().flat_map(|(id, ArrayEdit { added, removed })| {
            let field = Field::Attribute(*id);
            let lacking = added.iter().map(move |it| not(Filter::In(field, vec![it.clone()])));
            lacking.chain([Operator::In.filter(field, removed.clone())])
        });
        let vectors = schema.live_vectors().filter_map(|(id, attribute)| {
            let (_, vector) = self.vectors.iter().find(|(patched, _)| *patched == id)?;
            let lacks_it = attribute.presence.map(|it| Filter::IsNull(Field::Attribute(it)));
            match (vector, self.made_of(id)) {
                // The text decides, since few models give the very same numbers twice.
                (Some(_), Some(MadeOf::NewText)) => lacks_it,
                (Some(_), _) => Some(Filter::And(Vec::new())),
                (None, _) => lacks_it.map(not),
            }
        });
        Filter::Or(set.chain(edited).chain(vectors).collect())
    }

    /// The patch of `stored` as the incoming row that a condition's `$ref_new` reads.
    pub fn as_row(&self, stored: &Document) -> Document {
        Document { id: stored.id.clone(), vectors: Vectors::NONE, attributes: self.values(stored) }
    }

    /// The values that it gives to `stored`, in ascending order of attribute.
    fn values(&self, stored: &Document) -> Vec<(AttributeId, Value)> {
        let set = self.attributes.iter().filter_map(|(id, value)| Some((*id, value.clone()?)));
        let edited =
            self.edits.iter().filter_map(|(id, edit)| Some((*id, edit.apply(stored.get(*id))?)));
        let mut values = Vec::from_iter(set.chain(edited));
        values.sort_unstable_by_key(|(id, _)| *id);
        values
    }
}

/// `$remove`, and then `$add`. It takes an array for a set, so to apply it twice changes nothing more.
#[derive(Clone, Debug, PartialEq)]
pub struct ArrayEdit {
    added: Vec<Scalar>,
    /// Ascending.
    removed: Vec<Scalar>,
}

impl ArrayEdit {
    /// Either list may have repeats.
    pub fn new(added: Vec<Scalar>, mut removed: Vec<Scalar>) -> Self {
        spend(searching_nanos(&removed, removed.len()));
        removed.sort_unstable();
        Self { added, removed }
    }

    /// A null stays one unless something is added.
    fn apply(&self, stored: Option<&Value>) -> Option<Value> {
        let old = stored.map(Value::elements).or((!self.added.is_empty()).then_some(&[]))?;
        let among = self.added.len() + self.removed.len();
        spend(2 * (searching_nanos(old, among) + searching_nanos(&self.added, among)));
        let mut lacking = BTreeSet::from_iter(&self.added);
        let mut elements = Vec::new();
        for kept in old.iter().filter(|it| self.removed.binary_search(it).is_err()) {
            lacking.remove(kept);
            elements.push(kept.clone());
        }
        elements.extend(self.added.iter().filter(|it| lacking.remove(it)).cloned());
        Some(Value::Array(elements.into()))
    }
}

/// Roughly what it takes to find the place of each of `values` among so many others.
fn searching_nanos(values: &[Scalar], among: usize) -> u64 {
    let passes = u64::from(among.max(1).ilog2()) + 1;
    values.len() as u64 * SORTED_VALUE_NANOS + passes * comparing_nanos(values)
}

/// A filter on the stored document whose operands may refer to the incoming row.
#[derive(Clone, Debug)]
pub enum Condition {
    /// True when empty.
    And(Vec<Condition>),
    /// False when empty.
    Or(Vec<Condition>),
    /// The exact complement.
    Not(Box<Condition>),
    /// A test of the stored document alone.
    Stored(Filter),
    /// A comparison with `$ref_new`.
    Incoming {
        /// In the stored document.
        field: Field,
        /// How the two are compared.
        operator: Operator,
        /// In the incoming row, with the same type of element as `field`.
        source: Field,
    },
    /// A whole condition, for which a row's initials can be [too close to tell](too_close_to_tell).
    Uncertain {
        /// Holds however they are read.
        surely: Box<Condition>,
        /// Holds for some reading of them.
        possibly: Box<Condition>,
    },
}

/// Why a write is refused whose effect depends on how spaced letters are read.
pub fn too_close_to_tell() -> Error {
    let problem = "this write's token filter matches a row only by letters that may not be one \
                   name, as in `sold to B. C. Smith sued`: leave that row out, or give the filter the \
                   option `\"allow_joined\": true` to take all that a query finds";
    Error::Invalid(problem.into())
}

impl Condition {
    /// Whether the write of `incoming` (none for a delete) over `stored` goes ahead.
    pub fn decide(&self, stored: &Document, incoming: Option<&Document>) -> Result<bool, Error> {
        match (self.holds(stored, incoming), self) {
            (false, Self::Uncertain { possibly, .. }) if possibly.holds(stored, incoming) => {
                Err(too_close_to_tell())
            }
            (verdict, _) => Ok(verdict),
        }
    }

    /// Whether it compares the stored row with the one that is to replace it.
    pub fn reads_incoming(&self) -> bool {
        match self {
            Self::And(all) | Self::Or(all) => all.iter().any(Self::reads_incoming),
            Self::Not(inner) | Self::Uncertain { surely: inner, .. } => inner.reads_incoming(),
            Self::Stored(_) => false,
            Self::Incoming { .. } => true,
        }
    }

    /// Whether it surely does.
    pub fn holds(&self, stored: &Document, incoming: Option<&Document>) -> bool {
        match self {
            Self::And(parts) => parts.iter().all(|part| part.holds(stored, incoming)),
            Self::Or(parts) => parts.iter().any(|part| part.holds(stored, incoming)),
            Self::Not(part) => !part.holds(stored, incoming),
            Self::Stored(filter) => filter.matches(stored),
            Self::Uncertain { surely, .. } => surely.holds(stored, incoming),
            Self::Incoming { field, operator, source } => {
                let operand = incoming.and_then(|row| row.field(*source)).unwrap_or_default();
                spend(searching_nanos(operand, operand.len()));
                // An attribute that cuts its own times cuts those of another too.
                let own_type = stored.field(*field).and_then(<[_]>::first).map(Scalar::scalar_type);
                let fitted = |it: &Scalar| {
                    own_type.and_then(|own| it.to_time(own)).unwrap_or_else(|| it.clone())
                };
                operator.filter(*field, operand.iter().map(fitted).collect()).matches(stored)
            }
        }
    }
}
