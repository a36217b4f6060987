//! `freshet emulator`: the S3 stand-in as a process of its own.

use std::net::SocketAddr;
use std::path::PathBuf;

use freshet_emulator::{Config, Emulator, Gateway, Latency, SECRET_VARIABLE};
use http::uri::Authority;

/// The flags of `freshet emulator`.
#[derive(clap::Args)]
#[command(
    after_help = "Set FRESHET_EMULATOR_SECRET to the secret access key that clients must sign \
    with. Without it, any program that can reach the address may read and change every object."
)]
pub struct Arguments {
    /// The address to serve.
    #[arg(long, env = "FRESHET_LISTEN", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// The folder that holds the objects.
    #[arg(long, env = "FRESHET_DATA", default_value = ".freshet/bucket")]
    data: PathBuf,
    /// Milliseconds added to every request, uniformly; a listing takes ten times as long.
    #[arg(long, env = "FRESHET_LATENCY", value_name = "MIN-MAX", default_value_t = Latency::NONE)]
    latency: Latency,
    // On a busy disk, waiting adds up to half a second to a PUT. This is off because it loses data.
    // Benchmarks turn it on for data that they throw away. See `journal/tail-latency.md`.
    /// Answer without waiting for the disk. Objects may then be lost when the emulator ends.
    #[arg(long, env = "FRESHET_DISPOSABLE")]
    disposable: bool,
    /// Hold nothing, and spread the objects over these emulators, with commas between. Every such
    /// gateway to one bucket must name them in the same order.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["data", "latency", "disposable"])]
    spread_over: Vec<Authority>,
}

/// Requests mostly wait, so more threads would only spend the nodes' cores on waking each other.
const THREADS: usize = 4;

/// Serves until killed. There is no orderly stop: all that was acknowledged is on disk already.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { listen, data, latency, disposable, spread_over } = arguments;
    crate::process::keep_new_files_private();
    // There is no flag for it, since other users of a machine can see flags.
    let secret = std::env::var_os(SECRET_VARIABLE).map(|it| it.to_string_lossy().into_owned());
    anyhow::ensure!(secret.as_deref() != Some(""), "{SECRET_VARIABLE} is empty");
    let is_open = secret.is_none();
    let threads = std::thread::available_parallelism()?.get().min(THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        if !spread_over.is_empty() {
            let gateway = Gateway::start(listen, spread_over)?;
            println!("listening on {}", gateway.url());
            return std::future::pending().await;
        }
        let config = Config { listen, data, latency, secret, is_durable: !disposable };
        let emulator = Emulator::start(config).await?;
        println!("listening on {}", emulator.url());
        if is_open {
            eprintln!("{SECRET_VARIABLE} is not set, so anyone who can connect has every object");
        }
        std::future::pending().await
    })
}
