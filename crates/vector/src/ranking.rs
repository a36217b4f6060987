//! Picks the least few of many keys, such as the nearest of a segment's centroids.
//!
//! Sorting thousands of centroids would cost more than scoring them, and even a quickselect
//! mispredicts a branch for every other key. So a limit is found by bisection, each step of which
//! is one SIMD pass that counts, and a last pass picks out the keys within it.

use crate::kernels::{order, select};

/// Sets `places` to the ascending places of the least `count` finite keys, or all if there are fewer.
/// Of equal keys it takes the first.
pub fn least(keys: &[f32], count: usize, places: &mut Vec<u32>) {
    let limit = order::limit_of_least(keys, count);
    select(keys, (f32::NEG_INFINITY, limit), places);
    if places.len() > count {
        let mut ties = count - places.iter().filter(|&&place| keys[place as usize] < limit).count();
        places.retain(|&place| {
            let is_tie = keys[place as usize] == limit;
            let is_kept = !is_tie || ties > 0;
            ties -= usize::from(is_tie && is_kept);
            is_kept
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::kernels::for_each_instruction_set;

    #[test]
    fn picks_what_a_stable_sort_would() {
        let awkward = [0.0, -0.0, 1.0, -1.0, 1e-40, f32::MAX, f32::MIN, f32::INFINITY];
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for_each_instruction_set(|| {
            for _ in 0..3000 {
                let (length, awkward_share) = (random.random_range(0..90), random.random());
                let keys =
                    Vec::from_iter((0..length).map(|_| match random.random_bool(awkward_share) {
                        true => awkward[random.random_range(0..awkward.len())],
                        false => random.random_range(-1.0..3.0),
                    }));
                let (count, key) = (random.random_range(0..100), |place| keys[place as usize]);
                let mut expected = Vec::from_iter((0..length).filter(|&at| key(at).is_finite()));
                expected.sort_by(|&left, &right| key(left).partial_cmp(&key(right)).unwrap());
                expected.truncate(count);
                expected.sort_unstable();
                let mut places = Vec::new();
                least(&keys, count, &mut places);
                assert_eq!(places, expected, "{count} of {keys:?}");
            }
        });
    }
}
