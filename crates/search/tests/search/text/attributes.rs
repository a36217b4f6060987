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
fn a_weight_or_a_constant_counts_in_full_beside_several_attributes() {
    let values = [(Some(1), Some(1)), (Some(4), Some(-3)), (Some(3), Some(-1))];
    let [group, signed] = [(GROUP, false), (SIGNED, true)]
        .map(|(id, signed)| Score::Attribute { field: Field::Attribute(id), signed });
    let times = |weight, part: &Score| Score::Product(weight, Box::new(part.clone()));
    let all_tie = vec![Score::Constant(1e250), times(1e220, &group), signed.clone()];
    assert_order(&values, &Score::Max(all_tie), &[0, 1, 2]);
    let larger = Score::Max(vec![group.clone(), signed.clone()]);
    let outweighed = vec![times(1e250, &larger), times(1e220, &signed)];
    assert_order(&values, &Score::Sum(outweighed), &[1, 2, 0]);
    let there_and_back = times(1e-200, &times(1e-200, &times(1e300, &larger)));
    assert_order(&values, &there_and_back, &[1, 2, 0]);
    // Each part would overflow if it were weighted before they cancel.
    let sum = Score::Sum(vec![times(1e307, &group), times(1e307, &signed)]);
    let at_least_0 = Score::Max(vec![Score::Constant(0.0), sum]);
    assert_order(&[values[1], values[2]], &times(8.0, &at_least_0), &[1, 0]);
    assert_order(&[(Some(3), Some(-3)), values[2]], &times(100.0, &at_least_0), &[1, 0]);
}

#[test]
fn a_flat_curve_orders_values_that_are_far_from_its_midpoint() {
    let values = [(Some(3), None), (Some(1), None), (Some(2), None)];
    let group = Score::Attribute { field: Field::Attribute(GROUP), signed: false };
    for (decays, expected) in [(true, [1, 2, 0]), (false, [0, 2, 1])] {
        for (midpoint, weight) in [(1e-310, 1.0), (1e300, 1e-30)] {
            let part = Box::new(Score::Product(weight, Box::new(group.clone())));
            let curve = Curve { decays, midpoint, exponent: 0.01 };
            assert_order(&values, &Score::Curve(curve, part), &expected);
        }
    }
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
fn a_score_tells_apart_integers_that_round_to_one_float() {
    const LONG: u64 = 1 << 60;
    // More rows round to one float than are read to settle a tie, and the last two are equal.
    let steps = (0..100).chain([99]);
    let values = Vec::from_iter(steps.map(|n| (Some(LONG + n), Some(-2 * n as i64))));
    let [group, signed] = [GROUP, SIGNED].map(Field::Attribute);
    let value = Score::Attribute { field: group, signed: false };
    let curve = |decays, part| {
        Score::Curve(Curve { decays, midpoint: 1e18, exponent: 1.0 }, Box::new(part))
    };
    let near = Score::Distance(signed, (-100.0).into());
    let (rising, falling) = ([99, 100, 98], [0, 1, 2]);
    for (score, expected) in [
        (value.clone(), rising),
        (Score::Product(1e-9, value.clone().into()), rising),
        (Score::Max(vec![Score::Constant(0.0), value.clone()]), rising),
        (Score::Max(vec![near.clone(), value.clone()]), rising),
        (Score::Distance(group, 0.5.into()), rising),
        (Score::Distance(group, 1e19.into()), falling),
        (Score::Distance(signed, 1e19.into()), rising),
        (curve(false, value.clone()), rising),
        (curve(true, value.clone()), falling),
        (curve(true, curve(true, value.clone())), rising),
        (
            Score::Sum(vec![Score::Attribute { field: signed, signed: true }, value.clone()]),
            falling,
        ),
        (curve(true, Score::Sum(vec![near, value.clone()])), [50, 49, 48]),
        // True ties still go to the lower id.
        (Score::Product(0.0, value.clone().into()), falling),
        (Score::Max(vec![Score::Constant(1e19), value]), falling),
    ] {
        assert_order(&values, &score, &expected);
    }
}
