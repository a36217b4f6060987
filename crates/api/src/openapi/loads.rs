//! The steps of a bulk load, and what they are answered with.

use serde_json::{Value, json};

use super::shapes::{boolean, either, null, object, one_of, record, string, unsigned};

pub fn step() -> Value {
    let steps = one_of(&["begin", "stage", "finish", "commit", "abort"]);
    let fields = [
        ("step", steps, "Only `stage` goes with other fields: upserts and a schema."),
        ("id", string(), "For every step after `begin`, which gives it."),
        ("replace", boolean(), "For `begin`: take the place of all rows and the schema."),
        ("label", string(), "For `begin`: take up an unfinished load that has it."),
        ("since", json!({"type": "integer"}), "For `begin`: that of an earlier attempt."),
        ("start", unsigned(), "For `stage`: the end of the part before, or 0."),
        ("end", unsigned(), "For `stage`: above `start`. For `finish`: that of the last part."),
        ("digest", string(), "For `stage`: the client's own, of all parts up to this one."),
    ];
    object(&["step"], fields)
}

pub fn status() -> Value {
    let status = record([
        ("id", string(), "For its further steps."),
        ("since", json!({"type": "integer"}), "The commit timestamp that it began after, or 0."),
        ("end", unsigned(), "Every part before this is staged."),
        ("digest", either(&[string(), null()]), "That of the part which ends there."),
        ("rows", unsigned(), "The rows of those parts."),
        ("indexed_rows", unsigned(), "How many of them are indexed."),
        ("ready", boolean(), "Whether it can be committed."),
    ]);
    either(&[status, null()])
}
