//! An owner's answer to the start of a copy in the background. Only the router reads it.

use freshet_namespace::CopyStart;
use serde::Deserialize;
use serde_json::{Value, json};

pub(crate) fn render(start: CopyStart) -> Vec<u8> {
    json!({"start": start}).to_string().into()
}

/// The `reply` is wrapped as a fetch's is, if the start `was_deferred`. `None` if an earlier build gave it.
pub(crate) fn parse(reply: &[u8], was_deferred: bool) -> Option<CopyStart> {
    let reply: Value = serde_json::from_slice(reply).ok()?;
    let answer = if was_deferred { &reply["result"]["success"] } else { &reply };
    CopyStart::deserialize(answer.get("start")?).ok()
}
