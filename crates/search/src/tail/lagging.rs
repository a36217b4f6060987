//! Chunks that *lag*: their rows are older than a [derived](freshet_model::Source) attribute.
//!
//! A chunk is never built again for a later schema, since that could take many times the memory that its rows were
//! admitted with. As in [a segment that lags](crate::segment), a query derives what it reads, a row at a time.

use std::borrow::Cow;

use freshet_model::{AttributeId, Derivations, Document, Schema, Vectors};

/// How a query that reads some attributes sees the rows of one chunk.
pub(crate) struct Lag<'a> {
    derivations: Derivations<'a>,
    read: &'a [AttributeId],
}

impl<'a> Lag<'a> {
    /// For rows that have all that is derived among so many `known` attributes. `None` if they have all that is `read`.
    #[inline]
    pub(super) fn new(known: usize, schema: &'a Schema, read: &'a [AttributeId]) -> Option<Self> {
        if known >= schema.attributes.len() {
            return None;
        }
        let newer = read.iter().copied().filter(|id| usize::from(id.0) >= known);
        let derivations = schema.derivations_of(newer);
        (!derivations.is_empty()).then_some(Self { derivations, read })
    }

    /// `document`, or a copy that has only its id and the attributes that are read.
    #[inline]
    pub fn view<'d>(lag: Option<&Self>, document: &'d Document) -> Cow<'d, Document> {
        match lag {
            Some(lag) if lag.derivations.concern(document) => Cow::Owned(lag.copy_of(document)),
            _ => Cow::Borrowed(document),
        }
    }

    fn copy_of(&self, document: &Document) -> Document {
        let mut attributes = self.derivations.lacking_in(document);
        attributes
            .extend(self.read.iter().filter_map(|id| Some((*id, document.get(*id)?.clone()))));
        attributes.sort_unstable_by_key(|(id, _)| *id);
        Document { id: document.id.clone(), vectors: Vectors::NONE, attributes }
    }
}

/// Among how many of the attributes of `schema` the `documents` have all that is derived. A replay indexes every
/// entry under the last schema, so only the rows can tell.
pub(super) fn known_attributes(schema: &Schema, documents: &[Document]) -> usize {
    let mut known = schema.attributes.len();
    let mut derivations = schema.derivations(0);
    for document in documents {
        if let Some(first) = derivations.lacking_in(document).into_iter().map(|it| it.0).min() {
            known = first.0.into();
            derivations = schema.derivations_of((0..first.0).map(AttributeId));
        }
    }
    known
}
