//! Whether what the bucket shows of a namespace is its own, whole and current.

pub mod arrival;
pub mod creation;
pub mod current_head;
pub mod floor;
pub mod marks;
pub mod newer_objects;
