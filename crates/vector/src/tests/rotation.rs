//! Vectors whose likeness lies in one part of them, and the segments that earlier versions wrote of those.

use freshet_model::Metric;

use super::fixture::*;
use crate::rotation::Rotation;

/// Rows that are two models' vectors side by side, of a subject and of a party, and queries for them.
fn joined(rows: usize, first: usize, second: usize) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let (subjects, parties) = (noise(20, first, 1), noise(rows / 12 + 1, second, 2));
    let join = |number: usize, weight: f32, own: &[f32]| -> Vec<f32> {
        let subject = subjects[number % subjects.len()].iter().zip(own);
        let party = parties[number % parties.len()].iter().copied();
        subject.map(|(subject, own)| weight * subject + 0.45 * own).chain(party).collect()
    };
    let own_parts = noise(rows, first, 3).into_iter().enumerate();
    let queries = (0..40).map(|number| join(7919 * number, 0.72, &vec![0.0; first]));
    (own_parts.map(|(row, own)| join(row, 1.2, &own)).collect(), queries.collect())
}

fn mean_recall(fixture: &Fixture, queries: &[Vec<f32>]) -> f64 {
    let recall = |it: &Vec<f32>| fixture.recall((it, &fixture.distances(it)), 10, false, &|_| true);
    queries.iter().map(recall).sum::<f64>() / queries.len() as f64
}

#[test]
pub fn recall_holds_on_joined_vectors_of_just_under_a_power_of_two() {
    let (rows, queries) = joined(12_000, 2048, 1920);
    let fixture = Fixture::new(attribute(3968, Metric::Cosine), rows, &[12_000]);
    let recall = mean_recall(&fixture, &queries);
    assert!(recall >= 0.95, "{recall}");
}

#[test]
fn segments_with_the_earlier_rotation_are_searched_exactly_where_it_mixes_too_little() {
    for (first, second, is_outdated) in [(2048, 1920, true), (512, 384, true), (512, 256, false)] {
        let (rows, queries) = joined(6000, first, second);
        let attribute = attribute(first + second, Metric::Cosine);
        let fixture = Fixture::with_rotation(attribute, rows, &[6000], Rotation::Overlapping);
        assert_eq!(fixture.segments[0].0.is_outdated(), is_outdated);
        let recall = mean_recall(&fixture, &queries);
        assert!(recall >= if is_outdated { 1.0 } else { 0.95 }, "{recall} at {first} + {second}");
    }
}

#[test]
pub fn recall_holds_beside_one_near_row_when_the_others_are_almost_equally_far() {
    // The near row must not make the search less careful of the others. Each query is far from every
    // cluster, beside their width, which is where signs err the most.
    let (dimensions, centre) = (3072, noise(1, 3072, 1).remove(0));
    let mut rows = noise(12_000, dimensions, 2);
    rows.iter_mut()
        .for_each(|row| row.iter_mut().zip(&centre).for_each(|(it, at)| *it += 5.0 * at));
    let queries =
        noise(40, dimensions, 3).into_iter().map(|it| it.iter().map(|it| 5.0 * it).collect());
    let queries: Vec<Vec<f32>> = queries.collect();
    rows.extend(queries.iter().cloned());
    let fixture = Fixture::new(attribute(dimensions, Metric::Cosine), rows, &[12_000, 40]);
    let recall = mean_recall(&fixture, &queries);
    assert!(recall >= 0.985, "{recall}");
}
