//! The rows of a corpus, each a pure function of its id and of the stamp of the write that made it,
//! so that the record need not hold them.

pub const DIMENSIONS: usize = 32;
pub const GROUPS: u64 = 100;
/// Rows scatter around this many centres, widely enough that the clouds overlap.
const CENTRES: u64 = 200;
const SCATTER: f32 = 0.7;
/// How far a query lies from the row it aims at.
const AIM: f32 = 0.4;

pub type Vector = [f32; DIMENSIONS];

#[derive(Clone, Copy)]
pub struct Document {
    pub stamp: u64,
    pub group: u64,
    pub vector: Vector,
}

impl Document {
    pub fn new(id: u64, stamp: u64) -> Self {
        let seed = mix(mix(id) ^ stamp);
        let centre = near(&[0.0; DIMENSIONS], seed % CENTRES, 1.0);
        Self { stamp, group: mix(seed) % GROUPS, vector: near(&centre, seed, SCATTER) }
    }

    /// A query that has this row among its nearest.
    pub fn query(&self) -> Vector {
        near(&self.vector, self.stamp, AIM)
    }

    pub fn distance(&self, query: &Vector) -> f64 {
        self.vector.iter().zip(query).map(|(x, q)| f64::from(x - q).powi(2)).sum()
    }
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
