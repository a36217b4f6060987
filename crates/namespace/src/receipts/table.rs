//! A namespace's receipts in memory. It forgets none within its window, and is bounded in size.
//!
//! Every write from an SDK leaves a receipt, so a busy namespace has over a million. They are kept
//! by the *span* of time in which they were issued, and a span is dropped whole. That spares each
//! receipt a place in a second index, by age.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use freshet_model::Error;
use freshet_storage::age::Age;
use freshet_storage::receipts::{Effect, Gap, KeptAnswer, Kind, Receipt, RequestHash};

use super::compact_answer::CompactAnswer;
use super::identity::Identity;

/// The memory for keys, and as much again for retry counts, so that neither crowds the other out.
/// With the default window, that is enough for 4,200 of clients' own keys or 11,000 deferred writes a second,
/// and for 11,000 counts.
const MAX_BYTES: usize = 256 << 20;

/// A look-up searches every span, and a receipt's memory is freed up to one span late.
pub(crate) const SPANS_PER_WINDOW: u32 = 10;

/// The hash is in halves, since a `u128` would be padded.
type CountKey = ([u64; 2], u8);
/// When it was issued, and its effect if it was applied.
type Count = (Age, Option<Effect>);
/// A B-tree's nodes are about two thirds full.
const COUNT_BYTES: usize = size_of::<(CountKey, Count)>() * 3 / 2;
const COMPACT_KEY_BYTES: usize = size_of::<(RequestHash, (Age, CompactAnswer))>() * 3 / 2;

pub(crate) struct ReceiptTable {
    window: Duration,
    /// By the age at which each ends.
    spans: BTreeMap<Age, Span>,
    /// When the last receipt was issued that is missing.
    end_of_gap: Option<Age>,
    /// When receipts last went missing that had expired.
    expired_gap: Option<Age>,
    /// When the latest of all was issued.
    pub last_issued: Option<Age>,
}

#[derive(Default)]
struct Span {
    keys: BTreeMap<RequestHash, (Age, CompactAnswer)>,
    key_bytes: usize,
    counts: BTreeMap<CountKey, Count>,
    /// 32 bits of each hash in those two. Nearly every look-up finds nothing, and in a busy namespace it
    /// would otherwise miss the processor's caches at several levels of each span's trees.
    prints: foldhash::HashSet<u32>,
}

fn print_of(RequestHash(hash): RequestHash) -> u32 {
    hash as u32
}

fn count_key(RequestHash(hash): RequestHash, retry_count: u8) -> CountKey {
    ([(hash >> 64) as u64, hash as u64], retry_count)
}

/// The refusal of an attempt for whose receipt there is no room.
pub(crate) fn full() -> Error {
    let reason =
        "too many recent writes are being remembered: send larger batches, or ask for fewer ids";
    Error::Overloaded { reason: reason.into(), retry_after: Duration::from_secs(1) }
}

/// The same for a receipt whose ids take `bytes`, where one key can have `limit_bytes`.
pub(crate) fn no_room_for(bytes: u64, limit_bytes: u64) -> Error {
    if bytes <= limit_bytes {
        return full();
    }
    Error::TooLarge(format!(
        "remembering the affected ids takes {bytes} bytes, more than the {limit_bytes} that the \
         node's --memory allows one key: write fewer rows at a time"
    ))
}

impl ReceiptTable {
    pub fn new(window: Duration) -> Self {
        Self {
            window,
            spans: BTreeMap::new(),
            end_of_gap: None,
            expired_gap: None,
            last_issued: None,
        }
    }

    /// What became of the latest request under this key.
    pub fn keyed(&self, key: RequestHash, now: Age) -> Option<Cow<'_, KeptAnswer>> {
        let (issued, answer) = self.spans_with(key).rev().find_map(|span| span.keys.get(&key))?;
        (!self.is_expired(*issued, now)).then(|| answer.expand())
    }

    /// The spans that may have a receipt under `hash`.
    fn spans_with(&self, hash: RequestHash) -> impl DoubleEndedIterator<Item = &Span> {
        self.spans.values().filter(move |span| span.prints.contains(&print_of(hash)))
    }

    /// Whether receipts are missing that would not have expired yet.
    pub fn has_gap(&self, now: Age) -> bool {
        self.end_of_gap.is_some_and(|issued| !self.is_expired(issued, now))
    }

    /// Whether older ones have gone missing within the window.
    pub fn has_expired_gap(&self, now: Age) -> bool {
        self.expired_gap.is_some_and(|issued| !self.is_expired(issued, now))
    }

    /// When the last missing receipt was issued.
    pub fn end_of_gap(&self) -> Option<Age> {
        self.end_of_gap
    }

    /// The counts with which `request` was answered, and the effects of those that were applied.
    pub fn numbered(
        &self,
        request: RequestHash,
        now: Age,
    ) -> impl Iterator<Item = (u8, Option<Effect>)> {
        self.dated(request, now).map(|(retry_count, (_, effect))| (retry_count, effect))
    }

    /// The same, with when each was issued.
    pub fn dated(&self, request: RequestHash, now: Age) -> impl Iterator<Item = (u8, Count)> {
        let counts = move || count_key(request, 0)..=count_key(request, u8::MAX);
        let all = self.spans_with(request).flat_map(move |span| span.counts.range(counts()));
        all.filter(move |(_, (issued, _))| !self.is_expired(*issued, now))
            .map(|(&(_, retry_count), &count)| (retry_count, count))
    }

    /// Forgetting early would break the promise, so a full table refuses instead.
    pub fn check_room(&self, identity: Identity) -> Result<(), Error> {
        let bytes = |span: &Span| match identity {
            Identity::Keyed { .. } => span.key_bytes,
            Identity::Numbered { .. } | Identity::Plain { .. } => span.counts.len() * COUNT_BYTES,
        };
        if self.spans.values().map(bytes).sum::<usize>() < MAX_BYTES { Ok(()) } else { Err(full()) }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> u64 {
        let bytes = |span: &Span| (span.key_bytes + span.counts.len() * COUNT_BYTES) as u64;
        self.spans.values().map(bytes).sum()
    }

    /// Receipts may come in any order, but one with an answer must come before its outline.
    pub fn remember(&mut self, receipt: Receipt) {
        let (bytes, Receipt { issued, kind }) = (receipt.memory_bytes(), receipt);
        self.last_issued = self.last_issued.max(Some(issued));
        let span = self.spans.entry(self.end_of_span(issued)).or_default();
        match kind {
            Kind::Keyed { key, answer } => {
                if span.keys.get(&key).is_none_or(|(known, _)| *known < issued) {
                    let answer = CompactAnswer::new(answer);
                    span.key_bytes += match answer {
                        CompactAnswer::Counts { .. } => COMPACT_KEY_BYTES,
                        CompactAnswer::Whole(_) => bytes,
                    };
                    span.keys.insert(key, (issued, answer));
                    span.prints.insert(print_of(key));
                }
            }
            Kind::Numbered { request, retry_count, effect } => {
                span.prints.insert(print_of(request));
                let known =
                    span.counts.entry(count_key(request, retry_count)).or_insert((issued, effect));
                // Two calls of the same bytes. If either was applied, a resend may belong to that one.
                *known =
                    (known.0.max(issued), known.1.into_iter().chain(effect).reduce(Effect::or));
            }
            Kind::Gap(Gap::Expired) => self.expired_gap = self.expired_gap.max(Some(issued)),
            Kind::Gap(_) => self.end_of_gap = self.end_of_gap.max(Some(issued)),
        }
    }

    fn end_of_span(&self, issued: Age) -> Age {
        let length = (self.window / SPANS_PER_WINDOW).as_nanos().max(1);
        issued + Duration::from_nanos((length - issued.0.as_nanos() % length) as u64)
    }

    pub fn is_expired(&self, issued: Age, now: Age) -> bool {
        issued + self.window <= now
    }

    /// Frees the spans whose receipts have all expired.
    pub fn expire(&mut self, now: Age) {
        while self.spans.first_key_value().is_some_and(|(end, _)| self.is_expired(*end, now)) {
            self.spans.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_model::{Affected, Id, Scalar, WriteOutcome};

    use super::*;
    use crate::receipts::identity::KeyOrigin;

    const WINDOW: Duration = Duration::from_secs(300);
    const KEYED: Identity = Identity::Keyed {
        key: RequestHash(3),
        is_key_random: false,
        request: RequestHash(4),
        origin: KeyOrigin::Client,
    };
    const NUMBERED: Identity = Identity::Numbered {
        request: RequestHash(4),
        retry_count: 0,
        may_be_copied: false,
        mark: None,
    };

    #[test]
    fn a_table_that_is_full_of_keys_refuses_only_keys_until_they_expire() {
        let table = &mut ReceiptTable::new(WINDOW);
        let ids = vec![Id(Scalar::Uint(0)); MAX_BYTES / size_of::<Id>()];
        let deleted = Some(Affected { rows: 0, ids });
        let answer = Ok(WriteOutcome { deleted, ..WriteOutcome::default() });
        let answer = KeptAnswer::Plain { request: RequestHash(1), answer };
        table.remember(Receipt {
            issued: Age::default(),
            kind: Kind::Keyed { key: RequestHash(2), answer },
        });
        assert!(matches!(table.check_room(KEYED), Err(Error::Overloaded { .. })));
        assert_eq!(table.check_room(NUMBERED), Ok(()));
        table.expire(Age(WINDOW + WINDOW / SPANS_PER_WINDOW));
        assert_eq!(table.check_room(KEYED), Ok(()));
    }

    #[test]
    fn there_is_room_for_twice_the_reference_rate_of_deferred_writes() {
        let table = &mut ReceiptTable::new(WINDOW);
        let upserted = Some(Affected { rows: 3, ids: Vec::new() });
        let answer = Ok(WriteOutcome { upserted, ..WriteOutcome::default() });
        let answer = KeptAnswer::Plain { request: RequestHash::DEFERRED, answer };
        for key in (0..8_000).map(RequestHash) {
            let kind = Kind::Keyed { key, answer: answer.clone() };
            table.remember(Receipt { issued: Age::default(), kind });
        }
        assert_eq!(table.keyed(RequestHash(7), Age::default()).as_deref(), Some(&answer));
        let seconds_held = (WINDOW + WINDOW / SPANS_PER_WINDOW).as_secs();
        assert!(table.bytes() * seconds_held < MAX_BYTES as u64);
    }

    #[test]
    fn there_is_room_for_the_reference_rate_with_keys_and_for_twice_that_without() {
        let held = 4_000 * (WINDOW + WINDOW / SPANS_PER_WINDOW).as_secs() as usize;
        assert!(held * size_of::<Receipt>() < MAX_BYTES && 2 * held * COUNT_BYTES < MAX_BYTES);
    }
}
