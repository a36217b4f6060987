//! Counts what happens in a run, the product's own counters included, to show what runs cover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;

use crate::world::{Phase, Step};

/// Rare things that a few hundred seeds must reach, besides an ambush on each side of every step.
const MARKS: &[&str] = &[
    "backups",
    "deletions undone",
    "legal holds",
    "rewinds",
    "rewinds refused",
    "duplicates answered",
    "ends presumed",
    "ends shown by evidence",
    "entries beside a seal",
    "claims ahead of the floor",
    "freshet_floors_raised_to_marks_total",
    "freshet_marks_handed_over_total",
    "features turned on under load",
    "freshet_log_repairs_total",
    "log keys damaged",
    "log keys lost",
    "seals lost both",
    "seals lost one",
    "fences by an operator",
    "live owners fenced by mistake",
    "outages outlasted",
    "owners marooned at a change of sponsors",
    "owners frozen with sponsors",
    "freshet_sponsor_calls_total",
    "freshet_spread_fallbacks_total failed",
    "freshet_spread_fallbacks_total slow",
    "freshet_spread_moves_total",
    "freshet_spread_read_bytes_total",
    "follow-ups true",
    "late duplicates answered",
    "late seals under a follower",
    "calls delivered late",
    "clocks frozen at a roster read",
    "receipts found at the end of their window",
    "replies lost on a detour",
    "writes dropped after a pause",
    "writes refused as read-only",
    "waits for bandwidth",
    "handovers stalled",
    "long faults Flapping",
    "long faults Relapsing",
    "long faults Steady",
    "recoveries from long faults",
    "matches of tokens",
    "processes with settings of their own",
    "queries that the schema disallowed",
    "rankings by a second vector",
    "rankings by keywords",
    "runs with two themes",
    "freshet_checkpoints_total",
    "freshet_split_merges_total",
    "freshet_bucket_unknown_outcomes_total",
    "freshet_cache_disk_lost_files_total",
    "freshet_claims_total handover",
    "freshet_claims_total takeover",
    "freshet_unclaimed_reads_total",
    "freshet_follower_doubts_total harmless",
    "freshet_follower_doubts_total query",
    "freshet_follower_doubts_total rows",
    "freshet_follower_doubts_total schema",
    "freshet_follower_epochs_crossed_total",
    "freshet_follower_queries_total owner answered",
    "freshet_follower_queries_total probe answered",
    "freshet_followers_promoted_total",
    "freshet_follower_changes_total added",
    "freshet_follower_changes_total declined",
    "freshet_hedged_queries_total first",
    "freshet_hedged_queries_total second",
    "freshet_jobs_total fold failed",
    "freshet_jobs_total merge failed",
    "freshet_releases_total free",
    "freshet_requests_total write 429",
    "freshet_shed_namespaces_total",
];

/// How often each thing happened.
pub type Tally = BTreeMap<String, u64>;

/// The marks that `tally` lacks. A change to the product, such as to its keys, can put a step out of
/// the faults' reach, and runs would then pass for the wrong reason.
pub fn unreached_marks(tally: &Tally) -> Vec<String> {
    let ambushes = |phase: Phase| Step::ALL.map(|step| format!("ambushes {phase:?} {step:?}"));
    let others = MARKS.iter().map(|mark| mark.to_string());
    let marks = [Phase::Before, Phase::After].into_iter().flat_map(ambushes).chain(others);
    marks.filter(|mark| !tally.contains_key(mark)).collect()
}

/// Records the counters of every process on one thread.
#[derive(Clone, Default)]
pub struct Counters(Arc<Mutex<BTreeMap<Key, Arc<AtomicU64>>>>);

impl Counters {
    /// Those that have moved, each by its name and the values of its labels.
    pub fn tally(&self) -> Tally {
        let line = |(key, count): (&Key, &Arc<AtomicU64>)| {
            let words: Vec<_> =
                [key.name()].into_iter().chain(key.labels().map(|it| it.value())).collect();
            (words.join(" "), count.load(Relaxed))
        };
        self.0.lock().iter().map(line).filter(|(_, count)| *count > 0).collect()
    }
}

impl Recorder for Counters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(self.0.lock().entry(key.clone()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
