//! `freshet backup --follow`: what it prints, and its metrics.

use std::io::{Write, stderr, stdout};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_backup::{Event, Follower};
use freshet_server::OwnerNotes;
use futures::{StreamExt, stream};
use http::Response;
use http::header::CONTENT_TYPE;
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::{explain, time_text};
use crate::process;

const CONCURRENT_SCRAPES: usize = 16;
const SCRAPE_LIMIT: Duration = Duration::from_secs(5);
/// The notes of customers' earlier prefixes change only by a restore.
const PREFIX_INTERVAL: Duration = Duration::from_secs(600);

/// What the last catalog said.
#[derive(Clone, Copy, Default)]
struct Standing {
    /// `None` until a catalog has said how far it goes.
    complete_until: Option<i64>,
    failing: usize,
}

/// Runs until a signal stops it.
pub(super) async fn run(follower: Follower<'_>, metrics_listen: Option<SocketAddr>) -> Result<()> {
    let (source, archive, stop) = (follower.source, follower.archive, process::termination());
    let standing = &watch::Sender::new(Standing::default());
    let listener = match metrics_listen {
        Some(address) => Some(TcpListener::bind(address).await.context("--metrics-listen")?),
        None => None,
    };
    if let Some(listener) = &listener {
        println!("The lag is at http://{}/metrics", listener.local_addr()?);
    }
    let has_begun = &tokio::sync::Notify::new();
    let report = &|event: Event<'_>| {
        if let Event::Saved { complete_until, failing, .. } = event {
            standing.send_replace(Standing { complete_until: Some(complete_until), failing });
            has_begun.notify_one();
        }
        // A closed pipe must not end the backups.
        let _ = print(event, source.time_of_day());
    };
    let recall = async {
        let earlier = follower.earlier_complete_until().await;
        standing.send_modify(|it| it.complete_until = it.complete_until.or(earlier));
    };
    let copy_prefixes = async {
        loop {
            has_begun.notified().await;
            match OwnerNotes::copy(source, &archive.bucket, None).await {
                Ok(_) => tokio::time::sleep(PREFIX_INTERVAL).await,
                Err(error) => report(Event::Trouble(&error)),
            }
        }
    };
    let render = || {
        let Standing { complete_until, failing } = *standing.borrow();
        render_metrics(complete_until.map(|it| source.time_of_day() - it), failing)
    };
    let follower = Follower { report, ..follower };
    tokio::select! {
        ended = follower.run() => match ended? {},
        () = stop => Ok(()),
        () = serve(listener, &render) => Ok(()),
        ((), never) = futures::future::join(recall, copy_prefixes) => never,
    }
}

fn print(event: Event<'_>, now: i64) -> std::io::Result<()> {
    match event {
        Event::Began(taken) => {
            let (time, count) = (time_text(taken.catalog.time), taken.catalog.namespaces.len());
            writeln!(stdout(), "Backup {time} holds {count} namespaces. Following from there.")
        }
        Event::Saved { time, complete_until, namespaces, changed, failing } => writeln!(
            stdout(),
            "Backup {} holds {namespaces} namespaces, of which {changed} changed{}. Lag {:.1} s.",
            time_text(time),
            if failing > 0 { format!(", and {failing} FAILED") } else { String::new() },
            (now - complete_until) as f64 / 1000.0
        ),
        Event::Failed(name, error) => {
            writeln!(stdout(), "{name}: NOT BACKED UP: {}", explain(error))
        }
        Event::Trouble(error) => writeln!(stderr(), "warning: {error}. Trying again"),
    }
}

fn render_metrics(lag_ms: Option<i64>, failing: usize) -> String {
    let gauge = |name: &str, help: &str, value: f64| {
        format!("# HELP {name} {help}\n# TYPE {name} gauge\n{name} {value}\n")
    };
    let lag = "Every write that was acknowledged longer ago than this is in the backups.";
    let failures = "Namespaces that keep failing to be backed up.";
    lag_ms
        .map(|it| gauge("freshet_backup_lag_seconds", lag, it as f64 / 1000.0))
        .unwrap_or_default()
        + &gauge("freshet_backup_failing_namespaces", failures, failing as f64)
}

/// Gives every request the metrics, for ever.
async fn serve(listener: Option<TcpListener>, render: &impl Fn() -> String) {
    let Some(listener) = &listener else { return std::future::pending().await };
    let answer = service_fn(|_| async {
        Response::builder().header(CONTENT_TYPE, "text/plain; version=0.0.4").body(render())
    });
    let scrape = async |()| match listener.accept().await {
        Ok((socket, _)) => {
            let serving =
                Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), answer);
            let _ = tokio::time::timeout(SCRAPE_LIMIT, serving).await;
        }
        Err(_) => tokio::time::sleep(SCRAPE_LIMIT).await,
    };
    stream::repeat(()).for_each_concurrent(CONCURRENT_SCRAPES, scrape).await;
}
