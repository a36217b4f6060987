//! `freshet features`: lists a cluster's features, and turns one on.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use freshet_bucket::Bucket;
use freshet_cluster::{Roster, await_uptake, read_roster, turn_on};
use freshet_host::Host;
use freshet_storage::features::{ALL, up_to};

/// The flags of `freshet features`.
#[derive(clap::Args)]
pub struct Arguments {
    /// s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
    bucket: String,
    /// Turn this feature on, if every member has it. This cannot be undone: from then on, a build
    /// that lacks it cannot join the cluster.
    // A new cluster has every feature on, but an upgrade leaves new ones off, because turning one
    // on ends the chance to roll back. Turn it on once the new build is there to stay. Compressing
    // the log saves 37% of an entry of text, and 13% at 768 dimensions. See journal/formats.md.
    #[arg(long, value_name = "FEATURE")]
    enable: Option<String>,
}

/// Changes the roster if asked to, and then prints a line for each feature.
pub fn run(Arguments { bucket: url, enable }: Arguments) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let host = Host::system(1);
        let bucket = Bucket::new(host.clone(), crate::store::open(&url)?);
        if let Some(name) = &enable {
            let feature = ALL.iter().find(|feature| feature.name == *name);
            let feature = feature.with_context(|| format!("this build has no feature `{name}`"))?;
            for feature in up_to(*feature) {
                let turned_on = turn_on(&host, &bucket, feature).await;
                turned_on.with_context(|| format!("cannot turn `{name}` on at {url}"))?;
            }
        }
        let (roster, _) = read_roster(&bucket).await.with_context(|| format!("reading {url}"))?;
        if enable.is_some() {
            // Once this command has ended, clients count on the feature. A node writes as before until it has noticed.
            let late = await_uptake(&host, &bucket, &roster).await.join(", ");
            ensure!(late.is_empty(), "it is on, but these nodes have not noticed yet: {late}");
        }
        let offered = roster.members.iter().flat_map(|member| &member.features);
        let in_cluster = roster.features.iter().chain(offered).map(String::as_str);
        for name in BTreeSet::from_iter(in_cluster.chain(ALL.iter().map(|it| it.name))) {
            println!("{}", describe(&roster, name));
        }
        Ok(())
    })
}

fn describe(roster: &Roster, name: &str) -> String {
    let lacking: Vec<&str> = roster.members_without(name).map(|member| &*member.name).collect();
    let state = if roster.features.contains(name) {
        "on".into()
    } else if lacking.is_empty() {
        "off, and every member has it".into()
    } else {
        format!("off, and these members lack it: {}", lacking.join(", "))
    };
    let known = ALL.iter().find(|feature| feature.name == name);
    format!("{name}: {state}\n  {}", known.map_or("This build does not have it.", |it| it.summary))
}
