//! A key's answer as the [table](super::table) holds it.
//!
//! Nearly every key is that of an SDK's deferred write, whose answer is a few small numbers. A busy namespace has
//! over a million, so those take no room for the ids, the refusal and the request's hash that they lack.

use std::borrow::Cow;

use freshet_model::{Affected, WriteOutcome};
use freshet_storage::receipts::{KeptAnswer, RequestHash};

/// Stands for a kind of operation that the write did not use.
const UNUSED: u16 = u16::MAX;

pub(super) enum CompactAnswer {
    /// The rows that a deferred write upserted, patched and deleted, and their size.
    Counts {
        rows: [u16; 3],
        logical_bytes: u32,
    },
    Whole(Box<KeptAnswer>),
}

impl CompactAnswer {
    pub fn new(answer: KeptAnswer) -> Self {
        // Whatever an outcome may come to hold, it is cut down only if it can be given back.
        let counts = Self::counts_of(&answer).filter(|it| *it.expand() == answer);
        counts.unwrap_or_else(|| Self::Whole(Box::new(answer)))
    }

    fn counts_of(answer: &KeptAnswer) -> Option<Self> {
        let KeptAnswer::Plain { answer: Ok(outcome), .. } = answer else { return None };
        let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted];
        let rows = kinds.map(|kind| kind.as_ref().map_or(UNUSED, |it| it.rows as u16));
        Some(Self::Counts { rows, logical_bytes: outcome.logical_bytes as u32 })
    }

    pub fn expand(&self) -> Cow<'_, KeptAnswer> {
        let (rows, logical_bytes) = match *self {
            Self::Counts { rows, logical_bytes } => (rows, logical_bytes.into()),
            Self::Whole(ref answer) => return Cow::Borrowed(answer),
        };
        let [upserted, patched, deleted] = rows
            .map(|rows| (rows != UNUSED).then(|| Affected { rows: rows.into(), ids: Vec::new() }));
        let outcome =
            WriteOutcome { upserted, patched, deleted, logical_bytes, ..WriteOutcome::default() };
        Cow::Owned(KeptAnswer::Plain { request: RequestHash::DEFERRED, answer: Ok(outcome) })
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::{Id, Scalar};

    use super::*;

    #[test]
    fn every_answer_is_given_back_and_only_a_usual_deferred_one_is_cut_down() {
        let affected = |rows, ids| Some(Affected { rows, ids });
        let usual = WriteOutcome {
            upserted: affected(3, vec![]),
            deleted: affected(0, vec![]),
            logical_bytes: 2_000,
            ..WriteOutcome::default()
        };
        let deferred = RequestHash::DEFERRED;
        let cases = [
            (deferred, usual.clone()),
            (RequestHash(1), usual.clone()),
            (deferred, WriteOutcome { patched: affected(UNUSED.into(), vec![]), ..usual.clone() }),
            (deferred, WriteOutcome { patched: affected(1 << 16, vec![]), ..usual.clone() }),
            (deferred, WriteOutcome { logical_bytes: 1 << 32, ..usual.clone() }),
            (deferred, WriteOutcome { rows_remaining: true, ..usual.clone() }),
            (deferred, WriteOutcome { patched: affected(1, vec![Id(Scalar::Uint(7))]), ..usual }),
        ];
        for (case, (request, outcome)) in cases.into_iter().enumerate() {
            let answer = KeptAnswer::Plain { request, answer: Ok(outcome) };
            let compact = CompactAnswer::new(answer.clone());
            assert_eq!(*compact.expand(), answer);
            assert_eq!(matches!(compact, CompactAnswer::Counts { .. }), case == 0);
        }
    }
}
