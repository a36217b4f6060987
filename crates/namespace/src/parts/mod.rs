//! Answering one query from several parts.
//!
//! A part's [tasks](crate::task) are [done](work) in the same way whether it is a whole namespace among
//! several, or some segments of a [spread](crate::spread) one. A replica of the latter [divides](divided)
//! its snapshot, and each [holder] searches what it is told to.

mod delegation;
pub(crate) mod divided;
pub(crate) mod holder;
mod query;
mod sum;

pub(crate) use self::query::query;
