//! `freshet adopt`: makes a copy of a cluster's objects into a cluster of its own, or replaces a lost roster.

use anyhow::{Context, Result, bail};
use freshet_bucket::Bucket;
use freshet_cluster::{Adoption, HEADS_PREFIX, RosterVersion};
use freshet_format::DecodeError;
use freshet_format::envelope::Stored;
use freshet_host::Host;
use freshet_server::net::{NetworkThreads, Peers};
use freshet_storage::features;
use freshet_storage::head::Head;
use freshet_storage::list::list_all;
use futures::{StreamExt, TryStreamExt};

const CONCURRENT_READS: usize = 64;

/// The flags of `freshet adopt`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The copy: s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    // Not read from FRESHET_BUCKET, which is likely to name the original.
    #[arg(long, value_name = "URL")]
    bucket: String,
    /// Adopt a copy that has the original's URL, though none of the original's members answers to
    /// confirm that it is a copy. If it is not, they stop serving until they are restarted.
    /// Also replaces a roster that is lost or damaged: stop every process first.
    // It brings back a cluster whose roster is lost, and did so in all 27 cases tried. It is off
    // because it stops a live cluster that was mistaken for a copy. Turn it on only once every
    // process is stopped, or the bucket is known to be a copy. See journal/bugs/lost_roster.md and
    // journal/locations.md.
    #[arg(long)]
    force: bool,
}

/// Rewrites the copy's roster, and nothing else.
pub fn run(Arguments { bucket: url, force }: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(adopt(&url, force))?;
    println!("{url} is now a cluster of its own. Start its nodes and indexers.");
    Ok(())
}

/// The same on a runtime.
pub async fn adopt(url: &str, force: bool) -> Result<()> {
    let host = Host::system(1);
    let bucket = Bucket::new(host.clone(), crate::store::open(url)?);
    let peers = Peers::new(host.clone(), NetworkThreads::start(2)?);
    let spelled = crate::spelling::check(&host, url, &bucket).await;
    spelled.with_context(|| format!("cannot adopt {url}"))?;
    let found = read_heads(&bucket).await.with_context(|| format!("cannot adopt {url}"))?;
    let adoption = Adoption { force, features: features::ALL, ..found };
    let adopting = freshet_cluster::adopt(&host, &bucket, &peers, adoption).await;
    adopting.with_context(|| format!("cannot adopt {url}"))?;
    Ok(())
}

/// The roster may be from long before the heads, or from before an earlier adoption, so only they can say how far
/// the cluster had come.
async fn read_heads(bucket: &Bucket) -> Result<Adoption> {
    let read = async |key: String| match bucket
        .get(&key)
        .await?
        .map(|object| Head::decode(&object.body))
    {
        Some(Ok(head)) => Ok((head.owner, head.required_features())),
        Some(Err(DecodeError::Unsupported(reason))) => bail!("{key} was {reason}"),
        // That costs one namespace, which `freshet verify` names, and must not cost the others.
        Some(Err(DecodeError::Damaged(_))) | None => Ok((None, Vec::new())),
    };
    let heads = futures::stream::iter(list_all(bucket, HEADS_PREFIX).await?);
    let mut heads = heads.map(|head| read(head.key)).buffer_unordered(CONCURRENT_READS);
    let mut found = Adoption::default();
    while let Some((owner, required)) = heads.try_next().await? {
        let admitted = owner.map_or(RosterVersion(0), |owner| owner.admitted);
        found.newest_owner = found.newest_owner.max(Some(admitted));
        found
            .in_use
            .extend(required.into_iter().flat_map(features::up_to).map(|it| it.name.into()));
    }
    Ok(found)
}
