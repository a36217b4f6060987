//! Which state of its source a copy gets: the present one, or one that the head or a restore point keeps.

use std::time::Duration;

use freshet_model::request::format_datetime;
use freshet_model::{Error, LifeId, Name};
use freshet_storage::errors::not_found;
use freshet_storage::head::Head;
use freshet_storage::head::past::Past;
use freshet_storage::head::restore_points::{Moment, RestorePoint};
use freshet_storage::retention::copies::CopyId;
use serde::{Deserialize, Serialize};

use crate::owner::retention::{past_of, period};
use crate::owner::tenure::Tenure;
use crate::state::State;

/// How long a copy's objects are kept once nothing works on it. The SDKs resend within 8 s.
pub const MAX_RESEND_WAIT: Duration = Duration::from_secs(30);

/// The copy for which a description is wanted.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Asker {
    /// `None` if the copy is going to be refused.
    pub copy: Option<CopyId>,
    /// False if the request says that it begins a call, which no earlier deletion can have cut short.
    #[serde(rename = "takes_spare")]
    pub takes_fallback: bool,
    /// The request has a key, or a retry count above zero.
    pub may_be_resend: bool,
    /// It wants no change whose commit stamp is later than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<i64>,
    /// The life that an earlier attempt at it has begun to copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub life: Option<LifeId>,
    /// Whether `as_of` is the stamp of a snapshot that it was given before, and has lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub resumes: bool,
}

/// What a copy is to read.
pub(super) enum Choice {
    Present,
    /// With the id of its restore point, unless the head itself still keeps it.
    Past(Box<Past>, Option<u64>),
}

impl Choice {
    /// `state` is in line with `head`.
    pub fn make(tenure: &Tenure, head: &Head, state: &State, asker: &Asker) -> Result<Self, Error> {
        if let Some(resumed) = Self::resumed(head, state, asker) {
            return Ok(resumed);
        }
        let fallback = fallback(tenure, head, asker)?;
        match (asker.as_of, fallback) {
            (None, Some(point)) => Ok(Self::of(point)),
            (None, None) => match state.documents.clone().into_live(&tenure.name)?.life() {
                life if asker.life.is_none_or(|it| it == life) => Ok(Self::Present),
                _ if asker.may_be_resend => Err(not_found(&tenure.name)),
                _ => Err(source_was_replaced(&tenure.name)),
            },
            (Some(stamp), _) => Self::as_of(tenure, head, state, stamp).or_else(|refusal| {
                fallback.filter(|it| it.past.first_stamp() <= stamp).map(Self::of).ok_or(refusal)
            }),
        }
    }

    fn of(point: &RestorePoint) -> Self {
        Self::Past(point.past.clone().into(), Some(point.id))
    }

    /// The past that still has the snapshot of a copy which [resumes](Asker::resumes). That needs no retention: until
    /// a swap lets go of the snapshot the head keeps it, and that swap leaves a point for whoever is reading.
    fn resumed(head: &Head, state: &State, asker: &Asker) -> Option<Self> {
        let (stamp, copy) = asker.as_of.zip(asker.copy.as_ref()).filter(|_| asker.resumes)?;
        if state.documents.existing().is_ok_and(|it| it.is_some_and(|it| it.updated_at <= stamp)) {
            return None;
        }
        let has_it = |past: &Past| past.first_stamp() <= stamp;
        let points = [head.restore_points.read_by(copy), head.restore_points.fallback_for(copy)];
        let point = points.into_iter().flatten().find(|point| has_it(&point.past));
        let by_head = || Some(Self::Past(past_of(head, state).filter(has_it)?.into(), None));
        point.map(Self::of).or_else(by_head)
    }

    fn as_of(tenure: &Tenure, head: &Head, state: &State, stamp: i64) -> Result<Self, Error> {
        let Tenure { context, name, .. } = tenure;
        // These come first, so that the past of a damaged namespace can still be had.
        let next_kept = match head.restore_points.at(stamp, context.bucket.time_of_day()) {
            Moment::Kept(point) => return Ok(Self::of(point)),
            Moment::Forgotten { next_kept } => next_kept,
            Moment::Deleted if stamp < head.stamp() => return Err(not_found(name)),
            Moment::Deleted => None,
        };
        let present = state.documents.existing()?.map(|live| live.updated_at);
        if present.is_some_and(|present| present <= stamp) {
            return Ok(Self::Present);
        }
        let recent = period(context, head, false).and_then(|_| past_of(head, state));
        let earliest = next_kept.or(recent.as_ref().map(Past::first_stamp)).or(present);
        if let Some(past) = recent.filter(|past| past.first_stamp() <= stamp) {
            return Ok(Self::Past(past.into(), None));
        }
        Err(earliest.map_or_else(|| not_found(name), |earliest| too_early(name, earliest)))
    }

    pub fn point(&self) -> Option<u64> {
        if let Self::Past(_, point) = self { *point } else { None }
    }
}

pub(super) fn too_early(name: &Name, earliest: i64) -> Error {
    let earliest = format_datetime(earliest);
    Error::Invalid(format!(
        "`as_of` is too early: the earliest time that '{name}' keeps is {earliest}"
    ))
}

/// What the deletion of its source has left for this copy, if the request is taken for its resend.
///
/// Only a key proves that. A retry count suggests it, and so does coming as soon as a resend would. One of those signs
/// is enough while the name is unused. If it has another namespace, that takes both, and one alone is refused.
fn fallback<'a>(
    tenure: &Tenure,
    head: &'a Head,
    asker: &Asker,
) -> Result<Option<&'a RestorePoint>, Error> {
    let Some(copy) = asker.copy.as_ref().filter(|_| asker.takes_fallback) else { return Ok(None) };
    let Some(point) = head.restore_points.fallback_for(copy) else { return Ok(None) };
    let is_recent = tenure.renewals.was_heard_within(copy, MAX_RESEND_WAIT, tenure.age());
    let is_its_own = match &head.contents {
        _ if copy.key.is_some() => true,
        None => asker.may_be_resend || is_recent,
        Some(_) if asker.as_of.is_some() => asker.may_be_resend,
        // The deletion has been undone.
        Some(present) if present.life() == point.past.contents.life() => false,
        Some(_) if asker.may_be_resend == is_recent => is_recent,
        Some(_) => return Err(source_was_replaced(&tenure.name)),
    };
    Ok(is_its_own.then_some(point))
}

/// The refusal of a request that could be for either of two namespaces that have had one `name`.
fn source_was_replaced(name: &Name) -> Error {
    Error::Invalid(format!(
        "'{name}' has become another namespace since an earlier attempt at this copy: send a new \
         `Idempotency-Key` to copy the present one, or `as_of` for the earlier one"
    ))
}
