//! `freshet key`: makes an API key. The key is shown once; only its hash is stored.

use std::io::Write;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use freshet_model::TenantId;
use freshet_server::{Access, Directory, Owner, Quotas, Scope, may_begin_a_name};
use jiff::{Timestamp, Unit};

use super::locked_file::LockedFile;
use crate::units;

/// The flags of `freshet key`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Whose key it is, as logs show it. A new name makes a new tenant, which has namespaces of its own.
    name: String,
    /// The key file to add it to, which is created if need be.
    #[arg(long, env = "FRESHET_KEYS_FILE", value_name = "FILE")]
    keys_file: PathBuf,
    /// What it may do. `write` includes `read`; `admin` may do everything; `metrics` may only
    /// read /metrics, and `monitor` also the cluster's status.
    #[arg(long, value_parser = PossibleValuesParser::new(["read", "write", "admin", "metrics", "monitor"]).map(access))]
    access: Access,
    /// Limits it to those of its tenant's namespaces whose names start with this. May be repeated.
    #[arg(long)]
    prefix: Vec<String>,
    /// Lets it reach every namespace of every tenant.
    // One key then serves every namespace, which is no gain that could be measured. It is off
    // because a key whose prefixes were forgotten or cut off must not reach other tenants. Turn it
    // on for the operator's own programs. See journal/access.md.
    #[arg(long, conflicts_with = "prefix")]
    all_namespaces: bool,
    /// Gives it the namespaces of this tenant: its id, or the name of one of its keys.
    #[arg(long, alias = "inherits", value_name = "TENANT", group = "owner")]
    tenant: Option<String>,
    /// Makes a new tenant, though keys that are no longer in force have this name.
    #[arg(long, group = "owner")]
    new_tenant: bool,
    /// Makes a key of no tenant. Its --prefix is in the shared space, where an admin key's plain names are.
    // It lets the operator narrow a key for its own programs. It is off because such a key reaches
    // whatever anyone has put under its prefix. Turn it on when that is meant. See journal/tenant-ids.md.
    #[arg(long, alias = "allow-overlap", group = "owner")]
    shared: bool,
    /// When it stops working: after a span such as 90d, at the start of a date in UTC, or at a time
    /// such as 2030-01-31T17:00:00Z [default: never].
    #[arg(long, value_name = "WHEN", value_parser = expiry)]
    expires: Option<Timestamp>,
    /// Keeps a key that writes from deleting namespaces, rows or attributes.
    // A loader with such a key cannot wipe a matter by mistake. It is off because most applications
    // delete. Turn it on for programs that only add and update. See journal/key-lifecycle.md.
    #[arg(long)]
    no_delete: bool,
    /// The most connections to each node [default: half of the node's; for an admin key, all].
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZeroU32>,
    /// The most requests to each node in a second.
    // This limit and the two below cap what one tenant can cost; their gain was not measured. They
    // are off because no figure suits every tenant, and a busy node is shared fairly without them.
    // Set them for tenants who are not trusted, or who pay for an allowance. See journal/tenants.md
    // for the sharing, and docs/operating/tenants.md for these limits, which have no journal entry of their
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
        "monitor" => Access::Monitor,
        _ => Access::Read,
    }
}

fn expiry(text: &str) -> Result<Timestamp, &'static str> {
    let now = Timestamp::now();
    let span =
        || now.checked_add(humantime::parse_duration(text).ok()?).ok()?.round(Unit::Second).ok();
    match units::time_of_day(text).or_else(span) {
        Some(time) if time > now => Ok(time),
        Some(_) => Err("that time has passed"),
        None => Err("give a span such as 90d, a date such as 2030-01-31, or 2030-01-31T17:00:00Z"),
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
    let Arguments { name, keys_file, access, prefix, all_namespaces, .. } = arguments;
    if arguments.no_delete && access != Access::Write {
        bail!("--no-delete goes with --access write");
    }
    if let Some(prefix) = prefix.iter().find(|it| !may_begin_a_name(it)) {
        bail!(
            "no namespace can start with `{prefix}`: give each prefix its own --prefix, with no `*`"
        );
    }
    let scope = match (all_namespaces, prefix.is_empty()) {
        (true, _) => Scope::AllNamespaces,
        (false, false) => Scope::Prefixes(prefix),
        (false, true) => Scope::Unstated,
    };
    let owner = match &arguments.tenant {
        Some(tenant) => Owner::Tenant(tenant),
        None if arguments.new_tenant => Owner::NewTenant,
        None if arguments.shared => Owner::SharedSpace,
        None => Owner::ByName,
    };
    let about = || format!("cannot add the key to {}", keys_file.display());
    let mut file = LockedFile::open(&keys_file).with_context(about)?;
    let directory =
        Directory::new(&file.read().with_context(about)?, Timestamp::now().as_millisecond());
    let fresh = TenantId::new(rand::random());
    let grant = directory.grant((&name, access, scope), owner, fresh)?;
    let grant =
        grant.limited_to(quotas).until(arguments.expires).forbidding_deletes(arguments.no_delete);
    let key = format!("freshet_{}", hex::encode(rand::random::<[u8; 24]>()));
    file.append(&format!("\n{}", grant.entry_for(&key))).with_context(about)?;
    match grant.own_tenant_id() {
        Some(id) if id == fresh => eprintln!("Made the tenant {id}, which has no namespaces yet."),
        Some(id) => eprintln!("The key reaches the namespaces of the tenant {id}."),
        None => {}
    }
    writeln!(std::io::stdout(), "{key}").with_context(|| {
        format!("cannot print the key, so remove the last entry of {}", keys_file.display())
    })
}
