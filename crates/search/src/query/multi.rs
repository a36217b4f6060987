//! Ranking by a multi-vector. It has no index, so this reads every matching row, and the answer is exact.

use freshet_format::{ReadError, Reader, Round};
use freshet_governor::{hold, spend};
use freshet_model::{Field, Measure, Metric, MultiQuery, MultiVectors};
use freshet_vector::{Part, dot, wide_dot, wide_squared_distance};

use super::rows::{Place, Ranked, rank};
use super::scope::Scope;
use super::values::ValueScan;
use crate::bitmap;
use crate::key::Key;

/// Roughly how many pairs of numbers are multiplied in a nanosecond.
const PRODUCTS_PER_NANO: u64 = 8;

pub(super) struct ByMultiVector {
    field: Field,
    /// One for each segment.
    scans: Vec<ValueScan>,
    best: Best,
}

/// The nearest rows so far.
struct Best {
    stored: MultiVectors,
    /// Under the cosine, they have the length 1.
    vectors: Vec<Vec<f32>>,
    count: usize,
    rows: Vec<(f64, Place)>,
    /// No row that is further is needed.
    bound: f64,
    /// The length at which `rows` is next cut. Its memory has been charged.
    room: usize,
}

impl ByMultiVector {
    pub fn new(
        MultiQuery { attribute, stored, vectors }: MultiQuery,
        count: usize,
        segments: usize,
    ) -> Self {
        let mut vectors = Vec::from_iter(vectors.iter().map(|it| it.0.to_vec()));
        if stored.metric == Metric::Cosine {
            vectors.iter_mut().for_each(|vector| normalize(vector));
        }
        let best = Best { stored, vectors, count, rows: Vec::new(), bound: f64::INFINITY, room: 0 };
        let scans = (0..segments).map(|_| ValueScan::default()).collect();
        Self { field: Field::Attribute(attribute), scans, best }
    }

    /// The rows in order of distance, with all that tie with the last.
    pub fn run(&mut self, scope: &mut Scope, reader: &Reader) -> Result<Vec<Ranked>, ReadError> {
        let Self { field, scans, best } = self;
        let mut round = Round::default();
        for (scan, index) in scans.iter_mut().zip(0..) {
            let offer = |key: Key<'_>, row| best.offer(key, Place::in_segment(index, row));
            round.attempt(scan.run(*field, &mut scope.segment(index as usize, reader), offer))?;
        }
        round.finish()?;
        let tail = scope.snapshot.tail();
        for ((chunk, mask), index) in
            scope.snapshot.select_in_tail(scope.filter.as_ref())?.by_chunk(tail).zip(0..)
        {
            for row in bitmap::ones(mask) {
                if let Some(value) = chunk.documents()[row as usize].scalar(*field) {
                    best.offer(Key::of(value), Place { part: Part::Chunk(index), row });
                }
            }
        }
        best.cut();
        let rows = best.rows.drain(..);
        Ok(rank(rows.map(|(it, place)| (it, place, Some(Measure::of_distance(it))))).collect())
    }
}

impl Best {
    fn offer(&mut self, value: Key<'_>, place: Place) {
        let Key::Bytes(bytes) = value else { return };
        let distance = Measure::of_distance(self.distance(bytes)).to_f64();
        if distance > self.bound {
            return;
        }
        if self.rows.len() == self.room {
            self.cut();
            let room = self.room.max(2 * self.rows.len().max(self.count));
            hold(((room - self.room) * size_of::<(f64, Place, Ranked)>()) as u64);
            self.room = room;
        }
        self.rows.push((distance, place));
    }

    fn cut(&mut self) {
        self.rows
            .sort_unstable_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
        self.bound = self.rows.get(self.count - 1).map_or(f64::INFINITY, |last| last.0);
        self.rows.truncate(self.rows.partition_point(|row| row.0 <= self.bound));
    }

    fn distance(&self, bytes: &[u8]) -> f64 {
        let mut least = vec![f64::INFINITY; self.vectors.len()];
        self.stored.unpack(bytes, |own| {
            spend((self.vectors.len() * own.len()) as u64 / PRODUCTS_PER_NANO + 1);
            let pairs = least.iter_mut().zip(&self.vectors);
            if self.stored.metric == Metric::Cosine {
                normalize(own);
                pairs.for_each(|(least, it)| *least = least.min(cosine_distance(it, own)));
            } else {
                pairs.for_each(|(least, it)| *least = least.min(wide_squared_distance(it, own)));
            }
        });
        least.into_iter().map(|it| it.max(0.0)).sum()
    }
}

/// Of [normalized](normalize) vectors. Equal ones have exactly 0, though their product is rounded.
fn cosine_distance(left: &[f32], right: &[f32]) -> f64 {
    const ROUNDING: f64 = 1e-3;
    let distance = 1.0 - f64::from(dot(left, right));
    if distance < ROUNDING && left == right { 0.0 } else { distance }
}

/// A zero vector stays one, and so has the cosine 0 with any other.
fn normalize(vector: &mut [f32]) {
    let length = wide_dot(vector, vector).sqrt();
    let factor = if length > 0.0 { length.recip() } else { 0.0 };
    vector.iter_mut().for_each(|it| *it = (f64::from(*it) * factor) as f32);
}
