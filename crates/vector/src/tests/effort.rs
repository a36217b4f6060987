//! What holds at every effort, and what more effort buys.

use freshet_format::Reader;
use freshet_model::Metric;

use super::fixture::*;
use crate::{Effort, Efforts, check_placement};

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
fn rare_words_need_more_than_the_least_effort_and_get_it_from_the_start() {
    let (passages, words) = passages_and_words(30_000, 192);
    let mut fixture = Fixture::new(attribute(192, Metric::Cosine), passages, &[30_000]);
    for (count, is_hard) in [(1, true), (10, false)] {
        let efforts =
            [Efforts::uniform(Effort::LEAST), Efforts::start(0.95), Efforts::uniform(Effort::FULL)];
        let [least, start, full] = efforts.map(|efforts| {
            fixture.efforts = efforts;
            mean_recall(&fixture, &words, count)
        });
        assert!(least < 0.9 || !is_hard, "{least} at the least effort");
        assert!(start >= 0.95 && full >= 0.998, "{start} at the start, and {full} in full");
    }
}

#[test]
fn a_query_has_the_same_class_at_every_effort() {
    let vectors = topics(30_000, 64, 3);
    let mut fixture = Fixture::new(attribute(64, Metric::Cosine), vectors, &[24_000, 6000]);
    let mut met = Vec::new();
    for query in topics(10, 64, 4).into_iter().chain(noise(10, 64, 5)) {
        for (count, modulus) in [(1, 1), (10, 1), (10, 5), (100, 1)] {
            let filter = |position: usize| position.is_multiple_of(modulus);
            let classes = Vec::from_iter(Effort::ladder().map(|effort| {
                fixture.efforts = Efforts::uniform(effort);
                fixture.search(&query, count, false, &filter).unwrap().class.unwrap()
            }));
            assert!(classes.iter().all(|class| *class == classes[0]), "{classes:?}");
            met.push(classes[0].number());
        }
    }
    met.sort_unstable();
    met.dedup();
    assert!(met.len() >= 4, "{met:?}");
}

#[test]
fn every_row_is_found_by_its_own_vector_at_the_least_effort() {
    const DISTINCT: usize = 190_000;
    let (mut vectors, _) = passages_and_words(DISTINCT, 64);
    // Thousands of near copies of a few rows, whose codes can hardly be told apart.
    for (copy, change) in noise(10_000, 64, 6).into_iter().enumerate() {
        let pairs = vectors[copy % 5].iter().zip(change);
        let near = Vec::from_iter(pairs.map(|(value, step)| value + 0.02 * step));
        vectors.insert(vectors.len() - copy * 13, near);
    }
    let segments = [180_000, 17_000, 3000];
    let mut fixture = Fixture::new(attribute(64, Metric::Cosine), vectors, &segments);
    assert!(fixture.segments[0].0.directory.groups.count() > 0);
    fixture.efforts = Efforts::uniform(Effort::LEAST);
    assert_eq!(fixture.missed_by_own_vector((0..200_000).step_by(2)), [0; 0]);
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
