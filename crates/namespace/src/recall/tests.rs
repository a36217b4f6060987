//! The measurements and the budget, on made-up queries whose recall is known.

use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::Instant;
use freshet_model::{
    Metric, Precision, RecallTarget, ScalarType, Schema, VectorAttribute, VectorId,
};
use freshet_storage::head::Generation;

use super::{Budget, Measurements, QueryClass, Subject};

const COST: Duration = Duration::from_millis(2);

fn schema(target: RecallTarget) -> Schema {
    let mut vector = VectorAttribute::new("vector", 2, Precision::F32, Metric::Cosine);
    vector.recall_target = Some(target);
    Schema::new(ScalarType::Uint, vec![vector], vec![])
}

fn audit(measurements: &Measurements, class: QueryClass, recall: f32) {
    let subject = Subject { generation: Generation(0), attribute: VectorId::FIRST, class };
    measurements.add(subject, recall, COST);
}

/// Serves queries on a node whose audits are free.
fn serve(measurements: &Measurements, class: QueryClass, recall: f32, count: usize) {
    for _ in 0..count {
        if measurements.count_query(VectorId::FIRST, class).is_some() {
            audit(measurements, class, recall);
        }
    }
}

#[test]
fn the_measured_recall_counts_each_class_by_its_traffic_and_exact_answers_too() {
    let measurements = Measurements::default();
    let classes = [QueryClass::new(10, false), QueryClass::new(100, true)];
    for (class, recall, audits) in [(classes[0], 0.9, 5), (classes[1], 0.6, 50)] {
        (0..audits).for_each(|_| audit(&measurements, class, recall));
    }
    for (class, queries) in [(classes[0], 700), (classes[1], 100)] {
        (0..queries).for_each(|_| _ = measurements.count_query(VectorId::FIRST, class));
    }
    (0..200).for_each(|_| measurements.count_exact_query(VectorId::FIRST));
    let measured = measurements.measured(&schema(RecallTarget::DEFAULT));
    assert_eq!((measured[0].recall, measured[0].audits), (Some(0.89), 55));
}

#[test]
fn queries_with_a_cluster_share_are_reported_apart_and_raise_no_alert() {
    let (measurements, schema) = (Measurements::default(), schema(RecallTarget::DEFAULT));
    serve(&measurements, QueryClass::new(10, false), 0.99, 1000);
    let before = measurements.measured(&schema).remove(0);
    serve(&measurements, QueryClass::WITH_CLUSTER_SHARE, 0.6, 1000);
    let after = measurements.measured(&schema).remove(0);
    assert_eq!((before.with_cluster_share, after.recall), (None, Some(0.99)));
    assert!(matches!(after.with_cluster_share, Some((0.6, 32..))) && after.audits == before.audits);
    assert!(measurements.margin(&schema) > 0.0 && measurements.lowest_recall() == Some(0.99));
}

#[test]
fn the_margin_is_measured_against_the_target_once_there_are_enough_audits() {
    let (measurements, class) = (Measurements::default(), QueryClass::new(10, false));
    let margin = |target| (100.0 * measurements.margin(&schema(target))).round();
    (0..31).for_each(|_| audit(&measurements, class, 0.93));
    assert_eq!(margin(RecallTarget::HIGHEST), 100.0);
    audit(&measurements, class, 0.93);
    let targets = [RecallTarget::LOWEST, RecallTarget::DEFAULT, RecallTarget::HIGHEST];
    assert_eq!(targets.map(margin), [3.0, -2.0, -6.0]);
}

#[test]
fn easy_queries_do_not_hide_a_rare_class_of_hard_ones() {
    let measurements = Measurements::default();
    for _ in 0..200 {
        serve(&measurements, QueryClass::new(10, false), 0.99, 19);
        serve(&measurements, QueryClass::new(10, true), 0.6, 1);
    }
    assert!(measurements.lowest_recall().unwrap() > 0.95);
    assert!(measurements.margin(&schema(RecallTarget::DEFAULT)) < -0.34);
}

#[test]
fn evidence_lasts_until_the_rows_are_replaced() {
    let measurements = Measurements::default();
    let audits = || measurements.measured(&schema(RecallTarget::DEFAULT))[0].audits;
    audit(&measurements, QueryClass::new(10, false), 0.6);
    measurements.follow(Generation(0));
    assert_eq!(audits(), 1);
    measurements.follow(Generation(1));
    assert_eq!(audits(), 0);
}

/// The seconds of audits that each of `keys` gets in a minute. Each key comes with the eagerness of its
/// queries, and they take turns to send a thousand a second.
fn audit_for_a_minute(budget: &Budget, start: Instant, keys: &[(Tenant, f32)]) -> Vec<f32> {
    let mut spent = vec![0.0; keys.len()];
    for (count, number) in (0..60_000).zip((0..keys.len()).cycle()) {
        let (key, eagerness) = keys[number];
        let now = start + Duration::from_millis(count.into());
        if budget.accepts(key, eagerness / super::budget::ticket(count), now) && budget.begin() {
            assert!(!budget.accepts(key, f32::MAX, now) && !budget.begin(), "one audit at a time");
            budget.finish(key, now, COST);
            spent[number] += COST.as_secs_f32();
        }
    }
    spent
}

fn minute(number: u64) -> Instant {
    Instant::default() + Duration::from_secs(60 * number)
}

#[test]
fn audits_settle_at_their_allowance_and_leave_a_reserve_for_an_eager_class() {
    let (budget, key) = (Budget::default(), Tenant(1));
    assert!(audit_for_a_minute(&budget, minute(0), &[(key, 0.25)])[0] < 3.0);
    assert!((1.6..2.0).contains(&audit_for_a_minute(&budget, minute(1), &[(key, 0.25)])[0]));
    assert!(!budget.accepts(key, 2.0, minute(2)) && budget.accepts(key, 64.0, minute(2)));

    budget.earn(Duration::from_secs(200));
    assert!(budget.accepts(key, 1.0, minute(2)));
}

#[test]
fn a_key_whose_namespaces_are_all_new_leaves_another_its_half_of_the_audits() {
    let (budget, keys) = (Budget::default(), [(Tenant(1), 256.0), (Tenant(2), 0.25)]);
    audit_for_a_minute(&budget, minute(0), &keys);
    let spent = audit_for_a_minute(&budget, minute(1), &keys);
    assert!(spent.iter().all(|seconds| (0.8..1.0).contains(seconds)), "{spent:?}");
}

#[test]
fn many_keys_together_get_no_more_audits_than_one() {
    let (budget, keys) = (Budget::default(), Vec::from_iter((1..=500).map(|it| (Tenant(it), 1.0))));
    let spent_in = |number| audit_for_a_minute(&budget, minute(number), &keys).iter().sum::<f32>();
    let spent = [0, 1].map(spent_in);
    assert!(spent[0] < 4.0 && (1.6..2.0).contains(&spent[1]), "{spent:?}");
}
