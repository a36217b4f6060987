//! The HTTP server, keys, the router and the peer transport.
//!
//! A [`Node`] turns a request into a response and touches no socket, so it also runs under
//! simulation. A request passes through these modules in order:
//!
//! 1. `endpoint` and `keys`: what is asked, and whether the caller may ask it;
//! 2. `router`: finds the namespace's owner, to which the `relay` `forward`s the unparsed body.
//!    A query may be `spread` to a follower instead;
//! 3. `owner`: asks `admission`, parses the body, calls the namespace and renders the `reply`;
//! 4. `records`: counts the request, and puts it in the audit log.
//!
//! A query across namespaces goes to `fanout` instead, which sends one such request for each.
//! One that turns out to need `models` is sent again by `model_query`, once those have answered.
//!
//! [`net`] puts a node or an indexer on a real port.
#![allow(clippy::result_large_err, reason = "to box a reply's facts would slow every query")]

mod admission;
mod arriving;
mod asking;
mod audit_headers;
mod authorized;
mod background;
mod bodies;
mod changes;
mod console;
mod copy_start;
mod deferral;
mod endpoint;
mod examples;
mod facts;
mod fanout;
mod filtered;
mod first_pages;
mod forward;
mod gzip;
mod handler;
mod holders;
mod identity;
mod indexer;
mod keys;
mod limits;
mod listing;
mod meters;
mod model_query;
mod models;
pub mod net;
mod node;
mod operations;
mod origin;
mod packed;
mod records;
mod reply;
mod routing;
mod sealing;
mod sender;
mod status;
mod steady_vectors;
mod step;

pub use arriving::limit_arriving_messages;
pub use indexer::IndexerNode;
pub use keys::{
    Access, Directory, Grant, KeyError, KeySummary, Keys, Owner, OwnerNotes, Quotas, Scope,
    list_keys, may_begin_a_name, noted_tenants, revoke_key,
};
pub use limits::Limits;
pub use models::{ModelAddress, ModelEndpoint, Models, ModelsError, NoReply};
pub use node::{Node, NodeSettings, Parts};
pub use records::{AuditDestination, AuditLevel, RecordSettings, UsageLine, UsageTotals};
pub use sender::{Probe, Sender};
