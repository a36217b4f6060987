//! How an owner keeps one call from taking effect twice. Nothing here does I/O.
//!
//! What an attempt says of its call is its [`identity`]. It leaves a [receipt](freshet_storage::receipts),
//! which the owner keeps in a [`table`] and by which it recognises [`duplicates`]. While receipts are
//! missing, a first attempt must show the [`presence`] of its client.

pub(crate) mod descriptions;
pub(crate) mod digesting;
pub(crate) mod duplicates;
pub(crate) mod identity;
pub(crate) mod inherited;
pub(crate) mod last_changes;
pub(crate) mod presence;
mod refusals;
pub(crate) mod table;
pub(crate) mod unserved;
