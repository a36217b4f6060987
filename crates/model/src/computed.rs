//! Attributes that a query works out for each row that it returns. They never affect which rows those are.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::text::{Analysis, Fragmenting};
use crate::{AttributeId, Field, Filter, Metric, Name, Scalar, Score, Vector, VectorId};

/// Names each row's [namespace](Computed::Namespace). No client's attribute can have that name.
pub const NAMESPACE: &str = "$namespace";

/// How one attribute is worked out.
#[derive(Clone, Debug, PartialEq)]
pub enum Computation {
    /// The row's score.
    Score(Score),
    /// Whether the row matches.
    Filter(Filter),
    /// The exact distance of one of its vectors from this.
    Distance(VectorId, Vector),
    /// The best fragments of a text.
    Highlight(Highlight),
    /// The values of these scalar fields, by which a fusion limits its rows.
    Group(Vec<Field>),
    /// One of its vectors, by which near-copies are told.
    Point(VectorId),
}

impl Computation {
    /// The score that it needs, if any.
    pub fn score(&self) -> Option<&Score> {
        match self {
            Self::Score(score) | Self::Highlight(Highlight { score, .. }) => Some(score),
            Self::Filter(_) | Self::Distance(..) | Self::Group(_) | Self::Point(_) => None,
        }
    }

    /// Every field that it reads, other than a vector.
    pub fn fields(&self) -> Vec<Field> {
        match self {
            Self::Score(score) => score.fields(),
            Self::Filter(filter) => filter.fields(),
            Self::Distance(..) | Self::Point(_) => Vec::new(),
            Self::Group(fields) => fields.clone(),
            Self::Highlight(highlight) => vec![Field::Attribute(highlight.attribute)],
        }
    }
}

/// Which fragments of a text to return.
#[derive(Clone, Debug, PartialEq)]
pub struct Highlight {
    /// The text.
    pub attribute: AttributeId,
    /// How it becomes tokens.
    pub analysis: Analysis,
    /// Scores each fragment as if it were the attribute's whole value. It reads nothing else.
    pub score: Score,
    /// The options that need no schema.
    pub options: HighlightOptions,
}

/// How a highlight's fragments are cut and described.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HighlightOptions {
    /// What a fragment is.
    pub fragmenting: Fragmenting,
    /// The most to return.
    pub limit: usize,
    /// The most code points of each.
    pub max_chars: Option<usize>,
    /// What offsets count, if any are wanted.
    pub offsets: Option<OffsetUnit>,
}

/// What an offset into a text counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[allow(missing_docs, reason = "named as in the API")]
pub enum OffsetUnit {
    #[serde(rename = "utf-8")]
    Utf8,
    #[serde(rename = "utf-16")]
    Utf16,
    #[serde(rename = "codepoints")]
    Codepoints,
}

/// A distance or a score, with the precision that it is ranked and shown in. All the scores of one
/// ranking have the same kind, but its distances need not. So compare them by [`Self::to_f64`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Measure {
    /// A distance, or a score that reads no attribute.
    Single(f32),
    /// A score that reads an attribute, whose values may differ only in their last digits.
    /// Or a distance that is too large or too small for 32 bits.
    Double(f64),
}

impl Measure {
    /// A distance as it is ranked and shown: in 32 bits, if those have its range.
    #[inline]
    pub fn of_distance(distance: f64) -> Self {
        let narrow = distance as f32;
        if narrow.is_normal() || distance == 0.0 {
            Self::Single(narrow)
        } else {
            Self::Double(distance)
        }
    }

    /// Its value, exactly.
    pub fn to_f64(self) -> f64 {
        match self {
            Self::Single(value) => value.into(),
            Self::Double(value) => value,
        }
    }

    /// Its value, rounded.
    pub fn to_f32(self) -> f32 {
        self.to_f64() as f32
    }
}

/// What a [`Computation`] gives for one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Computed {
    /// The distance of a vector that the row lacks.
    Null,
    /// A score or a distance.
    Number(Measure),
    /// Whether a filter matches.
    Bool(bool),
    /// Best first, and then in the order of the text.
    Fragments(Vec<Fragment>),
    /// The row's group under a fusion's `limit.per`. The fusion takes it out again.
    Group(Vec<Option<Scalar>>),
    /// Where the row is, in a query across namespaces.
    Namespace(Name),
    /// The row's vector for `limit.distinct`, which takes it out again.
    Point(Metric, Vector),
}

/// A piece of a text that matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    /// Trimmed of white space.
    pub text: String,
    /// Its element, if the attribute is an array.
    pub array_index: Option<usize>,
    /// Where it lies, and where its matches do, from the start of the value or element.
    pub offsets: Option<(Range<usize>, Vec<Range<usize>>)>,
}
