//! Which objects must stay, and by when the others must go.

pub mod copies;
pub mod loan;
pub mod marker;
pub mod needs;
pub mod purging;
