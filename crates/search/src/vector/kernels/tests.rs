use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

fn scalar_dot(width: Width, weights: &[i8], code: &[u8]) -> i32 {
    let odd = |dimension: usize| {
        let field = code[dimension % code.len()] >> (dimension / code.len() * width as usize);
        2 * (i32::from(field) & width.top()) - width.top()
    };
    weights.iter().enumerate().map(|(dimension, &weight)| i32::from(weight) * odd(dimension)).sum()
}

#[test]
fn every_instruction_set_scores_as_scalar_code_does() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for width in [Width::One, Width::Two, Width::Four, Width::Eight] {
        let longest = 10_752 / width.fields();
        for (code_bytes, extreme) in [16, 48, 64, 96, 128, 384, longest]
            .into_iter()
            .flat_map(|code_bytes| [(code_bytes, false), (code_bytes, true)])
        {
            let codes: Vec<u8> =
                (0..50 * code_bytes).map(|_| if extreme { 255 } else { random.random() }).collect();
            let values: Vec<i8> = (0..code_bytes * width.fields())
                .map(|_| if extreme { -127 } else { random.random_range(-127..=127) })
                .collect();
            let factors: Vec<_> = (0..50)
                .map(|_| Factors { bias: random.random(), scale: random.random() })
                .collect();
            let block =
                CodeRows { width, code_bytes, first_row: 7, codes: &codes, factors: &factors };
            let sum = values.iter().copied().map(i32::from).sum();
            let weights = Weights { values: &values, sum, gain: 0.3, margin: 0.1 };
            for count in [0, 1, 2, 3, 4, 5, 150] {
                let rows: Vec<u32> = (0..count).map(|_| random.random_range(7..57)).collect();
                let expected = rows.iter().map(|&row| {
                    let dot = scalar_dot(width, &values, block.code(row)) as f32;
                    block.factors(row).bias - block.factors(row).scale * (0.3 * dot + 0.1)
                });
                let expected: Vec<f32> = expected.collect();
                for simd in Simd::available() {
                    let mut scores = vec![0.0; count];
                    block.score_on(simd, weights, &rows, &mut scores);
                    assert_eq!(scores, expected, "{simd:?}, {width:?}, {code_bytes} bytes");
                }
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
fn selection_handles_negative_scores_and_ties() {
    let scores = [3.0, -1.0, -2.0, 0.0, -2.0];
    assert_eq!(floats::least(&scores), 2);
    assert_eq!(floats::not_above(&scores, -1.0), 0b10110);
    assert_eq!(floats::not_above(&[0.0; 64], 0.0), u64::MAX);
    assert_eq!(floats::not_above(&[], 0.0), 0);
}

#[test]
fn every_instruction_set_lists_the_same_bits() {
    let words = [0, u64::MAX, 1 << 63, 0x8000_0001_F00F_0005];
    let set = (0..256).filter(|bit| words[*bit as usize / 64] >> (bit % 64) & 1 == 1);
    let expected: Vec<u32> = [7].into_iter().chain(set.map(|bit| bit + 640)).collect();
    for simd in Simd::available() {
        let mut rows = vec![7];
        list_bits_on(simd, &words, 640, &mut rows);
        assert_eq!(rows, expected, "{simd:?}");
    }
}
