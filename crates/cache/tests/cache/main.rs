//! The cache over a scripted bucket: fetching and residency on virtual time, and real disks.
#![cfg(test)]

mod crowding;
mod disk;
mod fetching;
mod map_disk;
mod recovery;
mod residency;
mod segment;
mod whereabouts;
