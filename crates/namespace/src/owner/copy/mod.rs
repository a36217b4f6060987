//! An owner's part in a copy of a namespace, as its source or its destination.

pub(crate) mod incoming;
pub(crate) mod outgoing;
