//! The benchmarks: for each, its sizes and the story it tells.

mod archive;
mod caches;
mod capacity;
mod casewise;
mod churn;
mod cold;
mod faults;
pub mod hostile;
mod ingestion;
mod keywords;
mod large;
mod limits;
mod links;
mod overload;
mod peak;
mod ramp;
mod recall;
mod replicas;
pub mod scorecard;
mod skew;
mod spread;
mod visit;
mod write_costs;

use anyhow::{Result, bail};

use crate::load::Ranking;
use crate::plan::Plan;
use crate::session::Session;
pub use scorecard::Part;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// The figures by which builds are compared, in about four minutes and on one last line.
    Scorecard,
    /// 20,000 filtered queries a second over 1,000 namespaces, while the largest takes 4,000 batches.
    Headline,
    /// The headline at 768 dimensions, with a quarter of the rows and rates.
    #[value(name = "headline-768")]
    Headline768,
    /// The headline's rates on 51 million 768-d rows with text, in namespaces of their true size. A third of the queries are hybrid.
    Casewise,
    /// The same load on the true number of namespaces, 60,000, which share 2 million rows.
    CasewiseMany,
    /// A tenth of the headline's rates on namespaces of 130,000 768-d rows with text, with memory for a tenth.
    Matters,
    /// One 768-d namespace taking 4,000 batches and 2,000 queries a second.
    #[value(name = "hot-768")]
    Hot768,
    /// 4,000 batches a second into one namespace.
    Writes,
    /// The same spread over 200 namespaces, 20 and one: their latency, and the bill for their requests.
    SpreadWrites,
    /// A million 768-d rows with indexed text into one namespace, by a bulk load.
    BulkLoad,
    /// The same rows by ordinary writes, as fast as it takes them.
    BulkWrites,
    /// 5,000 filtered hybrid queries a second, and then keyword queries, during 1,000 batches of text.
    Hybrid,
    /// Recall on hard data, by filter and depth, warm and cold; new rows; and paging through ties.
    Recall,
    /// Recall at 10 and at 100, by data, metric and filter, before and after half the rows change.
    Churn,
    /// Full write load while the indexers are paused, and the draining afterwards.
    StalledIndexers,
    /// One node with memory for 10% and for 5% of its data: what a query costs, and the highest rate.
    BeyondMemory,
    /// Writes to one namespace turn the cache disk over five times. The others should not notice.
    Turnover,
    /// A cache disk for a quarter of the data, other sizes, and a failover onto a full node.
    SmallDisk,
    /// The first query and the first write to namespaces of 130,000 rows and of a million.
    FirstQuery,
    /// What the bucket holds during and after an hour's worth of overwrites, sped up.
    Space,
    /// The headline, then the same with twelve times the rows offered to the hot namespace.
    Surge,
    /// The highest rate of headline queries whose p99 stays under 150 ms.
    Sweep,
    /// Headline queries rise to `--query-rate` in twelve steps, which several generators can offer together.
    Ramp,
    /// Four nodes of one core get 1.3, 2 and 5 times the queries that they can serve, from clients that resend.
    Overload,
    /// A lawyer's searches and uploads in an idle matter of 130,000 768-d rows with text.
    Visit,
    /// The first query to released namespaces of up to 10,000 rows.
    ColdSmall,
    /// The first query to released namespaces of a million rows.
    ColdLarge,
    /// The first keyword query to a released namespace of a million rows.
    ColdKeywords,
    /// The first query to each of the headline's namespaces after all nodes were killed and wiped.
    ColdMix,
    /// The busiest node is killed, paused, and cut off from the bucket, under the headline load.
    Failover,
    /// Six nodes of one core in three zones, at 70% of their capacity: a kill, a pause, a silent zone and a rolling restart.
    Zones,
    /// A node is killed whose namespaces have no followers, with data beyond memory.
    Standby,
    /// A namespace in light use suddenly gets the queries of several nodes.
    Spike,
    /// A join, a graceful stop and a rolling restart under the headline load.
    Handover,
    /// One namespace gets more queries than a node can serve: how soon it spreads, and how far.
    Replicas,
    /// Every query goes to the namespaces of one node, which has too few threads for them.
    Skew,
    /// The bucket is unreachable for 30 seconds under the headline load.
    Outage,
    /// Links to the bucket that are full: warming at 20 MB/s, backlogs at 1 Gbit/s, and a slow store.
    SlowLink,
    /// 60,000 namespaces, of which a shifting 3,000 are active.
    ManyNamespaces,
    /// 600,000 namespaces: the list call, 200 opened a second under load, idle CPU, and the census.
    Archive,
    /// One node with a namespace of 1, 10 and then 100 million rows, queried during ingestion.
    LargeNamespace,
    /// Six nodes with one namespace of four times the caches of each. They should not read the bucket.
    BeyondOneNode,
    /// Six nodes with one namespace of 100 million rows: 200 filtered queries a second during ingestion.
    HundredMillion,
    /// 64 nodes, of which a quarter are killed at once.
    ManyNodes,
    /// One key abuses a small node in a dozen ways, while a bystander searches and writes.
    Hostile,
    /// No benchmark: adds up the reports of several shards.
    Merge,
}

impl Scenario {
    pub fn plan(self) -> Plan {
        let headline = Plan::HEADLINE;
        match self {
            Self::Headline | Self::Scorecard | Self::Hostile | Self::Merge => headline,
            Self::Headline768 => Plan { dimensions: 768, ..headline.scaled(0.25) },
            Self::Casewise => casewise::Shape::TrueSizes.plan(),
            Self::CasewiseMany => casewise::Shape::TrueNumber.plan(),
            Self::Matters => caches::matters::PLAN,
            Self::Hot768 => Plan { dimensions: 768, ..Plan::one_namespace(250_000) },
            Self::Writes => Plan { query_rate: 0.0, seconds: 30.0, ..Plan::one_namespace(10_000) },
            Self::SpreadWrites => write_costs::SPREAD_PLAN,
            Self::BulkLoad | Self::BulkWrites => write_costs::BULK_PLAN,
            Self::Hybrid => keywords::PLAN,
            Self::Recall => recall::plan(),
            Self::Churn => churn::plan(),
            Self::StalledIndexers => Plan { seconds: 90.0, ..Plan::one_namespace(200_000) },
            Self::BeyondMemory => caches::PLAN,
            Self::Turnover => caches::turnover::PLAN,
            Self::SmallDisk => caches::small_disk::PLAN,
            Self::FirstQuery => caches::first_query::PLAN,
            Self::Space => limits::space_plan(),
            Self::Surge | Self::Handover => Plan { seconds: 30.0, ..headline },
            Self::Sweep => Plan { seconds: 10.0, ..headline },
            Self::Ramp => ramp::PLAN,
            Self::Overload => overload::PLAN,
            Self::Visit => visit::PLAN,
            Self::ColdSmall => cold::released_plan(200, 10_000, 800_000, 20.0),
            Self::ColdLarge => cold::released_plan(4, 1_000_000, 4_000_000, 1.0),
            Self::ColdKeywords => {
                let released = cold::released_plan(1, 1_000_000, 1_000_000, 1.0);
                Plan { has_text: true, ranking: Ranking::Keywords, ..released }
            }
            Self::ColdMix => Plan { query_rate: 40.0, ..headline },
            Self::Failover => Plan { seconds: 20.0, ..headline },
            Self::Zones => peak::ZONES_PLAN,
            Self::Standby => peak::STANDBY_PLAN,
            Self::Spike => peak::SPIKE_PLAN,
            Self::Replicas => replicas::plan(),
            Self::Skew => skew::plan(),
            Self::Outage => Plan { seconds: 50.0, ..headline },
            Self::SlowLink => links::PLAN,
            Self::ManyNamespaces => cold::many_namespaces_plan(),
            Self::Archive => archive::PLAN,
            Self::LargeNamespace => large::plan(),
            Self::BeyondOneNode => spread::beyond_one_node_plan(),
            Self::HundredMillion => spread::hundred_million_plan(),
            Self::ManyNodes => faults::many_nodes_plan(),
        }
    }

    pub async fn play(self, session: &mut Session) -> Result<()> {
        match self {
            Self::Headline | Self::Headline768 | Self::Hot768 | Self::Writes => {
                ingestion::steady(session).await
            }
            Self::LargeNamespace => large::growth(session).await,
            Self::BeyondOneNode => spread::beyond_one_node(session).await,
            Self::HundredMillion => spread::hundred_million(session).await,
            Self::BeyondMemory => caches::beyond_memory::play(session).await,
            Self::Casewise => casewise::play(session, casewise::Shape::TrueSizes).await,
            Self::CasewiseMany => casewise::play(session, casewise::Shape::TrueNumber).await,
            Self::Matters => caches::matters::play(session).await,
            Self::Turnover => caches::turnover::play(session).await,
            Self::SmallDisk => caches::small_disk::play(session).await,
            Self::FirstQuery => caches::first_query::play(session).await,
            Self::SpreadWrites => write_costs::spread(session).await,
            Self::BulkLoad => write_costs::bulk(session, false).await,
            Self::BulkWrites => write_costs::bulk(session, true).await,
            Self::Hybrid => keywords::play(session).await,
            Self::Recall => recall::hard_data(session).await,
            Self::Churn => churn::matrix(session).await,
            Self::StalledIndexers => ingestion::stalled_indexers(session).await,
            Self::Space => limits::space(session).await,
            Self::Surge => ingestion::surge(session).await,
            Self::Sweep => capacity::sweep(session).await,
            Self::Ramp => ramp::play(session).await,
            Self::Overload => overload::play(session).await,
            Self::Visit => visit::play(session).await,
            Self::ColdSmall => cold::released(session, 1).await,
            Self::ColdLarge | Self::ColdKeywords => {
                cold::released(session, cold::LARGE_ROUNDS).await
            }
            Self::ColdMix => cold::after_a_crash(session).await,
            Self::Failover => faults::failover(session).await,
            Self::Handover => faults::handover(session).await,
            Self::Zones => peak::zones(session).await,
            Self::Standby => peak::standby(session).await,
            Self::Spike => peak::spike(session).await,
            Self::Replicas => replicas::hot_namespace(session).await,
            Self::Skew => skew::one_busy_node(session).await,
            Self::Outage => faults::outage(session).await,
            Self::SlowLink => links::play(session).await,
            Self::ManyNamespaces => cold::many_namespaces(session).await,
            Self::Archive => archive::play(session).await,
            Self::ManyNodes => faults::many_nodes(session).await,
            Self::Scorecard | Self::Hostile | Self::Merge => {
                bail!("{self:?} is not played on one cluster")
            }
        }
    }
}
