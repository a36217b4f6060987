//! Audits: repeating a real query in the background, to see what its recall was.
//!
//! On the query's own snapshot it measures every matching row's stored vector, which gives a truth that
//! shares no fault with the index. It then makes the same search as the query did.
//!
//! It never reads the bucket, does not count as use of the caches, and keeps the query only in memory
//! and only while it runs. A node runs one at a time, and hardly any under overload.
//!
//! The key that sent the query pays: the audit is searched within that key's share of the threads,
//! and comes out of its part of the [allowance](crate::recall::Budget).

use std::sync::Arc;
use std::time::Duration;

use freshet_cache::State as Cached;
use freshet_governor::Tenant;
use freshet_host::{Instant, Lane, Share};
use freshet_model::request::Subquery;
use freshet_model::{Effort, Error, Output, Projection, Query, Ranking, VectorId};
use freshet_search::{Search, Snapshot};
use freshet_storage::errors::unavailable;
use parking_lot::Mutex;

use super::Replica;
use super::overlap::{distances, share_found};
use crate::loader::Loader;
use crate::recall::{QueryClass, Subject};

/// A node whose searches wait this long for a thread is about to refuse queries.
const OVERLOADED_DELAY: Duration = Duration::from_millis(20);
/// It then takes a query's offer to be this many times less. That all but stops audits.
const OVERLOADED_DISCOUNT: f32 = 32.0;
/// What the budget is charged for work that is not timed: waking a thread for each search, and each
/// block or record that is read from the cache disk.
const SEARCH_OVERHEAD: Duration = Duration::from_micros(50);
const READ_OVERHEAD: Duration = Duration::from_micros(10);
/// And each byte of those. Verifying and copying take about half of this. It also keeps audits to
/// the same share of a drive of 1 GB/s as they have of a core (journal/beyond-memory.md).
const READ_NANOS_PER_BYTE: u64 = 1;

/// How an `ANN` query was answered.
pub(super) struct Served {
    pub attribute: VectorId,
    pub class: QueryClass,
    /// False if the answer was exact.
    pub is_approximate: bool,
}

/// How `query` will have been answered, given whether its search was approximate. `None` unless it ranks by `ANN`.
pub(super) fn served(
    snapshot: &Snapshot,
    query: &Query,
) -> impl Fn(bool) -> Option<Served> + use<> {
    let attribute = query.approximated().filter(|&it| snapshot.schema().vector(it).is_some());
    let class = class_of(query);
    move |is_approximate| Some(Served { attribute: attribute?, class, is_approximate })
}

/// The audit that a node is running. However it ends, the budget is charged and is free for the next.
struct Running {
    replica: Arc<Replica>,
    snapshot: Snapshot,
    payer: Tenant,
    began: Instant,
    cost: Duration,
}

/// Counts a query that has been answered from `snapshot`, and audits it if it wins the lottery.
pub(super) fn consider(
    replica: &Arc<Replica>,
    snapshot: &Snapshot,
    query: &Subquery,
    served: Served,
) {
    let Served { attribute, class, is_approximate } = served;
    let (host, budget) = (&replica.context.host, &replica.context.audit_budget);
    if !is_approximate {
        return replica.measurements.count_exact_query(attribute);
    }
    let Some(offer) = replica.measurements.count_query(attribute, class) else { return };
    let is_overloaded = host.search_delay() >= OVERLOADED_DELAY;
    let offer = if is_overloaded { offer / OVERLOADED_DISCOUNT } else { offer };
    let (payer, began) = (Share::current().tenant, host.now());
    if !budget.accepts(payer, offer, began) || !can_audit(replica) || !budget.begin() {
        return;
    }
    let (replica, snapshot) = (replica.clone(), snapshot.clone());
    let subject = Subject { generation: replica.measurements.generation(), attribute, class };
    let running = Running { replica, snapshot, payer, began, cost: Duration::ZERO };
    // The search has consumed the bound query. Binding again spares all other queries a copy.
    let (query, schema) = (query.clone(), running.snapshot.schema().clone());
    let audit = async move {
        // A long filter or a pattern would hold up an async thread.
        let bound = running.replica.context.host.compute(Lane::Query, move || query.bind(&schema));
        // The values of its subqueries are gone.
        if let Some(query) = bound.await.ok().filter(|it| !it.has_subqueries()) {
            running.run(subject, only_distances(query)).await;
        }
    };
    // Audits have a line of their own within the key's share, under a name that no namespace has.
    // Behind a namespace's queries they would be slowest when there are the most queries to measure.
    host.detach(Share::new(payer, "").scope(audit));
}

/// The same for a spread namespace, of which this node's `part` stands for the whole.
pub(crate) fn consider_part(
    replica: &Arc<Replica>,
    part: &Snapshot,
    asked: &Subquery,
    query: &Query,
) {
    if let Some(served) = served(part, query)(true) {
        consider(replica, part, asked, served);
    }
}

/// The class of a query that ranks by `ANN`.
pub(super) fn class_of(query: &Query) -> QueryClass {
    let Output::Rows { ranking, offset, limit, .. } = &query.output else {
        return QueryClass::new(0, query.filter.is_some());
    };
    match ranking.ungrouped() {
        Ranking::Nearest { effort: Effort::NearestClusters(_), .. } => {
            QueryClass::WITH_CLUSTER_SHARE
        }
        _ => QueryClass::new(offset.saturating_add(*limit), query.filter.is_some()),
    }
}

fn can_audit(replica: &Replica) -> bool {
    replica.is_serving() && replica.residency().state >= Cached::Disk
}

/// The query, with the rows that its offset skips, and without attributes.
fn only_distances(mut query: Query) -> Query {
    if let Output::Rows { offset, limit, projection, .. } = &mut query.output {
        *limit += std::mem::take(offset);
        *projection = Projection::default();
    }
    query
}

/// The query, with `kNN` in place of `ANN`.
fn made_exact(mut query: Query) -> Query {
    if let Output::Rows { ranking, .. } = &mut query.output {
        *ranking = ranking.clone().made_exact();
    }
    query
}

impl Running {
    async fn run(mut self, subject: Subject, query: Query) {
        let recall = self.audit(&query).await;
        let (namespace, class, cost) = (&self.replica.name, subject.class, self.cost);
        tracing::debug!(%namespace, ?class, ?cost, ?recall, "audited a query");
        if let Ok(recall) = recall {
            self.replica.measurements.add(subject, recall, cost);
        }
        let outcome = if recall.is_ok() { "measured" } else { "abandoned" };
        metrics::counter!("freshet_recall_audits_total", "outcome" => outcome).increment(1);
    }

    /// The recall of `query`.
    async fn audit(&mut self, query: &Query) -> Result<f32, Error> {
        let truth = self.search(&made_exact(query.clone())).await?;
        Ok(share_found(&self.search(query).await?, &truth) as f32)
    }

    /// The distances of the rows that `query` finds.
    async fn search(&mut self, query: &Query) -> Result<Vec<f32>, Error> {
        let Replica { context, name, cache, .. } = &*self.replica;
        if !can_audit(&self.replica) {
            return Err(unavailable("the namespace has left the caches"));
        }
        let (snapshot, query, host) = (self.snapshot.clone(), query.clone(), context.host.clone());
        let (spent, mut search) = (Arc::new(Mutex::new(SEARCH_OVERHEAD)), None);
        let spending = spent.clone();
        let step = move |reader: &_| {
            // Elapsed time would make audits look costly, and so rare, on a busy machine.
            let began = host.thread_time();
            // Planned here, since a long filter would hold up an async thread.
            let search = search
                .get_or_insert_with(|| Box::new(Search::new(snapshot.clone(), query.clone())));
            let answer = search.run(reader);
            *spending.lock() += host.thread_time().saturating_sub(began);
            answer
        };
        let mut loader = Loader::for_audit(context, name, cache.clone());
        let answer = loader.run(Some(Lane::Query), step).await;
        self.cost += *spent.lock() + READ_OVERHEAD * loader.fetched as u32;
        self.cost += Duration::from_nanos(READ_NANOS_PER_BYTE * loader.read_bytes);
        Ok(distances(&answer?.into_rows()))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.replica.context.audit_budget.finish(self.payer, self.began, self.cost);
        metrics::counter!("freshet_recall_audit_microseconds_total")
            .increment(self.cost.as_micros() as u64);
    }
}
