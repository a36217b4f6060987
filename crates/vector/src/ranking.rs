//! Picks the least few of many keys, such as the nearest of a segment's centroids.
//!
//! Sorting thousands of centroids would cost more than scoring them. A sample gives a limit
//! instead, and one SIMD pass picks out the keys below it.

use crate::kernels::select;

/// The sample has about this many keys among the least that are wanted.
const SAMPLED_WINNERS: usize = 4;

/// Sets `places` to the ascending places of the least `count` finite keys, or all if there are fewer.
pub fn least(keys: &[f32], count: usize, places: &mut Vec<u32>) {
    let stride = count.div_ceil(SAMPLED_WINNERS).max(1);
    let mut sample: Vec<i32> = keys.iter().step_by(stride).map(|&key| ordered(key)).collect();
    let mut rank = 2 * SAMPLED_WINNERS;
    loop {
        let limit = if rank < sample.len() {
            let bits = *sample.select_nth_unstable(rank).1;
            f32::from_bits(flip_negative(bits) as u32).min(f32::MAX)
        } else {
            f32::MAX
        };
        select(keys, (f32::NEG_INFINITY, limit), places);
        if places.len() >= count || limit == f32::MAX {
            break;
        }
        rank *= 2;
    }
    if places.len() > count {
        let key_and_place = |&place: &u32| (ordered(keys[place as usize]), place);
        let mut pairs: Vec<i64> = (places.iter().map(key_and_place))
            .map(|(key, place)| i64::from(key) << 32 | i64::from(place))
            .collect();
        let first_loser = *pairs.select_nth_unstable(count).1;
        let first_loser = ((first_loser >> 32) as i32, first_loser as u32);
        places.retain(|place| key_and_place(place) < first_loser);
    }
}

/// An integer that orders as `key` does, and is faster to compare.
fn ordered(key: f32) -> i32 {
    flip_negative(key.to_bits() as i32)
}

/// Reverses the order of negative floats' bits. It is its own inverse.
fn flip_negative(bits: i32) -> i32 {
    bits ^ ((bits >> 31) & i32::MAX)
}
