use serde_json::{Value, json};

use super::Promise::{Durable, Exact, Linearizable, Recall, RefusalsApplyNothing};
use super::{Promise, Story};
use crate::check::corpus::Corpus;
use crate::check::keywords;
use crate::documents::{Document, Space, TextSearch};
use crate::request::{Filter, Load, Ranking, Request, Search, TOP_K};

const FIRST: Load = Load {
    stamp: 10,
    upserts: 0..500,
    deletes: 0..0,
    padding: 0,
    text_search: Some(TextSearch::Plain),
};
const SECOND: Load = Load { stamp: 11, upserts: 0..20, deletes: 20..30, ..FIRST };

/// Aimed at a row of the second batch.
fn search(ranking: Ranking) -> Search {
    Search {
        ranking,
        aim: (0, SECOND.stamp),
        space: Space::First,
        filter: Filter::None,
        totals: true,
    }
}

fn row(search: &Search, id: u64, stamp: u64) -> Value {
    let distance = Document::new(id, stamp).distance(search.space, &search.vector());
    json!({"id": id, "stamp": stamp, "$dist": distance})
}

/// The answer of a corpus that has had these batches, leaving out its `missed` nearest rows.
fn answer(search: &Search, loads: &[Load], missed: usize) -> Value {
    let mut corpus = Corpus::default();
    loads.iter().for_each(|load| corpus.apply(load));
    let (count, sum) = corpus.totals();
    for (_, id, _) in corpus.best(search).into_iter().take(missed) {
        corpus.apply(&Load { upserts: 0..0, deletes: id..id + 1, ..FIRST });
    }
    let rows: Value = corpus.best(search).iter().map(|best| row(search, best.1, best.2)).collect();
    json!({"rows": rows, "aggregations": {"count": count, "sum": sum}})
}

/// Both batches are sent, and the second gets `status`.
fn story(status: u16) -> Story {
    let mut story = Story::new();
    story.add(Request::Load(FIRST), 200, json!({}));
    story.fail(Request::Load(SECOND), status);
    story
}

fn broken(mut story: Story, search: &Search, answers: &[Value]) -> Vec<Promise> {
    for answer in answers {
        story.add(Request::Search(search.clone()), 200, answer.clone());
    }
    story.broken()
}

#[test]
fn a_search_sees_acknowledged_batches_and_no_refused_ones() {
    let search = search(Ranking::Exact);
    let (old, new) = ([answer(&search, &[FIRST], 0)], [answer(&search, &[FIRST, SECOND], 0)]);
    assert_eq!(broken(story(200), &search, &new), []);
    assert_eq!(broken(story(200), &search, &old), [Linearizable]);
    assert_eq!(broken(story(429), &search, &old), []);
    assert_eq!(broken(story(429), &search, &new), [RefusalsApplyNothing]);
    let mut audited = story(200);
    audited.audit();
    assert_eq!(broken(audited, &search, &old), [Durable]);
}

#[test]
fn a_batch_in_doubt_appears_whole_and_stays() {
    let search = search(Ranking::Exact);
    let (old, new) = (answer(&search, &[FIRST], 0), answer(&search, &[FIRST, SECOND], 0));
    let half = answer(&search, &[FIRST, Load { deletes: 0..0, ..SECOND }], 0);
    assert_eq!(broken(story(503), &search, &[old.clone(), new.clone()]), []);
    assert_eq!(broken(story(503), &search, &[new, old]), [Linearizable]);
    assert_eq!(broken(story(503), &search, &[half]), [Linearizable]);
}

#[test]
fn only_indexed_rows_of_an_approximate_search_may_be_missed() {
    let misses = |ranking, missed, unindexed: u64| {
        let mut answer = answer(&search(ranking), &[FIRST, SECOND], missed);
        answer["performance"] = json!({"exhaustive_search_count": unindexed});
        broken(story(200), &search(ranking), &[answer])
    };
    assert_eq!(misses(Ranking::Approximate, 1, 0), []);
    assert_eq!(misses(Ranking::Approximate, 2, 0), [Recall]);
    assert_eq!(misses(Ranking::Approximate, 0, 20), []);
    assert_eq!(misses(Ranking::Approximate, 1, 20), [Exact]);
    assert_eq!(misses(Ranking::Exact, 1, 0), [Exact]);
}

#[test]
fn good_recall_without_a_filter_does_not_hide_bad_recall_with_one() {
    let (mut story, plain) = (story(200), search(Ranking::Approximate));
    for _ in 0..20 {
        story.add(Request::Search(plain.clone()), 200, answer(&plain, &[FIRST, SECOND], 0));
    }
    let filtered = Search { filter: Filter::GroupBelow(50), ..plain };
    assert_eq!(broken(story, &filtered, &[answer(&filtered, &[FIRST, SECOND], 3)]), [Recall]);
}

#[test]
fn an_approximate_search_still_returns_live_matching_rows_in_order() {
    let search = Search { filter: Filter::Ids(0..100), ..search(Ranking::Approximate) };
    let with = |change: &dyn Fn(&mut Vec<Value>)| {
        let mut answer = answer(&search, &[FIRST, SECOND], 0);
        change(answer["rows"].as_array_mut().unwrap());
        broken(story(200), &search, &[answer])
    };
    let replace_last = |rows: &mut Vec<Value>, id| {
        rows[9] = row(&search, id, FIRST.stamp);
        rows.sort_by(|a, b| a["$dist"].as_f64().partial_cmp(&b["$dist"].as_f64()).unwrap());
    };
    assert_eq!(with(&|_| {}), []);
    assert_eq!(with(&|rows| _ = rows.pop()), [Exact]);
    assert_eq!(with(&|rows| rows.swap(3, 4)), [Exact]);
    assert_eq!(with(&|rows| rows[1] = rows[0].clone()), [Exact]);
    assert_eq!(with(&|rows| rows[0]["$dist"] = json!(0.0)), [Exact]);
    let (filtered_out, deleted) = (400, SECOND.deletes.start);
    assert_eq!(with(&|rows| replace_last(rows, filtered_out)), [Exact]);
    assert_eq!(with(&|rows| replace_last(rows, deleted)), [Linearizable]);
}

#[test]
fn a_search_of_the_second_vector_is_not_answered_by_the_first() {
    let first = search(Ranking::Exact);
    let second = Search { space: Space::Second, ..first.clone() };
    assert_eq!(broken(story(200), &second, &[answer(&second, &[FIRST, SECOND], 0)]), []);
    assert_eq!(broken(story(200), &second, &[answer(&first, &[FIRST, SECOND], 0)]), [Exact]);
}

#[test]
fn a_token_filter_follows_the_setting_that_is_in_force() {
    let search = Search { filter: Filter::Words([2, 5]), ..search(Ranking::Exact) };
    let other = Load { text_search: Some(TextSearch::CaseSensitive), ..SECOND };
    assert_eq!(broken(story(200), &search, &[answer(&search, &[FIRST, SECOND], 0)]), []);
    assert_eq!(broken(story(200), &search, &[answer(&search, &[FIRST, other], 0)]), [Exact]);
}

#[test]
fn keyword_scores_count_exactly_the_live_rows_and_leave_out_no_better_row() {
    const WORDS: [u8; 3] = [2, 5, 5];
    let search = Search { totals: false, ..search(Ranking::Keywords(WORDS)) };
    let scored_after = |second: Load, missed: usize| {
        let mut corpus = Corpus::default();
        corpus.apply(&FIRST);
        corpus.apply(&second);
        let row = |(id, score): (u64, f64)| {
            let stamp = if second.upserts.contains(&id) { second.stamp } else { FIRST.stamp };
            json!({"id": id, "stamp": stamp, "$dist": score})
        };
        let best = keywords::best(&corpus, &WORDS, &Filter::None).into_iter();
        let live = best.filter(|(id, _)| !SECOND.deletes.contains(id));
        let rows: Value = live.skip(missed).take(TOP_K).map(row).collect();
        broken(story(200), &search, &[json!({"rows": rows})])
    };
    assert_eq!(scored_after(SECOND, 0), []);
    assert_eq!(scored_after(SECOND, 1), [Exact]);
    assert_eq!(scored_after(Load { deletes: 0..0, ..SECOND }, 0), [Exact]);
    assert_eq!(scored_after(Load { text_search: Some(TextSearch::Tuned), ..SECOND }, 0), [Exact]);
}
