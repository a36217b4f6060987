//! One open namespace, as its owner or as a follower.
//!
//! A [`Replica`] holds a namespace's [state] in memory. It can answer queries, and has no means to
//! write to the bucket. An [`Owner`] is a replica together with the right to change the namespace,
//! its [`Tenure`], and three parts that each keep their own state: a *writer* that appends to the
//! log, a *publisher* that has the log indexed, and a [`Collector`] that deletes what is replaced.
//! A [`Follower`] is a replica on another node, which the owner's *feed* keeps up to date.
//!
//! Which node gets to be the owner is decided a layer above. Within this crate, imports run down
//! this list: `owner`, `copy`, `write` and `index`, `head_change`, `collect`, `tenure`, `follow`, `feed`,
//! `replica`, `state`, `recall`, and last `warming` and `loader`, which are the only ways to the cache.

mod backlog;
mod call;
mod collect;
mod context;
mod copy;
mod description;
mod failure;
mod feed;
mod floor_keeper;
mod follow;
mod head_change;
mod head_check;
mod holds;
mod index;
mod inherited_receipts;
mod leaving;
mod loader;
mod outgoing_copies;
mod owner;
mod pins;
mod planted;
mod purge;
mod purge_times;
mod recall;
mod replica;
mod settings;
pub mod state;
mod tenure;
mod warming;
mod write;

pub use call::Call;
pub use collect::{Collector, Output};
pub use context::Context;
pub use copy::StagedCopy;
pub use description::Description;
pub use failure::{Failure, SNAPSHOT_LOST, no_longer_owner};
pub use feed::{Confirmation, News, Pull};
pub use follow::{Follower, Upstream};
pub use holds::{HOLD_TIME, Holds};
pub use leaving::Leaving;
pub use outgoing_copies::{Asker, MAX_RESEND_WAIT};
pub use owner::Owner;
pub use replica::{Activity, Freshness, Replica, Usage};
pub use settings::Settings;
pub use tenure::{Ending, Tenure};
pub use warming::audit_cache;
pub use write::{FirstBinding, Identity};
