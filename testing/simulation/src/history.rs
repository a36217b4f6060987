//! What clients sent and got back, in the order that it happened.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::reference::{Answer, Operation, Query};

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
    /// If given, this read precedes every change that was sent later, however late it ends.
    pub(crate) horizon: Option<Moment>,
}

/// Marks an event as one attempt at a request that is resent as the SDKs do, with no key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Numbered {
    pub(crate) request: u64,
    pub(crate) retry_count: u64,
}

impl Event {
    pub(crate) fn new(
        operation: Operation,
        began: Moment,
        ended: Option<(Moment, Answer)>,
    ) -> Self {
        Self { operation, began, ended, numbered: None, horizon: None }
    }

    /// Whether this is a later attempt at the same request as `other`.
    pub(crate) fn is_resend_of(&self, other: &Self) -> bool {
        self.numbered.zip(other.numbered).is_some_and(|(this, other)| {
            this.request == other.request && this.retry_count > other.retry_count
        })
    }
}

/// What a backup found. It may have writes that were sent before it `ended`, and that no query showed until later.
pub(crate) struct EarlySight {
    pub(crate) namespace: String,
    pub(crate) began: Moment,
    pub(crate) ended: Moment,
    pub(crate) rows: Answer,
}

impl EarlySight {
    /// As a read that lasts until the last of those writes, among `events`, has been answered, and shows no later one.
    pub(crate) fn as_read(&self, events: &[Event]) -> Event {
        let never = Moment { time: Duration::MAX, sequence: u64::MAX };
        let sent = events.iter().filter(|it| !it.operation.is_read() && it.began < self.ended);
        let ends = sent.map(|it| it.ended.as_ref().map_or(never, |(end, _)| *end));
        let ended = Some((ends.fold(self.ended, Moment::max), self.rows.clone()));
        Event {
            horizon: Some(self.ended),
            ..Event::new(Operation::Read(Query::All), self.began, ended)
        }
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
