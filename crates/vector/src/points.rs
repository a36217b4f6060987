//! A build's working copy of its vectors, rounded to bytes so that clustering runs on integers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;

use crate::codes::{Codes, RoundedQuery, byte_step};
use crate::frame::Frame;
use crate::kernels::{Batch, CodeLayout, Weights, Width, floats, prefetch};

/// A build of more numbers than this uses several threads. The result is the same either way.
const PARALLEL_NUMBERS: usize = 16 << 20;
/// The rows in one task of a parallel build.
pub const TASK_ROWS: usize = 4096;

struct Page {
    values: Vec<i8>,
    rows: Vec<Summary>,
}

#[derive(Clone, Copy)]
struct Summary {
    step: f32,
    sum: i32,
}

pub struct Points {
    /// Padded for codes of whole bytes.
    pub dimensions: usize,
    pub rows: usize,
    pages: Vec<Page>,
}

impl Points {
    pub fn new(frame: &Frame, vectors: &[&[f32]]) -> Self {
        let dimensions = CodeLayout::new(Width::Eight, frame.center.len()).dimensions();
        let mut points = Self { dimensions, rows: vectors.len(), pages: Vec::new() };
        points.pages = points.map(vectors.chunks(TASK_ROWS).collect(), |vectors| {
            let mut point = vec![0.0; dimensions];
            let mut values = vec![0; vectors.len() * dimensions];
            let rows = vectors.iter().zip(values.chunks_mut(dimensions)).map(|(vector, values)| {
                frame.place(vector, &mut point);
                let step = byte_step(&point);
                let (sum, ..) = floats::round_to_bytes(&point, step, values);
                Summary { step, sum }
            });
            Page { rows: rows.collect(), values }
        });
        points
    }

    /// `work` applied to each task, in order.
    pub fn map<T: Send, U: Send>(&self, tasks: Vec<T>, work: impl Fn(T) -> U + Sync) -> Vec<U> {
        map_tasks(self.rows * self.dimensions, tasks, work)
    }

    /// Weights under which a code scores its distance from `row`, less the row's squared length.
    pub fn weights(&self, row: u32) -> Weights<'_> {
        let (page, index) = (&self.pages[row as usize / TASK_ROWS], row as usize % TASK_ROWS);
        let Summary { step, sum } = page.rows[index];
        let values = &page.values[index * self.dimensions..][..self.dimensions];
        Weights { values, sum, gain: 2.0 * step }
    }

    /// The mean of `rows`.
    pub fn mean(&self, rows: &[u32]) -> Vec<f32> {
        let mut mean = vec![0.0; self.dimensions];
        for weights in self.each(rows) {
            let share = weights.gain / (2 * rows.len()) as f32;
            floats::add_scaled_bytes(&mut mean, weights.values, share);
        }
        mean
    }

    /// The weights of each of `rows`, loaded from memory ahead of their use.
    pub fn each(&self, rows: &[u32]) -> impl Iterator<Item = Weights<'_>> {
        rows.iter().enumerate().map(|(index, &row)| {
            if let Some(&later) = rows.get(index + 8) {
                let (page, index) =
                    (&self.pages[later as usize / TASK_ROWS], later as usize % TASK_ROWS);
                prefetch(&page.rows[index]);
                prefetch(&page.values[index * self.dimensions..][..self.dimensions]);
            }
            self.weights(row)
        })
    }

    /// Codes of whole bytes for `points`, to score rows against.
    pub fn encode(&self, points: impl ExactSizeIterator<Item = impl AsRef<[f32]>>) -> Codes {
        let mut codes =
            Codes::with_capacity(CodeLayout::new(Width::Eight, self.dimensions), points.len());
        points.for_each(|point| codes.push(point.as_ref(), |squared_length, _, _| squared_length));
        codes
    }
}

static MAX_THREADS: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Keeps each of the process's large builds to so many `threads`, from its next step on.
pub fn limit_build_threads(threads: usize) {
    MAX_THREADS.store(threads.max(1), Relaxed);
}

/// `work` applied to each task of a build of so many `numbers`, in order.
pub fn map_tasks<T: Send, U: Send>(
    numbers: usize,
    tasks: Vec<T>,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    if numbers <= PARALLEL_NUMBERS {
        return tasks.into_iter().map(work).collect();
    }
    let tasks_for_a_thread = match MAX_THREADS.load(Relaxed) {
        threads if threads >= rayon::current_num_threads() => 1,
        // The step that this is a part of has taken them all.
        _ if rayon::current_thread_index().is_some() => tasks.len(),
        threads => tasks.len() / threads,
    };
    tasks.into_par_iter().with_min_len(tasks_for_a_thread.max(1)).map(&work).collect()
}

/// The distance of `point` from each of `codes`.
pub fn distances(point: &[f32], codes: &Codes) -> Vec<f32> {
    let query = RoundedQuery::new(point);
    let mut distances = vec![query.squared_length; codes.count()];
    whole_batch(codes).score(query.weights(), &mut distances);
    distances
}

/// All of `codes`.
fn whole_batch(codes: &Codes) -> Batch<'_> {
    let mut batch = Batch::new(codes.rows().shape);
    batch.push(codes.rows(), &Vec::from_iter(0..codes.count() as u32));
    batch
}
