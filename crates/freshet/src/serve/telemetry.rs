//! Where logs and metrics go: to standard error, and to whoever asks for `/metrics`. Nowhere else.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_host::vital;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use super::log_queue::LogQueue;

const SECONDS_BUCKETS: [f64; 17] = [
    0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 10.0,
    30.0,
];
/// Recording a sample only appends it to a list. This often, the lists are folded into histograms.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

/// A line for each metric: its name, and what it measures.
const HELP: &str = include_str!("metrics.txt");

/// Prometheus sees no increase in a series that is born above zero. So the counters of rare events,
/// whose first is the one to alert on, are exported from the start.
const RARE_EVENTS: &[(&str, &[(&str, &str)])] = &[
    ("freshet_audit_records_dropped_total", &[("from", "key")]),
    ("freshet_cache_disk_failures_total", &[("operation", "read")]),
    ("freshet_cache_disk_failures_total", &[("operation", "write")]),
    ("freshet_claims_total", &[("kind", "takeover")]),
    ("freshet_damaged_namespaces_total", &[]),
    ("freshet_evictions_total", &[]),
    ("freshet_publishes_total", &[]),
    ("freshet_requests_total", &[("operation", "query"), ("status", "500")]),
    ("freshet_requests_total", &[("operation", "write"), ("status", "500")]),
    ("freshet_roster_distrusted_total", &[]),
    ("freshet_set_aside_total", &[("what", "job")]),
    ("freshet_set_aside_total", &[("what", "namespace")]),
];

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

#[derive(Clone, clap::Args)]
pub struct Logging {
    /// What to log: a level, or a filter. `info,freshet_server=debug` adds a line for each request.
    #[arg(long, env = "FRESHET_LOG", value_name = "FILTER", default_value = "info")]
    log: String,
    /// How to write logs.
    #[arg(long, env = "FRESHET_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

impl Logging {
    pub fn start(&self) -> Result<LogQueue> {
        // The library takes any bare word for a module's name, and then logs nothing else.
        for word in self.log.split(',').filter(|directive| !directive.contains(['=', '['])) {
            let is_known =
                word.starts_with("freshet") || word.trim().parse::<LevelFilter>().is_ok();
            ensure!(
                is_known,
                "--log: `{word}` is not a level: use error, warn, info, debug or trace"
            );
        }
        let filter = EnvFilter::try_new(&self.log).context("--log is not a valid filter")?;
        let queue = LogQueue::start(std::io::stderr())?;
        let writer = queue.clone();
        let logger =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || writer.clone());
        match self.log_format {
            Format::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            Format::Json => logger.json().flatten_event(true).init(),
        }
        Ok(queue)
    }
}

/// Starts recording metrics, and gives the function that renders them.
pub fn start_metrics() -> Result<Box<dyn Fn() -> String + Send + Sync>> {
    let recorder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS_BUCKETS)?
        .install_recorder()?;
    for (name, help) in HELP.lines().filter_map(|line| line.split_once(' ')) {
        // The exporter keeps descriptions by name, whatever a metric's kind.
        metrics::describe_counter!(name, help);
    }
    for (name, labels) in RARE_EVENTS {
        metrics::counter!(*name, *labels).increment(0);
    }
    let kept = recorder.clone();
    vital::thread("metrics", move || {
        loop {
            std::thread::sleep(UPKEEP_INTERVAL);
            kept.run_upkeep();
        }
    })?;
    Ok(Box::new(move || recorder.render()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    fn find_metrics(path: &Path, names: &mut BTreeSet<String>) {
        if let Ok(entries) = path.read_dir() {
            entries.for_each(|entry| find_metrics(&entry.unwrap().path(), names));
        } else if path.extension().is_some_and(|it| it == "rs") {
            let source = std::fs::read_to_string(path).unwrap();
            let arguments = source.split("!(").filter_map(|it| it.trim_start().strip_prefix('"'));
            let literals = arguments.filter_map(|it| it.split('"').next());
            names.extend(
                literals
                    .filter(|it| it.starts_with("freshet_") && !it.contains('{'))
                    .map(Into::into),
            );
        }
    }

    #[test]
    fn every_metric_has_its_help() {
        let mut recorded = BTreeSet::new();
        for package in Path::new("..").read_dir().unwrap() {
            find_metrics(&package.unwrap().path().join("src"), &mut recorded);
        }
        let described =
            super::HELP.lines().map(|it| it.split_once(' ').unwrap().0.into()).collect();
        let differences = Vec::from_iter(recorded.symmetric_difference(&described));
        assert!(differences.is_empty(), "mend metrics.txt for {differences:?}");
    }
}
