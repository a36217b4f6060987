//! Having a holder do one task of a query, or else its standbys, or else doing it here, from the bucket.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Incarnation, Rpc, Wire};
use freshet_host::{Account, Lane, Share};
use freshet_model::{Error, Query, Selected};
use freshet_search::Snapshot;
use futures::future::{Either, select, try_join, try_join_all};
use parking_lot::Mutex;

use super::sum::sum;
use crate::call::QueryText;
use crate::context::Context;
use crate::replica::work::{MAX_INLINE_BYTES, Site};
use crate::spread::Spread;
use crate::spread::messages::{PartCall, PartReply};
use crate::task::{Found, Task};

/// A part is searched here too if its holder has answered nothing, not even a ping, for this long,
const MAX_SILENCE: Duration = Duration::from_millis(700);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// or has taken several times as long as grouping all of its rows would.
const MIN_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_NANOS_PER_ROW: u64 = 250;

/// What one part has found, and the share of its blocks that did not come from the bucket.
pub(super) type Outcome = Result<(Found, f64), Error>;

/// One query's dealings with the holders.
pub(super) struct Delegation {
    spread: Arc<Spread>,
    text: QueryText,
    /// Those that have kept one of its tasks waiting, for which later ones do not wait again.
    slow: Arc<Mutex<Vec<Incarnation>>>,
}

impl Delegation {
    pub(super) fn new(spread: Arc<Spread>, text: QueryText) -> Self {
        Self { spread, text, slow: Arc::default() }
    }

    /// For the stage that follows these values.
    pub(super) fn after(&self, selected: Arc<Selected>) -> Self {
        let text = QueryText { selected: Some(selected), ..self.text.clone() };
        Self { spread: self.spread.clone(), text, slow: self.slow.clone() }
    }

    pub(super) fn text_bytes(&self) -> u64 {
        self.text.body.len() as u64
    }

    /// Has `holder` do the task. If it fails or is slow, others do.
    pub(super) async fn perform(
        &self,
        site: Site<'_>,
        holder: Incarnation,
        part: &Snapshot,
        queries: &[Query],
        task: &Task,
    ) -> Outcome {
        let instead = |reason: &'static str| {
            metrics::counter!("freshet_spread_fallbacks_total", "holder" => reason).increment(1);
            let part = part.clone();
            Box::pin(self.perform_on_standbys(site, holder, part, queries, task))
        };
        self.ask_or_else(site, holder, part, task, instead).await
    }

    /// Divides a `lost` holder's `part` among the standbys of its segments. Those that have none are searched here.
    async fn perform_on_standbys(
        &self,
        site: Site<'_>,
        lost: Incarnation,
        part: Snapshot,
        queries: &[Query],
        task: &Task,
    ) -> Outcome {
        let here = |part: &Snapshot| {
            let part = part.clone();
            Box::pin(
                async move { site.perform(part, &Mutex::default(), queries.to_vec(), task).await },
            )
        };
        // The latest layout may have made the standbys holders already.
        let (layout, me) = (self.spread.layout(), site.context.cluster.view().me);
        let (own, others) =
            part.divide(|info| layout.substitute(info.contents, lost).filter(|it| Some(*it) != me));
        if others.is_empty() {
            return here(&own).await;
        }
        let asked = others.iter().map(|(standby, share)| {
            metrics::counter!("freshet_spread_standby_calls_total").increment(1);
            self.ask_or_else(site, *standby, share, task, move |_| here(share))
        });
        let (mut all, own) = try_join(try_join_all(Vec::from_iter(asked)), here(&own)).await?;
        all.push(own);
        sum(site, all, (queries, &part), task).await
    }

    /// The answer of `holder`, or that of a search which starts `instead` if it fails or is slow.
    async fn ask_or_else<F: Future<Output = Outcome> + Unpin>(
        &self,
        site: Site<'_>,
        holder: Incarnation,
        part: &Snapshot,
        task: &Task,
        instead: impl Fn(&'static str) -> F,
    ) -> Outcome {
        let asking = pin!(self.ask(site, holder, part, task));
        let waiting = pin!(async {
            if !self.slow.lock().contains(&holder) {
                until_slow(site.context, holder, part).await;
                self.slow.lock().push(holder);
            }
        });
        let asking = match select(asking, waiting).await {
            Either::Left((Some(outcome), _)) => return outcome,
            Either::Left((None, _)) => return instead("failed").await,
            Either::Right(((), asking)) => asking,
        };
        match select(asking, instead("slow")).await {
            Either::Left((Some(Ok(found)), _)) | Either::Right((Ok(found), _)) => Ok(found),
            Either::Left((_, instead)) => instead.await,
            Either::Right((failed, asking)) => asking.await.unwrap_or(failed),
        }
    }

    /// `None` if another node might do better.
    async fn ask(
        &self,
        site: Site<'_>,
        holder: Incarnation,
        part: &Snapshot,
        task: &Task,
    ) -> Option<Outcome> {
        let Context { host, cluster, .. } = site.context;
        // The second call builds on no version that the first did.
        for _ in 0..2 {
            let part = self.spread.sent.lock().describe(holder, part, host.random());
            let (version, name, tenant) =
                (part.version, site.name.clone(), Share::current().tenant);
            let call = PartCall { name, tenant, text: self.text.clone(), part, task: task.clone() };
            metrics::counter!("freshet_spread_calls_total").increment(1);
            let body = cluster
                .call(cluster.way_to(holder), PartCall::SERVICE, call.encode())
                .await
                .ok()?;
            let reply = match body.len() as u64 {
                ..=MAX_INLINE_BYTES => PartReply::decode(&body),
                _ => host.compute(Lane::Query, move || PartReply::decode(&body)).await,
            };
            return Some(match reply.ok()? {
                PartReply::Found(found, ratio, stages) => {
                    self.spread.sent.lock().note_arrival(holder, version);
                    Account::note_step();
                    let account = Account::current().inspect(|account| account.include(stages));
                    let charged = account.map(|it| it.memory.grow(found.resident_bytes()));
                    charged.transpose().map(|_| (found, ratio)).map_err(Error::from)
                }
                PartReply::UnknownVersion => {
                    self.spread.sent.lock().forget(holder);
                    continue;
                }
                // To read the bucket for every query that a busy holder refuses would only add to the load.
                PartReply::Overloaded(reason, retry_after) => {
                    Err(Error::Overloaded { reason, retry_after })
                }
                PartReply::Invalid(reason) => Err(Error::Invalid(reason)),
                PartReply::TooLarge(reason) => Err(Error::TooLarge(reason)),
                PartReply::Failed => break,
            });
        }
        None
    }
}

/// Ends once `holder` is silent, or has had ample time to search `part`.
async fn until_slow(context: &Context, holder: Incarnation, part: &Snapshot) {
    let Context { host, cluster, .. } = context;
    let asked = host.now();
    let limit =
        asked + MIN_PATIENCE + Duration::from_nanos(part.size().rows * PATIENCE_NANOS_PER_ROW);
    while host.now() < limit.min(cluster.last_heard(holder).max(asked) + MAX_SILENCE) {
        host.sleep(SILENCE_CHECK_INTERVAL).await;
    }
}
