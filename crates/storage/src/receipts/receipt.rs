//! One receipt, in each of its three kinds.

use bytes::Bytes;
use freshet_format::encoding;
use freshet_model::{Error, Id, WriteOutcome};
use serde::{Deserialize, Serialize};

use crate::age::Age;

/// A refusal may quote its request, and its repeats get only this much of it.
const MAX_REFUSAL_BYTES: usize = 1024;

/// A SHA-256, cut to 128 bits, of an idempotency key or of a whole request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestHash(pub u128);

impl RequestHash {
    /// Stands for the request of a deferred change. Its token expires before its receipt, so it needs no digest.
    pub const DEFERRED: Self = Self(0);
}

/// Why some receipts cannot be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    /// They did not fit its node.
    NoRoom,
    /// The bucket has lost or damaged them, or refuses the key that they are under.
    Lost,
    /// They had all expired, so only a digest lacks them.
    Expired,
}

/// What is remembered of one attempt at a change, or of several that are lost.
#[derive(Clone, Debug, PartialEq)]
pub struct Receipt {
    /// When it was sequenced.
    pub issued: Age,
    /// How its duplicates are recognised, and what became of it.
    pub kind: Kind,
}

/// See [`Receipt::kind`].
#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    /// It carried an idempotency key.
    Keyed {
        /// A hash of that.
        key: RequestHash,
        /// What its client was told.
        answer: KeptAnswer,
    },
    /// It carried a retry count, and no key.
    Numbered {
        /// The hash of the whole request.
        request: RequestHash,
        /// How many attempts came before it.
        retry_count: u8,
        /// `None` if it changed nothing.
        effect: Option<Effect>,
    },
    /// Stands for receipts that a deletion could not keep, of which none was issued later.
    Gap(Gap),
}

/// The answer that is owed to a key's other attempts.
#[derive(Clone, Debug, PartialEq)]
pub enum KeptAnswer {
    /// As it was given.
    Plain {
        /// The hash of the whole request.
        request: RequestHash,
        /// The outcome or the refusal.
        answer: Result<WriteOutcome, Refusal>,
    },
    /// The same, but [only the key can read it](crate::receipts::encrypted_answers).
    Encrypted {
        /// The hash of the whole request.
        request: RequestHash,
        /// The outcome or the refusal.
        answer: Bytes,
        /// Whether nobody could guess the key.
        is_key_random: bool,
    },
    /// No attempt can be matched with it, so it stops them all and answers none. Its outcome is empty
    /// if a deletion had no room for it.
    OfUnknownRequest(WriteOutcome),
}

/// A checksum of what a write told its client that it did, which holds none of the ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect(pub(super) u32);

impl Effect {
    /// Stands for an effect that was not recorded, or for several that differ.
    pub const UNKNOWN: Self = Self(0);

    /// Stands for an attempt that ended its call with no change, while an earlier one may be on its way.
    pub const NOTHING: Self = Self(u32::MAX);

    /// Never [`Self::UNKNOWN`] or [`Self::NOTHING`].
    pub fn of(outcome: &WriteOutcome) -> Self {
        let WriteOutcome { upserted, patched, deleted, rows_remaining, .. } = outcome;
        let mut bytes = Vec::new();
        encoding::write(&(upserted, patched, deleted, rows_remaining), &[], &mut bytes);
        Self(crc32fast::hash(&bytes).clamp(Self::UNKNOWN.0 + 1, Self::NOTHING.0 - 1))
    }

    /// Stands for either of the two.
    pub fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::NOTHING, effect) | (effect, Self::NOTHING) => effect,
            _ if self == other => self,
            _ => Self::UNKNOWN,
        }
    }
}

/// An [`Error`] that is final: a client does not send the request again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each stands for the error of the same name")]
pub enum Refusal {
    Invalid(String),
    WrongShape(String),
    NotFound(String),
    TooLarge(String),
    /// Or [`Error::Forbidden`], which a client cannot tell from it.
    OverQuota(String),
    NameInUse(String),
    /// This and the next are causes of [`Error::CopyFailed`].
    KeyRefused(String),
    Damaged(String),
    /// It needs `format-8`.
    ConditionFailed,
}

impl Refusal {
    /// `None` if the error is not final.
    pub fn of(error: &Error) -> Option<Self> {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_REFUSAL_BYTES)].to_owned();
        Some(match error {
            Error::Invalid(text) => Self::Invalid(cut(text)),
            Error::WrongShape(text) => Self::WrongShape(cut(text)),
            Error::NotFound(text) => Self::NotFound(cut(text)),
            Error::TooLarge(text) => Self::TooLarge(cut(text)),
            Error::OverQuota(text) | Error::Forbidden(text) => Self::OverQuota(cut(text)),
            Error::NameInUse(text) => Self::NameInUse(cut(text)),
            Error::ConditionFailed => Self::ConditionFailed,
            Error::CopyFailed(cause) => match &**cause {
                Error::KeyRefused(text) => Self::KeyRefused(cut(text)),
                damage => Self::Damaged(cut(&damage.to_string())),
            },
            _ => return None,
        })
    }

    /// The same kind of error, fit to be stored without a customer's key. `None` if that kind quotes nothing of a
    /// request's body.
    pub fn without_values(error: &Error) -> Option<Error> {
        let kind = match error {
            Error::Invalid(_) => Error::Invalid,
            Error::WrongShape(_) => Error::WrongShape,
            Error::TooLarge(_) => Error::TooLarge,
            _ => return None,
        };
        Some(kind("this write was refused when it was first sent".into()))
    }

    fn text(&self) -> &str {
        let (Self::Invalid(text)
        | Self::WrongShape(text)
        | Self::NotFound(text)
        | Self::TooLarge(text)
        | Self::OverQuota(text)
        | Self::NameInUse(text)
        | Self::KeyRefused(text)
        | Self::Damaged(text)) = self
        else {
            return "";
        };
        text
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Invalid(text) => Self::Invalid(text),
            Refusal::WrongShape(text) => Self::WrongShape(text),
            Refusal::NotFound(text) => Self::NotFound(text),
            Refusal::TooLarge(text) => Self::TooLarge(text),
            Refusal::OverQuota(text) => Self::OverQuota(text),
            Refusal::NameInUse(text) => Self::NameInUse(text),
            Refusal::ConditionFailed => Self::ConditionFailed,
            Refusal::KeyRefused(text) => Self::CopyFailed(Self::KeyRefused(text).into()),
            Refusal::Damaged(text) => Self::CopyFailed(Self::Damaged(text).into()),
        }
    }
}

impl Receipt {
    /// Stands for lost receipts, and lasts as they would have.
    pub fn gap(gap: Gap, issued: Age) -> Self {
        Self { issued, kind: Kind::Gap(gap) }
    }

    /// Whether it goes by a retry count.
    pub fn is_numbered(&self) -> bool {
        matches!(self.kind, Kind::Numbered { .. })
    }

    pub(crate) fn may_hold_ids(&self) -> bool {
        let Kind::Keyed { answer, .. } = &self.kind else { return false };
        match answer {
            KeptAnswer::Plain { answer: Ok(outcome), .. }
            | KeptAnswer::OfUnknownRequest(outcome) => ids_of(outcome).next().is_some(),
            KeptAnswer::Plain { answer: Err(refusal), .. } => {
                matches!(refusal, Refusal::Invalid(_) | Refusal::WrongShape(_))
            }
            // A purge on request can afford to wait, and so need not rest on a key that may be guessed.
            KeptAnswer::Encrypted { is_key_random, .. } => !is_key_random,
        }
    }

    /// What it adds to the backlog. Other receipts are small, or come with the rows that they list. But a
    /// tiny request can leave the [description](crate::receipts::encrypted_answers) of a large schema.
    pub fn backlog_bytes(&self) -> u64 {
        match &self.kind {
            Kind::Keyed { key, answer: KeptAnswer::Encrypted { request, answer, .. } }
                if request == key =>
            {
                answer.len().saturating_sub(MAX_REFUSAL_BYTES) as u64
            }
            _ => 0,
        }
    }

    /// One of the least size, which stops a resend all the same, but may leave its outcome unknown.
    /// So it does in place of a description, whose absence would have the present state described.
    pub fn without_answer(mut self) -> Self {
        let is_least = self.memory_bytes() == size_of::<Self>();
        if !is_least && let Kind::Keyed { answer, .. } = &mut self.kind {
            *answer = KeptAnswer::OfUnknownRequest(WriteOutcome::default());
        }
        self
    }

    /// About the memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        let Kind::Keyed { answer, .. } = &self.kind else { return size_of::<Self>() };
        let held_bytes = match answer {
            KeptAnswer::Plain { answer: Ok(outcome), .. }
            | KeptAnswer::OfUnknownRequest(outcome) => listed_id_bytes(outcome),
            KeptAnswer::Plain { answer: Err(refusal), .. } => refusal.text().len(),
            KeptAnswer::Encrypted { answer, .. } => answer.len(),
        };
        size_of::<Self>() + held_bytes
    }
}

/// The memory of the ids that `outcome` lists.
pub fn listed_id_bytes(outcome: &WriteOutcome) -> usize {
    ids_of(outcome).map(|id| size_of_val(id) + id.0.logical_bytes() as usize).sum()
}

pub(super) fn ids_of(outcome: &WriteOutcome) -> impl Iterator<Item = &Id> {
    let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted];
    kinds.into_iter().flatten().flat_map(|affected| &affected.ids)
}
