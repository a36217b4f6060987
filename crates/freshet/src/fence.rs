//! `freshet fence`: declares that lost nodes have ended, so that others may take their namespaces.

use anyhow::{Context, Result, bail};
use freshet_bucket::Bucket;
use freshet_cluster::{Incarnation, Roster, read_roster, record_ends};
use freshet_host::Host;

/// The flags of `freshet fence`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The lost nodes, as `freshet status` names them. First make sure that their processes will never
    /// run again: one that is only frozen could wake and answer from old state.
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
    bucket: String,
}

/// Changes only the roster.
pub fn run(Arguments { names, bucket: url }: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let host = Host::system(1);
        let bucket = Bucket::new(host.clone(), crate::store::open(&url)?);
        let (roster, _) = read_roster(&bucket).await.with_context(|| format!("reading {url}"))?;
        let lost = names.iter().map(|name| find(&roster, name)).collect::<Result<Vec<_>>>()?;
        if lost.iter().any(|processes| !processes.is_empty()) {
            let recorded = record_ends(&host, &bucket, &lost.concat()).await;
            recorded.with_context(|| format!("cannot fence at {url}"))?;
        }
        for (name, processes) in names.iter().zip(lost) {
            match processes[..] {
                [] if roster.members.iter().any(|it| it.name == *name) => println!(
                    "{name} is still a member, so there is nothing to fence. If it is lost, start \
                     another node, which will evict it, and then run this again."
                ),
                [] => println!("{name} holds nothing up, so there is nothing to fence."),
                _ => println!("{name} is fenced. Other nodes can now take over its namespaces."),
            }
        }
        Ok(())
    })
}

/// The evicted processes of this name that the roster still allows for.
fn find(roster: &Roster, name: &str) -> Result<Vec<Incarnation>> {
    let namesakes = roster.former_members.iter().filter(|it| it.name == name);
    let lost = Vec::from_iter(namesakes.map(|it| it.incarnation));
    let unfenced = roster.unfenced().filter_map(|it| Some(&*roster.former_member(it.node)?.name));
    let unfenced = Vec::from_iter(unfenced).join(", ");
    // Success would hide a mistyped name.
    if lost.is_empty() && !unfenced.is_empty() {
        bail!(
            "`{name}` is not waiting to be fenced, so nothing was changed. These are: {unfenced}"
        );
    }
    Ok(lost)
}
