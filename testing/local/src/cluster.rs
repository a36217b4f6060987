//! The processes of one cluster, and the folder that holds their data and logs.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use freshet_client::Client;
use freshet_emulator::{Faults, Latency, SECRET_VARIABLE, Stats, Traffic};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::identity::{Identity, close_folder, create_private_folder, read_own_json, write_json};
use crate::process::{Process, Recipe};

/// The emulator's bucket, and so the start of every key in [`LocalCluster::objects`].
pub const BUCKET_NAME: &str = "freshet";

/// Tells scripts where a ready cluster is.
const DESCRIPTION: &str = "cluster.json";

/// Enough of that file to tell it from another program's.
#[derive(Deserialize)]
struct Description {
    #[serde(rename = "api_key")]
    _api_key: IgnoredAny,
    #[serde(rename = "indexers")]
    _indexers: IgnoredAny,
}

/// How to start a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `freshet` program.
    pub binary: PathBuf,
    /// Holds the bucket, the caches and the logs.
    pub data: PathBuf,
    /// Holds the nodes' caches instead, so that they can be on another drive than the bucket.
    pub caches: Option<PathBuf>,
    /// How many nodes to start with.
    pub nodes: usize,
    /// How many indexers to start with.
    pub indexers: usize,
    /// The first node's port, the others following; 0 picks free ports.
    pub port: u16,
    /// Added to every bucket request.
    pub latency: Latency,
    /// Replaces the key that is made up on the first run and kept in `data`.
    pub api_key: Option<String>,
    /// Whether nodes get `--exclusive-name`. The promise always holds here.
    pub has_exclusive_names: bool,
    /// Further arguments for every `freshet node`.
    pub node_flags: Vec<String>,
    /// Further arguments for every `freshet indexer`.
    pub indexer_flags: Vec<String>,
    /// Further variables for every process.
    pub environment: Vec<(String, String)>,
    /// A store to use in place of the emulator.
    pub external_bucket: Option<ExternalBucket>,
}

/// A store that something else runs.
#[derive(Clone, Debug)]
pub struct ExternalBucket {
    /// `s3://bucket[/prefix]`, or the same with `az` or `gs`
    pub location: String,
    /// `http://host:port`
    pub endpoint: String,
    /// The access key, or on Azure the account.
    pub access_key: String,
    /// Its secret.
    pub secret_key: String,
}

impl ExternalBucket {
    /// The variables that lead a process to it. They always hold a secret, since a client without
    /// one would ask the cloud's metadata service.
    pub fn variables(&self) -> Vec<(&'static str, &str)> {
        match self.location.split_once("://") {
            Some(("az", _)) => vec![
                ("AZURE_STORAGE_ENDPOINT", &self.endpoint),
                ("AZURE_STORAGE_ACCOUNT_NAME", &self.access_key),
                ("AZURE_STORAGE_ACCOUNT_KEY", &self.secret_key),
            ],
            Some(("gs", _)) => vec![
                ("GOOGLE_BASE_URL", &self.endpoint),
                ("GOOGLE_BEARER_TOKEN", &self.secret_key),
                // The emulator lacks Google's JSON API, in which deletions are batched.
                ("GOOGLE_DISABLE_BULK_DELETE", "true"),
            ],
            _ => vec![
                ("AWS_ENDPOINT_URL", &self.endpoint),
                ("AWS_ACCESS_KEY_ID", &self.access_key),
                ("AWS_SECRET_ACCESS_KEY", &self.secret_key),
            ],
        }
    }
}

impl Options {
    /// Three nodes and an indexer on free ports, with no latency.
    pub fn new(binary: impl Into<PathBuf>, data: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            data: data.into(),
            caches: None,
            nodes: 3,
            indexers: 1,
            port: 0,
            latency: Latency::NONE,
            api_key: None,
            has_exclusive_names: false,
            node_flags: Vec::new(),
            indexer_flags: Vec::new(),
            environment: Vec::new(),
            external_bucket: None,
        }
    }
}

/// A running cluster. Dropping it, and every [`Process`] it has handed out, kills it.
pub struct LocalCluster {
    options: Options,
    nodes: Mutex<Vec<Arc<Process>>>,
    indexers: Mutex<Vec<Arc<Process>>>,
    emulator: Arc<Process>,
    control: Client,
    api_key: String,
    bucket_secret: String,
    identity: Mutex<Identity>,
}

impl LocalCluster {
    /// Returns once every process is ready. It finds the data of an earlier run in the same folder.
    pub async fn start(mut options: Options) -> Result<Self> {
        // The data folder may be one that the user shares, so only what is ours in it is closed.
        create_private_folder(&options.data.join("logs"))?;
        close_folder(&options.data.join("logs"))?;
        options.data = options.data.canonicalize()?;
        let mut identity = Identity::open(&options.data)?;
        if read_own_json::<Description>(&options.data.join(DESCRIPTION))?.is_some() {
            std::fs::remove_file(options.data.join(DESCRIPTION))?;
        }
        let mut recipe = recipe(&options, &mut identity, "emulator", "bucket", None)?;
        recipe.ready_path = "/_control/faults";
        recipe.arguments.extend(["--data".into(), recipe.directory.clone().into()]);
        recipe.arguments.extend(["--latency".into(), options.latency.to_string().into()]);
        let bucket_secret = identity.bucket_secret().to_owned();
        recipe.environment.push((SECRET_VARIABLE.into(), bucket_secret.clone()));
        let emulator = Arc::new(Process::new(recipe));
        let bearer = format!("Bearer {bucket_secret}");
        let cluster = Self {
            nodes: Mutex::default(),
            indexers: Mutex::default(),
            control: Client::new(&emulator.url()).with_header("authorization", &bearer),
            bucket_secret,
            emulator,
            api_key: options.api_key.clone().unwrap_or_else(|| identity.api_key().to_owned()),
            identity: Mutex::new(identity),
            options,
        };
        for _ in 0..cluster.options.nodes {
            cluster.define_node(&[])?;
        }
        for _ in 0..cluster.options.indexers {
            cluster.define_indexer()?;
        }
        cluster.start_all().await?;
        Ok(cluster)
    }

    /// Starts every process that is not alive, and waits until all are ready.
    pub async fn start_all(&self) -> Result<()> {
        if self.options.external_bucket.is_none() {
            self.emulator.start().await?;
        }
        let members = [self.nodes(), self.indexers()].concat();
        try_join_all(members.iter().map(|member| member.start())).await.map(drop)
    }

    /// Runs a command of `freshet` that works on the bucket, as an operator would.
    pub async fn run_on_bucket(&self, command: &[&str]) -> Result<()> {
        let node = self.node(0);
        let location = self.bucket_for(node.name()).location;
        node.run_tool(&[command, &["--bucket", &location]].concat()).await
    }

    /// Stops every process in good order, the bucket last.
    pub async fn stop(&self) {
        let _ = std::fs::remove_file(self.options.data.join(DESCRIPTION));
        let members = [self.nodes(), self.indexers()].concat();
        join_all(members.iter().map(|member| member.terminate())).await;
        self.emulator.terminate().await;
    }

    /// Starts one more node, with further flags of its own, and waits until it is ready.
    pub async fn add_node(&self, flags: &[&str]) -> Result<Arc<Process>> {
        let node = self.define_node(flags)?;
        node.start().await.map(|()| node)
    }

    /// Starts one more indexer, and waits until it is ready.
    pub async fn add_indexer(&self) -> Result<Arc<Process>> {
        let indexer = self.define_indexer()?;
        indexer.start().await.map(|()| indexer)
    }

    /// Every node, alive or not.
    pub fn nodes(&self) -> Vec<Arc<Process>> {
        self.nodes.lock().clone()
    }

    /// Every indexer, alive or not.
    pub fn indexers(&self) -> Vec<Arc<Process>> {
        self.indexers.lock().clone()
    }

    /// The nodes, the indexers and the emulator.
    pub fn processes(&self) -> Vec<Arc<Process>> {
        [self.nodes(), self.indexers(), vec![self.bucket()]].concat()
    }

    /// `node-<index>`
    pub fn node(&self, index: usize) -> Arc<Process> {
        Arc::clone(&self.nodes.lock()[index])
    }

    /// `indexer-<index>`
    pub fn indexer(&self, index: usize) -> Arc<Process> {
        Arc::clone(&self.indexers.lock()[index])
    }

    /// The emulator, which is not started if the bucket is external.
    pub fn bucket(&self) -> Arc<Process> {
        Arc::clone(&self.emulator)
    }

    /// The nodes' addresses.
    pub fn urls(&self) -> Vec<String> {
        self.nodes().iter().map(|node| node.url()).collect()
    }

    /// The key that the nodes accept.
    pub fn api_key(&self) -> &str {
        &self.api_key
    }

    /// The secret access key that the emulator accepts, with any access key.
    pub fn bucket_secret(&self) -> &str {
        &self.bucket_secret
    }

    /// A client of one node, with connections of its own.
    pub fn client(&self, index: usize) -> Client {
        let bearer = format!("Bearer {}", self.api_key);
        Client::new(&self.node(index).url()).with_header("authorization", &bearer)
    }

    /// A client for the emulator's calls under `/_control/`.
    pub fn control(&self) -> &Client {
        &self.control
    }

    /// Replaces the faults in force. A restart of the emulator ends them.
    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        let body = serde_json::to_vec(faults)?;
        self.control.send("PUT", "/_control/faults", body).await?.ok().map(drop)
    }

    /// The emulator's counts since it last started.
    pub async fn stats(&self) -> Result<Stats> {
        self.ask("/_control/stats").await
    }

    /// The counts for the keys under one namespace.
    pub async fn traffic(&self, namespace: &str) -> Result<Traffic> {
        Ok(self.ask::<Stats>(&format!("/_control/stats?namespace={namespace}")).await?.namespace)
    }

    /// The size of each object under `prefix`, by `BUCKET_NAME/key`.
    pub async fn objects(&self, prefix: &str) -> Result<BTreeMap<String, u64>> {
        self.ask(&format!("/_control/objects?prefix={BUCKET_NAME}/{prefix}")).await
    }

    /// Writes `cluster.json` in one step, and returns its path.
    pub fn describe(&self) -> Result<PathBuf> {
        let member = |process: &Arc<Process>| json!({"name": process.name(), "url": process.url(), "pid": process.last_pid(), "log": process.log()});
        let node = |node: &Arc<Process>| {
            let mut description = member(node);
            description["cache_dir"] = json!(node.directory());
            description
        };
        let mut bucket = member(&self.emulator);
        bucket["secret_key"] = json!(self.bucket_secret);
        let description = json!({
            "api_key": self.api_key,
            "nodes": self.nodes().iter().map(node).collect::<Value>(),
            "indexers": self.indexers().iter().map(member).collect::<Value>(),
            "bucket": bucket,
        });
        let path = self.options.data.join(DESCRIPTION);
        write_json(&path, &description).map(|()| path)
    }

    async fn ask<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_value(self.control.get(path).await?.ok()?)?)
    }

    /// One more node, not yet started.
    pub fn define_node(&self, flags: &[&str]) -> Result<Arc<Process>> {
        let mut nodes = self.nodes.lock();
        let port = match self.options.port {
            0 => None,
            first => Some(u16::try_from(usize::from(first) + nodes.len()).context("no such port")?),
        };
        let mut recipe = self.member_recipe("node", nodes.len(), port)?;
        if let Some(caches) = &self.options.caches {
            recipe.directory = caches.join(&recipe.name);
        }
        recipe.arguments.extend(["--cache-dir".into(), recipe.directory.clone().into()]);
        recipe.arguments.extend(self.options.node_flags.iter().map(OsString::from));
        recipe.arguments.extend(flags.iter().map(OsString::from));
        let nodes_on_machine = self.options.nodes.max(nodes.len() + 1).to_string();
        recipe.environment.push(("FRESHET_NODES_ON_MACHINE".into(), nodes_on_machine));
        if self.options.has_exclusive_names {
            // A variable, which a build that lacks the flag ignores.
            recipe.environment.push(("FRESHET_EXCLUSIVE_NAME".into(), "true".into()));
        }
        Ok(Arc::clone(nodes.push_mut(Arc::new(Process::new(recipe)))))
    }

    fn define_indexer(&self) -> Result<Arc<Process>> {
        let mut indexers = self.indexers.lock();
        let mut recipe = self.member_recipe("indexer", indexers.len(), None)?;
        recipe.arguments.extend(self.options.indexer_flags.iter().map(OsString::from));
        Ok(Arc::clone(indexers.push_mut(Arc::new(Process::new(recipe)))))
    }

    /// How the process of this name reaches the bucket.
    pub fn bucket_for(&self, client_name: &str) -> ExternalBucket {
        self.options.external_bucket.clone().unwrap_or_else(|| ExternalBucket {
            location: format!("s3://{BUCKET_NAME}"),
            endpoint: self.emulator.url(),
            access_key: client_name.into(),
            secret_key: self.bucket_secret.clone(),
        })
    }

    fn member_recipe(&self, role: &str, index: usize, port: Option<u16>) -> Result<Recipe> {
        let name = format!("{role}-{index}");
        let mut recipe = recipe(&self.options, &mut self.identity.lock(), role, &name, port)?;
        let bucket = self.bucket_for(&name);
        let flags = ["--name", &name, "--bucket", &bucket.location];
        recipe.arguments.extend(flags.map(OsString::from));
        let variables = [
            ("FRESHET_ADMIN_KEY", self.api_key.as_str()),
            // Older builds know only this one.
            ("FRESHET_API_KEY", self.api_key.as_str()),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ALLOW_HTTP", "true"),
            ("NO_PROXY", "127.0.0.1"),
            // A variable, not a flag, so that benchmarks can start builds that predate it.
            ("FRESHET_CREATE_CLUSTER", "true"),
        ];
        let variables = bucket.variables().into_iter().chain(variables);
        recipe.environment.extend(variables.map(|(name, value)| (name.into(), value.into())));
        Ok(recipe)
    }
}

fn recipe(
    options: &Options,
    identity: &mut Identity,
    subcommand: &str,
    name: &str,
    port: Option<u16>,
) -> Result<Recipe> {
    let port = identity.reserve(name, port)?;
    close_folder(&options.data.join(name))?;
    Ok(Recipe {
        name: name.to_owned(),
        binary: options.binary.clone(),
        arguments: vec![subcommand.into(), "--listen".into(), port.address.to_string().into()],
        environment: options.environment.clone(),
        port,
        ready_path: "/readyz",
        directory: options.data.join(name),
        log: options.data.join(format!("logs/{name}.log")),
    })
}
