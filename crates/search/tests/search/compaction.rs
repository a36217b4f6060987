//! Tails of many small entries, which queries see as a few chunks.

use freshet_model::ScalarType;

use crate::generate::Generator;
use crate::oracle;
use crate::table::Table;

#[test]
fn small_entries_that_overwrite_each_other_are_searched_rightly_wherever_a_fold_cuts_them() {
    for seed in 0..8 {
        let mut generator = Generator::new(seed, ScalarType::Uint, Some(8), 120);
        (0..4).for_each(|_| generator.add_random_attribute());
        let mut table = Table::new(generator.schema.clone());
        for round in 1..150 {
            let rows = generator.pick(&[1, 3, 12]);
            let (upserts, deletes) = generator.changes(rows, 0.25);
            table.write(upserts, deletes);
            if round % 23 == 0 {
                table.fold(generator.pick(&[1, 2, 7, 16, 21]));
            }
            assert_eq!(table.snapshot.size().rows, table.documents.len() as u64);
            for query in (0..4).map(|_| generator.query(false)) {
                oracle::check(&table.schema, &table.documents, &query, &table.query(&query));
            }
        }
    }
}
