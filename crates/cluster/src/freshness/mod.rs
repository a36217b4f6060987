//! How a node knows that it has not been replaced, and so may answer.

pub(crate) mod lease;
