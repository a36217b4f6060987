//! What processes can find out about the ends of others. A process's place is its computer's number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Evidence, Incarnation, Member, Missing, SponsorSettings, record_ends};
use parking_lot::Mutex;

use super::{Computer, Temper, World};

/// Gives every staged test that many sponsors, as it does every test of real processes.
const SPONSORS_VARIABLE: &str = "FRESHET_SPONSORS";
/// The operator's machine, which is none of the cluster's.
const OPERATORS_ADDRESS: usize = 1_000_000;

/// How many sponsors nodes take in a test that does not say.
pub fn default_sponsors() -> usize {
    std::env::var(SPONSORS_VARIABLE).map_or(3, |it| it.parse().expect("it is a number"))
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    Runs,
    /// Every other process can tell.
    Ended,
    /// It has ended, and only an operator can find that out.
    Vanished,
}

/// Of every computer so far, by place.
#[derive(Debug, Default)]
pub(super) struct Fates(Mutex<BTreeMap<String, Fate>>);

impl Fates {
    pub(super) fn add(&self) -> String {
        let mut fates = self.0.lock();
        let place = fates.len().to_string();
        fates.insert(place.clone(), Fate::Runs);
        place
    }

    pub(super) fn set(&self, place: &str, fate: Fate) {
        self.0.lock().insert(place.into(), fate);
    }

    fn of(&self, member: &Member) -> Option<Fate> {
        self.0.lock().get(member.place.as_ref()?).copied()
    }
}

impl Evidence for Fates {
    fn has_ended(&self, process: &Missing) -> bool {
        let has_ended = match self.of(&process.member) {
            Some(Fate::Ended) => true,
            Some(Fate::Vanished) => false,
            // As under `--exclusive-name`. A test may start on the objects that another world left.
            Some(Fate::Runs) | None => process.is_earlier_namesake,
        };
        metrics::counter!("ends shown by evidence").increment(has_ended.into());
        has_ended
    }
}

/// `--presume-dead-after` at its shortest.
#[derive(Debug)]
pub(crate) struct PresumedDead;

impl PresumedDead {
    /// No evidence counts sooner.
    pub(crate) const AFTER: Duration = Duration::from_secs(4);
}

impl Evidence for PresumedDead {
    fn has_ended(&self, _: &Missing) -> bool {
        metrics::counter!("ends presumed").increment(1);
        true
    }
}

impl World {
    /// For a process on `computer`, with true evidence.
    pub fn sponsor_settings(&self, computer: &Computer, count: usize) -> SponsorSettings {
        let place = Some(computer.place.clone());
        SponsorSettings {
            count,
            machine: None,
            place,
            presumes_death_after: None,
            vouches_when_alone: false,
            evidence: Some(self.fates.clone()),
        }
    }

    /// The addresses of the sponsors of the node at `address`, and its quorum.
    pub fn sponsors_of(&self, address: usize) -> Option<(Vec<usize>, usize)> {
        let roster = self.storage.roster()?;
        let node = roster.members.iter().find(|it| it.address == address.to_string())?;
        let record = roster.sponsorship(node.incarnation)?;
        let sponsors = roster.members.iter().filter(|it| record.sponsors.contains(&it.incarnation));
        Some((sponsors.filter_map(|it| it.address.parse().ok()).collect(), record.quorum))
    }

    /// Whether the roster names a process that has vanished, even as a member.
    pub(crate) fn awaits_operator(&self) -> bool {
        let Some(roster) = self.storage.roster() else { return false };
        let mut named = roster.members.iter().chain(&roster.former_members);
        named.any(|it| self.fates.of(it) == Some(Fate::Vanished))
    }

    /// One run of `freshet fence`, for every process that has vanished and been evicted.
    pub async fn fence_the_vanished(self: &Arc<Self>) {
        let former = self.storage.roster().into_iter().flat_map(|it| it.former_members);
        let vanished = former.filter(|it| self.fates.of(it) == Some(Fate::Vanished));
        let vanished = Vec::from_iter(vanished.map(|it| it.incarnation));
        if !vanished.is_empty() && self.fence(&vanished).await {
            metrics::counter!("fences by an operator").increment(1);
        }
    }

    /// One run of `freshet fence`, whether or not these evicted `processes` have ended. Says whether it succeeded.
    pub async fn fence(self: &Arc<Self>, processes: &[Incarnation]) -> bool {
        let host = Computer::new(self, "operator", Temper::default()).host();
        let bucket = self.bucket(OPERATORS_ADDRESS, &host);
        record_ends(&host, &bucket, processes).await.is_ok()
    }
}
