//! A few rows are found among very many: by a rare word, or by their own vectors.

use freshet_format::Reader;
use freshet_model::Metric;

use super::fixture::*;
use crate::check_placement;

/// Passages that are each a subject and six words, and some of those words. A passage is clustered
/// by its subject, so the few that hold a word lie in unrelated clusters.
fn passages_and_words(rows: usize, dimensions: usize) -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let (subjects, words) = (noise(rows / 150, dimensions, 1), noise(rows / 2, dimensions, 2));
    let passage = |row: usize| {
        let mut passage = subjects[row % subjects.len()].clone();
        for place in 0..6 {
            let word = (6 * row + place).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let pairs = passage.iter_mut().zip(&words[word % words.len()]);
            pairs.for_each(|(value, step)| *value += 0.5 * step);
        }
        passage
    };
    ((0..rows).map(passage).collect(), words[..100].to_vec())
}

fn mean_recall(fixture: &Fixture, queries: &[Vec<f32>], count: usize) -> f64 {
    let recall = |query: &Vec<f32>| {
        fixture.recall((query, &fixture.distances(query)), count, false, &|_| true)
    };
    queries.iter().map(recall).sum::<f64>() / queries.len() as f64
}

#[test]
pub fn rare_words_are_found() {
    let (passages, words) = passages_and_words(30_000, 192);
    let fixture = Fixture::new(attribute(192, Metric::Cosine), passages, &[30_000]);
    for count in [1, 10] {
        let recall = mean_recall(&fixture, &words, count);
        assert!(recall >= 0.998, "{recall} at top {count}");
    }
}

#[test]
pub fn every_row_is_found_by_its_own_vector() {
    const DISTINCT: usize = 190_000;
    let (mut vectors, _) = passages_and_words(DISTINCT, 64);
    // Thousands of near copies of a few rows, whose codes can hardly be told apart.
    for (copy, change) in noise(10_000, 64, 6).into_iter().enumerate() {
        let pairs = vectors[copy % 5].iter().zip(change);
        let near = Vec::from_iter(pairs.map(|(value, step)| value + 0.02 * step));
        vectors.insert(vectors.len() - copy * 13, near);
    }
    let segments = [180_000, 17_000, 3000];
    let fixture = Fixture::new(attribute(64, Metric::Cosine), vectors, &segments);
    assert!(fixture.segments[0].0.directory.groups.count() > 0);
    // Each search scores every row, so only a sample is searched for. All are checked for their place.
    let reader = Reader::new(fixture.blocks.clone());
    assert!(fixture.segments.iter().all(|(index, _)| check_placement(index, &reader).is_ok()));
    assert_eq!(fixture.missed_by_own_vector((0..200_000).step_by(23)), [0; 0]);
}

#[test]
fn checking_finds_a_row_that_is_not_in_its_home() {
    let vectors = topics(5000, 32, 3);
    let mut fixture = Fixture::new(attribute(32, Metric::EuclideanSquared), vectors, &[5000]);
    let (reader, index) = (Reader::new(fixture.blocks.clone()), &mut fixture.segments[0].0);
    assert_eq!(check_placement(index, &reader), Ok(()));
    // The first row of the second cluster becomes the last of the first.
    index.directory.starts[1] += 1;
    assert!(check_placement(index, &reader).is_err());
}
