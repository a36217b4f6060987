//! Filters over segments. Every plan agrees with `Filter::matches`, which is the definition.
//!
//! A query's filter is reduced once to a [`Predicate`](crate::predicate::Predicate). For each segment
//! that is compiled to a `Plan`, which holds the blocks that it needs and knows about how many rows match.
//! It is evaluated only when a search asks for rows.

mod compile;
mod indexed;
mod patterns;
mod plan;
mod selection;

pub(crate) use selection::{Matches, SegmentFilter};
