use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use zerocopy::IntoBytes;

use super::layout::split_row;
use super::select::{list_bits_on, select_on};
use super::sift::{
    Bits, ByBundle, COUNTS, LINE_BUNDLES, LINE_ROWS, Line, MAX_OCTETS, NO_LIMIT, Octet, OnLines,
    Planes, STEPS,
};
use super::simd::Simd;
use super::*;

const ROWS: u32 = 50;

fn scalar_dot(width: Width, weights: &[i8], code: &[u8]) -> i32 {
    let odd = |dimension: usize| {
        let field = code[dimension % code.len()] >> (dimension / code.len() * width as usize);
        2 * (i32::from(field) & width.top()) - width.top()
    };
    weights.iter().enumerate().map(|(dimension, &weight)| i32::from(weight) * odd(dimension)).sum()
}

/// Random rows, or the ones whose sums are likeliest to overflow, and weights to match.
fn sample(shape: CodeLayout, extreme: bool, random: &mut Xoshiro256PlusPlus) -> (Vec<u8>, Vec<i8>) {
    let mut bytes = Vec::new();
    for _ in 0..ROWS {
        bytes.extend((0..shape.code_bytes()).map(|_| if extreme { 255 } else { random.random() }));
        bytes.extend(Factors { bias: random.random(), scale: random.random() }.as_bytes());
    }
    let weight = |_| if extreme { -127 } else { random.random_range(-127..=127) };
    (bytes, (0..shape.dimensions()).map(weight).collect())
}

fn weights(values: &[i8]) -> Weights<'_> {
    Weights { values, sum: values.iter().copied().map(i32::from).sum(), gain: 0.3 }
}

fn scalar_score(codes: CodeRows<'_>, row: u32, weights: Weights<'_>) -> f32 {
    let (code, Factors { bias, scale }) = split_row(codes.row(row));
    let dot = scalar_dot(codes.shape.width, weights.values, code) as f32;
    bias - scale * (weights.gain * dot)
}

#[test]
fn every_instruction_set_scores_as_scalar_code_does() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for width in [Width::One, Width::Two, Width::Four, Width::Eight] {
        for dimensions in [1, 48, 128, 384, 512, 768, 1536, 16_384] {
            for extreme in [false, true] {
                let shape = CodeLayout::new(width, dimensions);
                let (bytes, values) = sample(shape, extreme, &mut random);
                let (codes, weights) =
                    (CodeRows { shape, first_row: 7, bytes: &bytes }, weights(&values));
                for count in [0, 1, 3, 4, 15, 16, 17, 150] {
                    let rows: Vec<u32> =
                        (0..count).map(|_| random.random_range(7..7 + ROWS)).collect();
                    let expected: Vec<_> =
                        rows.iter().map(|&row| 2.0 + scalar_score(codes, row, weights)).collect();
                    let mut batch = Batch::new(shape);
                    batch.push(codes, &rows);
                    for simd in Simd::available() {
                        let mut scores = vec![2.0; count];
                        batch.score_on(simd, weights, &mut scores);
                        assert_eq!(scores, expected, "{simd:?}, {shape:?}");
                        let scales = rows.iter().map(|&row| split_row(codes.row(row)).1.scale);
                        assert_eq!(batch.scales(), Vec::from_iter(scales), "{simd:?}");
                    }
                }
            }
        }
    }
}

#[test]
#[should_panic = "row outside its codes"]
fn a_batch_refuses_a_row_that_its_codes_lack() {
    let shape = CodeLayout::new(Width::Eight, 16);
    Batch::new(shape).push(CodeRows { shape, first_row: 7, bytes: &[0; 48] }, &[7, 8, 9]);
}

#[test]
fn every_instruction_set_finds_the_first_nearest_centroid() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for (dimensions, count) in [(16, 1), (16, 200), (128, 16), (768, 37)] {
        let shape = CodeLayout::new(Width::Eight, dimensions);
        let samples: [_; Panel::ROWS] = std::array::from_fn(|_| sample(shape, false, &mut random));
        let codes = CodeRows { shape, first_row: 0, bytes: &samples[0].0 };
        let rows = samples.each_ref().map(|(_, values)| weights(values));
        let options: Vec<u32> = (0..count).map(|_| random.random_range(0..ROWS)).collect();
        let expected = rows.map(|row| {
            let score = |place: &usize| scalar_score(codes, options[*place], row);
            (0..count).min_by(|left, right| score(left).total_cmp(&score(right))).unwrap()
        });
        for simd in Simd::available() {
            assert_eq!(Panel::new_on(simd, codes, &options).nearest(&rows), expected, "{simd:?}");
        }
    }
}

#[test]
fn a_panel_measures_the_very_distances_that_a_batch_scores_at_every_width() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    for width in [Width::One, Width::Two, Width::Four, Width::Eight] {
        let shape = CodeLayout::new(width, 256);
        let samples: [_; Panel::ROWS] = std::array::from_fn(|_| sample(shape, false, &mut random));
        let codes = CodeRows { shape, first_row: 0, bytes: &samples[0].0 };
        let rows = samples.each_ref().map(|(_, values)| weights(values));
        let options: Vec<u32> = (0..37).map(|_| random.random_range(0..ROWS)).collect();
        // The second makes ties.
        for least in [f32::NEG_INFINITY, f32::MIN_POSITIVE] {
            let offsets = Offsets { added: std::array::from_fn(|it| it as f32 * 0.7), least };
            let expected: [_; Panel::ROWS] = std::array::from_fn(|index| {
                let score = |row: &u32| scalar_score(codes, *row, rows[index]);
                let distances =
                    options.iter().map(|it| (offsets.added[index] + score(it)).max(least));
                distances.enumerate().min_by(|left, right| left.1.total_cmp(&right.1)).unwrap()
            });
            for simd in Simd::available() {
                let found = Panel::new_on(simd, codes, &options).measure_nearest(&rows, &offsets);
                assert_eq!(found, expected, "{simd:?} {width:?}");
            }
        }
    }
}

#[test]
fn sums_include_the_dimensions_beyond_the_last_whole_lane() {
    for length in [1, 15, 16, 17, 100] {
        let left: Vec<f32> = (1..=length).map(|value| value as f32).collect();
        let right = vec![1.0; length];
        let squares_below = ((length - 1) * length * (2 * length - 1) / 6) as f64;
        assert_eq!(floats::dot(&left, &right), (length * (length + 1) / 2) as f32);
        assert_eq!(floats::wide_squared_distance(&left, &right), squares_below);
        assert_eq!(floats::largest(&left), length as f32);
    }
}

#[test]
fn every_instruction_set_selects_the_same_scores() {
    let scores = [3.0, -1.0, f32::NAN, 0.0, -2.0].repeat(7);
    let expected: Vec<u32> = (0..35).filter(|place| [1, 3].contains(&(place % 5))).collect();
    for simd in Simd::available() {
        let mut places = vec![99];
        select_on(simd, &scores, (-2.0, 0.0), &mut places);
        assert_eq!(places, expected, "{simd:?}");
    }
}

#[test]
fn every_instruction_set_lists_the_same_bits() {
    // Many empty words make the kernel take bits one by one.
    for length in [4, 100] {
        let mut words = vec![0, u64::MAX, 1 << 63, 0x8000_0001_F00F_0005];
        words.resize(length, 0);
        let set = (0..256).filter(|bit| words[*bit as usize / 64] >> (bit % 64) & 1 == 1);
        let expected: Vec<u32> = [7].into_iter().chain(set.map(|bit| bit + 640)).collect();
        for simd in Simd::available() {
            let mut rows = vec![7];
            list_bits_on(simd, &words, 640, &mut rows);
            assert_eq!(rows, expected, "{simd:?}");
        }
    }
}

#[test]
fn runs_of_any_length_are_filled_apart() {
    for_each_instruction_set(|| {
        let (ends, mut values) = ([1, 1, 17, 20, 60], [-9.0; 60 + floats::LANES]);
        runs::fill(&mut values, 0..60, &ends, &[5.0, 4.0, 3.0, 2.0, 1.0]);
        let runs = [(1, 5.0), (16, 3.0), (3, 2.0), (40, 1.0)];
        assert_eq!(values[..60], runs.map(|(length, value)| vec![value; length]).concat());
    });
}

#[test]
fn a_part_of_some_runs_is_filled_from_its_own_start() {
    for_each_instruction_set(|| {
        let mut values = [-9.0; 30 + floats::LANES];
        runs::fill(&mut values, 10..40, &[17, 20, 60, 90], &[3.0, 2.0, 1.0, 0.0]);
        assert_eq!(values[..30], [vec![3.0; 7], vec![2.0; 3], vec![1.0; 20]].concat());
    });
}

struct Sifted<'a>(Planes<'a>, usize, ByBundle, Bits);

impl OnLines for Sifted<'_> {
    type Output = Bits;

    fn run<L: Line>(self) -> Bits {
        let Self(planes, depth, limits, mut rows) = self;
        planes.sift::<L>((2, depth), &limits, &mut rows, || ());
        rows
    }
}

#[test]
fn every_instruction_set_sifts_as_scalar_code_does() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let bit = |bits: &Bits, row: usize| bits.0[row / 64] >> (row % 64) & 1;
    for depth in (1..=MAX_OCTETS).cycle().take(100) {
        let lines = Vec::from_iter((0..3 * 256).map(|_| Bits(random.random())));
        let octets = std::array::from_fn(|_| Octet {
            coordinates: random.random::<[u8; 8]>().map(u16::from),
            signs: random.random::<[bool; 8]>().map(|it| u32::from(it).wrapping_neg()),
        });
        let count = |row: usize| {
            let planes =
                octets[..depth].iter().flat_map(|it| it.coordinates.into_iter().zip(it.signs));
            let differs = |&(plane, sign): &(u16, u32)| {
                bit(&lines[3 * usize::from(plane) + 2], row) != u64::from(sign & 1)
            };
            planes.filter(differs).count() as u8
        };
        let limits = std::array::from_fn(|it| count(16 * it))
            .map(|it| if it < COUNTS { it } else { NO_LIMIT });
        let rows = Bits(random.random());
        for_each_instruction_set(|| {
            let left = sift::dispatch(Sifted(Planes::new(&lines, 3, &octets), depth, limits, rows));
            for row in 0..LINE_ROWS {
                assert_eq!(
                    bit(&left, row),
                    bit(&rows, row) & u64::from(count(row) <= limits[row / 16])
                );
            }
        });
    }
}

/// A line's bounds, gaps and rows, and a table of limits.
#[derive(Clone, Copy)]
struct Limited([Bits; 2], [f32; LINE_BUNDLES], Bits, [u8; STEPS]);

impl OnLines for Limited {
    type Output = (ByBundle, (u32, u32), ByBundle);

    fn run<L: Line>(self) -> Self::Output {
        let Self(bounds, gaps, rows, table) = self;
        let steps = L::steps(&bounds, &gaps, 50.0);
        (steps, L::load(&rows).sum_occupied(&steps), L::look_up(&table, &steps))
    }
}

#[test]
fn every_instruction_set_gives_a_line_the_same_limits() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for is_awkward in [false, true].repeat(1000) {
        let mut line = Limited(
            [Bits(random.random()), Bits(random.random())],
            [0.0; _],
            Bits::default(),
            random.random(),
        );
        for bundle in 0..LINE_BUNDLES {
            line.1[bundle] = f32::from_bits(random.random());
            line.2.bundles_mut()[bundle] = (1u32 << random.random_range(0..32)) as u16;
            if !is_awkward {
                for field in &mut line.0 {
                    field.bundles_mut()[bundle] = (random.random::<f32>().to_bits() >> 16) as u16;
                }
                line.1[bundle] = random.random_range(-1.0..1.0);
            }
        }
        for_each_instruction_set(|| assert_eq!(sift::dispatch(line), line.run::<Bits>()));
    }
}

#[test]
fn bits_of_any_density_are_listed() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for density in [0.001, 0.02, 0.08, 0.3] {
        let expected = Vec::from_iter((0..64 * 75).filter(|_| random.random_bool(density)));
        let mut words = [0; 75];
        expected.iter().for_each(|&row| words[row as usize / 64] |= 1 << (row % 64));
        for simd in Simd::available() {
            let mut rows = Vec::new();
            list_bits_on(simd, &words, 0, &mut rows);
            assert_eq!(rows, expected, "{simd:?}");
        }
    }
}
