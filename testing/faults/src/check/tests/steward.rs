use freshet_steward::Change::{self, *};
use serde_json::{Value, json};

use super::Promise::Linearizable;
use super::Story;
use crate::request::Request;

/// Each change has its key, and succeeds.
fn after(changes: &[(u64, Change)]) -> Story {
    let mut story = Story::new();
    for &(key, change) in changes {
        story.add(
            Request::Tend { change, key, other: "other".into(), customer_key: None },
            200,
            json!({}),
        );
    }
    story
}

#[test]
fn a_duplicate_may_not_bring_a_dropped_attribute_back() {
    let with_note = |note: Value| {
        let mut story = after(&[(1, Upsert(0, 7)), (2, Drop(0)), (1, Upsert(0, 7))]);
        let row = json!({"id": 0, "note": note, "v": [7.0, 1.0], "tags": [0]});
        story.add(Request::Inspect, 200, json!({"rows": [row]}));
        story.broken()
    };
    assert_eq!(with_note(Value::Null), []);
    assert_eq!(with_note(json!(7)), [Linearizable]);
}

#[test]
fn nothing_is_undeleted_after_a_purge() {
    assert_eq!(after(&[(1, Upsert(0, 7)), (2, Delete), (4, Undelete)]).broken(), []);
    let purged = after(&[(1, Upsert(0, 7)), (2, Delete), (3, Purge), (4, Undelete)]);
    assert_eq!(purged.broken(), [Linearizable]);
}
