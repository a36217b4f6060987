//! The requests of a **story**: a short-lived namespace in which one attempt at a change arrives late.
//!
//! A client changes one row. Once that change is known to have had its effect, another client undoes
//! it. Only then does the late attempt arrive, and it must change nothing.

use serde::{Deserialize, Serialize};
use serde_json::json;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Makes the namespace, without the row.
    Create,
    Upsert,
    Delete,
    /// Deletes the namespace.
    Drop,
}

/// Why an attempt is late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mishap {
    /// The network held the first attempt back until its resend had been answered.
    HeldBack,
    /// The same, where the resend found no namespace.
    HeldBackFromMissing,
    /// The first attempt was applied and its reply lost, so it is the resend that is late.
    LostReply,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    Opening,
    Change,
    Undoing,
    Late(Mishap),
}

/// What ties an attempt to the others at its change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Header {
    Key(u64),
    RetryCount(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub part: Part,
    pub change: Change,
    pub header: Header,
}

impl Change {
    /// The method and the body.
    pub fn render(self) -> (&'static str, String) {
        let body = match self {
            Self::Create => json!({"create_namespace": true, "schema": {"id": "uint"}}),
            Self::Upsert => json!({"upsert_rows": [{"id": 0}]}),
            Self::Delete => json!({"deletes": [0]}),
            Self::Drop => return ("DELETE", String::new()),
        };
        ("POST", body.to_string())
    }

    /// How many rows it leaves in a namespace that exists, or `None` if it leaves no namespace.
    pub fn leaves(self) -> Option<usize> {
        match self {
            Self::Create | Self::Delete => Some(0),
            Self::Upsert => Some(1),
            Self::Drop => None,
        }
    }
}
