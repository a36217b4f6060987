//! Tries to make the tail's scan skip a row that belongs in the answer.
//!
//! The oracle measures every row and skips none, so answers must agree to the bit, ties included.
//! Every search runs alone and in a shared pass, under each instruction set that the processor has.

use std::sync::Arc;

use foldhash::HashMap;
use freshet_format::{Block, BlockKey, ReadError, Reader};
use freshet_model::{Effort, Metric, Vector, VectorAttribute};
use half::f16;

use super::fixture::{METRICS, attribute, noise};
use crate::codes::Codes;
use crate::frame::Frame;
use crate::kernels::{CodeLayout, Width, for_each_instruction_set};
use crate::tail::ROTATION;
use crate::top_k::TopK;
use crate::{Candidates, Nearest, Neighbor, Part, Parts, TailVectors, dot};

/// Sizes on both sides of each at which the scan changes its method, and one of several windows.
const CHUNK_ROWS: [usize; 9] = [1, 47, 2, 1100, 3, 49, 4, 200, 48];

type Rows = Vec<Vec<f32>>;

/// The rows of a chunk whose bit is set in this word, which repeats.
struct Pattern(u64);

impl Candidates for Pattern {
    fn estimate(&self) -> u32 {
        1
    }

    fn fill(&self, _first_word: usize, words: &mut [u64]) -> Result<(), ReadError> {
        words.fill(self.0);
        Ok(())
    }
}

struct Case {
    query: Vec<f32>,
    count: usize,
    matches: Pattern,
    /// Searches in one pass can have different snapshots, so each leaves out some oldest chunks.
    first_chunk: usize,
}

impl Case {
    fn start(&self, attribute: &VectorAttribute) -> Nearest {
        Nearest::new(attribute, Vector(self.query[..].into()), self.count, Effort::USUAL)
    }

    fn brute_force(&self, metric: Metric, chunks: &[Rows]) -> Vec<Neighbor> {
        let mut best =
            TopK::new(metric, Vector(self.query[..].into()), self.count, Default::default());
        for (chunk, number) in chunks[self.first_chunk..].iter().zip(0..) {
            for (vector, row) in chunk.iter().zip(0..) {
                if self.matches.0 >> (row % 64) & 1 == 1 {
                    best.offer(Part::Chunk(number), row, vector).unwrap();
                }
            }
        }
        best.take()
    }
}

fn assert_exact(name: &str, metric: Metric, chunks: &[Rows], cases: &[Case]) {
    let attribute = attribute(chunks[0][0].len(), metric);
    let name = format!("{name}, {metric:?}, {} dimensions", attribute.dimensions);
    let expected: Vec<_> = cases.iter().map(|case| case.brute_force(metric, chunks)).collect();
    let reader = Reader::new(Arc::new(HashMap::<BlockKey, Block>::default()));
    for_each_instruction_set(|| {
        let encode = |rows: &Rows| {
            let vectors = rows.iter().map(|row| Vector(row[..].into()));
            TailVectors::new(&attribute, vectors.collect()).unwrap()
        };
        let encoded: Vec<_> = chunks.iter().map(encode).collect();
        let tails = Vec::from_iter(cases.iter().map(|case| {
            let chunks = encoded[case.first_chunk..].iter();
            Vec::from_iter(chunks.map(|chunk| (chunk, &case.matches as &dyn Candidates)))
        }));
        let mut shared: Vec<_> = cases.iter().map(|case| case.start(&attribute)).collect();
        for (search, tail) in shared.iter_mut().zip(&tails) {
            search.search_segments(&Parts { segments: &[], tail }, &reader).unwrap();
        }
        let pass = shared.iter_mut().zip(tails.iter().map(Vec::as_slice));
        Nearest::share_tails(&mut pass.collect::<Vec<_>>());
        for (index, case) in cases.iter().enumerate() {
            let parts = Parts { segments: &[], tail: &tails[index] };
            let alone = case.start(&attribute).run(&parts, &reader).unwrap();
            assert!(alone == expected[index], "{name}: case {index}, alone");
            let together = shared[index].run(&parts, &reader).unwrap();
            assert!(together == expected[index], "{name}: case {index}, in a shared pass");
        }
    });
}

/// Rows on which rounding matters most, by name.
fn hard_rows(dimensions: usize) -> Vec<(String, Rows)> {
    let base = noise(CHUNK_ROWS.iter().sum(), dimensions, dimensions as u64);
    let changed = |change: &dyn Fn(usize, usize, f32) -> f32| -> Rows {
        let row = |row: usize| (0..dimensions).map(|at| change(row, at, base[row][at])).collect();
        (0..base.len()).map(row).collect()
    };
    let lengths: Vec<f32> = base.iter().map(|row| dot(row, row).sqrt()).collect();
    let mut sets = vec![
        ("f16".into(), changed(&|_, _, value| f16::from_f32(30.0 + value).to_f32())),
        ("copies".into(), changed(&|row, at, _| base[row % 5][at])),
        (
            "spikes".into(),
            changed(&|row, at, value| if row % dimensions == at { value } else { 0.0 }),
        ),
        ("drift".into(), changed(&|row, at, value| (row / 50) as f32 * 1e3 * base[0][at] + value)),
        (
            "mixed lengths".into(),
            changed(&|row, _, value| value * 10f32.powi(row as i32 % 75 - 42)),
        ),
        // Every row is all but equally far from the first.
        (
            "a shell".into(),
            changed(&|row, at, value| base[0][at] + value / lengths[row] * row.min(1) as f32),
        ),
    ];
    for spread in [1e-2, 1e-4, 1e-7] {
        let mean = changed(&|_, at, value| base[0][at] + spread * value);
        let drafts = changed(&|row, at, value| base[row % 3][at] + spread * value);
        sets.extend([
            (format!("a mean and {spread}"), mean),
            (format!("drafts at {spread}"), drafts),
        ]);
    }
    // Around where squares underflow, and where coordinates and radii are clamped.
    for scale in [1e-42, 1e-22, 1e-17, 1e-16, 1e-15, 1e13, 2e14, 1e15, 1e17, 1e37] {
        sets.push((format!("a scale of {scale}"), changed(&|_, _, value| scale * value)));
    }
    sets
}

#[test]
fn the_tail_is_exact_on_hard_rows_alone_and_in_shared_passes() {
    for dimensions in [1, 2, 3, 31, 33, 128, 768] {
        for (name, rows) in hard_rows(dimensions) {
            let case = |index: usize| {
                let (own, other) = (&rows[index / 3 * 181], &rows[index * 53]);
                let between = own.iter().zip(other).map(|(own, other)| 0.7 * own + 0.3 * other);
                Case {
                    query: if index % 3 == 2 { between.collect() } else { own.clone() },
                    count: [1, 10, 2, 100][index % 4],
                    matches: Pattern([!0, !0, 0x5555_5555_5555_5555, !0, 1 << 17][index % 5]),
                    first_chunk: index % 7 / 2,
                }
            };
            let cases: Vec<_> = (0..24).map(case).collect();
            let mut rest = rows.iter().cloned();
            let chunks = CHUNK_ROWS.map(|count| rest.by_ref().take(count).collect());
            METRICS.into_iter().for_each(|metric| assert_exact(&name, metric, &chunks, &cases));
        }
    }
}

/// For each of `rows`, as one chunk, the unit vector along which its code of `width` is wrong.
fn error_directions(rows: &Rows, width: Width) -> Rows {
    let dimensions = rows[0].len();
    let frame = Frame::around(Metric::EuclideanSquared, dimensions, rows);
    let rotated_axes = Vec::from_iter((0..dimensions).map(|axis| {
        let mut point = vec![0.0; dimensions];
        point[axis] = 1.0;
        ROTATION.apply(&mut point);
        point
    }));
    let direction = |row: &Vec<f32>| {
        let (mut point, mut error) = (vec![0.0; dimensions], Vec::new());
        frame.place(row, &mut point);
        ROTATION.apply(&mut point);
        Codes::with_capacity(CodeLayout::new(width, dimensions), 1).push(
            &point,
            |_, scale, code| {
                error.extend(point.iter().zip(code).map(|(value, code)| value - scale * code));
                0.0
            },
        );
        let length = dot(&error, &error).sqrt();
        rotated_axes.iter().map(|axis| dot(axis, &error) / length).collect()
    };
    rows.iter().map(direction).collect()
}

/// A code's error is nearly orthogonal to a random query, so random queries never test its bound.
/// These lie exactly along it, and a rival that is barely further away has been seen first.
#[test]
fn a_row_is_found_from_the_direction_in_which_its_code_errs_most() {
    for (dimensions, width) in
        [32, 128, 768].map(|it| [(it, Width::Four), (it, Width::Eight)]).concat()
    {
        let rows = noise(64, dimensions, 5);
        let directions = error_directions(&rows, width);
        for reach in [0.01, 0.1, 0.5].map(|share| share * (dimensions as f32).sqrt()) {
            let moved = |distance: f32| {
                rows.iter().zip(&directions).map(move |(row, direction)| {
                    Vec::from_iter(row.iter().zip(direction).map(|(at, step)| at + distance * step))
                })
            };
            let case = |query| Case { query, count: 1, matches: Pattern(!0), first_chunk: 0 };
            let cases: Vec<_> = moved(reach).map(case).collect();
            // The rivals come in small chunks, or the coarse prefilter would fail on them and be skipped.
            let rivals: Rows = moved(2.0001 * reach).collect();
            let chunks = Vec::from_iter(rivals.chunks(16).chain([&rows[..]]).map(<[_]>::to_vec));
            assert_exact(
                &format!("{width:?} at {reach}"),
                Metric::EuclideanSquared,
                &chunks,
                &cases,
            );
        }
    }
}
