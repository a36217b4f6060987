//! What clients sent and got back, in the order that it happened.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::reference::{Answer, Operation};

/// Orders events that fall in the same millisecond, too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment {
    pub(crate) time: Duration,
    pub(crate) sequence: u64,
}

/// An operation that was answered, or that may take effect at any time after it began, or never.
/// One that was refused is not recorded, so any effect that it has is a violation.
#[derive(Clone, Debug)]
pub(crate) struct Event {
    pub(crate) operation: Operation,
    pub(crate) began: Moment,
    pub(crate) ended: Option<(Moment, Answer)>,
    pub(crate) numbered: Option<Numbered>,
}

/// Marks an event as one attempt at a request that is resent as the SDKs do, with no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Numbered {
    pub(crate) request: u64,
    pub(crate) retry_count: u64,
}

impl Event {
    /// Whether this is a later attempt at the same request as `other`.
    pub(crate) fn is_resend_of(&self, other: &Self) -> bool {
        self.numbered.zip(other.numbered).is_some_and(|(this, other)| {
            this.request == other.request && this.retry_count > other.retry_count
        })
    }
}

/// Each namespace's events.
pub(crate) type History = BTreeMap<String, Vec<Event>>;

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operation, began: Moment { time: began, .. }, ended, .. } = self;
        match ended {
            Some((Moment { time, .. }, answer)) => {
                write!(formatter, "{began:?} to {time:?}: {operation:?} -> {answer:?}")
            }
            None => write!(formatter, "{began:?} on: {operation:?} -> unknown"),
        }
    }
}
