//! The allocator, the size of its pages, and how much freed memory it may keep.
//!
//! A search jumps about in gigabytes, so huge pages save a node a tenth of its processor time. The
//! allocator asks for them by itself. It returns freed memory after some seconds, and only in whole
//! huge pages, which holds on to a few hundred megabytes. Each thread also has a
//! [cache](thread_cache). A small node needs that memory back, so it does without all three. Its
//! threads also give their pages up sooner, or each of dozens would slowly gather its own half-empty ones.

mod thread_cache;

use mimalloc::{option_set, sys};

use self::thread_cache::ThreadCached;

#[global_allocator]
static ALLOCATOR: ThreadCached = ThreadCached;

/// From this size up, what the allocator keeps is a small part of a node's memory.
const ROOMY_CACHE_BYTES: u64 = 2 << 30;
/// Ingestion frees and takes tens of megabytes a second. The system must zero what it has been given
/// back, and the thread that next touches a huge page waits for that, even if it is running a query.
const ROOMY_PURGE_DELAY_MS: std::ffi::c_long = 20_000;
/// A small node's thread looks for pages to give up after so many allocations on the slow path.
const SMALL_COLLECT_EVERY: std::ffi::c_long = 100;

/// Suits the allocator to a node with this cache, or an indexer with this memory. Whatever the operator has set stays as it is.
pub fn suit(cache_memory_bytes: u64) {
    let is_set = |name| std::env::var_os(name).is_some();
    let is_roomy = cache_memory_bytes >= ROOMY_CACHE_BYTES;
    if is_roomy {
        thread_cache::turn_on();
    } else if !is_set("MIMALLOC_ALLOW_THP") {
        option_set(sys::mi_option_allow_thp, 0);
        // The option does not reach the memory that the allocator has mapped already.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let suggest = |name, option, value| {
        if !is_set(name) {
            option_set(option, value);
        }
    };
    let purge_delay_ms = if is_roomy { ROOMY_PURGE_DELAY_MS } else { 0 };
    suggest("MIMALLOC_PURGE_DELAY", sys::mi_option_purge_delay, purge_delay_ms);
    if !is_roomy {
        suggest("MIMALLOC_PAGE_FULL_RETAIN", sys::mi_option_page_full_retain, 0);
        suggest("MIMALLOC_GENERIC_COLLECT", sys::mi_option_generic_collect, SMALL_COLLECT_EVERY);
    }
}

/// Gives all the freed memory that the allocator has kept back to the system.
pub fn trim() {
    mimalloc::collect(true);
}
