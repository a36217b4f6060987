//! The crate's public interface, compared with a plain map and brute force.
#![allow(clippy::unwrap_used, reason = "helpers of tests")]

mod best_first;
mod cold;
mod compaction;
mod cursor;
mod damage;
mod divided;
mod dropped_vectors;
mod following;
mod generate;
mod lookups;
mod many_rows;
mod memory;
mod operations;
mod oracle;
mod paging;
mod parts;
mod shaping;
mod signatures;
mod splitting;
mod stored_format;
mod table;
mod text;
mod threads;
mod together;
mod traps;
mod walking;
