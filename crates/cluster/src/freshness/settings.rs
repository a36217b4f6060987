//! What an operator chooses about sponsors.

use std::sync::Arc;
use std::time::Duration;

use crate::Evidence;

/// How a process takes part in roll calls and fences. By default it takes no sponsors, but may be one.
#[derive(Clone, Debug, Default)]
pub struct SponsorSettings {
    /// How many sponsors a node asks for.
    pub count: usize,
    /// See [`Member::machine`](crate::Member::machine).
    pub machine: Option<String>,
    /// See [`Member::place`](crate::Member::place).
    pub place: Option<String>,
    /// See [`Member::presumes_death_after`](crate::Member::presumes_death_after).
    pub presumes_death_after: Option<Duration>,
    /// Whether a node names itself as its only sponsor while no other process is a member. Its loss then
    /// needs evidence. It is ignored if death is presumed, since one stopped clock would be enough to mislead.
    pub vouches_when_alone: bool,
    /// What it can tell of the end of others.
    pub evidence: Option<Arc<dyn Evidence>>,
}
