//! Times tantivy on one thread, with one segment in memory from which every tenth row is deleted.
//!
//! It reads `{"texts": [...], "queries": {kind: [...]}}` from standard input, and prints the size of
//! the index and, for each query, its time in each of three passes, in milliseconds.

use std::error::Error;
use std::time::Instant;

use serde_json::{Value, json};
use tantivy::collector::TopDocs;
use tantivy::query::{BooleanQuery, PhraseQuery, Query};
use tantivy::schema::{INDEXED, Schema, TEXT};
use tantivy::{Index, IndexWriter, Term, doc};

fn main() -> Result<(), Box<dyn Error>> {
    let input: Value = serde_json::from_reader(std::io::stdin().lock())?;
    let strings = |list: &Value| -> Vec<String> {
        list.as_array().into_iter().flatten().filter_map(|it| Some(it.as_str()?.into())).collect()
    };
    let mut schema = Schema::builder();
    let text = schema.add_text_field("text", TEXT);
    let digit = schema.add_u64_field("digit", INDEXED);
    let index = Index::create_in_ram(schema.build());
    let mut writer: IndexWriter = index.writer_with_num_threads(1, 2_000_000_000)?;
    for (row, body) in (0u64..).zip(strings(&input["texts"])) {
        writer.add_document(doc!(text => body, digit => row % 10))?;
    }
    writer.commit()?;
    writer.delete_term(Term::from_field_u64(digit, 0));
    writer.commit()?;

    let searcher = index.reader()?.searcher();
    let mut tokenizer = index.tokenizer_for_field(text)?;
    let mut report = json!({"bytes": searcher.space_usage()?.total().get_bytes()});
    for (kind, queries) in input["queries"].as_object().ok_or("no queries")? {
        let queries = strings(queries);
        let mut times = Vec::new();
        for query in (0..3).flat_map(|_| &queries) {
            let start = Instant::now();
            let mut terms = Vec::new();
            let mut tokens = tokenizer.token_stream(query);
            tokens.process(&mut |token| terms.push(Term::from_field_text(text, &token.text)));
            let query: Box<dyn Query> = if kind == "phrase" && terms.len() > 1 {
                Box::new(PhraseQuery::new(terms))
            } else {
                Box::new(BooleanQuery::new_multiterms_query(terms))
            };
            searcher.search(&query, &TopDocs::with_limit(10).order_by_score())?;
            times.push(start.elapsed().as_secs_f64() * 1000.0);
        }
        report[kind] = json!(Vec::from_iter(times.chunks(queries.len())));
    }
    println!("{report}");
    Ok(())
}
