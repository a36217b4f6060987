//! An owner's part in a copy of a namespace, as its source or its destination.

pub(crate) mod borrowing;
pub(crate) mod choice;
pub(crate) mod incoming;
pub(crate) mod lending;
pub(crate) mod outgoing;
pub(crate) mod rewind;
