//! How much of the true answer an approximate one holds, judged by distances so that ties are fair.

use freshet_model::Row;

/// Distances within this share of each other are a tie. Rounding the query to `f32` moves them by
/// about a quarter of it, so not even the client knows which is nearer.
const TIE_SHARE: f32 = 1e-6;

pub(super) fn distances(rows: &[Row]) -> Vec<f32> {
    rows.iter().filter_map(|row| Some(row.distance?.to_f32())).collect()
}

/// The share of the `exact` distances, which ascend, that are among those `found`. Any row that ties
/// for last place may stand in for another such row, but not for a nearer one that was missed.
pub(super) fn share_found(found: &[f32], exact: &[f32]) -> f64 {
    let Some(&last) = exact.last() else { return 1.0 };
    let is_tie = |distance: f32| (distance - last).abs() <= TIE_SHARE * last.abs();
    let nearer = found.iter().filter(|&&distance| distance < last && !is_tie(distance)).count();
    let ties = |distances: &[f32]| distances.iter().filter(|&&distance| is_tie(distance)).count();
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

    #[test]
    fn a_row_that_is_further_only_by_rounding_is_no_miss() {
        assert_eq!(share_found(&[0.2_f32.next_up().next_up()], &[0.2]), 1.0);
        assert_eq!(share_found(&[0.200_01], &[0.2]), 0.0);
        assert_eq!(share_found(&[1e-9], &[0.0]), 0.0);
    }
}
