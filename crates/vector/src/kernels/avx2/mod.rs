//! The kernels for AVX2.

mod hadamard;
mod panel;
mod score;
mod select;

pub use hadamard::signed_hadamard;
pub use panel::nearest;
pub use score::score;
pub use select::{list_sparse_bits, select};
