//! The scorecard's figures, and the line that holds them.

use serde_json::{Map, Value, json};

use super::Part;
use crate::arguments::Arguments;
use crate::clock::{self, Micros};
use crate::load::observations::Record;
use crate::report::tally::Tally;
use crate::report::{Report, p99_ms_by_second};
use crate::session::Measured;

/// A second is steady if its queries' p99 is under this.
const STEADY_P99_MS: f64 = 50.0;

pub struct Card {
    line: Map<String, Value>,
    wrong_answers: u64,
    started: Micros,
}

impl Card {
    pub fn new(arguments: &Arguments) -> Self {
        let mut line = Map::new();
        line.insert("commit".into(), json!(arguments.commit));
        // A run with less data or of another length must not pass for the real one.
        if arguments.data.scale != 1.0 || arguments.load.seconds.is_some() {
            line.insert("altered".into(), json!(true));
        }
        Self { line, wrong_answers: 0, started: clock::now() }
    }

    /// A figure without a value is a quantile that fell among misses, or a state never reached.
    pub fn note(&mut self, part: Part, name: &str, value: impl Into<Option<f64>>) {
        let figures = self.line.entry(part.name()).or_insert_with(|| json!({}));
        figures[name] = value.into().filter(|it| it.is_finite()).map_or(Value::Null, rounded);
    }

    /// Notes how a run fared second by second, and what it did not answer.
    pub fn note_disruption<T>(&mut self, part: Part, measured: &Measured<T>) {
        let p99s = p99_ms_by_second(&measured.seen, Record::is_query);
        let shown: Vec<String> = p99s.iter().map(|p99| format!("{p99:.0}")).collect();
        eprintln!("{}, p99 ms by second: {}", part.name(), shown.join(" "));
        if part != Part::Rolling {
            self.note(part, "steady_s", seconds_until_steady(&p99s));
        }
        self.note(part, "worst_ms", p99s.into_iter().reduce(f64::max));
        self.note(part, "late_p99_ms", measured.run.lateness.quantile_ms(0.99));
        self.note_misses(part, &measured.run.queries(), &measured.run.writes());
    }

    /// A request that was never sent says nothing of the nodes by itself, so it is counted apart.
    fn note_misses(&mut self, part: Part, queries: &Tally, writes: &Tally) {
        self.note(part, "refused", (queries.refused + queries.unavailable) as f64);
        self.note(part, "failed", (queries.failed + queries.timed_out) as f64);
        self.note(part, "not_sent", queries.not_sent as f64);
        self.note(part, "writes_missed", writes.missed() as f64);
        self.note(part, "writes_not_sent", writes.not_sent as f64);
    }

    pub fn count_wrong_answers(&mut self, report: &Report) {
        self.wrong_answers += report.runs.iter().map(|run| run.wrong_answers.total()).sum::<u64>();
    }

    pub fn into_line(mut self, is_complete: bool) -> Value {
        self.line.insert("wrong".into(), json!(self.wrong_answers));
        self.line.insert("took_s".into(), rounded(clock::seconds(clock::now() - self.started)));
        if !is_complete {
            self.line.insert("incomplete".into(), json!(true));
        }
        Value::Object(self.line)
    }
}

/// To three significant digits, but with every digit of a whole number.
fn rounded(value: f64) -> Value {
    let scale = match value {
        ..1.0 => 1000.0,
        ..10.0 => 100.0,
        ..100.0 => 10.0,
        _ => 1.0,
    };
    let value = (value * scale).round() / scale;
    if value.fract() == 0.0 { json!(value as i64) } else { json!(value) }
}

/// The seconds up to the end of the last one that was not steady, unless the run ended with that.
fn seconds_until_steady(p99s_ms: &[f64]) -> Option<f64> {
    let unsteady = p99s_ms.iter().rposition(|p99| *p99 >= STEADY_P99_MS).map_or(0, |last| last + 1);
    (unsteady < p99s_ms.len()).then_some(unsteady as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::observations::{Outcome, Purpose};

    #[test]
    fn requests_that_were_never_sent_are_missed_but_have_not_failed() {
        use Outcome::*;
        let record = |outcome| Record {
            due: 0,
            latency: 1,
            lateness: 0,
            namespace: 0,
            port: 0,
            stream: 0,
            purpose: Purpose::Probe,
            outcome,
        };
        let records = [Answered, Refused, Failed, TimedOut, NotSent, NotSent, NotSent].map(record);
        let mut tally = Tally::default();
        tally.absorb(&records.iter().collect());
        let mut card = Card { line: Map::new(), wrong_answers: 0, started: 0 };
        card.note_misses(Part::Rolling, &tally, &tally);
        let expected = json!({
            "refused": 1, "failed": 2, "not_sent": 3, "writes_missed": 6, "writes_not_sent": 3
        });
        assert_eq!(card.line["rolling"], expected);
    }

    #[test]
    fn a_relapse_postpones_the_steady_state() {
        assert_eq!(seconds_until_steady(&[3.0, 4.0]), Some(0.0));
        assert_eq!(seconds_until_steady(&[f64::INFINITY, 60.0, 4.0]), Some(2.0));
        assert_eq!(seconds_until_steady(&[900.0, 4.0, 4.0, 70.0, 4.0]), Some(4.0));
        assert_eq!(seconds_until_steady(&[900.0, 4.0, 70.0]), None);
    }
}
