//! Calls between members, many at once on a few long-lived connections called links.
//!
//! A link begins as an HTTP upgrade on the peer's one port, and carries nothing until both ends
//! have proved the roster's secret (`handshake`). From then on it carries `frame`s, from the
//! `caller` that opened it to the `callee` and back.
//!
//! A call runs at most once. `NotDelivered` is reported only if its last byte was never written
//! or the callee declined it. Dropping a call cancels it at the callee.

mod callee;
mod caller;
mod frame;
mod handshake;
#[cfg(test)]
pub(super) mod tests;

pub(super) use callee::{Called, accept};
pub use caller::Peers;
#[cfg(test)]
pub(super) use handshake::PROTOCOL;
pub(super) use handshake::{PATH, switch_protocols};
