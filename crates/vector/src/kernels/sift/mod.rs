//! Counts, for many rows at once, how many of their signs differ from the query's.
//!
//! The counts are *bit-sliced*: one line of memory has the lowest bit of 512 rows' counts, the next
//! line their second bit, and so on. Adding is then a few logical operations on whole lines.
//!
//! The logic is written once, over a [`Line`]. [`Bits`] is the plain one, which defines the results.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod plain;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute_mut, transmute_ref};

pub use self::plain::{floor_within, step_for};
use super::layout::prefetch_line;
use super::simd::Simd;

/// The rows of one [`Bits`].
pub const LINE_ROWS: usize = 512;
/// So many consecutive rows, a *bundle*, share one limit.
pub const BUNDLE_ROWS: usize = u16::BITS as usize;
pub const LINE_BUNDLES: usize = LINE_ROWS / BUNDLE_ROWS;
/// Coordinates are counted this many at a time, in up to so many octets.
pub const OCTET: usize = 8;
pub const MAX_OCTETS: usize = 16;
/// Cosines from 0 to 1 are rounded down to this many *steps*. No row is tested for more than the last.
pub const STEPS: usize = 64;
const LAST_STEP: u8 = 56;
/// A count has this many bits. A limit is either less than [`COUNTS`], or [`NO_LIMIT`].
const COUNT_BITS: usize = 6;
pub const COUNTS: u8 = 1 << COUNT_BITS;
pub const NO_LIMIT: u8 = u8::MAX;

/// A byte for each bundle of a line.
pub type ByBundle = [u8; LINE_BUNDLES];

/// A line of memory, with a bit for each row.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
pub struct Bits(pub [u64; LINE_ROWS / 64]);

impl Bits {
    #[inline(always)]
    pub fn bundles(&self) -> &[u16; LINE_BUNDLES] {
        transmute_ref!(&self.0)
    }

    #[inline(always)]
    pub fn bundles_mut(&mut self) -> &mut [u16; LINE_BUNDLES] {
        transmute_mut!(&mut self.0)
    }

    #[inline(always)]
    pub fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }
}

/// [`Bits`] in the registers of one instruction set. Only [`dispatch`] chooses which.
pub trait Line: Copy {
    fn load(bits: &Bits) -> Self;
    fn store(self, bits: &mut Bits);
    fn splat(word: u32) -> Self;
    fn xor(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;

    /// All ones for each bundle whose byte lacks this `bit`.
    fn lacking(bytes: &ByBundle, bit: usize) -> Self;

    /// The [step](step_for) of each bundle. `ratios` has the upper half of the bits of each.
    fn steps(ratios: &Bits, gains: &[f32; LINE_BUNDLES]) -> ByBundle;

    /// How many bundles have any bit set, and the sum of their `steps`.
    fn sum_occupied(self, steps: &ByBundle) -> (u32, u32);

    fn look_up(table: &[u8; STEPS], steps: &ByBundle) -> ByBundle;

    /// Called before each octet is added to `counts`.
    #[inline(always)]
    fn keep_whole(_counts: &mut Counts<Self>) {}
}

/// Work on lines, all of which must be inlined.
pub trait OnLines {
    type Output;
    fn run<L: Line>(self) -> Self::Output;
}

/// Does `work` with the fastest instruction set.
pub fn dispatch<W: OnLines>(work: W) -> W::Output {
    match Simd::fastest() {
        // SAFETY: the processor has AVX2.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx2 => unsafe { avx2::run(work) },
        // SAFETY: the processor has AVX-512.
        #[cfg(target_arch = "x86_64")]
        Simd::Avx512 => unsafe { avx2::run_with_avx512(work) },
        _ => work.run::<Bits>(),
    }
}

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

/// The bits of each count, lowest first, and then whether it has overflowed.
pub type Counts<L> = [L; COUNT_BITS + 1];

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
