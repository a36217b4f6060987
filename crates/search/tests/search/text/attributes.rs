//! Scores that read attributes.

use freshet_model::{Curve, Document, Field, Id, Ranking, Scalar, Score, Value, Vectors};

use super::{GROUP, SIGNED, World, rows};
use crate::table::Table;

/// Rows 0, 1, ... that have these values.
fn table_of(values: &[(Option<u64>, Option<i64>)]) -> Table {
    let document = |(&(group, signed), id): (&(Option<u64>, Option<i64>), u64)| {
        let cells = [(GROUP, group.map(Scalar::Uint)), (SIGNED, signed.map(Scalar::Int))];
        let cells = cells.into_iter().filter_map(|(id, it)| Some((id, Value::Scalar(it?))));
        Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes: cells.collect() }
    };
    let mut table = World::new(1, 1).table;
    table.write(values.iter().zip(0..).map(document).collect(), Vec::new());
    table
}

/// Checks the order of such rows, in the tail and in a segment.
#[track_caller]
fn assert_order(values: &[(Option<u64>, Option<i64>)], score: &Score, expected: &[u64]) {
    let mut table = table_of(values);
    for _ in 0..2 {
        let answer = table.query(&rows(None, Ranking::Score(score.clone()), expected.len()));
        let found = answer.into_rows().into_iter().map(|row| row.document.id.0);
        let expected = expected.iter().copied().map(Scalar::Uint);
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{score:?}");
        table.fold_all();
    }
}

fn decay(midpoint: f64, part: Score) -> Score {
    Score::Curve(Curve { decays: true, midpoint, exponent: 2.0 }, Box::new(part))
}

#[test]
fn a_score_keeps_the_precision_of_its_attributes() {
    const NOON: u64 = 1_767_268_800;
    let seconds = Vec::from_iter((0..50).map(|n| (Some(NOON + n), Some(0))));
    let field = Field::Attribute(GROUP);
    let (value, near) = (
        Score::Attribute { field, signed: false },
        Score::Distance(field, (NOON as f64 + 30.0).into()),
    );
    let other = Score::Distance(Field::Attribute(SIGNED), 1.0.into());
    assert_order(&seconds, &value, &[49, 48, 47]);
    assert_order(&seconds, &Score::Sum(vec![value, other]), &[49, 48, 47]);
    assert_order(&seconds, &decay(604_800.0, near), &[30, 29, 31]);
}

#[test]
fn a_decay_that_reads_a_null_scores_nothing() {
    let values = [(None, None), (Some(5), None), (Some(8), Some(8)), (Some(6), Some(5))];
    let [group, signed] =
        [GROUP, SIGNED].map(|id| Score::Distance(Field::Attribute(id), 5.0.into()));
    let at_least_0 = Score::Max(vec![Score::Constant(0.0), group.clone()]);
    assert_order(&values, &decay(1.0, at_least_0), &[1, 3, 2, 0]);
    for combine in [Score::Sum, Score::Max] {
        let both = combine(vec![group.clone(), signed.clone()]);
        assert_order(&values, &decay(1.0, both), &[3, 2, 0, 1]);
    }
}

#[test]
fn the_distance_between_long_integers_is_exact() {
    let values = Vec::from_iter((0..9).map(|n| (Some(u64::MAX - n), Some(i64::MIN + n as i64))));
    for (id, origin) in [(GROUP, Scalar::Uint(u64::MAX - 5)), (SIGNED, Scalar::Int(i64::MIN + 5))] {
        let distance = Score::Distance(Field::Attribute(id), origin.to_number().unwrap());
        assert_order(&values, &distance, &[0, 1, 2, 8]);
        assert_order(&values, &decay(1.0, distance), &[5, 4, 6, 3]);
    }
}

#[test]
#[should_panic(expected = "known bug long_integers_tie")]
fn a_score_tells_apart_integers_that_round_to_one_float() {
    let values = [0, 1].map(|it| (Some((1 << 60) + it), None));
    let score = Score::Attribute { field: Field::Attribute(GROUP), signed: false };
    let answer = table_of(&values).query(&rows(None, Ranking::Score(score), 2));
    assert_eq!(answer.rows().len(), 2);
    assert!(answer.rows()[0].document.id.0 == Scalar::Uint(1), "known bug long_integers_tie");
}
