//! `freshet keys`: lists and revokes the keys of a key file. [`make`] adds one.

mod locked_file;
pub mod make;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_server::{list_keys, noted_tenants, revoke_key};
use freshet_tools::status::{Column, table};
use jiff::Timestamp;
use serde_json::{Value, json};

use self::locked_file::LockedFile;

const COLUMNS: &[Column] = &[
    ("ID", |key| text(&key["id"])),
    ("NAME", |key| text(&key["name"])),
    ("TENANT", |key| text(&key["tenant"])),
    ("ACCESS", |key| text(&key["access"])),
    ("NAMESPACES", |key| text(&key["namespaces"])),
    ("EXPIRES", |key| text(&key["expires"])),
    ("STATE", |key| text(&key["state"])),
];

/// The flags of `freshet keys`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// The key file.
    #[arg(long, env = "FRESHET_KEYS_FILE", value_name = "FILE", global = true)]
    keys_file: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each key's id, tenant and rights, oldest first.
    List,
    /// Make a key stop working. Its entry stays, as a record of its tenant's id.
    Revoke {
        /// As `freshet keys list` shows it.
        id: String,
    },
    /// Show the tenants that a cluster's bucket or its backups know of, to replace a lost key file.
    Tenants {
        /// The cluster's bucket or folder, or that of its backups.
        #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
        bucket: String,
    },
}

/// Lists the file's keys or the bucket's tenants, or revokes a key.
pub fn run(Arguments { action, keys_file }: Arguments) -> Result<()> {
    let in_file = |work: &dyn Fn(&Path) -> Result<()>| {
        let path = keys_file.context("name the key file with --keys-file")?;
        work(&path).with_context(|| format!("in the key file {}", path.display()))
    };
    match action {
        Action::List => in_file(&list),
        Action::Revoke { id } => in_file(&|path| revoke(path, &id)),
        Action::Tenants { bucket } => tenants(&bucket).with_context(|| format!("reading {bucket}")),
    }
}

fn tenants(url: &str) -> Result<()> {
    let read = async {
        let bucket = Bucket::new(Host::system(1), crate::store::open(url)?);
        anyhow::Ok(noted_tenants(&bucket).await?)
    };
    let noted = tokio::runtime::Runtime::new()?.block_on(read)?;
    ensure!(!noted.is_empty(), "it has no note of any tenant");
    let rows = Vec::from_iter(noted.iter().map(|(id, name)| json!({"tenant": id, "name": name})));
    Ok(write!(std::io::stdout(), "{}", table(&COLUMNS[1..3], &Vec::from_iter(&rows)))?)
}

fn list(path: &Path) -> Result<()> {
    let (mut keys, mut problems) = (Vec::new(), Vec::new());
    for entry in list_keys(&String::from_utf8_lossy(&std::fs::read(path)?), Timestamp::now()) {
        match entry {
            Ok(key) => keys.push(serde_json::to_value(key)?),
            Err(problem) => problems.push(problem.to_string()),
        }
    }
    write!(std::io::stdout(), "{}", table(COLUMNS, &Vec::from_iter(&keys)))?;
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}

fn revoke(path: &Path, id: &str) -> Result<()> {
    // A symbolic link must go on leading to the file.
    let mut file = LockedFile::open(&path.canonicalize()?)?;
    let old = file.read()?;
    Ok(file.change(&old, &revoke_key(&old, id)?)?)
}

fn text(value: &Value) -> String {
    value.as_str().unwrap_or("-").escape_debug().to_string()
}
