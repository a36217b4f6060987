//! The clients. Each waits for its reply, which keeps few enough requests in flight for a
//! linearizability checker, and sends each request to a node drawn at random.

mod audit;
mod corpus;
mod ledger;
mod replicas;
mod stewards;
mod stories;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;

pub use self::audit::audit;
use self::corpus::CORPORA;
pub use self::corpus::fill;
use self::ledger::LEDGERS;
use crate::request::{Read, Request};
use crate::session::{PATIENCE, Session};

/// A copy waits for several round trips to the bucket.
const COPY_PATIENCE: Duration = Duration::from_secs(20);

/// What the clients share.
struct Clients<'a> {
    session: &'a Session,
    stopping: AtomicBool,
}

impl Clients<'_> {
    /// Waits for a time drawn from the range, and says whether to go on.
    async fn go_on_after(&self, millis: Range<u64>) -> bool {
        tokio::time::sleep(Duration::from_millis(rand::random_range(millis))).await;
        !self.stopping.load(Ordering::Relaxed)
    }
}

/// Offers load until `faults` ends, and then until every client has its last reply.
pub async fn offer(session: &Session, faults: impl Future<Output = ()>) {
    let clients = &Clients { session, stopping: AtomicBool::new(false) };
    // A node that is killed takes its counters along, so they are read before the first fault.
    let mut counters = replicas::Counters::default();
    counters.note_growth(session).await;
    tokio::join!(
        join_all(LEDGERS.iter().enumerate().map(|(index, kind)| kind.run(clients, index))),
        join_all(CORPORA.iter().map(|corpus| corpus.run(clients))),
        copy(clients),
        replicas::run(clients, counters),
        stories::run(clients),
        stewards::run(clients),
        async {
            faults.await;
            clients.stopping.store(true, Ordering::Relaxed);
        },
    );
}

/// Reads each copy at once, and again when its source's old objects have been collected.
async fn copy(clients: &Clients<'_>) {
    let session = clients.session;
    while clients.go_on_after(0..500).await {
        let (source, read) = if rand::random_bool(0.4) {
            let corpus = &CORPORA[rand::random_range(0..CORPORA.len())];
            (corpus.name(session), corpus.census())
        } else {
            (ledger::name(session, rand::random_range(0..LEDGERS.len())), Request::Read(Read::All))
        };
        let copy = format!("{}-copy-{}", session.setup.run, session.now());
        session.send(&source, &Request::Copy(copy.clone()), COPY_PATIENCE).await;
        session.send(&copy, &read, PATIENCE).await;
        clients.go_on_after(1000..8000).await;
        session.send(&copy, &read, PATIENCE).await;
        session.insist(None, &copy, &Request::Drop, |exchange| exchange.answered()).await;
    }
}
