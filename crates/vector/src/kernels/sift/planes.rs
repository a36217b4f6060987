//! Adds up the planes of a query's coordinates.

use super::line::{Bits, ByBundle, COUNT_BITS, Counts, Line, MAX_OCTETS, OCTET};
use crate::kernels::layout::prefetch_line;

/// Eight of the query's coordinates.
#[derive(Clone, Copy, Default)]
pub struct Octet {
    pub coordinates: [u16; OCTET],
    /// All ones for each that is negative, and otherwise 0.
    pub signs: [u32; OCTET],
}

/// The planes of one tile that a query reads.
pub struct Planes<'a> {
    signs: &'a [Bits],
    octets: &'a [Octet; MAX_OCTETS],
    /// The lines of each plane, and the byte of `signs` at which each coordinate's starts.
    lines: usize,
    starts: [[u32; OCTET]; MAX_OCTETS],
}

impl<'a> Planes<'a> {
    /// `signs` has a plane of so many `lines` for each coordinate.
    #[inline(always)]
    pub fn new(signs: &'a [Bits], lines: usize, octets: &'a [Octet; MAX_OCTETS]) -> Self {
        let (mut starts, mut last) = ([[0; OCTET]; MAX_OCTETS], 0);
        for octet in 0..MAX_OCTETS {
            for (place, &coordinate) in octets[octet].coordinates.iter().enumerate() {
                starts[octet][place] = u32::from(coordinate) * (lines * size_of::<Bits>()) as u32;
                last = coordinate.max(last);
            }
        }
        assert!((usize::from(last) + 1) * lines <= signs.len(), "a coordinate has no plane");
        assert!(u32::try_from(size_of_val(signs)).is_ok());
        Self { signs, octets, lines, starts }
    }

    /// Starts to load one `line` of an `octet` into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, line: usize, octet: usize) {
        let first = self.signs.as_ptr().wrapping_add(line).cast::<u8>();
        for place in 0..OCTET {
            prefetch_line(first.wrapping_add(self.starts[octet % MAX_OCTETS][place] as usize));
        }
    }

    /// Clears those `rows` of a `line` whose count over the first `depth` octets exceeds the limit of their
    /// bundle. It calls `between` before each octet.
    #[inline(always)]
    pub fn sift<L: Line>(
        &self,
        (line, depth): (usize, usize),
        limits: &ByBundle,
        rows: &mut Bits,
        mut between: impl FnMut(),
    ) {
        assert!(line < self.lines);
        // Each count starts at the complement of its limit, so that it overflows as it passes that.
        let mut counts: Counts<L> = [L::splat(0); _];
        for (bit, count) in counts[..COUNT_BITS].iter_mut().enumerate() {
            *count = L::lacking(limits, bit);
        }
        for octet in 0..depth.min(MAX_OCTETS) {
            between();
            L::keep_whole(&mut counts);
            let mut differing = [L::splat(0); OCTET];
            for (place, differing) in differing.iter_mut().enumerate() {
                let start = self.starts[octet][place] as usize;
                // SAFETY: `new` checked that a whole plane starts there.
                let signs = unsafe { &*self.signs.as_ptr().add(line).byte_add(start) };
                *differing = L::load(signs).xor(L::splat(self.octets[octet].signs[place]));
            }
            add_octet(&mut counts, &differing);
        }
        let failed = counts[COUNT_BITS].and(L::lacking(limits, COUNT_BITS));
        L::load(rows).and(failed.xor(L::splat(u32::MAX))).store(rows);
    }
}

/// A full adder: it adds two bits to each of `sum`, and returns the carries.
#[inline(always)]
fn add<L: Line>(sum: &mut L, left: L, right: L) -> L {
    let odd = left.xor(right);
    let carry = left.and(right).or(odd.and(*sum));
    *sum = sum.xor(odd);
    carry
}

/// Adds eight `bits` to each count, by a tree of carry-save adders.
#[inline(always)]
fn add_octet<L: Line>(counts: &mut Counts<L>, bits: &[L; OCTET]) {
    let [ones, twos, fours, higher @ .., overflowed] = counts;
    let pairs = (add(ones, bits[0], bits[1]), add(ones, bits[2], bits[3]));
    let low = add(twos, pairs.0, pairs.1);
    let pairs = (add(ones, bits[4], bits[5]), add(ones, bits[6], bits[7]));
    let high = add(twos, pairs.0, pairs.1);
    let mut carry = add(fours, low, high);
    for bit in higher {
        (*bit, carry) = (bit.xor(carry), bit.and(carry));
    }
    *overflowed = overflowed.or(carry);
}
