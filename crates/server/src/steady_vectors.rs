//! Gives the pages of one search by a text the same vector, though a model may never give the same numbers twice.
//!
//! Pages may come to any node. So each text has one node, chosen by its hash, that remembers the vector which it was
//! first shown. A query still calls its model, and then takes the remembered vector in place of its own if the two
//! hardly differ. So nothing depends on that memory but where ties fall, and a model that has changed shows at once.

use std::collections::{BTreeMap, VecDeque};

use freshet_cluster::Wire;
use freshet_governor::Tenant;
use freshet_model::{Name, Vector};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The latest 2,600 texts at 768 dimensions, on each node.
const MAX_BYTES: usize = 8 << 20;
/// What an entry takes beside its numbers.
const ENTRY_BYTES: usize = 128;
/// The most by which two vectors of one text may differ, as a share of their length.
const MAX_NOISE: f64 = 0.01;

/// The hash of a tenant, a model, a length and a text.
type TextId = [u64; 2];

/// A model's vector for a text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MadeVector {
    id: TextId,
    pub(crate) vector: Vector,
}

impl MadeVector {
    pub(crate) fn new((tenant, model, text): (Tenant, &str, &str), vector: Vector) -> Self {
        let named = format!("{} {} {model:?} ", tenant.0, vector.0.len());
        let hash: [u8; 32] = Sha256::new().chain_update(named).chain_update(text).finalize().into();
        Self { id: [0, 1].map(|word| u64::from_le_bytes(hash.as_chunks().0[word])), vector }
    }

    /// The node that is preferred for this name remembers it.
    pub(crate) fn place(&self) -> Name {
        Name::new(&self.id[0].to_string()).expect("digits are a valid name")
    }
}

impl Wire for MadeVector {}

/// Those that this node remembers.
#[derive(Default)]
pub(crate) struct SteadyVectors(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    vectors: BTreeMap<TextId, Vector>,
    /// Oldest first.
    order: VecDeque<TextId>,
    bytes: usize,
}

impl SteadyVectors {
    /// The vector to use in place of `made`.
    pub(crate) fn settle(&self, made: MadeVector) -> MadeVector {
        let Remembered { vectors, order, bytes } = &mut *self.0.lock();
        if let Some(first) = vectors.get(&made.id).filter(|it| hardly_differ(it, &made.vector)) {
            return MadeVector { vector: first.clone(), ..made };
        }
        let size = |vector: &Vector| size_of_val(&*vector.0) + ENTRY_BYTES;
        *bytes += size(&made.vector);
        match vectors.insert(made.id, made.vector.clone()) {
            Some(earlier) => *bytes -= size(&earlier),
            None => order.push_back(made.id),
        }
        while *bytes > MAX_BYTES
            && let Some(oldest) = order.pop_front()
        {
            *bytes -= vectors.remove(&oldest).as_ref().map_or(0, size);
        }
        made
    }
}

fn hardly_differ(first: &Vector, later: &Vector) -> bool {
    let pairs = first.0.iter().zip(&*later.0).map(|(a, b)| (f64::from(*a), f64::from(*b)));
    let (apart, length) =
        pairs.fold((0.0, 0.0), |sums, (a, b)| (sums.0 + (a - b).powi(2), sums.1 + a * a));
    first.0.len() == later.0.len() && apart <= length * MAX_NOISE.powi(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vector_is_kept_until_its_model_changes_or_its_room_is_needed() {
        let steady = SteadyVectors::default();
        let settle = |id, number: f32| {
            steady
                .settle(MadeVector { id: [id, 0], vector: Vector([number; 1024].into()) })
                .vector
                .0[0]
        };
        assert_eq!([1.0, 1.001, 2.0, 2.001].map(|it| settle(0, it)), [1.0, 1.0, 2.0, 2.0]);
        (1..3000).for_each(|id| _ = settle(id, 1.0));
        assert!(steady.0.lock().bytes <= MAX_BYTES);
        assert_eq!([settle(2999, 1.001), settle(0, 2.001)], [1.0, 2.001]);
    }
}
