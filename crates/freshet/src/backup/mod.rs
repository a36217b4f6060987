//! `freshet backup`, `freshet backups` and `freshet restore`, and what they have in common.

mod follow;
pub mod manage;
pub mod restore;
pub mod take;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use freshet_backup::{Archive, Progress, Rekey, Selection, Transfers};
use freshet_bucket::{Bucket, CloudStore, FolderStore};
use freshet_host::Host;
use freshet_model::request::parse_datetime;
use freshet_model::{Error, Name};
use indicatif::HumanBytes;

use crate::{process, units};

/// Before the name of a variable, makes it apply to the backups' store alone.
const VARIABLE_PREFIX: &str = "BACKUP_";
/// Settings that only make sense together, by how their names begin. If the backups' store has one of a group, it gets
/// none of the cluster's, which could win by another name, or send a secret to the wrong store.
const GROUPS: [&[&str]; 6] = [
    &["AWS_ENDPOINT"],
    &[
        "AWS_ACCESS_KEY",
        "AWS_SECRET",
        "AWS_SESSION_TOKEN",
        "AWS_TOKEN",
        "AWS_WEB_IDENTITY",
        "AWS_CONTAINER",
    ],
    &["AWS_REGION", "AWS_DEFAULT_REGION"],
    &["AZURE_STORAGE_ENDPOINT", "AZURE_ENDPOINT"],
    &[
        "AZURE_STORAGE_ACCOUNT_KEY",
        "AZURE_STORAGE_ACCESS_KEY",
        "AZURE_STORAGE_MASTER_KEY",
        "AZURE_STORAGE_SAS",
        "AZURE_STORAGE_TOKEN",
        "AZURE_STORAGE_CLIENT_SECRET",
        "AZURE_CLIENT_SECRET",
        "AZURE_FEDERATED_TOKEN",
    ],
    &["GOOGLE_SERVICE_ACCOUNT", "GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_BEARER_TOKEN"],
];
/// See [`freshet_backup::Line::is_unsettled`].
const UNSETTLED: &str = "has a write that was only half stored, which the cluster may never show";
const MAX_DEFAULT_MEMORY_BYTES: u64 = 4 << 30;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// The flags that choose namespaces.
#[derive(clap::Args)]
struct Chosen {
    /// Only these namespaces.
    #[arg(value_name = "NAME", value_parser = Name::new)]
    names: Vec<Name>,
    /// Only the namespaces whose names start with this.
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
}

impl From<Chosen> for Selection {
    fn from(Chosen { names, prefix }: Chosen) -> Self {
        Self { names: names.into_iter().collect(), prefix, excepted: Vec::new() }
    }
}

/// The flags of the commands that move a cluster's data.
#[derive(clap::Args)]
struct Moving {
    /// The cluster: s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
    bucket: String,
    /// The memory for objects on their way. One that is larger moves
    /// alone [default: half of the machine's, up to 4GiB].
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    memory: Option<u64>,
    /// Put what is under the customer-managed key OLD under NEW instead. OLD may be `*` for any, and NEW may be
    /// `default` for none, which a folder needs. May be repeated.
    #[arg(long = "rekey", value_name = "OLD=NEW")]
    rekeys: Vec<Rekey>,
}

impl Moving {
    fn open(&self, host: &Host) -> Result<(Bucket, Transfers)> {
        let bucket = Bucket::new(host.clone(), crate::store::open(&self.bucket)?);
        Ok((bucket, transfers(host, self.memory)))
    }
}

fn transfers(host: &Host, memory_bytes: Option<u64>) -> Transfers {
    let default = || MAX_DEFAULT_MEMORY_BYTES.min(process::memory_bytes() / 2);
    Transfers::new(host.clone(), memory_bytes.unwrap_or_else(default))
}

/// The archive at a URL, or in a folder.
fn open_archive(location: &str) -> Result<Archive> {
    ensure!(!location.is_empty(), "the place of the backups is empty: give a URL or a folder");
    if let Some((scheme @ ("s3" | "az" | "gs"), rest)) = location.split_once(':') {
        let path = rest.trim_start_matches('/');
        ensure!(rest.starts_with("//"), "write {scheme}://{path}, or ./{location} for a folder");
    }
    let store = match location.strip_prefix("file://") {
        None if location.contains("://") => {
            CloudStore::with_settings(location, store_settings(std::env::vars_os()))?
        }
        folder => Arc::new(FolderStore::new(folder.unwrap_or(location).as_ref())?),
    };
    let host = Host::system(process::cores());
    Ok(Archive { bucket: Bucket::new(host.clone(), store), host })
}

/// The `environment`, in which each variable with [`VARIABLE_PREFIX`] replaces its namesake, or removes it if it is empty.
fn store_settings(
    environment: impl Iterator<Item = (OsString, OsString)>,
) -> BTreeMap<String, String> {
    let text = |text: OsString| text.into_string().ok();
    let all = Vec::from_iter(environment.filter_map(|(name, it)| text(name).zip(text(it))));
    let own = all.iter().filter_map(|(name, value)| {
        Some((name.strip_prefix(VARIABLE_PREFIX)?.to_owned(), value.clone()))
    });
    let own = BTreeMap::from_iter(own);
    let group =
        |name: &String| GROUPS.iter().position(|all| all.iter().any(|it| name.starts_with(it)));
    let replaced = Vec::from_iter(own.keys().filter_map(group));
    let shared =
        all.into_iter().filter(|(name, _)| group(name).is_none_or(|it| !replaced.contains(&it)));
    let mut settings = BTreeMap::from_iter(shared.chain(own));
    settings.retain(|_, value| !value.is_empty());
    settings
}

/// A time as the API reads it, in milliseconds since 1970.
pub fn time(text: &str) -> Result<i64, String> {
    parse_datetime(text)
        .ok_or_else(|| format!("`{text}` is not a time such as 2027-01-05T17:00:00Z"))
}

/// A time as [`time`] reads it.
fn time_text(milliseconds: i64) -> impl Display {
    format!("{:.3}", jiff::Timestamp::from_millisecond(milliseconds).unwrap_or_default())
}

/// The report of a namespace's failure.
fn explain(error: &Error) -> String {
    let advice =
        if let Error::KeyRefused(_) = error { ". To use another, see --rekey" } else { "" };
    format!("{error}{advice}")
}

/// Runs `work` under a progress bar.
async fn showing<T>(label: &str, transfers: &Transfers, work: impl Future<Output = T>) -> T {
    let bar = freshet_tools::progress::bar(label);
    let show = async {
        loop {
            let Progress { namespaces, namespaces_done, bytes, bytes_done } = &*transfers.progress;
            let [all, done, bytes, bytes_done] =
                [namespaces, namespaces_done, bytes, bytes_done].map(|count| count.load(Relaxed));
            // A namespace's round trips take about as long as moving this much.
            const BYTES_PER_NAMESPACE: u64 = 1 << 20;
            bar.set_length(bytes + all * BYTES_PER_NAMESPACE);
            bar.set_position(bytes_done + done * BYTES_PER_NAMESPACE);
            bar.set_message(format!("{done} of {all} namespaces, {}", HumanBytes(bytes_done)));
            tokio::time::sleep(PROGRESS_INTERVAL).await;
        }
    };
    tokio::select! {
        result = work => result,
        never = show => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_with_credentials_of_its_own_gets_none_of_the_clusters() {
        for (own, clusters) in [
            ("AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"),
            ("AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_ACCOUNT_KEY"),
            ("GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_SERVICE_ACCOUNT_KEY"),
        ] {
            let names = [&format!("BACKUP_{own}"), clusters, "AWS_REGION"];
            let settings = store_settings(names.iter().map(|name| (name.into(), "x".into())));
            let kept = [own, clusters, "AWS_REGION"].map(|name| settings.contains_key(name));
            assert_eq!(kept, [true, false, true], "{settings:?}");
        }
    }
}
