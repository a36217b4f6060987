//! Boxes a future without making its caller larger.
//!
//! `Box::pin(future())` builds the future on the caller's stack and copies it, and the compiler may merge its
//! code into the caller's. Every poll of the caller then touches each page of a frame that has room for
//! all of its branches. On the path of a query those frames came to 100 KB.

use futures::future::BoxFuture;

/// The future that `make` gives, built on the heap, and polled by a function of its own.
#[inline(never)]
pub fn apart<'a, F: Future + Send + 'a>(make: impl FnOnce() -> F) -> BoxFuture<'a, F::Output> {
    Box::<F>::into_pin(Box::write(Box::new_uninit(), make()))
}
