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
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use super::alarm::Alarm;
use super::observations::{Observations, Outcome, Purpose, Record, Stratum};
use super::sender::{Miss, Sender};
use super::{Popularity, Shared, Work};
use crate::check::keywords::{Ranked, restore_distances, unfuse};
use crate::check::ledger::{Batch, Change, Fate, Mix, Window};
use crate::check::statistics::{Passage, Scorer};
use crate::check::{Answered, Query, Wrong};
use crate::client::wire::{parse_fused_hits, parse_hits, with_retry_count};
use crate::clock::{self, MILLISECOND, Micros, SECOND};
use crate::cores;
use crate::data::RowKey;
use crate::data::filter::{CLASSES, Filter, Filters};
use crate::target::Target;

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

pub(super) struct Worker {
    shared: Arc<Shared>,
    sender: Sender,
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

impl Worker {
    pub fn run(shared: Arc<Shared>) -> Result<Observations> {
        cores::raise_priority(None);
        let worker = Self::new(shared);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(worker.follow_schedule())?;
        Ok(worker.take_observations())
    }

    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        let sender = Sender::new(shared.clone());
        Arc::new(Self { shared, sender, observations: Mutex::default() })
    }

    /// Sends one request of `stream` now, and waits for its end.
    pub async fn send_now(self: &Arc<Self>, stream: usize, namespace: usize) -> Option<Record> {
        let mut rng = SmallRng::from_rng(&mut rand::rng());
        let node = self.shared.target.nodes.choose(None, &mut rng);
        let earlier = self.observations.lock().records.len();
        self.clone().serve(Arrival { due: clock::now(), stream, namespace, node, rng }).await;
        self.observations.lock().records.get(earlier).copied()
    }

    pub fn take_observations(&self) -> Observations {
        std::mem::take(&mut self.observations.lock())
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

    /// Sends a request, and again as an SDK would, and waits for the body of a 200.
    async fn exchange(
        &self,
        arrival: &Arrival,
        purpose: Purpose,
        request: &[u8],
    ) -> (Record, Window, Result<Vec<u8>, Miss>) {
        let Shared { target, resends, defers, .. } = &*self.shared;
        let mut record = Record {
            due: arrival.due,
            latency: 0,
            lateness: (clock::now() - arrival.due) as u32,
            namespace: arrival.namespace as u32,
            port: arrival.node.port(),
            stream: arrival.stream as u8,
            purpose,
            outcome: Outcome::Answered,
        };
        let (mut due, mut node, mut retry_count) = (arrival.due, arrival.node, 0);
        loop {
            // With no count, the second deletion of an id could be refused as a duplicate.
            let numbered = (*resends > 0 || record.is_write())
                .then(|| with_retry_count(request, retry_count, *defers));
            let (attempt, request) =
                (Record { due, ..record }, numbered.as_deref().unwrap_or(request));
            let (window, mut reply) = self.sender.send(&attempt, node, request).await;
            record.latency = (window.answered - record.due) as u32;
            let Err(miss) = &mut reply else { return (record, window, reply) };
            if miss.outcome == Outcome::Refused {
                let (latency, outcome) = ((window.answered - due) as u32, miss.outcome);
                self.observations.lock().refusals.push(Record { latency, outcome, ..attempt });
            }
            if miss.is_not_found {
                *miss = self.note_wrong(arrival, &Wrong::NamespaceMissing);
            }
            // The ledger could not tell which of two attempts at a write took effect.
            let may_resend = retry_count < *resends && (miss.had_no_effect || !record.is_write());
            let Some(wait) = miss.retry_after.filter(|_| may_resend) else {
                return (record, window, reply);
            };
            (due, retry_count) = (window.answered + wait.as_micros() as Micros, retry_count + 1);
            sleep_until(clock::instant(due)).await;
            node = target.nodes.choose(None, &mut SmallRng::seed_from_u64(due));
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
