//! The rows of a corpus, each a pure function of its id and of the stamp of the write that made it,
//! so that the record need not hold them.

use serde::{Deserialize, Serialize};

pub const DIMENSIONS: usize = 32;
pub const GROUPS: u64 = 100;
/// Rows scatter around this many centres, widely enough that the clouds overlap.
const CENTRES: u64 = 200;
const SCATTER: f32 = 0.7;
/// How far a query lies from the row it aims at.
const AIM: f32 = 0.4;
/// The vocabulary. Words come in pairs that differ only in case.
pub const WORDS: u8 = 64;
const MAX_TEXT_WORDS: u64 = 12;

pub type Vector = [f32; DIMENSIONS];

/// One of a row's vector attributes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Space {
    #[default]
    First,
    Second,
}

/// A setting of `full_text_search`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TextSearch {
    #[default]
    Plain,
    /// Other tokens, so every segment must be rewritten.
    CaseSensitive,
    /// The plain tokens, with other scores.
    Tuned,
}

impl TextSearch {
    pub const ALL: [Self; 3] = [Self::Plain, Self::CaseSensitive, Self::Tuned];

    /// The `k1` and `b` of BM25.
    pub fn parameters(self) -> (f64, f64) {
        if self == Self::Tuned { (2.0, 0.25) } else { (1.2, 0.75) }
    }

    /// A number that two words share if they give the same token.
    pub fn token(self, word: u8) -> u8 {
        if self == Self::CaseSensitive { word } else { word & !1 }
    }
}

/// The words as a client sends them.
pub fn spell(words: &[u8]) -> String {
    let spelling = |word: &u8| format!("{}{}", if word & 1 == 0 { 'w' } else { 'W' }, word / 2);
    words.iter().map(spelling).collect::<Vec<_>>().join(" ")
}

#[derive(Clone, Copy)]
pub struct Document {
    pub stamp: u64,
    pub group: u64,
    pub vector: Vector,
    /// What only some corpora store is made from this when it is needed.
    seed: u64,
}

impl Document {
    pub fn new(id: u64, stamp: u64) -> Self {
        let seed = mix(mix(id) ^ stamp);
        Self { stamp, group: mix(seed) % GROUPS, vector: scattered(seed), seed }
    }

    pub fn vector_in(&self, space: Space) -> Vector {
        match space {
            Space::First => self.vector,
            Space::Second => scattered(mix(!self.seed)),
        }
    }

    /// Its words, of which the low ones are the most common. Some texts are empty, and some null.
    pub fn text(&self) -> Option<Vec<u8>> {
        let draw = |number: u64| mix(self.seed.rotate_left(32) ^ number);
        let length = (draw(0) % (MAX_TEXT_WORDS + 2)).checked_sub(1)?;
        let word = |place| (draw(place) as u8 % WORDS).min((draw(place) >> 8) as u8 % WORDS);
        Some((1..=length).map(word).collect())
    }

    /// A query that has this row among its nearest.
    pub fn query(&self, space: Space) -> Vector {
        near(&self.vector_in(space), self.stamp, AIM)
    }

    pub fn distance(&self, space: Space, query: &Vector) -> f64 {
        self.vector_in(space).iter().zip(query).map(|(x, q)| f64::from(x - q).powi(2)).sum()
    }
}

fn scattered(seed: u64) -> Vector {
    let centre = near(&[0.0; DIMENSIONS], seed % CENTRES, 1.0);
    near(&centre, seed, SCATTER)
}

/// Offsets are multiples of 1/256, so that every number survives JSON exactly.
fn near(origin: &Vector, seed: u64, reach: f32) -> Vector {
    std::array::from_fn(|axis| {
        let unit = (mix(mix(seed) ^ axis as u64) % 2001) as f32 / 1000.0 - 1.0;
        origin[axis] + (unit * reach * 256.0).round() / 256.0
    })
}

/// SplitMix64, written out because old records must keep their meaning.
fn mix(seed: u64) -> u64 {
    let mut bits = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
