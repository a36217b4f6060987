//! Long vectors, whose codes have one bit a dimension.

use freshet_model::Metric;

use super::fixture::*;

const DIMENSIONS: usize = 500;
const ROWS: usize = 12_000;

#[test]
pub fn a_long_row_is_found_by_its_own_vector_among_near_copies() {
    let mut vectors = topics(ROWS, DIMENSIONS, 1);
    for (row, jitter) in noise(2000, DIMENSIONS, 2).into_iter().enumerate() {
        let size = [1e-4, 0.01, 0.3][row % 3];
        let copy =
            vectors[5000 + row % 3].iter().zip(jitter).map(|(it, jitter)| it + size * jitter);
        vectors[row] = copy.collect();
    }
    let attribute = attribute(DIMENSIONS, Metric::EuclideanSquared);
    let fixture = Fixture::new(attribute, vectors, &[ROWS]);
    assert_eq!(fixture.missed_by_own_vector((0..ROWS).step_by(7)), [0usize; 0]);
}
