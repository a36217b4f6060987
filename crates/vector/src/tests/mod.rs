//! Searches compared with brute force.

mod exactness;
mod fixture;
mod large;
mod recall;
mod storage;
mod tail;
mod uneven;

pub use fixture::noise;
