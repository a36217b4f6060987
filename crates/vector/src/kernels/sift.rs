//! Counts, for many rows at once, how many of their signs differ from the query's.
//!
//! The counts are *bit-sliced*: one line of memory has the lowest bit of 512 rows' counts, the next
//! line their second bit, and so on. Adding is then a few logical operations on whole lines, which
//! every instruction set has at its full width. All of it is inlined into a `vectorised!` caller.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, transmute_mut, transmute_ref};

use super::layout::prefetch_line;

/// The rows of one [`Bits`].
pub const LINE_ROWS: usize = 512;
/// So many consecutive rows, a *bundle*, share one limit.
pub const BUNDLE_ROWS: usize = u16::BITS as usize;
pub const LINE_BUNDLES: usize = LINE_ROWS / BUNDLE_ROWS;
/// Coordinates are counted this many at a time, in up to so many octets.
pub const OCTET: usize = 8;
pub const MAX_OCTETS: usize = 16;
/// A count wraps around beyond this many bits, which can only let a row pass.
const COUNT_BITS: usize = u8::BITS as usize;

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

/// Eight of the query's coordinates.
#[derive(Clone, Copy, Default)]
pub struct Octet {
    /// Their numbers. For a kernel, [where their planes start](Self::placed).
    pub coordinates: [u16; OCTET],
    /// All ones for each that is negative, and otherwise 0.
    pub signs: [u64; OCTET],
    /// The count so far is doubled so many times first. So earlier octets weigh more.
    pub doublings: u8,
}

impl Octet {
    /// The octet for a tile whose planes have so many `lines`.
    #[inline(always)]
    pub fn placed(mut self, lines: u16) -> Self {
        self.coordinates.iter_mut().for_each(|coordinate| *coordinate *= lines);
        self
    }

    /// Starts to load its lines of `signs` into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, signs: &[Bits]) {
        for start in &self.coordinates {
            prefetch_line(signs.as_ptr().wrapping_add(usize::from(*start)).cast());
        }
    }

    /// The rows whose sign differs from that of its coordinate at one `place`.
    #[inline(always)]
    fn differing(&self, signs: &[Bits], place: usize) -> Bits {
        let mut line = signs[usize::from(self.coordinates[place])];
        line.0.iter_mut().for_each(|word| *word ^= self.signs[place]);
        line
    }
}

type Counts = [Bits; COUNT_BITS];

/// Clears those `rows` whose count over `octets` exceeds the limit of their bundle. `signs` are a tile's
/// planes, from the first one's line for those rows on.
///
/// Meanwhile it starts to load what a `later` call will read. Asked for all at once, that comes a third slower.
#[inline(always)]
pub fn sift_line(
    (signs, octets): (&[Bits], &[Octet]),
    later: (&[Bits], &[Octet]),
    limits: &[u8; LINE_BUNDLES],
    rows: &mut Bits,
) {
    let (mut counts, mut to_load) = (Counts::default(), later.1.iter());
    for octet in octets {
        to_load.next().inspect(|octet| octet.prefetch(later.0));
        // Without this barrier the compiler breaks the counts up into single words.
        let counts = std::hint::black_box(&mut counts);
        for _ in 0..octet.doublings {
            let [a, b, c, d, e, f, g, _] = *counts;
            *std::hint::black_box(&mut *counts) = [Bits::default(), a, b, c, d, e, f, g];
        }
        add_octet(counts, signs, octet);
    }
    to_load.for_each(|octet| octet.prefetch(later.0));
    keep_within(rows, std::hint::black_box(&counts), limits);
}

/// A full adder: it adds two bits to each of `sum`, and returns the carries.
#[inline(always)]
fn add(sum: &mut Bits, left: Bits, right: Bits) -> Bits {
    let (mut total, mut carry) = (*sum, left);
    for word in 0..total.0.len() {
        let odd = left.0[word] ^ right.0[word];
        carry.0[word] = (odd & total.0[word]) | (!odd & left.0[word]);
        total.0[word] ^= odd;
    }
    *sum = total;
    carry
}

/// Adds eight bits to each count, by a tree of carry-save adders.
#[inline(always)]
fn add_octet(counts: &mut Counts, signs: &[Bits], octet: &Octet) {
    let [ones, twos, fours, higher @ ..] = counts;
    let (mut sum, mut pairs) = (*ones, [Bits::default(); OCTET / 2]);
    for (pair, carry) in pairs.iter_mut().enumerate() {
        *carry =
            add(&mut sum, octet.differing(signs, 2 * pair), octet.differing(signs, 2 * pair + 1));
    }
    *ones = sum;
    let (low, high) = (add(twos, pairs[0], pairs[1]), add(twos, pairs[2], pairs[3]));
    let mut carry = add(fours, low, high);
    for bits in higher {
        carry = add(bits, carry, Bits::default());
    }
}

#[inline(always)]
fn keep_within(rows: &mut Bits, counts: &Counts, limits: &[u8; LINE_BUNDLES]) {
    // The borrow of subtracting each count from its limit, from the lowest bit up.
    let mut borrows = [0u16; LINE_BUNDLES];
    for (bit, counts) in counts.iter().enumerate() {
        for ((borrow, count), limit) in borrows.iter_mut().zip(counts.bundles()).zip(limits) {
            *borrow = if limit & 1 << bit == 0 { count | *borrow } else { count & *borrow };
        }
    }
    rows.bundles_mut().iter_mut().zip(borrows).for_each(|(rows, borrow)| *rows &= !borrow);
}
