//! SVG plots: latency over time for each run, and latency against load across runs.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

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

struct Line {
    name: String,
    points: Vec<(f64, f64)>,
}

pub fn draw_all(report: &Report, directory: &Path) -> Result<()> {
    for run in &report.runs {
        let file = run.name.replace(|character: char| !character.is_ascii_alphanumeric(), "-");
        let title = format!("{}: p99 of each second", run.name);
        draw(&directory.join(format!("{file}.svg")), &title, "seconds", over_time(run))?;
    }
    let lines = against_load(&report.runs);
    let spans_a_range = |line: &Line| match &line.points[..] {
        [first, .., last] => last.0 > 1.2 * first.0,
        _ => false,
    };
    if lines.iter().any(spans_a_range) {
        let path = directory.join("latency-against-load.svg");
        draw(&path, "Query latency against load", "queries offered a second", lines)?;
    }
    Ok(())
}

fn height(tally: &Tally, quantile: f64) -> f64 {
    tally.quantile_ms(quantile).unwrap_or(MISS_MS).max(LOWEST_MS)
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

fn draw(path: &Path, title: &str, across: &str, lines: Vec<Line>) -> Result<()> {
    let width = lines.iter().flat_map(|line| &line.points).map(|point| point.0).fold(1.0, f64::max);
    let canvas = SVGBackend::new(path, SIZE).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..width, (LOWEST_MS..1.5 * MISS_MS).log_scale())?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .x_desc(across)
        .y_desc("milliseconds (misses are drawn at the top)")
        .x_label_formatter(&|value| format!("{value}"))
        .y_label_formatter(&|value| format!("{}", (value * 10.0).round() / 10.0))
        .draw()?;
    for (line, colour) in lines.into_iter().zip(COLOURS.iter().cycle()) {
        let style = colour.stroke_width(2);
        chart
            .draw_series(LineSeries::new(line.points, style))?
            .label(line.name)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.85)).draw()?;
    Ok(canvas.present()?)
}
