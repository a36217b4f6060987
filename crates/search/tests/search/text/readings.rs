//! Texts that can be read in many ways get the same answers from every kind of index as from the rows.

use std::sync::Arc;

use freshet_format::envelope;
use freshet_model::{AttributeId, Document, Id, Scalar, ScalarType, Schema, Value, Vectors};
use freshet_search::{Built, Checkpoint, Snapshot, check};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value as Json, json};

use crate::generate::attribute;
use crate::stored_format::Fixture;
use crate::table::Table;

/// Those of the attributes `t0`, `t1` and so on, which are arrays and all hold the same texts.
const SETTINGS: [&str; 5] = [
    r#"{"tokenizer": "legal"}"#,
    r#"{"tokenizer": "legal", "stemming": true, "remove_stopwords": true}"#,
    r#"{"tokenizer": "legal", "language": "french", "stemming": true, "ascii_folding": true}"#,
    r#"{"language": "spanish", "stemming": true, "remove_stopwords": true, "ascii_folding": true}"#,
    r#"{"stemming": true}"#,
];

const PIECES: &str = "U.|S.|C.|A.|I.|R.|v.|U|S|A|a|U.S.|S.C.|US|USC|IRS|I.R.|S.'s|US's|the|court|15|59½|59|1/2|\
    termination|terminated|terminal|termi-\nnation|party|parties|l'assureur|assureur|résiliée|resiliee|\
    re\u{301}silie\u{301}e|indemnización|indemnizacion|más|mas|affi\u{200c}davit|affidavit|Α.|Σ.|ας";

/// A segment of 150 such rows and 150 of plain words, as the last build without readings stored it.
const OUTDATED: &[u8] = include_bytes!("../../fixtures/outdated-texts.bin");

pub fn schema(is_searchable: bool) -> Schema {
    let attributes = SETTINGS.iter().enumerate().map(|(number, setting)| {
        let mut text = attribute(ScalarType::String, true, false);
        text.name = format!("t{number}");
        text.full_text_search = is_searchable.then(|| (*setting).into());
        text
    });
    Schema::new(ScalarType::Uint, Vec::new(), attributes.collect())
}

pub struct Dice(pub StdRng);

impl Dice {
    pub fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    /// Half of the texts have only initials.
    fn text(&mut self, most_words: usize) -> String {
        let pieces = Vec::from_iter(PIECES.split('|'));
        let (count, end) = (1 + self.below(most_words), [19, pieces.len()][self.below(2)]);
        Vec::from_iter((0..count).map(|_| pieces[self.below(end)])).join(" ")
    }

    pub fn documents(&mut self, ids: std::ops::Range<u64>) -> Vec<Document> {
        ids.map(|id| document(id, [self.text(12), self.text(3)])).collect()
    }

    fn unfinished(&mut self, most_words: usize) -> String {
        let text = self.text(most_words);
        text.chars().take(text.chars().count().saturating_sub(self.below(4)).max(1)).collect()
    }

    fn query(&mut self) -> Json {
        let (name, text) = (format!("t{}", self.below(SETTINGS.len())), self.text(4));
        let operator = ["BM25", "ContainsAllTokens", "ContainsAnyToken"][self.below(3)];
        let test = match self.below(4) {
            0 => json!([name, operator, text]),
            1 => json!([name, operator, self.unfinished(3), {"last_as_prefix": true}]),
            2 => json!([name, "ContainsTokenSequence", text]),
            _ => {
                let either = json!({"any": [{"prefix": self.unfinished(1)}, text]});
                let options = json!({"within": self.below(3), "ordered": self.below(2) == 0});
                json!([name, "ContainsNear", [either, self.text(2)], options])
            }
        };
        json!({"rank_by": test, "top_k": 1000})
    }
}

fn document(id: u64, texts: [String; 2]) -> Document {
    let value = Value::Array(texts.map(|it| Scalar::String(it.into())).into());
    let attributes = (0..SETTINGS.len() as u16).map(|it| (AttributeId(it), value.clone()));
    Document { id: Id(Scalar::Uint(id)), vectors: Vectors::NONE, attributes: attributes.collect() }
}

/// A table whose one segment has no text index.
fn unindexed(documents: Vec<Document>) -> Table {
    let mut table = Table::new(schema(false));
    table.write(documents, Vec::new());
    table.fold_all();
    table.schema = Arc::new(schema(true));
    table.write(Vec::new(), Vec::new());
    table
}

fn bind(table: &Table, query: &Json) -> Option<freshet_model::Query> {
    let (parsed, _) = freshet_api::parse_query(query.to_string().as_bytes()).unwrap();
    parsed.bind(&table.schema).ok()?.pop()
}

fn assert_agrees_with_its_rows(table: &Table, dice: &mut Dice, queries: usize) {
    let everything = bind(table, &json!({"top_k": 1000, "include_attributes": true})).unwrap();
    let rows = table.query(&everything).into_rows().into_iter();
    let (reference, mut answered) = (unindexed(rows.map(|it| it.document).collect()), 0);
    for request in (0..queries).map(|_| dice.query()) {
        // `ContainsNear` refuses a phrase of stop words.
        let Some(query) = bind(table, &request) else { continue };
        let expected = reference.query(&query).into_rows();
        assert!(table.query(&query).into_rows() == expected, "{request}");
        answered += usize::from(!expected.is_empty());
    }
    assert!(answered > queries / 2, "only {answered} queries found rows");
    for (segment, _) in table.snapshot.segments() {
        table.objects.read(|reader| check(&table.schema, segment.info(), reader));
    }
}

#[test]
fn indexes_agree_with_the_rows_on_every_reading_and_prefix() {
    let (mut table, dice) = (Table::new(schema(true)), &mut Dice(StdRng::seed_from_u64(1)));
    table.write(dice.documents(0..200), Vec::new());
    table.fold_all();
    table.write(dice.documents(150..300), Vec::new());
    assert_agrees_with_its_rows(&table, dice, 1000);
}

pub fn outdated() -> Table {
    let (Fixture(info, bytes), mut table) =
        (envelope::decode(OUTDATED).unwrap(), Table::new(schema(true)));
    table.objects.put(&Built { info: info.clone(), bytes });
    let (segments, schema) = ([table.objects.open(&info)], table.schema.clone());
    table.snapshot = table.objects.look_up(|ids, reader| {
        Snapshot::open(&Checkpoint::default(), schema.clone(), &segments, ids, reader)
    });
    table
}

#[test]
fn an_outdated_index_gives_the_answers_of_the_one_that_replaces_it() {
    let (mut table, dice) = (outdated(), &mut Dice(StdRng::seed_from_u64(2)));
    table.write(dice.documents(140..160), Vec::new());
    for is_outdated in [true, false] {
        let (segment, _) = table.snapshot.segments().next().unwrap();
        assert_eq!(segment.has_outdated_text_index(&table.schema), is_outdated);
        assert!(!segment.needs_text_index(&table.schema), "a large one would cause a 409");
        assert_agrees_with_its_rows(&table, dice, 400);
        table.merge(0..1);
    }
}

#[test]
fn an_outdated_index_spares_later_queries_the_rows_that_have_not_changed() {
    for operator in ["BM25", "ContainsTokenSequence"] {
        let mut table = outdated();
        table.write(Vec::new(), (0..150).map(|id| Id(Scalar::Uint(id))).collect());
        let query = json!({"rank_by": ["t0", operator, "no such words"], "top_k": 1});
        let query = bind(&table, &query).unwrap();
        let [first, second] = [(); 2].map(|()| table.query_from(table.fronts(), &query).1.bytes);
        assert!(second * 10 < first, "{operator} read {first} bytes, and then {second}");
    }
}

/// An inverter's table holds 200,000 terms, and it counts a stem's occurrences anew each time it is full.
#[test]
fn a_prefix_tells_the_words_of_one_stem_apart_among_very_many_terms() {
    let word = |id: u64| ["terminal", "termination", "terminal terminated"][id as usize % 7 % 3];
    let text = |id: u64| Vec::from_iter((0..500).map(|it| format!("w{id}x{it}"))).join(" ");
    let mut documents =
        Vec::from_iter((0..900).map(|id| document(id, [text(id), word(id).into()])));
    documents.iter_mut().for_each(|it| drop(it.attributes.drain(..4)));
    let mut table = unindexed(documents);
    table.merge(0..1);
    assert!(!table.snapshot.segments().any(|(it, _)| it.needs_text_index(&table.schema)));
    let filter = json!(["t4", "ContainsAllTokens", "terminat", {"last_as_prefix": true}]);
    let found = table.query(&bind(&table, &json!({"filters": filter, "top_k": 1000})).unwrap());
    let expected = (0..900).filter(|id| word(*id) != "terminal").map(|id| Id(Scalar::Uint(id)));
    assert!(found.into_rows().into_iter().map(|it| it.document.id).eq(expected));
}
