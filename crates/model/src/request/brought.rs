//! Keeps a row's vector from outliving its text.
//!
//! A row may bring its own vector for an embedded attribute. But a row that is read, edited and written back brings
//! the one that was made of its old text, and would go on being found by that. So a write is refused if it changes a
//! row's text and repeats the stored vector, if the model gives that vector for the old text and not for the new.
//!
//! To embed the new text in silence would hide the mistake: the same row, written a second time, would then pass for
//! one with a vector of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_governor::{hold, spend};

use super::Supplied;
use super::embedding::{as_text, want};
use super::table::id_literal;
use crate::{Batch, Document, Error, Id, Schema, Vector, VectorId, refuse};

/// A model's answers to one text differ by less than this share of their length.
const NOISE: f64 = 0.01;

/// The rows of a write that have their own vectors for embedded attributes. Most writes have none.
#[derive(Clone, Debug, Default)]
pub struct Brought {
    vectors: BTreeSet<(Id, VectorId)>,
    supplied: Supplied,
}

impl Brought {
    pub(super) fn new(vectors: BTreeSet<(Id, VectorId)>, supplied: &Supplied) -> Self {
        if vectors.is_empty() {
            return Self::default();
        }
        hold((vectors.len() * size_of::<(Id, VectorId)>()) as u64);
        Self { vectors, supplied: supplied.clone() }
    }

    /// If not, the write must be compared with the stored rows.
    pub fn is_empty(&self) -> bool {
        self.vectors.is_empty()
    }
}

/// Compares a batch's rows with those that they replace, and gathers the texts that only a model can judge.
pub struct Doubts<'a> {
    batch: &'a Batch,
    texts: BTreeMap<VectorId, BTreeSet<Arc<str>>>,
}

impl<'a> Doubts<'a> {
    /// There are none yet.
    pub fn about(batch: &'a Batch) -> Self {
        Self { batch, texts: BTreeMap::new() }
    }

    /// Refuses `new` if it is known to have the vector of the text of `old`.
    pub fn compare(&mut self, old: &Document, new: &Document) -> Result<(), Error> {
        let Batch { schema, brought, .. } = self.batch;
        for (id, attribute) in schema.live_vectors() {
            let embedding = attribute.embedding.as_ref();
            let Some((text, embedded)) = embedding.and_then(|it| schema.attribute(&it.text)) else {
                continue;
            };
            let [old_text, new_text] = [old, new].map(|it| as_text(it.get(text)));
            let Some(old_text) = old_text.filter(|it| Some(*it) != new_text) else { continue };
            let is_repeated = |it: &&Vector| {
                old.vectors.get(id) == Some(it) && brought.vectors.contains(&(new.id.clone(), id))
            };
            let Some(vector) = new.vectors.get(id).filter(is_repeated) else { continue };
            // `None` until the model has been asked.
            let mut is_made_of = |text: &Arc<str>| {
                let made = brought.supplied.get(attribute, text);
                if made.is_none() {
                    self.texts.entry(id).or_default().insert(text.clone());
                }
                made.map(|made| is_near(made, vector))
            };
            if [is_made_of(old_text), new_text.map_or(Some(false), is_made_of)]
                == [Some(true), Some(false)]
            {
                refuse!(
                    "the row {} changes `{}`, but repeats the `{}` of its old text: leave that \
                     vector out, to have it made anew",
                    id_literal(&new.id),
                    embedded.name,
                    attribute.name
                );
            }
        }
        Ok(())
    }

    /// Fails with [`Error::Unembedded`] if any are left.
    pub fn settle(self) -> Result<(), Error> {
        let mut wanted = Vec::new();
        for (id, texts) in self.texts {
            wanted.extend(want(&self.batch.schema.vectors[usize::from(id.0)], texts)?);
        }
        if wanted.is_empty() { Ok(()) } else { Err(Error::Unembedded(wanted.into())) }
    }
}

impl Document {
    /// Whether it differs from `other` by more than a model's answers to one text do.
    pub fn differs_from(&self, other: &Self, schema: &Schema) -> bool {
        self.attributes != other.attributes
            || schema.live_vectors().any(|(id, attribute)| {
                match [self, other].map(|it| it.vectors.get(id)) {
                    [Some(ours), Some(theirs)] if attribute.model().is_some() => {
                        !is_near(ours, theirs)
                    }
                    [ours, theirs] => ours != theirs,
                }
            })
    }
}

fn is_near(Vector(left): &Vector, Vector(right): &Vector) -> bool {
    spend(left.len() as u64);
    let pairs = left.iter().zip(right.iter()).map(|(a, b)| (f64::from(*a), f64::from(*b)));
    let (gap, length) =
        pairs.fold((0.0, 0.0), |(gap, length), (a, b)| (gap + (a - b).powi(2), length + a * a));
    gap <= NOISE * NOISE * length
}
