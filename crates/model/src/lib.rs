//! The values that every layer shares, with no I/O.
//!
//! A client's [`request`] names attributes and carries untyped literals. *Binding* it to a
//! [`Schema`] checks it and gives a typed [`Batch`] or [`Query`]; the layers below see only those.

mod batch;
mod computed;
mod document;
mod encryption;
mod error;
mod filter;
mod life;
mod name;
mod operator;
mod outcome;
mod packing;
mod profile;
mod properties;
mod query;
mod recall;
pub mod request;
mod schema;
mod score;
mod select;
mod term;
pub mod text;
mod time;
mod value;
mod worth;

pub use batch::*;
pub use computed::*;
pub use document::*;
pub use encryption::{CustomerKey, Encryption};
pub use error::*;
pub use filter::*;
pub use life::LifeId;
pub use name::*;
pub use operator::Operator;
pub use outcome::*;
pub use packing::{MultiQuery, MultiVectors, Packing, SparseQuery, sparse_key, sparse_weight};
pub use profile::{Phase, Profile, ProfileStep, Tally};
pub use properties::*;
pub use query::*;
pub use recall::*;
pub use request::derived::{Derivations, Source};
pub use schema::*;
pub use score::*;
pub use select::{Select, Selected, Stage};
pub use term::{Binary, DateUnit, Term, Unary};
pub use time::{FineTime, TimePrecision};
pub use value::*;
pub use worth::Worth;
