use std::sync::Arc;

use freshet_format::{Block, ObjectId, Reader, Tier};
use freshet_model::{Metric, Precision, VectorAttribute};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fixture::*;
use crate::Index;
use crate::kernels::Width;

fn topics_in_one_segment(rows: usize, dimensions: usize) -> Fixture {
    Fixture::new(attribute(dimensions, Metric::Cosine), topics(rows, dimensions, 1), &[rows])
}

#[test]
fn vectors_come_back_as_they_were_written() {
    for precision in [Precision::F32, Precision::F16] {
        let mut vectors = noise(3000, 33, 1);
        vectors.iter_mut().flatten().for_each(|value| *value = half::f16::from_f32(*value).into());
        let attribute = VectorAttribute { precision, ..attribute(33, Metric::Cosine) };
        let fixture = Fixture::new(attribute, vectors, &[3000]);
        let (reader, (index, positions)) =
            (Reader::new(fixture.blocks.clone()), &fixture.segments[0]);
        let expected: Vec<f32> =
            positions.iter().flat_map(|&p| fixture.vectors[p].clone()).collect();
        let rows = Vec::from_iter(0..3000);
        assert!(index.all_vectors(&rows, &reader).unwrap().iter().flatten().eq(&expected));
        assert_eq!(*index.vector(2999, &reader).unwrap().0, expected[2999 * 33..]);
        assert!(index.vector(3000, &reader).is_err());
        assert_eq!(
            index.blocks().len() + index.rows.blocks().chain(index.rows.pages()).count(),
            fixture.blocks.len()
        );
    }
}

#[test]
fn a_build_on_many_threads_is_repeatable() {
    let [first, second] = [(); 2].map(|()| topics_in_one_segment(70_000, 256));
    assert!(first.blocks.iter().all(|(key, block)| **block == *second.blocks[key]));
}

#[test]
fn identical_rows_share_one_cluster_and_the_others_are_balanced() {
    let mut vectors = topics(20_000, 32, 1);
    vectors[..8000].fill(vec![1.0; 32]);
    let fixture = Fixture::new(attribute(32, Metric::EuclideanSquared), vectors, &[20_000]);
    let starts = &fixture.segments[0].0.directory.starts;
    let mut sizes = Vec::from_iter(starts.windows(2).map(|pair| (pair[1] - pair[0]) as usize));
    sizes.sort_unstable();
    let [.., next, largest] = sizes[..] else { panic!("it has one cluster") };
    assert!((8000..8200).contains(&largest) && next <= 4 * 12_000 / sizes.len(), "{sizes:?}");
}

#[test]
fn a_cold_search_takes_one_round_after_the_front_or_two_if_the_codes_are_large() {
    for (rows, rounds) in [(10_000, 1), (200_000, 2)] {
        let mut fixture = topics_in_one_segment(rows, 128);
        for (query, modulus) in topics(12, 128, 5).iter().zip([1, 10, 100, 1000].repeat(3)) {
            let filter = |position: usize| position.is_multiple_of(modulus);
            fixture.cached = Arc::new(fixture.fronts.clone());
            let cold = fixture.search(query, 10, false, &filter).unwrap();
            assert_eq!(cold.rounds.len(), rounds);
            fixture.cached = fixture.blocks.clone();
            assert_eq!(cold.rows, fixture.search(query, 10, false, &filter).unwrap().rows);
        }
    }
}

#[test]
fn rows_on_disk_are_read_in_two_waves_and_fewer_than_from_the_bucket() {
    let mut fixture = topics_in_one_segment(10_000, 384);
    fixture.cached = Arc::new(fixture.fronts.clone());
    let (mut from_disk, mut from_bucket) = (0, 0);
    for query in topics(20, 384, 5) {
        fixture.tier = Tier::Disk;
        let found = fixture.search(&query, 10, false, &|_| true).unwrap();
        // Each row is two records.
        assert!(found.rounds.len() <= 2 && found.rounds[0] <= 2 * 15, "{:?}", found.rounds);
        from_disk += found.fetched_bytes;
        fixture.tier = Tier::Bucket;
        let found = fixture.search(&query, 10, false, &|_| true).unwrap();
        assert_eq!(found.rounds.len(), 1);
        from_bucket += found.fetched_bytes;
    }
    assert!(from_disk < from_bucket, "{from_disk} bytes against {from_bucket}");
}

#[test]
fn codes_on_disk_are_read_once_and_the_search_never_starts_again() {
    let rows = [200_000, 3000, 500];
    let mut fixture =
        Fixture::new(attribute(128, Metric::Cosine), topics(rows.iter().sum(), 128, 1), &rows);
    let mut without_codes = (*fixture.blocks).clone();
    for (index, _) in &fixture.segments {
        index.codes.blocks().for_each(|block| drop(without_codes.remove(&block.key(index.object))));
    }
    let without_codes = Arc::new(without_codes);
    let all_code_bytes: u64 = fixture.segments.iter().map(|it| it.0.codes.payload_bytes()).sum();
    fixture.tier = Tier::Disk;
    for (query, modulus) in topics(12, 128, 5).iter().zip([1, 10, 100, 1000].repeat(3)) {
        let filter = |position: usize| position.is_multiple_of(modulus);
        fixture.cached = fixture.blocks.clone();
        let warm = fixture.search(query, 10, false, &filter).unwrap();
        fixture.cached = without_codes.clone();
        let cold = fixture.search(query, 10, false, &filter).unwrap();
        assert_eq!(cold.rows, warm.rows);
        // A batch is listed once to learn which codes it needs, and once more to score them.
        assert!(cold.filled_words <= 2 * warm.filled_words, "{:?}", cold.rounds);
        assert!(cold.fetched_bytes as u64 <= all_code_bytes, "{}", cold.fetched_bytes);
    }
}

#[test]
fn codes_that_are_not_in_memory_pass_through_a_window() {
    // Each segment has 2 MiB of codes, which is 128 MiB in all.
    let mut fixture = topics_in_one_segment(4000, 4096);
    fixture.repeat_segment(64);
    let query = &topics(1, 4096, 5)[0];
    let filter = |position: usize| position.is_multiple_of(20);
    for filter in [&|_| true, &filter as &dyn Fn(usize) -> bool] {
        fixture.cached = fixture.blocks.clone();
        let warm = fixture.search(query, 1, false, filter).unwrap();
        let mut without_codes = (*fixture.blocks).clone();
        for (index, _) in &fixture.segments {
            for block in index.codes.blocks() {
                without_codes.remove(&block.key(index.object));
            }
        }
        fixture.cached = Arc::new(without_codes);
        let cold = fixture.search(query, 1, false, filter).unwrap();
        assert_eq!(cold.rows, warm.rows);
        assert!(cold.fetched_bytes > 100 << 20 && cold.rounds.len() < 10, "{:?}", cold.rounds);
        assert!(cold.pinned_bytes < 64 << 20, "{} bytes", cold.pinned_bytes);
    }
}

#[test]
fn codes_on_disk_come_in_whole_blocks_a_few_at_a_time_unless_the_filter_is_thin() {
    let mut fixture = topics_in_one_segment(50_000, 768);
    let (query, blocks) = (&topics(1, 768, 5)[0], fixture.segments[0].0.codes.block_count());
    fixture.tier = Tier::Disk;
    for modulus in [1, 10, 500] {
        let filter = |position: usize| position.is_multiple_of(modulus);
        fixture.cached = fixture.blocks.clone();
        let warm = fixture.search(query, 10, false, &filter).unwrap();
        fixture.cached = Arc::new(fixture.fronts.clone());
        let cold = fixture.search(query, 10, false, &filter).unwrap();
        assert_eq!((cold.rows, cold.filled_words), (warm.rows, warm.filled_words));
        assert!(cold.rounds.iter().sum::<usize>() < blocks + 400, "{:?}", cold.rounds);
        assert!(cold.pinned_bytes < 4 << 20, "{} bytes", cold.pinned_bytes);
        assert_eq!(cold.fetched_bytes < 1 << 20, modulus == 500, "{} bytes", cold.fetched_bytes);
    }
}

#[test]
fn centroids_have_four_bits_unless_clusters_are_tight() {
    let width = |vectors: Vec<Vec<f32>>| {
        let fixture = Fixture::new(attribute(128, Metric::EuclideanSquared), vectors, &[10_000]);
        fixture.segments[0].0.directory.centroid_shape().width
    };
    let mut vectors = topics(10_000, 128, 1);
    assert_eq!(width(vectors.clone()), Width::Four);
    vectors[..1000].iter_mut().flatten().for_each(|value| *value = 5.0 + *value / 100.0);
    assert_eq!(width(vectors), Width::Eight);
}

#[test]
fn a_cold_exact_search_goes_window_by_window() {
    let mut fixture =
        Fixture::new(attribute(1024, Metric::Cosine), noise(30_000, 1024, 1), &[30_000]);
    fixture.cached = Arc::default();
    let query = &noise(1, 1024, 2)[0];
    assert_eq!(fixture.search(query, 10, true, &|_| true).unwrap().rounds.len(), 2);
    assert_eq!(fixture.recall((query, &fixture.distances(query)), 10, true, &|_| true), 1.0);
}

#[test]
fn a_cold_exact_search_takes_no_more_rounds_for_being_over_many_segments() {
    for (dimensions, segment_rows, rounds) in [(16, [20; 60], 1), (1024, [500; 60], 2)] {
        let vectors = noise(segment_rows.iter().sum(), dimensions, 1);
        let mut fixture =
            Fixture::new(attribute(dimensions, Metric::Cosine), vectors, &segment_rows);
        fixture.cached = Arc::default();
        let query = &noise(1, dimensions, 2)[0];
        assert_eq!(fixture.search(query, 10, true, &|_| true).unwrap().rounds.len(), rounds);
        assert_eq!(fixture.recall((query, &fixture.distances(query)), 10, true, &|_| true), 1.0);
    }
}

#[test]
fn blocks_of_garbage_never_cause_a_panic() {
    let mut fixture = topics_in_one_segment(3000, 20);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut keys: Vec<_> = fixture.blocks.keys().copied().collect();
    // A search that has every block of rows reads none of the pages that locate them.
    keys.retain(|key| fixture.segments[0].0.rows.pages().all(|page| page.offset != key.offset));
    keys.sort();
    for (key, trial) in keys.into_iter().flat_map(|key| (0..8).map(move |trial| (key, trial))) {
        let mut blocks = (*fixture.blocks).clone();
        let length = blocks[&key].len() - usize::from(trial == 0);
        let garbage: Vec<u8> =
            (0..length).map(|_| if trial == 1 { 255 } else { random.random() }).collect();
        blocks.insert(key, Block::copy_of(&garbage));
        fixture.cached = Arc::new(blocks);
        let found = fixture.search(&fixture.vectors[0], 3000, false, &|_| true);
        assert!(trial > 0 || found.is_err(), "a block of the wrong size is refused");
        let _ = fixture.search(&fixture.vectors[0], 10, false, &|_| true);
    }
}

#[test]
fn an_inconsistent_directory_is_refused() {
    let fixture = topics_in_one_segment(3000, 20);
    let shorter = topics_in_one_segment(2999, 20);
    let narrower = topics_in_one_segment(3000, 19);
    let open = |rows_of: &Fixture, change: &dyn Fn(&mut crate::Directory)| {
        let mut directory = fixture.segments[0].0.directory.clone();
        change(&mut directory);
        Index::open(ObjectId(0), rows_of.segments[0].0.rows.clone(), directory).is_ok()
    };
    assert!(open(&fixture, &|_| {}));
    assert!(!open(&shorter, &|_| {}));
    assert!(!open(&narrower, &|_| {}));
    assert!(!open(&fixture, &|directory| directory.starts.swap(1, 2)));
    assert!(!open(&fixture, &|directory| directory.starts.clear()));
    assert!(!open(&fixture, &|directory| directory.frame.center.clear()));
    assert!(!open(&fixture, &|directory| directory.frame.center[0] = f32::NAN));
}
