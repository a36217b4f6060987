//! Refuses a row that no indexer could be relied on to index, under whatever options it gets later.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use freshet_governor::{Scratch, spend};

use super::limits::{MAX_ARRAY_ELEMENTS, MAX_ROW_TEXT_BYTES, MAX_ROW_WORDS};
use crate::text::{Analysis, MAX_JOINS, Tokenizer};
use crate::{Document, Error};

/// Many different words take four bytes each at least, so a shorter text cannot have too many.
const UNCOUNTED_BYTES: usize = 4 * MAX_ROW_WORDS;
/// A spaced letter takes two bytes and starts seven joins, so a shorter text cannot have too many.
const UNJOINED_BYTES: usize = MAX_JOINS / 4;
/// Hashes are collected up to this many, and then their repeats are removed.
const MAX_HASHES: usize = MAX_ROW_WORDS * 3 / 2;
/// A word that is still in a table of this many recent ones is not collected again, which spares most sorting.
const RECENT_HASHES: usize = 1 << 16;
const SORTING_NANOS_PER_HASH: u64 = 30;

/// Checks a row against every limit on one row. Binding does so for each upsert, whichever way that takes into the
/// namespace. Whoever applies a patch must, since patches can make a row larger than any one request was.
pub fn check_row(row: &Document) -> Result<(), Error> {
    check_row_arrays(row)?;
    check_row_text(row)
}

/// Checks a row against [`MAX_ROW_TEXT_BYTES`], [`MAX_ROW_WORDS`] and [`MAX_JOINS`].
fn check_row_text(row: &Document) -> Result<(), Error> {
    let bytes: usize = row.attributes.iter().flat_map(|(_, it)| it.texts()).map(str::len).sum();
    // Other options only drop words, or make them alike.
    let tokenizers = [Tokenizer::WordV4, Tokenizer::Legal, Tokenizer::Whitespace];
    let (legal, mut values) = (Analysis::unfiltered(Tokenizer::Legal), row.attributes.iter());
    let (limit, what) = if bytes > MAX_ROW_TEXT_BYTES {
        (MAX_ROW_TEXT_BYTES, "bytes")
    } else if bytes > UNCOUNTED_BYTES && tokenizers.into_iter().any(|it| has_too_many(row, it)) {
        (MAX_ROW_WORDS, "different words")
    } else if bytes > UNJOINED_BYTES && values.any(|(_, it)| legal.has_too_many_joins(it.texts())) {
        (MAX_JOINS, "ways to join spaced letters, such as `U. S. C.`")
    } else {
        return Ok(());
    };
    Err(Error::TooLarge(format!("the strings of one row have more than {limit} {what}: split it")))
}

/// Checks a row against [`MAX_ARRAY_ELEMENTS`], which patches with `$add` could pass little by little.
fn check_row_arrays(row: &Document) -> Result<(), Error> {
    if row.attributes.iter().any(|(_, value)| value.elements().len() > MAX_ARRAY_ELEMENTS) {
        return Err(Error::TooLarge(format!(
            "an array may have at most {MAX_ARRAY_ELEMENTS} elements"
        )));
    }
    Ok(())
}

/// A word counts once for each attribute that has it, since each has an index of its own.
fn has_too_many(row: &Document, tokenizer: Tokenizer) -> bool {
    let analysis = Analysis::unfiltered(tokenizer);
    let _memory = Scratch::of((MAX_HASHES * size_of::<u64>()) as u64);
    let (mut hashes, mut is_over) = (Vec::with_capacity(MAX_HASHES), false);
    let are_too_many = |hashes: &mut Vec<u64>| {
        spend(hashes.len() as u64 * SORTING_NANOS_PER_HASH);
        hashes.sort_unstable();
        hashes.dedup();
        hashes.len() > MAX_ROW_WORDS
    };
    let mut recent = vec![0; RECENT_HASHES];
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    for (attribute, value) in &row.attributes {
        analysis.tokenize(value.texts(), |token| {
            let hash = hasher.hash_one((attribute.0, token.text));
            let is_recent =
                std::mem::replace(&mut recent[hash as usize % RECENT_HASHES], hash) == hash;
            if !is_over && !is_recent {
                hashes.push(hash);
                is_over = hashes.len() == MAX_HASHES && are_too_many(&mut hashes);
            }
        });
    }
    is_over || are_too_many(&mut hashes)
}
