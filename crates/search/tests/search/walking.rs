//! Segments with so many matches that a search walks their clusters, and evaluates its filter only there.

use std::sync::Arc;

use freshet_format::Reader;
use freshet_model::{Effort, Filter, Ranking, ScalarType};
use freshet_search::Search;
use freshet_vector::RowCounts;

use crate::generate::{Generator, rows};
use crate::oracle;
use crate::table::Table;

/// A search that scores more codes than this has gone cluster by cluster.
const MAX_LISTED_ROWS: u64 = 4 * 2048;

#[test]
fn a_walk_finds_the_nearest_live_matches_of_any_filter() {
    let mut generator = Generator::new(1, ScalarType::Uint, Some(70), 20_000);
    (0..6).for_each(|_| generator.add_random_attribute());
    let mut table = Table::new(generator.schema.clone());
    let (upserts, deletes) = generator.changes(30_000, 0.0);
    table.write(upserts, deletes);
    table.fold_all();
    let (upserts, deletes) = generator.changes(2000, 0.5);
    table.write(upserts, deletes);

    let (blocks, mut walks) = (Arc::new(table.objects.blocks.clone()), 0);
    for trial in 0..150 {
        let favourite = generator.field(|_| true);
        let mut filter = generator.filter(trial % 4, favourite);
        // A filter with few matches would not be walked, but its opposite is.
        if trial % 3 == 0 {
            filter = Filter::Not(filter.into());
        }
        let (attribute, vector) = generator.query_vector().unwrap();
        let query = rows(
            Some(filter),
            Ranking::Nearest { attribute, vector, effort: Effort::USUAL, after: None },
            20,
        );
        let before = RowCounts::of_this_thread();
        let mut search = Search::new(table.snapshot.clone(), query.clone());
        let answer = search.run(&Reader::new(blocks.clone())).unwrap();
        oracle::check(&table.schema, &table.documents, &query, &answer);
        walks += usize::from(RowCounts::of_this_thread().since(before).scored > MAX_LISTED_ROWS);
    }
    assert!(walks >= 30, "only {walks} searches were walks");
}
