//! Heads, logs, ownership, publishing and collection.
#![allow(unused_variables, missing_docs)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_bucket::{Bucket, Cache};
use freshet_cluster::{Cluster, Incarnation};
use freshet_host::{Host, Instant};
use freshet_model::request::{QueryRequest, RecallRequest, WriteRequest};
use freshet_model::{Error, Metadata, Name, NamePage, QueryOutcome, Recall, Size, WriteOutcome};

#[derive(Clone, Debug)]
pub struct Settings {
    pub backlog_limit_bytes: u64,
    pub node_backlog_limit_bytes: u64,
    /// How long replaced objects stay in the bucket.
    pub grace: Duration,
    /// Deleted rows leave the bucket within this time.
    pub purge_within: Duration,
    /// An unused namespace is released after this time.
    pub idle_release: Duration,
    pub max_open_namespaces: usize,
    /// The least time between one namespace's log PUTs.
    pub commit_interval: Duration,
    pub idempotency_window: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            backlog_limit_bytes: 256 << 20,
            node_backlog_limit_bytes: 1 << 30,
            grace: Duration::from_secs(30),
            purge_within: Duration::from_secs(3600),
            idle_release: Duration::from_secs(900),
            max_open_namespaces: 8192,
            commit_interval: Duration::from_millis(45),
            idempotency_window: Duration::from_secs(300),
        }
    }
}

/// One attempt at a request.
#[derive(Clone, Debug)]
pub struct Call {
    pub name: Name,
    /// When this process received it.
    pub arrived: Instant,
    pub deadline: Instant,
    /// Placement chose this node (not a remembered owner), so it may claim a free namespace.
    pub may_claim: bool,
}

/// The SHA-256 of an `Idempotency-Key` header, cut to 128 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IdempotencyKey(pub u128);

#[derive(Clone, Debug)]
pub enum Failure {
    /// Nothing was done. Ask this owner, or with `None` whichever node placement prefers.
    Elsewhere(Option<Incarnation>),
    /// `Unavailable` means nothing was done, and the router tries again until its deadline.
    Error(Error),
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Status {
    pub name: Name,
    pub epoch: u64,
    pub segments: usize,
    pub size: Size,
}

/// The namespaces that this node owns. Dropping a write's future before it is sequenced cancels it.
#[derive(Clone)]
pub struct Namespaces {}

impl Namespaces {
    pub fn start(
        host: Host,
        bucket: Bucket,
        cache: Cache,
        cluster: Cluster,
        settings: Settings,
    ) -> Self {
        todo!()
    }
    /// Whether this node owns `name` or is opening it. On every request's path.
    pub fn holds(&self, name: &Name) -> bool {
        todo!()
    }
    pub async fn query(
        &self,
        call: &Call,
        request: &QueryRequest,
    ) -> Result<QueryOutcome, Failure> {
        todo!()
    }
    /// Writes and schema updates.
    pub async fn write(
        &self,
        call: &Call,
        request: Arc<WriteRequest>,
        key: Option<IdempotencyKey>,
    ) -> Result<WriteOutcome, Failure> {
        todo!()
    }
    /// `call.name` is the destination.
    pub async fn copy(
        &self,
        call: &Call,
        source: &Name,
        key: Option<IdempotencyKey>,
    ) -> Result<WriteOutcome, Failure> {
        todo!()
    }
    pub async fn delete(&self, call: &Call, key: Option<IdempotencyKey>) -> Result<(), Failure> {
        todo!()
    }
    /// Also serves the schema GET.
    pub async fn metadata(&self, call: &Call) -> Result<Metadata, Failure> {
        todo!()
    }
    pub async fn warm(&self, call: &Call) -> Result<(), Failure> {
        todo!()
    }
    pub async fn recall(&self, call: &Call, request: &RecallRequest) -> Result<Recall, Failure> {
        todo!()
    }
    /// Any node can list.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<NamePage, Error> {
        todo!()
    }
    /// The open namespaces, for the console.
    pub fn status(&self) -> Vec<Status> {
        todo!()
    }
    /// Answers a `Service::Namespace` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        todo!()
    }
    /// Hands every namespace over. Call it after `Cluster::set_weight(0)` and before `leave`.
    pub async fn drain(&self) {
        todo!()
    }
}

/// Runs jobs for owners.
#[derive(Clone)]
pub struct Indexer {}

impl Indexer {
    /// `memory_bytes` bounds the inputs of the jobs that run at once.
    pub fn new(host: Host, bucket: Bucket, memory_bytes: u64) -> Self {
        todo!()
    }
    /// Answers a `Service::Job` call.
    pub async fn handle(&self, body: Bytes) -> Bytes {
        todo!()
    }
}
