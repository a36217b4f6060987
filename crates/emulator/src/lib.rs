//! A stand-in for S3 that is durable, strongly consistent, and misbehaves on request.
//!
//! Every bucket name exists and any credentials are accepted: the access key only names the
//! client, so that [`Faults`] and [`Stats`] can tell processes apart. Signatures are not checked.
//! A request takes effect at one random instant within its injected delay.
//!
//! Beside the S3 API, and free of faults and counting:
//!
//! | Call | Meaning |
//! |---|---|
//! | `GET`, `PUT /_control/faults` | the [`Faults`] in force |
//! | `GET /_control/stats[?namespace=N]` | the [`Stats`] since the start |
//! | `GET /_control/objects[?prefix=BUCKET/P]` | the size of each object, by key |
//! | `GET`, `PUT`, `DELETE /_control/objects/BUCKET/KEY` | inspect or damage one object |

#![allow(clippy::disallowed_methods, reason = "the emulator never runs under simulation")]

mod call;
mod control;
mod faults;
mod operations;
mod server;
mod stats;
mod store;
mod uploads;

pub use faults::{EVERYONE, Faults, Latency, Profile};
pub use server::{Config, Emulator};
pub use stats::{Counts, KeyKind, Stats, Stored, Traffic};
