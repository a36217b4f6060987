//! Receipts, by which an owner recognises another attempt at a change that it has made.

pub(crate) mod descriptions;
pub(crate) mod duplicates;
pub(crate) mod identity;
pub(crate) mod receipt_table;
pub(crate) mod saved_receipts;
