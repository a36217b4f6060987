//! Plants each kind of wrong answer, and each right answer that looks wrong.

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::ledger::Mix;
use super::*;
use crate::data::Source;

const ROWS: u32 = 500;
const METRIC: Metric = Metric::Cosine;
const WINDOW: Window = Window { sent: 100, answered: 200 };

struct Fixture {
    data: Dataset,
    ledger: Ledger,
}

impl Fixture {
    fn new() -> Self {
        let source = Source::WithText(Source::Generated { dimensions: 20 }.into());
        let data = Dataset::new(&source, vec![ROWS], 3).unwrap();
        Self { data, ledger: Ledger::new(ROWS) }
    }

    /// The exact answer over the rows as they were loaded.
    fn answer(&self, filter: Filter, top_k: usize) -> Answered {
        let (vector, _) = self.data.query(0, &mut SmallRng::seed_from_u64(1));
        let query = Query { namespace: 0, vector, filter, top_k };
        let mut answer = Answered { query, window: WINDOW, hits: Vec::new() };
        let matching = (0..ROWS).filter(|id| answer.matches(&self.data, *id, Some(0)));
        answer.hits = matching.map(|id| self.hit(&answer, id, 0)).collect();
        answer.hits.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        answer.hits.truncate(top_k);
        answer
    }

    /// An answer to a query for one id, showing it in `state`.
    fn showing(&self, id: u32, state: State) -> Answered {
        let mut answer = self.answer(Filter::Ids(vec![id]), 10);
        answer.hits = state.map(|version| self.hit(&answer, id, version)).into_iter().collect();
        answer
    }

    fn hit(&self, answer: &Answered, id: u32, version: u32) -> Hit {
        let mut vector = Vec::new();
        self.data.vector(answer.key(id, version), &mut vector);
        let text = self.data.text(answer.key(id, version)).map(Fingerprint::from);
        Hit { id, version, text, distance: METRIC.distance(&answer.query.vector, &vector).into() }
    }

    fn write(&mut self, id: u32, deletes: bool, begun: u64, fate: Fate) {
        let batch = self.ledger.begin_with(&[(id, deletes)], begun);
        self.ledger.settle(&batch, fate);
    }

    fn check(&self, answer: &Answered) -> Result<(), Wrong> {
        answer.check_rows(&self.data, METRIC)?;
        answer.check_history(&self.data, &self.ledger)
    }

    fn check_showing(&self, id: u32, state: State) -> Result<(), Wrong> {
        self.check(&self.showing(id, state))
    }

    fn recall(&self, answer: &Answered) -> Option<f64> {
        recall::recalls(&self.data, METRIC, &self.ledger, &[answer])[0]
    }
}

#[test]
fn text_that_is_missing_or_of_another_version_is_wrong() {
    let fixture = Fixture::new();
    let mut answer = fixture.showing(7, Some(0));
    for text in [None, fixture.hit(&answer, 7, 1).text] {
        answer.hits[0].text = text;
        assert_eq!(fixture.check(&answer), Err(Wrong::Text { id: 7 }));
    }
}

#[test]
fn exact_answers_pass_whether_full_or_short() {
    let fixture = Fixture::new();
    for top_k in [10, 400] {
        let answer = fixture.answer(Filter::Court(3), top_k);
        assert_eq!(fixture.check(&answer), Ok(()));
        assert_eq!(fixture.recall(&answer), Some(1.0));
    }
}

#[test]
fn a_spoiled_answer_is_caught() {
    let fixture = Fixture::new();
    let spoiled = |spoil: fn(&mut Answered)| {
        let mut answer = fixture.answer(Filter::Public(true), 10);
        spoil(&mut answer);
        fixture.check(&answer).unwrap_err()
    };
    assert_eq!(spoiled(|it| it.query.top_k = 9), Wrong::TooManyRows);
    assert!(matches!(spoiled(|it| it.hits.truncate(9)), Wrong::RowMissing { .. }));
    assert!(matches!(spoiled(|it| it.hits.swap(2, 3)), Wrong::OutOfOrder { .. }));
    assert!(matches!(spoiled(|it| it.hits[3] = it.hits[2]), Wrong::Duplicate { .. }));
    assert!(matches!(spoiled(|it| it.hits[9].distance += 0.001), Wrong::Distance { .. }));
    let other_filter = spoiled(|it| it.query.filter = Filter::Public(false));
    assert!(matches!(other_filter, Wrong::FilterNotMet { .. }));
}

#[test]
fn a_write_acknowledged_before_the_query_must_be_seen() {
    let mut fixture = Fixture::new();
    for (id, deletes) in [(1, false), (2, true), (ROWS, false)] {
        fixture.write(id, deletes, 10, Fate::Acknowledged(99));
    }
    assert_eq!(fixture.check_showing(1, Some(1)), Ok(()));
    assert_eq!(fixture.check_showing(2, None), Ok(()));
    assert_eq!(fixture.check_showing(1, Some(0)), Err(Wrong::Resurfaced { id: 1, version: 0 }));
    assert_eq!(fixture.check_showing(2, Some(0)), Err(Wrong::Resurfaced { id: 2, version: 0 }));
    assert_eq!(fixture.check_showing(ROWS, None), Err(Wrong::RowMissing { id: ROWS }));
    let aimed = fixture.answer(Filter::All, 10).check_aim(&fixture.ledger, ROWS, 1);
    assert_eq!(aimed, Err(Wrong::FreshRowMissing { id: ROWS }));
}

#[test]
fn a_concurrent_or_lost_write_may_be_seen_or_not() {
    for fate in [Fate::Acknowledged(100), Fate::Acknowledged(300), Fate::Unknown] {
        let mut fixture = Fixture::new();
        fixture.write(1, false, 10, fate);
        fixture.write(2, true, 10, fate);
        for (id, state) in [(1, Some(0)), (1, Some(1)), (2, Some(0)), (2, None)] {
            assert_eq!(fixture.check_showing(id, state), Ok(()));
        }
        assert_eq!(fixture.check_showing(1, None), Err(Wrong::RowMissing { id: 1 }));
    }
}

#[test]
fn a_refused_or_later_write_must_not_be_seen() {
    let mut fixture = Fixture::new();
    fixture.write(1, false, 10, Fate::Refused);
    fixture.write(2, false, 201, Fate::Unknown);
    let refused = Wrong::RefusedWriteSeen { id: 1, version: 1 };
    assert_eq!(fixture.check_showing(1, Some(1)), Err(refused));
    assert_eq!(fixture.check_showing(2, Some(1)), Err(Wrong::NeverWritten { id: 2, version: 1 }));
}

#[test]
fn no_row_has_two_writes_in_flight() {
    let (mut ledger, mut rng) = (Ledger::new(20), SmallRng::seed_from_u64(1));
    let mix = Mix { overwrites: 0.7, deletes: 0.3 };
    let batches = (0..50).flat_map(|_| ledger.begin(3, mix, 1, &mut rng).changes);
    let ids: std::collections::HashSet<u32> = batches.map(|change| change.id).collect();
    assert_eq!(ids.len(), 150);
}

#[test]
fn recall_counts_the_nearer_rows_that_were_live_and_missed() {
    let mut fixture = Fixture::new();
    let mut answer = fixture.answer(Filter::All, 13);
    let missed: Vec<Hit> = answer.hits.drain(..3).collect();
    assert_eq!(fixture.recall(&answer), Some(0.7));
    fixture.write(missed[0].id, true, 10, Fate::Acknowledged(20));
    fixture.write(missed[1].id, true, 300, Fate::Acknowledged(400));
    assert_eq!(fixture.recall(&answer), Some(0.8));
}
