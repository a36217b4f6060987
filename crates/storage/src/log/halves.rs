//! Log entries whose `f16` vectors take 16 bits a number, under `format-8`. In memory every vector has 32.

use bytes::Bytes;
use freshet_format::{Damaged, packed};
use freshet_model::{Changes, Precision, Schema, Vector, VectorId};
use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

/// Fewer numbers save less than this form adds.
const MIN_NUMBERS: usize = 64;

/// An entry, with those vectors taken out of its rows.
#[derive(Serialize, Deserialize)]
pub(super) struct Halved<E> {
    /// For each vector: the place of its row among the upserts, its attribute and its dimensions.
    #[serde(with = "packed")]
    places: Vec<(usize, u8, usize)>,
    /// Their numbers, little-endian.
    halves: Bytes,
    /// Last, so that its claim ends the object.
    entry: E,
}

impl<E: Clone + AsRef<Changes> + AsMut<Changes>> Halved<E> {
    /// `None` unless that saves room. `schema` is the one after the entry.
    pub fn new(whole: &E, schema: &Schema) -> Option<Self> {
        if schema.vectors.iter().all(|it| it.precision != Precision::F16) {
            return None;
        }
        let (mut places, mut bytes, mut halves, mut back) = (vec![], vec![], vec![], vec![]);
        let is_f16 = |id| schema.vector(id).is_some_and(|it| it.precision == Precision::F16);
        for (row, document) in whole.as_ref().upserts.iter().enumerate() {
            for (id, Vector(numbers)) in document.vectors.iter().filter(|(id, _)| is_f16(*id)) {
                halves.resize(numbers.len(), f16::ZERO);
                back.resize(numbers.len(), 0.0);
                halves.convert_from_f32_slice(numbers);
                halves.convert_to_f32_slice(&mut back);
                // Writes are rounded as they are bound, but the log must not depend on that.
                if back[..] == numbers[..] {
                    places.push((row, id.0, numbers.len()));
                    bytes.extend(halves.iter().flat_map(|half| half.to_le_bytes()));
                }
            }
        }
        (bytes.len() >= MIN_NUMBERS * size_of::<f16>()).then(|| {
            let mut entry = whole.clone();
            places
                .iter()
                .for_each(|&(row, id, _)| entry.as_mut().upserts[row].vectors.remove(VectorId(id)));
            Self { places, halves: bytes.into(), entry }
        })
    }

    /// What its vectors take as they are stored.
    pub fn vector_bytes(&self) -> usize {
        self.halves.len()
    }

    pub fn into_entry(self) -> Result<E, Damaged> {
        let Self { places, halves: bytes, mut entry } = self;
        let misfit = || Damaged::new("an entry's vectors do not fit its rows");
        let (mut rest, mut halves) = (&bytes[..], Vec::new());
        for (row, id, dimensions) in places {
            let own =
                rest.split_off(..dimensions.saturating_mul(size_of::<f16>())).ok_or_else(misfit)?;
            halves.clear();
            halves.extend(own.as_chunks().0.iter().copied().map(f16::from_le_bytes));
            let document = entry.as_mut().upserts.get_mut(row).ok_or_else(misfit)?;
            document.vectors.set(VectorId(id), Vector(halves.to_f32_vec().into()));
        }
        if rest.is_empty() { Ok(entry) } else { Err(misfit()) }
    }
}
