//! Keyword search over random histories, against brute force.

mod attributes;
mod merging;
mod model;
mod parts;
mod readings;

use std::sync::Arc;

use freshet_format::{Block, BlockKey};
use freshet_model::text::{Phrase, Proximity, ScoredTerms, TextOptions, TokenRule, TokenTest};
use freshet_model::{
    AttributeId, Bm25, Computation, Computed, Curve, Document, Field, Filter, Id, Measure, Output,
    Query, Ranking, Scalar, ScalarType, Schema, Score, Value, Vector, Vectors,
};
use freshet_search::{IdLookups, Search, Segment, Snapshot, Widened, check};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::model::{Model, SETTINGS};
use crate::generate::{attribute, rows, vector_attribute};
use crate::table::{Memory, Table};

const TEXTS: [AttributeId; 2] = [AttributeId(0), AttributeId(1)];
const GROUP: AttributeId = AttributeId(2);
const SIGNED: AttributeId = AttributeId(3);

struct World {
    random: StdRng,
    table: Table,
    ids: u64,
}

impl World {
    fn new(seed: u64, ids: u64) -> Self {
        let text = |array| attribute(ScalarType::String, array, false);
        let signed = attribute(ScalarType::Int, false, !seed.is_multiple_of(3));
        let attributes =
            vec![text(false), text(true), attribute(ScalarType::Uint, false, true), signed];
        let vectors = Vec::from_iter(seed.is_multiple_of(2).then(|| vector_attribute(1)));
        let table = Table::new(Schema::new(ScalarType::Uint, vectors, attributes));
        Self { random: StdRng::seed_from_u64(seed), table, ids }
    }

    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    /// A few words are common, and thousands are rare.
    fn word(&mut self) -> String {
        let number = 3000f64.powf(self.random.random::<f64>().powi(2)) as u32;
        format!("{}{number}", if self.below(8) == 0 { 'W' } else { 'w' })
    }

    fn text(&mut self) -> Scalar {
        let most = [3, 12, 40][self.below(3)];
        Scalar::String(Vec::from_iter((0..self.below(most)).map(|_| self.word())).join(" ").into())
    }

    fn write(&mut self, count: usize) {
        let ids = (0..count).map(|_| Id(Scalar::Uint(self.random.random_range(0..self.ids))));
        let (mut upserts, mut deletes) = (Vec::new(), Vec::new());
        for id in std::collections::BTreeSet::from_iter(ids) {
            let mut attributes = vec![
                (TEXTS[0], Value::Scalar(self.text())),
                (TEXTS[1], Value::Array((0..self.below(3)).map(|_| self.text()).collect())),
                (GROUP, Value::Scalar(Scalar::Uint(self.below(4) as u64))),
                (SIGNED, Value::Scalar(Scalar::Int(self.below(40) as i64 - 20))),
            ];
            attributes.retain(|_| self.below(10) > 0);
            let vectors = match self.table.schema.vectors.len() {
                0 => Vectors::NONE,
                _ => Vector([self.below(1000) as f32].into()).into(),
            };
            match self.below(6) {
                0 => deletes.push(id),
                _ => upserts.push(Document { id, vectors, attributes }),
            }
        }
        self.table.write(upserts, deletes);
    }

    fn change_settings(&mut self) {
        for attribute in TEXTS {
            let setting = Some(SETTINGS[self.below(SETTINGS.len())].into());
            Arc::make_mut(&mut self.table.schema).attributes[attribute.0 as usize]
                .full_text_search = setting;
        }
        self.write(0);
    }

    fn step(&mut self) {
        let (segments, entries) = (self.table.segment_count(), self.table.log.len());
        match self.below(10) {
            0 => self.change_settings(),
            1 | 2 if entries > 0 => {
                let entries = 1 + self.below(entries);
                self.table.fold(entries);
            }
            3 | 4 if segments > 0 => {
                let (start, divisor) = (self.below(segments), 1 + self.below(3) as u64);
                let merged = self.table.build_split_merge(start..segments, divisor);
                self.table.publish_merge(merged);
            }
            5 => self.table.reopen(),
            _ => {
                let count = self.below(self.ids as usize / 2);
                self.write(count);
            }
        }
    }

    fn text_attribute(&mut self) -> (AttributeId, TextOptions) {
        let attribute = TEXTS[self.below(2)];
        (attribute, self.table.schema.attributes[attribute.0 as usize].text_options().unwrap())
    }

    fn terms(&mut self, most: usize) -> Vec<String> {
        let terms = (0..1 + self.below(most)).map(|_| self.word());
        Vec::from_iter(std::collections::BTreeSet::from_iter(terms))
    }

    fn filter(&mut self) -> Filter {
        let ((attribute, options), mut terms) = (self.text_attribute(), self.terms(3));
        let mut prefixes = Vec::from_iter((self.below(3) == 0).then(|| self.word()));
        let rule = match self.below(9) {
            0 => return Filter::In(Field::Attribute(GROUP), vec![Scalar::Uint(1)]),
            1 => return Filter::Not(Box::new(self.filter())),
            2 => return Filter::And(vec![self.filter(), self.filter()]),
            3 => return Filter::Or(vec![self.filter(), self.filter()]),
            4 => TokenRule::Any,
            5 => TokenRule::All,
            _ => {
                (terms, prefixes) = (vec!["w1".into(), "w2".into()], vec!["w3".into()]);
                let (gap, first) = (1 + self.below(2) as u64, self.below(2));
                let mut operands = vec![vec![Phrase::of_tokens(&[(first, 0), (1 - first, gap)])]];
                for _ in 0..self.below(3) {
                    operands.push(vec![Phrase::of_tokens(&[(self.below(3), 0)])]);
                }
                if self.below(3) == 0 {
                    let (operand, term) = (self.below(operands.len()), self.below(3));
                    operands[operand].push(Phrase::of_tokens(&[(term, 0)]));
                }
                let (within, ordered) = (self.below(4) as u32, self.below(2) == 0);
                TokenRule::Near(Proximity { operands, within, ordered })
            }
        };
        Filter::Tokens(
            attribute,
            Arc::new(TokenTest { analysis: options.analysis(), terms, prefixes, rule }),
        )
    }

    /// A part that reads an attribute, and may be negative.
    fn number(&mut self) -> Score {
        match self.below(6) {
            0 => Score::Attribute { field: Field::Id, signed: false },
            1 => Score::Attribute { field: Field::Attribute(GROUP), signed: false },
            2 => Score::Distance(Field::Attribute(SIGNED), model::ORIGIN.into()),
            3 => Score::Sum(vec![self.number(), self.score()]),
            _ => Score::Attribute { field: Field::Attribute(SIGNED), signed: true },
        }
    }

    fn curve(&mut self) -> Curve {
        Curve { decays: self.below(2) == 0, midpoint: 3.0, exponent: [1.0, 2.5][self.below(2)] }
    }

    fn score(&mut self) -> Score {
        let (attribute, options) = self.text_attribute();
        match self.below(14) {
            4 => Score::Curve(self.curve(), Box::new(self.number())),
            5 => Score::Curve(self.curve(), Box::new(self.score())),
            6 => Score::Max(vec![Score::Constant([0.0, 2.0][self.below(2)]), self.number()]),
            0 => Score::Sum(vec![self.score(), self.score()]),
            1 => Score::Max(vec![self.score(), self.score()]),
            2 => Score::Product([0.0, 0.3, 7.0][self.below(3)], Box::new(self.score())),
            3 => Score::Filter(self.filter()),
            _ => Score::Bm25(Bm25 {
                among: None,
                attribute,
                analysis: options.analysis(),
                parameters: options.parameters,
                terms: self.terms(7).into_iter().map(|it| (it, 1 + self.below(2) as u32)).collect(),
            }),
        }
    }

    fn query(&mut self) -> (Query, Score, usize) {
        let (filter, score) = ((self.below(2) == 0).then(|| self.filter()), self.score());
        let limit = [1, 3, 10, 10_000][self.below(4)];
        (rows(filter, Ranking::Score(score.clone()), limit), score, limit)
    }

    /// Gives how many rows the answer had.
    fn check_query(&mut self) -> usize {
        let (mut query, score, limit) = self.query();
        // Each row's score is also worked out from the row alone.
        let Output::Rows { projection, .. } = &mut query.output else { unreachable!() };
        projection.computed.push(("again".into(), Computation::Score(score.clone())));
        let keeps_zeros = model::reads_attribute(&score);
        let model = Model { schema: &self.table.schema, documents: &self.table.documents };
        let passes = |document| query.filter.as_ref().is_none_or(|it| model.passes(it, document));
        let scored = model.documents.values().zip(model.scores(&score));
        let scored =
            scored.filter(|(document, score)| (keeps_zeros || *score > 0.0) && passes(document));
        // A score that reads an attribute is not rounded to 32 bits.
        let rounded = |score: f64| if keeps_zeros { score } else { f64::from(score as f32) };
        let mut expected =
            Vec::from_iter(scored.map(|(it, score)| (it.id.clone(), rounded(score))));
        expected.sort_by(|left, right| right.1.total_cmp(&left.1));
        expected.truncate(limit);
        let warm = self.table.query_from(Arc::new(self.table.objects.blocks.clone()), &query).0;
        for answer in [self.table.query(&query), warm] {
            let rows = answer.into_rows();
            assert!(
                rows.iter().all(|it| it.computed[0].1 == Computed::Number(it.distance.unwrap()))
            );
            assert_eq!(rows.len(), expected.len(), "{query:?}");
            for (row, (id, score)) in rows.iter().zip(&expected) {
                // The model adds and multiplies in another order.
                let is_close = (row.distance.unwrap().to_f64() - score).abs() <= 1e-13 * score;
                assert!(row.document.id == *id && is_close, "{row:?} {id:?} {score} {query:?}");
            }
        }
        expected.len()
    }

    fn verify(&self) -> bool {
        let Table { objects, schema, snapshot, .. } = &self.table;
        snapshot
            .segments()
            .all(|(it, _)| objects.try_read(|reader| check(schema, it.info(), reader)).is_ok())
    }

    fn indexed(seed: u64, ids: u64) -> Self {
        let mut world = Self::new(seed, ids);
        world.change_settings();
        world.write(2 * ids as usize);
        world.table.fold_all();
        world
    }
}

fn run_history(seed: u64, ids: u64, steps: usize) {
    println!("seed {seed}");
    let mut world = World::new(seed, ids);
    // These rows are indexed before text search is turned on.
    world.write(ids as usize);
    world.table.fold_all();
    world.change_settings();
    let mut returned = 0;
    for _ in 0..steps {
        world.step();
        returned += (0..4).map(|_| world.check_query()).sum::<usize>();
    }
    assert!(returned > 0 && world.verify());
}

#[test]
fn small_random_histories_agree_with_brute_force() {
    (0..40).for_each(|seed| run_history(seed, 150, 30));
}

#[test]
fn histories_with_many_groups_and_pages_agree_with_brute_force() {
    (0..2).for_each(|seed| run_history(seed, 14_000, 12));
}

#[test]
fn large_indexed_segments_with_hidden_rows_agree_with_brute_force() {
    for seed in 0..2 {
        let mut world = World::indexed(seed, 14_000);
        world.write(500);
        assert!((0..40).map(|_| world.check_query()).sum::<usize>() > 0);
    }
}

#[test]
fn counts_that_are_remembered_stay_right_for_newer_and_older_snapshots() {
    let mut world = World::indexed(1, 14_000);
    let mut history = Vec::new();
    for count in [1500, 100, 100, 800, 100] {
        world.write(count);
        history.push((world.table.snapshot.clone(), world.table.documents.clone()));
    }
    for moment in [1, 2, 0, 4, 3, 1] {
        (world.table.snapshot, world.table.documents) = history[moment].clone();
        assert!((0..10).map(|_| world.check_query()).sum::<usize>() > 0);
    }
}

#[test]
fn a_text_of_more_than_65535_tokens_has_its_exact_length() {
    let mut world = World::indexed(1, 100);
    let text = Value::Scalar(Scalar::String("w1 w2 w3 w4 ".repeat(17_000).into()));
    let (id, attributes) = (Id(Scalar::Uint(1000)), vec![(TEXTS[0], text)]);
    world.table.write(vec![Document { id, vectors: Vectors::NONE, attributes }], Vec::new());
    world.table.fold_all();
    world.table.merge(0..2);
    let (attribute, options) = (TEXTS[0], world.table.schema.attributes[0].text_options().unwrap());
    let (analysis, parameters) = (options.analysis(), options.parameters);
    let score = Score::Bm25(Bm25 {
        among: None,
        attribute,
        analysis,
        parameters,
        terms: ScoredTerms::from_iter([("w4".into(), 1)]),
    });
    let model = Model { schema: &world.table.schema, documents: &world.table.documents };
    let best = model.scores(&score).into_iter().fold(0.0, f64::max) as f32;
    let answer = world.table.query(&rows(None, Ranking::Score(score), 1));
    assert!(answer.rows()[0].distance == Some(Measure::Single(best)) && world.verify());
}

#[test]
fn an_index_counts_no_word_for_another_reading() {
    let mut world = World::new(1, 4);
    let setting = Some(r#"{"tokenizer": "legal"}"#.into());
    Arc::make_mut(&mut world.table.schema).attributes[0].full_text_search = setting;
    let texts = ["the S. E. C. B sued", "Roe v. A. Smith", "the SECB then at last sued"];
    let documents = (0..).zip(texts).map(|(id, text)| {
        let attributes = vec![(TEXTS[0], Value::Scalar(Scalar::String(text.into())))];
        Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes }
    });
    world.table.write(documents.collect(), Vec::new());
    let options = world.table.schema.attributes[0].text_options().unwrap();
    let (attribute, analysis, parameters) = (TEXTS[0], options.analysis(), options.parameters);
    for _ in ["in the tail", "in a segment"] {
        for token in ["sued", "secb"] {
            let terms = ScoredTerms::from_iter([(token.into(), 1)]);
            let score = Score::Bm25(Bm25 { among: None, attribute, analysis, parameters, terms });
            let found = world.table.query(&rows(None, Ranking::Score(score), 9)).into_rows();
            assert!(found.len() == 2 && found[0].distance == found[1].distance);
        }
        world.table.fold_all();
    }
    assert!(world.verify());
}

/// Each row has its text in mixed case, and again with every sigma spelled as `s`.
#[test]
fn the_spellings_of_final_sigmas_are_one_token_in_every_index() {
    let mut world = World::new(1, 0);
    let words = ["φως", "ΦΩΣ", "της", "ΤΗΣ", "ΦΩΣ.της", "φως.ΤΗΣ", "φωσφορος", "το"];
    let plain = |text: &str| text.to_lowercase().replace(['σ', 'ς'], "s");
    let options = TextOptions::parse("true", None).unwrap();
    let (analysis, parameters) = (options.analysis(), options.parameters);
    let write = |world: &mut World, ids: u64| {
        let documents = (0..ids).map(|id| {
            let text = Vec::from_iter((0..6).map(|_| words[world.below(words.len())])).join(" ");
            let attributes = vec![
                (TEXTS[0], Value::Scalar(Scalar::String(text.as_str().into()))),
                (TEXTS[1], Value::Array([Scalar::String(plain(&text).into())].into())),
            ];
            Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes }
        });
        let documents = documents.collect();
        world.table.write(documents, Vec::new());
    };
    // The first segment has no text index, the second has many hidden rows, and the rest is the tail.
    for ids in [3000, 2500] {
        write(&mut world, ids);
        world.table.fold_all();
        for text in &mut Arc::make_mut(&mut world.table.schema).attributes[..2] {
            text.full_text_search = Some("true".into());
        }
    }
    write(&mut world, 600);
    let answers = |attribute, spell: &dyn Fn(&str) -> String| {
        let terms = Vec::from_iter(["τησ", "φωσ", "φωσ.τησ"].map(spell));
        let counted = terms.iter().map(|term| (term.clone(), 1)).collect();
        let mut scores = vec![Score::Bm25(Bm25 {
            among: None,
            attribute,
            analysis,
            parameters,
            terms: counted,
        })];
        let phrase = |last| {
            let operands = vec![vec![Phrase::of_tokens(&[(1, 0), (0, 1), (last, 2)])]];
            TokenRule::Near(Proximity { operands, within: 0, ordered: true })
        };
        for (prefixes, rule) in
            [(0, TokenRule::Any), (1, TokenRule::All), (0, phrase(2)), (1, phrase(3))]
        {
            let prefixes = vec![spell("φωσ"); prefixes];
            let test = TokenTest { analysis, terms: terms.clone(), prefixes, rule };
            scores.push(Score::Filter(Filter::Tokens(attribute, Arc::new(test))));
        }
        let answer = |score| world.table.query(&rows(None, Ranking::Score(score), 10_000));
        Vec::from_iter(scores.into_iter().map(|score| answer(score).into_rows()))
    };
    let (found, expected) = (answers(TEXTS[0], &str::to_owned), answers(TEXTS[1], &plain));
    assert!(found == expected && expected.iter().all(|rows| !rows.is_empty()) && world.verify());
}

#[test]
fn a_computed_keyword_score_is_never_judged_beside_entries_in_doubt() {
    let mut world = World::indexed(0, 10);
    let (attribute, options) = world.text_attribute();
    let (analysis, parameters, terms) =
        (options.analysis(), options.parameters, ScoredTerms::default());
    let mut query = rows(None, Ranking::Field { field: Field::Id, descending: false }, 1);
    assert!(Widened::new(query.clone()).is_some());
    let Output::Rows { projection, .. } = &mut query.output else { unreachable!() };
    let score = Score::Bm25(Bm25 { among: None, attribute, analysis, parameters, terms });
    projection.computed.push(("score".into(), Computation::Score(score)));
    assert!(Widened::new(query).is_none());
}

#[test]
fn a_merge_builds_a_missing_index_and_then_a_query_reads_little() {
    let mut world = World::new(0, 30_000);
    world.write(60_000);
    world.table.fold_all();
    Arc::make_mut(&mut world.table.schema).attributes[0].full_text_search = Some("true".into());
    world.write(0);
    let options = world.table.schema.attributes[0].text_options().unwrap();
    let (analysis, parameters, terms) =
        (options.analysis(), options.parameters, ScoredTerms::from_iter([("w700".into(), 1)]));
    let query = rows(
        None,
        Ranking::Score(Score::Bm25(Bm25 {
            among: None,
            attribute: TEXTS[0],
            analysis,
            parameters,
            terms,
        })),
        1,
    );
    let run = |table: &Table| {
        let needs = table.snapshot.segments().any(|(it, _)| it.needs_text_index(&table.schema));
        (needs, table.query_from(Arc::new(Memory::default()), &query))
    };
    let (needed, (scanned, scanning)) = run(&world.table);
    world.table.merge(0..1);
    let (needs, (indexed, searching)) = run(&world.table);
    assert!(needed && !needs && scanned == indexed);
    assert!(
        searching.bytes * 4 < scanning.bytes && searching.rounds <= 4,
        "{searching:?} {scanning:?}"
    );
}

#[test]
fn a_tie_at_the_end_of_a_cold_page_costs_no_further_round() {
    let mut world = World::new(1, 0);
    Arc::make_mut(&mut world.table.schema).attributes[0].full_text_search = Some("true".into());
    let document = |id: u64| {
        let text = match id {
            0 => "rare rare",
            5_000 | 10_000 => "rare word",
            _ => "other words that fill many blocks of rows",
        };
        let attributes = vec![(TEXTS[0], Value::Scalar(Scalar::String(text.into())))];
        Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes }
    };
    world.table.write((0..15_000).map(document).collect(), Vec::new());
    world.table.fold_all();
    let options = world.table.schema.attributes[0].text_options().unwrap();
    let (analysis, parameters) = (options.analysis(), options.parameters);
    let rounds = |limit| {
        let terms = ScoredTerms::from_iter([("rare".into(), 1)]);
        let score =
            Score::Bm25(Bm25 { among: None, attribute: TEXTS[0], analysis, parameters, terms });
        world.table.query_from(Arc::default(), &rows(None, Ranking::Score(score), limit)).1.rounds
    };
    assert_eq!(rounds(2), rounds(3));
}

#[test]
fn mutated_text_indexes_never_cause_a_panic() {
    let mut detected = 0;
    for seed in 0..4 {
        let mut world = World::indexed(seed, 400);
        let info = world.table.snapshot.segments().next().unwrap().0.info().clone();
        world.write(20);
        let (checkpoint, schema) = (world.table.snapshot.checkpoint(), world.table.schema.clone());
        let mut keys: Vec<BlockKey> = world.table.objects.blocks.keys().copied().collect();
        keys.sort();
        for _ in 0..1000 {
            // The two text indexes come last, with four blocks each, and then the directory.
            let key = keys[keys.len() - 1 - world.below(9)];
            let mut bytes = world.table.objects.blocks[&key].to_vec();
            let reach = bytes.len().min([200, usize::MAX][world.below(2)]);
            bytes[world.below(reach)] = [0, 0xff, world.random.random()][world.below(3)];
            if key == keys[keys.len() - 1] {
                let (body, checksum) = bytes.split_last_chunk_mut().unwrap();
                *checksum = crc32fast::hash(body).to_le_bytes();
            }
            let sound = world.table.objects.blocks.insert(key, Block::copy_of(&bytes)).unwrap();
            detected += usize::from(!world.verify());
            let opened = world.table.objects.try_read(|reader| {
                let segments = vec![Segment::open(&info, reader)?];
                Snapshot::open(
                    &checkpoint,
                    schema.clone(),
                    &segments,
                    &mut IdLookups::unbounded(),
                    reader,
                )
            });
            for snapshot in opened.iter().cycle().take(4) {
                let mut search = Search::new(snapshot.clone(), world.query().0);
                let _ = world.table.objects.try_read(|reader| search.run(reader));
            }
            world.table.objects.blocks.insert(key, sound);
        }
    }
    assert!(detected > 2000, "only {detected} were noticed");
}

#[test]
fn words_that_are_counted_among_some_rows_score_as_if_those_were_all() {
    let mut returned = 0;
    for (seed, ids) in (0..20).map(|seed| (seed, 150)).chain([(20, 14_000)]) {
        let mut world = World::indexed(seed, ids);
        for _ in 0..12 {
            world.step();
            let ((attribute, options), among) = (world.text_attribute(), world.filter());
            let (analysis, parameters) = (options.analysis(), options.parameters);
            let terms = world.terms(4).into_iter().map(|it| (it, 1)).collect();
            let counted = Some(Arc::new(among.clone()));
            let score =
                Score::Bm25(Bm25 { attribute, analysis, parameters, terms, among: counted });
            let (schema, mut documents) = (&world.table.schema, world.table.documents.clone());
            let all = Model { schema, documents: &world.table.documents };
            documents.retain(|_, document| all.passes(&among, document));
            let scores = Model { schema, documents: &documents }.scores(&score);
            let mut expected = Vec::from_iter(scores.into_iter().filter(|it| *it > 0.0));
            expected.sort_by(|left, right| right.total_cmp(left));
            let found =
                world.table.query(&rows(Some(among), Ranking::Score(score), 10)).into_rows();
            assert_eq!(found.len(), expected.len().min(10));
            for (row, score) in found.iter().zip(expected) {
                assert!((row.distance.unwrap().to_f64() - score).abs() <= 1e-6 * score, "{row:?}");
            }
            returned += found.len();
        }
    }
    assert!(returned > 100);
}
