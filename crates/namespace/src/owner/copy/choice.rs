//! Which state of its source a copy gets: the present one, or one that the head or a restore point keeps.

use std::time::Duration;

use freshet_model::request::format_datetime;
use freshet_model::{Error, refuse};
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
    /// The destination has no snapshot that it could finish.
    #[serde(rename = "takes_spare")]
    pub takes_fallback: bool,
    /// The request has a key, or a retry count above zero.
    pub may_be_resend: bool,
    /// It wants no change whose commit stamp is later than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<i64>,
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
        let fallback = fallback(tenure, head, asker);
        match (asker.as_of, fallback) {
            (None, Some(point)) => Ok(Self::of(point)),
            (None, None) => state.documents.clone().into_live(&tenure.name).map(|_| Self::Present),
            (Some(stamp), _) => Self::as_of(tenure, head, state, stamp).or_else(|refusal| {
                fallback.filter(|it| it.past.first_stamp() <= stamp).map(Self::of).ok_or(refusal)
            }),
        }
    }

    fn of(point: &RestorePoint) -> Self {
        Self::Past(point.past.clone().into(), Some(point.id))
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
        let earliest = format_datetime(earliest.ok_or_else(|| not_found(name))?);
        refuse!("`as_of` is too early: the earliest time that '{name}' keeps is {earliest}")
    }

    pub fn point(&self) -> Option<u64> {
        if let Self::Past(_, point) = self { *point } else { None }
    }
}

/// Only a key shows that a request is not for a new namespace of the same name. One that shows no sign of being
/// a resend gets what a deletion has left for no longer than a destination would have waited for it.
fn fallback<'a>(tenure: &Tenure, head: &'a Head, asker: &Asker) -> Option<&'a RestorePoint> {
    let copy = asker.copy.as_ref().filter(|_| asker.takes_fallback)?;
    let is_recent = tenure.age() < tenure.renewals.heard(copy)? + MAX_RESEND_WAIT;
    let is_its_own =
        copy.key.is_some() || head.contents.is_none() && (asker.may_be_resend || is_recent);
    head.restore_points.fallback_for(copy).filter(|_| is_its_own)
}
