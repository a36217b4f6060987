//! A line of memory as a set of rows, and the operations that each instruction set has for one.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute_mut, transmute_ref};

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
pub const LAST_STEP: u8 = 56;
/// A count has this many bits. A limit is either less than [`COUNTS`], or [`NO_LIMIT`].
pub const COUNT_BITS: usize = 6;
pub const COUNTS: u8 = 1 << COUNT_BITS;
pub const NO_LIMIT: u8 = u8::MAX;

/// For each bundle of a line, its least ratio, and then one over its least squared length. Each is the upper
/// half of an `f32`.
pub type Bounds = [Bits; 2];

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

/// [`Bits`] in the registers of one instruction set. Only [`super::dispatch`] chooses which.
pub trait Line: Copy {
    fn load(bits: &Bits) -> Self;
    fn store(self, bits: &mut Bits);
    fn splat(word: u32) -> Self;
    fn xor(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;

    /// All ones for each bundle whose byte lacks this `bit`.
    fn lacking(bytes: &ByBundle, bit: usize) -> Self;

    /// The step of the cosine that the rows of each bundle need.
    fn steps(bounds: &Bounds, gaps: &[f32; LINE_BUNDLES], unit: f32) -> ByBundle;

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

/// The bits of each count, lowest first, and then whether it has overflowed.
pub type Counts<L> = [L; COUNT_BITS + 1];
