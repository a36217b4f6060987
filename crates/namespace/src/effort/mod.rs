//! Measures the recall of a namespace's real queries, and raises its effort if that falls short.
//!
//! The least effort is enough for the promised recall on any data, so nothing here can lower one, and
//! a replica that has measured nothing searches as well as any. A few real queries are
//! [repeated](crate::replica) in the background, exactly and then at each effort. Such an *audit* shows
//! what recall that query had, and what it would have had with more effort.
//!
//! - [`class`] tells kinds of query apart, so that many easy ones do not hide a few hard ones.
//! - [`evidence`] is what the audits of one class have shown.
//! - [`tuning`] keeps that for each vector attribute, where queries can read it freely.
//! - [`budget`] decides which queries are audited, within a small share of the node's CPU time.
//!
//! All of it is plain synchronous code, and none of it is stored.

mod budget;
mod class;
mod evidence;
#[cfg(test)]
mod tests;
mod tuning;

pub(crate) use budget::Budget;
pub(crate) use class::QueryClass;
pub(crate) use evidence::Audit;
pub(crate) use tuning::{Subject, Tuning};
