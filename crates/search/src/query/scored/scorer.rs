//! Scores single documents that are already in hand, exactly as a ranking would have.

use freshet_format::{ReadError, Reader, Round};
use freshet_model::{Document, Filter, Measure, Score, Worth};

use super::formula::{Formula, TermScorer};
use super::terms::Gathering;
use crate::Snapshot;
use crate::query::scope::Scope;

pub(crate) struct DocumentScorer {
    formula: Formula,
    filters: Vec<Filter>,
    /// One for each keyword query, until they have all given their `scorers`.
    terms: Vec<Gathering>,
    scorers: Vec<Vec<TermScorer>>,
}

impl DocumentScorer {
    pub fn new(snapshot: &Snapshot, score: Score) -> Self {
        let (formula, filters) = Formula::new(score);
        if let Some(corpus) = snapshot.corpus() {
            let queries = formula.queries.iter();
            let scorers =
                queries.map(|(it, weight)| TermScorer::within(corpus, it, *weight)).collect();
            return Self { formula, filters, terms: Vec::new(), scorers };
        }
        let terms = formula.queries.iter().map(|_| Gathering::new(snapshot)).collect();
        Self { formula, filters, terms, scorers: Vec::new() }
    }

    /// Learns how rare each term is in the whole snapshot.
    pub(in crate::query) fn prepare(
        &mut self,
        scope: &mut Scope,
        reader: &Reader,
    ) -> Result<(), ReadError> {
        let mut round = Round::default();
        for ((query, _), terms) in self.formula.queries.iter().zip(&mut self.terms) {
            round.attempt(terms.prepare(query, scope, reader))?;
        }
        round.finish()?;
        for ((query, weight), terms) in self.formula.queries.iter().zip(self.terms.drain(..)) {
            let parts = terms.finish(query, &scope.snapshot, &mut scope.window)?;
            self.scorers.push(TermScorer::for_query(query, *weight, &parts));
        }
        Ok(())
    }

    /// It must have been prepared.
    pub fn score(&self, document: &Document) -> Measure {
        self.formula.measure(self.worth(document).to_f64())
    }

    /// The score by which `document` is ranked, if that may have more digits than are shown.
    pub fn long_worth(&self, document: &Document) -> Option<Worth> {
        self.worths(document).any(|worth| !worth.is_plain()).then(|| self.worth(document))
    }

    /// Those of the formula's functions.
    fn worths(&self, document: &Document) -> impl Iterator<Item = Worth> {
        self.formula.functions.iter().map(|it| it.worth_in(document))
    }

    fn worth(&self, document: &Document) -> Worth {
        let Formula { queries, filter_weights, .. } = &self.formula;
        assert_eq!(self.scorers.len(), queries.len(), "statistics come before scores");
        let mut values = Vec::new();
        for ((query, _), scorers) in queries.iter().zip(&self.scorers) {
            let first = values.len();
            values.resize(first + scorers.len(), 0.0);
            let texts = document.get(query.attribute).into_iter().flat_map(|value| value.texts());
            let (length, frequencies) = query.terms.frequencies(&query.analysis, texts);
            for (term, frequency) in frequencies {
                values[first + term] = scorers[term].score(frequency, length);
            }
        }
        let filters = self.filters.iter().zip(filter_weights);
        values.extend(filters.map(|(it, weight)| if it.matches(document) { *weight } else { 0.0 }));
        self.formula.evaluate(&values, &Vec::from_iter(self.worths(document)))
    }
}
