//! Requests as clients send them, and their binding to a schema.
//!
//! A request is checked twice. Whatever can be judged without a schema is judged when it is built,
//! on the connection's thread. *Binding* does the rest, and for a write may run in the namespace's
//! serial commit path, so it mostly hands out `Arc`s that were filled earlier.

mod aggregate;
mod binder;
mod brought;
mod by_text;
mod collapse;
mod collapsing;
mod computed;
mod declaration;
pub(crate) mod derived;
mod deriving;
mod embedding;
mod embedding_schema;
mod enclosing;
mod envelope;
mod expression;
mod extending;
mod format_9;
mod joint;
mod json;
pub mod limits;
mod literal;
mod load;
mod namespace_filter;
mod naming;
mod nesting;
mod new_attribute;
mod overflow;
mod packed;
mod paging;
mod paths;
mod pattern;
mod query;
mod row_text;
mod schema_change;
mod score;
mod settling;
mod table;
mod term;
mod text;
mod unknown;
mod vector;
mod withholding;
mod write;

pub use aggregate::{AggregateRequest, GroupKey, GroupRequest, PerGroup};
pub use brought::{Brought, Doubts};
pub use collapse::{Collapse, OWN_POINT};
pub use collapsing::Collapsing;
pub use computed::ComputeRequest;
pub use declaration::{Declaration, DeclaredType, EmbedDeclaration};
pub use embedding::{EMBED, EmbedTarget, IF_STORED, MODEL_IS_LATE, Supplied, VectorSource};
pub use enclosing::enclose;
pub use envelope::{Confinement, Envelope};
pub use expression::{Expression, Operand, SelectRequest};
pub use joint::JointSchema;
pub use literal::{DATETIME_RANGE_MS, Literal, format_datetime, parse_datetime};
pub use load::{LoadId, LoadPart, LoadRefusal, LoadStatus, LoadStep, LoadTerms};
pub use naming::{NamespaceKeys, put_namespace};
pub use packed::Weights;
pub use paging::{FirstPage, PageKey, Reordering, is_later_page};
pub use pattern::{PatternKind, PatternRequest};
pub use query::{
    Attributes, CursorRequest, OutputRequest, QueryRequest, RankBy, RecallRequest, Subquery, Trim,
};
pub use row_text::check_row;
pub use score::ScoreRequest;
pub use table::{ColumnIndex, Table};
pub use term::TermRequest;
pub use text::{Keywords, NearPhrase, Reach, TokenRequest};
pub use vector::{base64_engine, vector_from_base64, vector_from_numbers};
pub use write::{ByFilter, Operations, WriteRequest};

use crate::Error;

/// The attribute that is a vector without being declared as one.
pub const VECTOR: &str = "vector";

/// The refusal of a feature of turbopuffer's that is not built.
pub fn unsupported(feature: &str) -> Error {
    Error::Invalid(format!("{feature} is not supported"))
}

/// The start of a client's text, short enough to quote in an error.
pub fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(limits::MAX_ATTRIBUTE_NAME_BYTES)]
}

/// Returns an [`Error::Invalid`] with a formatted message.
#[macro_export]
macro_rules! refuse {
    ($($message:tt)+) => {
        return Err($crate::Error::Invalid(format!($($message)+)))
    };
}

fn check_attribute_name(name: &str) -> Result<(), Error> {
    let limit = limits::MAX_ATTRIBUTE_NAME_BYTES;
    if !(1..=limit).contains(&name.len()) {
        refuse!("attribute name `{}` must be 1 to {limit} bytes long", excerpt(name));
    }
    if name.starts_with('$') {
        refuse!("attribute name `{name}` must not start with `$`");
    }
    Ok(())
}
