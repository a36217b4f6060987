//! The rules by which receipts decide whether an attempt at a change may be applied.
//!
//! For one window after an attempt was answered:
//! - a repeat of its idempotency key gets the same answer, and another request under that key is
//!   refused;
//! - the same request with a lower retry count is refused. That may be a new write of the very same
//!   bytes, so it is never answered as if it had been applied. Its client sends it again at once;
//! - if it was applied, the same request with a higher count is *ambiguous*: it is either a resend
//!   of that attempt, or belongs to a new call whose earlier attempts failed. It changes nothing, and
//!   gets a definite answer only if that is right in both cases.
//!
//! The same count is a new write, and is applied, unless the client's transport may have copied the
//! attempt. Then it is ambiguous if that count was applied, and otherwise must be sent again. A repeat that can be
//! deferred is not applied as it is, but is asked for its client's [presence](super::presence).
//!
//! A request with neither a key nor a count may be a duplicate of any like it that was answered. If what it acts
//! on has changed since, it is refused unless it changes nothing. An answer that rows remain asks for the same
//! request again, and so does not count.
//!
//! While the receipts have a [gap](Receipt::gap), any attempt may belong to a call that was applied and forgotten.
//! Only a key with a count of 0 is taken for a new call, and an SDK's first attempt is deferred to get that.

use freshet_model::{Error, Id, WriteOutcome};
use freshet_storage::age::Age;
use freshet_storage::receipts::encrypted_answers::{alias, decrypt};
use freshet_storage::receipts::{Effect, KeptAnswer, Kind, Receipt, Refusal, RequestHash};

use super::identity::{Identity, KeyOrigin, Reach};
use super::table::ReceiptTable;
use super::{descriptions, unserved};

/// An anonymous request has no count, so its receipts have 0 in that place. They have this if
/// a duplicate could already undo something.
const OUTDATED: u8 = 1;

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
    /// It may be a late copy of an attempt that changed nothing, or have been overtaken by one whose receipt
    /// is missing, so it must change nothing.
    /// If its client is still there, it can send the next count.
    MayBeLate,
    /// It may be a duplicate, and no count can show otherwise, so it must change nothing.
    Repeated,
}

/// The table must hold every receipt that could concern the attempt.
pub(crate) fn judge(table: &ReceiptTable, identity: Identity, now: Age) -> Result<Verdict, Error> {
    let verdict = match identity {
        Identity::Anonymous { request, reach } => judge_anonymous(table, request, reach, now),
        Identity::Keyed { key, request, origin, .. } => {
            match judge_key(table, key, request, now)? {
                // It needs no room, and no gap can hide it.
                repeat @ Verdict::Repeat(_) => return Ok(repeat),
                Verdict::Apply if matches!(origin, KeyOrigin::Deferral { is_old: true, .. }) => {
                    Verdict::Ambiguous(Effect::UNKNOWN)
                }
                // Its copy may have been applied just before the cluster began to give keys.
                Verdict::Apply
                    if matches!(origin, KeyOrigin::Deferral { may_be_copied: true, .. }) =>
                {
                    table
                        .numbered(request, now)
                        .find_map(|(count, effect)| effect.filter(|_| count == 0))
                        .map_or(Verdict::Apply, Verdict::Ambiguous)
                }
                verdict => verdict,
            }
        }
        Identity::Numbered { request, retry_count, may_be_copied, .. } => {
            match judge_count(table.numbered(request, now), retry_count, may_be_copied)? {
                Verdict::Ambiguous(_) if table.last_changes.is_repeatable(request) => {
                    Verdict::Apply
                }
                verdict => verdict,
            }
        }
    };
    let has_gap = table.has_gap(now) || table.has_expired_gap(now) && identity.may_be_old();
    let is_unknown = verdict == Verdict::Apply && has_gap;
    let verdict = if is_unknown { judge_in_gap(identity) } else { verdict };
    let may_undo = verdict == Verdict::Apply && unserved::may_undo(table, identity, now)?;
    let verdict = if may_undo { Verdict::Repeated } else { verdict };
    table.check_room(identity).map(|()| verdict)
}

/// For an attempt that the receipts let through, though a digest knows of an `earlier` one.
/// A receipt of the same kind says more than a digest can.
pub(crate) fn judge_by_digest(
    table: &ReceiptTable,
    identity: Identity,
    earlier: Effect,
    now: Age,
) -> Verdict {
    let was_applied = earlier != Effect::NOTHING;
    let has_receipt = match identity {
        Identity::Numbered { request, .. } => table
            .numbered(request, now)
            .any(|(count, effect)| effect.is_some() || !was_applied && count > 1),
        _ => !was_applied && unserved::has_receipt(table, identity, now),
    };
    match (has_receipt, was_applied) {
        (true, _) => Verdict::Apply,
        (false, true) => Verdict::Ambiguous(earlier),
        (false, false) => Verdict::Repeated,
    }
}

fn judge_in_gap(identity: Identity) -> Verdict {
    match identity {
        Identity::Keyed { retry_count: Some(0), .. } => Verdict::Apply,
        Identity::Numbered { retry_count: 0, .. } => Verdict::MayBeLate,
        _ => Verdict::Ambiguous(Effect::UNKNOWN),
    }
}

fn judge_anonymous(table: &ReceiptTable, request: RequestHash, reach: Reach, now: Age) -> Verdict {
    let answers = || table.dated(request, now);
    let Some(latest) = answers().map(|(_, (issued, _))| issued).max() else {
        return Verdict::Apply;
    };
    let changes = &table.last_changes;
    let has_changed = changes.may_be_any_since(reach, latest);
    let may_undo = answers().any(|(fate, _)| fate == OUTDATED)
        || has_changed && !changes.is_repeatable(request);
    if may_undo { Verdict::Repeated } else { Verdict::Apply }
}

fn judge_key(
    table: &ReceiptTable,
    key: RequestHash,
    request: RequestHash,
    now: Age,
) -> Result<Verdict, Error> {
    Ok(match table.keyed(key, now).or_else(|| table.keyed(alias(key), now)) {
        None => Verdict::Apply,
        Some(
            KeptAnswer::Plain { request: first, .. } | KeptAnswer::Encrypted { request: first, .. },
        ) if *first != request => {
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
            Self::Repeated => Err(Error::Repeated),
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
            (Self::Ambiguous(_), Err(error)) if Refusal::of(&error).is_some() => Err(ambiguous()),
            (_, answer) => answer,
        }
    }
}

/// As [`Verdict::check_applies`], for a write of the rows with these `ids`.
pub(crate) fn check_writes<'a>(
    table: &ReceiptTable,
    identity: Identity,
    verdict: &Verdict,
    ids: impl Iterator<Item = &'a Id>,
) -> Result<(), Error> {
    match (verdict, identity) {
        (Verdict::Repeated, Identity::Anonymous { request, .. })
            if table.last_changes.refusals.may_write(request, ids) =>
        {
            Ok(())
        }
        _ => verdict.check_applies(),
    }
}

/// What to file the receipt under, if an attempt that `arrived` then has changed nothing, and gets `answer`.
/// It also keeps the [refusals](super::refusals) up to date.
pub(crate) fn filed_as(
    table: &mut ReceiptTable,
    (identity, arrived): (Identity, Age),
    verdict: &Verdict,
    answer: &Answer,
) -> Identity {
    let Identity::Anonymous { request, reach } = identity else { return identity };
    let is_first = *verdict == Verdict::Apply;
    match answer.as_ref().map_err(Refusal::of) {
        Ok(_) => table.last_changes.refusals.forget(request),
        Err(Some(_)) => table.last_changes.refusals.note(request, is_first, arrived),
        Err(None) => {}
    }
    // The answer may have been drawn from the state before a change that its receipt would follow.
    let is_outdated = table.last_changes.any_since(reach, arrived)
        || *verdict == Verdict::Repeated && answer.is_err();
    let outdated = Identity::Numbered {
        request,
        retry_count: OUTDATED,
        may_be_copied: false,
        can_defer: false,
    };
    if is_outdated { outdated } else { identity }
}

fn ambiguous() -> Error {
    metrics::counter!("freshet_ambiguous_resends_total").increment(1);
    Error::Ambiguous
}

/// The receipt, if any, to save before an attempt gets `answer`. An error that invites a resend
/// leaves none, and nor does an unknown outcome, since it rules nothing out.
pub(crate) fn issue(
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
        Identity::Anonymous { .. } if answer.as_ref().is_ok_and(|it| it.rows_remaining) => {
            return None;
        }
        Identity::Anonymous { request, reach } => {
            // A second run of a batch can undo its first, as when it deletes by what it patches.
            let retry_count = if reach == Reach::Contents && answer.is_ok() { OUTDATED } else { 0 };
            Kind::Numbered { request, retry_count, effect: None }
        }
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

/// What a deferred change leaves besides its own receipt, by which a late copy of its first attempt is known
/// for a repeat.
pub(crate) fn issue_for_first_attempt(identity: Identity, now: Age) -> Option<Receipt> {
    let Identity::Keyed { request, origin: KeyOrigin::Deferral { .. }, .. } = identity else {
        return None;
    };
    Some(Receipt { issued: now, kind: Kind::Numbered { request, retry_count: 0, effect: None } })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
            can_defer: false,
        }
    }

    fn keyed(request: u128) -> Identity {
        Identity::Keyed {
            key: RequestHash(2),
            is_key_random: false,
            request: RequestHash(request),
            retry_count: None,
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
