//! Searches compared with brute force.

mod exactness;
mod fixture;
mod recall;
mod storage;
mod tail;
mod uneven;
