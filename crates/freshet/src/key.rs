//! `freshet key`: makes an API key. The key is shown once; only its hash is stored.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use freshet_server::{Access, Grant};

/// The flags of `freshet key`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Whose key it is. Logs show this name, and keys that share it share one part of a busy node.
    name: String,
    /// The key file to add it to, which is created if need be. To revoke a key, delete its entry.
    #[arg(long, env = "FRESHET_KEYS_FILE", value_name = "FILE")]
    keys_file: PathBuf,
    /// What it may do. Each level includes those before; admin adds the status and the metrics.
    #[arg(long, value_parser = PossibleValuesParser::new(["read", "write", "admin"]).map(access))]
    access: Access,
    /// Limits it to the namespaces whose names start with this. May be repeated.
    #[arg(long)]
    prefix: Vec<String>,
}

fn access(level: String) -> Access {
    match level.as_str() {
        "admin" => Access::Admin,
        "write" => Access::Write,
        _ => Access::Read,
    }
}

/// Adds the key's entry to the file, and prints the key.
pub fn run(Arguments { name, keys_file, access, prefix }: Arguments) -> Result<()> {
    let grant = Grant::new(&name, access, (!prefix.is_empty()).then_some(prefix))?;
    let key = format!("freshet_{}", hex::encode(rand::random::<[u8; 24]>()));
    let mut options = std::fs::OpenOptions::new();
    // One write, so that a node never reads an entry without its prefixes.
    let entry = format!("\n{}", grant.entry_for(&key));
    (options.append(true).create(true).mode(0o600).open(&keys_file))
        .and_then(|mut file| file.write_all(entry.as_bytes()))
        .with_context(|| format!("cannot write to {}", keys_file.display()))?;
    println!("{key}");
    Ok(())
}
