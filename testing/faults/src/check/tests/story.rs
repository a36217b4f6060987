use serde_json::json;

use super::Promise::Linearizable;
use super::Story;
use crate::request::Request;
use crate::story::{Attempt, Change, Header, Mishap, Part};

#[test]
fn a_late_attempt_may_not_undo_what_followed_its_call() {
    let ends = |mishap, change, undoing, rows: Option<usize>| {
        let attempt =
            |part, change| Request::Story(Attempt { part, change, header: Header::Key(1) });
        let mut story = Story::new();
        story.add(attempt(Part::Change, change), 200, json!({}));
        story.add(attempt(Part::Undoing, undoing), 200, json!({}));
        story.fail(attempt(Part::Late(mishap), change), 503);
        match rows {
            Some(rows) => {
                story.add(Request::Look, 200, json!({"rows": vec![json!({"id": 0}); rows]}))
            }
            None => story.fail(Request::Look, 404),
        };
        story.broken()
    };
    assert_eq!(ends(Mishap::LostReply, Change::Upsert, Change::Delete, Some(0)), []);
    assert_eq!(ends(Mishap::LostReply, Change::Upsert, Change::Delete, Some(1)), [Linearizable]);
    assert_eq!(ends(Mishap::HeldBack, Change::Upsert, Change::Drop, None), []);
    assert_eq!(ends(Mishap::HeldBack, Change::Upsert, Change::Drop, Some(1)), [Linearizable]);
    let missing = |rows| ends(Mishap::HeldBackFromMissing, Change::Drop, Change::Upsert, rows);
    assert_eq!(missing(Some(1)), []);
    assert_eq!(missing(None), [Linearizable]);
}
