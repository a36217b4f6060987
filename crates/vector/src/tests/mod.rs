//! Searches compared with brute force.

mod crowded;
mod effort;
mod exactness;
mod fixture;
mod large;
mod long;
mod recall;
mod rotation;
mod storage;
mod tail;
mod uneven;
