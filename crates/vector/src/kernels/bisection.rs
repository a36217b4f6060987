//! Bisection over floats, taken as integers that order as they do. Each instruction set counts for it.

/// See [`super::order::limit_of_least`]. It halves a range of 32-bit integers, so it takes at most 32 steps.
#[inline(always)]
pub fn bisect(keys: &[f32], count: usize, count_within: impl Fn(f32) -> usize) -> f32 {
    let (mut low, mut high) = finite_range(keys);
    // Too few keys are below `low`, and enough are within `high`, unless it has them all.
    while low < high {
        let middle = (i64::from(low) + i64::from(high)).div_euclid(2) as i32;
        let found = count_within(key_of(middle));
        if found == count {
            return key_of(middle);
        }
        (low, high) =
            std::hint::select_unpredictable(found < count, (middle + 1, high), (low, middle));
    }
    key_of(high)
}

/// An integer that orders as `key` does.
#[inline(always)]
fn ordered(key: f32) -> i32 {
    flip_negative(key.to_bits() as i32)
}

#[inline(always)]
fn key_of(ordered: i32) -> f32 {
    f32::from_bits(flip_negative(ordered) as u32)
}

/// Reverses the order of negative floats' bits. It is its own inverse.
#[inline(always)]
fn flip_negative(bits: i32) -> i32 {
    bits ^ ((bits >> 31) & i32::MAX)
}

/// The least and the greatest finite key, [`ordered`].
#[inline(always)]
fn finite_range(keys: &[f32]) -> (i32, i32) {
    keys.iter().fold((ordered(f32::MAX), ordered(f32::MIN)), |(low, high), &key| {
        let (for_low, for_high) = if key <= f32::MAX { (key, key) } else { (f32::MAX, f32::MIN) };
        (low.min(ordered(for_low)), high.max(ordered(for_high)))
    })
}
