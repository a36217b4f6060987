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
//! `replica`, `state`, `recall`, `receipts`, and last `warming` and `loader`, which are the only ways to the cache.

mod call;
mod context;
mod customer_keys;
mod failure;
mod feed;
mod fold_budget;
mod follower;
mod holds;
mod inline_budget;
mod load_turns;
mod loader;
mod owner;
mod parts;
mod pins;
mod purge_times;
mod put_budget;
mod recall;
mod receipts;
mod released;
mod replica;
mod settings;
mod spread;
pub mod state;
mod task;
mod warming;

pub use call::{Call, Payer, QueryText};
pub use context::Context;
pub use customer_keys::{CustomerKeys, KEY_CHECK_INTERVAL, KeysInUse};
pub use failure::{Failure, no_longer_owner};
pub use feed::{Confirmation, Confirmations, News, Pull};
pub use follower::{Follower, Followers, Upstream};
pub use inline_budget::InlineBudget;
pub use owner::Owner;
pub use owner::collect::{Collector, Output};
pub use owner::copy::choice::{Asker, MAX_RESEND_WAIT};
pub use owner::copy::incoming::StagedCopy;
pub use owner::copy::rewind::{CopyStart, Rewind, SnapshotId, Source};
pub use owner::description::Description;
pub use owner::early_receipts::EarlyReceipts;
pub use owner::ending::Ending;
pub use owner::fence::AskSuccessor;
pub use owner::fence::floor_keeper::FirstFloor;
pub use owner::leaving::Leaving;
pub use owner::load::Loads;
pub use owner::part::Part;
pub use owner::renewals::MAX_READER_SILENCE;
pub use owner::tenure::Tenure;
pub use owner::write::FirstBinding;
pub use parts::holder::{
    HeldPart, answer_cache_call, is_cache_call, is_handing_parts_over, wipe_caches,
};
pub use receipts::identity::{Identity, KeyOrigin};
pub use receipts::presence::{ClockReading, LATE_AFTER, MAX_PROBES, Presence, Probes, Redirects};
pub use released::Released;
pub use replica::{Activity, Freshness, Replica, Usage};
pub use settings::Settings;
pub use spread::layout::PartStatus;
pub use spread::messages::{PartCall, PartReply};
pub use task::{Found, Task};
pub use warming::{audit_cache, audit_namespace, list_segments, stand_by};
