//! A stand-in for S3 that is durable, strongly consistent, and misbehaves on request.
//!
//! Every bucket name exists and any access key is accepted: it only names the client, so that
//! [`Faults`] and [`Stats`] can tell processes apart. With a [secret](Config::secret), requests
//! must be signed with it, or carry it as `Authorization: Bearer SECRET`. Web pages are refused.
//! A request takes effect at one random instant within its injected delay.
//!
//! Beside the S3 API, and free of faults and counting, are the calls below. Those that name an
//! object or a namespace need the bearer token; the faults and the plain stats do not.
//!
//! | Call | Meaning |
//! |---|---|
//! | `GET`, `PUT /_control/faults` | the [`Faults`] in force |
//! | `GET /_control/stats[?namespace=N]` | the [`Stats`] since the start |
//! | `GET /_control/objects[?prefix=BUCKET/P]` | the size of each object, by key |
//! | `GET /_control/encryption[?prefix=BUCKET/P]` | the customer's key of each object, or `""`. Nothing is really encrypted |
//! | `GET`, `PUT`, `DELETE /_control/objects/BUCKET/KEY` | inspect or damage one object. `?key_name=` puts it under a key |

#![allow(clippy::disallowed_methods, reason = "the emulator never runs under simulation")]

mod access;
mod bodies;
mod call;
mod control;
mod faults;
mod gateway;
mod google;
mod links;
mod listener;
mod operations;
mod quirks;
mod rate_limit;
mod server;
mod stats;
mod store;
mod uploads;

pub use access::SECRET_VARIABLE;
pub use faults::{Defect, EVERYONE, Faults, Latency, Profile};
pub use gateway::Gateway;
pub use quirks::Quirk;
pub use rate_limit::{RateLimit, Turns};
pub use server::{Config, Emulator};
pub use stats::{Counts, KeyKind, Stats, Stored, Traffic};
