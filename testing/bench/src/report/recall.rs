//! Recall by class of filter and depth, for one kind of data in one state.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Figures;

pub const TOP_KS: [usize; 3] = [1, 10, 100];
/// The mean recall that every cell should reach, which leaves some room above the promised 0.9.
const TARGET: f64 = 0.92;
/// A mean is clearly on one side of the target once it is this many standard errors from it.
const CLEAR_ERRORS: f64 = 2.5;
/// A query with less recall than this has mostly failed.
const POOR_RECALL: f64 = 0.5;

#[derive(Serialize, Deserialize)]
pub struct RecallRow {
    pub name: String,
    pub cells: Vec<Cell>,
    pub figures: Figures,
}

/// The queries with one class of filter and one top-k.
#[derive(Serialize, Deserialize)]
pub struct Cell {
    filter: String,
    top_k: usize,
    pub recalls: Vec<f64>,
}

impl Cell {
    pub fn new(filter: &str, top_k: usize) -> Self {
        Self { filter: filter.to_owned(), top_k, recalls: Vec::new() }
    }

    fn mean(&self) -> f64 {
        self.recalls.iter().sum::<f64>() / self.recalls.len() as f64
    }

    /// Counts one more miss than was seen, so that a few perfect answers do not pass for certainty.
    fn standard_error(&self) -> f64 {
        let mean = self.mean();
        let squares: f64 = self.recalls.iter().map(|recall| (recall - mean).powi(2)).sum();
        (squares + 1.0 / self.top_k as f64).sqrt() / self.recalls.len() as f64
    }

    /// Whether more queries might put the mean on the other side of the target.
    pub fn is_in_doubt(&self) -> bool {
        self.recalls.is_empty()
            || (self.mean() - TARGET).abs() < CLEAR_ERRORS * self.standard_error()
    }

    fn poor_share(&self) -> f64 {
        let poor = self.recalls.iter().filter(|recall| **recall < POOR_RECALL);
        poor.count() as f64 / self.recalls.len() as f64
    }
}

impl RecallRow {
    fn at(&self, top_k: usize) -> impl Iterator<Item = &Cell> + Clone {
        self.cells.iter().filter(move |cell| cell.top_k == top_k && !cell.recalls.is_empty())
    }

    /// The mean of a figure over the classes of filter, each of which counts the same.
    fn average(&self, top_k: usize, figure: fn(&Cell) -> f64) -> f64 {
        self.at(top_k).map(figure).sum::<f64>() / self.at(top_k).count() as f64
    }
}

impl fmt::Display for RecallRow {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "\n== {}", self.name)?;
        for top_k in TOP_KS {
            let mut cells: Vec<_> = self.at(top_k).collect();
            cells.sort_by(|left, right| left.mean().total_cmp(&right.mean()));
            let Some(lowest) = cells.first() else { continue };
            let (mean, least) = (self.average(top_k, Cell::mean), lowest.mean());
            write!(
                out,
                "top {top_k:<3} mean {mean:.3}, lowest {least:.3} ± {:.3}",
                lowest.standard_error()
            )?;
            write!(out, " ({})", lowest.filter)?;
            cells.retain(|cell| cell.mean() < TARGET);
            if !cells.is_empty() {
                let misses = cells.iter().map(|cell| format!("{} {:.2}", cell.filter, cell.mean()));
                write!(out, "; UNDER {TARGET}: {}", misses.collect::<Vec<_>>().join(", "))?;
            }
            writeln!(out)?;
        }
        let poor_percent = 100.0 * self.average(10, Cell::poor_share);
        write!(out, "top-10 queries under {POOR_RECALL}: {poor_percent:.1}%")?;
        for (name, value) in &self.figures {
            write!(out, "; {name}: {}", (value.unwrap_or(f64::NAN) * 1000.0).round() / 1000.0)?;
        }
        writeln!(out)
    }
}
