//! A score expression as a search evaluates it: weighted *leaves*, under sums and maxima.
//!
//! A leaf is one term of a keyword query, or one filter. No score exceeds the sum of its leaves, so
//! that sum can rule a row out before its exact score is known.

use freshet_model::{Bm25, Filter, Score};

use super::terms::Terms;

/// Far above the greatest score that a reply can hold, and far below any overflow.
const MAX_WEIGHT: f64 = 1e200;

/// How leaves combine. Weights have been multiplied into them.
enum Node {
    Query(usize),
    Filter(usize),
    Sum(Vec<Node>),
    Max(Vec<Node>),
}

pub(super) struct Formula {
    root: Node,
    /// Each with its weight. Their terms are the first leaves, in order, and the filters follow.
    pub queries: Vec<(Bm25, f64)>,
    pub filter_weights: Vec<f64>,
    /// The first leaf of each query, and then that of the filters.
    first_leaves: Vec<usize>,
}

impl Formula {
    /// Also gives the filters among the leaves, in order.
    pub fn new(score: Score) -> (Self, Vec<Filter>) {
        let (queries, filter_weights, mut filters) = (Vec::new(), Vec::new(), Vec::new());
        let root = Node::Sum(Vec::new());
        let mut formula = Self { root, queries, filter_weights, first_leaves: vec![0] };
        formula.root = formula.flatten(score, 1.0, &mut filters);
        (formula, filters)
    }

    fn flatten(&mut self, score: Score, weight: f64, filters: &mut Vec<Filter>) -> Node {
        let mut all = |parts: Vec<Score>| {
            parts.into_iter().map(|part| self.flatten(part, weight, filters)).collect()
        };
        match score {
            Score::Sum(parts) => Node::Sum(all(parts)),
            Score::Max(parts) => Node::Max(all(parts)),
            Score::Product(factor, part) => {
                self.flatten(*part, (weight * factor).min(MAX_WEIGHT), filters)
            }
            Score::Bm25(query) => {
                self.first_leaves.push(self.term_count() + query.terms.len());
                self.queries.push((query, weight));
                Node::Query(self.queries.len() - 1)
            }
            Score::Filter(filter) => {
                filters.push(filter);
                self.filter_weights.push(weight);
                Node::Filter(filters.len() - 1)
            }
        }
    }

    pub fn term_count(&self) -> usize {
        self.first_leaves[self.queries.len()]
    }

    /// The score of a row whose leaves have these `values`. They are always added in one order, so
    /// equal documents tie exactly, wherever they are stored.
    pub fn evaluate(&self, values: &[f64]) -> f64 {
        self.value_of(&self.root, values)
    }

    fn value_of(&self, node: &Node, values: &[f64]) -> f64 {
        let value = |part| self.value_of(part, values);
        match node {
            Node::Query(at) => {
                values[self.first_leaves[*at]..self.first_leaves[at + 1]].iter().sum()
            }
            Node::Filter(at) => values[self.term_count() + at],
            Node::Sum(parts) => parts.iter().map(value).sum(),
            Node::Max(parts) => parts.iter().map(value).fold(0.0, f64::max),
        }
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
    pub fn for_query(query: &Bm25, weight: f64, parts: &[&Terms]) -> Vec<Self> {
        let documents: f64 = parts.iter().map(|part| part.totals.documents as f64).sum();
        let length: f64 = parts.iter().map(|part| part.totals.length as f64).sum();
        let mean_length = length.max(1.0) / documents.max(1.0);
        let (k1, b, k3) = (query.parameters.k1, query.parameters.b, query.parameters.k3);
        let scorer = |(term, (_, repeats)): (usize, &(String, u32))| {
            let holding: f64 = parts.iter().map(|part| f64::from(part.lists[term].1)).sum();
            let rarity = (((documents - holding).max(0.0) + 0.5) / (holding + 0.5)).ln_1p();
            let emphasis = f64::from(*repeats) * (k3 + 1.0) / (f64::from(*repeats) + k3);
            Self {
                weight: weight * rarity * emphasis * (k1 + 1.0),
                base: k1 * (1.0 - b),
                per_token: k1 * b / mean_length,
            }
        };
        query.terms.iter().enumerate().map(scorer).collect()
    }

    /// It rises with `frequency`, and falls with `length`.
    #[inline]
    pub fn score(self, frequency: u32, length: u32) -> f64 {
        let frequency = f64::from(frequency.max(1));
        self.weight * frequency / (frequency + self.base + self.per_token * f64::from(length))
    }
}
