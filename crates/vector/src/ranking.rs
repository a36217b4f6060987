//! Picks the least few of many keys, such as the nearest of a segment's centroids.
//!
//! Sorting thousands of centroids would cost more than scoring them, and even a quickselect
//! mispredicts a branch for every other key. So a limit is found by bisection, each step of which
//! is one SIMD pass that counts, and a last pass picks out the keys within it.

use crate::kernels::order::{self, MINIMA};
use crate::kernels::select;
use crate::recycled::Recycled;

/// Sets `places` to the ascending places of the least `count` finite keys, or all if there are fewer.
/// Of equal keys it takes the first.
pub fn least(keys: &[f32], count: usize, places: &mut Vec<u32>) {
    if count > MINIMA / 2 || keys.len() < 4 * MINIMA {
        return least_by_bisection(keys, count, places);
    }
    // Enough keys are within the least few of the minima, and usually few more.
    let limit = order::limit_of_least(&order::minima(keys), count);
    let (mut near, mut near_keys) = (Recycled::<u32>::default(), Recycled::<f32>::default());
    select(keys, (f32::NEG_INFINITY, limit), &mut near);
    if near.len() < count {
        return least_by_bisection(keys, count, places);
    }
    near_keys.extend(near.iter().map(|&place| keys[place as usize]));
    least_by_bisection(&near_keys, count, places);
    places.iter_mut().for_each(|place| *place = near[*place as usize]);
}

fn least_by_bisection(keys: &[f32], count: usize, places: &mut Vec<u32>) {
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
    fn many_keys_give_what_bisection_alone_would() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for finite_share in [0.002, 0.05, 1.0].repeat(100) {
            let (length, count) = (random.random_range(250..900), random.random_range(1..40));
            let key = |_| match random.random_bool(finite_share) {
                true => f32::from(random.random::<u8>()),
                false => f32::INFINITY,
            };
            let (keys, mut places, mut expected) =
                (Vec::from_iter((0..length).map(key)), Vec::new(), Vec::new());
            least(&keys, count, &mut places);
            least_by_bisection(&keys, count, &mut expected);
            assert_eq!(places, expected);
        }
    }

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
