//! Meters the time and the memory that synchronous work takes, and interrupts work that must stop.
//!
//! The code that does the work only counts: it calls [`spend`] in each loop whose length a client
//! chooses, and [`hold`] for what it is about to keep in memory. Each is a subtraction from a
//! thread-local number. Only when that runs out is anybody asked, so a small query asks nobody.
//!
//! Whoever starts the work sets the terms, with [`supervise`], [`Reservation::cover`] or [`within`].
//! Work that breaks them is unwound, as by a panic but silently, and all that it had built is dropped.
//! So **code that counts must leave nothing shared half-changed**, and needs no other way to fail.
//! Under no terms, as in most tests, counting does nothing.

mod crew;
mod headroom;
mod memory;
mod meter;
mod stages;
#[cfg(test)]
mod tests;

pub use crew::{Crew, Helpers, with_crew};
pub use headroom::{Gauge, Lack, Step, StepCost};
pub use memory::{Governor, Load, Pool, Refusal, Reservation, Tenant, UNCHARGED_REQUEST_BYTES};
pub use meter::{
    Scratch, catch_panic, hold, release, sort, spend, supervise, supervise_steps, within,
};
pub use stages::{Stage, Stages};
