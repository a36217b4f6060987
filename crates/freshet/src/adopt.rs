//! `freshet adopt`: makes a copy of a cluster's objects into a cluster of its own.

use anyhow::{Context, Result};
use freshet_bucket::{Bucket, CloudStore};
use freshet_host::Host;
use freshet_server::net::{NetworkThreads, Peers};

/// The flags of `freshet adopt`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The copy: s3://bucket, az://container or gs://bucket, with or without a /prefix. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    // Not read from FRESHET_BUCKET, which is likely to name the original.
    #[arg(long, value_name = "URL")]
    bucket: String,
    /// Adopt a copy that has the original's URL, though none of the original's members answers to
    /// confirm that it is a copy. If it is not, they stop serving until they are restarted.
    #[arg(long)]
    force: bool,
}

/// Rewrites the copy's roster, and nothing else.
pub fn run(Arguments { bucket: url, force }: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let host = Host::system(1);
        let bucket = Bucket::new(host.clone(), CloudStore::from_env(&url)?);
        let adopting = freshet_cluster::adopt(
            &host,
            &bucket,
            &Peers::new(host.clone(), NetworkThreads::start(2)?),
            force,
        )
        .await;
        adopting.with_context(|| format!("cannot adopt {url}"))?;
        println!("{url} is now a cluster of its own. Start its nodes and indexers.");
        Ok(())
    })
}
