//! Which of its inputs' text indexes a merge reads, so as to [merge](super::merge) them.
//!
//! It analyses an attribute's texts afresh if any input lacks an index of today's analysis. So it does
//! if it keeps little of its inputs, as one share of a widely split merge does, since an index can only
//! be read whole.

use freshet_format::{Block, Damaged, ReadError, Round};
use freshet_model::AttributeId;

use super::extent::Extent;
use super::lengths::Lengths;
use super::stored::{StoredParts, StoredText};
use crate::blocks::Blocks;
use crate::dictionary::Dictionary;
use crate::key::Key;

/// What a merge knows of one input before it reads any rows.
pub(crate) struct TextInput<'a> {
    /// Its indexes that have the analysis which the schema asks for, in ascending order of attribute.
    pub current: Vec<(AttributeId, &'a StoredText)>,
    pub blocks: Blocks<'a>,
    /// The attributes that some row holds.
    pub populated: &'a [AttributeId],
    /// The rows that the merge takes, ascending.
    pub live: &'a [u32],
}

/// One attribute's index in one input, with all its blocks.
pub(crate) struct OldIndex<'a> {
    pub(super) attribute: AttributeId,
    /// The input's place among those of the merge, and the rows that are taken from it.
    pub(super) source: u32,
    pub(super) live: &'a [u32],
    pub(super) stored: &'a StoredText,
    pub(super) lengths: Lengths,
    pub(super) tokens: OldLexicon<'a>,
    pub(super) spans: OldLexicon<'a>,
    pub(super) unstemmed: OldLexicon<'a>,
}

/// The default has no terms.
#[derive(Default)]
pub(super) struct OldLexicon<'a> {
    dictionary: Option<(&'a Dictionary, Vec<Block>)>,
    /// End to end, in the order of their terms.
    pub lists: Extent,
    pub positions: Extent,
}

/// Reads all of some attributes' indexes. Up to `spare_bytes` of them are for rows that are not taken.
pub(crate) fn read_reusable<'a>(
    attributes: impl Iterator<Item = AttributeId>,
    inputs: &[TextInput<'a>],
    mut spare_bytes: u64,
) -> Result<Vec<OldIndex<'a>>, ReadError> {
    let (mut round, mut read) = (Round::default(), Vec::new());
    for attribute in attributes {
        let holders = inputs.iter().zip(0..).filter(|(input, _)| {
            !input.live.is_empty() && input.populated.binary_search(&attribute).is_ok()
        });
        let indexes = holders.map(|(input, source)| {
            let place = input.current.binary_search_by_key(&attribute, |(id, _)| *id).ok()?;
            Some((input, source, input.current[place].1))
        });
        let Some(indexes) = indexes.collect::<Option<Vec<_>>>() else { continue };
        let unused = indexes.iter().map(|(input, _, index)| unused_bytes(index, input.live));
        let Some(left) = spare_bytes.checked_sub(unused.sum()) else { continue };
        spare_bytes = left;
        for (input, source, index) in indexes {
            read.extend(round.attempt(OldIndex::read(attribute, source, input, index))?);
        }
    }
    round.finish().map(|()| read)
}

fn unused_bytes(index: &StoredText, live: &[u32]) -> u64 {
    let rows = u64::from(index.rows());
    (u128::from(index.stored_bytes()) * u128::from(rows - live.len() as u64) / u128::from(rows))
        as u64
}

impl<'a> OldIndex<'a> {
    fn read(
        attribute: AttributeId,
        source: u32,
        &TextInput { blocks, live, .. }: &TextInput<'a>,
        stored: &'a StoredText,
    ) -> Result<Self, ReadError> {
        // So that all that is missing is noted at once.
        blocks.get_all(&Vec::from_iter(stored.blocks()))?;
        let [spans, unstemmed] = [&stored.spans, &stored.unstemmed]
            .map(|it| it.as_ref().map(|it| OldLexicon::read(it.parts(), blocks)).transpose());
        Ok(Self {
            attribute,
            source,
            live,
            stored,
            lengths: stored.lengths(blocks)?,
            tokens: OldLexicon::read(stored.tokens(), blocks)?,
            spans: spans?.unwrap_or_default(),
            unstemmed: unstemmed?.unwrap_or_default(),
        })
    }
}

impl<'a> OldLexicon<'a> {
    fn read(parts: StoredParts<'a>, blocks: Blocks<'_>) -> Result<Self, ReadError> {
        let StoredParts { dictionary, lists, positions } = parts;
        let [lists, positions] = [lists, positions].map(|it| it.read(0..it.bytes as usize, blocks));
        let dictionary = Some((dictionary, blocks.get_all(&dictionary.pages)?));
        Ok(Self { dictionary, lists: lists?, positions: positions? })
    }

    /// In strictly ascending order.
    pub fn terms(&self) -> Result<Vec<&[u8]>, Damaged> {
        let Some((dictionary, pages)) = &self.dictionary else { return Ok(Vec::new()) };
        let mut terms = Vec::new();
        for (number, block) in pages.iter().enumerate() {
            let keys = dictionary.page(number, block)?.keys;
            for place in 0..keys.len() {
                match keys.get(place)? {
                    Key::Bytes(term) if terms.last() < Some(&term) => terms.push(term),
                    _ => return Err(Damaged::new("terms out of order")),
                }
            }
        }
        Ok(terms)
    }
}
