//! The rule for requests that a process held while it was paused.
//!
//! A process can stand still for any length of time: stopped, swapped out, or on a suspended machine.
//! Meanwhile the client of a write that it holds times out, sends the write to another node, and goes
//! on to overwrite or delete the same rows. If the process then woke and applied its copy, it would
//! undo those later writes.
//!
//! So a change that was held through a pause is dropped, with an error that invites a resend. A pause
//! can strike anywhere, which is why every stage that can hold a change asks again before it passes
//! the change on, from the listener to the sequencer. Reads need no such rule.
//!
//! If the clock stood still too, only others can show the pause. So a process reads
//! [a peer's clock](crate::peers::clocks) before it passes a change on, and counts its own eviction as a
//! pause. Owners also refuse the changes that it passes on under an evicted incarnation.

use freshet_host::Instant;
use freshet_model::Error;

/// The last time that this process stood still for long enough for a client to give up on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastPause {
    /// When it ran again. The start of its clock if it has never been paused.
    pub ended: Instant,
}

impl LastPause {
    /// Whether something that has been here `since` then may have been held through the pause.
    pub fn has_held(self, since: Instant) -> bool {
        since < self.ended
    }

    /// Refuses a change that may have been held through the pause.
    pub fn check_change_held_since(self, since: Instant) -> Result<(), Error> {
        if self.has_held(since) {
            let reason = "this node was paused while it held the request; send it again";
            return Err(Error::Unavailable(reason.into()));
        }
        Ok(())
    }
}
