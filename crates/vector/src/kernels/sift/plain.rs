//! Lines as plain loops, which the compiler vectorises for the target's baseline.

use super::line::{Bits, Bounds, ByBundle, Counts, LAST_STEP, LINE_BUNDLES, Line, STEPS};

/// Rounds a `value` that is not negative down, to at most `most`. A cast would not vectorise.
#[inline(always)]
fn floor_within(value: f32, most: u8) -> u8 {
    // Floats from 256 to 512 have their whole part in bits 15 to 22.
    let value = if value < f32::from(most) { value } else { f32::from(most) };
    ((value + 256.0).to_bits() >> 15) as u8
}

/// The step of the cosine that rows with these [`Bounds`] need, in a cluster with this
/// [`gap`](crate::sieve::Gaps::of). It never falls as the gap rises.
#[inline(always)]
fn step_for([ratio, inverse_square]: [f32; 2], gap: f32, unit: f32) -> u8 {
    // It is NaN or negative if there is no bound.
    let needed = unit * (ratio * (1.0 + gap * if gap < 0.0 { inverse_square } else { 1.0 }));
    floor_within(if needed > 0.0 { needed } else { 0.0 }, LAST_STEP)
}

impl Bits {
    #[inline(always)]
    fn combine(mut self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        for (place, word) in self.0.iter_mut().enumerate() {
            *word = operation(*word, other.0[place]);
        }
        self
    }
}

impl Line for Bits {
    #[inline(always)]
    fn load(bits: &Bits) -> Self {
        *bits
    }

    #[inline(always)]
    fn store(self, bits: &mut Bits) {
        *bits = self;
    }

    #[inline(always)]
    fn splat(word: u32) -> Self {
        Self([u64::from(word) << 32 | u64::from(word); _])
    }

    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        self.combine(other, |left, right| left ^ right)
    }

    #[inline(always)]
    fn and(self, other: Self) -> Self {
        self.combine(other, |left, right| left & right)
    }

    #[inline(always)]
    fn or(self, other: Self) -> Self {
        self.combine(other, |left, right| left | right)
    }

    #[inline(always)]
    fn lacking(bytes: &ByBundle, bit: usize) -> Self {
        let mut line = Self::splat(0);
        for (bundle, rows) in line.bundles_mut().iter_mut().enumerate() {
            *rows = if bytes[bundle] & 1 << bit == 0 { u16::MAX } else { 0 };
        }
        line
    }

    #[inline(always)]
    fn steps(bounds: &Bounds, gaps: &[f32; LINE_BUNDLES], unit: f32) -> ByBundle {
        let mut steps = [0; LINE_BUNDLES];
        for (bundle, step) in steps.iter_mut().enumerate() {
            let value =
                |field: usize| f32::from_bits(u32::from(bounds[field].bundles()[bundle]) << 16);
            *step = step_for([value(0), value(1)], gaps[bundle], unit);
        }
        steps
    }

    #[inline(always)]
    fn sum_occupied(self, steps: &ByBundle) -> (u32, u32) {
        let (mut occupied, mut sum) = (0u16, 0u16);
        for (bundle, &rows) in self.bundles().iter().enumerate() {
            occupied = occupied.wrapping_add(rows.min(1));
            sum = sum.wrapping_add(u16::from(steps[bundle]).wrapping_mul(rows.min(1)));
        }
        (occupied.into(), sum.into())
    }

    #[inline(always)]
    fn look_up(table: &[u8; STEPS], steps: &ByBundle) -> ByBundle {
        steps.map(|step| table[usize::from(step) % STEPS])
    }

    /// Without this barrier the compiler breaks the counts up into single words.
    #[inline(always)]
    fn keep_whole(counts: &mut Counts<Self>) {
        std::hint::black_box(counts);
    }
}
