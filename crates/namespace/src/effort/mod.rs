//! Holds approximate search to a recall target, on whatever data and queries a namespace has.
//!
//! No fixed stopping rule suits all data: a rare word's nearest rows may lie in any cluster. So a
//! search is told how much *effort* to make, and each namespace learns how much it needs. A few real
//! queries are [repeated](crate::replica) in the background, at full effort and then at lower ones.
//! Such an *audit* shows what recall that query would have had at every effort, so nothing is ever
//! tried out on a user, and one body of evidence serves every target.
//!
//! - [`evidence`] turns the audits of one class of query into an effort for each target.
//! - [`controller`] holds that for one vector attribute, and guesses for classes that have few audits.
//! - [`drift`] notices when the queries change, so that old evidence is doubted.
//! - [`tuning`] keeps each attribute's efforts where queries can read it freely.
//! - [`budget`] decides which queries are audited, within a small share of the node's CPU time.
//! - [`hint`] is the evidence as the head stores it, for followers and for the next owner.
//!
//! All of it is plain synchronous code. It decides only how good an approximate answer is, and how
//! costly. Losing any of it is harmless, since a class without evidence gets a cautious effort.

mod budget;
mod controller;
mod drift;
mod evidence;
mod hint;
mod losses;
mod steps;
#[cfg(test)]
mod tests;
mod tuning;

pub(crate) use budget::Budget;
pub(crate) use evidence::Audit;
pub(crate) use tuning::{Subject, Tuning};
