//! The cluster's status, for `GET /admin/status`: the roster, and each node's report on itself.

use std::cmp::Reverse;
use std::time::Duration;

use freshet_cluster::{Cluster, Member, Role, View, Wire};
use freshet_host::Host;
use freshet_model::request::format_datetime;
use freshet_ownership::Status;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::forward::Message;
use crate::meters::Recent;
use crate::records::SlowQuery;

/// A member that takes longer is shown as not reporting.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// Each node reports this many namespaces: those with the largest backlogs, then the largest.
const MAX_NAMESPACES_REPORTED: usize = 1_000;

/// What a node says of itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    load: Load,
    namespaces: Vec<Status>,
    #[serde(default)]
    slow_queries: Vec<SlowQuery>,
}

#[derive(Serialize, Deserialize)]
struct Load {
    traffic: Traffic,
    open_namespaces: usize,
    rows: u64,
    backlog_bytes: u64,
}

/// The part of a report that is not about namespaces.
#[derive(Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub(crate) ready: bool,
    /// The bucket has been silent for so long that the node refuses whatever needs it.
    #[serde(default)]
    pub(crate) bucket_outage: bool,
    pub(crate) requests_in_flight: usize,
    pub(crate) queued_searches: usize,
    /// Its rate of growth is the number of cores that are searching.
    pub(crate) search_seconds_total: f64,
    /// Of the requests that clients sent to this node, wherever they were answered.
    pub(crate) queries: Recent,
    pub(crate) writes: Recent,
    #[serde(default)]
    pub(crate) cache: freshet_cache::Load,
    /// How long searches have lately waited for a thread.
    #[serde(default)]
    pub(crate) search_delay_ms: f64,
    #[serde(default)]
    pub(crate) followed_namespaces: usize,
}

impl Wire for Report {}

impl Report {
    pub(crate) fn new(
        traffic: Traffic,
        mut namespaces: Vec<Status>,
        slow_queries: Vec<SlowQuery>,
    ) -> Self {
        let load = Load {
            traffic,
            open_namespaces: namespaces.len(),
            rows: namespaces.iter().map(|status| status.size.rows).sum(),
            backlog_bytes: namespaces.iter().map(|status| status.size.unindexed_bytes).sum(),
        };
        let weight = |status: &Status| (status.size.unindexed_bytes, status.size.logical_bytes);
        namespaces.sort_by_key(|status| (Reverse(weight(status)), status.name.clone()));
        namespaces.truncate(MAX_NAMESPACES_REPORTED);
        Self { load, namespaces, slow_queries }
    }
}

/// Asks every node for its report, and renders them all as JSON.
pub(crate) async fn gather(host: &Host, cluster: &Cluster) -> Vec<u8> {
    let view = cluster.view();
    let ask = async |member: &Member| {
        if member.role != Role::Node {
            return None;
        }
        let call = cluster.ask::<Report, _>(member.incarnation, Message::Report);
        host.timeout(REPORT_TIMEOUT, call).await.ok()?.ok()
    };
    let reports = join_all(view.roster.members.iter().map(ask)).await;
    let (mut nodes, mut indexers, mut namespaces) = (Vec::new(), Vec::new(), Vec::new());
    let mut slow_queries = Vec::new();
    for (member, report) in view.roster.members.iter().zip(&reports) {
        let line = describe_member(&view, member, report.as_ref().map(|report| &report.load));
        if member.role == Role::Node {
            nodes.push(line)
        } else {
            indexers.push(line)
        }
        let owned = report.iter().flat_map(|report| &report.namespaces);
        namespaces.extend(owned.map(|status| describe_namespace(member, status, &view)));
        let slow = report.iter().flat_map(|report| &report.slow_queries);
        slow_queries.extend(slow.map(|query| describe_slow_query(member, query)));
    }
    let unfenced = view.roster.unfenced().filter_map(|it| view.roster.former_member(it.node));
    let status = json!({
        "roster_version": view.roster.version.0,
        "nodes": nodes,
        "indexers": indexers,
        "unfenced": Vec::from_iter(unfenced.map(|it| describe_member(&view, it, None))),
        "namespaces": namespaces,
        "slow_queries": slow_queries,
    });
    status.to_string().into_bytes()
}

fn describe_member(view: &View, member: &Member, load: Option<&Load>) -> Value {
    let mut line = json!({"name": member.name, "address": member.address, "weight": member.weight});
    if let Some(zone) = &member.zone {
        line["zone"] = zone.as_str().into();
    }
    if let Some(record) = view.roster.sponsorship(member.incarnation) {
        let find = |it: &_| view.member(*it).or(view.roster.former_member(*it));
        line["sponsors"] = record.sponsors.iter().filter_map(find).map(|it| &*it.name).collect();
    }
    if let Some(load) = load {
        line["load"] = json!(load.traffic);
        line["load"]["open_namespaces"] = load.open_namespaces.into();
        line["load"]["rows"] = load.rows.into();
        line["load"]["backlog_bytes"] = load.backlog_bytes.into();
    }
    line
}

fn describe_namespace(owner: &Member, status: &Status, view: &View) -> Value {
    let followers = status.followers.iter().filter_map(|node| Some(&view.member(*node)?.name));
    let parts = status.parts.iter().map(|part| {
        let node = view.member(part.holder).map(|member| &member.name);
        json!({"node": node, "segments": part.segments, "bytes": part.bytes, "state": part.state})
    });
    json!({
        "name": status.name,
        "owner": owner.name,
        "followers": followers.collect::<Vec<_>>(),
        "parts": parts.collect::<Vec<_>>(),
        "pinned_replicas": status.pinned_replicas,
        "epoch": status.epoch,
        "segments": status.segments,
        "rows": status.size.rows,
        "logical_bytes": status.size.logical_bytes,
        "backlog_rows": status.size.unindexed_rows,
        "backlog_bytes": status.size.unindexed_bytes,
        "cache": status.cache,
        "recall": freshet_api::describe_recall(&status.recall),
    })
}

fn describe_slow_query(entrance: &Member, query: &SlowQuery) -> Value {
    let stages = query.stages.iter().flat_map(|it| it.milliseconds());
    json!({
        "namespace": query.namespace,
        "node": entrance.name,
        "time": format_datetime(query.time).to_string(),
        "status": query.status,
        "total_ms": query.took.as_micros() as f64 / 1e3,
        "stages": Value::from_iter(stages),
    })
}
