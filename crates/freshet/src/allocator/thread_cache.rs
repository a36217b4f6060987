//! A cache of freed memory for each thread, in front of mimalloc.
//!
//! mimalloc goes through a whole page before it reuses a block, and sends a block back to the thread
//! that allocated it. But a search empties the processor's caches, and a request passes through several
//! threads. So most of a request's allocations would wait for memory. Here a thread reuses the block
//! that it freed last, whoever allocated that. See `journal/allocator.md`.

#![allow(unsafe_code, reason = "an allocator deals in raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

const WORD_BYTES: usize = 8;
const MAX_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
/// A thread keeps about this much of each class at most, and so about a mebibyte in all.
const MAX_LIST_BYTES: usize = 48 << 10;
/// Not a power of two, or the lists would compete for the same lines of the processor's cache.
const MAX_LIST_BLOCKS: usize = 72;

const CLASSES: usize = 37;
/// The size of each class's blocks. They are mimalloc's own, so rounding up to them wastes nothing.
const SIZES: [u16; CLASSES] = {
    let (mut sizes, mut class) = ([8u16; CLASSES], 1);
    while class < CLASSES {
        let below = sizes[class - 1];
        sizes[class] =
            if below < 128 { below / 16 * 16 + 16 } else { below + (1 << below.ilog2()) / 4 };
        class += 1;
    }
    assert!(sizes[CLASSES - 1] as usize == MAX_BLOCK_BYTES);
    sizes
};
/// The least class that holds each number of words.
static CLASS_BY_WORDS: [u8; MAX_BLOCK_BYTES / WORD_BYTES + 1] = {
    let (mut classes, mut words) = ([0; _], 1);
    while words <= MAX_BLOCK_BYTES / WORD_BYTES {
        let below = classes[words - 1];
        classes[words] = below + ((SIZES[below as usize] as usize) < words * WORD_BYTES) as u8;
        words += 1;
    }
    classes
};

static IS_ON: AtomicBool = AtomicBool::new(false);

thread_local! {
    static LISTS: Lists = const { Lists::empty() };
}

/// Lets threads keep what they free from now on.
pub fn turn_on() {
    IS_ON.store(true, Relaxed);
}

/// Blocks of one layout. Every allocation that has a class is made with that layout, so any such
/// block can serve any other allocation of its class.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let class = CLASS_BY_WORDS.get(layout.size().max(layout.align()).div_ceil(WORD_BYTES))?;
        (layout.align() <= MAX_ALIGNMENT).then_some(Self(usize::from(*class)))
    }

    #[inline]
    fn layout(self) -> Layout {
        let size = usize::from(SIZES[self.0]);
        // SAFETY: the alignment is 8 or 16, and the size is small.
        unsafe { Layout::from_size_align_unchecked(size, size.min(MAX_ALIGNMENT)) }
    }
}

/// A stack of free blocks for each class. Links within the blocks would be simpler, but each would
/// make an allocation wait for memory.
struct Lists {
    lengths: [Cell<u8>; CLASSES],
    blocks: [[Cell<*mut u8>; MAX_LIST_BLOCKS]; CLASSES],
}

impl Lists {
    const fn empty() -> Self {
        Self {
            lengths: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(std::ptr::null_mut()) }; _] }; _],
        }
    }

    #[inline]
    fn take(&self, Class(class): Class) -> Option<*mut u8> {
        let last = self.lengths[class].get().checked_sub(1)?;
        self.lengths[class].set(last);
        Some(self.blocks[class][usize::from(last)].get())
    }

    /// False if there is no room for it.
    ///
    /// # Safety
    /// `block` was allocated with the layout of `class`, and the caller gives it up if it is kept.
    #[inline]
    unsafe fn keep(&self, class: Class, block: *mut u8) -> bool {
        let length = usize::from(self.lengths[class.0].get());
        let has_room = length < MAX_LIST_BLOCKS && length * class.layout().size() < MAX_LIST_BYTES;
        if has_room {
            self.blocks[class.0][length].set(block);
            self.lengths[class.0].update(|length| length + 1);
        }
        has_room
    }
}

impl Drop for Lists {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.take(class) {
                // SAFETY: it was allocated with that layout, and has left the list.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

/// mimalloc behind the caches.
pub struct ThreadCached;

// SAFETY: a class's layout is at least as large and as aligned as each that it stands for, and is the
// one that mimalloc sees at both ends of a block's life. A block is in one list, or else with one caller.
// Thread-local storage never calls the global allocator, and nothing here unwinds.
unsafe impl GlobalAlloc for ThreadCached {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        match class.and_then(|class| LISTS.try_with(|lists| lists.take(class)).ok()?) {
            Some(block) => block,
            // SAFETY: neither layout is empty.
            None => unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) },
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        // SAFETY: the caller gives up a block that `alloc` returned for this layout.
        unsafe {
            let keep = |class| LISTS.try_with(|lists| lists.keep(class, block)) == Ok(true);
            if !(IS_ON.load(Relaxed) && class.is_some_and(keep)) {
                MiMalloc.dealloc(block, class.map_or(layout, Class::layout));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout, and a new block has room for it.
        unsafe {
            if Class::of(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block, its layout and the new size. Both blocks have
        // room for what is copied.
        unsafe {
            let resized = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(resized)) {
                (None, None) => MiMalloc.realloc(block, layout, size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let moved = self.alloc(resized);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_fits_every_layout_that_it_stands_for_and_wastes_a_quarter_at_most() {
        for alignment in [1, 2, 4, 8, 16, 32, 64] {
            for size in 1..=MAX_BLOCK_BYTES + 64 {
                let class = Class::of(Layout::from_size_align(size, alignment).unwrap());
                assert_eq!(class.is_some(), size <= MAX_BLOCK_BYTES && alignment <= 16);
                if let Some(block) = class.map(Class::layout) {
                    assert!(block.size() >= size && block.align() >= alignment);
                    assert!(block.size() < size + 16.max(size / 4 + 1));
                }
            }
        }
    }

    #[test]
    fn a_thread_reuses_the_block_that_it_freed_last_even_if_another_allocated_it() {
        turn_on();
        let foreign = std::thread::scope(|it| it.spawn(|| vec![7u8; 100]).join().unwrap());
        let address = foreign.as_ptr().addr();
        drop(std::hint::black_box(foreign));
        let zeroed = std::hint::black_box(vec![0u8; 110]);
        assert_eq!((zeroed.as_ptr().addr(), &zeroed[..]), (address, &[0; 110][..]));
    }

    #[test]
    fn contents_survive_growing_and_shrinking_through_every_class() {
        turn_on();
        let expected = Vec::from_iter((0..3 * MAX_BLOCK_BYTES).map(|it| (it % 251) as u8));
        let mut bytes = Vec::new();
        for piece in expected.chunks(7) {
            bytes.reserve_exact(piece.len());
            bytes.extend_from_slice(piece);
        }
        while !bytes.is_empty() {
            assert!(expected.starts_with(&bytes));
            bytes.truncate(bytes.len().saturating_sub(7));
            bytes.shrink_to_fit();
        }
    }

    #[test]
    fn a_thread_keeps_only_so_much() {
        turn_on();
        for size in SIZES {
            drop(std::hint::black_box(vec![vec![1u8; size.into()]; 2 * MAX_LIST_BLOCKS]));
        }
        let bytes =
            |(length, size): (&Cell<u8>, u16)| usize::from(length.get()) * usize::from(size);
        let kept: usize = LISTS.with(|lists| lists.lengths.iter().zip(SIZES).map(bytes).sum());
        assert!((1 << 20..5 << 18).contains(&kept), "{kept}");
    }
}
