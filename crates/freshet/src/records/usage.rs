//! `freshet usage`: adds up the requests and billed bytes that the nodes have counted.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use freshet_server::{UsageLine, UsageTotals};
use freshet_storage::paths;
use freshet_tools::status::{Column, count, table, text};
use indicatif::HumanBytes;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::Value;

use super::Source;

const HOUR_MS: i64 = 3_600_000;

/// The flags of `freshet usage`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: Source,
    /// What to have a row for. Several may be joined by commas.
    #[arg(long, value_name = "GROUP", value_delimiter = ',', default_value = "key,tenant")]
    by: Vec<Group>,
    /// Print a line of JSON for each row, with exact numbers.
    // It gives exact numbers, which is no gain that could be measured. It is off because people read
    // the table. Turn it on in scripts. See journal/request-records.md.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Group {
    /// The keys' name.
    Key,
    /// The id of the keys' tenant.
    Tenant,
    /// One key, as `freshet keys list` shows it.
    KeyId,
    Namespace,
    Day,
    Hour,
}

impl Group {
    fn field_and_column(self) -> (&'static str, Column) {
        match self {
            Self::Key => ("key", ("KEY", |row| text(&row["key"]))),
            Self::Tenant => ("tenant", ("TENANT", |row| text(&row["tenant"]))),
            Self::KeyId => ("key_id", ("KEY ID", |row| text(&row["key_id"]))),
            Self::Namespace => ("namespace", ("NAMESPACE", |row| text(&row["namespace"]))),
            Self::Day => ("day", ("DAY", |row| text(&row["day"]))),
            Self::Hour => ("hour", ("HOUR", |row| text(&row["hour"]))),
        }
    }

    fn of(self, line: &UsageLine, hour: Timestamp) -> Option<String> {
        match self {
            Self::Key => Some(line.key.clone()),
            Self::Tenant => line.tenant.map(String::from),
            Self::KeyId => line.key_id.clone(),
            Self::Namespace => line.namespace.as_ref().map(ToString::to_string),
            Self::Day => Some(hour.strftime("%F").to_string()),
            Self::Hour => Some(hour.to_string()),
        }
    }
}

const TOTALS: [Column; 7] = [
    ("REQUESTS", |row| count(&row["requests"])),
    ("FAILED", |row| count(&row["failed"])),
    ("QUERIES", |row| count(&row["queries"])),
    ("WRITES", |row| count(&row["writes"])),
    ("QUERIED", |row| size(&row["bytes_queried"])),
    ("RETURNED", |row| size(&row["bytes_returned"])),
    ("WRITTEN", |row| size(&row["bytes_written"])),
];

/// The bytes queried can pass 64 bits.
fn size(bytes: &Value) -> String {
    let huge = || format!("{:.0} EiB", bytes.as_f64().unwrap_or_default() / (1u64 << 60) as f64);
    bytes.as_u64().map_or_else(huge, |it| HumanBytes(it).to_string())
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    group: BTreeMap<&'static str, Option<String>>,
    #[serde(flatten)]
    totals: UsageTotals,
}

/// Prints the totals of every hour that the period touches.
pub fn run(Arguments { source, by, json }: Arguments) -> Result<()> {
    let (period, mut sums) = (source.period()?, BTreeMap::<Vec<_>, UsageTotals>::new());
    let hours = period.start - period.start % HOUR_MS..period.end;
    let reading = source.read(paths::USAGE, hours, |hour, lines| {
        let hour = Timestamp::from_millisecond(hour)?;
        for line in lines.lines() {
            let line: UsageLine = serde_json::from_str(line)?;
            let group = by.iter().map(|group| group.of(&line, hour)).collect();
            sums.entry(group).or_default().add(line.totals);
        }
        Ok(())
    });
    if sums.is_empty() && reading.is_err() {
        return reading;
    } else if sums.is_empty() {
        eprintln!("Nothing was counted in that time. Nodes save their counts once a minute.");
    }
    let (fields, mut columns): (Vec<_>, Vec<_>) = by.iter().map(|it| it.field_and_column()).unzip();
    columns.extend(TOTALS);
    let mut report = String::new();
    for (group, totals) in sums {
        let group = fields.iter().copied().zip(group).collect();
        report += &(serde_json::to_string(&Row { group, totals })? + "\n");
    }
    if !json {
        let rows = report.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
        let has_tenants = rows.iter().any(|row| row["tenant"].is_string());
        columns.retain(|(title, _)| has_tenants || *title != "TENANT");
        report = table(&columns, &Vec::from_iter(&rows));
    }
    std::io::stdout().write_all(report.as_bytes())?;
    reading
}
