//! What the checks found: violations, and how much there was to judge.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use super::Promise;
use crate::record::{Exchange, SECOND};

/// How many violations of each promise are printed.
const SHOWN: usize = 10;

pub const ACKNOWLEDGED: &str = "ledger writes acknowledged";
pub const OVERTAKEN: &str = "SDK attempts sent after their resend was acknowledged";
pub const HELD_BACK: &str = "stories of an attempt that was held back past its resend";
pub const HELD_BACK_FROM_MISSING: &str = "stories of a resend that found no namespace";
pub const LOST_REPLIES: &str = "stories of a lost reply";
pub const LEDGER_READS: &str = "ledger reads checked";
pub const EXACT_SEARCHES: &str = "exact searches checked";
pub const INDEXED_SEARCHES: &str = "ANN searches of a mostly indexed corpus";
pub const TAIL_ROWS: &str = "unindexed neighbours that ANN had to find";
pub const BACKLOG_REFUSALS: &str = "writes refused with 429";
pub const AUDITS: &str = "audits";
pub const CONFIRMED: &str = "queries answered by a follower that asked the owner";
pub const PROBED: &str = "queries answered by a follower that probed the bucket";
pub const HEDGED: &str = "hedged queries";
pub const KEYWORD_SEARCHES: &str = "keyword searches checked";
pub const TOKEN_FILTERS: &str = "searches under a token filter checked";
pub const SECOND_VECTOR_SEARCHES: &str = "searches of a second vector checked";
pub const SCHEMA_CHANGES: &str = "changes of a text's setting";
pub const SPLIT_MERGES: &str = "split merges";
pub const INSPECTIONS: &str = "reads of stewards checked";
/// A run in which one of these is zero has not tested what it claims to.
const REQUIRED: [&str; 18] = [
    ACKNOWLEDGED,
    HELD_BACK,
    HELD_BACK_FROM_MISSING,
    LOST_REPLIES,
    LEDGER_READS,
    EXACT_SEARCHES,
    INDEXED_SEARCHES,
    TAIL_ROWS,
    BACKLOG_REFUSALS,
    AUDITS,
    CONFIRMED,
    HEDGED,
    KEYWORD_SEARCHES,
    TOKEN_FILTERS,
    SECOND_VECTOR_SEARCHES,
    SCHEMA_CHANGES,
    SPLIT_MERGES,
    INSPECTIONS,
];

#[derive(Default)]
pub struct Report {
    pub violations: BTreeMap<Promise, Vec<String>>,
    counts: BTreeMap<String, usize>,
    figures: Vec<String>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn violate(&mut self, promise: Promise, what: impl Display) {
        self.violations.entry(promise).or_default().push(what.to_string());
    }

    pub fn violate_at(&mut self, promise: Promise, exchange: &Exchange, what: impl Display) {
        let Exchange { line, namespace, node, sent, .. } = exchange;
        let seconds = *sent as f64 / SECOND as f64;
        self.violate(
            promise,
            format!("line {line}, {seconds:.3} s, {namespace}, node {node}: {what}"),
        );
    }

    pub fn count(&mut self, what: &str, more: usize) {
        *self.counts.entry(what.to_owned()).or_default() += more;
    }

    pub fn figure(&mut self, text: String) {
        self.figures.push(text);
    }

    pub fn absorb(&mut self, other: Self) {
        for (promise, violations) in other.violations {
            self.violations.entry(promise).or_default().extend(violations);
        }
        other.counts.iter().for_each(|(what, more)| self.count(what, *more));
        self.figures.extend(other.figures);
    }

    pub fn require_coverage(&mut self) {
        for what in REQUIRED {
            if self.counts.get(what).is_none_or(|count| *count == 0) {
                self.violate(Promise::Progress, format!("the run had no {what}"));
            }
        }
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(out, "{count:>9}  {what}"))?;
        self.figures.iter().try_for_each(|figure| writeln!(out, "{figure}"))?;
        for (promise, violations) in &self.violations {
            writeln!(out, "VIOLATED: {promise:?}, {} times", violations.len())?;
            violations.iter().take(SHOWN).try_for_each(|what| writeln!(out, "  {what}"))?;
        }
        if self.passed() { writeln!(out, "Every promise was kept.") } else { Ok(()) }
    }
}
