//! Speaking the public API, and nothing else, to a list of nodes.

pub mod http;
pub mod nodes;
pub mod wire;
