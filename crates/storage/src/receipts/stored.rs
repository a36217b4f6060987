//! The forms in which receipts are stored. Nothing else knows of them.
//!
//! Receipts are packed, so the order of these variants and of their fields is part of the format.

use std::borrow::Cow;

use bytes::Bytes;
use freshet_model::WriteOutcome;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::receipt::{Effect, Gap, KeptAnswer, Kind, Receipt, Refusal, RequestHash};
use crate::age::Age;

#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    hash: RequestHash,
    issued: Age,
    applied: Applied<'a>,
}

#[derive(Serialize, Deserialize)]
enum Applied<'a> {
    /// With one of three hashes that no key has, it is a gap.
    Keyed(Cow<'a, WriteOutcome>),
    /// A retry count whose effect is not known.
    Resend(u8),
    Answered {
        request: RequestHash,
        answer: Cow<'a, Result<WriteOutcome, Refusal>>,
    },
    Numbered {
        retry_count: u8,
        effect: Option<Effect>,
    },
    Encrypted {
        request: RequestHash,
        answer: Bytes,
        #[serde(default)]
        is_key_random: bool,
    },
}

const NO_ROOM: RequestHash = RequestHash(u128::MAX);
const LOST: RequestHash = RequestHash(u128::MAX - 1);
const EXPIRED: RequestHash = RequestHash(u128::MAX - 2);

impl Serialize for Receipt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (hash, applied) = match self.kind {
            Kind::Keyed { key, ref answer } => match *answer {
                KeptAnswer::Plain { request, ref answer } => {
                    (key, Applied::Answered { request, answer: Cow::Borrowed(answer) })
                }
                KeptAnswer::Encrypted { request, ref answer, is_key_random } => {
                    (key, Applied::Encrypted { request, answer: answer.clone(), is_key_random })
                }
                KeptAnswer::OfUnknownRequest(ref outcome) => {
                    (key, Applied::Keyed(Cow::Borrowed(outcome)))
                }
            },
            Kind::Numbered { request, retry_count, effect: Some(Effect::UNKNOWN) } => {
                (request, Applied::Resend(retry_count))
            }
            Kind::Numbered { request, retry_count, effect } => {
                (request, Applied::Numbered { retry_count, effect })
            }
            Kind::Gap(Gap::NoRoom) => (NO_ROOM, Applied::Keyed(Cow::default())),
            Kind::Gap(Gap::Expired) => (EXPIRED, Applied::Keyed(Cow::default())),
            Kind::Gap(Gap::Lost) => (LOST, Applied::Keyed(Cow::default())),
        };
        Stored { hash, issued: self.issued, applied }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Receipt {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Stored { hash, issued, applied } = Stored::deserialize(deserializer)?;
        let keyed = |answer| Kind::Keyed { key: hash, answer };
        let numbered = |retry_count, effect| Kind::Numbered { request: hash, retry_count, effect };
        let kind = match applied {
            Applied::Keyed(_) if hash == NO_ROOM => Kind::Gap(Gap::NoRoom),
            Applied::Keyed(_) if hash == LOST => Kind::Gap(Gap::Lost),
            Applied::Keyed(_) if hash == EXPIRED => Kind::Gap(Gap::Expired),
            Applied::Keyed(outcome) => keyed(KeptAnswer::OfUnknownRequest(outcome.into_owned())),
            Applied::Answered { request, answer } => {
                keyed(KeptAnswer::Plain { request, answer: answer.into_owned() })
            }
            Applied::Encrypted { request, answer, is_key_random } => {
                keyed(KeptAnswer::Encrypted { request, answer, is_key_random })
            }
            Applied::Resend(retry_count) => numbered(retry_count, Some(Effect::UNKNOWN)),
            Applied::Numbered { retry_count, effect } => numbered(retry_count, effect),
        };
        Ok(Self { issued, kind })
    }
}

#[cfg(test)]
mod tests {
    use freshet_format::encoding;

    use super::*;

    #[test]
    fn a_gap_is_stored_as_an_empty_outcome_under_one_of_the_two_greatest_hashes() {
        for (gap, hash) in [(Gap::NoRoom, !0), (Gap::Lost, !1)] {
            let (receipt, mut bytes) = (Receipt::gap(gap, Age::default()), Vec::new());
            encoding::write(&receipt, &[], &mut bytes);
            let stored: Stored<'_> = encoding::read(&bytes, &[]).unwrap();
            assert!(
                stored.hash == RequestHash(hash) && matches!(stored.applied, Applied::Keyed(_))
            );
            assert_eq!(encoding::read(&bytes, &[]), Ok(receipt));
        }
    }
}
