//! The `freshet` command. Each subcommand is a module with an `Arguments` type and a `run`
//! function, which builds whatever runtime it needs.
#![allow(clippy::disallowed_methods, reason = "the binary never runs under simulation")]

mod admin_key;
mod adopt;
mod allocator;
mod backup;
mod config_file;
#[cfg(feature = "dev")]
mod dev;
mod doctor;
#[cfg(feature = "dev")]
mod emulator;
mod features;
mod fence;
mod keys;
mod process;
mod records;
mod serve;
mod spelling;
mod store;
mod units;
mod verify;

use clap::{CommandFactory, Parser, Subcommand};

/// How this program was compiled. Builds differ in speed, so a measurement should name its own.
const BUILD: &str = if cfg!(profile_guided) {
    "profile-guided"
} else if cfg!(debug_assertions) {
    "debug"
} else {
    "release"
};

/// A vector search database on object storage, always fresh.
#[derive(Parser)]
#[command(name = "freshet", args_override_self = true)]
#[command(version = format!("{} ({BUILD} build)", env!("CARGO_PKG_VERSION")))]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole database in one process, on a folder or a bucket.
    Serve(serve::ServeArguments),
    /// Run a whole cluster on this machine.
    #[cfg(feature = "dev")]
    Dev(dev::Arguments),
    /// Serve the API and own namespaces.
    Node(serve::NodeArguments),
    /// Build and merge segments for the nodes.
    Indexer(serve::IndexerArguments),
    /// Make an API key.
    Key(keys::make::Arguments),
    /// List or revoke API keys.
    Keys(keys::Arguments),
    /// Load files into namespaces: NDJSON, Parquet, CSV or .npy.
    Import(freshet_tools::import::Arguments),
    /// Write a namespace to standard output, or many to a folder, as NDJSON that `import` reads back exactly.
    Export(freshet_tools::export::Arguments),
    /// Have a model embed the rows that a namespace already has, and all later ones.
    Embed(freshet_tools::embed::Arguments),
    /// Show a cluster's nodes and open namespaces.
    Status(freshet_tools::status::Arguments),
    /// Delete and purge every namespace under a prefix, for good, and list what was spared.
    Erase(freshet_tools::erase::Arguments),
    /// Add up requests and billed bytes, by key, namespace or time.
    Usage(records::usage::Arguments),
    /// Print the audit log that nodes keep in the bucket.
    Audit(records::audit::Arguments),
    /// Declare that a lost node has ended, so that others may take over its namespaces.
    Fence(fence::Arguments),
    /// Copy what has changed in a running cluster to another bucket or a folder.
    Backup(backup::take::Arguments),
    /// List backups, or erase namespaces from them.
    Backups(backup::manage::Arguments),
    /// Bring namespaces back from a backup, into a running cluster.
    Restore(backup::restore::Arguments),
    /// Check namespaces' objects in the bucket, without disturbing their owners, or in a backup.
    Verify(verify::Arguments),
    /// Test whether a store is safe to keep a cluster in, and measure its latency.
    Doctor(doctor::Arguments),
    /// Make a copy of a cluster's bucket into a cluster of its own.
    Adopt(adopt::Arguments),
    /// List the features of the stored formats, or turn one on after an upgrade.
    Features(features::Arguments),
    /// Serve a local stand-in for S3, with injectable faults.
    #[cfg(feature = "dev")]
    Emulator(emulator::Arguments),
    /// Measure a cluster under open-loop load, checking every answer.
    #[cfg(feature = "bench")]
    Bench(Box<freshet_bench::Arguments>),
}

fn main() -> anyhow::Result<()> {
    #[cfg(feature = "dev")]
    freshet_local::die_with_launcher();
    let line = config_file::extend(CommandLine::command(), std::env::args_os().collect())?;
    let command = CommandLine::parse_from(line).command;
    process::raise_open_file_limit();
    process::enlarge_file_table();
    match command {
        #[cfg(feature = "dev")]
        Command::Dev(arguments) => dev::run(arguments),
        #[cfg(feature = "dev")]
        Command::Emulator(arguments) => emulator::run(arguments),
        #[cfg(feature = "bench")]
        Command::Bench(arguments) => freshet_bench::run(*arguments, serve::default_cache_memory()),
        Command::Serve(arguments) => serve::run_combined(arguments),
        Command::Node(arguments) => serve::run_node(arguments),
        Command::Indexer(arguments) => serve::run_indexer(arguments),
        Command::Import(arguments) => freshet_tools::import::run(arguments),
        Command::Export(arguments) => freshet_tools::export::run(arguments),
        Command::Embed(arguments) => freshet_tools::embed::run(arguments),
        Command::Status(arguments) => freshet_tools::status::run(arguments),
        Command::Erase(arguments) => freshet_tools::erase::run(arguments),
        Command::Usage(arguments) => records::usage::run(arguments),
        Command::Audit(arguments) => records::audit::run(arguments),
        Command::Fence(arguments) => fence::run(arguments),
        Command::Backup(arguments) => backup::take::run(arguments),
        Command::Backups(arguments) => backup::manage::run(arguments),
        Command::Restore(arguments) => backup::restore::run(arguments),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Doctor(arguments) => doctor::run(arguments),
        Command::Adopt(arguments) => adopt::run(arguments),
        Command::Features(arguments) => features::run(arguments),
        Command::Key(arguments) => keys::make::run(arguments),
        Command::Keys(arguments) => keys::run(arguments),
    }
}

// Cargo unifies features across a build, so only this keeps planted bugs out of the program.
const _: () = assert!(!freshet_host::planting::IS_POSSIBLE, "`planted-bugs` is for the simulation");
