//! The checks that come before an owner replies or acknowledges.

pub(crate) mod floor_keeper;
pub(crate) mod head_check;
