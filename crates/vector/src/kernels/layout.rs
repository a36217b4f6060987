//! How coded rows and queries lie in memory, which all the kernels agree on.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Beyond the API's limit, and low enough that no integer dot product overflows.
pub const MAX_DIMENSIONS: usize = 16_384;
// A code's byte is at most 255 and a weight at most 127, and the sum of their products is doubled.
const _: () = assert!(2 * 255 * 127 * MAX_DIMENSIONS <= i32::MAX as usize);
const _: () = assert!(MAX_DIMENSIONS >= freshet_model::request::limits::MAX_DIMENSIONS);

/// A row's code is a whole number of these many bytes.
pub const LANE_BYTES: usize = 16;
/// The size of a line of the processor's cache.
pub(super) const LINE_BYTES: usize = 64;

/// The bits that a code spends on each dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Width {
    One = 1,
    Two = 2,
    Four = 4,
    Eight = 8,
}

impl Width {
    /// The dimensions in each byte. Field `f` of byte `b` holds dimension `f * code_bytes + b`,
    /// so that one mask exposes a run of consecutive dimensions.
    pub fn fields(self) -> usize {
        8 / self as usize
    }

    /// The largest value of a field. The value `u` stands for the odd number `2u - top`.
    pub fn top(self) -> i32 {
        (1 << self as i32) - 1
    }

    /// The mean product of a normal value and the odd number that codes it. A residual's length is about
    /// this, times its scale and the root of its dimensions. Wider codes have too small an error to need it.
    pub fn mean_product(self) -> Option<f32> {
        match self {
            Self::One => Some(0.798),
            Self::Two => Some(1.77),
            Self::Four | Self::Eight => None,
        }
    }

    /// Just under the mean length of a code's error, in units of its scale. After a random rotation,
    /// that is the same for any vector.
    pub fn least_mean_error(self, dimensions: usize) -> f32 {
        let in_each_dimension = match self {
            Self::One => 0.595,
            Self::Two => 0.63,
            Self::Four | Self::Eight => 0.55,
        };
        in_each_dimension * (dimensions as f32).sqrt()
    }
}

/// What turns a row's integer dot product into a distance.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Factors {
    /// The part of the distance that does not depend on the query.
    pub bias: f32,
    /// The length of one unit of the code.
    pub scale: f32,
}

/// The layout of a coded row: its code, then its [`Factors`]. Keeping them together makes a row
/// that a filter picks out cost the fewest cache lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeLayout {
    pub width: Width,
    lanes: usize,
}

impl CodeLayout {
    /// The smallest that holds `dimensions`.
    pub fn new(width: Width, dimensions: usize) -> Self {
        Self { width, lanes: dimensions.div_ceil(LANE_BYTES * width.fields()) }
    }

    /// The dimensions that it codes, padding included.
    pub fn dimensions(self) -> usize {
        self.code_bytes() * self.width.fields()
    }

    pub fn code_bytes(self) -> usize {
        self.lanes * LANE_BYTES
    }

    pub fn row_bytes(self) -> usize {
        self.code_bytes() + size_of::<Factors>()
    }
}

/// Consecutive coded rows.
#[derive(Clone, Copy)]
pub struct CodeRows<'a> {
    pub shape: CodeLayout,
    /// The number of the first row.
    pub first_row: u32,
    pub bytes: &'a [u8],
}

impl<'a> CodeRows<'a> {
    /// Adds to `point` the vector that `row` stands for.
    pub fn add_to(&self, row: u32, point: &mut [f32]) {
        let ((code, Factors { scale, .. }), width) = (split_row(self.row(row)), self.shape.width);
        for (values, shift) in point.chunks_mut(code.len()).zip((0..).step_by(width as usize)) {
            for (value, &byte) in values.iter_mut().zip(code) {
                let field = i32::from(byte) >> shift & width.top();
                *value += scale * (2 * field - width.top()) as f32;
            }
        }
    }

    /// Starts to load these `rows`.
    pub fn prefetch(&self, rows: &[u32]) {
        rows.iter().for_each(|&row| prefetch(self.row(row)));
    }

    pub(super) fn row(&self, row: u32) -> &'a [u8] {
        let row_bytes = self.shape.row_bytes();
        &self.bytes[(row - self.first_row) as usize * row_bytes..][..row_bytes]
    }
}

#[inline]
pub(super) fn split_row(row: &[u8]) -> (&[u8], Factors) {
    Factors::read_from_suffix(row).expect("a row ends with its factors")
}

/// The query's side of a score, which is `bias - scale * gain * dot`.
#[derive(Clone, Copy)]
pub struct Weights<'a> {
    /// One for each dimension of the codes.
    pub values: &'a [i8],
    /// The sum of `values`.
    pub sum: i32,
    pub gain: f32,
}

/// Starts to load `value` into the processor's cache, but not what it points to.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let before = start.addr() % LINE_BYTES;
    // An empty slice may point anywhere, and looking its page up would take long.
    let bytes = if size_of_val(value) == 0 { 0 } else { before + size_of_val(value) };
    for line in 0..bytes.div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(before).wrapping_add(line * LINE_BYTES));
    }
}

/// The same for the first of `bytes` alone.
#[inline(always)]
pub fn prefetch_start(bytes: &[u8]) {
    prefetch_line(bytes.as_ptr());
}

/// The same, and for the line before, where an `Arc` of whole lines counts its references.
#[inline(always)]
pub fn prefetch_shared(bytes: &[u8]) {
    prefetch_line(bytes.as_ptr().wrapping_sub(LINE_BYTES));
    prefetch_start(bytes);
}

/// The same for the one line that holds `byte`.
#[inline(always)]
pub(super) fn prefetch_line(byte: *const u8) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch is only a hint, and SSE is part of the baseline.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(byte.cast()) };
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch is only a hint, whatever the address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) byte, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = byte;
}
