//! The audit, made when no fault is in force: every namespace is read in full, read through every
//! node, and written once more. The checker judges what came of it.

use futures::{StreamExt, stream};
use serde_json::Value;

use super::corpus::CORPORA;
use super::ledger::blank;
use crate::record::{Event, Exchange};
use crate::request::{Read, Request};
use crate::session::Session;

const NAMESPACES_AT_ONCE: usize = 64;

pub async fn audit(session: &Session) {
    session.note(Event::Audit);
    let audit = |name: String| async move { _ = audit_one(session, &name).await };
    stream::iter(session.written()).for_each_concurrent(NAMESPACES_AT_ONCE, audit).await;
}

/// Stops at the first request that the cluster will not serve.
async fn audit_one(session: &Session, name: &str) -> Option<()> {
    let corpus = CORPORA.iter().find(|corpus| corpus.name(session) == name);
    let (whole, read, write) = match corpus {
        Some(corpus) => (corpus.export(), corpus.census(), Request::Load(corpus.any_load(session))),
        None => (vec![Request::Markers], Request::Read(Read::All), Request::Write(blank(session))),
    };
    let insist = async |node, request: &Request, done: fn(&Exchange) -> bool| {
        session.insist(node, name, request, done).await.then_some(())
    };
    for request in &whole {
        insist(None, request, Exchange::answered).await?;
    }
    for node in 0..session.setup.nodes.len() {
        insist(Some(node), &read, Exchange::answered).await?;
    }
    if corpus.is_some() {
        insist(None, &Request::Metadata, |exchange| {
            exchange.body::<Value>().is_ok_and(|body| body["index"]["status"] == "up-to-date")
        })
        .await?;
    }
    insist(None, &write, Exchange::succeeded).await
}
