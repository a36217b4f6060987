//! A search by a text's embedding across namespaces, which may each keep that in a vector of another name.
//!
//! Such a query names the text and the model, and each namespace's binder chooses its own vector.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::query::embedded_by;
use super::{OutputRequest, RankBy, Subquery, VectorSource, excerpt};
use crate::{Error, Name, Query, Schema, VectorAttribute, embeddings_of, refuse};

impl Subquery {
    /// The text and the model, if it ranks by the embedding of what `schema` has no vector for by that name.
    fn searched_text(&self, schema: &Schema) -> Option<(&str, &str)> {
        let OutputRequest::Rows { rank_by, .. } = &self.output else { return None };
        let RankBy::Nearest { name, source: VectorSource::Model(model), .. } = rank_by else {
            return None;
        };
        schema.vector_named(name).is_none().then_some((name, model))
    }

    /// As [`Query::can_rank`], for what it was `bound` to.
    pub fn can_rank(&self, bound: &Query, joint: &Schema, part: &Schema) -> bool {
        match self.searched_text(joint) {
            Some((text, model)) => embedded_by(part, text, model).next().is_some(),
            None => bound.can_rank(joint, part),
        }
    }
}

/// If `query` searches a text, this checks that the `members` embed it alike. It then gives `joint` a vector that
/// no row has, for the members that lack the embedding to search, since every real name may be taken there.
pub(super) fn add_stand_in(
    joint: &mut Schema,
    members: &[(&Name, &Schema)],
    query: &Subquery,
) -> Result<(), Error> {
    let Some((text, model)) = query.searched_text(joint) else { return Ok(()) };
    let mut own =
        members.iter().filter_map(|(name, it)| Some((name, embedded_by(it, text, model).next()?)));
    let Some((_, first)) = own.next() else { return Ok(()) };
    let form = |it: &VectorAttribute| (it.dimensions, it.metric);
    if let Some((namespace, _)) = own.find(|(_, it)| form(it) != form(first)) {
        refuse!(
            "the schemas clash: '{namespace}' differs from another namespace in the type or the \
             `distance_metric` of the embedding of `{}`",
            excerpt(text)
        );
    }
    let name = format!("$embedding.{}", joint.vectors.len());
    joint.add_nullable_vector(VectorAttribute { name, ..first.clone() });
    Ok(())
}

/// Each different vector of the `members`, for whoever chooses a model. A name may repeat, and those that are embedded
/// come first. A rank is a place among one member's embeddings of a text, so that ranks can be compared.
pub(super) fn vectors_of(members: &[(&Name, &Schema)]) -> Arc<[VectorAttribute]> {
    let (mut seen, mut all) = (BTreeSet::new(), Vec::new());
    for (_, member) in members {
        for (_, vector) in member.live_vectors() {
            let text = vector.embedding.as_ref().map(|it| &it.text);
            let others = text.map(|text| embeddings_of(&member.vectors, text)).unwrap_or_default();
            let rank = others.iter().take_while(|it| it.name != vector.name).count() as u32;
            if seen.insert((&vector.name, text, vector.model(), &vector.earlier_model, rank)) {
                let mut vector = vector.clone();
                vector.embedding.iter_mut().for_each(|it| it.rank = rank);
                all.push(vector);
            }
        }
    }
    all.sort_by_key(|it| it.embedding.is_none());
    all.into()
}
