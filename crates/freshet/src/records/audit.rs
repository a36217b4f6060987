//! `freshet audit`: prints the audit log that nodes keep in the bucket.

use std::io::{ErrorKind, Write};

use anyhow::Result;
use freshet_model::Name;
use freshet_storage::paths;
use jiff::Timestamp;
use serde::Deserialize;

use super::Source;

/// An object has the time at which its batch was closed. After an outage, its records can be this much older.
const MAX_DELAY_MS: i64 = 24 * 3_600_000;

/// The flags of `freshet audit`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: Source,
    /// Only requests that name this namespace, also as the source of a copy or among several.
    #[arg(long, value_name = "NAME", value_parser = Name::new)]
    namespace: Option<Name>,
}

#[derive(Deserialize)]
struct Line {
    time: String,
    operation: String,
    namespace: Option<Name>,
    source: Option<Name>,
    #[serde(default)]
    namespaces: Vec<Name>,
}

impl Line {
    /// A gap stands for records of any namespace.
    fn may_concern(&self, name: &Name) -> bool {
        let mut named = self.namespace.iter().chain(&self.source).chain(&self.namespaces);
        self.operation == "gap" || named.any(|it| it == name)
    }
}

/// Prints one line of JSON for each record.
pub fn run(Arguments { source, namespace }: Arguments) -> Result<()> {
    let (period, mut out) = (source.period()?, std::io::BufWriter::new(std::io::stdout().lock()));
    let batches = period.start..period.end.saturating_add(MAX_DELAY_MS);
    let printed = source.read(paths::AUDIT, batches, |_, batch| {
        for text in batch.lines() {
            let line: Line = serde_json::from_str(text)?;
            if period.contains(&line.time.parse::<Timestamp>()?.as_millisecond())
                && namespace.as_ref().is_none_or(|name| line.may_concern(name))
            {
                writeln!(out, "{text}")?;
            }
        }
        Ok(out.flush()?)
    });
    match printed.as_ref().err().and_then(|error| error.downcast_ref::<std::io::Error>()) {
        Some(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        _ => printed,
    }
}
