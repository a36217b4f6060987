//! The roster: the one object that lists the cluster's members, changed only by compare-and-swap.
//!
//! Others take over a member's namespaces once it is off the list, so its removal must be final. If a
//! delayed request could put it back, it would answer from old state. Each *incarnation* therefore
//! names the version that admitted it, and a process that was evicted can only join as a new one.

pub(crate) mod features;
pub(crate) mod formats;
mod old_lease;
pub(crate) mod placement;
pub(crate) mod sponsorship;
pub(crate) mod view;

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_format::envelope::{self, Stored};
use freshet_format::{Damaged, DecodeError, Feature, Unknown};
use freshet_host::Host;
use serde::{Deserialize, Serialize};

use self::formats::{CORRECTIONS, FORMAT_5, FORMAT_6, FORMAT_7, FORMAT_8, FORMAT_9};

/// Where the roster is stored.
pub const ROSTER_KEY: &str = "roster";

/// Where a second record of the roster's version is stored, by which a rollback is noticed.
pub const ROSTER_FLOOR_KEY: &str = "roster-floor";

/// Where each process keeps the small object that it swaps once a second.
pub const PULSES_PREFIX: &str = "roster-pulses/";

/// Where the namespaces' heads are. They name this roster's members, so they must not outlive it.
pub const HEADS_PREFIX: &str = "heads/";

/// A head that is damaged now, or that is put back later, may name a newer owner than any other. Adoption
/// skips more versions than a cluster ever goes through, so that such an owner counts as evicted too.
const VERSIONS_SKIPPED_BY_ADOPTION: u64 = 1 << 32;

/// Counts the roster's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RosterVersion(pub u64);

/// One membership of one process in the roster. Once evicted, it never returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// The version that admitted it.
    pub admitted: RosterVersion,
    /// Tells it from others that tried for the same version.
    pub token: u64,
}

/// What a member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Routes requests and owns namespaces.
    Node,
    /// Builds segments.
    Indexer,
}

/// A line of the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// This membership.
    pub incarnation: Incarnation,
    /// Stable across restarts; placement hashes it, so a restarted node finds its cache useful.
    pub name: String,
    /// The URL at which peers reach it.
    pub address: String,
    /// What it does.
    pub role: Role,
    /// Its share of namespaces. Zero for a pure router, and for a node that is draining.
    pub weight: u32,
    /// It was started with no weight, so its lack of one does not mean that it is stopping or sick.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_router: bool,
    /// Its process has rejoined though some member did not answer it, or keeps being evicted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rejoined: bool,
    /// The token that names its pulse, if that is not its incarnation's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_token: Option<u64>,
    /// The group of machines that may fail together with it, if the operator named one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Names the machine that it runs on, if it can tell. Sponsors are spread over machines.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
    /// Whatever another process's [`Evidence`](crate::Evidence) needs to tell that this one has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<String>,
    /// How long after an eviction it takes a process for dead, if time alone is enough for that. No member
    /// vouches with a roster that is half as old.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub presumes_death_after: Option<Duration>,
    /// The names of the features that it has. Those that are on are left out: every member has them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub features: BTreeSet<String>,
    /// The memory that an indexer has for its jobs. Owners size merges by the least.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_bytes: Option<u64>,
    /// Zero, unless it is of an older build. One that does not say may trust [the roster's](Roster::lease).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<Duration>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// One node's sponsors. Only that node adds to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sponsorship {
    /// Whose they are.
    pub node: Incarnation,
    /// Raised by each choice of sponsors, so that a delayed one cannot undo a newer.
    pub revision: u64,
    /// How many must say yes. At least one.
    pub quorum: usize,
    /// Those that may still say yes.
    pub sponsors: Vec<Incarnation>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

/// Authenticates peers. It lives in the roster: whoever can read the bucket is trusted already.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    pub(crate) fn random(host: &Host) -> Self {
        Self(std::array::from_fn(|_| host.random() as u8))
    }
}

/// The cluster's membership.
#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// Raised by every change.
    pub version: RosterVersion,
    /// The longest time for which a process of an older build, even an evicted one, may answer after one
    /// read of the roster. See [`View::wait_for_lease`](crate::View::wait_for_lease).
    pub lease: Duration,
    /// No node deletes an object sooner than this after the last head that needed it. Fixed when
    /// the cluster is created.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub grace: Duration,
    /// The cluster's identity. Chosen when it is created or adopted.
    pub secret: Secret,
    /// The bucket and prefix that it was created or adopted at. Anywhere else, this is a copy.
    pub location: String,
    /// Who is in, in the order of their incarnations.
    pub members: Vec<Member>,
    /// Whether any node has ever left or been evicted.
    pub has_lost_nodes: bool,
    /// The token of the process that wrote this version. It was alive and could reach the bucket,
    /// so others hand it their changes, to be combined in one swap.
    pub last_writer: u64,
    /// Makes every attempt's body unique.
    pub nonce: u64,
    /// The names of the features that are on. None is ever turned off.
    #[serde(default)]
    pub features: BTreeSet<String>,
    /// Whether a build without [`CORRECTIONS`] created the cluster. Its namespaces may have no floor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_upgraded: bool,
    /// Whether it has had [`FORMAT_6`] from the start, so that the list call's index has every namespace.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_live_keys: bool,
    /// The sponsors of members, and of evicted nodes that are not known to be fenced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sponsorships: Vec<Sponsorship>,
    /// The evicted processes that those still name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_members: Vec<Member>,
    /// What a newer version added, to be written back as it was.
    #[serde(flatten)]
    pub unknown: Unknown,
}

impl Stored for Roster {
    const MAGIC: [u8; 4] = *b"FROS";
    const IS_REWRITTEN: bool = true;
    const FEATURES: &[Feature] = &[CORRECTIONS, FORMAT_5, FORMAT_6, FORMAT_7, FORMAT_8, FORMAT_9];

    /// That keeps an older build's tools from rewriting the roster, and not only its members.
    fn required_features(&self) -> Vec<Feature> {
        Vec::from_iter(self.is_on(CORRECTIONS).then_some(CORRECTIONS))
    }
}

/// What a process wants of the roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Adds a member, in place of any of the same name. Its `admitted` is the version that the
    /// applicant had seen: a late duplicate must not displace a namesake admitted since.
    Admit(Member),
    /// Removes a member, provided that `by` still is one. A member leaves by evicting itself.
    Evict { member: Incarnation, by: Incarnation },
    /// Sets a member's weight.
    Weigh { member: Incarnation, weight: u32 },
    /// Takes a member's weight away, unless by then it is the last of its role to have any.
    Withdraw { member: Incarnation },
    /// Lowers the roster's lease to what the members of the version `seen` need. Its author has
    /// waited that lease out since. That says nothing of a later one, so only that one is changed.
    ShortenLease { seen: RosterVersion, lease: Duration },
    /// Sets the sponsors of the member that asks for it, if this is its record's next revision.
    Sponsor(Sponsorship),
    /// No yes of `sponsor` will count for the evicted `node` again.
    Strike { node: Incarnation, sponsor: Incarnation },
    /// This incarnation will never again give a yes, or count one. It is evicted, or leaves by the same swap.
    Ended(Incarnation),
}

impl Roster {
    /// What precedes a new cluster's first version. It is never stored.
    pub(crate) fn empty(secret: Secret, location: String) -> Self {
        let (version, members) = (RosterVersion(0), Vec::new());
        Self {
            version,
            lease: Duration::ZERO,
            grace: Duration::ZERO,
            secret,
            location,
            members,
            has_lost_nodes: false,
            last_writer: 0,
            nonce: 0,
            features: BTreeSet::new(),
            was_upgraded: false,
            has_live_keys: false,
            sponsorships: Vec::new(),
            former_members: Vec::new(),
            unknown: Unknown::NONE,
        }
    }

    /// The first roster of a new cluster that takes over a copy of this one's objects. No owner that
    /// their heads name was admitted after the version `named`.
    pub(crate) fn adopted(
        &self,
        named: RosterVersion,
        location: String,
        secret: Secret,
        nonce: u64,
    ) -> Self {
        let version =
            RosterVersion(self.version.max(named).0.saturating_add(VERSIONS_SKIPPED_BY_ADOPTION));
        // The old owners' unfinished chores were copied too, and lost nodes prompt a sweep.
        let (members, has_lost_nodes) = (Vec::new(), true);
        Self {
            version,
            secret,
            location,
            members,
            has_lost_nodes,
            sponsorships: Vec::new(),
            former_members: Vec::new(),
            last_writer: 0,
            nonce,
            ..self.clone()
        }
    }

    /// A digest of the secret, which adoption changes. It tells this cluster from every other.
    pub fn cluster_id(&self) -> u64 {
        let (words, _) = self.secret.0.as_chunks();
        words.iter().fold(0, |digest, word| digest ^ u64::from_le_bytes(*word))
    }

    /// Whether an adoption could have led from this roster to `version`.
    pub(crate) fn is_an_adoption_behind(&self, version: RosterVersion) -> bool {
        // The roster that was adopted may itself have been somewhat older than this one.
        version.0.saturating_sub(self.version.0) >= VERSIONS_SKIPPED_BY_ADOPTION / 2
    }

    /// Members are looked up by binary search, so one out of order would pass for evicted.
    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let roster: Self = envelope::decode(bytes)?;
        let is_sound = roster.members.is_sorted_by(|a, b| a.incarnation < b.incarnation)
            && roster.members.last().is_none_or(|it| it.incarnation.admitted <= roster.version);
        if is_sound { Ok(roster) } else { Err(Damaged::new("the members are out of order").into()) }
    }

    pub(crate) fn member(&self, incarnation: Incarnation) -> Option<&Member> {
        let found = self.members.binary_search_by_key(&incarnation, |member| member.incarnation);
        found.ok().map(|index| &self.members[index])
    }

    pub(crate) fn member_with_token(&self, token: u64) -> Option<&Member> {
        self.members.iter().find(|member| member.incarnation.token == token)
    }

    pub(crate) fn longest_lease_of_members(&self) -> Duration {
        self.members.iter().map(|it| it.lease.unwrap_or(self.lease)).max().unwrap_or_default()
    }

    /// The next version, or `None` if none of the changes has any effect.
    pub(crate) fn after(&self, changes: &[Change], last_writer: u64, nonce: u64) -> Option<Self> {
        let version = RosterVersion(self.version.0.checked_add(1)?);
        let mut next = Self { version, last_writer, nonce, ..self.clone() };
        changes.iter().for_each(|change| next.apply(change));
        next.forget_fenced();
        let is_same = next.members == self.members
            && next.lease == self.lease
            && next.sponsorships == self.sponsorships;
        (!is_same).then_some(next)
    }

    fn apply(&mut self, change: &Change) {
        match *change {
            Change::Admit(ref applicant) => self.admit(applicant),
            Change::Evict { member, by } => {
                if self.member(by).is_some() {
                    self.remove(|other| other.incarnation == member);
                }
            }
            Change::Weigh { member, weight } => {
                if let Some(line) = self.members.iter_mut().find(|it| it.incarnation == member) {
                    line.weight = weight;
                }
            }
            Change::Withdraw { member } => {
                let role = self.member(member).map(|it| it.role);
                let can_stand_in = |it: &Member| {
                    Some(it.role) == role && it.weight > 0 && it.incarnation != member
                };
                if self.members.iter().any(can_stand_in) {
                    self.apply(&Change::Weigh { member, weight: 0 });
                }
            }
            Change::Sponsor(ref record) => self.set_sponsors(record),
            Change::Strike { node, sponsor } => self.strike(node, sponsor),
            Change::Ended(process) => self.record_end(process),
            Change::ShortenLease { seen, lease } => {
                if seen.0.checked_add(1) == Some(self.version.0) {
                    self.lease = lease.max(self.longest_lease_of_members());
                }
            }
        }
    }

    fn admit(&mut self, applicant: &Member) {
        let Incarnation { admitted: seen, token } = applicant.incarnation;
        let overtaken =
            |member: &Member| member.name == applicant.name && member.incarnation.admitted > seen;
        if self.member_with_token(token).is_some() || self.members.iter().any(overtaken) {
            return;
        }
        // A feature may have been turned on since the applicant looked.
        if !self.features.is_subset(&applicant.features) {
            return;
        }
        self.remove(|member| member.name == applicant.name);
        self.lease = self.lease.max(applicant.lease.unwrap_or_default());
        let features = &applicant.features - &self.features;
        let incarnation = Incarnation { admitted: self.version, token };
        let place = self.members.partition_point(|member| member.incarnation < incarnation);
        self.members.insert(place, Member { incarnation, features, ..applicant.clone() });
    }

    fn remove(&mut self, is_out: impl Fn(&Member) -> bool) {
        for member in self.members.extract_if(.., |member| is_out(member)) {
            self.has_lost_nodes |= member.role == Role::Node;
            self.former_members.push(member);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use freshet_host::Instant;
    use freshet_model::Name;

    use super::*;
    use crate::View;

    pub(crate) fn admit(name: &str, token: u64, seen: &Roster) -> Change {
        Change::Admit(Member {
            incarnation: Incarnation { admitted: seen.version, token },
            name: name.into(),
            address: String::new(),
            role: Role::Node,
            weight: 1,
            is_router: false,
            has_rejoined: false,
            first_token: None,
            zone: None,
            machine: None,
            place: None,
            presumes_death_after: None,
            features: BTreeSet::new(),
            memory_bytes: None,
            lease: None,
            unknown: Unknown::NONE,
        })
    }

    /// Version 1, with a lease of a second and members `node-0`, ... whose tokens are 0, ...
    pub(crate) fn roster_of(count: u64) -> Roster {
        let empty = Roster::empty(Secret([0; 32]), "s3://b".into());
        let empty = Roster { lease: Duration::from_secs(1), ..empty };
        let changes: Vec<_> = (0..count).map(|n| admit(&format!("node-{n}"), n, &empty)).collect();
        empty.after(&changes, 0, 0).unwrap()
    }

    pub(crate) fn founder(token: u64) -> Incarnation {
        Incarnation { admitted: RosterVersion(1), token }
    }

    pub(crate) fn evict(member: u64, by: u64) -> Change {
        Change::Evict { member: founder(member), by: founder(by) }
    }

    /// `FRESHET_WRITE_FIXTURES=1` writes the file anew, which is allowed only until version 0.2.0.
    #[test]
    fn what_an_earlier_build_stored_is_read_the_same() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/roster.bin");
        let current = envelope::encode(&roster_of(2));
        if std::env::var_os("FRESHET_WRITE_FIXTURES").is_some() {
            std::fs::write(path, &current).unwrap();
        }
        let stored = Roster::decode(&std::fs::read(path).unwrap()).unwrap();
        assert_eq!(envelope::encode(&stored), current);
    }

    #[test]
    fn any_byte_changed_under_a_good_checksum_gives_an_error_or_a_usable_roster() {
        let (sound, name) = (envelope::encode(&roster_of(3)), Name::new("tenant").unwrap());
        for (place, byte) in (0..sound.len() - 4).flat_map(|at| (0..=255).map(move |it| (at, it))) {
            let mut bytes = sound[..sound.len() - 4].to_vec();
            bytes[place] = byte;
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            let Ok(roster) = Roster::decode(&bytes) else { continue };
            let next = roster.after(&[admit("new", 999, &roster)], 0, 0).unwrap();
            let view = View::new(None, next, None, Instant::default());
            assert!(view.preferred(&name).is_some());
            assert!(roster.members.iter().all(|it| view.member(it.incarnation) == Some(it)));
        }
    }

    #[test]
    fn after_adoption_even_owners_newer_than_the_copied_roster_count_as_evicted() {
        let adopted =
            roster_of(2).adopted(RosterVersion(0), "s3://copy".into(), Secret([1; 32]), 0);
        let view = View::new(None, adopted, None, Instant::default());
        for owner in [founder(0), Incarnation { admitted: RosterVersion(1_000_000), token: 7 }] {
            assert!(matches!(view.standing(owner), crate::Standing::Evicted));
        }
    }

    #[test]
    fn the_lease_is_shortened_only_in_the_version_that_was_seen_and_never_under_a_members() {
        let with_lease = |name, token, seconds, seen: &Roster| {
            let Change::Admit(member) = admit(name, token, seen) else { unreachable!() };
            Change::Admit(Member { lease: Some(Duration::from_secs(seconds)), ..member })
        };
        let first = roster_of(1);
        let shorten =
            |seen: &Roster| Change::ShortenLease { seen: seen.version, lease: Duration::ZERO };
        assert!(first.after(&[shorten(&first)], 0, 0).is_none(), "an older build may trust it");

        let second = first.after(&[with_lease("node-0", 7, 0, &first)], 0, 0).unwrap();
        assert!(second.after(&[shorten(&first)], 0, 0).is_none());
        assert_eq!(second.after(&[shorten(&second)], 0, 0).unwrap().lease, Duration::ZERO);
        let mut both = [with_lease("node-1", 8, 5, &second), shorten(&second)];
        for _order in 0..2 {
            assert_eq!(second.after(&both, 0, 0).unwrap().lease, Duration::from_secs(5));
            both.reverse();
        }
    }

    #[test]
    fn of_two_members_that_withdraw_at_once_one_keeps_its_weight() {
        let both = [0, 1].map(|token| Change::Withdraw { member: founder(token) });
        let next = roster_of(2).after(&both, 0, 0).unwrap();
        assert_eq!(Vec::from_iter(next.members.iter().map(|it| it.weight)), [0, 1]);
    }

    #[test]
    fn of_two_members_that_evict_each_other_one_stays() {
        let next = roster_of(2).after(&[evict(0, 1), evict(1, 0)], 0, 0).unwrap();
        assert!(next.member(founder(1)).is_some() && next.member(founder(0)).is_none());
        assert!(next.has_lost_nodes);
    }

    #[test]
    fn a_restart_replaces_its_namesake_but_a_late_duplicate_does_not() {
        let first = roster_of(1);
        let early = [admit("node-0", 7, &first)];
        let second = first.after(&early, 0, 0).unwrap();
        assert!(second.member(founder(0)).is_none() && second.after(&early, 0, 0).is_none());
        let third = second.after(&[admit("node-0", 8, &second)], 0, 0).unwrap();
        assert!(third.after(&early, 0, 0).is_none());
    }
}
