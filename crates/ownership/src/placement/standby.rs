//! Which nodes keep a namespace's segments on their disks, and when its owner tells them. No I/O.
//!
//! Most namespaces in use get too few queries to be worth a follower. If their node were lost, all
//! their queries would read the bucket, which costs five times the CPU, until terabytes had been
//! downloaded. So the node that would take each one over keeps a *standby copy*. That has no feed and
//! answers nothing, so it may be behind, or missing, at no cost but time.

use std::time::Duration;

use freshet_cache::{Residency, STANDBY_KEPT_FOR, State};
use freshet_cluster::{Incarnation, RosterVersion};
use freshet_host::Instant;
use freshet_model::Name;
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

const RENEW_AFTER: Duration = Duration::from_secs(STANDBY_KEPT_FOR.as_secs() / 3);
const RETRY_AFTER: Duration = Duration::from_secs(3);
/// A shorter visit does not repay a second download. This also lets the survivors of a failure settle
/// before they replace the copies that they have just used.
const MIN_SPELL_OF_USE: Duration = Duration::from_secs(10);
/// Nor does a visit of a few queries to a large namespace. So until this time, they must be enough to
/// have paid for so many downloads (journal/idle-visits.md).
const MAX_VISIT: Duration = Duration::from_secs(30);
const MIN_DOWNLOADS_PAID: u64 = 8;

/// An owner's request that a node keep these segments of a namespace, and no others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StandbyCopy {
    pub name: Name,
    pub segments: Vec<SegmentInfo>,
    /// The copy has the parts that the owner has cached, and ranks by its heat.
    pub residency: Residency,
    /// Its holder must watch for the key's revocation too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: freshet_model::Encryption,
}

/// What an owner last told the holders of one namespace's copies.
#[derive(Clone, Copy, Default)]
pub(crate) struct Told(Option<(Gist, Instant)>);

/// Changes with nearly every change of the segments or the holders, and costs nothing to compare.
/// Renewals make up for the rest.
#[derive(Clone, Copy, PartialEq)]
struct Gist {
    roster: RosterVersion,
    bytes: [u64; 2],
    has_rows: bool,
}

impl Told {
    /// Whether the holders should be told now, which then counts as done. The namespace has been
    /// in use here for this `spell`.
    pub fn take_turn(
        &mut self,
        residency: &Residency,
        spell: Duration,
        roster: RosterVersion,
        now: Instant,
    ) -> bool {
        let bytes = [residency.index_bytes, residency.row_bytes];
        let gist = Gist { roster, bytes, has_rows: residency.state >= State::Disk };
        let is_due = match self.0 {
            Some((told, next)) => told != gist || now >= next,
            None => is_worth_a_copy(residency, spell),
        };
        if is_due {
            self.0 = Some((gist, now + RENEW_AFTER));
        }
        is_due
    }

    /// A holder may not have heard.
    pub fn note_failure(&mut self, now: Instant) {
        self.0 = self.0.map(|(gist, next)| (gist, next.min(now + RETRY_AFTER)));
    }
}

fn is_worth_a_copy(residency: &Residency, spell: Duration) -> bool {
    let downloads = if spell < MAX_VISIT { MIN_DOWNLOADS_PAID } else { 1 };
    let row_bytes = residency.row_bytes.saturating_mul(downloads);
    let is_paid = Residency { row_bytes, ..*residency }.is_in_use();
    spell >= MIN_SPELL_OF_USE && is_paid && residency.bytes() > 0
}

/// Of the `others`, in placement's order and each with its zone: the node that takes over if the
/// owner is lost, and the one that does if its whole `zone` is.
pub(crate) fn choose_holders<'a>(
    zone: Option<&str>,
    mut others: impl Iterator<Item = (Incarnation, Option<&'a str>)> + Clone,
) -> Vec<Incarnation> {
    let elsewhere = others.clone().find(|(_, theirs)| theirs.is_some() && *theirs != zone);
    let mut holders = Vec::from_iter(others.next().into_iter().chain(elsewhere).map(|it| it.0));
    holders.dedup();
    holders
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_copy_is_kept_only_if_the_first_would_be_lost_with_the_owners_zone() {
        let holders = |zone, zones: &[Option<&str>]| {
            let node = |token| Incarnation { admitted: RosterVersion(1), token };
            let others = (0..).map(node).zip(zones.iter().copied());
            Vec::from_iter(choose_holders(zone, others).iter().map(|it| it.token))
        };
        assert_eq!(holders(None, &[None, None]), [0]);
        assert_eq!(holders(Some("a"), &[Some("b"), Some("c")]), [0]);
        assert_eq!(holders(Some("a"), &[Some("a"), Some("a"), Some("b"), Some("c")]), [0, 2]);
    }

    #[test]
    fn a_large_namespace_is_copied_if_it_is_busy_or_stays_in_use_and_not_for_one_visit() {
        let is_copied = |(heat, seconds)| {
            let residency = Residency { row_bytes: 550 << 20, heat, ..Residency::default() };
            let (spell, now) = (Duration::from_secs(seconds), Instant::default());
            Told::default().take_turn(&residency, spell, RosterVersion(1), now)
        };
        assert_eq!([(11.0, 12), (100.0, 10), (25.0, 30)].map(is_copied), [false, true, true]);
    }

    #[test]
    fn holders_are_told_after_a_spell_of_use_at_each_change_and_after_a_failure() {
        let at = |second| Instant::after_boot(Duration::from_secs(second));
        let tells = |told: &mut Told, row_bytes, second| {
            let residency = Residency { row_bytes, heat: 9.0, ..Residency::default() };
            told.take_turn(&residency, Duration::from_secs(second), RosterVersion(1), at(second))
        };
        let told = &mut Told::default();
        assert_eq!([9, 10, 69, 70].map(|it| tells(told, 1, it)), [false, true, false, true]);
        assert_eq!([71, 72].map(|it| tells(told, 0, it)), [true, false]);
        told.note_failure(at(72));
        assert_eq!([74, 75, 76].map(|it| tells(told, 0, it)), [false, true, false]);
    }
}
