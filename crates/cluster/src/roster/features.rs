//! Turning features on, so that no member ever meets an object or a message that it cannot read.
//!
//! A feature is written only once the roster says that it is on. It is turned on only by a swap of
//! a roster in which every member has it, and from then on the roster admits nobody who lacks it.
//! Both are changes of one object, so an old build that joins at that very moment either prevents
//! the feature or is refused. Until then, any process can be rolled back.

use std::time::Duration;

use freshet_bucket::{Bucket, Swapped, Tag, Unreachable};
use freshet_format::{DecodeError, Feature, envelope};
use freshet_host::Host;

use crate::{CORRECTIONS, Member, ROSTER_KEY, Roster, RosterVersion};

/// Each attempt is lost only to a member that joins, leaves or is evicted meanwhile.
const MAX_ATTEMPTS: usize = 20;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Why features could not be listed, or one turned on.
#[derive(Debug, thiserror::Error)]
pub enum FeatureError {
    /// The location holds no roster.
    #[error("there is no cluster there: check the bucket, the prefix and the endpoint")]
    NoCluster,
    /// Its roster cannot be read.
    #[error("the roster is unreadable: {0}")]
    Unreadable(#[from] DecodeError),
    /// The named members lack the feature.
    #[error("these members lack it, so upgrade them first: {}", .0.join(", "))]
    Lacking(Vec<String>),
    /// It may or may not be on. Trying again is safe.
    #[error("the roster could not be changed: try again")]
    Unsettled,
    /// It may or may not be on. Trying again is safe.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
}

impl Roster {
    /// Whether `feature` may be written.
    pub fn is_on(&self, feature: Feature) -> bool {
        self.features.contains(feature.name)
    }

    /// Whether a *message* may need `feature`. It outlives no member, so the feature need not be on.
    pub fn all_have(&self, feature: Feature) -> bool {
        self.members_without(feature.name).next().is_none()
    }

    /// The members that keep the feature of this name from being turned on.
    pub fn members_without(&self, feature: &str) -> impl Iterator<Item = &Member> {
        let is_off = !self.features.contains(feature);
        self.members.iter().filter(move |member| is_off && !member.features.contains(feature))
    }

    /// A feature that is on and is not among `known`, which bars a build from the cluster.
    pub(crate) fn feature_beyond(&self, known: &[Feature]) -> Option<&str> {
        let mut names = self.features.iter().map(String::as_str);
        names.find(|name| known.iter().all(|feature| feature.name != *name))
    }

    /// The next version, in which `feature` is on.
    pub(crate) fn with_feature(&self, feature: Feature, nonce: u64) -> Result<Self, FeatureError> {
        let lacking = Vec::from_iter(self.members_without(feature.name).map(|it| it.name.clone()));
        if !lacking.is_empty() {
            return Err(FeatureError::Lacking(lacking));
        }
        let version = RosterVersion(self.version.0.checked_add(1).ok_or(FeatureError::Unsettled)?);
        let mut next = Self { version, nonce, ..self.clone() };
        next.features.insert(feature.name.into());
        next.was_upgraded |= feature == CORRECTIONS;
        for member in &mut next.members {
            member.features.remove(feature.name);
        }
        Ok(next)
    }
}

/// The roster as the bucket holds it now, for a program that is not a member.
pub async fn read_roster(bucket: &Bucket) -> Result<(Roster, Tag), FeatureError> {
    let object = bucket.get(ROSTER_KEY).await?.ok_or(FeatureError::NoCluster)?;
    Ok((Roster::decode(&object.body)?, object.tag))
}

/// Turns `feature` on for good, if every member has it.
pub async fn turn_on(host: &Host, bucket: &Bucket, feature: Feature) -> Result<(), FeatureError> {
    let change = |roster: &Roster| {
        (!roster.is_on(feature)).then(|| roster.with_feature(feature, host.random())).transpose()
    };
    change_roster(host, bucket, change).await
}

/// Swaps in what `change` makes of the roster, for a program that is not a member. `change` gives
/// `None` if nothing is left to do.
pub(crate) async fn change_roster(
    host: &Host,
    bucket: &Bucket,
    change: impl Fn(&Roster) -> Result<Option<Roster>, FeatureError>,
) -> Result<(), FeatureError> {
    for _ in 0..MAX_ATTEMPTS {
        let (roster, tag) = read_roster(bucket).await?;
        let Some(next) = change(&roster)? else { return Ok(()) };
        // A swap in doubt needs no settling: the next read shows whether it landed.
        if let Swapped::Saved(_) =
            bucket.swap(ROSTER_KEY, Some(&tag), envelope::encode(&next)).await
        {
            return Ok(());
        }
        host.sleep(host.jitter(RETRY_PAUSE)).await;
    }
    Err(FeatureError::Unsettled)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;
    use crate::roster::Change;
    use crate::roster::tests::{admit, roster_of};

    const SHARDS: Feature = Feature { name: "shards", summary: "" };

    fn upgrade(name: &str, token: u64, roster: &Roster) -> Roster {
        let Change::Admit(member) = admit(name, token, roster) else { unreachable!() };
        let upgraded = Member { features: [SHARDS.name.into()].into(), ..member };
        roster.after(&[Change::Admit(upgraded)], 0, 0).unwrap()
    }

    #[test]
    fn a_feature_waits_for_the_last_member() {
        let half = upgrade("node-0", 10, &roster_of(2));
        let refused = half.with_feature(SHARDS, 0);
        assert!(matches!(refused, Err(FeatureError::Lacking(names)) if names == ["node-1"]));
        let upgraded = upgrade("node-1", 11, &half);
        assert!(!upgraded.is_on(SHARDS));
        let on = upgraded.with_feature(SHARDS, 0).unwrap();
        assert!(on.is_on(SHARDS) && on.version > upgraded.version);
        assert!(on.adopted(on.version, "s3://copy".into(), Secret([1; 32]), 0).is_on(SHARDS));
    }

    #[test]
    fn an_old_build_that_applied_before_the_feature_was_on_is_not_admitted_after() {
        let off = upgrade("node-0", 10, &roster_of(1));
        let rollback = [admit("node-0", 11, &off)];
        assert!(off.after(&rollback, 0, 0).is_some());
        let on = off.with_feature(SHARDS, 0).unwrap();
        assert!(on.after(&rollback, 0, 0).is_none());
        assert_eq!(upgrade("node-1", 12, &on).members.len(), 2);
    }
}
