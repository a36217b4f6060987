//! Filters over segments. Every plan agrees with `Filter::matches`, which is the definition.
//!
//! A query's filter is reduced once to a [`Predicate`](crate::predicate::Predicate). For each segment
//! that is compiled to a `Plan`, which is evaluated only on the rows that are asked about. A vector
//! search looks at a small share of the rows, so evaluating all of them would cost more than it does.

mod compile;
mod patterns;
mod plan;
mod selection;

pub(crate) use selection::{Matches, SegmentFilter};
