//! A filter that reads rows is tried on the best rows first. The answers are those of testing every row.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use freshet_model::{Document, Name, Projection, Query, Row};
use freshet_search::{Merged, PartSearch, Seat};
use rand::prelude::*;
use serde_json::{Value as Json, json};

use crate::table::{Memory, Table};

/// Two segments and a tail. Each row has a `code` of four digits, which is also the number `n`.
static TABLE: LazyLock<(Table, Arc<Memory>)> = LazyLock::new(|| {
    let mut random = StdRng::seed_from_u64(0);
    let row = |id: u32| {
        let (n, vector): (u32, [f32; 16]) = (random.random_range(0..10_000), random.random());
        json!({"id": id, "vector": vector, "n": n, "code": format!("{n:04}{:200}", "")})
    };
    let body = json!({
        "upsert_rows": Vec::from_iter((0..12_000).map(row)),
        "schema": {"code": {"type": "string", "regex": true}},
        "distance_metric": "euclidean_squared",
    });
    let Ok(freshet_api::Write::Batch(request)) =
        freshet_api::parse_write(body.to_string().as_bytes())
    else {
        panic!("it is a batch")
    };
    let batch = request.bind(&Name::new("test").unwrap(), None).unwrap().unwrap();
    let mut table = Table::new((*batch.schema).clone());
    let documents: Vec<Document> = batch.upserts;
    for part in documents.chunks(5_900) {
        table.fold_all();
        table.write(part.to_vec(), vec![]);
    }
    let blocks = Arc::new(table.objects.blocks.clone());
    (table, blocks)
});

fn bind(rank_by: &Json, filter: &Json, offset: usize, top_k: usize) -> Query {
    let body = json!({
        "rank_by": rank_by, "filters": filter, "offset": offset, "top_k": top_k, "include_attributes": ["n"],
    });
    let (request, _) = freshet_api::parse_query(body.to_string().as_bytes()).unwrap();
    request.bind(&TABLE.0.schema).unwrap().remove(0)
}

fn page(rank_by: &Json, filter: &Json, offset: usize, top_k: usize) -> Vec<Row> {
    TABLE.0.query_from(TABLE.1.clone(), &bind(rank_by, filter, offset, top_k)).0.into_rows()
}

/// Each with one that says the same to an index. They pass from most rows to none.
fn filters() -> Vec<(Json, Json)> {
    let below = [("^[0-4]", 5_000), ("^0", 1_000), ("^0[0-2]", 300), ("^000", 10), ("x", 0)];
    let pair = |(regex, end)| (json!(["code", "Regex", regex]), json!(["n", "Lt", end]));
    let nest = |it| json!(["Not", ["Or", [it, ["id", "Lt", 100]]]]);
    let nested = below.map(pair).map(|(reading, indexed)| (nest(reading), nest(indexed)));
    [below.map(pair), nested].concat()
}

fn nearest(kind: &str) -> Json {
    json!(["vector", kind, vec![0.3; 16]])
}

#[test]
fn exact_rankings_give_the_same_pages_as_under_an_indexed_filter() {
    let score = json!(["Max", [0, ["Attribute", "n"]]]);
    for rank_by in [nearest("kNN"), json!(["id", "desc"]), json!(["n", "desc"]), score] {
        for (reading, indexed) in filters() {
            for (offset, top_k) in [(0, 1), (0, 10), (5, 30), (25, 100), (200, 10), (0, 2_000)] {
                let [found, expected] =
                    [&reading, &indexed].map(|it| page(&rank_by, it, offset, top_k));
                assert!(found == expected, "{rank_by} {reading} {offset} {top_k}");
            }
        }
    }
}

#[test]
fn approximate_pages_share_no_row_and_find_the_nearest() {
    for (filter, indexed) in filters() {
        let pages = (0..150).step_by(10).map(|offset| page(&nearest("ANN"), &filter, offset, 10));
        let found = Vec::from_iter(pages.flatten().map(|row| row.document.id));
        let (distinct, exact) =
            (BTreeSet::from_iter(&found), page(&nearest("kNN"), &indexed, 0, 150));
        assert_eq!((found.len(), distinct.len()), (exact.len(), exact.len()), "{filter}");
        let missed = exact.iter().filter(|row| !distinct.contains(&row.document.id)).count();
        assert!(missed <= 2, "{filter}: {missed}");
    }
}

#[test]
fn few_rows_are_read_if_many_pass() {
    let bytes = |regex| {
        let query = bind(&json!(["id", "asc"]), &json!(["code", "Regex", regex]), 0, 3);
        TABLE.0.query_from(TABLE.0.fronts(), &query).1.bytes
    };
    assert!(bytes("^[0-4]") < bytes("x") * 3 / 4, "{} of {}", bytes("^[0-4]"), bytes("x"));
}

#[test]
fn a_part_of_a_namespace_reads_as_few() {
    let bytes = |regex| {
        let query = bind(&json!(["id", "asc"]), &json!(["code", "Regex", regex]), 0, 3);
        let mut search = PartSearch::new(TABLE.0.snapshot.clone(), query, Seat::default());
        TABLE.0.objects.try_read_from(TABLE.0.fronts(), |it| search.run(it)).unwrap().1.bytes
    };
    assert!(bytes("^[0-4]") < bytes("x") * 3 / 4, "{} of {}", bytes("^[0-4]"), bytes("x"));
}

#[test]
fn a_part_offers_the_rows_that_an_indexed_filter_would() {
    let hits = |query| {
        let mut search = PartSearch::new(TABLE.0.snapshot.clone(), query, Seat::default());
        let (partial, shortlist) = TABLE.0.objects.read(|reader| search.run(reader));
        let mut fetch =
            shortlist.fetch(TABLE.0.snapshot.clone(), &[0, 1, 2], Projection::default());
        let mut first = TABLE.0.objects.read(|reader| fetch.run(reader)).into_rows();
        first.sort_by_key(|row| row.document.id.clone());
        (partial, Vec::from_iter(first.into_iter().map(|row| row.document.id)))
    };
    let score = json!(["Max", [0, ["Attribute", "n"]]]);
    for rank_by in [nearest("kNN"), json!(["n", "desc"]), score] {
        for (reading, indexed) in filters().into_iter().take(4) {
            let [found, expected] = [&reading, &indexed].map(|filter| {
                let query = bind(&rank_by, filter, 5, 30);
                let (partial, first) = hits(query.clone());
                let Ok(Merged::Hits(hits)) = partial.finish(&query, &TABLE.0.schema) else {
                    panic!("it ranks rows")
                };
                (Vec::from_iter(hits.into_iter().map(|hit| (hit.id, hit.distance))), first)
            });
            assert!(!found.0.is_empty() && found == expected, "{rank_by} {reading}");
        }
    }
}
