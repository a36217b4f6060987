//! Evidence that a process has ended, for when it could not say so itself.
//!
//! Silence is no evidence: a frozen process is silent too. What does count depends on the deployment,
//! so the program supplies it.

use std::fmt::Debug;
use std::time::Duration;

use crate::Member;

/// An evicted process that keeps a node from being fenced: the node itself, or one of its sponsors.
#[derive(Clone, Debug)]
pub struct Missing {
    /// Its last line in the roster.
    pub member: Member,
    /// Whether it has this process's name, and was admitted before this process first was. A process
    /// that wakes and rejoins must not take its own replacement for dead.
    pub is_earlier_namesake: bool,
    /// For how long this process has known of its eviction, and of the node's. At least four seconds.
    pub evicted_for: Duration,
}

/// What this process can tell of the end of others.
pub trait Evidence: Debug + Send + Sync {
    /// Whether `process` will never run again. A wrong yes can lead to a stale answer.
    /// It is asked four times a second while a node is not fenced, under no lock.
    fn has_ended(&self, process: &Missing) -> bool;
}
