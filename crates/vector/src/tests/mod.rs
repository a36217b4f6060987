//! Searches compared with brute force.

mod crowded;
mod exactness;
mod fixed_rotation;
pub mod fixture;
mod large;
mod long;
mod margins;
mod needles;
mod order;
mod paging;
mod recall;
mod refinement;
mod rotation;
mod storage;
mod tail;
mod uneven;
