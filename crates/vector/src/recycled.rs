//! Buffers that a thread keeps from one search for the next, so that a search hardly allocates.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::thread::LocalKey;

/// A thread keeps at most so many buffers of each type, each of at most so many bytes.
const MAX_SPARES: usize = 32;
const MAX_SPARE_BYTES: usize = 128 << 10;

/// A type of which threads keep spare buffers.
pub trait Element: Sized + 'static {
    fn spares() -> &'static LocalKey<RefCell<Vec<Vec<Self>>>>;
}

macro_rules! elements {
    ($($type:ty),*) => {$(
        impl Element for $type {
            fn spares() -> &'static LocalKey<RefCell<Vec<Vec<Self>>>> {
                thread_local! {
                    static SPARES: RefCell<Vec<Vec<$type>>> = const { RefCell::new(Vec::new()) };
                }
                &SPARES
            }
        }
    )*};
}

elements!(i8, u32, u64, f32, *const u8);

/// A `Vec` that starts empty, and leaves its memory to the thread that drops it.
#[derive(Clone)]
pub struct Recycled<T: Element>(Vec<T>);

impl<T: Element> Default for Recycled<T> {
    fn default() -> Self {
        Self(T::spares().with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}

impl<T: Element> Drop for Recycled<T> {
    fn drop(&mut self) {
        if (1..=MAX_SPARE_BYTES).contains(&(self.0.capacity() * size_of::<T>())) {
            self.0.clear();
            // A thread that is ending has no spares.
            let _ = T::spares().try_with(|spares| {
                let mut spares = spares.borrow_mut();
                if spares.len() < MAX_SPARES {
                    spares.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}

impl<T: Element> Deref for Recycled<T> {
    type Target = Vec<T>;

    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T: Element> DerefMut for Recycled<T> {
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}
