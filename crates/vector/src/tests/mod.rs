//! Searches compared with brute force.

mod cluster_share;
mod crowded;
mod exactness;
mod fixed_rotation;
pub mod fixture;
mod large;
mod long;
mod needles;
mod paging;
mod recall;
mod refinement;
mod rotation;
mod storage;
mod tail;
mod uneven;
