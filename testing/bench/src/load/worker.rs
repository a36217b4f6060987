//! One thread of load: its share of the schedule, its own connections, and a task for each request.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use super::alarm::Alarm;
use super::observations::{Observations, Outcome, Purpose, Record, Stratum};
use super::{MAX_IN_FLIGHT, Popularity, Shared, Work};
use crate::check::keywords::{Ranked, restore_distances, unfuse};
use crate::check::ledger::{Batch, Change, Fate, Mix, Window};
use crate::check::statistics::{Passage, Scorer};
use crate::check::{Answered, Query, Wrong};
use crate::client::http::{Failure, Pool};
use crate::client::wire::{parse_fused_hits, parse_hits};
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::data::RowKey;
use crate::data::filter::{CLASSES, Filter, Filters};
use crate::target::Target;

/// A request not answered this long after it was sent is abandoned. Were it counted from the time it
/// was due, a queue in the generator would send only requests about to expire, and never clear.
/// It is longer than a node's own deadlines, so that a refusal is seen as one.
const TIMEOUT: Micros = 30 * SECOND;
/// A request that finds too many in flight for this long is not sent.
const LONGEST_WAIT_TO_SEND: Micros = 5 * SECOND;
/// Requests due within this of each other share a wake-up.
const SHORTEST_SLEEP: Micros = 100;
/// The schedule is looked at this often at least, to notice its end.
const LONGEST_SLEEP: Micros = 50 * MILLISECOND;
const PROBE_TOP_K: usize = 10;
/// An unfiltered probe must find its row only this long after the write was sent. Later the row may
/// have been indexed, and the search for it is no longer promised to be exact.
const SURELY_UNINDEXED: Micros = 400 * MILLISECOND;
/// Answers kept for measuring recall, in each stratum.
const SAMPLE_SIZE: usize = 200;
/// Each sample is compared with every row, so a large namespace gets fewer, down to the least.
const MAX_SAMPLES_TIMES_ROWS: usize = 2_000_000_000;
const MIN_SAMPLE_SIZE: usize = 40;
/// Answers to keyword queries kept, to check that they lack no row.
const RANKED_SAMPLE_SIZE: usize = 2_000;
/// A description of a miss quotes this much of the reply.
const QUOTED_BYTES: usize = 160;

pub(super) struct Worker {
    shared: Arc<Shared>,
    pool: Pool,
    observations: Mutex<Observations>,
}

/// A request that has come due.
struct Arrival {
    due: Micros,
    stream: usize,
    namespace: usize,
    node: SocketAddr,
    rng: SmallRng,
}

/// Why a request was not answered.
struct Miss {
    outcome: Outcome,
    description: String,
    had_no_effect: bool,
}

impl Worker {
    pub fn run(shared: Arc<Shared>) -> Result<Observations> {
        let pool = Pool::new(MAX_IN_FLIGHT / 2 / shared.threads / shared.target.nodes.count());
        let worker = Arc::new(Self { shared, pool, observations: Mutex::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(worker.follow_schedule())?;
        Ok(std::mem::take(&mut worker.observations.lock()))
    }

    async fn follow_schedule(self: &Arc<Self>) -> Result<()> {
        let Shared { streams, threads, ends_at, .. } = &*self.shared;
        let mean_gap =
            *threads as f64 * SECOND as f64 / streams.iter().map(|it| it.rate).sum::<f64>();
        // Never seeded: a server that remembered answers must gain nothing in a second run.
        let mut rng = SmallRng::from_rng(&mut rand::rng());
        let (alarm, mut tasks, start) = (Alarm::new()?, JoinSet::new(), clock::now());
        let mut due = start as f64 + mean_gap * rng.sample::<f64, _>(Exp1);
        while (due as Micros).min(clock::now()) < ends_at.load(Ordering::Relaxed) {
            let now = clock::now();
            while due as Micros <= now {
                if let Some(arrival) = self.arrival(due as Micros, start, &mut rng) {
                    tasks.spawn(self.clone().serve(arrival));
                }
                due += mean_gap * rng.sample::<f64, _>(Exp1);
            }
            alarm.sleep((due as Micros - now).clamp(SHORTEST_SLEEP, LONGEST_SLEEP)).await?;
            while let Some(ended) = tasks.try_join_next() {
                ended?;
            }
        }
        tasks.join_all().await;
        Ok(())
    }

    /// Every shard draws the whole load, and keeps what falls on its own namespaces.
    fn arrival(&self, due: Micros, start: Micros, rng: &mut SmallRng) -> Option<Arrival> {
        let Shared { streams, target, .. } = &*self.shared;
        let mut point = rng.random::<f64>() * streams.iter().map(|it| it.rate).sum::<f64>();
        let stream = streams.iter().position(|stream| {
            point -= stream.rate;
            point < 0.0
        })?;
        let namespace = streams[stream].popularity.choose(clock::seconds(due - start), rng)?;
        target.shard.owns(namespace).then(|| {
            let node = target.nodes.choose(None, rng);
            Arrival { due, stream, namespace, node, rng: SmallRng::from_rng(rng) }
        })
    }

    async fn serve(self: Arc<Self>, mut arrival: Arrival) {
        match self.shared.streams[arrival.stream].work {
            Work::Queries { top_k, filters } => {
                self.scheduled_query(&mut arrival, top_k, filters).await
            }
            Work::Keywords { top_k, filters, is_hybrid } => {
                self.keyword_query(&mut arrival, top_k, filters, is_hybrid).await;
            }
            Work::Writes { mean_rows, mix } => self.write(&mut arrival, mean_rows, mix).await,
        }
    }

    async fn scheduled_query(&self, arrival: &mut Arrival, top_k: usize, filters: Filters) {
        let (class, query) = self.draw_query(arrival, top_k, filters);
        if let Some(answer) = self.query(arrival, Purpose::Query { class }, query).await {
            self.sample(arrival, class, answer);
        }
    }

    /// A query, and the class of its filter.
    fn draw_query(&self, arrival: &mut Arrival, top_k: usize, filters: Filters) -> (u8, Query) {
        let (data, namespace) = (&self.shared.target.data, arrival.namespace);
        let class = arrival.rng.random_range(filters.classes());
        let (vector, topic) = data.query(namespace, &mut arrival.rng);
        let filter = CLASSES[usize::from(class)].draw(data, namespace, topic, &mut arrival.rng);
        (class, Query { namespace, vector, filter, top_k })
    }

    /// Perhaps keeps `answer`, to measure its recall.
    fn sample(&self, arrival: &mut Arrival, class: u8, answer: Answered) {
        let (data, namespace) = (&self.shared.target.data, arrival.namespace);
        if arrival.due >= self.shared.measured_from {
            let mut observations = self.observations.lock();
            let sample = observations.samples.entry(Stratum { class, is_hot: namespace == 0 });
            let affordable = MAX_SAMPLES_TIMES_ROWS / data.sizes()[namespace].max(1) as usize;
            let size = affordable.clamp(MIN_SAMPLE_SIZE, SAMPLE_SIZE).div_ceil(self.shared.threads);
            sample.or_default().offer(answer, size, &mut arrival.rng);
        }
    }

    async fn keyword_query(
        &self,
        arrival: &mut Arrival,
        top_k: usize,
        filters: Filters,
        is_hybrid: bool,
    ) {
        let target = &self.shared.target;
        let (class, query) = self.draw_query(arrival, top_k, filters);
        let vocabulary = target.data.vocabulary().expect("a plan with keywords has text");
        let words = vocabulary.query(&mut arrival.rng);
        let text = Vec::from_iter(words.iter().map(|word| vocabulary.spelling(*word))).join(" ");
        let request = match is_hybrid {
            true => target.wire.hybrid(&query, &text),
            false => target.wire.keywords(&query, &text),
        };
        let statistics = &target.statistics[arrival.namespace];
        let before = statistics.before_query(&words);
        let (record, window, reply) =
            self.exchange(arrival, Purpose::Query { class }, &request).await;
        let body = match reply {
            Ok(body) => body,
            Err(miss) => return self.record(record, Some(miss)),
        };
        let scorer = statistics.after_query(&words, &before);
        let checked = self.check_keywords(query, window, scorer, &body, is_hybrid);
        self.record(record, checked.as_ref().err().map(|wrong| self.note_wrong(arrival, wrong)));
        if let Ok((ranked, nearest)) = checked {
            let size = RANKED_SAMPLE_SIZE.div_ceil(self.shared.threads);
            self.observations.lock().ranked.offer(ranked, size, &mut arrival.rng);
            nearest.into_iter().for_each(|answer| self.sample(arrival, class, answer));
        }
    }

    /// The keywords' list in a reply, and the vector's if it has one, provided that both are right.
    fn check_keywords(
        &self,
        query: Query,
        window: Window,
        scorer: Scorer,
        body: &[u8],
        is_hybrid: bool,
    ) -> Result<(Ranked, Option<Answered>), Wrong> {
        let Target { data, wire, ledgers, .. } = &*self.shared.target;
        let (hits, mut nearest) = if is_hybrid {
            let [hits, ranked] = unfuse(&parse_fused_hits(body)?, query.top_k)?;
            (ranked, Some(Answered { query: query.clone(), window, hits }))
        } else {
            (parse_hits(body)?, None)
        };
        let ledger = &ledgers[query.namespace];
        if let Some(nearest) = &mut nearest {
            restore_distances(nearest, data, wire.metric);
            nearest.check_rows(data, wire.metric)?;
            nearest.check_history(data, &ledger.read())?;
        }
        let ranked = Ranked { answer: Answered { query, window, hits }, scorer };
        ranked.check(data, !is_hybrid)?;
        ranked.answer.check_versions(&ledger.read())?;
        Ok((ranked, nearest))
    }

    /// Sends a query, records it, and returns its answer if that is right.
    async fn query(&self, arrival: &Arrival, purpose: Purpose, query: Query) -> Option<Answered> {
        let target = &self.shared.target;
        let request = target.wire.query(&query);
        let (record, window, reply) = self.exchange(arrival, purpose, &request).await;
        let body = reply.map_err(|miss| self.record(record, Some(miss))).ok()?;
        let checked = parse_hits(&body).and_then(|hits| {
            let answer = Answered { query, window, hits };
            answer.check_rows(&target.data, target.wire.metric)?;
            answer.check_history(&target.data, &target.ledgers[arrival.namespace].read())?;
            Ok(answer)
        });
        self.record(record, checked.as_ref().err().map(|wrong| self.note_wrong(arrival, wrong)));
        checked.ok()
    }

    async fn write(&self, arrival: &mut Arrival, mean_rows: f64, mix: Mix) {
        let target = &self.shared.target;
        let ledger = &target.ledgers[arrival.namespace];
        let rows = arrival.rng.random_range(1..=((2.0 * mean_rows).round() as u16).max(2) - 1);
        let batch = ledger.write().begin(rows.into(), mix, clock::now(), &mut arrival.rng);
        let request = target.wire.write(&target.data, arrival.namespace, &batch.changes);
        let statistics = target.statistics.get(arrival.namespace);
        let counted = statistics.map(|it| (it, self.passages(arrival.namespace, &batch)));
        counted.iter().for_each(|(statistics, [old, new])| statistics.begin(old, new));
        let (record, window, reply) =
            self.exchange(arrival, Purpose::Write { rows }, &request).await;
        let fate = match &reply {
            Ok(_) => Fate::Acknowledged(window.answered),
            Err(miss) if miss.had_no_effect => Fate::Refused,
            Err(_) => Fate::Unknown,
        };
        ledger.write().settle(&batch, fate);
        counted.iter().for_each(|(statistics, [old, new])| statistics.settle(old, new, fate));
        self.record(record, reply.err());
        let stream = &self.shared.streams[arrival.stream];
        // A namespace that is to get one request must not get a probe as its second.
        let may_probe =
            fate != Fate::Unknown && !matches!(stream.popularity, Popularity::OnceEach { .. });
        let probed_share = self.shared.probe_rate / stream.rate;
        if may_probe && arrival.rng.random::<f64>() < probed_share {
            self.probe(arrival, &batch, fate, window.sent).await;
        }
    }

    /// The texts that a batch which has just been begun replaces, and those that it writes.
    fn passages(&self, namespace: usize, batch: &Batch) -> [Vec<Passage>; 2] {
        let Target { data, ledgers, .. } = &*self.shared.target;
        let now = Window { sent: clock::now(), answered: clock::now() };
        // A row's newest state is this batch's.
        [1, 0].map(|age| {
            let passage = |&Change { id, .. }: &Change| {
                let version = ledgers[namespace].read().states(id, now).nth(age)??;
                Some(Passage::of(data, RowKey { namespace, id, version }))
            };
            batch.changes.iter().filter_map(passage).collect()
        })
    }

    /// Looks through another node for a batch that was just acknowledged, or just refused: either by
    /// its ids, which shows all of it exactly, or by an ordinary search for one of its vectors.
    async fn probe(&self, arrival: &mut Arrival, batch: &Batch, fate: Fate, write_sent: Micros) {
        let (target, namespace) = (&self.shared.target, arrival.namespace);
        let Some(&Change { id, version, deletes }) = batch.changes.choose(&mut arrival.rng) else {
            return;
        };
        arrival.due = clock::now();
        arrival.node = target.nodes.choose(Some(arrival.node), &mut arrival.rng);
        let is_search = !deletes && fate != Fate::Refused && arrival.rng.random();
        let ids = batch.changes.iter().map(|change| change.id);
        let (filter, top_k) = match is_search {
            true => (Filter::All, PROBE_TOP_K),
            false => (Filter::Ids(ids.collect()), batch.changes.len() + 1),
        };
        let vector = target.data.query_near(RowKey { namespace, id, version }, &mut arrival.rng);
        let query = Query { namespace, vector, filter, top_k };
        if let Some(answer) = self.query(arrival, Purpose::Probe, query).await
            && answer.window.answered < write_sent + SURELY_UNINDEXED
            && let Err(wrong) = answer.check_aim(&target.ledgers[namespace].read(), id, version)
        {
            self.note_wrong(arrival, &wrong);
        }
    }

    /// Sends a request and waits for the body of a 200.
    async fn exchange(
        &self,
        arrival: &Arrival,
        purpose: Purpose,
        request: &[u8],
    ) -> (Record, Window, Result<Vec<u8>, Miss>) {
        let ready = clock::now();
        let mut sent = ready;
        let body = self.send(arrival, purpose, request, &mut sent).await;
        let window = Window { sent, answered: clock::now() };
        let record = Record {
            due: arrival.due,
            latency: (window.answered - arrival.due) as u32,
            lateness: (ready - arrival.due) as u32,
            namespace: arrival.namespace as u32,
            port: arrival.node.port(),
            stream: arrival.stream as u8,
            purpose,
            outcome: Outcome::Answered,
        };
        (record, window, body)
    }

    async fn send(
        &self,
        arrival: &Arrival,
        purpose: Purpose,
        request: &[u8],
        sent: &mut Micros,
    ) -> Result<Vec<u8>, Miss> {
        let Shared { in_flight, connections, .. } = &*self.shared;
        let turns =
            &in_flight[arrival.namespace][usize::from(matches!(purpose, Purpose::Write { .. }))];
        let _room = wait_for_room(turns, connections, arrival.due + LONGEST_WAIT_TO_SEND).await?;
        *sent = clock::now();
        match timeout_at(clock::instant(*sent + TIMEOUT), self.pool.send(arrival.node, request))
            .await
        {
            Ok(Ok(reply)) if reply.status == 200 => Ok(reply.body),
            Ok(Ok(reply)) if reply.status == 404 => {
                Err(self.note_wrong(arrival, &Wrong::NamespaceMissing))
            }
            Ok(Ok(reply)) => Err(Miss::of_status(reply.status, &reply.body)),
            Ok(Err(Failure::NotSent(error))) => Err(Miss::without_effect(Outcome::Failed, error)),
            Ok(Err(Failure::Lost(error))) => Err(Miss::new(Outcome::Failed, error)),
            Err(_) => Err(Miss::new(Outcome::TimedOut, "timed out")),
        }
    }

    fn note_wrong(&self, arrival: &Arrival, wrong: &Wrong) -> Miss {
        let name = self.shared.target.wire.name(arrival.namespace);
        let description = format!("{wrong} in {name} through {}", arrival.node);
        self.observations.lock().wrong_answers.add(description, 1);
        Miss::new(Outcome::Failed, "wrong answer")
    }

    fn record(&self, mut record: Record, miss: Option<Miss>) {
        self.shared.progress[usize::from(miss.is_some())].fetch_add(1, Ordering::Relaxed);
        let mut observations = self.observations.lock();
        if let Some(miss) = miss {
            record.outcome = miss.outcome;
            observations.misses.add(miss.description, 1);
        }
        observations.records.push(record);
    }
}

/// Takes one of a namespace's turns and one of the connections, unless the deadline comes first.
async fn wait_for_room<'a>(
    turns: &'a Semaphore,
    connections: &'a Semaphore,
    deadline: Micros,
) -> Result<[Option<SemaphorePermit<'a>>; 2], Miss> {
    let room = async { [turns.acquire().await.ok(), connections.acquire().await.ok()] };
    timeout_at(clock::instant(deadline), room)
        .await
        .map_err(|_| Miss::without_effect(Outcome::NotSent, "not sent: too many in flight"))
}

impl Miss {
    fn new(outcome: Outcome, description: impl ToString) -> Self {
        Self { outcome, description: description.to_string(), had_no_effect: false }
    }

    fn without_effect(outcome: Outcome, description: impl ToString) -> Self {
        Self { had_no_effect: true, ..Self::new(outcome, description) }
    }

    fn of_status(status: u16, body: &[u8]) -> Self {
        let outcome = match status {
            429 => Outcome::Refused,
            503 => Outcome::Unavailable,
            _ => Outcome::Failed,
        };
        // Without its numbers, one cause has one description.
        let mut quoted =
            String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]).into_owned();
        quoted.retain(|character| !character.is_ascii_digit());
        let had_no_effect = (400..500).contains(&status);
        Self { outcome, description: format!("{status} {quoted}"), had_no_effect }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_that_finds_no_room_is_not_sent_rather_than_timed_out() {
        let (free, full) = (Semaphore::new(1), Semaphore::new(0));
        for (turns, connections) in [(&free, &full), (&full, &free)] {
            let miss = wait_for_room(turns, connections, clock::now()).await.unwrap_err();
            assert_eq!((miss.outcome, miss.had_no_effect), (Outcome::NotSent, true));
        }
    }
}
