//! Receipts: what is remembered of a change that carried an idempotency key or a retry count.
//!
//! A receipt is committed in its write's own log entry, and moves to an object named by the head
//! when that entry is indexed, so every owner knows it. It is forgotten one window after it was
//! issued, going by the namespace's [age](crate::age), which no change of owner sets back to zero.

pub mod encrypted_answers;
pub mod unloaded_log;

use bytes::Bytes;
use freshet_bucket::Bucket;
use freshet_format::envelope::{self, Stored};
use freshet_format::{ObjectId, encoding};
use freshet_host::planted;
use freshet_model::{Error, Id, Name, WriteOutcome};
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::errors::{damaged, missing, unreachable, unreadable};
use crate::head::ReceiptsInfo;
use crate::paths::Part;

/// A refusal may quote its request, and its repeats get only this much of it.
const MAX_REFUSAL_BYTES: usize = 1024;

/// A SHA-256, cut to 128 bits, of an idempotency key or of a whole request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestHash(pub u128);

/// Why a deletion could not keep some receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// They did not fit its node.
    NoRoom,
    /// The bucket has lost or damaged them.
    Lost,
}

impl Gap {
    /// That of the [receipt](Receipt::gap) which stands for them. No key can be found that has it.
    pub fn hash(self) -> RequestHash {
        RequestHash(match self {
            Self::NoRoom => u128::MAX,
            Self::Lost => u128::MAX - 1,
        })
    }
}

/// What is remembered of one change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// Identifies the request.
    pub hash: RequestHash,
    /// When it was sequenced.
    pub issued: Age,
    /// What became of the attempt.
    pub applied: Applied,
}

/// What became of an attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Applied {
    /// From earlier builds: it carried an idempotency key, and had this outcome.
    Keyed(WriteOutcome),
    /// From earlier builds: it had this retry count, which is above 0.
    Resend(u8),
    /// It carried an idempotency key.
    Answered {
        /// The hash of the whole request.
        request: RequestHash,
        /// What its client was told.
        answer: Result<WriteOutcome, Refusal>,
    },
    /// It carried a retry count, and no key.
    Numbered {
        /// How many attempts came before it.
        retry_count: u8,
        /// `None` if it changed nothing.
        effect: Option<Effect>,
    },
    /// Like [`Self::Answered`], but [only its key can read the answer](crate::receipts::encrypted_answers).
    Encrypted {
        /// The hash of the whole request.
        request: RequestHash,
        /// What its client was told.
        answer: Bytes,
        /// Whether nobody could guess the key.
        #[serde(default)]
        is_key_random: bool,
    },
}

/// A checksum of what a write told its client that it did, which holds none of the ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect(u32);

impl Effect {
    /// Stands for an effect that was not recorded, or for several that differ.
    pub const UNKNOWN: Self = Self(0);

    /// Never [`Self::UNKNOWN`].
    pub fn of(outcome: &WriteOutcome) -> Self {
        let WriteOutcome { upserted, patched, deleted, rows_remaining, .. } = outcome;
        let mut bytes = Vec::new();
        encoding::write(&(upserted, patched, deleted, rows_remaining), &[], &mut bytes);
        Self(crc32fast::hash(&bytes).max(1))
    }

    /// Stands for either of the two.
    pub fn or(self, other: Self) -> Self {
        if self == other { self } else { Self::UNKNOWN }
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
    OverQuota(String),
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
            Error::OverQuota(text) => Self::OverQuota(cut(text)),
            _ => return None,
        })
    }

    fn text(&self) -> &str {
        let (Self::Invalid(text)
        | Self::WrongShape(text)
        | Self::NotFound(text)
        | Self::TooLarge(text)
        | Self::OverQuota(text)) = self;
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
        }
    }
}

impl Receipt {
    /// Stands for receipts that a deletion could not keep, of which none was `issued` later. It lasts as
    /// they would have. Earlier builds take it for the receipt of some key, and so pass it on.
    pub fn gap(gap: Gap, issued: Age) -> Self {
        Self { hash: gap.hash(), issued, applied: Applied::Keyed(WriteOutcome::default()) }
    }

    /// Whether it goes by a retry count, and not by a key.
    pub fn is_numbered(&self) -> bool {
        matches!(self.applied, Applied::Resend(_) | Applied::Numbered { .. })
    }

    pub(crate) fn may_hold_ids(&self) -> bool {
        match &self.applied {
            Applied::Keyed(outcome) | Applied::Answered { answer: Ok(outcome), .. } => {
                ids_of(outcome).next().is_some()
            }
            Applied::Answered { answer: Err(refusal), .. } => {
                matches!(refusal, Refusal::Invalid(_) | Refusal::WrongShape(_))
            }
            // A purge on request can afford to wait, and so need not rest on a key that may be guessed.
            Applied::Encrypted { is_key_random, .. } => !is_key_random,
            Applied::Resend(_) | Applied::Numbered { .. } => false,
        }
    }

    /// What it adds to the backlog. Other receipts are small, or come with the rows that they list. But a
    /// tiny request can leave the [description](crate::receipts::encrypted_answers) of a large schema.
    pub fn backlog_bytes(&self) -> u64 {
        match &self.applied {
            Applied::Encrypted { request, answer, .. } if *request == self.hash => {
                answer.len().saturating_sub(MAX_REFUSAL_BYTES) as u64
            }
            _ => 0,
        }
    }

    /// One of the least size, which stops a resend all the same, but may leave its outcome unknown.
    /// So it does in place of a description, whose absence would have the present state described.
    pub(crate) fn without_answer(self) -> Self {
        if self.memory_bytes() == size_of::<Self>() {
            return self;
        }
        Self { applied: Applied::Keyed(WriteOutcome::default()), ..self }
    }

    /// About the memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        let held_bytes = match &self.applied {
            Applied::Keyed(outcome) | Applied::Answered { answer: Ok(outcome), .. } => {
                listed_id_bytes(outcome)
            }
            Applied::Answered { answer: Err(refusal), .. } => refusal.text().len(),
            Applied::Encrypted { answer, .. } => answer.len(),
            Applied::Resend(_) | Applied::Numbered { .. } => 0,
        };
        size_of::<Self>() + held_bytes
    }
}

/// The memory of the ids that `outcome` lists.
pub fn listed_id_bytes(outcome: &WriteOutcome) -> usize {
    ids_of(outcome).map(|id| size_of_val(id) + id.0.logical_bytes() as usize).sum()
}

fn ids_of(outcome: &WriteOutcome) -> impl Iterator<Item = &Id> {
    let kinds = [&outcome.upserted, &outcome.patched, &outcome.deleted];
    kinds.into_iter().flatten().flat_map(|affected| &affected.ids)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReceiptFile {
    #[serde(with = "freshet_format::packed")]
    pub receipts: Vec<Receipt>,
    /// Its own id, so that another object's bytes are not taken for it. Earlier builds did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<ObjectId>,
}

impl Stored for ReceiptFile {
    const MAGIC: [u8; 4] = *b"FRRC";
}

/// Stores `receipts` as the object `id`, and gives what a head should say of it.
pub async fn put_receipts(
    bucket: &Bucket,
    name: &Name,
    id: ObjectId,
    receipts: Vec<Receipt>,
) -> Result<ReceiptsInfo, Error> {
    let issued = receipts.iter().map(|receipt| receipt.issued);
    let mut last_issued = issued.clone().max().unwrap_or_default();
    if planted("receipts-expire-by-oldest") {
        last_issued = issued.min().unwrap_or_default();
    }
    let has_resends = receipts.iter().any(Receipt::is_numbered);
    let holds_no_ids = !receipts.iter().any(Receipt::may_hold_ids);
    let body = envelope::encode(&ReceiptFile { receipts, object: Some(id) });
    bucket.put(&Part::Receipts(id).key(name), body).await.map_err(unreachable)?;
    Ok(ReceiptsInfo { object: id, last_issued, has_resends, holds_no_ids })
}

/// Reads an object of receipts that a head names.
pub async fn read_receipts(
    bucket: &Bucket,
    name: &Name,
    &ReceiptsInfo { object: id, last_issued, .. }: &ReceiptsInfo,
) -> Result<Vec<Receipt>, Error> {
    let key = Part::Receipts(id).key(name);
    let object = bucket.get(&key).await.map_err(unreachable)?.ok_or_else(|| missing(&key))?;
    let ReceiptFile { receipts, object } =
        envelope::decode(&object.body).map_err(|error| unreadable(&key, error))?;
    // An earlier build's object has no id. But the head has the age of its last receipt, to the nanosecond.
    let is_as_old = || receipts.iter().map(|it| it.issued).max().unwrap_or_default() == last_issued;
    if !object.map_or_else(is_as_old, |object| object == id) {
        return Err(damaged(&key, "it holds another object's receipts"));
    }
    Ok(receipts)
}
