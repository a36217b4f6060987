//! Searches that share a pass over the tail.

use std::sync::Arc;

use freshet_format::{ReadError, Reader};
use freshet_model::ScalarType;
use freshet_search::Search;

use crate::generate::Generator;
use crate::oracle;
use crate::table::Table;

#[test]
fn searches_run_together_answer_as_they_would_alone_whatever_their_snapshots() {
    let mut generator = Generator::new(1, ScalarType::Uint, Some(24), 900);
    (0..4).for_each(|_| generator.add_random_attribute());
    let mut table = Table::new(generator.schema.clone());
    let mut cases = Vec::new();
    for entry in 0..8 {
        let (upserts, deletes) = generator.changes(200, 0.1);
        table.write(upserts, deletes);
        if entry % 3 == 2 {
            table.fold(1);
        }
        for _ in 0..20 {
            let query = generator.query(true);
            let search = Search::new(table.snapshot.clone(), query.clone());
            // Every third starts cold, and so drops out of the first pass.
            let memory = if cases.len() % 3 == 0 {
                Default::default()
            } else {
                table.objects.blocks.clone()
            };
            cases.push((search, Reader::new(Arc::new(memory)), query, table.documents.clone()));
        }
    }
    while !cases.is_empty() {
        let mut searches: Vec<_> =
            cases.iter_mut().map(|(search, reader, ..)| (search, &*reader)).collect();
        let mut results = Search::run_together(&mut searches).into_iter();
        cases.retain(|(_, reader, query, documents)| match results.next().unwrap() {
            Err(ReadError::Missing) => {
                let keys =
                    reader.take_missing().into_iter().map(|(object, block)| block.key(object));
                reader.pin(keys.map(|key| (key, table.objects.blocks[&key].clone())));
                true
            }
            answer => {
                oracle::check(&table.schema, documents, query, &answer.unwrap());
                false
            }
        });
    }
}
