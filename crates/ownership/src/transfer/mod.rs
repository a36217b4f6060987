//! The swaps of a head that take a namespace, or give it up.

pub(crate) mod claim;
pub(crate) mod listing;
pub(crate) mod prepared;
pub(crate) mod release;
pub(crate) mod unserved;
