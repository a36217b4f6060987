//! The allocator, and how much freed memory it may keep.
//!
//! By default it returns freed memory after some seconds and only in huge pages, which saves page
//! faults but holds on to about 200 MiB. Only a small node needs that back.

use mimalloc::{MiMalloc, option_set, sys};

#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// From this size up, what the allocator keeps is a small part of a node's memory.
const ROOMY_CACHE_BYTES: u64 = 2 << 30;

/// Makes the allocator thrifty if the cache is small, unless the operator has tuned it.
pub fn suit(cache_memory_bytes: u64) {
    let is_tuned =
        std::env::vars_os().any(|(name, _)| name.as_encoded_bytes().starts_with(b"MIMALLOC_"));
    if cache_memory_bytes >= ROOMY_CACHE_BYTES || is_tuned {
        return;
    }
    option_set(sys::mi_option_allow_thp, 0);
    option_set(sys::mi_option_purge_delay, 0);
}
