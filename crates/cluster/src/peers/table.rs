//! All that this process knows of each other member, and which pings are due.
//!
//! There are three reasons to ping a peer, and one ping serves all that apply:
//!
//! | Peer | Pinged | For |
//! |---|---|---|
//! | *watched*: the next two in the ring, and any in doubt | every 150 ms | evicting it, and our own health |
//! | whose link is in use or bad | every 400 ms | detours |
//! | one of the next 64 nodes | every 400 ms | its clock |
//!
//! A watched peer also gets a large ping every 2 s, which evicts nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;

use super::clocks::{self, PeerClocks};
use super::detector::{Health, Liveness, WITNESSES, Watch};
use super::link::{Bridge, Link, SAMPLE_INTERVAL};
use super::self_check::{Signs, Vitals};
use super::witnessed::Witnessed;
use crate::{Incarnation, Role, View};

const WATCHED: usize = 2;
/// Each suspect widens the watch, since those that it watched may have failed with it.
const WATCHED_PER_SUSPECT: usize = 4;
const WATCH_INTERVAL: Duration = Duration::from_millis(150);
/// Between indirect pings about one suspect.
const INDIRECT_PING_INTERVAL: Duration = Duration::from_millis(400);
/// It is also how long a large ping may take.
pub(crate) const LARGE_PING_INTERVAL: Duration = Duration::from_secs(2);

const _: () = assert!(SAMPLE_INTERVAL.as_millis() * 2 < clocks::MAX_READING_AGE.as_millis());

/// A request for the shell to send.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Ping {
    Direct { peer: Incarnation, is_watched: bool, samples_link: bool },
    Large(Incarnation),
    Indirect { suspect: Incarnation, witnesses: Vec<Incarnation> },
}

#[derive(Default)]
struct Peer {
    liveness: Liveness,
    link: Link,
    /// `None` until it has answered a ping as a watched peer.
    vitals: Option<Vitals>,
    is_clock_wanted: bool,
    last_pinged: Option<Instant>,
    next_large_ping: Instant,
    /// When it last answered any call.
    last_heard: Instant,
}

#[derive(Default)]
pub(crate) struct PeerTable {
    me: Option<Incarnation>,
    /// The others, from our successor on. Tokens are random, so neighbours share no rack.
    ring: Vec<Incarnation>,
    peers: BTreeMap<Incarnation, Peer>,
    pub(crate) witnessed: Witnessed,
    /// `None` if this process trusts its own clock.
    pub(crate) clocks: PeerClocks,
}

/// What is fed in.
impl PeerTable {
    pub(crate) fn on_view(&mut self, view: &View, now: Instant) {
        let is_reborn = std::mem::replace(&mut self.me, view.me) != view.me;
        let members = view.roster.members.iter().map(|member| member.incarnation);
        self.ring = members.filter(|&member| Some(member) != view.me).collect();
        self.witnessed.on_view(view, now);
        for (lost, peer) in self.peers.extract_if(.., |&peer, _| view.member(peer).is_none()) {
            self.witnessed.on_loss(lost, peer.last_heard != Instant::default(), now);
        }
        for &member in &self.ring {
            if is_reborn || !self.peers.contains_key(&member) {
                let needs_witness = view.me.is_none_or(|me| !view.can_accuse(me, member));
                let liveness = Liveness::new(needs_witness, is_reborn, now);
                self.peers.entry(member).or_default().liveness = liveness;
            }
        }
        match view.me {
            Some(me) => self.ring.sort_by_key(|member| member.token.wrapping_sub(me.token)),
            None => self.ring.clear(),
        }
        let wanted = self.clocks.on_view(view);
        self.peers.iter_mut().for_each(|(it, peer)| peer.is_clock_wanted = wanted.contains(it));
    }

    /// `peer` has answered a call of any kind.
    pub(crate) fn on_reply(&mut self, peer: Incarnation, now: Instant) {
        self.update(peer, |peer| peer.last_heard = now);
    }

    /// A call to `peer` failed; `has_refused` if it was not even delivered.
    pub(crate) fn on_failure(&mut self, peer: Incarnation, has_refused: bool, now: Instant) {
        if self.me.is_some() {
            self.update(peer, |peer| peer.liveness.on_failure(has_refused, now));
        }
    }

    /// A call that carried work for `peer` was lost, so the next had better take a detour.
    pub(crate) fn on_lost_work(&mut self, peer: Incarnation) {
        self.update(peer, |peer| peer.link.on_failure());
    }

    /// A watched `peer` answered a ping sent at `sent`, saying how it is.
    pub(crate) fn on_pong(
        &mut self,
        peer: Incarnation,
        (cut_off_for, signs): (Option<Duration>, Option<Signs>),
        sent: Instant,
        now: Instant,
    ) {
        self.update(peer, |peer| {
            peer.liveness.on_pong(cut_off_for, sent, now);
            peer.vitals = signs.map(|signs| Vitals::after(peer.vitals, signs, now - sent, now));
        });
    }

    /// A watched `peer` has not answered a ping that was `sent` then.
    pub(crate) fn on_lost_ping(&mut self, peer: Incarnation, sent: Instant) {
        self.update(peer, |peer| peer.vitals.iter_mut().for_each(|it| it.note_lost_ping(sent)));
    }

    pub(crate) fn on_large_ping(&mut self, peer: Incarnation, has_passed: bool) {
        self.update(peer, |peer| peer.vitals.iter_mut().for_each(|it| it.note_large(has_passed)));
    }

    /// Returns whether to look for a member that can bridge the link.
    pub(crate) fn on_link_sample(&mut self, peer: Incarnation, is_slow: bool) -> bool {
        self.peers.get_mut(&peer).is_some_and(|peer| peer.link.on_sample(is_slow))
    }

    pub(crate) fn on_bridge(&mut self, peer: Incarnation, bridge: Bridge) {
        self.update(peer, |peer| peer.link.detour = peer.link.detour.and(Some(bridge)));
    }

    /// A witness, asked at `asked`, says whether it reached `suspect`.
    pub(crate) fn on_indirect_pong(
        &mut self,
        suspect: Incarnation,
        was_reached: bool,
        asked: Instant,
        now: Instant,
    ) {
        self.update(suspect, |peer| peer.liveness.on_indirect_pong(was_reached, asked, now));
    }

    pub(crate) fn on_stall(&mut self, stall: Duration, now: Instant) {
        self.peers.values_mut().for_each(|peer| peer.liveness.on_stall(stall, now));
    }

    fn update(&mut self, peer: Incarnation, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            change(peer);
        }
    }
}

/// The pings.
impl PeerTable {
    /// Those that are due. `random` picks the witnesses.
    pub(crate) fn take_pings(&mut self, view: &View, health: Health, random: u64) -> Vec<Ping> {
        let (now, neighbours) = (health.now, self.neighbours(view, health));
        let (mut pings, mut accused) = (Vec::new(), Vec::new());
        for (&incarnation, peer) in &mut self.peers {
            let is_suspect = peer.liveness.is_suspect(health);
            let watch = peer.liveness.keep_watch(neighbours.contains(&incarnation), health);
            let is_watched = watch.is_some();
            if let Some(Watch { is_confirmed: false, next_indirect_ping, .. }) = watch
                && is_suspect
                && health.reach.cut_off_for.is_none()
                && now >= *next_indirect_ping
            {
                *next_indirect_ping = now + INDIRECT_PING_INTERVAL;
                accused.push(incarnation);
            }
            if peer.take_ping(is_watched, now) {
                let samples_link = peer.link.take_sample(now);
                pings.push(Ping::Direct { peer: incarnation, is_watched, samples_link });
            }
            if is_watched && now >= peer.next_large_ping {
                peer.next_large_ping = now + LARGE_PING_INTERVAL;
                pings.push(Ping::Large(incarnation));
            }
        }
        let ping_indirectly = |suspect| Ping::Indirect {
            suspect,
            witnesses: self.witnesses(view, suspect, health, random),
        };
        pings.extend(accused.into_iter().map(ping_indirectly));
        pings
    }

    /// The peers that are watched for their place in the ring.
    fn neighbours(&self, view: &View, health: Health) -> Vec<Incarnation> {
        let count = WATCHED + WATCHED_PER_SUSPECT * self.suspects(health);
        // Indexers alone would not notice a node that has returned to a split, and it would evict the rest.
        let is_node = |it| view.member(it).is_some_and(|member| member.role == Role::Node);
        let next_node = self.ring.iter().copied().find(|it| is_node(*it));
        let next_node = next_node.filter(|_| self.me.is_some_and(is_node));
        self.ring.iter().copied().take(count).chain(next_node).collect()
    }

    /// Members to ask whether they reach `peer`. Those that could carry our calls to it come first. The
    /// others can only confirm that it has failed.
    pub(crate) fn witnesses(
        &self,
        view: &View,
        peer: Incarnation,
        health: Health,
        random: u64,
    ) -> Vec<Incarnation> {
        let sound =
            self.others(peer, random).filter(|it| !self.peers[it].liveness.is_suspect(health));
        let (bridges, others): (Vec<_>, Vec<_>) = sound.partition(|it| can_bridge(view, *it, peer));
        bridges.into_iter().chain(others).take(WITNESSES).collect()
    }

    /// The ring without `peer`, from a `random` place on.
    fn others(&self, peer: Incarnation, random: u64) -> impl Iterator<Item = Incarnation> {
        let (before, after) = self.ring.split_at(random as usize % self.ring.len().max(1));
        after.iter().chain(before).copied().filter(move |it| *it != peer)
    }
}

/// What is read out.
impl PeerTable {
    /// The member through which to call `peer`, if its link is bad and there is one. The link counts as in
    /// use from now on.
    pub(crate) fn detour_to(
        &mut self,
        view: &View,
        peer: Incarnation,
        random: impl FnOnce() -> u64,
    ) -> Option<Incarnation> {
        let link = &mut self.peers.get_mut(&peer)?.link;
        link.is_used = true;
        let known = match link.detour? {
            Bridge::Nobody => return None,
            Bridge::Member(third) => Some(third),
            Bridge::Unknown => None,
        };
        let is_fit = |it: &Incarnation| {
            view.member(*it).is_some() && can_bridge(view, *it, peer) && !self.is_link_bad(*it)
        };
        let third = known.into_iter().chain(self.others(peer, random())).find(is_fit)?;
        self.update(third, |third| third.link.is_used = true);
        Some(third)
    }

    pub(crate) fn is_link_bad(&self, peer: Incarnation) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.link.detour.is_some())
    }

    /// When `peer` last answered any call. The start of the clock if it never has.
    pub(crate) fn last_heard(&self, peer: Incarnation) -> Instant {
        self.peers.get(&peer).map(|peer| peer.last_heard).unwrap_or_default()
    }

    /// What the watched peers have lately said of themselves.
    pub(crate) fn vitals(&self, now: Instant) -> Vec<(Incarnation, Vitals)> {
        let all = self.peers.iter().filter_map(|(&it, peer)| Some((it, peer.vitals?)));
        all.filter(|(_, vitals)| vitals.is_believed(now)).collect()
    }

    pub(crate) fn is_suspect(&self, peer: Incarnation, health: Health) -> bool {
        self.peers.get(&peer).is_some_and(|peer| peer.liveness.is_suspect(health))
    }

    /// How many peers may be about to be evicted.
    pub(crate) fn suspects(&self, health: Health) -> usize {
        self.peers.values().filter(|peer| peer.liveness.is_suspect(health)).count()
    }

    /// The members that should be evicted, as things stand.
    pub(crate) fn failed_peers(&self, health: Health) -> Vec<Incarnation> {
        let (Some(me), None) = (self.me, health.reach.cut_off_for) else { return Vec::new() };
        let has_failed = |(it, peer): &(&Incarnation, &Peer)| {
            peer.liveness.has_failed(self.ring.len(), me > **it, health)
                || peer
                    .liveness
                    .is_cut_off_alone(health, || self.others_reach_bucket(**it, health.now))
        };
        self.peers.iter().filter(has_failed).map(|(&incarnation, _)| incarnation).collect()
    }

    /// Whether a peer beside `suspect` has just said that its path to the bucket is flawless, and none that it is not.
    fn others_reach_bucket(&self, suspect: Incarnation, now: Instant) -> bool {
        let others = self.peers.iter().filter(|(it, _)| **it != suspect);
        others.filter_map(|(_, peer)| peer.vitals?.has_flawless_path(now)).min() == Some(true)
    }
}

impl Peer {
    fn take_ping(&mut self, is_watched: bool, now: Instant) -> bool {
        let interval = if is_watched { WATCH_INTERVAL } else { SAMPLE_INTERVAL };
        let is_wanted = is_watched || self.is_clock_wanted || self.link.needs_pings();
        let is_due = is_wanted && self.last_pinged.is_none_or(|last| now >= last + interval);
        if is_due {
            self.last_pinged = Some(now);
        }
        is_due
    }
}

/// Whether `third` could carry our calls to `peer`.
pub(crate) fn can_bridge(view: &View, third: Incarnation, peer: Incarnation) -> bool {
    view.me.is_some_and(|me| view.can_bridge(third, [me, peer]))
}
