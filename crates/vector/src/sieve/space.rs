//! The coordinates in which a sieve has its signs.

use crate::kernels::CodeLayout;
use crate::rotation::{Rotation, SecondRotation};

/// More planes give a query larger coordinates to choose, and take memory (journal/vector-stage.md).
const PLANES_PER_DIMENSION: usize = 2;
pub const MAX_PLANES: usize = 512;

#[derive(Clone, Copy)]
pub struct SignSpace {
    rotation: SecondRotation,
    pub dimensions: usize,
    /// Only the first so many coordinates have their signs stored.
    pub planes: usize,
}

impl SignSpace {
    /// That of a segment with this `rotation`, and codes of this `shape`. `None` if it can have no sieve.
    pub fn new(rotation: Rotation, shape: CodeLayout) -> Option<Self> {
        let padded = shape.dimensions().next_power_of_two();
        let planes = (PLANES_PER_DIMENSION * padded).min(MAX_PLANES);
        Some(Self { rotation: rotation.second()?, dimensions: padded.max(planes), planes })
    }

    /// The coordinates of a `point` that have planes. They are worked out in `room`.
    pub fn coordinates<'r>(self, point: &[f32], room: &'r mut Vec<f32>) -> &'r [f32] {
        self.rotation.apply(point, self.dimensions, room);
        &room[..self.planes]
    }
}
