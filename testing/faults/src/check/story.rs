//! Checks that the late attempt of a [story](crate::story) changed nothing.
//!
//! Its client sends the undoing only once the change has been answered or seen, and a call takes
//! effect at most once. So whatever the undoing left must stay.

use anyhow::Result;

use super::report::{HELD_BACK, HELD_BACK_FROM_MISSING, LOST_REPLIES};
use super::{Answer, Promise, Report};
use crate::record::Exchange;
use crate::request::Request;
use crate::story::{Attempt, Mishap, Part};

pub fn check(exchanges: &[&Exchange]) -> Report {
    let (mut report, mut undoing, mut mishap) = (Report::default(), None, None);
    for exchange in exchanges {
        match exchange.request {
            Request::Story(Attempt { part: Part::Undoing, change, .. }) if exchange.answered() => {
                if !exchange.succeeded() {
                    let what = "the namespace that the change made is missing";
                    report.violate_at(Promise::Linearizable, exchange, what);
                }
                undoing = Some(change);
            }
            Request::Story(Attempt { part: Part::Late(it), .. }) => mishap = Some(it),
            Request::Look if exchange.answered() => {
                let (Some(undoing), Some(mishap)) = (undoing, mishap) else { continue };
                report.count(label(mishap), 1);
                match rows_seen(exchange) {
                    Ok(seen) if seen == undoing.leaves() => {}
                    Ok(_) => {
                        let what = format!("a late attempt ({mishap:?}) undid a later {undoing:?}");
                        report.violate_at(Promise::Linearizable, exchange, what);
                    }
                    Err(error) => report.violate_at(Promise::Exact, exchange, error),
                }
            }
            _ => {}
        }
    }
    report
}

/// How many rows an answered [`Request::Look`] found, or `None` if it found no namespace.
pub fn rows_seen(look: &Exchange) -> Result<Option<usize>> {
    look.succeeded().then(|| Ok(Answer::of(look)?.rows()?.len())).transpose()
}

fn label(mishap: Mishap) -> &'static str {
    match mishap {
        Mishap::HeldBack => HELD_BACK,
        Mishap::HeldBackFromMissing => HELD_BACK_FROM_MISSING,
        Mishap::LostReply => LOST_REPLIES,
    }
}
