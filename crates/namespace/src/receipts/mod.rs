//! How an owner keeps one call from taking effect twice. Nothing here does I/O.
//!
//! What an attempt says of its call is its [`identity`]. The [`ledger`] judges it by the rules for [`duplicates`],
//! and records its [receipt](freshet_storage::receipts) in a [`table`]. A repeat that has no key must also show the
//! [`presence`] of its client, and a fetch that comes late must undo none of the [`recent`] changes.

mod compact_answer;
pub(crate) mod descriptions;
pub(crate) mod digesting;
pub(crate) mod duplicates;
pub(crate) mod identity;
pub(crate) mod inherited;
pub(crate) mod ledger;
pub(crate) mod presence;
pub(crate) mod recent;
pub(crate) mod table;
