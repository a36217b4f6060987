//! How much of the true answer an approximate one holds, judged by distances so that ties are fair.

use freshet_model::Row;

pub(super) fn distances(rows: &[Row]) -> Vec<f32> {
    rows.iter().filter_map(|row| row.distance).collect()
}

/// The share of the `exact` distances, which ascend, that are among those `found`. Any row that ties
/// for last place may stand in for another such row, but not for a nearer one that was missed.
pub(super) fn share_found(found: &[f32], exact: &[f32]) -> f64 {
    let Some(&last) = exact.last() else { return 1.0 };
    let nearer = found.iter().filter(|&&distance| distance < last).count();
    let ties = |distances: &[f32]| distances.iter().filter(|&&distance| distance == last).count();
    (nearer + ties(found).min(ties(exact))) as f64 / exact.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tie_for_last_place_is_no_miss_and_hides_none() {
        assert_eq!(share_found(&[1.0, 2.0, 2.0, 2.0], &[1.0, 2.0, 2.0, 2.0]), 1.0);
        assert_eq!(share_found(&[2.0, 2.0, 2.0, 2.0], &[1.0, 1.5, 1.5, 2.0]), 0.25);
        assert_eq!(share_found(&[1.5, 2.0, 3.0, 3.0], &[1.0, 1.5, 1.5, 2.0]), 0.5);
        assert_eq!(share_found(&[], &[]), 1.0);
    }
}
