//! Answers from one snapshot that is divided among holders, against those of the whole snapshot.

use std::collections::BTreeMap;

use freshet_model::{
    Answer, Effort, Field, Filter, Id, Output, Query, Ranking, RecallTarget, Scalar, ScalarType,
    Vector,
};
use freshet_search::{
    Counting, Delta, Merged, PartSearch, Partial, Proximity, Seat, Shortlist, Snapshot, Statistics,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::generate::Generator;
use crate::operations::step;
use crate::parts::{nearest, sent};
use crate::shaping;
use crate::table::Table;

/// For each holder, every part that it has been told of: as the replica has it, and as the holder does.
pub struct Holders {
    told: BTreeMap<u128, Vec<(Snapshot, Snapshot)>>,
    random: StdRng,
    move_chance: f64,
    /// How many parts have been described as a difference from another, with no new segment.
    pub differences: usize,
}

impl Holders {
    pub fn new(seed: u64) -> Self {
        Self {
            told: BTreeMap::new(),
            random: StdRng::seed_from_u64(seed),
            move_chance: 0.1,
            differences: 0,
        }
    }

    /// Most segments stay with their holders, each of which learns its part from any that it had before.
    fn divide(&mut self, table: &Table, snapshot: &Snapshot) -> Vec<Snapshot> {
        let (own, others) = snapshot.divide(|info| {
            let has_moved = self.random.random_bool(self.move_chance);
            Some((info.contents.0 + u128::from(has_moved)) % 4).filter(|holder| *holder != 0)
        });
        let mut parts = vec![own];
        for (holder, part) in others {
            let told = self.told.entry(holder).or_default();
            let base = told[told.len().saturating_sub(12)..].choose(&mut self.random);
            let delta = sent(Delta::between(base.map(|it| &it.0), &part));
            let opened = Vec::from_iter(delta.new_segments().map(|it| table.objects.open(it)));
            self.differences += usize::from(opened.is_empty());
            let held = delta.apply(base.map(|it| &it.1), &opened).unwrap();
            parts.push(held.clone());
            told.push((part, held));
        }
        parts
    }

    /// Takes every step as a replica would.
    pub fn query(&mut self, table: &Table, snapshot: &Snapshot, query: &Query) -> Answer {
        let (queries, schema) = (std::slice::from_ref(query), snapshot.schema());
        let (mut parts, mut statistics) = (self.divide(table, snapshot), Statistics::default());
        for part in &parts {
            let mut counting = Counting::new(part.clone(), queries);
            statistics.merge(&sent(table.objects.read(|reader| counting.run(reader))));
        }
        let mut all = Partial::default();
        let mut bound = None;
        parts.sort_by_cached_key(|part| {
            let proximity = Proximity::new(part.clone(), queries);
            table.objects.read(|reader| proximity.run(reader)).to_bits()
        });
        for (part, number) in parts.iter_mut().zip(0..) {
            *part = statistics.apply(part, queries).unwrap();
            let mut search = PartSearch::new(
                part.clone(),
                query.clone(),
                Seat { number, follows_cursor: false },
            )
            .within(sent(bound));
            let partial = sent(table.objects.read(|reader| search.run(reader)).0);
            bound = bound.or(partial.bound());
            all.merge(partial, query, schema);
        }
        let origins = all.renumber(0);
        let (hits, projection) = match (all.finish(query, schema).unwrap(), &query.output) {
            (Merged::Hits(hits), Output::Rows { projection, .. }) => (hits, projection),
            (Merged::Answer(answer), _) => return answer,
            _ => panic!("hits for an aggregate"),
        };
        let rows = hits.into_iter().map(|hit| {
            let (part, id) = &origins[hit.position as usize];
            let mut search = Shortlist::fetch_by_id(
                parts[*part as usize].clone(),
                [id].into_iter(),
                projection.clone(),
            );
            let mut rows = table.objects.read(|reader| search.run(reader)).into_rows();
            hit.into_row(query, |_| rows.pop()).unwrap()
        });
        Answer::Rows(rows.collect())
    }

    /// Gives how many rows the answer has.
    pub fn check(&mut self, table: &Table, query: &Query) -> usize {
        let answer = self.query(table, &table.snapshot, query);
        assert!(answer == table.query(query), "{query:?}\n{answer:?}\n{:?}", table.query(query));
        answer.rows().len()
    }
}

#[test]
fn holders_give_the_answer_of_one_node_while_rows_change_and_segments_merge_and_move() {
    let (mut returned, mut differences) = (0, 0);
    for (seed, ids) in (0..24).zip([12, 100, 600, 3000].into_iter().cycle()) {
        let (mut generator, mut table) = shaping::start(seed, ids);
        let (mut holders, mut merging) = (Holders::new(seed), None);
        for _ in 0..25 {
            let (earlier, slow) = (table.snapshot.clone(), shaping::query(&mut generator));
            let expected = table.query(&slow);
            step(&mut table, &mut generator, &mut merging);
            for _ in 0..5 {
                returned += holders.check(&table, &shaping::query(&mut generator));
            }
            // A query that later ones have overtaken still sees the rows that they do not.
            assert!(holders.query(&table, &earlier, &slow) == expected, "{slow:?}");
        }
        differences += holders.differences;
    }
    assert!(returned > 5_000 && differences > 1_000, "{returned} {differences}");
}

/// With so many vectors to search for.
fn table_of_noise(queries: usize) -> (Table, Vec<Vector>) {
    let mut generator = Generator::new(3, ScalarType::Uint, Some(48), 16_000);
    let mut table = Table::new(generator.schema.clone());
    let mut documents = generator.changes(16_000, 0.0).0;
    let mut noise = || Vector((0..48).map(|_| generator.random.random::<f32>()).collect());
    // Each batch overwrites a part of the one before.
    for batch in (0..4)
        .map(|it| it * documents.len() / 5..(it + 2) * documents.len() / 5)
        .collect::<Vec<_>>()
    {
        documents[batch.clone()].iter_mut().for_each(|it| it.vectors = noise().into());
        table.write(documents[batch].into(), Vec::new());
        table.fold_all();
    }
    (table, (0..queries).map(|_| noise()).collect())
}

#[test]
fn approximate_searches_keep_their_recall() {
    let ((table, vectors), mut holders, mut found) = (table_of_noise(20), Holders::new(3), 0);
    for vector in vectors {
        let exact = table.query(&nearest(&vector, Effort::Exact, None, 0, 30));
        let answer = holders.query(
            &table,
            &table.snapshot,
            &nearest(&vector, Effort::Target(RecallTarget::HIGHEST), None, 0, 30),
        );
        found += answer.rows().iter().filter(|row| exact.rows().contains(row)).count();
    }
    assert!(found as f64 >= 0.99 * 600.0, "{found}");
}

#[test]
fn pages_of_an_approximate_search_fit_together_whatever_bound_each_had() {
    let (table, vectors) = table_of_noise(150);
    let mut holders = Holders { move_chance: 0.0, ..Holders::new(3) };
    for vector in vectors {
        let mut page = |offset, limit| {
            holders.query(
                &table,
                &table.snapshot,
                &nearest(&vector, Effort::Page, None, offset, limit),
            )
        };
        let mut paged = [0, 10, 20].map(|offset| page(offset, 10).into_rows()).concat();
        paged
            .sort_by_key(|row| (row.distance.unwrap().to_f64().to_bits(), row.document.id.clone()));
        assert_eq!(paged, page(0, 30).into_rows());
    }
}

/// Whether the parts share a bound depends on what their holders have cached.
#[test]
fn a_page_is_the_same_with_a_bound_or_without_however_the_segments_are_divided() {
    for (pages, whole) in pages_by_division(|_| {}) {
        assert_eq!(pages, [(); 3].map(|()| whole.clone()));
    }
}

/// Some divisions leave a holder so few matches that a whole namespace would measure them all.
#[test]
fn a_page_of_few_matches_is_the_same_however_the_segments_are_divided() {
    let ids = Vec::from_iter((0..16_000).step_by(70).map(Scalar::Uint));
    let filter = |query: &mut Query| query.filter = Some(Filter::In(Field::Id, ids.clone()));
    for ([bounded, unbounded, halved], _) in pages_by_division(filter) {
        assert_eq!([&unbounded, &halved], [&bounded; 2]);
    }
}

#[test]
fn a_page_with_a_limit_for_each_group_is_the_same_however_the_segments_are_divided() {
    let group = |query: &mut Query| {
        let Output::Rows { ranking, .. } = &mut query.output else { unreachable!() };
        let inner = Box::new(ranking.clone());
        *ranking = Ranking::PerGroup { ranking: inner, fields: vec![Field::Id], limit: 1 };
    };
    for ([_, quartered, halved], _) in pages_by_division(group) {
        assert_eq!(quartered, halved);
    }
}

/// For many queries, the page of four holders with a bound, of four without and of two, and that of one node.
fn pages_by_division(change: impl Fn(&mut Query)) -> Vec<([Vec<Id>; 3], Vec<Id>)> {
    let mut pages = Vec::new();
    let (table, vectors) = table_of_noise(300);
    let schema = table.snapshot.schema();
    for (vector, offset) in vectors.iter().flat_map(|it| [0, 10, 20].map(|offset| (it, offset))) {
        let query = &mut nearest(vector, Effort::Page, None, offset, 10);
        change(query);
        let page = |holders: u128, shares_bound: bool| {
            let (_, parts) = table.snapshot.divide(|info| Some(info.contents.0 % holders));
            let (mut all, mut bound) = (Partial::default(), None);
            for ((_, part), number) in parts.into_iter().zip(0..) {
                let search =
                    PartSearch::new(part, query.clone(), Seat { number, follows_cursor: false });
                let mut search = if shares_bound { search.within(bound) } else { search };
                let partial = sent(table.objects.read(|reader| search.run(reader)).0);
                bound = bound.or(partial.bound());
                all.merge(partial, query, schema);
            }
            let Merged::Hits(hits) = all.finish(query, schema).unwrap() else { panic!("no hits") };
            Vec::from_iter(hits.into_iter().map(|hit| hit.id))
        };
        let whole =
            Vec::from_iter(table.query(query).into_rows().into_iter().map(|it| it.document.id));
        pages.push(([page(4, true), page(4, false), page(2, false)], whole));
    }
    pages
}

#[test]
fn a_page_is_the_same_once_its_rows_are_indexed() {
    let (table, vectors) = table_of_noise(300);
    for (vector, limit) in vectors.iter().flat_map(|it| [10, 20, 30].map(|limit| (it, limit))) {
        // Rows that are not yet indexed are searched exactly.
        let page = |effort| table.query(&nearest(vector, effort, None, 0, limit));
        assert!(page(Effort::Page) == page(Effort::Exact));
    }
}

#[test]
fn a_row_that_one_page_misses_follows_its_cursor() {
    let (table, vectors) = table_of_noise(300);
    for (vector, limit) in vectors.iter().flat_map(|it| [10, 20, 30].map(|limit| (it, limit))) {
        let page =
            |effort, after| table.query(&nearest(vector, effort, after, 0, limit)).into_rows();
        let first = page(Effort::Page, None);
        let both = [page(Effort::Page, first.last()), first.clone()].concat();
        assert!(page(Effort::Exact, None).iter().all(|it| both.contains(it)));
    }
}
