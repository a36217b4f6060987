//! The classes of data on which recall is measured.

use anyhow::Result;

use crate::data::Source;
use crate::data::hard::{Copies, Shape};
use crate::data::metric::Metric::{self, Cosine, Euclidean};
use crate::saved::Corpus;
use crate::session::Session;

const NEAR_FEW: Copies = Copies { rows: 5, spread: 0.05 };
const EXACT_DOZENS: Copies = Copies { rows: 12, spread: 0.0 };
const NEAR_DOZENS: Copies = Copies { rows: 12, spread: 0.05 };
const EXACT_THOUSANDS: Copies = Copies { rows: 2_000, spread: 0.0 };
const NEAR_THOUSANDS: Copies = Copies { rows: 2_000, spread: 0.05 };
/// The class with the most dimensions gets this share of the rows, to bound its size.
const LONG_VECTOR_SHARE: u32 = 4;

/// The generated classes, and those made from the file that the command line names, if any.
pub fn corpora(session: &Session) -> Result<Vec<Corpus>> {
    let (rows, dimensions) = (session.plan.largest as u32, session.plan.dimensions);
    let topics = |dimensions| Source::Generated { dimensions };
    let shaped = |shape| Source::Shaped { dimensions, shape };
    let unequal = shaped(Shape::UnequalClusters { radius_ratio: 30.0 });
    let towns =
        Source::Shaped { dimensions: 2, shape: Shape::UnequalClusters { radius_ratio: 1e3 } };
    let mut corpora = with_copies("topics", &topics(dimensions), Cosine, rows);
    corpora.extend([
        corpus("questions", shaped(Shape::Questions), Cosine, rows),
        corpus("questions-near-12", shaped(Shape::Questions).copied(NEAR_DOZENS), Cosine, rows),
        corpus("large-mean-cosine", shaped(Shape::LargeMean), Cosine, rows),
        corpus("large-mean-euclidean", shaped(Shape::LargeMean), Euclidean, rows),
        corpus("unequal-clusters", unequal, Euclidean, rows),
        corpus("dimensions-2", towns, Euclidean, rows),
        corpus("dimensions-8", topics(8), Cosine, rows),
        corpus("dimensions-1536", topics(1536), Cosine, rows.div_ceil(LONG_VECTOR_SHARE)),
    ]);
    let given = session.source();
    if let Some(file_rows) = given.file_rows()? {
        let metric = session.arguments.data.metric;
        corpora.extend(with_copies("file", &given, metric, file_rows.min(rows)));
    }
    Ok(corpora)
}

fn with_copies(name: &str, source: &Source, metric: Metric, rows: u32) -> Vec<Corpus> {
    let copied = |copies: Copies| {
        let kind = if copies.spread == 0.0 { "exact" } else { "near" };
        let label = format!("{name}-{kind}-{}", copies.rows);
        corpus(&label, source.clone().copied(copies), metric, rows)
    };
    let mut corpora = vec![corpus(&format!("{name}-plain"), source.clone(), metric, rows)];
    corpora
        .extend([NEAR_FEW, EXACT_DOZENS, NEAR_DOZENS, EXACT_THOUSANDS, NEAR_THOUSANDS].map(copied));
    corpora
}

fn corpus(label: &str, source: Source, metric: Metric, rows: u32) -> Corpus {
    Corpus { label: label.to_owned(), source, sizes: vec![rows], metric }
}
