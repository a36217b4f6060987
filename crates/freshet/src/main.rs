//! The `freshet` command. Each subcommand is a module with an `Arguments` type and a `run`
//! function, which builds whatever runtime it needs.
#![allow(clippy::disallowed_methods, reason = "the binary never runs under simulation")]

mod emulator;
mod process;
mod units;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A vector search database on object storage, always fresh.
#[derive(Parser)]
#[command(name = "freshet", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Serve the API and own namespaces.
    Node {
        #[arg(long, value_parser = units::bytes)]
        cache_memory: Option<u64>,
    },
    /// Serve a local stand-in for S3, with injectable faults.
    Emulator(emulator::Arguments),
}

fn main() -> anyhow::Result<()> {
    let command = CommandLine::parse().command;
    process::raise_open_file_limit();
    match command {
        Command::Emulator(arguments) => emulator::run(arguments),
        Command::Node { .. } => todo!(),
    }
}
