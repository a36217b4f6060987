use serde_json::json;

use super::Promise::{Backpressure, DocumentedReplies, Progress};
use super::Story;
use crate::check::service::check_progress;
use crate::check::{Report, check};
use crate::documents::Space;
use crate::record::Event;
use crate::request::{BACKLOG_LIMIT, Filter, Load, Ranking, Request, Search};

const LOAD: Request =
    Request::Load(Load { stamp: 10, upserts: 0..1, deletes: 0..0, padding: 0, text_search: None });
const SEARCH: Request = Request::Search(Search {
    space: Space::First,
    ranking: Ranking::Exact,
    aim: (0, 0),
    filter: Filter::None,
    totals: false,
});

#[test]
fn an_error_needs_a_documented_status_a_message_and_a_time_to_retry() {
    let broken = |status, message: &str, retry_after: Option<&str>| {
        let mut story = Story::new();
        let exchange = story.add(LOAD, status, json!({"status": "error", "error": message}));
        exchange.reply.as_mut().unwrap().retry_after = retry_after.map(str::to_owned);
        story.broken()
    };
    assert_eq!(broken(503, "no", Some("1")), []);
    assert_eq!(broken(503, "no", None), [DocumentedReplies]);
    assert_eq!(broken(429, "no", None), [DocumentedReplies]);
    assert_eq!(broken(503, "", Some("1")), [DocumentedReplies]);
    assert_eq!(broken(500, "no", Some("1")), [DocumentedReplies]);
    assert_eq!(broken(404, "no", None), [DocumentedReplies]);
}

#[test]
fn the_backlog_may_not_pass_its_limit() {
    let broken = |bytes: u64| {
        let mut story = Story::new();
        story.add(LOAD, 200, json!({}));
        story.add(Request::Metadata, 200, json!({"index": {"unindexed_bytes": bytes}}));
        story.broken()
    };
    assert_eq!(broken(BACKLOG_LIMIT), []);
    assert_eq!(broken(BACKLOG_LIMIT + 1), [Backpressure]);
}

#[test]
fn queries_go_on_while_writes_are_refused() {
    let broken = |stalls: bool| {
        let mut story = Story::new();
        story.fail(LOAD, 429);
        let search = story.add(SEARCH, 200, json!({"rows": []}));
        if stalls {
            search.lingers();
        }
        story.broken()
    };
    assert_eq!(broken(false), []);
    assert_eq!(broken(true), [Backpressure]);
}

#[test]
fn after_the_faults_every_node_reads_and_writes_and_indexing_resume() {
    let passes = |left_out: usize, crashed: bool| {
        let mut story = Story::new();
        story.add(LOAD, 200, json!({}));
        story.audit();
        let indexed = json!({"index": {"status": "up-to-date"}});
        let duties = [(SEARCH, 0), (SEARCH, 1), (LOAD, 0), (Request::Metadata, 0)];
        for (index, (request, node)) in duties.into_iter().enumerate() {
            match index == left_out {
                true => story.fail(request, 503).node = node,
                false => story.add(request, 200, indexed.clone()).node = node,
            }
        }
        story.record.events.extend(crashed.then(|| (0, Event::Crash("panicked".into()))));
        let mut report = Report::default();
        check_progress(&story.record, &mut report);
        report.passed()
    };
    assert!(passes(4, false));
    assert!(!passes(4, true));
    assert!((0..4).all(|left_out| !passes(left_out, false)));
}

#[test]
fn a_run_that_tested_nothing_fails() {
    assert!(check(&Story::new().record).violations.contains_key(&Progress));
}
