//! Measures the recall of a namespace's real queries, to report it and to say when it misses its target.
//!
//! A few real queries are [repeated](crate::replica) in the background, exactly and as they were asked.
//! Such an *audit* shows what recall that query had. Nothing here changes a search, so every replica
//! gives the same answer whatever it has measured, and the pages of one ranking fit together.
//!
//! - [`class`] tells kinds of query apart, so that many easy ones do not hide a few hard ones.
//! - [`evidence`] is what the audits of one class have shown.
//! - [`measurements`] keeps that for each vector attribute, and counts the queries.
//! - [`budget`] decides which queries are audited, within a small share of the node's CPU time.
//!
//! All of it is plain synchronous code, and none of it is stored.

mod budget;
mod class;
mod evidence;
mod measurements;
#[cfg(test)]
mod tests;

pub(crate) use budget::Budget;
pub(crate) use class::QueryClass;
pub(crate) use measurements::{Measurements, Subject};
