//! The counts of every case, as they are kept in `counts.toml`, and how two such records differ.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/counts.toml");
/// A count may be off by this share of the recorded one. A fall counts too, so that a gain gets
/// recorded, and cannot be lost again unnoticed.
const TOLERANCE: f64 = 0.03;
/// Counts are means, of which this many decimals are kept.
const DECIMALS: usize = 2;

/// What one request of a case costs, by the name of the count. Zeroes are left out.
pub type Counts = BTreeMap<String, f64>;

/// The counts, by the name of the case.
#[derive(Default)]
pub struct Record(pub BTreeMap<String, Counts>);

/// A count that has moved too far.
pub struct Difference {
    case: String,
    pub count: String,
    pub before: f64,
    pub now: f64,
}

impl Record {
    pub fn read() -> Result<Self> {
        let text = std::fs::read_to_string(PATH).context(PATH)?;
        Ok(Self(toml::from_str(&text).context(PATH)?))
    }

    pub fn write(&self) -> Result<()> {
        std::fs::write(PATH, self.to_string()).context(PATH)
    }

    pub fn differences_from(&self, earlier: &Self) -> Vec<Difference> {
        let names: BTreeSet<_> = self.names().chain(earlier.names()).collect();
        let rounding = 0.1_f64.powi(DECIMALS as i32);
        let compare = |(case, count): (&String, &String)| {
            let (before, now) = (earlier.get(case, count), self.get(case, count));
            let has_moved = (now - before).abs() > before * TOLERANCE + rounding;
            has_moved.then(|| Difference { case: case.clone(), count: count.clone(), before, now })
        };
        names.into_iter().filter_map(compare).collect()
    }

    /// The case and the name of every count.
    fn names(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.iter().flat_map(|(case, counts)| counts.keys().map(move |count| (case, count)))
    }

    fn get(&self, case: &str, count: &str) -> f64 {
        self.0.get(case).and_then(|counts| counts.get(count)).copied().unwrap_or(0.0)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "# What one request costs all nodes together. README.md explains the names."
        )?;
        writeln!(out, "# Written by `cargo run -p freshet-costs -- --update`.")?;
        for (case, counts) in &self.0 {
            writeln!(out, "\n[{case}]")?;
            for (name, value) in counts {
                writeln!(out, "{name} = {value:.DECIMALS$}")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { case, count, before, now } = self;
        write!(out, "{case}: {count} went from {before:.DECIMALS$} to {now:.DECIMALS$}")
    }
}
