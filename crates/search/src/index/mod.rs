//! The kinds of index, each in a folder of its own.

pub(crate) mod column;
