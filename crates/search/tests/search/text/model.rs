//! Scores and token filters by brute force. Texts are plain words between spaces, so that finding
//! their tokens needs none of the code under test.

use std::collections::BTreeMap;

use freshet_model::text::{Proximity, TokenRule, TokenTest};
use freshet_model::{AttributeId, Bm25, Document, Field, Filter, Id, Scalar, Schema, Score};

/// The origin of every `Dist` in the random histories.
pub const ORIGIN: f64 = 7.5;

/// Each differs from the others in its tokens or its scores.
pub const SETTINGS: [&str; 4] = [
    "true",
    r#"{"max_token_length": 3}"#,
    r#"{"case_sensitive": true, "b": 1}"#,
    r#"{"k1": 3, "b": 0, "k3": 0.5}"#,
];

/// What a query asks of a document, worked out from its text alone.
pub struct Model<'a> {
    pub schema: &'a Schema,
    pub documents: &'a BTreeMap<Id, Document>,
}

impl Model<'_> {
    /// The words of each element, with `None` for one that is dropped.
    fn words(
        &self,
        document: &Document,
        attribute: AttributeId,
    ) -> Option<Vec<Vec<Option<String>>>> {
        let setting = self.schema.attributes[attribute.0 as usize].full_text_search.as_deref();
        let token = |word: &str| match setting {
            Some(setting) if setting == SETTINGS[1] && word.len() > 3 => None,
            Some(setting) if setting == SETTINGS[2] => Some(word.to_owned()),
            _ => Some(word.to_lowercase()),
        };
        let texts = document.get(attribute)?.texts();
        Some(texts.map(|text| text.split_whitespace().map(token).collect()).collect())
    }

    pub fn passes(&self, filter: &Filter, document: &Document) -> bool {
        let (attribute, test) = match filter {
            Filter::And(parts) => return parts.iter().all(|part| self.passes(part, document)),
            Filter::Or(parts) => return parts.iter().any(|part| self.passes(part, document)),
            Filter::Not(inner) => return !self.passes(inner, document),
            Filter::Tokens(attribute, test) => (*attribute, test),
            other => return other.matches(document),
        };
        let elements = self.words(document, attribute).unwrap_or_default();
        let tokens = || elements.iter().flatten().flatten();
        let prefixed = test.prefixes.iter().map(|it| tokens().any(|token| token.starts_with(it)));
        let mut found =
            test.terms.iter().map(|it| tokens().any(|token| token == it)).chain(prefixed);
        match &test.rule {
            TokenRule::Any => found.any(|found| found),
            TokenRule::All => found.all(|found| found),
            TokenRule::Each(_) | TokenRule::Joined => unreachable!("plain words have one reading"),
            TokenRule::Near(near) => elements.iter().any(|words| place(test, near, words, &[])),
        }
    }

    /// The score of every document, in order of id.
    pub fn scores(&self, score: &Score) -> Vec<f64> {
        self.or_zero(score, reads_attribute(score))
    }

    fn or_zero(&self, score: &Score, rounds_bm25: bool) -> Vec<f64> {
        self.values(score, rounds_bm25).into_iter().map(|value| value.unwrap_or(0.0)).collect()
    }

    /// `None` stands for a null attribute.
    fn values(&self, score: &Score, rounds_bm25: bool) -> Vec<Option<f64>> {
        let combine = |parts: &[Score], join: fn(f64, f64) -> f64| {
            let pairwise = |all: Vec<f64>, next: Vec<f64>| {
                all.into_iter().zip(next).map(|(left, right)| join(left, right)).collect()
            };
            parts.iter().map(|part| self.or_zero(part, rounds_bm25)).reduce(pairwise).unwrap()
        };
        let map = |values: Vec<Option<f64>>, change: &dyn Fn(f64) -> f64| {
            values.into_iter().map(|value| value.map(change)).collect()
        };
        let numbers = |field: Field| {
            let number = |document: &Document| match document.field(field)? {
                [Scalar::Int(number)] => Some(*number as f64),
                [Scalar::Uint(number)] => Some(*number as f64),
                other => panic!("not a number: {other:?}"),
            };
            self.documents.values().map(number).collect()
        };
        let scores: Vec<f64> = match score {
            Score::Sum(parts) => combine(parts, |left, right| left + right),
            Score::Max(parts) => combine(parts, f64::max),
            Score::Sparse(_) => unreachable!("the conformance tests have a model of this"),
            Score::Constant(value) => vec![*value; self.documents.len()],
            Score::Filter(filter) => {
                self.documents.values().map(|it| f64::from(self.passes(filter, it))).collect()
            }
            Score::Bm25(query) if rounds_bm25 => {
                self.bm25(query).into_iter().map(|it| f64::from(it as f32)).collect()
            }
            Score::Bm25(query) => self.bm25(query),
            Score::Product(weight, part) => {
                return map(self.values(part, rounds_bm25), &|it| it * weight);
            }
            Score::Attribute { field, .. } => return numbers(*field),
            Score::Distance(field, origin) => {
                assert_eq!(*origin, ORIGIN.into());
                return map(numbers(*field), &|it| (it - ORIGIN).abs());
            }
            Score::Curve(curve, part) => {
                let mut values = self.values(part, rounds_bm25);
                for leaf in part.leaves().into_iter().filter(|_| curve.decays) {
                    let pairs = values.iter_mut().zip(self.values(leaf, rounds_bm25));
                    pairs.for_each(|(value, of_leaf)| *value = of_leaf.and(*value));
                }
                return map(values, &|x| {
                    let [x, m] = [x.max(0.0), curve.midpoint].map(|it| it.powf(curve.exponent));
                    (if curve.decays { m } else { x }) / (x + m)
                });
            }
        };
        scores.into_iter().map(Some).collect()
    }

    fn bm25(&self, query: &Bm25) -> Vec<f64> {
        let tokens =
            |it| Some(self.words(it, query.attribute)?.into_iter().flatten().flatten().collect());
        let texts: Vec<Option<Vec<String>>> = self.documents.values().map(tokens).collect();
        let length = |text: &Vec<String>| text.len().max(1) as f64;
        let count = texts.iter().flatten().count() as f64;
        let mean = texts.iter().flatten().map(length).sum::<f64>() / count;
        let (k1, b, k3) = (query.parameters.k1, query.parameters.b, query.parameters.k3);
        let mut scores = vec![0.0; texts.len()];
        for (term, repeats) in &query.terms.tokens {
            let holding = texts.iter().flatten().filter(|text| text.contains(term)).count() as f64;
            let rarity = (1.0 + (count - holding + 0.5) / (holding + 0.5)).ln();
            let emphasis = f64::from(*repeats) * (k3 + 1.0) / (f64::from(*repeats) + k3);
            for (score, text) in scores.iter_mut().zip(&texts) {
                let Some(text) = text else { continue };
                let frequency = text.iter().filter(|token| *token == term).count() as f64;
                let damping = k1 * (1.0 - b + b * length(text) / mean);
                *score += rarity * emphasis * frequency * (k1 + 1.0) / (frequency + damping);
            }
        }
        scores
    }
}

/// Tries every place for each phrase after those that are `placed`, as ranges of `words`.
fn place(
    test: &TokenTest,
    near: &Proximity,
    words: &[Option<String>],
    placed: &[(usize, usize)],
) -> bool {
    let Some(phrases) = near.operands.get(placed.len()) else {
        let (start, end) = (placed.iter().map(|it| it.0).min(), placed.iter().map(|it| it.1).max());
        let taken: usize = placed.iter().map(|(start, end)| end - start).sum();
        return end.unwrap() - start.unwrap() - taken <= near.within as usize;
    };
    let mut places = phrases.iter().flat_map(|it| (0..words.len()).map(move |start| (it, start)));
    places.any(|(phrase, start)| {
        let phrase = phrase.to_tokens().unwrap();
        let end = start + phrase.last().unwrap().1 as usize + 1;
        let is_at = |(term, offset): &(usize, u64)| {
            let word = words.get(start + *offset as usize).and_then(Option::as_ref);
            word.is_some_and(|word| match term.checked_sub(test.terms.len()) {
                Some(prefix) => word.starts_with(&test.prefixes[prefix]),
                None => *word == test.terms[*term],
            })
        };
        phrase.iter().all(is_at)
            && placed.iter().all(|it| it.1 <= start || (!near.ordered && end <= it.0))
            && place(test, near, words, &[placed, &[(start, end)]].concat())
    })
}

/// Such a score is not rounded to 32 bits, but each `BM25` in it is.
pub fn reads_attribute(score: &Score) -> bool {
    score.leaves().iter().any(|it| matches!(it, Score::Attribute { .. } | Score::Distance(..)))
}
