//! Which objects must stay, and by when the others must go.

pub mod copies;
pub mod marker;
pub mod purging;
