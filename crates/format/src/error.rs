//! Why bytes cannot be read. Damage calls for repair; another version's bytes must be left alone.

/// Names come from the bytes that were refused, so a message quotes only this much of them.
const MAX_REASON_CHARS: usize = 200;

/// Stored bytes are not what was written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("damaged data: {0}")]
pub struct Damaged(pub String);

impl Damaged {
    /// Says what was wrong.
    pub fn new(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

/// The bytes are sound, but this build cannot read them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    /// They hold something that was added after this build was made.
    #[error("written by a newer version of Freshet ({0}): upgrade this process")]
    Newer(String),
    /// They are from before the formats were made able to change.
    #[error(
        "written in Freshet's first format, which this build does not read. Export each namespace \
         from the old cluster with `freshet export`, and load it with `freshet import` into a new \
         cluster on another prefix"
    )]
    Older,
}

impl Unsupported {
    /// Says what this build does not know.
    pub fn newer(reason: impl AsRef<str>) -> Self {
        Self::Newer(reason.as_ref().chars().take(MAX_REASON_CHARS).collect())
    }
}

/// Why bytes gave no value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// They are not what was written.
    #[error(transparent)]
    Damaged(#[from] Damaged),
    /// They are for another version to read. Never report or treat this as damage.
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
}
