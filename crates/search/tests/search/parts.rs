//! Answers that are merged from several parts, against those of one table with all their rows.

use std::collections::{BTreeMap, BTreeSet};

use freshet_format::encoding;
use freshet_model::{
    Aggregate, Answer, AttributeId, Cursor, Curve, Effort, Field, Filter, Output, Query, Ranking,
    RecallTarget, Row, Scalar, ScalarType, Score, Term, Value, Vector, VectorId,
};
use freshet_search::{Counting, Merged, PartSearch, Partial, Seat, Statistics};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::generate::{Generator, attribute, field, rows};
use crate::shaping;
use crate::table::Table;

/// The rows of one table, dealt out to several.
pub struct Parts {
    tables: Vec<Table>,
    random: StdRng,
}

/// As it arrives at another node.
pub fn sent<T: Serialize + DeserializeOwned>(value: T) -> T {
    let mut bytes = Vec::new();
    encoding::write(&value, &[], &mut bytes);
    encoding::read(&bytes, &[]).unwrap()
}

impl Parts {
    /// The parts differ much in size. Each has segments, a tail, and deleted copies of the others' rows.
    pub fn new(whole: &Table, count: usize, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut dealt = vec![Vec::new(); count];
        for document in whole.documents.values() {
            dealt[(random.random::<f64>().powi(3) * count as f64) as usize].push(document.clone());
        }
        let mut tables = Vec::new();
        for number in 0..count {
            let mut table = Table::new((*whole.schema).clone());
            let others = dealt.iter().skip(number + 1).flatten().take(20);
            table.write(others.clone().cloned().collect(), Vec::new());
            let mut own = dealt[number].clone();
            own.shuffle(&mut random);
            for batch in own.chunks(own.len() / 3 + 1) {
                table.write(batch.into(), Vec::new());
                if random.random_bool(0.7) {
                    table.fold_all();
                }
            }
            table.write(Vec::new(), others.map(|it| it.id.clone()).collect());
            tables.push(table);
        }
        Self { tables, random }
    }

    /// Takes every step as a coordinator would, with the parts replying in a random order.
    pub fn query(&mut self, query: &Query) -> Answer {
        let (queries, schema) = (std::slice::from_ref(query), &self.tables[0].schema);
        let mut statistics = Statistics::default();
        for table in &self.tables {
            let mut counting = Counting::new(table.snapshot.clone(), queries);
            statistics.merge(&sent(table.objects.read(|reader| counting.run(reader))));
        }
        let (mut searched, mut partials) = (Vec::new(), Vec::new());
        for (table, number) in self.tables.iter().zip(0..) {
            let snapshot = statistics.apply(&table.snapshot, queries).unwrap();
            let seat = Seat { number, follows_cursor: false };
            let mut search = PartSearch::new(snapshot.clone(), query.clone(), seat);
            let (partial, shortlist) = table.objects.read(|reader| search.run(reader));
            partials.push(partial);
            searched.push((snapshot, shortlist));
        }
        partials.shuffle(&mut self.random);
        // Some are merged on the way, as a node with several parts may do.
        let [mut all, mut some] = [Partial::default(), Partial::default()];
        for partial in partials {
            let into = if self.random.random() { &mut all } else { &mut some };
            into.merge(sent(partial), query, schema);
        }
        all.merge(sent(some), query, schema);

        let (hits, projection) = match (all.finish(query, schema).unwrap(), &query.output) {
            (Merged::Hits(hits), Output::Rows { projection, .. }) => (hits, projection),
            (Merged::Answer(answer), _) => return answer,
            _ => panic!("hits for an aggregate"),
        };
        let mut fetched = BTreeMap::new();
        for ((table, (snapshot, shortlist)), number) in self.tables.iter().zip(searched).zip(0..) {
            let won = hits.iter().filter(|hit| hit.part == number).map(|hit| hit.position);
            let mut search = shortlist.fetch(snapshot, &Vec::from_iter(won), projection.clone());
            let rows = table.objects.read(|reader| search.run(reader)).into_rows();
            fetched.extend(rows.into_iter().map(|row| (row.document.id.clone(), row)));
        }
        assert_eq!(fetched.len(), hits.len(), "just the winners are read");
        let rows =
            hits.iter().map(|hit| Row { distance: hit.distance, ..fetched[&hit.id].clone() });
        Answer::Rows(rows.collect())
    }

    /// Gives how many rows the answer has.
    pub fn check(&mut self, whole: &Table, query: &Query) -> usize {
        let answer = self.query(query);
        assert!(answer == whole.query(query), "{query:?}\n{answer:?}\n{:?}", whole.query(query));
        answer.rows().len()
    }
}

fn table_of(generator: &mut Generator) -> Table {
    let mut table = Table::new(generator.schema.clone());
    table.write(generator.changes(generator.ids, 0.0).0, Vec::new());
    table.fold_all();
    table
}

#[test]
fn every_exact_kind_of_query_gets_the_answer_of_one_table() {
    let mut returned = 0;
    for (seed, ids) in (0..48).zip([3, 12, 100, 600, 1500].into_iter().cycle()) {
        let (mut generator, _) = shaping::start(seed, ids);
        let whole = table_of(&mut generator);
        let mut parts = Parts::new(&whole, [1, 2, 3, 9][seed as usize % 4], seed);
        for _ in 0..60 {
            returned += parts.check(&whole, &shaping::query(&mut generator));
        }
    }
    assert!(returned > 10_000);
}

#[test]
fn sums_means_and_percentiles_of_floats_are_the_same_to_the_last_bit() {
    for seed in 0..10 {
        let mut generator = Generator::new(seed, ScalarType::Uint, None, 500);
        generator.add_attribute(attribute(ScalarType::Float, false, true), 1 << 20, 0.9);
        let (whole, term) = (table_of(&mut generator), || Term::Field(field(0)));
        let percentiles = [0.0, 0.37, 0.5, 1.0].map(|at| Aggregate::Percentile(term(), at));
        let all = percentiles.into_iter().chain([Aggregate::Sum(term()), Aggregate::Mean(term())]);
        let output = Output::Aggregates(all.map(|it| (String::new(), it)).collect());
        let filter = Some(generator.filter(0, field(0))).filter(|_| seed % 2 == 0);
        Parts::new(&whole, 7, seed).check(&whole, &Query { filter, output });
    }
}

#[test]
fn scores_that_differ_only_beyond_the_digits_shown_keep_their_order() {
    let mut generator = Generator::new(0, ScalarType::Uint, None, 300);
    generator.add_attribute(attribute(ScalarType::Uint, false, true), 1, 0.0);
    let mut documents = generator.changes(300, 0.0).0;
    for (document, nanos) in documents.iter_mut().zip(1 << 62..) {
        document.attributes = vec![(AttributeId(0), Value::Scalar(Scalar::Uint(nanos)))];
    }
    let mut whole = Table::new(generator.schema.clone());
    whole.write(documents, Vec::new());
    let value = Score::Attribute { field: field(0), signed: false };
    let decay = Curve { decays: true, midpoint: 1e18, exponent: 1.0 };
    for score in [Score::Curve(decay, value.clone().into()), value] {
        let query = rows(None, Ranking::Score(score), 40);
        assert_eq!(Parts::new(&whole, 4, 0).check(&whole, &query), 40);
    }
}

pub fn nearest(
    vector: &Vector,
    effort: Effort,
    after: Option<&Row>,
    offset: usize,
    limit: usize,
) -> Query {
    let cursor = |row: &Row| Cursor {
        distance: row.distance.unwrap().to_f64(),
        id: row.document.id.clone(),
    };
    let (attribute, after) = (VectorId::FIRST, after.map(cursor).map(Box::new));
    let ranking = Ranking::Nearest { attribute, vector: vector.clone(), effort, after };
    let filter =
        Some(Filter::Not(Filter::In(Field::Id, (0..50).map(Scalar::Uint).collect()).into()));
    Query {
        filter,
        output: Output::Rows { ranking, offset, limit, projection: Default::default() },
    }
}

#[test]
fn pages_after_a_cursor_pass_through_ties_as_in_one_table() {
    let mut generator = Generator::new(1, ScalarType::Uint, Some(2), 400);
    let (whole, vector) = (table_of(&mut generator), generator.vector(2));
    let (mut parts, mut paged) = (Parts::new(&whole, 5, 1), Vec::new());
    while let page @ [_, ..] =
        parts.query(&nearest(&vector, Effort::Exact, paged.last(), 0, 17)).rows()
    {
        paged.extend_from_slice(page);
        assert!(paged.len() <= 400);
    }
    assert_eq!(paged, whole.query(&nearest(&vector, Effort::Exact, None, 0, 400)).into_rows());
}

#[test]
fn approximate_searches_keep_their_recall_and_their_pages_fit_together() {
    const QUERIES: usize = 20;
    let mut generator = Generator::new(2, ScalarType::Uint, Some(48), 16_000);
    let mut documents = generator.changes(16_000, 0.0).0;
    let mut noise = || Vector((0..48).map(|_| generator.random.random::<f32>()).collect());
    documents.iter_mut().for_each(|document| document.vectors = noise().into());
    let vectors = Vec::from_iter((0..QUERIES).map(|_| noise()));
    let mut whole = Table::new(generator.schema.clone());
    whole.write(documents, Vec::new());
    let mut parts = Parts::new(&whole, 4, 2);
    let ids = |answer: Answer| {
        BTreeSet::from_iter(answer.into_rows().into_iter().map(|it| it.document.id))
    };
    let mut found = 0;
    for vector in &vectors {
        let deep = ids(parts.query(&nearest(vector, Effort::Page, None, 0, 30)));
        let plain = nearest(vector, Effort::Target(RecallTarget::HIGHEST), None, 0, 30);
        found += ids(parts.query(&plain))
            .intersection(&ids(whole.query(&nearest(vector, Effort::Exact, None, 0, 30))))
            .count();
        let pages = [0, 10, 20]
            .map(|offset| ids(parts.query(&nearest(vector, Effort::Page, None, offset, 10))));
        assert_eq!(BTreeSet::from_iter(pages.into_iter().flatten()), deep);
    }
    assert!(found as f64 >= 0.99 * (30 * QUERIES) as f64, "{found}");
}
