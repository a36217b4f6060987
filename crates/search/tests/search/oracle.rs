//! What a query should return, by brute force over a plain map.

use std::collections::{BTreeMap, BTreeSet};

use freshet_model::{
    Aggregate, Answer, Document, Id, Metric, Number, Output, Projection, Query, Ranking, Row,
    Scalar, Schema, Vector, VectorId, Vectors,
};

/// Checks `answer` to `query`. ANN is given few enough rows to find the nearest, but of many equal
/// vectors it may miss one.
pub fn check(schema: &Schema, documents: &BTreeMap<Id, Document>, query: &Query, answer: &Answer) {
    let passes = |document: &&Document| query.filter.as_ref().is_none_or(|it| it.matches(document));
    let mut matches: Vec<&Document> = documents.values().filter(passes).collect();
    match (&query.output, answer) {
        (Output::Aggregates(aggregates), Answer::Aggregates(numbers)) => {
            assert_eq!(aggregates.len(), numbers.len());
            for ((label, aggregate), (returned_label, number)) in aggregates.iter().zip(numbers) {
                assert_eq!(label, returned_label);
                check_number(&matches, *aggregate, *number, query);
            }
        }
        (Output::Rows { ranking, offset, limit, projection }, Answer::Rows(rows)) => {
            let distance = |document: &Document| match ranking {
                Ranking::Nearest { attribute, vector, .. } => {
                    Some(distance(schema, *attribute, vector, document))
                }
                Ranking::Field { .. } | Ranking::Score(_) => None,
            };
            // Stable sorts leave ties in order of id.
            match *ranking {
                Ranking::Score(_) => unreachable!("the tests of text have a model of their own"),
                Ranking::Nearest { .. } => {
                    matches.sort_by_cached_key(|it| distance(it).map(f32::to_bits));
                }
                Ranking::Field { field, descending: false } => {
                    matches.sort_by_key(|it| it.field(field))
                }
                Ranking::Field { field, descending: true } => {
                    matches.sort_by_key(|it| std::cmp::Reverse(it.field(field)));
                }
            }
            let page = matches.iter().skip(*offset).take(*limit);
            let row =
                |it: &&Document| Row { document: project(it, projection), distance: distance(it) };
            let mut expected: Vec<_> = page.map(row).collect();
            assert_eq!(rows.len(), expected.len(), "{query:?}");
            if let Ranking::Nearest { exact: false, .. } = ranking {
                let distances =
                    |rows: &[Row]| rows.iter().map(|it| it.distance).collect::<Vec<_>>();
                assert_eq!(distances(rows), distances(&expected), "{query:?}");
                let returned: BTreeSet<_> = rows.iter().map(|row| &row.document.id).collect();
                expected = matches.iter().filter(|it| returned.contains(&it.id)).map(row).collect();
                assert_eq!(rows.len(), expected.len(), "{query:?}");
            }
            rows.iter()
                .zip(&expected)
                .for_each(|(row, expected)| assert_eq!(row, expected, "{query:?}"));
        }
        _ => panic!("the wrong kind of answer to {query:?}"),
    }
}

fn check_number(matches: &[&Document], aggregate: Aggregate, number: Number, query: &Query) {
    let (mut integer, mut float, mut magnitude) = (0, 0.0, 0.0);
    for document in matches {
        let Aggregate::Sum(field) = aggregate else {
            integer += 1;
            continue;
        };
        match document.field(field) {
            Some([Scalar::Int(value)]) => integer += i128::from(*value),
            Some([Scalar::Uint(value)]) => integer += i128::from(*value),
            Some([Scalar::Float(value)]) => {
                (float, magnitude) = (float + value.0, magnitude + value.0.abs());
            }
            other => assert!(other.is_none()),
        }
    }
    match number {
        Number::Integer(returned) => assert_eq!((returned, magnitude), (integer, 0.0), "{query:?}"),
        Number::Float(returned) => {
            assert!((returned - float).abs() <= 1e-12 * magnitude && integer == 0, "{query:?}");
        }
    }
}

/// The tests' coordinates are small multiples of powers of two, so that this is exact and equal
/// distances really tie.
fn distance(schema: &Schema, attribute: VectorId, query: &Vector, document: &Document) -> f32 {
    assert_eq!(schema.vector(attribute).unwrap().metric, Metric::EuclideanSquared);
    let pairs = query.0.iter().zip(document.vectors.get(attribute).unwrap().0.iter());
    pairs.map(|(left, right)| (left - right) * (left - right)).sum()
}

fn project(document: &Document, projection: &Projection) -> Document {
    let mut document = document.clone();
    let all = std::mem::replace(&mut document.vectors, Vectors::NONE);
    for (id, vector) in all.iter().filter(|(id, _)| projection.vectors.contains(id)) {
        document.vectors.set(id, vector.clone());
    }
    document.attributes.retain(|(id, _)| projection.attributes.contains(id));
    document
}
