//! Filters over segments. Every plan agrees with `Filter::matches`, which is the definition.
//!
//! A query's filter is reduced once to a [`Predicate`](crate::predicate::Predicate). For each segment that is compiled to a
//! `Plan`, which holds the blocks it needs and is evaluated only on the rows that are asked about.

mod compile;
mod plan;
mod selection;

pub(crate) use selection::{Matches, SegmentFilter};
