//! The report as text. The figures that matter most come last.

use std::fmt::{self, Display, Formatter};

use super::tally::Tally;
use super::{Class, Figures, Mean, Report, Run};

pub const QUANTILES: [(&str, f64); 4] =
    [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)];

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if self.is_brief {
            write_header(out, "queries of each run")?;
            for run in &self.runs {
                run.write_row(out, &run.name, &run.queries())?;
                run.write_troubles(out)?;
            }
            let wrong: u64 = self.runs.iter().map(|run| run.wrong_answers.total()).sum();
            writeln!(out, "wrong answers: {wrong}\n")?;
            return write_figures(out, &self.figures);
        }
        if let [run] = &self.runs[..] {
            write_classes(out, run)?;
        }
        self.runs.iter().try_for_each(|run| write!(out, "{run}"))?;
        self.recall.iter().try_for_each(|row| write!(out, "{row}"))?;
        write_figures(out, &self.figures)
    }
}

impl Display for Run {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n== {}, {:.0} s", self.name, self.seconds)?;
        write_header(out, "")?;
        for series in self.series.iter().filter(|series| series.total.offered > 0) {
            self.write_row(out, &series.name, &series.total)?;
        }
        self.write_troubles(out)?;
        self.write_lowest_recall(out, "hot", |class| class.hot_recall)?;
        self.write_lowest_recall(out, "other", |class| class.other_recall)?;
        let [median, tail] =
            [0.5, 0.99].map(|quantile| number(self.lateness.quantile_ms(quantile)));
        writeln!(out, "generator lateness ms: p50 {median}, p99 {tail}")?;
        write_figures(out, &self.figures)?;
        writeln!(out, "wrong answers: {}", self.wrong_answers.total())
    }
}

impl Run {
    fn write_troubles(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for (description, count) in &self.misses.0 {
            writeln!(out, "missed {count}: {description}")?;
        }
        for (description, count) in &self.wrong_answers.0 {
            writeln!(out, "WRONG {count}: {description}")?;
        }
        Ok(())
    }

    fn write_row(&self, out: &mut Formatter<'_>, name: &str, tally: &Tally) -> fmt::Result {
        let [offered, done] = [tally.offered, tally.answered()].map(|count| self.per_second(count));
        write!(out, "{name:<20}{offered:>10.0}{done:>10.0}{:>9}", tally.missed())?;
        for (_, quantile) in QUANTILES {
            write!(out, "{:>9}", latency(tally, quantile))?;
        }
        if tally.rows_accepted > 0 {
            write!(out, "{:>9.0}", self.per_second(tally.rows_accepted))?;
        }
        writeln!(out)
    }

    fn write_lowest_recall(
        &self,
        out: &mut Formatter<'_>,
        namespaces: &str,
        recall: fn(&Class) -> Mean,
    ) -> fmt::Result {
        let Some((class, lowest)) = self.lowest_recall(recall) else { return Ok(()) };
        let (name, samples) = (&class.name, recall(class).samples);
        writeln!(out, "lowest {namespaces} recall: {lowest:.3} ({name}, {samples} samples)")
    }
}

fn write_header(out: &mut Formatter<'_>, label: &str) -> fmt::Result {
    write!(out, "{label:<20}{:>10}{:>10}{:>9}", "offered/s", "done/s", "missed")?;
    QUANTILES.iter().try_for_each(|(name, _)| write!(out, "{name:>6} ms"))?;
    writeln!(out, "{:>9}", "rows/s")
}

fn write_classes(out: &mut Formatter<'_>, run: &Run) -> fmt::Result {
    if run.queries().offered > 0 {
        writeln!(out, "filter class    p50 ms   p99 ms  hot recall  other recall")?;
    }
    for Class { name, queries, hot_recall, other_recall } in &run.classes {
        let [median, tail] = [0.5, 0.99].map(|quantile| latency(queries, quantile));
        let [hot, other] = [hot_recall, other_recall]
            .map(|recall| recall.value().map_or("-".into(), |mean| format!("{mean:.3}")));
        if queries.offered > 0 {
            writeln!(out, "{name:<13}{median:>9}{tail:>9}{hot:>12}{other:>14}")?;
        }
    }
    Ok(())
}

fn write_figures(out: &mut Formatter<'_>, figures: &Figures) -> fmt::Result {
    figures.iter().try_for_each(|(name, value)| writeln!(out, "{name}: {}", number(*value)))
}

fn latency(tally: &Tally, quantile: f64) -> String {
    tally.quantile_ms(quantile).map_or("miss".into(), |ms| number(Some(ms)))
}

fn number(value: Option<f64>) -> String {
    match value {
        None => "none".into(),
        Some(value) if value >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) if value >= 10.0 => format!("{value:.1}"),
        Some(value) if value >= 1.0 => format!("{value:.2}"),
        Some(value) => format!("{value:.3}"),
    }
}
