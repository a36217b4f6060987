//! How a [digest](super::digest) keeps a key's first answer for a day: its status and its counts.
//!
//! A trace has room for one *word* of 32 bits, so an answer takes several, and most take two. The first is filed under
//! the key. The others are filed under the key and the request together, so another request under that key finds
//! none of them. A word is a tag and seven hexadecimal digits. A digit has three bits of a number, low ones first,
//! and a fourth which says that more follow.

use freshet_model::{Affected, Error, Name, WriteOutcome};

use super::encrypted_answers::refusal_alias;
use super::receipt::{Effect, KeptAnswer, Kind, Receipt, Refusal, RequestHash, ids_of};

const DIGITS_PER_WORD: usize = 7;
const TAG_SHIFT: usize = 4 * DIGITS_PER_WORD;
/// With either tag, a word is neither [`Effect::UNKNOWN`] nor [`Effect::NOTHING`].
const MORE: u32 = 1;
const LAST: u32 = 2;
/// Enough for five numbers of 64 bits.
const MAX_WORDS: usize = 16;

/// The first number has a bit for each kind of operation that was used, and then this one.
const ROWS_REMAINING: u64 = 8;
/// Or it is one of these, and the only one.
const INVALID: u64 = 16;
const WRONG_SHAPE: u64 = 17;
const NOT_FOUND: u64 = 18;
const TOO_LARGE: u64 = 19;
const OVER_QUOTA: u64 = 20;
const NAME_IN_USE: u64 = 21;
const CONDITION_FAILED: u64 = 22;

impl Receipt {
    /// The hashes that a late resend would look for, with what it would find. None if it could stop no resend.
    pub fn changes(&self) -> Vec<(RequestHash, Effect)> {
        match self.kind {
            Kind::Keyed { key, ref answer } => match *answer {
                KeptAnswer::Plain { request: RequestHash::DEFERRED, .. }
                | KeptAnswer::Encrypted { request: RequestHash::DEFERRED, .. } => Vec::new(),
                KeptAnswer::Plain { request, ref answer }
                    if let Some(words) = words(key, request, answer) =>
                {
                    words
                }
                _ => vec![(key, Effect::UNKNOWN)],
            },
            // It has overtaken a resend. A first attempt with no key is never looked up.
            Kind::Numbered { request, retry_count: 2.., effect: None } => {
                vec![(request, Effect::NOTHING)]
            }
            Kind::Numbered { request, effect, .. } => Vec::from_iter(Some(request).zip(effect)),
            Kind::Gap(_) => Vec::new(),
        }
    }

    /// What to save beside a refusal that is about to be encrypted, so that a digest still learns its status.
    /// Each is one word, filed under a hash that does not give the key away.
    pub fn kind_of_refusal(&self) -> Vec<Self> {
        let Kind::Keyed { key, answer: KeptAnswer::Plain { request, ref answer } } = self.kind
        else {
            return Vec::new();
        };
        let is_wanted = answer.is_err() && self.may_hold_ids() && request != RequestHash::DEFERRED;
        let words = is_wanted.then(|| words(refusal_alias(key), request, answer)).flatten();
        let receipt = |(request, word)| Self {
            issued: self.issued,
            kind: Kind::Numbered { request, retry_count: 0, effect: Some(word) },
        };
        words.into_iter().flatten().map(receipt).collect()
    }
}

/// The words of an answer, each with the hash that it is filed under. `None` if counts do not tell all of it.
fn words(
    key: RequestHash,
    request: RequestHash,
    answer: &Result<WriteOutcome, Refusal>,
) -> Option<Vec<(RequestHash, Effect)>> {
    let mut digits = Vec::new();
    for mut number in numbers(answer)? {
        while number >= 8 {
            digits.push(8 | (number & 7) as u32);
            number >>= 3;
        }
        digits.push(number as u32);
    }
    // It takes a second word to tell the request.
    let count = digits.len().div_ceil(DIGITS_PER_WORD).max(2);
    digits.resize(count * DIGITS_PER_WORD, 0);
    let word = |(index, digits): (usize, &[u32])| {
        let tag = if index + 1 < count { MORE } else { LAST };
        let word = digits.iter().rev().fold(tag, |word, digit| word << 4 | digit);
        (hash_of_word(key, request, index), Effect(word))
    };
    Some(digits.chunks(DIGITS_PER_WORD).enumerate().map(word).collect())
}

fn numbers(answer: &Result<WriteOutcome, Refusal>) -> Option<Vec<u64>> {
    let outcome = match answer {
        Ok(outcome) if ids_of(outcome).next().is_none() => outcome,
        Err(Refusal::Invalid(_)) => return Some(vec![INVALID]),
        Err(Refusal::WrongShape(_)) => return Some(vec![WRONG_SHAPE]),
        Err(Refusal::NotFound(_)) => return Some(vec![NOT_FOUND]),
        Err(Refusal::TooLarge(_)) => return Some(vec![TOO_LARGE]),
        Err(Refusal::OverQuota(_)) => return Some(vec![OVER_QUOTA]),
        Err(Refusal::NameInUse(_)) => return Some(vec![NAME_IN_USE]),
        Err(Refusal::ConditionFailed) => return Some(vec![CONDITION_FAILED]),
        Ok(_) | Err(Refusal::KeyRefused(_) | Refusal::Damaged(_)) => return None,
    };
    let mut numbers =
        vec![u64::from(outcome.rows_remaining) * ROWS_REMAINING, outcome.logical_bytes];
    for (bit, kind) in [&outcome.upserted, &outcome.patched, &outcome.deleted].iter().enumerate() {
        if let Some(affected) = kind {
            numbers[0] |= 1 << bit;
            numbers.push(affected.rows);
        }
    }
    Some(numbers)
}

fn hash_of_word(key: RequestHash, request: RequestHash, index: usize) -> RequestHash {
    if index == 0 { key } else { RequestHash((key.0 ^ request.0).wrapping_add(index as u128)) }
}

/// An answer that is being read back, a word at a time.
pub struct BriefAnswer(Vec<u32>);

impl BriefAnswer {
    /// `None` unless what was found under a key is the first word of its answer.
    pub fn begin(Effect(word): Effect) -> Option<Self> {
        (word >> TAG_SHIFT == MORE).then(|| Self(vec![word]))
    }

    /// Where the next word is filed, if there is one.
    pub fn next_hash(&self, key: RequestHash, request: RequestHash) -> Option<RequestHash> {
        (self.0.last()? >> TAG_SHIFT == MORE).then(|| hash_of_word(key, request, self.0.len()))
    }

    /// Adds what was found there. False if that is no word, as when its digest is lost.
    pub fn push(&mut self, Effect(word): Effect) -> bool {
        self.0.push(word);
        matches!(word >> TAG_SHIFT, MORE | LAST) && self.0.len() <= MAX_WORDS
    }

    /// The answer to a change of the namespace `name`. `None` if the words make no sense.
    pub fn finish(self, name: &Name) -> Option<Result<WriteOutcome, Error>> {
        let digits_of = |word: u32| (0..DIGITS_PER_WORD).map(move |index| word >> (4 * index) & 15);
        let mut digits = self.0.into_iter().flat_map(digits_of);
        let mut next = || {
            let (mut number, mut shift) = (0, 0);
            loop {
                let digit = digits.next()?;
                number |= u64::from(digit & 7).checked_shl(shift)?;
                shift += 3;
                if digit < 8 {
                    return Some(number);
                }
            }
        };
        let text = || "this change was refused when it was first sent with this key".to_owned();
        let shape = match next()? {
            shape @ ..INVALID => shape,
            INVALID => return Some(Err(Error::Invalid(text()))),
            WRONG_SHAPE => return Some(Err(Error::WrongShape(text()))),
            NOT_FOUND => return Some(Err(Error::NotFound(name.to_string()))),
            TOO_LARGE => return Some(Err(Error::TooLarge(text()))),
            OVER_QUOTA => return Some(Err(Error::OverQuota(text()))),
            NAME_IN_USE => return Some(Err(Error::NameInUse(name.to_string()))),
            CONDITION_FAILED => return Some(Err(Error::ConditionFailed)),
            _ => return None,
        };
        let (logical_bytes, rows_remaining) = (next()?, shape & ROWS_REMAINING != 0);
        let mut outcome = WriteOutcome { logical_bytes, rows_remaining, ..WriteOutcome::default() };
        let kinds = [&mut outcome.upserted, &mut outcome.patched, &mut outcome.deleted];
        for (_, kind) in kinds.into_iter().enumerate().filter(|(bit, _)| shape >> bit & 1 == 1) {
            *kind = Some(Affected { rows: next()?, ids: Vec::new() });
        }
        Some(Ok(outcome))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use freshet_model::{Id, Scalar};

    use super::*;

    const KEY: RequestHash = RequestHash(7 << 20);
    const REQUEST: RequestHash = RequestHash(9 << 40);

    fn outcome(rows: [Option<u64>; 3], logical_bytes: u64, rows_remaining: bool) -> WriteOutcome {
        let [upserted, patched, deleted] = rows.map(|it| Some(Affected { rows: it?, ids: vec![] }));
        WriteOutcome {
            upserted,
            patched,
            deleted,
            rows_remaining,
            logical_bytes,
            ..Default::default()
        }
    }

    fn read_back(
        answer: &Result<WriteOutcome, Refusal>,
        request: RequestHash,
    ) -> Option<Result<WriteOutcome, Error>> {
        let words = BTreeMap::from_iter(words(KEY, REQUEST, answer)?);
        let mut brief = BriefAnswer::begin(words[&KEY])?;
        while let Some(hash) = brief.next_hash(KEY, request) {
            assert!(brief.push(*words.get(&hash)?));
        }
        brief.finish(&Name::new("name").unwrap())
    }

    #[test]
    fn counts_of_any_size_come_back_but_only_to_their_own_request() {
        let sizes = (0..64).flat_map(|bit| [1 << bit, u64::MAX >> bit]).chain([0]).map(|it| {
            [outcome([Some(it); 3], it, true), outcome([None, Some(it), None], 5, false)]
        });
        for outcome in sizes.flatten().chain([WriteOutcome::default()]) {
            assert_eq!(read_back(&Ok(outcome.clone()), REQUEST), Some(Ok(outcome.clone())));
            assert_eq!(read_back(&Ok(outcome), RequestHash(1)), None);
        }
    }

    #[test]
    fn a_refusal_keeps_its_status_and_none_of_its_text() {
        let answer = read_back(&Err(Refusal::Invalid("secret".into())), REQUEST);
        assert!(matches!(answer, Some(Err(Error::Invalid(text))) if !text.contains("secret")));
    }

    #[test]
    fn an_answer_that_lists_ids_is_not_kept() {
        let deleted = Some(Affected { rows: 1, ids: vec![Id(Scalar::Uint(1))] });
        assert_eq!(words(KEY, REQUEST, &Ok(WriteOutcome { deleted, ..Default::default() })), None);
    }

    #[test]
    fn an_ordinary_answer_is_stored_as_two_words() {
        let words = words(KEY, REQUEST, &Ok(outcome([Some(1000), None, None], 0o1234567, false)));
        let second = RequestHash((KEY.0 ^ REQUEST.0) + 1);
        assert_eq!(words, Some(vec![(KEY, Effect(0x1abc_def1)), (second, Effect(0x2001_fd81))]));
    }
}
