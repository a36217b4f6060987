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
}

/// Each namespace's events.
pub(crate) type History = BTreeMap<String, Vec<Event>>;

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operation, began: Moment { time: began, .. }, ended } = self;
        match ended {
            Some((Moment { time, .. }, answer)) => {
                write!(formatter, "{began:?} to {time:?}: {operation:?} -> {answer:?}")
            }
            None => write!(formatter, "{began:?} on: {operation:?} -> unknown"),
        }
    }
}
