//! Switches for the bugs that tests plant, to show that they would notice them.
//!
//! Nothing in the product asks for one. `scripts/plant-bugs` applies `testing/planted/` to a copy of the code, and builds
//! that with the feature `planted-bugs`, with which the `freshet` program refuses to compile.

use std::cell::Cell;

/// Whether this build can switch bugs on.
pub const IS_POSSIBLE: bool = cfg!(feature = "planted-bugs");

thread_local! {
    /// A simulated cluster runs on one thread, so each can have a bug of its own.
    static PLANTED: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Whether the code should behave wrongly here, as the bug of this name does.
#[inline(always)]
pub fn planted(name: &'static str) -> bool {
    IS_POSSIBLE && current() == Some(name)
}

/// The same for a regression that costs more and changes no answer. `testing/costs` lists those.
#[inline(always)]
pub fn planted_cost(name: &'static str) -> bool {
    planted(name)
}

/// The bug that is switched on for this thread.
pub fn current() -> Option<&'static str> {
    PLANTED.get()
}

/// Switches one bug, or none, on for this thread.
pub fn plant(bug: Option<&'static str>) {
    assert!(IS_POSSIBLE || bug.is_none(), "this build lacks the feature `planted-bugs`");
    PLANTED.set(bug);
}
