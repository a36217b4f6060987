//! What a query should return, by brute force over a plain map.

use std::collections::{BTreeMap, BTreeSet};

use freshet_model::{
    Aggregate, Aggregated, Answer, Computation, Computed, Document, Effort, Field, Grouping, Id,
    Measure, Metric, Output, Projection, Query, Ranking, Row, Scalar, Schema, Term, Vector,
    VectorId, Vectors,
};

/// Checks `answer` to `query`. ANN is given few enough rows to find the nearest, but of many equal
/// vectors it may miss one.
pub fn check(schema: &Schema, documents: &BTreeMap<Id, Document>, query: &Query, answer: &Answer) {
    let passes = |document: &&Document| query.filter.as_ref().is_none_or(|it| it.matches(document));
    let mut matches: Vec<&Document> = documents.values().filter(passes).collect();
    match (&query.output, answer) {
        (Output::Aggregates(aggregates), Answer::Aggregates(numbers)) => {
            check_numbers(&matches, aggregates, numbers, query);
        }
        (Output::Groups(grouping), Answer::Groups { groups, more }) => {
            let expected = group(&matches, grouping);
            assert_eq!(*more, expected.len() > grouping.limit, "{query:?}");
            assert_eq!(groups.len(), expected.len().min(grouping.limit), "{query:?}");
            for (group, (key, members)) in groups.iter().zip(expected) {
                let (keys, numbers) = group.split_at(key.len());
                let labels = grouping.keys.iter().map(|(label, _)| label.clone());
                assert_eq!(
                    keys,
                    Vec::from_iter(labels.zip(key.into_iter().map(Aggregated::Value)))
                );
                check_numbers(&members, &grouping.aggregates, numbers, query);
            }
        }
        (Output::Rows { ranking, offset, limit, projection }, Answer::Rows(rows)) => {
            let distance_of = |document: &Document| match ranking.ungrouped() {
                Ranking::Nearest { attribute, vector, .. } => {
                    Some(distance(schema, *attribute, vector, document))
                }
                _ => None,
            };
            if let Ranking::Nearest { attribute, .. } = ranking.ungrouped() {
                matches.retain(|document| document.vectors.get(*attribute).is_some());
            }
            sort(&mut matches, ranking, &distance_of);
            let page = matches.iter().skip(*offset).take(*limit);
            let row = |document: &&Document| {
                let computed =
                    projection.computed.iter().map(|(name, computation)| match computation {
                        Computation::Filter(filter) => {
                            (name.clone(), Computed::Bool(filter.matches(document)))
                        }
                        Computation::Distance(id, _) if document.vectors.get(*id).is_none() => {
                            (name.clone(), Computed::Null)
                        }
                        Computation::Distance(attribute, vector) => (
                            name.clone(),
                            Computed::Number(Measure::Single(distance(
                                schema, *attribute, vector, document,
                            ))),
                        ),
                        _ => unreachable!("the tests of text have a model of their own"),
                    });
                let row = Row::new(project(document, projection), distance_of(document));
                Row { computed: computed.collect(), ..row }
            };
            let mut expected: Vec<_> = page.map(row).collect();
            assert_eq!(rows.len(), expected.len(), "{query:?}");
            if let Ranking::Nearest { effort: Effort::Target(_), .. } = ranking {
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

/// Stable sorts leave ties in order of id.
fn sort(
    matches: &mut Vec<&Document>,
    ranking: &Ranking,
    distance: &dyn Fn(&Document) -> Option<f32>,
) {
    match *ranking {
        Ranking::Score(_) => unreachable!("the tests of text have a model of their own"),
        Ranking::Multi(_) => unreachable!("the conformance tests have a model of this"),
        Ranking::Nearest { .. } => matches.sort_by_cached_key(|it| distance(it).map(f32::to_bits)),
        Ranking::Field { field, descending: false } => matches.sort_by_key(|it| it.field(field)),
        Ranking::Field { field, descending: true } => {
            matches.sort_by_key(|it| std::cmp::Reverse(it.field(field)));
        }
        Ranking::Fields(ref keys) => {
            for &(field, descending) in keys.iter().rev() {
                sort(matches, &Ranking::Field { field, descending }, distance);
            }
        }
        Ranking::PerGroup { ref ranking, ref fields, limit } => {
            sort(matches, ranking, distance);
            let mut counts = BTreeMap::new();
            matches.retain(|document| {
                let values = Vec::from_iter(fields.iter().map(|field| document.field(*field)));
                *counts.entry(values).and_modify(|count| *count += 1).or_insert(1) <= limit
            });
        }
    }
}

fn group<'a>(
    matches: &[&'a Document],
    grouping: &Grouping,
) -> BTreeMap<Vec<Option<Scalar>>, Vec<&'a Document>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &document in matches {
        let mut keys = BTreeSet::from([Vec::new()]);
        for (_, term) in &grouping.keys {
            let values =
                document.field(stored(term)).map(|values| values.iter().cloned().map(Some));
            let values = values.map_or(vec![None], Vec::from_iter);
            let longer = |key: &Vec<_>| {
                Vec::from_iter(
                    values.iter().map(|it| [&key[..], std::slice::from_ref(it)].concat()),
                )
            };
            keys = keys.iter().flat_map(longer).collect();
        }
        keys.into_iter().for_each(|key| groups.entry(key).or_default().push(document));
    }
    groups
}

fn check_numbers(
    matches: &[&Document],
    aggregates: &[(String, Aggregate)],
    numbers: &[(String, Aggregated)],
    query: &Query,
) {
    assert_eq!(aggregates.len(), numbers.len());
    for ((label, aggregate), (returned_label, number)) in aggregates.iter().zip(numbers) {
        assert_eq!(label, returned_label);
        let values = |field| matches.iter().filter_map(move |document| document.field(field));
        let distinct = |field| BTreeSet::from_iter(values(field).flatten().cloned());
        let expected = match aggregate {
            Aggregate::Count => Aggregated::Integer(matches.len() as i128),
            Aggregate::Present(field) => Aggregated::Integer(values(*field).count() as i128),
            Aggregate::Min(term) => {
                Aggregated::Value(values(stored(term)).flatten().min().cloned())
            }
            Aggregate::Max(term) => {
                Aggregated::Value(values(stored(term)).flatten().max().cloned())
            }
            Aggregate::Distinct(term) => {
                Aggregated::Values(distinct(stored(term)).into_iter().collect())
            }
            Aggregate::CountDistinct(term) => {
                Aggregated::Integer(distinct(stored(term)).len() as i128)
            }
            Aggregate::Mean(_) | Aggregate::Percentile(..) => {
                unreachable!("the conformance tests have a model of these")
            }
            Aggregate::Sum(term) => {
                check_sum(values(stored(term)).flatten(), number, query);
                continue;
            }
        };
        assert_eq!(*number, expected, "{query:?}");
    }
}

fn stored(term: &Term) -> Field {
    term.as_field().expect("the conformance tests have a model of expressions")
}

fn check_sum<'a>(values: impl Iterator<Item = &'a Scalar>, number: &Aggregated, query: &Query) {
    let (mut integer, mut float, mut magnitude) = (0, 0.0, 0.0);
    for value in values {
        match value {
            Scalar::Int(value) => integer += i128::from(*value),
            Scalar::Uint(value) => integer += i128::from(*value),
            Scalar::Float(value) => {
                (float, magnitude) = (float + value.0, magnitude + value.0.abs())
            }
            other => panic!("cannot sum {other:?}"),
        }
    }
    match *number {
        Aggregated::Integer(returned) => {
            assert_eq!((returned, magnitude), (integer, 0.0), "{query:?}")
        }
        Aggregated::Float(returned) => {
            assert!((returned - float).abs() <= 1e-12 * magnitude && integer == 0, "{query:?}");
        }
        Aggregated::Value(_) | Aggregated::Values(_) => panic!("not a sum: {query:?}"),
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
