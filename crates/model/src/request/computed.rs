//! `compute_attributes` as clients write it, and its binding.

use freshet_governor::hold;

use super::binder::Binder;
use super::text::TextField;
use super::{PerGroup, ScoreRequest, excerpt};
use crate::text::{Analysis, TextOptions};
use crate::{
    AttributeId, Computation, Error, Highlight, HighlightOptions, Ranking, Score, Vector, refuse,
};

/// A highlight's score is kept as it was bound, in its scorer, and as that scorer's statistics.
const HIGHLIGHT_SCORE_COPIES: u64 = 4;

/// A [`Computation`] that names its attributes.
#[derive(Clone, Debug)]
pub enum ComputeRequest {
    /// Any score expression, or a filter.
    Score(ScoreRequest),
    /// `[attribute, "VectorDist", vector]`
    Distance(String, Vector),
    /// `["Highlight", attribute, options]`, with its `rank_fragments_by` if it has one.
    Highlight(String, HighlightOptions, Option<ScoreRequest>),
    /// The row's group under the `limit.per` of the fusion that it goes into.
    Group(PerGroup),
    /// This vector of the row, for `limit.distinct`.
    Point(String),
}

impl ComputeRequest {
    /// `ranking` is the query's.
    pub(super) fn bind(&self, binder: &Binder, ranking: &Ranking) -> Result<Computation, Error> {
        match self {
            Self::Score(ScoreRequest::Filter(filter)) => {
                filter.bind(binder).map(Computation::Filter)
            }
            Self::Score(score) => score.bind(binder).map(Computation::Score),
            Self::Group(per) => per.fields(binder.schema).map(Computation::Group),
            Self::Point(name) => match binder.schema.vector_named(name) {
                Some((attribute, _)) => Ok(Computation::Point(attribute)),
                // There is no row yet.
                None if binder.schema.awaits_vector(name) => Ok(Computation::Group(Vec::new())),
                None => {
                    refuse!("`limit.distinct` needs a vector, but `{}` is not one", excerpt(name))
                }
            },
            Self::Distance(name, vector) => {
                let Some(attribute) = binder.schema.vector_for(name, vector)? else {
                    refuse!("`VectorDist` needs a vector, but `{}` is not one", excerpt(name));
                };
                Ok(Computation::Distance(attribute, vector.clone()))
            }
            Self::Highlight(name, options, rank_by) => {
                let (attribute, analysis) = highlighted(binder, name)?;
                if analysis.is_pre_tokenized() {
                    refuse!("cannot highlight `{name}`, which has `pre_tokenized_array`");
                }
                binder.fragment.set(Some(attribute));
                let own = rank_by.as_ref().map(|score| score.bind(binder)).transpose()?;
                binder.fragment.set(None);
                let score =
                    own.as_ref().or(score_of(ranking)).and_then(|it| it.about_text(attribute));
                let Some(score) = score else {
                    refuse!(
                        "to highlight `{name}`, `rank_by` must search its text, or else \
                         `rank_fragments_by` that of \"$fragment\""
                    );
                };
                // The parser has charged for the query's own score only once.
                if own.is_none() {
                    hold(HIGHLIGHT_SCORE_COPIES * score.cloned_bytes());
                }
                Ok(Computation::Highlight(Highlight {
                    attribute,
                    analysis,
                    score,
                    options: *options,
                }))
            }
        }
    }
}

/// The attribute, and how it is divided into words. One that is only `fuzzy` has the default way.
fn highlighted(binder: &Binder, name: &str) -> Result<(AttributeId, Analysis), Error> {
    match binder.schema.attribute(name) {
        Some((id, attribute)) if attribute.fuzzy && attribute.full_text_search.is_none() => {
            Ok((id, TextOptions::parse("true", None).expect("the defaults are valid").analysis()))
        }
        _ => TextField::find(binder, name, "`Highlight`")
            .map(|it| (it.attribute, it.options.analysis())),
    }
}

fn score_of(ranking: &Ranking) -> Option<&Score> {
    if let Ranking::Score(score) = ranking { Some(score) } else { None }
}
