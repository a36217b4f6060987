//! Lets independent steps all note their missing blocks before a computation stops, so that one
//! round fetches everything that can be foreseen.

use crate::ReadError;

/// Remembers whether any step so far has lacked blocks.
#[derive(Default)]
pub struct Round {
    missing: bool,
}

impl Round {
    /// The step's result, or `None` if it lacks blocks. Only damage is an error yet.
    #[inline]
    pub fn attempt<T>(&mut self, result: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
        if let Err(ReadError::Missing) = result {
            self.missing = true;
            return Ok(None);
        }
        result.map(Some)
    }

    /// Whether every step so far had its blocks.
    #[inline]
    pub fn is_complete(&self) -> bool {
        !self.missing
    }

    /// Stops the computation if any step lacked blocks.
    pub fn finish(self) -> Result<(), ReadError> {
        if self.missing { Err(ReadError::Missing) } else { Ok(()) }
    }
}
