//! The JSON wire format of the HTTP API: bytes to requests, and outcomes and errors to bytes.
//!
//! There is no I/O here and no HTTP type. Any input gives a request or an error that names the
//! field at fault, in time and memory proportional to its length.

mod across;
mod aggregate;
mod computed;
mod copy;
mod embed;
mod encryption;
mod envelope;
mod explain;
mod fields;
mod filter;
mod fusion;
mod json;
mod like;
mod limit;
mod list;
mod load;
mod metadata;
mod model_query;
mod older_nodes;
mod openapi;
mod packed_vectors;
mod pattern;
mod purge;
mod query;
mod reply;
mod reply_size;
mod rerank;
mod rows;
mod schema;
mod score;
mod status;
mod target;
mod text;
mod token;
mod write;

pub use across::{QueryAcross, Selection, parse_query_across, render_error_in};
pub use copy::{
    OperationCursor, check_undeletion, parse_operations, render_ending, render_operations,
    render_poll, render_started,
};
pub use envelope::EnvelopeText;
pub use explain::render_explanation;
pub use freshet_model::request::unsupported;
pub use fusion::Fusion;
pub use like::Lookup;
pub use list::{
    Include, ListRequest, includes_holds, parse_changed_since, parse_include, parse_list,
    render_changed, render_list, render_overviews,
};
pub use load::render_load;
pub use metadata::parse_metadata_update;
pub use model_query::{Examples, ModelQuery, ModelUsage, TextToEmbed};
pub use openapi::openapi;
pub use purge::{
    PrefixHolder, parse_purge_settings, render_backups, render_prefixes, render_purge,
};
pub use query::{ReplyOptions, check_length, parse_query, parse_recall};
pub use reply::{
    QueryReply, Returned, RowId, Timing, describe_recall, render_branch, render_delete,
    render_error, render_ids, render_metadata, render_purged_cache, render_query, render_recall,
    render_schema, render_stamps, render_warm, render_write,
};
pub use reply_size::is_brief_reply;
pub use rerank::Reranking;
pub use schema::{UNKNOWN_TYPE, declaration as parse_declaration, summarise as summarise_schema};
pub use status::{retry_after, status};
pub use target::Target;
pub use token::{Reach, TokenRequest, parse_token_request, render_token, without_sizes};
pub use write::{
    Write, check_deletion, check_no_parameters, parse_background_copy, parse_schema_update,
    parse_write,
};
