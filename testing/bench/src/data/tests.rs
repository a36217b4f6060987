use std::collections::{BTreeMap, HashSet};

use super::filter::CLASSES;
use super::metric::squared_distance;
use super::*;

const ROWS: u32 = 40_000;

fn generated() -> Dataset {
    Dataset::new(&Source::Generated { dimensions: 64 }, vec![ROWS], 7).unwrap()
}

fn key(id: u32, version: u32) -> RowKey {
    RowKey { namespace: 0, id, version }
}

fn vector(data: &Dataset, key: RowKey) -> Vec<f32> {
    let mut vector = Vec::new();
    data.vector(key, &mut vector);
    vector
}

#[test]
fn a_row_depends_on_its_key_and_the_seed_alone() {
    let (data, again) = (generated(), generated());
    assert_eq!(vector(&data, key(5, 1)), vector(&again, key(5, 1)));
    assert_eq!(data.attributes(key(5, 1)), again.attributes(key(5, 1)));
    assert_ne!(vector(&data, key(5, 1)), vector(&data, key(5, 2)));
}

#[test]
fn no_query_vector_is_drawn_twice() {
    let (data, mut rng) = (generated(), SmallRng::seed_from_u64(1));
    let bits = |vector: Vec<f32>| vector.into_iter().map(f32::to_bits).collect::<Vec<_>>();
    let queries: HashSet<_> =
        (0..20_000).map(|_| bits(data.query_near(key(1, 0), &mut rng))).collect();
    assert_eq!(queries.len(), 20_000);
}

#[test]
fn each_class_matches_the_share_in_its_name() {
    let (data, mut rng) = (generated(), SmallRng::seed_from_u64(1));
    for class in &CLASSES {
        let Some(name) = class.name.strip_suffix('%') else { continue };
        let promised: f64 = name.rsplit('-').next().unwrap().parse().unwrap();
        let mut matches = 0;
        for topic in 0..10 {
            let filter = class.draw(&data, 0, topic, &mut rng);
            serde_json::from_str::<serde_json::Value>(&filter.to_string()).unwrap();
            matches +=
                (0..ROWS).filter(|id| filter.matches(*id, &data.attributes(key(*id, 0)))).count();
        }
        let percent = 10.0 * matches as f64 / f64::from(ROWS);
        assert!((0.8..1.3).contains(&(percent / promised)), "{}: {percent}%", class.name);
    }
}

#[test]
fn away_filters_exclude_the_nearest_row() {
    let (data, mut rng) = (generated(), SmallRng::seed_from_u64(1));
    let rows: Vec<_> = (0..ROWS).map(|id| vector(&data, key(id, 0))).collect();
    let away = CLASSES.iter().find(|class| class.name == "away-50%").unwrap();
    for _ in 0..10 {
        let (query, topic) = data.query(0, &mut rng);
        let distance = |id: &u32| squared_distance(&query, &rows[*id as usize]).to_bits();
        let nearest = (0..ROWS).min_by_key(distance).unwrap();
        let filter = away.draw(&data, 0, topic, &mut rng);
        assert!(!filter.matches(nearest, &data.attributes(key(nearest, 0))));
    }
}

#[test]
fn a_file_supplies_the_first_version_of_each_row() {
    let header = "{'descr': '<f4', 'fortran_order': False, 'shape': (3, 2), }\n";
    let mut bytes =
        [b"\x93NUMPY\x01\x00", &[header.len() as u8, 0][..], header.as_bytes()].concat();
    bytes.extend([1f32, 2.0, 3.0, 4.0, 5.0, 6.0].iter().flat_map(|value| value.to_le_bytes()));
    let file = tempfile::NamedTempFile::new().unwrap();
    let source = Source::File { vectors: file.path().into(), queries: None, attributes: None };

    std::fs::write(&file, &bytes).unwrap();
    let data = Dataset::new(&source, vec![3], 1).unwrap();
    assert_eq!(vector(&data, key(1, 0)), [3.0, 4.0]);
    assert_ne!(vector(&data, key(4, 0)), [3.0, 4.0]);

    std::fs::write(&file, &bytes[..bytes.len() - 4]).unwrap();
    assert!(Dataset::new(&source, vec![3], 1).is_err());
}

#[test]
fn heavy_tailed_sizes_add_up() {
    let sizes = layout::heavy_tailed(1_000, 5_000_000, 1_000_000);
    assert_eq!(sizes[0], 1_000_000);
    assert!(sizes.iter().sum::<u32>().abs_diff(5_000_000) < 100);
    assert!(sizes.is_sorted_by(|a, b| a >= b));
}

/// For each size of a group of equal rows, how many such groups there are.
fn group_sizes(copies: Copies) -> BTreeMap<u32, u32> {
    let source = Source::Generated { dimensions: 16 }.copied(copies);
    let data = Dataset::new(&source, vec![ROWS], 7).unwrap();
    let mut groups = BTreeMap::new();
    for id in 0..ROWS {
        let bits: Vec<_> = vector(&data, key(id, 0)).into_iter().map(f32::to_bits).collect();
        *groups.entry((bits, data.attributes(key(id, 0)).topic)).or_insert(0) += 1;
    }
    let mut sizes = BTreeMap::new();
    groups.into_values().for_each(|rows| *sizes.entry(rows).or_insert(0) += 1);
    sizes
}

#[test]
fn copies_come_in_groups_of_the_size_asked_for() {
    assert_eq!(group_sizes(Copies { rows: 5, spread: 0.0 }), [(5, ROWS / 5)].into());
    assert_eq!(
        group_sizes(Copies { rows: 2_000, spread: 0.0 }),
        [(1, ROWS / 2), (2_000, 10)].into()
    );
    assert_eq!(group_sizes(Copies { rows: 5, spread: 0.05 }), [(1, ROWS)].into());
}

#[test]
fn a_near_copy_stays_near_its_original_and_later_writes_are_distinct() {
    let source = Source::Generated { dimensions: 64 }.copied(Copies { rows: 5, spread: 0.05 });
    let (data, plain) = (Dataset::new(&source, vec![ROWS], 7).unwrap(), generated());
    for id in (0..ROWS).step_by(997) {
        let original = vector(&plain, key(data.original(key(id, 0)).unwrap(), 0));
        assert!(squared_distance(&vector(&data, key(id, 0)), &original) < 0.01);
        for written in [key(id, 1), key(ROWS + id, 0)] {
            assert_eq!(vector(&data, written), vector(&plain, written));
        }
    }
}
