//! The cases whose costs are counted. Each has a new cluster, on its own copy of a loaded bucket.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{MemoryStore, Precondition, Store};
use freshet_host::planting;
use futures::executor::block_on;
use futures::future::join_all;
use http::Request;
use tokio::time::sleep;

use crate::data::{self, Dataset, Question};
use crate::record::{Counts, Record};
use crate::rig::{Caches, Rig, Standing, send};

const TINY: Dataset = Dataset { rows: 10, dimensions: 128, words: 0 };
const SMALL: Dataset = Dataset { rows: 5_000, dimensions: 128, words: 0 };
const LARGE: Dataset = Dataset { rows: 60_000, dimensions: 128, words: 0 };
/// About 1 KB of text in each row.
const WIDE: Dataset = Dataset { rows: 8_000, dimensions: 768, words: 120 };

const MEMORY: Caches = Caches { memory_bytes: 1 << 30, has_disk: false };
/// These have memory for the index of [`WIDE`], and not for its rows.
const DISK: Caches = Caches { memory_bytes: 24 << 20, has_disk: true };
const BUCKET: Caches = Caches { has_disk: false, ..DISK };

/// A case is the mean of this many requests.
const REQUESTS: u64 = 60;
const LOADED_ROWS_PER_WRITE: u64 = 2_000;
const MAX_INDEXING_WAITS: usize = 100;
/// The rows of a write.
const BATCH_ROWS: u64 = 5;

/// The objects of a bucket whose cluster has stopped.
type Objects = BTreeMap<String, Bytes>;

/// A bucket for each data set, with all of it indexed.
pub struct Buckets {
    tiny: Loaded,
    small: Loaded,
    large: Loaded,
    wide: Loaded,
}

struct Loaded {
    data: Dataset,
    objects: Objects,
}

impl Buckets {
    pub fn load() -> Self {
        let [tiny, small, large, wide] = std::thread::scope(|scope| {
            let loading = [TINY, SMALL, LARGE, WIDE].map(|data| scope.spawn(move || load(data)));
            loading.map(|thread| thread.join().expect("the data can be loaded"))
        });
        Self { tiny, small, large, wide }
    }
}

fn load(data: Dataset) -> Loaded {
    let store = Arc::new(MemoryStore::new());
    let rig = Rig::start(store.clone(), MEMORY, true);
    for first in (0..data.rows).step_by(LOADED_ROWS_PER_WRITE as usize) {
        rig.call(data.write(first..data.rows.min(first + LOADED_ROWS_PER_WRITE)));
    }
    wait_for_index(&rig);
    rig.stop();
    Loaded { data, objects: store.contents() }
}

fn wait_for_index(rig: &Rig) {
    let is_indexed = |_| {
        rig.settle();
        rig.call(data::metadata())["index"]["status"] == "up-to-date"
    };
    assert!((0..MAX_INDEXING_WAITS).any(is_indexed), "the log is indexed in the end");
}

type Case = (&'static str, fn(&Buckets) -> Counts);

#[rustfmt::skip]
const CASES: &[Case] = {
    use Question::{Keywords, Nearest, NearestFiltered};
    use Standing::{Follower, Owner, Router};
    &[
        ("query-tiny-local", |it| it.tiny.warm(MEMORY).queries(Nearest, Owner)),
        ("query-tiny-forwarded", |it| it.tiny.warm(MEMORY).queries(Nearest, Router)),
        ("query-small-local", |it| it.small.warm(MEMORY).queries(Nearest, Owner)),
        ("query-small-local-filtered", |it| it.small.warm(MEMORY).queries(NearestFiltered, Owner)),
        ("query-small-forwarded", |it| it.small.warm(MEMORY).queries(Nearest, Router)),
        ("query-small-at-pinned-follower", |it| it.small.warm(MEMORY).pinned().queries(Nearest, Follower)),
        ("query-small-at-spare-follower", |it| it.small.warm(MEMORY).in_steady_use().queries(Nearest, Follower)),
        ("query-large-filtered", |it| it.large.warm(MEMORY).queries(NearestFiltered, Owner)),
        ("query-large-filtered-with-tail", |it| it.large.warm(MEMORY).with_tail().queries(NearestFiltered, Owner)),
        ("query-wide-from-memory", |it| it.wide.warm(MEMORY).queries(NearestFiltered, Owner)),
        ("query-wide-from-disk", |it| it.wide.warm(DISK).queries(NearestFiltered, Owner)),
        ("query-wide-from-bucket", |it| it.wide.warm(BUCKET).queries(NearestFiltered, Owner)),
        ("query-wide-cold", |it| it.wide.start(MEMORY, false).first_query()),
        ("query-wide-keywords", |it| it.wide.warm(MEMORY).queries(Keywords, Owner)),
        ("write-first", |it| it.small.warm(MEMORY).writes(1, Duration::ZERO, Owner)),
        ("write-burst-local", |it| it.small.warm(MEMORY).writes(REQUESTS, Duration::ZERO, Owner)),
        ("write-burst-forwarded", |it| it.small.warm(MEMORY).writes(REQUESTS, Duration::ZERO, Router)),
        ("write-steady-with-indexing", |it| it.large.start(MEMORY, true).steady_writes()),
        ("write-steady-with-follower", |it| it.large.start(MEMORY, true).pinned().steady_writes()),
        ("second-idle", |it| it.small.warm(MEMORY).idle_seconds()),
        ("second-idle-with-follower", |it| it.small.warm(MEMORY).pinned().idle_seconds()),
    ]
};

/// Runs each case on a thread of its own, so that none inherits what a thread keeps for reuse.
pub fn count_all(buckets: &Buckets) -> Record {
    let regression = planting::current();
    let count = |(name, case): &Case| {
        let run = || {
            planting::plant(regression);
            case(buckets)
        };
        let counts = std::thread::scope(|scope| scope.spawn(run).join());
        (name.to_string(), counts.unwrap_or_else(|_| panic!("the case {name} failed")))
    };
    Record(CASES.iter().map(count).collect())
}

impl Loaded {
    fn start(&self, caches: Caches, has_indexer: bool) -> Stage {
        let store = MemoryStore::new();
        for (key, body) in &self.objects {
            block_on(store.put(key, body.clone(), Precondition::None)).expect("memory never fails");
        }
        Stage { rig: Rig::start(Arc::new(store), caches, has_indexer), data: self.data }
    }

    /// A cluster whose caches hold as much of the namespace as they can.
    fn warm(&self, caches: Caches) -> Stage {
        let stage = self.start(caches, false);
        stage.warm_up(Question::NearestFiltered, Standing::Owner);
        stage
    }
}

/// A running cluster, and what its namespace holds.
struct Stage {
    rig: Rig,
    data: Dataset,
}

impl Stage {
    /// Asks other queries than those that are counted, and lets the caches act on them. The pauses
    /// let audits run, so that few fall among the counted queries.
    fn warm_up(&self, question: Question, at: Standing) {
        for number in REQUESTS..2 * REQUESTS {
            self.rig.run(self.ask(question, number..number + 1, at));
            self.rig.wait(Duration::from_millis(1));
        }
        self.rig.settle();
    }

    /// The requests are made before the future starts, so that making them is not counted.
    fn ask(
        &self,
        question: Question,
        numbers: Range<u64>,
        at: Standing,
    ) -> impl Future<Output = ()> {
        let requests: Vec<_> = numbers.map(|number| self.data.query(question, number)).collect();
        let node = self.rig.node(at);
        async move {
            for request in requests {
                send(node, request).await;
            }
        }
    }

    fn pinned(self) -> Self {
        self.rig.call(data::pin(2));
        self.rig.settle();
        self
    }

    /// Queries until the namespace has a follower that is only there in case its owner fails.
    fn in_steady_use(self) -> Self {
        for _ in 0..20 {
            self.rig.run(self.ask(Question::Nearest, REQUESTS..2 * REQUESTS, Standing::Owner));
            self.rig.wait(Duration::from_secs(1));
        }
        self
    }

    /// Leaves 25 entries in the log, which overwrite some rows and add others.
    fn with_tail(self) -> Self {
        for entry in 0..25 {
            let first = self.data.rows - 1_000 + entry * 100;
            self.rig.call(self.data.write(first..first + 100));
        }
        self
    }

    fn queries(&self, question: Question, at: Standing) -> Counts {
        self.warm_up(question, at);
        self.rig.measure(REQUESTS as usize, self.ask(question, 0..REQUESTS, at))
    }

    fn first_query(&self) -> Counts {
        self.rig.measure(1, self.ask(Question::NearestFiltered, 0..1, Standing::Owner))
    }

    /// Sends a write at each `interval`, without waiting for the replies. Half of them overwrite rows.
    fn writes(&self, count: u64, interval: Duration, at: Standing) -> Counts {
        let write = |number: u64| -> Request<Bytes> {
            let first = number * BATCH_ROWS + number % 2 * self.data.rows;
            self.data.write(first..first + BATCH_ROWS)
        };
        let (requests, node) = (Vec::from_iter((0..count).map(write)), self.rig.node(at));
        let sent = (0..).zip(requests).map(|(number, request)| async move {
            sleep(interval * number).await;
            send(node, request).await;
        });
        let sent = join_all(sent);
        self.rig.measure(count as usize, async { drop(sent.await) })
    }

    /// Twenty seconds of writes, with the folds and merges that they cause meanwhile.
    fn steady_writes(&self) -> Counts {
        self.warm_up(Question::Nearest, Standing::Owner);
        self.writes(4_000, Duration::from_millis(5), Standing::Owner)
    }

    /// What a second costs in which no request comes.
    fn idle_seconds(&self) -> Counts {
        const SECONDS: u64 = 60;
        self.rig.measure(SECONDS as usize, async { sleep(Duration::from_secs(SECONDS)).await })
    }
}
