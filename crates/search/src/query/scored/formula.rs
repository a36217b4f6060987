//! A score expression as a search evaluates it: weighted *leaves*, under sums, maxima and curves.
//!
//! A leaf is one term of a keyword query, one filter, or one function of a single attribute. Usually
//! no score exceeds the sum of its leaves, so that sum can rule a row out before its score is known.

use std::ops::{Range, RangeInclusive};

use freshet_model::{
    Bm25, Curve, Document, Field, Filter, MAX_SCORE, Measure, Number, Scalar, Score, SparseQuery,
    Worth,
};

use crate::corpus::Corpus;
use crate::index::text::{Ceiling, Terms};

/// The weights that a leaf can carry with no risk that its own arithmetic overflows or underflows.
const LEAF_WEIGHTS: RangeInclusive<f64> = 1e-200..=1e200;

/// How leaves combine. Weights have been multiplied into them, where that changes no score.
enum Node {
    Query(usize),
    Filter(usize),
    Function(usize),
    Sum(Vec<Node>),
    Max(Vec<Node>),
    /// With an outer weight and an inner one, whose product may be no float.
    Product(f64, f64, Box<Node>),
    /// With its weight, and the functions under it.
    Curve(Curve, f64, Range<usize>, Box<Node>),
}

/// A part of a score that depends on one attribute and nothing else.
pub(super) struct Function {
    pub field: Field,
    score: Score,
    weight: f64,
    is_under_decay: bool,
}

impl Function {
    /// Under a `Decay`, a null is worth NaN. That tells it from 0, which the curve would rank first.
    /// Such a formula is not bounded, so nothing but [`Formula::evaluate`] sees the worth.
    pub fn worth(&self, value: Option<Number>) -> Worth {
        if self.sparse().is_some() {
            return 0.0.into();
        }
        if self.is_under_decay && value.is_none() {
            return f64::NAN.into();
        }
        self.score.given_attribute(value).unwrap_or(0.0.into()).times(self.weight).clamped()
    }

    /// Set if it is the product with this, and so reads no number.
    pub fn sparse(&self) -> Option<&SparseQuery> {
        if let Score::Sparse(query) = &self.score { Some(query) } else { None }
    }

    /// Its worth where that `product` is known.
    pub fn weighted(&self, product: f64) -> f64 {
        (product * self.weight).min(MAX_SCORE)
    }

    pub fn worth_in(&self, document: &Document) -> Worth {
        match self.sparse() {
            Some(query) => self.weighted(query.dot(document.get(query.attribute))).into(),
            None => self.worth(document.scalar(self.field).and_then(Scalar::to_number)),
        }
    }
}

pub(super) struct Formula {
    root: Node,
    /// Each with its weight. Their terms are the first leaves, then the filters, then the functions.
    pub queries: Vec<(Bm25, f64)>,
    pub filter_weights: Vec<f64>,
    pub functions: Vec<Function>,
    /// The first leaf of each query, and then that of the filters.
    first_leaves: Vec<usize>,
    /// Whether no leaf is negative, and no score exceeds the sum of its leaves.
    pub is_bounded: bool,
}

impl Formula {
    /// Also gives the filters among the leaves, in order.
    pub fn new(score: Score) -> (Self, Vec<Filter>) {
        let mut filters = Vec::new();
        let mut formula = Self {
            root: Node::Sum(Vec::new()),
            queries: Vec::new(),
            filter_weights: Vec::new(),
            functions: Vec::new(),
            first_leaves: vec![0],
            is_bounded: true,
        };
        formula.root = formula.flatten(score, 1.0, &mut filters);
        (formula, filters)
    }

    fn flatten(&mut self, score: Score, weight: f64, filters: &mut Vec<Filter>) -> Node {
        if let Some(field) = score.sole_attribute() {
            self.is_bounded &= !score.may_be_negative();
            self.functions.push(Function { field, score, weight, is_under_decay: false });
            return Node::Function(self.functions.len() - 1);
        }
        let mut all = |parts: Vec<Score>| {
            parts.into_iter().map(|part| self.flatten(part, weight, filters)).collect()
        };
        match score {
            Score::Sum(parts) => Node::Sum(all(parts)),
            Score::Max(parts) => Node::Max(all(parts)),
            Score::Product(factor, part) => {
                let is_safe = LEAF_WEIGHTS.contains(&(weight * factor)) && !may_cancel(&part);
                if is_safe || weight == 0.0 || factor == 0.0 {
                    return self.flatten(*part, weight * factor, filters);
                }
                self.is_bounded = false;
                Node::Product(weight, factor, Box::new(self.flatten(*part, 1.0, filters)))
            }
            Score::Constant(value) => {
                let always = Box::new(Score::Filter(Filter::And(Vec::new())));
                self.flatten(Score::Product(value, always), weight, filters)
            }
            Score::Curve(curve, part) => {
                self.is_bounded = false;
                let first = self.functions.len();
                let part = Box::new(self.flatten(*part, 1.0, filters));
                self.functions[first..].iter_mut().for_each(|it| it.is_under_decay |= curve.decays);
                Node::Curve(curve, weight, first..self.functions.len(), part)
            }
            Score::Bm25(query) => {
                self.first_leaves.push(self.term_count() + query.terms.count());
                self.queries.push((query, weight));
                Node::Query(self.queries.len() - 1)
            }
            Score::Sparse(ref query) => {
                let field = Field::Attribute(query.attribute);
                self.functions.push(Function { field, score, weight, is_under_decay: false });
                Node::Function(self.functions.len() - 1)
            }
            Score::Filter(filter) => {
                filters.push(filter);
                self.filter_weights.push(weight);
                Node::Filter(filters.len() - 1)
            }
            Score::Attribute { .. } | Score::Distance(..) => unreachable!("each is a function"),
        }
    }

    pub fn term_count(&self) -> usize {
        self.first_leaves[self.queries.len()]
    }

    /// The score of a row whose terms and filters have these `values`, and whose functions these
    /// `worths`. They are always added in one order, so equal documents tie exactly, wherever they are stored.
    pub fn evaluate(&self, values: &[f64], worths: &[Worth]) -> Worth {
        let score = self.value_of(&self.root, values, worths);
        if score.to_f64() >= 0.0 && !score.is_plain() {
            return score;
        }
        // Adding zero turns -0 into +0, so that scores order as their bits do.
        self.measure(score.to_f64().max(0.0) + 0.0).to_f64().into()
    }

    /// A score as it is ranked and shown. Only attributes need more than 32 bits.
    pub fn measure(&self, score: f64) -> Measure {
        if self.functions.is_empty() {
            Measure::Single((score as f32).min(f32::MAX))
        } else {
            Measure::Double(score)
        }
    }

    fn value_of(&self, node: &Node, values: &[f64], worths: &[Worth]) -> Worth {
        let value = |part| self.value_of(part, values, worths);
        let is_null = |it: &Worth| it.to_f64().is_nan();
        match node {
            Node::Query(at) => {
                let sum: f64 =
                    values[self.first_leaves[*at]..self.first_leaves[at + 1]].iter().sum();
                let weight = self.queries[*at].1;
                if worths.is_empty() || weight == 0.0 {
                    return sum.into();
                }
                // The whole is not rounded, so this part is: its last bits would break true ties.
                (weight * f64::from((sum / weight) as f32)).into()
            }
            Node::Filter(at) => values[self.term_count() + at].into(),
            Node::Function(at) => worths[*at],
            Node::Sum(parts) => Worth::sum(parts.iter().map(value)),
            Node::Max(parts) => Worth::max(parts.iter().map(value)),
            Node::Product(outer, inner, part) => value(part).times(*inner).times(*outer),
            Node::Curve(_, _, read, _) if worths[read.clone()].iter().any(is_null) => 0.0.into(),
            Node::Curve(curve, weight, _, part) => value(part).under(*curve).times(*weight),
        }
    }
}

/// Whether `score` has a negative leaf. Once weighted, that and another could each overflow, though
/// their sum would not.
fn may_cancel(score: &Score) -> bool {
    match score {
        _ if score.sole_attribute().is_some() => score.may_be_negative(),
        Score::Sum(parts) | Score::Max(parts) => parts.iter().any(may_cancel),
        Score::Product(_, part) => may_cancel(part),
        _ => false,
    }
}

/// The BM25 formula for one term, with all that does not depend on the row worked out.
#[derive(Clone, Copy)]
pub(super) struct TermScorer {
    weight: f64,
    base: f64,
    per_token: f64,
}

impl TermScorer {
    /// One for each term of `query`, given what all the `parts` of a snapshot hold of them.
    pub fn for_query(query: &Bm25, weight: f64, parts: &[Terms]) -> Vec<Self> {
        let documents: f64 = parts.iter().map(|part| part.totals.documents as f64).sum();
        let length: f64 = parts.iter().map(|part| part.totals.length as f64).sum();
        let holding = |term| parts.iter().map(|part| f64::from(part.live_count(term))).sum();
        Self::with_counts(query, weight, documents, length, holding)
    }

    /// The same for a snapshot that is a part of `corpus`.
    pub fn within(corpus: &Corpus, query: &Bm25, weight: f64) -> Vec<Self> {
        let counts = corpus.counts(query);
        let holding = |term: usize| counts.holding[term] as f64;
        Self::with_counts(query, weight, counts.documents as f64, counts.length as f64, holding)
    }

    fn with_counts(
        query: &Bm25,
        weight: f64,
        documents: f64,
        length: f64,
        holding: impl Fn(usize) -> f64,
    ) -> Vec<Self> {
        let mean_length = length.max(1.0) / documents.max(1.0);
        let (k1, b, k3) = (query.parameters.k1, query.parameters.b, query.parameters.k3);
        let scorer = |(term, repeats): (usize, u32)| {
            let holding = holding(term);
            let rarity = (((documents - holding).max(0.0) + 0.5) / (holding + 0.5)).ln_1p();
            let emphasis = f64::from(repeats) * (k3 + 1.0) / (f64::from(repeats) + k3);
            Self {
                weight: weight * rarity * emphasis * (k1 + 1.0),
                // It is never 0, so that a row without the term does not score 0 / 0.
                base: (k1 * (1.0 - b)).max(f64::MIN_POSITIVE),
                per_token: k1 * b / mean_length,
            }
        };
        query.terms.repeats().enumerate().map(scorer).collect()
    }

    /// It rises with `frequency`, from 0 at 0, and falls with `length`.
    #[inline]
    pub fn score(self, frequency: u32, length: u32) -> f64 {
        self.score_of(frequency.into(), length)
    }

    /// As [`Self::score`].
    #[inline]
    pub fn score_of(self, frequency: f64, length: u32) -> f64 {
        self.weight * frequency / (frequency + self.base + self.per_token * f64::from(length))
    }

    /// No row under the `ceiling` scores more.
    #[inline]
    pub fn bound(self, ceiling: Ceiling) -> f64 {
        let damping =
            |(inverse, spacing): (f64, f64)| self.base * inverse + self.per_token * spacing;
        let lesser = |left: f64, right: f64| if left < right { left } else { right };
        self.weight / (1.0 + ceiling.best_cases().map(damping).fold(f64::INFINITY, lesser))
    }
}
