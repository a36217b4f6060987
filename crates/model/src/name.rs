//! Namespace names. A [`Name`] is always safe to use as one part of a bucket key.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_NAME_BYTES: usize = 128;

/// A valid namespace name. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(Arc<str>);

impl Name {
    /// Checks a name.
    pub fn new(name: &str) -> Result<Self, Error> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let sized = (1..=MAX_NAME_BYTES).contains(&name.len());
        if sized && name.bytes().all(allowed) && name != "." && name != ".." {
            return Ok(Self(name.into()));
        }
        Err(Error::Invalid(format!(
            "invalid namespace name: use 1 to {MAX_NAME_BYTES} of A-Z a-z 0-9 - _ . (not `.` or `..`)"
        )))
    }

    /// The name's text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = Error;
    fn try_from(name: String) -> Result<Self, Error> {
        Self::new(&name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
