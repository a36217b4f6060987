//! What keeps objects in the bucket beyond their use, and by when the others must go.

pub mod copies;
pub mod kept_versions;
pub mod loan;
pub mod marker;
pub mod purging;
