//! The sizes and rates of a scenario, and the traffic that most scenarios share.

use crate::arguments::Arguments;
use crate::check::ledger::Mix;
use crate::data::filter::Filters;
use crate::data::layout;
use crate::data::text::PASSAGE_BYTES;
use crate::load::{Popularity, Ranking, Stream, Work};

/// Of the rows written under load, the rest being inserts.
pub const MIX: Mix = Mix { overwrites: 0.3, deletes: 0.1 };

/// The other namespaces together get this share of the hot one's batches, in larger batches.
const OTHER_WRITE_SHARE: f64 = 0.025;
const OTHER_ROWS_PER_BATCH: f64 = 10.0;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub nodes: usize,
    pub indexers: usize,
    /// Flags that the scenario needs on every node.
    pub node_flags: &'static str,
    /// Each local node has this many cores to itself. With 0, all processes share all cores.
    pub node_cores: usize,
    /// How often a request is sent again after a refusal, at most.
    pub resends: u8,
    /// Whether writes ask to be deferred.
    pub defers: bool,
    pub namespaces: usize,
    /// `--scale` leaves at least this many namespaces.
    pub min_namespaces: usize,
    pub rows: u64,
    /// The rows of the hot namespace.
    pub largest: u64,
    pub dimensions: usize,
    /// Whether each row has about a kilobyte of text, which queries return.
    pub has_text: bool,
    /// Unless it is by vector alone, that text is indexed.
    pub ranking: Ranking,
    /// Queries a second, over all namespaces.
    pub query_rate: f64,
    /// The exponent of Zipf's law, by which they are spread.
    pub zipf: f64,
    pub top_k: usize,
    /// Batches a second into the hot namespace.
    pub write_rate: f64,
    pub rows_per_batch: f64,
    /// Freshness probes a second for each stream of writes, at most. They are beyond `query_rate`.
    pub probe_rate: f64,
    pub seconds: f64,
    pub warm_up_seconds: f64,
    /// Recall is computed for at most this many of the answers sampled in each stratum.
    pub recall_samples: usize,
}

impl Plan {
    pub const HEADLINE: Self = Self {
        nodes: 4,
        indexers: 2,
        node_flags: "",
        node_cores: 0,
        resends: 0,
        defers: false,
        namespaces: 1_000,
        min_namespaces: 1,
        rows: 5_000_000,
        largest: 1_000_000,
        dimensions: 128,
        has_text: false,
        ranking: Ranking::Vector,
        query_rate: 20_000.0,
        zipf: 1.0,
        top_k: 10,
        write_rate: 4_000.0,
        rows_per_batch: 2.5,
        probe_rate: 100.0,
        seconds: 60.0,
        warm_up_seconds: 5.0,
        recall_samples: usize::MAX,
    };

    /// The headline's writes and 2,000 queries a second, all to one namespace.
    pub fn one_namespace(rows: u64) -> Self {
        Self { namespaces: 1, rows, largest: rows, query_rate: 2_000.0, ..Self::HEADLINE }
    }

    /// With this share of the rows and rates.
    pub fn scaled(self, share: f64) -> Self {
        Self {
            rows: (self.rows as f64 * share) as u64,
            largest: (self.largest as f64 * share) as u64,
            query_rate: self.query_rate * share,
            write_rate: self.write_rate * share,
            ..self
        }
    }

    /// With whatever the command line says in place of the scenario's own values.
    pub fn adjusted(self, arguments: &Arguments) -> Self {
        let Arguments { data, load, cluster, .. } = arguments;
        let plan = self.scaled(data.scale);
        let namespaces = (plan.namespaces as f64 * data.scale).ceil() as usize;
        let rows = data.rows.unwrap_or(plan.rows);
        let namespaces = data.namespaces.unwrap_or(namespaces.max(plan.min_namespaces)).max(1);
        let largest_share =
            if namespaces == 1 { 1.0 } else { self.largest as f64 / self.rows as f64 };
        Self {
            nodes: cluster.nodes.unwrap_or(plan.nodes),
            indexers: cluster.indexers.unwrap_or(plan.indexers),
            node_cores: cluster.node_cores.unwrap_or(plan.node_cores),
            resends: load.resends.unwrap_or(plan.resends),
            defers: load.deferred || plan.defers,
            namespaces,
            rows,
            largest: data.largest.unwrap_or((rows as f64 * largest_share).round() as u64),
            dimensions: data.dimensions.map_or(plan.dimensions, usize::from),
            query_rate: load.query_rate.unwrap_or(plan.query_rate),
            zipf: load.zipf.unwrap_or(plan.zipf),
            top_k: load.top_k,
            write_rate: load.write_rate.unwrap_or(plan.write_rate),
            rows_per_batch: load.rows_per_batch,
            seconds: load.seconds.unwrap_or(plan.seconds),
            warm_up_seconds: load.warm_up,
            ..plan
        }
    }

    /// The size of the loaded rows' vectors and text. It is the same however a build stores them.
    pub fn data_bytes(&self) -> u64 {
        let text_bytes =
            if self.has_text { PASSAGE_BYTES.start.midpoint(PASSAGE_BYTES.end) } else { 0 };
        self.rows * ((self.dimensions * size_of::<f32>()) as u64 + text_bytes)
    }

    pub fn sizes(&self) -> Vec<u32> {
        layout::heavy_tailed(self.namespaces, self.rows, self.largest)
    }

    /// Queries by Zipf's law, heavy writes to the hot namespace, and some to the others.
    pub fn traffic(&self) -> Vec<Stream> {
        let hot_rate = self.query_rate * Popularity::hottest_share(self.namespaces, self.zipf);
        self.traffic_with(hot_rate, self.query_rate - hot_rate)
    }

    /// The same with these rates of queries to the hot namespace and to the others.
    pub fn traffic_with(&self, hot_rate: f64, other_rate: f64) -> Vec<Stream> {
        let others = || Popularity::zipf(1..self.namespaces, self.zipf);
        let mut streams = vec![
            self.queries("hot queries", hot_rate, Popularity::only(0)),
            self.queries("other queries", other_rate, others()),
            self.hot_writes(),
            self.other_writes(others()),
        ];
        streams.retain(|stream| self.namespaces > 1 || stream.name.starts_with("hot"));
        streams.retain(|stream| stream.rate > 0.0);
        streams
    }

    pub fn queries(&self, name: &'static str, rate: f64, popularity: Popularity) -> Stream {
        let (top_k, filters) = (self.top_k, Filters::All);
        let work = match self.ranking {
            Ranking::Vector => Work::Queries { top_k, filters },
            Ranking::Keywords => Work::Keywords { top_k, filters, is_hybrid: false },
            Ranking::Hybrid => Work::Keywords { top_k, filters, is_hybrid: true },
        };
        Stream { name, rate, popularity, work }
    }

    pub fn hot_writes(&self) -> Stream {
        let work = Work::Writes { mean_rows: self.rows_per_batch, mix: MIX };
        Stream { name: "hot writes", rate: self.write_rate, popularity: Popularity::only(0), work }
    }

    pub fn other_writes(&self, popularity: Popularity) -> Stream {
        let work = Work::Writes { mean_rows: OTHER_ROWS_PER_BATCH, mix: MIX };
        Stream { name: "other writes", rate: self.write_rate * OTHER_WRITE_SHARE, popularity, work }
    }
}
