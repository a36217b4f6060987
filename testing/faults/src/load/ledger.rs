//! The clients of ledgers: every kind of write, on a few rows, resent as the SDKs resend.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use rand::{random_bool, random_range};
use tokio::time::sleep;

use super::Clients;
use crate::record::{Exchange, Micros, SECOND};
use crate::request::{Batch, Condition, LEDGER_ROWS, Read, Request, TAGS};
use crate::session::{BACKOFF, PATIENCE, SDK_PATIENCE, Session};

/// Clients move to new ledgers this often, which bounds each history. It also bounds the age of
/// a replayed key.
const GENERATION: Micros = 90 * SECOND;
const ATTEMPTS: u32 = 3;
/// How many acknowledged writes a client keeps, to send again under their keys or with a lower count.
const REPLAYABLE: usize = 16;
/// How many times in a row a chasing reader asks the same question.
const CHASE_READS: usize = 4;

pub struct Ledger {
    writers: usize,
    readers: usize,
    /// Whether its writers also delete it.
    dropped: bool,
    pause_ms: Range<u64>,
}

const BUSY: Ledger = Ledger { writers: 3, readers: 2, dropped: false, pause_ms: 0..200 };
const DROPPED: Ledger = Ledger { writers: 2, readers: 1, dropped: true, pause_ms: 0..300 };
/// Its pauses straddle the time after which an idle namespace is released.
const SLEEPY: Ledger = Ledger { writers: 1, readers: 0, dropped: false, pause_ms: 1500..5000 };
const SLEEPY_DROPPED: Ledger = Ledger { dropped: true, ..SLEEPY };
pub const LEDGERS: [Ledger; 11] =
    [BUSY, BUSY, BUSY, BUSY, BUSY, DROPPED, DROPPED, DROPPED, SLEEPY, SLEEPY, SLEEPY_DROPPED];

pub fn name(session: &Session, index: usize) -> String {
    format!("{}-ledger-{index:02}-{:04}", session.setup.run, session.now() / GENERATION)
}

/// A keyed batch that writes only its marker.
pub fn blank(session: &Session) -> Batch {
    let stamp = session.stamp();
    Batch { stamp, marker: stamp, keyed: true, tag: random_range(0..TAGS), ..Batch::default() }
}

impl Ledger {
    pub(super) async fn run(&self, clients: &Clients<'_>, index: usize) {
        let session = clients.session;
        let write = |_| async {
            let mut writer = Writer::new(session, name(session, index));
            while clients.go_on_after(self.pause_ms.clone()).await {
                if writer.namespace != name(session, index) {
                    writer = Writer::new(session, name(session, index));
                }
                writer.step(self.dropped).await;
            }
        };
        let read = |_| async {
            while clients.go_on_after(self.pause_ms.clone()).await {
                // Most reads give up early, so as to keep asking the nodes that still answer.
                let patience = if random_bool(0.1) { SDK_PATIENCE } else { Duration::from_secs(1) };
                session.send(&name(session, index), &any_read(), patience).await;
            }
        };
        tokio::join!(
            join_all((0..self.writers).map(write)),
            join_all((0..self.readers).map(read)),
            join_all((0..self.readers).map(|_| self.chase(clients, index))),
        );
    }

    /// Repeats one read through nodes drawn at random, without a pause. A replica that is ahead of
    /// or behind another, by a write not yet acknowledged, would make the answers go backwards.
    async fn chase(&self, clients: &Clients<'_>, index: usize) {
        while clients.go_on_after(self.pause_ms.clone()).await {
            let (namespace, read) = (name(clients.session, index), any_narrow_read());
            for _ in 0..CHASE_READS {
                clients.session.send(&namespace, &read, Duration::from_secs(1)).await;
            }
        }
    }
}

struct Writer<'a> {
    session: &'a Session,
    namespace: String,
    replayable: VecDeque<Request>,
    /// Whether an attempt since the last `settle` may yet take effect.
    left_doubt: bool,
}

impl<'a> Writer<'a> {
    fn new(session: &'a Session, namespace: String) -> Self {
        Self { session, namespace, replayable: VecDeque::new(), left_doubt: false }
    }

    async fn step(&mut self, dropped: bool) {
        match random_range(0..100) {
            0..15 if dropped => self.resend(Request::Drop, PATIENCE).await,
            15..19 => _ = self.session.send(&self.namespace, &Request::List, PATIENCE).await,
            19..29 => self.replay().await,
            29..35 => self.resend_then_delete().await,
            35..50 if !dropped => self.resend_then_delete().await,
            50..60 => self.resend(Request::Write(any_batch(self.session)), SDK_PATIENCE).await,
            60..65 => self.overtake().await,
            _ => self.resend(Request::Write(any_batch(self.session)), PATIENCE).await,
        }
        self.session.send(&self.namespace, &any_read(), PATIENCE).await;
        if dropped && std::mem::take(&mut self.left_doubt) {
            self.settle().await;
        }
    }

    /// The sequence in which a late duplicate would bring a row back.
    async fn resend_then_delete(&mut self) {
        let ids = vec![random_range(0..LEDGER_ROWS)];
        let upsert = Batch { upserts: ids.clone(), keyed: random_bool(0.5), ..blank(self.session) };
        self.resend(Request::Write(upsert), Duration::from_millis(random_range(1..250))).await;
        self.resend(Request::Write(Batch { deletes: ids, ..blank(self.session) }), PATIENCE).await;
    }

    /// An SDK's resend, whose first attempt arrives later: at once, and again whenever it is replayed.
    async fn overtake(&mut self) {
        let batch = Batch { keyed: false, ..any_batch(self.session) };
        let attempt = |count| Request::Write(Batch { retry_count: Some(count), ..batch.clone() });
        let resend = self.session.send(&self.namespace, &attempt(1), PATIENCE).await;
        self.left_doubt |= resend.in_doubt();
        if resend.succeeded() {
            self.session.send(&self.namespace, &attempt(0), PATIENCE).await;
            self.keep(attempt(0));
        }
    }

    fn keep(&mut self, request: Request) {
        self.replayable.push_front(request);
        self.replayable.truncate(REPLAYABLE);
    }

    /// Stands for an attempt that the network held back for seconds.
    async fn replay(&mut self) {
        if !self.replayable.is_empty() {
            let request = &self.replayable[random_range(0..self.replayable.len())];
            self.session.send(&self.namespace, request, PATIENCE).await;
        }
    }

    async fn resend(&mut self, mut request: Request, mut patience: Duration) {
        for attempt in 0..ATTEMPTS {
            let exchange = self.session.send(&self.namespace, &request, patience).await;
            self.left_doubt |= exchange.in_doubt();
            if exchange.answered() {
                if request.idempotency_key().is_some() {
                    self.keep(request);
                }
                return;
            }
            if let Request::Write(Batch { keyed: false, marker, .. }) = &mut request {
                *marker = self.session.stamp();
            }
            patience = PATIENCE;
            sleep(BACKOFF * 2u32.pow(attempt)).await;
        }
    }

    /// Deleting a ledger deletes its markers, so the checker must try both outcomes of each write
    /// in doubt. This ends their time, so that they do not pile up.
    async fn settle(&self) {
        sleep(Duration::from_micros(self.session.setup.late_window as u64)).await;
        let request = Request::Write(blank(self.session));
        self.session.insist(None, &self.namespace, &request, Exchange::succeeded).await;
    }
}

fn any_read() -> Request {
    match random_range(0..10) {
        0 => Request::Metadata,
        1 => Request::Read(Read::Sum),
        2..5 => Request::Read(Read::Tagged(random_range(0..TAGS))),
        _ => Request::Read(Read::All),
    }
}

/// A read that a probe of the bucket can answer while writes are in doubt.
fn any_narrow_read() -> Request {
    Request::Read(match random_range(0..4) {
        0 => Read::Tagged(random_range(0..TAGS)),
        1 => Read::Oldest,
        _ => Read::Row(random_range(0..LEDGER_ROWS)),
    })
}

fn any_batch(session: &Session) -> Batch {
    let tag = |share| random_bool(share).then(|| random_range(0..TAGS));
    let mut ids: Vec<u64> = (0..LEDGER_ROWS).collect();
    ids.shuffle(&mut rand::rng());
    let mut take = |most| ids.split_off(ids.len() - random_range(0..=most));
    Batch {
        keyed: random_bool(0.5),
        delete_tagged: tag(0.08),
        patch_tagged: tag(0.08),
        upserts: take(3),
        patches: take(2),
        deletes: take(1),
        upsert_if: match random_range(0..8) {
            0 => Some(Condition::Absent),
            1 => Some(Condition::Older),
            2 => tag(1.0).map(Condition::Tagged),
            _ => None,
        },
        change_if_tagged: tag(0.3),
        ..blank(session)
    }
}
