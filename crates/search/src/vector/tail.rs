//! The exact scan of the tail.
//!
//! A row is skipped only if a lower bound on its distance, worked out from its code, is beyond
//! the answer so far. Every other row is measured in full, so the result is that of brute force.
//!
//! Let `t` be the answer's radius plus the error of rounding the query. A row within the radius is
//! within `t` of the rounded query, so its estimate is at most `t^2 + 2 t * error` (see `codes`).

use freshet_format::{Damaged, ReadError};
use freshet_model::{Vector, VectorAttribute};

use super::best::Best;
use super::candidates::{Candidates, list_range, ones};
use super::codes::{Codes, NEGLIGIBLE_LENGTH, RoundedQuery, padded_dimensions};
use super::frame::Frame;
use super::kernels::{Width, floats};
use super::{MAX_DIMENSIONS, Part};

/// The rows that are filtered and scored in one step.
const WINDOW_ROWS: u32 = 1024;
/// Measuring this many rows in full costs no more than rounding the query for their chunk.
const FEW_ROWS: usize = 2;
/// Widens each computed error, whose own sum was rounded.
const ERROR_SLACK: f32 = 1.01;
/// Beyond this radius, squares overflow and nothing is skipped.
const MAX_RADIUS: f32 = 1e18;

/// The vectors of one tail chunk, prepared for scanning.
pub struct TailVectors {
    vectors: Vec<Vector>,
    frame: Frame,
    codes: Codes,
}

impl TailVectors {
    /// Row `r` is `vectors[r]`. There may be none; one of another length is an error.
    pub fn new(attribute: &VectorAttribute, vectors: Vec<Vector>) -> Result<Self, Damaged> {
        let dimensions = attribute.dimensions as usize;
        let floats: Vec<&[f32]> = vectors.iter().map(|vector| &*vector.0).collect();
        let sound =
            |vector: &&[f32]| vector.len() == dimensions && floats::largest(vector).is_finite();
        if !(1..=MAX_DIMENSIONS).contains(&dimensions) || !floats.iter().all(sound) {
            return Err(Damaged::new("vector does not fit the schema"));
        }
        let frame = Frame::around(attribute.metric, dimensions, &floats);
        let mut point = vec![0.0; padded_dimensions(dimensions, Width::Eight)];
        let mut codes = Codes::with_capacity(Width::Eight, point.len(), vectors.len());
        for vector in floats {
            let surcharge = frame.place(vector, &mut point);
            let (factors, _) = codes.push(&point);
            factors.bias = discounted(factors.bias + surcharge, point.len());
        }
        Ok(Self { vectors, frame, codes })
    }
}

/// Lowers a squared length by more than all the `f32` rounding in an estimate can raise it. Each
/// such error is a few units in the last place, or one for each term in a lane of a sum, of the
/// row's squared length or the query's.
fn discounted(squared_length: f32, dimensions: usize) -> f32 {
    squared_length * (1.0 - 4.0 * (dimensions / floats::LANES + 32) as f32 * f32::EPSILON)
}

/// One query's scan of the tail, with the buffers that it reuses from chunk to chunk.
#[derive(Default)]
pub struct TailScan {
    point: Vec<f32>,
    query: RoundedQuery,
    rows: Vec<u32>,
    scores: Vec<f32>,
}

impl TailScan {
    /// Offers `best` every candidate of the chunk that could be in the answer.
    pub fn scan(
        &mut self,
        part: Part,
        chunk: &TailVectors,
        candidates: &dyn Candidates,
        best: &mut Best,
    ) -> Result<(), ReadError> {
        if chunk.frame.center.len() != best.query.0.len() {
            return Err(Damaged::new("log entry differs from the schema in its dimensions").into());
        }
        let rows = chunk.vectors.len() as u32;
        let mut rounded = false;
        for start in (0..rows).step_by(WINDOW_ROWS as usize) {
            self.rows.clear();
            // The tail is in memory. Stopping here to be run again would offer rows twice.
            list_range(candidates, start..rows.min(start + WINDOW_ROWS), &mut self.rows)
                .map_err(Damaged::new)?;
            if self.rows.len() <= FEW_ROWS && !rounded {
                for &row in &self.rows {
                    best.offer(part, row, &chunk.vectors[row as usize].0)?;
                }
                continue;
            }
            chunk.codes.rows().prefetch(&self.rows);
            if !std::mem::replace(&mut rounded, true) {
                self.point.resize(padded_dimensions(best.query.0.len(), Width::Eight), 0.0);
                chunk.frame.place_scaled(&best.query.0, best.query_scale, &mut self.point);
                self.query.set(&self.point);
            }
            self.score(part, chunk, best)?;
        }
        Ok(())
    }

    fn score(&mut self, part: Part, chunk: &TailVectors, best: &mut Best) -> Result<(), Damaged> {
        let codes = chunk.codes.rows();
        // A bound needs a full answer to compare with.
        let (unbounded, rows) = self.rows.split_at(best.lacking().min(self.rows.len()));
        for &row in unbounded {
            best.offer(part, row, &chunk.vectors[row as usize].0)?;
        }
        // The radius only shrinks, so this margin stays wide enough as the limit falls.
        let (margin, mut limit) = self.bound(chunk, best);
        self.scores.resize(rows.len(), 0.0);
        codes.score(self.query.weights(margin), rows, &mut self.scores);
        for (rows, scores) in rows.chunks(64).zip(self.scores.chunks(64)) {
            for index in ones(floats::not_above(scores, limit)) {
                if scores[index] > limit {
                    continue;
                }
                best.offer(part, rows[index], &chunk.vectors[rows[index] as usize].0)?;
                if margin > 0.0 {
                    limit = self.bound(chunk, best).1;
                }
            }
        }
        Ok(())
    }

    /// A margin, and a limit that no row in the answer scores above under that or a wider margin.
    fn bound(&self, chunk: &TailVectors, best: &Best) -> (f32, f32) {
        let radius = best.radius() + ERROR_SLACK * self.query.error + 4.0 * NEGLIGIBLE_LENGTH;
        if radius > MAX_RADIUS {
            return (0.0, f32::INFINITY);
        }
        let margin = 2.0 * radius * ERROR_SLACK * chunk.codes.worst_error;
        (margin, radius * radius - discounted(self.query.squared_length, self.point.len()))
    }
}
