//! `freshet key`: makes an API key. The key is shown once; only its hash is stored.

use std::io::{Read, Write};
use std::num::{NonZeroU32, NonZeroU64};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use freshet_server::{Access, Grant, Quotas, Scope};

use crate::units;

/// The flags of `freshet key`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Whose key it is. Logs show this name, and keys that share it share one part of a busy node.
    name: String,
    /// The key file to add it to, which is created if need be. To revoke a key, delete its entry.
    #[arg(long, env = "FRESHET_KEYS_FILE", value_name = "FILE")]
    keys_file: PathBuf,
    /// What it may do. `write` includes `read`; `admin` may do everything; `metrics` may only
    /// read /metrics.
    #[arg(long, value_parser = PossibleValuesParser::new(["read", "write", "admin", "metrics"]).map(access))]
    access: Access,
    /// Limits it to the namespaces whose names start with this. May be repeated.
    #[arg(long)]
    prefix: Vec<String>,
    /// Lets it reach every namespace. A key that reads or writes needs either this or --prefix.
    // One key then serves every namespace, which is no gain that could be measured. It is off
    // because a key whose prefixes were forgotten or cut off must not reach other tenants. Turn it
    // on for the operator's own programs. See journal/access.md.
    #[arg(long, conflicts_with = "prefix")]
    all_namespaces: bool,
    /// Allows a prefix that starts with that of a key of another name, or the reverse. The key with
    /// the shorter prefix then reaches the other's namespaces.
    // It allows one key for a firm and one for each of its teams. It is off because `acme-` would
    // silently reach `acme-labs-`. Turn it on when that is meant. See journal/bugs/nested_prefixes.md.
    #[arg(long)]
    allow_overlap: bool,
    /// The most connections to each node [default: half of the node's; for an admin key, all].
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZeroU32>,
    /// The most requests to each node in a second.
    // This limit and the two below cap what one tenant can cost; their gain was not measured. They
    // are off because no figure suits every tenant, and a busy node is shared fairly without them.
    // Set them for tenants who are not trusted, or who pay for an allowance. See journal/tenants.md
    // for the sharing, and docs/access.md for these limits, which have no journal entry of their
    // own.
    #[arg(long, value_name = "N")]
    max_requests_per_second: Option<NonZeroU32>,
    /// With this many namespaces under its prefixes, it can create no more.
    #[arg(long, value_name = "N")]
    max_namespaces: Option<NonZeroU32>,
    /// It can add nothing to a namespace that has reached this logical size.
    #[arg(long, value_name = "BYTES", value_parser = units::bytes)]
    max_namespace_bytes: Option<u64>,
}

fn access(level: String) -> Access {
    match level.as_str() {
        "admin" => Access::Admin,
        "write" => Access::Write,
        "metrics" => Access::Metrics,
        _ => Access::Read,
    }
}

/// Adds the key's entry to the file, and prints the key.
pub fn run(arguments: Arguments) -> Result<()> {
    let above_zero = |bytes| NonZeroU64::new(bytes).context("--max-namespace-bytes cannot be 0");
    let quotas = Quotas {
        max_connections: arguments.max_connections,
        max_requests_per_second: arguments.max_requests_per_second,
        max_namespaces: arguments.max_namespaces,
        max_namespace_bytes: arguments.max_namespace_bytes.map(above_zero).transpose()?,
    };
    let Arguments { name, keys_file, access, prefix, all_namespaces, allow_overlap, .. } =
        arguments;
    let scope = match (all_namespaces, prefix.is_empty()) {
        (true, _) => Scope::AllNamespaces,
        (false, false) => Scope::Prefixes(prefix),
        (false, true) => Scope::Unstated,
    };
    let grant =
        Grant::new(&name, access, scope)?.limited_to(quotas).allowing_overlap(allow_overlap);
    let key = format!("freshet_{}", hex::encode(rand::random::<[u8; 24]>()));
    add_entry(&keys_file, &grant, &key, allow_overlap)
        .with_context(|| format!("cannot add the key to {}", keys_file.display()))?;
    writeln!(std::io::stdout(), "{key}").with_context(|| {
        format!("cannot print the key, so remove the last entry of {}", keys_file.display())
    })
}

fn add_entry(keys_file: &Path, grant: &Grant, key: &str, allow_overlap: bool) -> Result<()> {
    let mut options = std::fs::OpenOptions::new();
    let mut file = options.read(true).append(true).create(true).mode(0o600).open(keys_file)?;
    // A pipe or a terminal has no entries to read.
    if !allow_overlap && file.metadata()?.is_file() {
        // Otherwise two of these commands could each miss the other's entry.
        file.lock()?;
        let mut entries = Vec::new();
        file.read_to_end(&mut entries)?;
        if let Err(overlap) = grant.check_apart_from(&String::from_utf8_lossy(&entries)) {
            bail!("{overlap}: choose another prefix, or pass --allow-overlap if that is meant");
        }
    }
    // One write, so that a node never finds half an entry.
    Ok(file.write_all(format!("\n{}", grant.entry_for(key)).as_bytes())?)
}
