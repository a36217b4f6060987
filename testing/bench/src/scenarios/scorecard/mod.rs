//! The figures by which two builds are compared, measured in a few minutes.
//!
//! The parts run on three clusters, one after another: the headline's, one of ten-row namespaces,
//! and one whose rows are on disk. They use only the public API and flags that every build since
//! `db8f05e` has, so `--binary` can name any of those. The last line of output has all the figures,
//! and `benchmarks/scorecard.py` records it.

mod capacity;
mod card;
mod in_memory;
mod on_disk;

use anyhow::Result;
use clap::ValueEnum;

use crate::arguments::Arguments;
use crate::plan::Plan;
use crate::session::Session;
use card::Card;

/// In the order in which they run.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Part {
    /// Latency, recall and cores under the headline's load.
    Headline,
    /// The highest rate with p99 under 20 ms, on nodes of three cores.
    Capacity,
    /// All nodes restart on their disks, and get that load from the moment they are ready.
    Restart,
    /// They restart one at a time under that load.
    Rolling,
    /// All restart on disks that are too small for the busiest node's data.
    SmallDisk,
    /// All restart on emptied disks.
    Emptied,
    /// The CPU that a query takes when there is next to nothing to search.
    Tiny,
    /// One node with 768-d rows and text, and memory for a tenth of them.
    OnDisk,
    /// The same for five minutes, with bursts of 10,000 rows a second.
    Bursts,
}

/// Parts that share a cluster and its data.
#[derive(Clone, Copy, PartialEq)]
enum Setting {
    InMemory,
    Tiny,
    OnDisk,
}

impl Part {
    fn name(self) -> String {
        self.to_possible_value().expect("no part is hidden").get_name().to_owned()
    }

    fn setting(self) -> Setting {
        match self {
            Self::Tiny => Setting::Tiny,
            Self::OnDisk | Self::Bursts => Setting::OnDisk,
            _ => Setting::InMemory,
        }
    }
}

impl Setting {
    fn plan(self) -> Plan {
        match self {
            Self::InMemory => Plan::HEADLINE,
            Self::Tiny => in_memory::TINY_PLAN,
            Self::OnDisk => on_disk::PLAN,
        }
    }

    async fn play(self, session: &mut Session, parts: &[Part], card: &mut Card) -> Result<()> {
        match self {
            Self::InMemory => in_memory::play(session, parts, card).await,
            Self::Tiny => in_memory::play_tiny(session, card).await,
            Self::OnDisk => on_disk::play(session, parts, card).await,
        }
    }
}

/// Runs the parts that `arguments` choose. The figures so far are printed even if one fails.
pub async fn run(arguments: Arguments, cache_memory_bytes: u64) -> Result<()> {
    let mut card = Card::new(&arguments);
    let ended = fill_in(&mut card, &arguments, cache_memory_bytes).await;
    println!("{}", card.into_line(ended.is_ok()));
    ended
}

async fn fill_in(card: &mut Card, arguments: &Arguments, cache_memory_bytes: u64) -> Result<()> {
    let is_chosen = |part: &Part| match &arguments.parts[..] {
        [] => !matches!(part, Part::SmallDisk | Part::Bursts),
        chosen => chosen.contains(part),
    };
    let chosen: Vec<Part> = Part::value_variants().iter().copied().filter(is_chosen).collect();
    for parts in chosen.chunk_by(|a, b| a.setting() == b.setting()) {
        let setting = parts[0].setting();
        let out = Some(arguments.output_directory().join(parts[0].name()));
        let arguments = Arguments { out, ..arguments.clone() };
        let plan = setting.plan().adjusted(&arguments);
        let story = async |session: &mut Session| {
            session.report.is_brief = true;
            let ended = setting.play(session, parts, card).await;
            card.count_wrong_answers(&session.report);
            ended
        };
        Session::play(plan, arguments, cache_memory_bytes, story).await?;
    }
    Ok(())
}
