//! The tuning and the budget, on made-up queries whose recall at each effort is known.

use std::time::Duration;

use freshet_governor::Tenant;
use freshet_host::{Host, Instant};
use freshet_model::{
    Metric, Precision, RecallTarget, ScalarType, Schema, VectorAttribute, VectorId,
};
use freshet_search::Effort;
use freshet_storage::head::Generation;

use super::{Audit, Budget, QueryClass, Subject, Tuning};

const DEFAULT: RecallTarget = RecallTarget::DEFAULT;
const COST: Duration = Duration::from_millis(2);

/// A kind of query.
#[derive(Clone, Copy, Debug)]
struct Queries {
    depth: usize,
    /// The chance that the least effort misses a row. Each step leaves a quarter of it.
    missed: f32,
    /// Whether an answer's rows are all found together or not at all.
    are_copies: bool,
}

const EASY: Queries = Queries { depth: 10, missed: 0.01, are_copies: false };
const HARD: Queries = Queries { missed: 0.4, ..EASY };

impl Queries {
    fn missed_at(self, effort: Effort) -> f32 {
        if effort == Effort::FULL { 0.0 } else { self.missed * 0.25_f32.powi(effort.step() as i32) }
    }
}

/// A replica's tuning, and the queries that are sent to it.
struct Trial {
    tuning: Tuning,
    host: Host,
    class: QueryClass,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let class = QueryClass::new(10, false);
        Self { tuning: Tuning::default(), host: Host::virtual_time(seed), class }
    }

    fn effort(&self, target: RecallTarget) -> Effort {
        self.tuning.effort(VectorId::FIRST, target)
    }

    /// From 0 to 1.
    fn draw(&self) -> f32 {
        (self.host.random() % 1_000_000) as f32 / 1e6
    }

    fn audit(&self, queries: Queries) {
        let draws = if queries.are_copies { 1 } else { queries.depth };
        let rows: Vec<f32> = (0..draws).map(|_| self.draw()).collect();
        let recalls = std::array::from_fn(|step| {
            let missed = queries.missed_at(Effort::from_step(step));
            rows.iter().filter(|&&row| row >= missed).count() as f32 / draws as f32
        });
        let audit = Audit { depth: queries.depth, recalls, served: self.effort(DEFAULT) };
        let generation = self.tuning.generation();
        let subject = Subject { generation, attribute: VectorId::FIRST, class: self.class };
        self.tuning.add(subject, &audit, COST);
    }

    /// The efforts in force for `target` after each of so many audits.
    fn audits(&self, queries: Queries, count: usize, target: RecallTarget) -> Vec<Effort> {
        let audit = |_| {
            self.audit(queries);
            self.effort(target)
        };
        (0..count).map(audit).collect()
    }

    /// Serves queries on a node whose audits are free, and gives their mean recall.
    fn serve(&self, queries: Queries, count: usize) -> f32 {
        let serve = |_| {
            let effort = self.effort(DEFAULT);
            if self.tuning.count_query(VectorId::FIRST, self.class).is_some() {
                self.audit(queries);
            }
            effort
        };
        mean_recall(queries, &Vec::from_iter((0..count).map(serve)))
    }
}

fn mean_recall(queries: Queries, efforts: &[Effort]) -> f32 {
    1.0 - efforts.iter().map(|&it| queries.missed_at(it)).sum::<f32>() / efforts.len() as f32
}

#[tokio::test]
async fn every_target_is_held() {
    for (depth, missed) in [(1, 0.15), (1, 0.25), (10, 0.15), (10, 0.25), (100, 0.2)] {
        let queries = Queries { depth, missed, ..EASY };
        for target in RecallTarget::all() {
            let efforts = Trial::new(target.number() as u64).audits(queries, 4000, target);
            let missed = 1.0 - mean_recall(queries, &efforts[500..]);
            let allowed = 1.0 - target.share() as f32;
            assert!(missed <= allowed, "{queries:?} missed {missed} for {target:?}");
        }
    }
}

#[tokio::test]
async fn fewer_than_one_answer_in_a_hundred_is_poor_among_copies() {
    for seed in 0..10 {
        let queries = Queries { missed: 0.05, are_copies: true, ..EASY };
        let efforts = Trial::new(seed).audits(queries, 3000, DEFAULT);
        assert!(mean_recall(queries, &efforts[200..]) > 0.99, "seed {seed}");
    }
}

#[tokio::test]
async fn no_run_of_easy_audits_lowers_an_effort() {
    let (trial, flawless) = (Trial::new(0), Queries { missed: 0.0, ..EASY });
    let efforts = || Vec::from_iter(RecallTarget::all().map(|target| trial.effort(target)));
    let start = efforts();
    trial.audits(flawless, 2000, DEFAULT);
    assert_eq!(efforts(), start);

    trial.audits(HARD, 20, DEFAULT);
    let raised = efforts();
    assert!(raised[0] > start[0] && raised.is_sorted(), "{raised:?}");
    trial.audits(flawless, 2000, DEFAULT);
    assert_eq!(efforts(), raised);
}

#[tokio::test]
async fn ordinary_misses_do_not_raise_the_effort() {
    for depth in [1, 10, 100] {
        let efforts = Trial::new(0).audits(Queries { depth, missed: 0.003, ..EASY }, 5000, DEFAULT);
        assert_eq!(efforts.last(), Some(&Effort::LEAST), "at depth {depth}");
    }
}

#[tokio::test]
async fn at_top_one_a_run_of_lucky_audits_seldom_brings_the_recall_under_its_target() {
    let queries = Queries { depth: 1, missed: 0.9, ..EASY };
    let is_under_target = |&seed: &u64| {
        let mut trial = Trial::new(seed);
        trial.class = QueryClass::new(1, false);
        mean_recall(queries, &trial.audits(queries, 80, DEFAULT)[20..]) < 0.94
    };
    let unlucky = (0..400).filter(is_under_target).count();
    assert!(unlucky <= 4, "{unlucky} of 400");
}

#[tokio::test]
async fn a_steady_effort_seldom_changes() {
    let efforts = Trial::new(0).audits(Queries { missed: 0.12, ..EASY }, 5000, DEFAULT);
    let changes = efforts[500..].windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert!(changes <= 25, "{changes} changes");
}

#[tokio::test]
async fn a_few_hard_audits_outweigh_ten_thousand_easy_ones() {
    for (depth, audits) in [(1, 40), (10, 10), (100, 6)] {
        for seed in 0..10 {
            let (trial, hard) = (Trial::new(seed), Queries { depth, ..HARD });
            trial.audits(Queries { depth, ..EASY }, 10_000, DEFAULT);
            let efforts = trial.audits(hard, 2 * audits, DEFAULT);
            let recall = mean_recall(hard, &efforts[audits..]);
            assert!(recall > 0.9, "{recall} at depth {depth}, with seed {seed}");
        }
    }
}

#[tokio::test]
async fn the_measured_recall_counts_each_class_by_its_traffic_and_exact_answers_too() {
    let mut trial = Trial::new(0);
    let classes = [trial.class, QueryClass::new(100, true)];
    for (class, recall, audits) in [(classes[0], 0.9, 5), (classes[1], 0.6, 50)] {
        trial.class = class;
        let subject = Subject { generation: Generation(0), attribute: VectorId::FIRST, class };
        let audit = Audit { depth: 10, recalls: [recall; _], served: Effort::LEAST };
        (0..audits).for_each(|_| _ = trial.tuning.add(subject, &audit, COST));
    }
    for (class, queries) in [(classes[0], 700), (classes[1], 100)] {
        (0..queries).for_each(|_| _ = trial.tuning.count_query(VectorId::FIRST, class));
    }
    (0..200).for_each(|_| trial.tuning.count_exact_query(VectorId::FIRST));
    let vector = VectorAttribute::new("vector", 2, Precision::F32, Metric::Cosine);
    let measured = trial.tuning.measured(&Schema::new(ScalarType::Uint, vec![vector], vec![]));
    assert_eq!((measured[0].recall, measured[0].audits), (Some(0.89), 55));
}

#[tokio::test]
async fn easy_queries_do_not_hide_a_rare_class_of_hard_ones() {
    let mut trial = Trial::new(0);
    let (common, rare) = (trial.class, QueryClass::new(10, true));
    let round = |_| {
        trial.class = common;
        trial.serve(EASY, 19);
        trial.class = rare;
        trial.serve(HARD, 1)
    };
    let recall = (0..200).map(round).sum::<f32>() / 200.0;
    assert!(recall > 0.93, "{recall}");
}

#[tokio::test]
async fn evidence_lasts_until_the_rows_are_replaced() {
    let trial = Trial::new(0);
    trial.audits(HARD, 20, DEFAULT);
    trial.tuning.follow(Generation(0));
    assert!(trial.effort(DEFAULT) > Effort::LEAST);
    trial.tuning.follow(Generation(1));
    assert_eq!(trial.effort(DEFAULT), Effort::LEAST);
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
