//! `freshet status`: what `GET /admin/status` says, as tables.

use std::cmp::Reverse;
use std::io::Write;

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use serde_json::Value;

use crate::remote::{Connection, accepted};

/// The flags of `freshet status`.
#[derive(clap::Args)]
pub struct Arguments {
    /// How many namespaces to show: those with the largest backlogs, then the largest.
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    namespaces: usize,
    /// Print the node's whole reply instead.
    // It gives every field, which is no gain that could be measured. It is off because people read
    // the table. Turn it on in scripts. It has no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A heading, and how to fill the cell under it.
pub type Column = (&'static str, fn(&Value) -> String);

const NODE_COLUMNS: &[Column] = &[
    ("NODE", |node| text(&node["name"])),
    ("ADDRESS", |node| text(&node["address"])),
    ("STATE", |node| state(node).into()),
    ("NAMESPACES", |node| count(&node["load"]["open_namespaces"])),
    ("ROWS", |node| count(&node["load"]["rows"])),
    ("BACKLOG", |node| size(&node["load"]["backlog_bytes"])),
    ("QUERIES", |node| traffic(&node["load"]["queries"])),
    ("WRITES", |node| traffic(&node["load"]["writes"])),
    ("SPONSORS", |node| names(&node["sponsors"])),
];

const INDEXER_COLUMNS: &[Column] =
    &[("INDEXER", |line| text(&line["name"])), ("ADDRESS", |line| text(&line["address"]))];

const NAMESPACE_COLUMNS: &[Column] = &[
    ("NAMESPACE", |line| text(&line["name"])),
    ("OWNER", |line| text(&line["owner"])),
    ("ROWS", |line| count(&line["rows"])),
    ("SIZE", |line| size(&line["logical_bytes"])),
    ("SEGMENTS", |line| count(&line["segments"])),
    ("BACKLOG", |line| size(&line["backlog_bytes"])),
    ("RECALL", |line| lowest_recall(&line["recall"])),
];

const PART_COLUMNS: &[Column] = &[
    ("HOLDER", |line| text(&line["node"])),
    ("SEGMENTS", |line| count(&line["segments"])),
    ("SIZE", |line| size(&line["bytes"])),
    ("CACHED", |line| text(&line["state"])),
];

/// Prints the status. It is an error if some node is not ready, cannot reach the bucket, or is lost and not fenced.
pub fn run(arguments: Arguments) -> Result<()> {
    arguments.connection.run(async |remote| {
        let status: Value = serde_json::from_slice(&accepted(remote.get("/admin/status").await?)?)?;
        let report = if arguments.json {
            format!("{status:#}\n")
        } else {
            render(&status, arguments.namespaces)
        };
        std::io::stdout().write_all(report.as_bytes())?;
        let nodes = lines(&status["nodes"]);
        let unready = nodes.iter().filter(|node| node["load"]["ready"] != true).count();
        ensure!(unready == 0, "{unready} of {} nodes are not ready", nodes.len());
        let cut_off = nodes.iter().filter(|node| node["load"]["bucket_outage"] == true).count();
        ensure!(cut_off == 0, "{cut_off} of {} nodes cannot reach the bucket", nodes.len());
        let unfenced = lines(&status["unfenced"]).len();
        ensure!(unfenced == 0, "{unfenced} lost nodes are not fenced");
        Ok(())
    })
}

fn render(status: &Value, most_namespaces: usize) -> String {
    let (mut nodes, indexers) = (lines(&status["nodes"]), lines(&status["indexers"]));
    nodes.sort_by_key(|node| node["name"].as_str());
    let mut namespaces = lines(&status["namespaces"]);
    namespaces.sort_by_key(|line| {
        Reverse(["backlog_bytes", "logical_bytes"].map(|key| line[key].as_u64()))
    });
    namespaces.truncate(most_namespaces);
    let mut parts = vec![table(NODE_COLUMNS, &nodes)];
    parts.extend(lines(&status["unfenced"]).iter().map(|node| advice(&text(&node["name"]))));
    parts.push(match indexers[..] {
        [] => "There is no indexer: backlogs grow until writes are refused.\n".into(),
        _ => table(INDEXER_COLUMNS, &indexers),
    });
    if !namespaces.is_empty() {
        parts.push(table(NAMESPACE_COLUMNS, &namespaces));
    }
    for line in namespaces.iter().filter(|line| !lines(&line["parts"]).is_empty()) {
        let holders = table(PART_COLUMNS, &lines(&line["parts"]));
        parts.push(format!("{} is spread over these nodes:\n{holders}", text(&line["name"])));
    }
    let open: u64 = nodes.iter().filter_map(|node| node["load"]["open_namespaces"].as_u64()).sum();
    parts.push(format!("{} of {open} open namespaces shown.\n", namespaces.len()));
    parts.join("\n")
}

fn advice(unfenced: &str) -> String {
    format!(
        "{unfenced} is lost and not fenced, so its namespaces take no writes.\n\
         Once you know that its process has ended, run: freshet fence {unfenced}\n"
    )
}

/// Aligned text with a heading, and a row for each of `lines`.
pub fn table(columns: &[Column], lines: &[&Value]) -> String {
    let mut rows = vec![String::new(); lines.len() + 1];
    for (heading, cell) in columns {
        let cells: Vec<_> =
            [(*heading).into()].into_iter().chain(lines.iter().copied().map(cell)).collect();
        let width = cells.iter().map(|cell| cell.chars().count()).max().unwrap_or_default();
        rows.iter_mut().zip(cells).for_each(|(row, cell)| *row += &format!("{cell:width$}  "));
    }
    rows.iter().flat_map(|row| [row.trim_end(), "\n"]).collect()
}

fn lines(list: &Value) -> Vec<&Value> {
    list.as_array().into_iter().flatten().collect()
}

fn state(node: &Value) -> &'static str {
    match node["load"]["ready"].as_bool() {
        None => "silent",
        Some(true) if node["load"]["bucket_outage"] == true => "no bucket",
        Some(true) => "ready",
        Some(false) => "not ready",
    }
}

/// With control characters escaped, so that no name can command the terminal.
pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or("-").escape_debug().to_string()
}

fn names(list: &Value) -> String {
    let names = Vec::from_iter(lines(list).into_iter().map(text));
    if names.is_empty() { "-".into() } else { names.join(",") }
}

/// With its digits grouped.
pub fn count(value: &Value) -> String {
    value.as_u64().map_or("-".into(), |count| HumanCount(count).to_string())
}

fn size(value: &Value) -> String {
    value.as_u64().map_or("-".into(), |bytes| HumanBytes(bytes).to_string())
}

fn lowest_recall(attributes: &Value) -> String {
    let attributes = attributes.as_object().into_iter().flat_map(|by_name| by_name.values());
    let measured = attributes.filter_map(|attribute| attribute["measured"].as_f64());
    measured.reduce(f64::min).map_or("-".into(), |recall| format!("{recall:.3}"))
}

fn traffic(recent: &Value) -> String {
    let figure = |name: &str| recent[name].as_f64().filter(|figure| *figure > 0.0);
    let parts = [
        figure("per_second").map(|rate| format!("{rate:.1}/s")),
        figure("p99_ms").map(|latency| format!("p99 {latency:.1} ms")),
        figure("failed_per_second").map(|rate| format!("{rate:.1}/s failed")),
    ];
    let parts: Vec<_> = parts.into_iter().flatten().collect();
    if parts.is_empty() { "-".into() } else { parts.join(", ") }
}
