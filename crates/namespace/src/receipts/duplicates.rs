//! The rules by which receipts decide whether an attempt at a change may be applied.
//!
//! **With a key,** the first final answer stands, a 424 included, and another request under that key is refused.
//!
//! **With only a retry count,** for one window after an attempt was answered:
//! - the same request with a lower count is refused. That may be a new write of the very same bytes, so it is never
//!   answered as if it had been applied. Its client sends it again at once;
//! - if it was applied, the same request with a higher count is *ambiguous*: it is either a resend of that attempt,
//!   or belongs to a new call whose earlier attempts failed. It changes nothing, and gets a definite answer only if
//!   that is right in both cases;
//! - the same count is a new write, unless it has the same mark, or deletes the namespace and has none. That may be a
//!   transport's copy, so it is ambiguous if that count was applied, and otherwise must be sent again.
//!
//! **With neither,** a request is applied. Its receipt only says when its bytes were last answered, so that a
//! repeat has to show its client's [presence](super::presence).
//!
//! While the receipts have a [gap](Receipt::gap), a client's key or count may belong to a call that was applied and
//! forgotten, so neither changes anything.

use std::time::Duration;

use freshet_model::{Error, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::receipts::encrypted_answers::{alias, decrypt};
use freshet_storage::receipts::{Effect, KeptAnswer, Kind, Receipt, Refusal, RequestHash};

use super::descriptions;
use super::identity::{Identity, KeyOrigin};
use super::table::ReceiptTable;

/// The count in the receipt of a key's 424, which is beyond any that an SDK reaches.
const NO_COUNT: u8 = u8::MAX - 1;

/// A proxy copies a write while its SDK waits, which is for a minute. After that the same mark is a new client's.
const COPIED_WITHIN: Duration = Duration::from_secs(90);

/// What the bucket still records of an earlier attempt whose receipt may have expired.
pub(crate) type Earlier = Result<Option<Traced>, Error>;

/// See [`Earlier`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Traced {
    /// Only what it did.
    Effect(Effect),
    /// What any attempt with its key is now to be told.
    Answer(Box<Answer>),
}

/// What a client is finally told.
pub(crate) type Answer = Result<WriteOutcome, Error>;

/// What to do with an attempt that is not refused.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// An earlier attempt with its key got this answer.
    Repeat(Answer),
    Apply,
    /// It may be the resend of an attempt that had this effect.
    Ambiguous(Effect),
    /// It may be a late copy of an attempt that changed nothing, or have been overtaken by one that has no receipt,
    /// so it must change nothing.
    MayBeLate,
}

/// The table must hold every receipt that could concern the attempt.
pub(super) fn judge(table: &ReceiptTable, identity: Identity, now: Age) -> Result<Verdict, Error> {
    let verdict = match identity {
        Identity::Plain { .. } => Verdict::Apply,
        Identity::Keyed { key, request, origin, .. } => {
            match judge_key(table, key, request, origin, now)? {
                // It needs no room, and no gap can hide it.
                repeat @ Verdict::Repeat(_) => return Ok(repeat),
                Verdict::Apply => judge_new_key(table, request, origin, now),
                verdict => verdict,
            }
        }
        Identity::Numbered { request, retry_count, may_be_copied, mark } => {
            let is_suspect = may_be_copied && mark.is_none();
            match judge_count(table.numbered(request, now), retry_count, is_suspect)? {
                Verdict::Apply if let Some(marked) = identity.marked_request() => {
                    let twins = table.dated(marked, now).filter(|(count, (issued, _))| {
                        *count == retry_count && (may_be_copied || now < *issued + COPIED_WITHIN)
                    });
                    judge_count(
                        twins.map(|(count, (_, effect))| (count, effect)),
                        retry_count,
                        true,
                    )?
                }
                verdict => verdict,
            }
        }
    };
    let has_gap = table.has_gap(now) || table.has_expired_gap(now) && identity.may_be_old();
    let verdict = match identity {
        _ if verdict != Verdict::Apply || !has_gap => verdict,
        _ if identity.may_be_old() => Verdict::Ambiguous(Effect::UNKNOWN),
        Identity::Numbered { .. } => Verdict::MayBeLate,
        // Its presence shows whether it came after the gap.
        Identity::Plain { .. } | Identity::Keyed { .. } => Verdict::Apply,
    };
    table.check_room(identity).map(|()| verdict)
}

/// For an attempt that the receipts let through, though a digest knows of an earlier one.
pub(super) fn judge_by_digest(
    table: &ReceiptTable,
    identity: Identity,
    earlier: Traced,
    now: Age,
) -> Verdict {
    let earlier = match earlier {
        Traced::Answer(answer) => return Verdict::Repeat(*answer),
        Traced::Effect(effect) => effect,
    };
    let was_applied = earlier != Effect::NOTHING;
    // A receipt of the same kind says more than a digest can.
    let says_more =
        |(count, effect): (u8, Option<Effect>)| effect.is_some() || !was_applied && count > 1;
    match identity {
        Identity::Numbered { request, .. } if table.numbered(request, now).any(says_more) => {
            Verdict::Apply
        }
        _ if was_applied => Verdict::Ambiguous(earlier),
        Identity::Keyed { .. } => Verdict::Repeat(Err(key_was_refused())),
        _ => Verdict::MayBeLate,
    }
}

/// For a key that has no receipt.
fn judge_new_key(
    table: &ReceiptTable,
    request: RequestHash,
    origin: KeyOrigin,
    now: Age,
) -> Verdict {
    match origin {
        KeyOrigin::Deferral { is_old: true, .. } => Verdict::Ambiguous(Effect::UNKNOWN),
        // Its earlier attempt may have gone by its count, just before the last node was upgraded.
        KeyOrigin::Deferral { was_resend: true, .. } => table
            .numbered(request, now)
            .filter_map(|(_, effect)| effect)
            .reduce(Effect::or)
            .map_or(Verdict::Apply, Verdict::Ambiguous),
        _ => Verdict::Apply,
    }
}

fn key_was_refused() -> Error {
    let text = "so it was when this change was first answered, and that answer stands. \
                Once the namespace answers again, send this key again. If that is refused too, use a new one";
    Error::KeyRefused(text.into())
}

fn judge_key(
    table: &ReceiptTable,
    key: RequestHash,
    request: RequestHash,
    origin: KeyOrigin,
    now: Age,
) -> Result<Verdict, Error> {
    let alias = alias(key);
    // A token is bound to its request, whose hash may therefore be left out.
    let is_deferred = matches!(origin, KeyOrigin::Deferral { .. });
    let kept = table.keyed(key, now).or_else(|| table.keyed(alias, now));
    Ok(match kept.as_deref() {
        None if table.numbered(alias, now).next().is_some() => {
            Verdict::Repeat(Err(key_was_refused()))
        }
        None => Verdict::Apply,
        Some(
            KeptAnswer::Plain { request: first, .. } | KeptAnswer::Encrypted { request: first, .. },
        ) if *first != request && !is_deferred => {
            return Err(Error::KeyReused);
        }
        Some(KeptAnswer::Plain { answer, .. }) => Verdict::Repeat(match answer.clone() {
            Ok(outcome) => Ok(descriptions::restore(table, key, outcome, now)?),
            Err(refusal) => Err(refusal.into()),
        }),
        Some(KeptAnswer::Encrypted { answer, .. }) => {
            Verdict::Repeat(decrypt(key, answer)?.map_err(Error::from))
        }
        Some(KeptAnswer::OfUnknownRequest(outcome)) => Verdict::Ambiguous(Effect::of(outcome)),
    })
}

/// `answered` has the counts of the same request, with the effects of those that were applied.
fn judge_count(
    answered: impl Iterator<Item = (u8, Option<Effect>)>,
    retry_count: u8,
    may_be_copied: bool,
) -> Result<Verdict, Error> {
    let mut earlier = None;
    let mut otherwise = Verdict::Apply;
    for (count, effect) in answered {
        if count > retry_count {
            metrics::counter!("freshet_overtaken_attempts_total").increment(1);
            return Err(Error::Overtaken);
        }
        // The greatest count also stands for all above it.
        if count < retry_count || retry_count == u8::MAX || may_be_copied {
            earlier = earlier.into_iter().chain(effect).reduce(Effect::or);
        }
        if count == retry_count && may_be_copied {
            otherwise = Verdict::MayBeLate;
        }
    }
    Ok(earlier.map_or(otherwise, Verdict::Ambiguous))
}

impl Verdict {
    /// Refuses an attempt that would change something, unless it may.
    pub fn check_applies(&self) -> Result<(), Error> {
        match self {
            Self::Apply => Ok(()),
            Self::Repeat(_) | Self::Ambiguous(_) => Err(ambiguous()),
            Self::MayBeLate => Err(Error::Overtaken),
        }
    }

    /// What to tell an attempt that has changed nothing, and by itself would get `answer`.
    pub fn qualify(&self, answer: Answer) -> Answer {
        match (self, answer) {
            (Self::Repeat(first), _) => first.clone(),
            // A condition that fails now may have held for the earlier attempt.
            (Self::Ambiguous(effect), Ok(outcome)) if *effect != Effect::of(&outcome) => {
                Err(ambiguous())
            }
            // A refusal would say that the call has applied nothing.
            (Self::Ambiguous(_), Err(error)) if is_final(&error) => Err(ambiguous()),
            (_, answer) => answer,
        }
    }
}

/// Whether a client that gets this `error` takes its call to have ended, and to have applied nothing.
pub(crate) fn is_final(error: &Error) -> bool {
    Refusal::of(error).is_some() || matches!(error, Error::Load(_))
}

fn ambiguous() -> Error {
    metrics::counter!("freshet_ambiguous_resends_total").increment(1);
    Error::Ambiguous
}

/// The receipt, if any, to save before an attempt gets `answer`. An error that invites a resend
/// leaves none, and nor does an unknown outcome, since it rules nothing out.
pub(super) fn issue(
    identity: Identity,
    answer: Result<&WriteOutcome, &Error>,
    is_change: bool,
    now: Age,
) -> Option<Receipt> {
    if !is_change && !identity.may_be_resend() {
        return None;
    }
    let answer = match answer {
        Ok(outcome) => Ok(outcome),
        Err(error) => Err(Refusal::of(error)?),
    };
    let kind = match identity {
        Identity::Plain { request } => Kind::Numbered { request, retry_count: 0, effect: None },
        Identity::Keyed { key, request, .. } => {
            // The description has a receipt of its own.
            let answer = answer.map(|it| WriteOutcome { description: None, ..it.clone() });
            Kind::Keyed { key, answer: KeptAnswer::Plain { request, answer } }
        }
        Identity::Numbered { request, retry_count, .. } => {
            let effect = answer.ok().filter(|_| is_change).map(Effect::of);
            Kind::Numbered { request, retry_count, effect }
        }
    };
    Some(Receipt { issued: now, kind })
}

/// The second receipt of an attempt that has a mark, given its `first`.
pub(super) fn issue_for_mark(identity: Identity, first: &Receipt) -> Option<Receipt> {
    let Kind::Numbered { retry_count, effect, .. } = first.kind else { return None };
    let kind = Kind::Numbered { request: identity.marked_request()?, retry_count, effect };
    Some(Receipt { issued: first.issued, kind })
}

/// The same as [`issue`], for an attempt that gets a 424. The log that cannot be read may hold an earlier answer to its key, and
/// that must prevail once the log is back. So this is not filed as an answer, and counts only if there is none.
pub(super) fn issue_for_refused_key(identity: Identity, now: Age) -> Option<Receipt> {
    let (request, retry_count) = match identity {
        Identity::Plain { request } => (request, 0),
        Identity::Numbered { request, retry_count, .. } => (request, retry_count),
        // The ending of a copy in the background has a receipt of its own.
        Identity::Keyed { origin: KeyOrigin::Copy, .. } => return None,
        Identity::Keyed { key, .. } => (alias(key), NO_COUNT),
    };
    // That has a digest keep it.
    let effect = identity.has_own_key().then_some(Effect::NOTHING);
    let kind = Kind::Numbered { request, retry_count, effect };
    identity.may_be_resend().then_some(Receipt { issued: now, kind })
}

#[cfg(test)]
mod tests {
    use freshet_model::Affected;

    use super::*;

    const WINDOW: Duration = Duration::from_secs(300);

    fn age(second: u64) -> Age {
        Age(Duration::from_secs(second))
    }

    fn numbered(retry_count: u8) -> Identity {
        Identity::Numbered {
            request: RequestHash(1),
            retry_count,
            may_be_copied: false,
            mark: None,
        }
    }

    fn keyed(request: u128) -> Identity {
        Identity::Keyed {
            key: RequestHash(2),
            is_key_random: false,
            request: RequestHash(request),
            origin: KeyOrigin::Client,
        }
    }

    fn deleting(rows: u64) -> WriteOutcome {
        WriteOutcome { deleted: Some(Affected { rows, ids: vec![] }), ..WriteOutcome::default() }
    }

    /// Offers a write that would delete a row.
    fn is_applied(table: &mut ReceiptTable, retry_count: u8, second: u64) -> bool {
        let identity = numbered(retry_count);
        let is_applied = judge(table, identity, age(second)) == Ok(Verdict::Apply);
        if is_applied {
            table.remember(issue(identity, Ok(&deleting(1)), true, age(second)).unwrap());
        }
        is_applied
    }

    #[test]
    fn counts_below_the_greatest_are_refused_for_one_window() {
        let table = &mut ReceiptTable::new(WINDOW);
        assert!(is_applied(table, 3, 100));
        assert!(!is_applied(table, 0, 399) && !is_applied(table, 2, 399));
        assert!(is_applied(table, 0, 400));
    }

    #[test]
    fn the_same_count_is_a_new_write_and_a_higher_one_is_ambiguous_for_one_window() {
        let table = &mut ReceiptTable::new(WINDOW);
        assert!(is_applied(table, 0, 0) && is_applied(table, 0, 100));
        assert_eq!(
            judge(table, numbered(2), age(399)),
            Ok(Verdict::Ambiguous(Effect::of(&deleting(1))))
        );
        assert!(is_applied(table, 2, 400));
    }

    #[test]
    fn counts_too_great_to_tell_apart_are_ambiguous() {
        let table = &mut ReceiptTable::new(WINDOW);
        assert!(is_applied(table, u8::MAX, 0) && !is_applied(table, u8::MAX, 1));
    }

    /// The refused attempt may have been a late one, and the resend's own may still be on its way.
    #[test]
    fn a_resend_renews_the_receipt_even_if_its_lower_counts_were_just_refused() {
        let table = &mut ReceiptTable::new(WINDOW);
        assert!(is_applied(table, 1, 0) && !is_applied(table, 0, 299) && is_applied(table, 1, 299));
        assert!(!is_applied(table, 0, 598));
    }

    #[test]
    fn a_resend_that_changed_nothing_stops_only_its_earlier_attempts() {
        let table = &mut ReceiptTable::new(WINDOW);
        let refusal = Error::NotFound("name".into());
        assert_eq!(issue(numbered(0), Err(&refusal), false, age(0)), None);
        table.remember(issue(numbered(1), Err(&refusal), false, age(0)).unwrap());
        assert!(!is_applied(table, 0, 1) && is_applied(table, 2, 1));
    }

    #[test]
    fn an_ambiguous_resend_gets_only_an_answer_that_its_earlier_attempt_got_too() {
        let verdict = Verdict::Ambiguous(Effect::of(&deleting(1)));
        assert_eq!(verdict.qualify(Ok(deleting(1))), Ok(deleting(1)));
        assert_eq!(verdict.qualify(Ok(deleting(0))), Err(Error::Ambiguous));
        assert_eq!(verdict.qualify(Err(Error::Invalid("no".into()))), Err(Error::Ambiguous));
    }

    #[test]
    fn a_key_repeats_its_answer_only_to_its_own_request() {
        for answer in [Ok(deleting(1)), Err(Error::Invalid("no".into()))] {
            let table = &mut ReceiptTable::new(WINDOW);
            table.remember(issue(keyed(1), answer.as_ref(), answer.is_ok(), age(0)).unwrap());
            assert_eq!(judge(table, keyed(1), age(299)), Ok(Verdict::Repeat(answer)));
            assert_eq!(judge(table, keyed(2), age(299)), Err(Error::KeyReused));
            assert_eq!(judge(table, keyed(2), age(300)), Ok(Verdict::Apply));
        }
    }

    #[test]
    fn a_keys_424_stands_unless_the_log_turns_out_to_hold_an_earlier_answer() {
        let table = &mut ReceiptTable::new(WINDOW);
        table.remember(issue_for_refused_key(keyed(1), age(1)).unwrap());
        assert_eq!(judge(table, keyed(1), age(2)), Ok(Verdict::Repeat(Err(key_was_refused()))));
        table.remember(issue(keyed(1), Ok(&deleting(1)), true, age(0)).unwrap());
        assert_eq!(judge(table, keyed(1), age(2)), Ok(Verdict::Repeat(Ok(deleting(1)))));
    }

    #[test]
    fn a_deferred_resend_does_not_repeat_an_attempt_that_went_by_its_count() {
        let table = &mut ReceiptTable::new(WINDOW);
        assert!(is_applied(table, 0, 0));
        let ambiguous = Verdict::Ambiguous(Effect::of(&deleting(1)));
        for (was_resend, verdict) in [(false, Verdict::Apply), (true, ambiguous)] {
            let (key, request) = (RequestHash(2), RequestHash(1));
            let origin = KeyOrigin::Deferral { was_resend, is_old: false };
            let fetch = Identity::Keyed { key, is_key_random: true, request, origin };
            assert_eq!(judge(table, fetch, age(1)), Ok(verdict));
        }
    }

    #[test]
    fn an_error_that_invites_a_resend_is_not_remembered() {
        let full = Error::Overloaded { reason: String::new(), retry_after: WINDOW };
        for error in [full, Error::Unavailable(String::new()), Error::Ambiguous] {
            assert_eq!(issue(keyed(1), Err(&error), false, age(0)), None);
        }
    }

    #[test]
    fn receipts_of_earlier_builds_still_stop_duplicates() {
        let table = &mut ReceiptTable::new(WINDOW);
        for kind in [
            Kind::Keyed { key: RequestHash(2), answer: KeptAnswer::OfUnknownRequest(deleting(1)) },
            Kind::Numbered {
                request: RequestHash(1),
                retry_count: 1,
                effect: Some(Effect::UNKNOWN),
            },
        ] {
            table.remember(Receipt { issued: age(0), kind });
        }
        assert_eq!(
            judge(table, keyed(1), age(1)),
            Ok(Verdict::Ambiguous(Effect::of(&deleting(1))))
        );
        assert!(!is_applied(table, 0, 1) && !is_applied(table, 2, 1) && is_applied(table, 1, 1));
    }
}
