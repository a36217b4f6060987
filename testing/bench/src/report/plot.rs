//! SVG plots: latency over time for each run, latency against load across runs, and a
//! scenario's own charts.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;
use serde::{Deserialize, Serialize};

use super::tally::Tally;
use super::{Report, Run};

const SIZE: (u32, u32) = (900, 460);
const LOWEST_MS: f64 = 0.1;
/// A quantile that falls among the misses is drawn here, above every real latency.
const MISS_MS: f64 = 50_000.0;
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(90, 90, 90),
];

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub name: String,
    pub points: Vec<(f64, f64)>,
}

/// Lines over a linear horizontal axis and a logarithmic vertical one.
#[derive(Serialize, Deserialize)]
pub struct Chart {
    pub title: String,
    /// The labels of the two axes.
    pub across: String,
    pub up: String,
    /// The vertical axis. Points beyond it are drawn at its ends.
    pub heights: Range<f64>,
    pub lines: Vec<Line>,
}

impl Chart {
    pub fn of_latency(title: &str, across: &str, lines: Vec<Line>) -> Self {
        let up = "milliseconds (misses are drawn at the top)".into();
        Self { title: title.into(), across: across.into(), up, heights: LOWEST_MS..MISS_MS, lines }
    }
}

pub fn draw_all(report: &Report, directory: &Path) -> Result<()> {
    for run in &report.runs {
        let title = format!("{}: p99 of each second", run.name);
        draw(directory, &run.name, &Chart::of_latency(&title, "seconds", over_time(run)))?;
    }
    report.charts.iter().try_for_each(|chart| draw(directory, &chart.title, chart))?;
    let lines = against_load(&report.runs);
    let spans_a_range = |line: &Line| match &line.points[..] {
        [first, .., last] => last.0 > 1.2 * first.0,
        _ => false,
    };
    if lines.iter().any(spans_a_range) {
        let chart =
            Chart::of_latency("Query latency against load", "queries offered a second", lines);
        draw(directory, "latency-against-load", &chart)?;
    }
    Ok(())
}

fn height(tally: &Tally, quantile: f64) -> f64 {
    tally.quantile_ms(quantile).unwrap_or(MISS_MS)
}

fn over_time(run: &Run) -> Vec<Line> {
    let lines = run.series.iter().filter(|series| series.total.offered > 0).map(|series| {
        let seconds = series.by_second.iter().enumerate().filter(|(_, tally)| tally.offered > 0);
        let points = seconds.map(|(second, tally)| (second as f64, height(tally, 0.99)));
        Line { name: series.name.clone(), points: points.collect() }
    });
    lines.collect()
}

fn against_load(runs: &[Run]) -> Vec<Line> {
    let mut loads: Vec<(f64, Tally)> =
        runs.iter().map(|run| (run.per_second(run.queries().offered), run.queries())).collect();
    loads.retain(|(rate, _)| *rate > 0.0);
    loads.sort_by(|a, b| a.0.total_cmp(&b.0));
    let line = |(name, quantile): &(&str, f64)| Line {
        name: (*name).to_owned(),
        points: loads.iter().map(|(rate, tally)| (*rate, height(tally, *quantile))).collect(),
    };
    super::summary::QUANTILES[..3].iter().map(line).collect()
}

fn draw(directory: &Path, name: &str, chart: &Chart) -> Result<()> {
    let Chart { title, across, up, heights, lines } = chart;
    let file = name.replace(|character: char| !character.is_ascii_alphanumeric(), "-");
    let path = directory.join(format!("{file}.svg"));
    let width = lines.iter().flat_map(|line| &line.points).map(|point| point.0).fold(1.0, f64::max);
    let left =
        lines.iter().flat_map(|line| &line.points).map(|point| point.0).fold(width, f64::min);
    // Lines that all lie in the right half would be cramped by an axis that starts at zero.
    let left = if left > width / 2.0 && left < width { left } else { 0.0 };
    let canvas = SVGBackend::new(&path, SIZE).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(60)
        .build_cartesian_2d(left..width, (heights.start..1.5 * heights.end).log_scale())?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_desc(across)
        .y_desc(up)
        .x_label_formatter(&|value| format!("{value}"))
        .y_label_formatter(&|value| format!("{}", (value * 1000.0).round() / 1000.0))
        .draw()?;
    for (line, colour) in lines.iter().zip(COLOURS.iter().cycle()) {
        let style = colour.stroke_width(2);
        let points = line.points.iter().map(|(x, y)| (*x, y.clamp(heights.start, heights.end)));
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(&line.name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.85)).draw()?;
    Ok(canvas.present()?)
}
