//! Decides whom to ping, whom to suspect and whom to evict. It may always be wrong.
//!
//! Members form a ring, and each pings the next two. A peer that is silent, or refuses connections,
//! is declared failed once a witness cannot reach it either, or after a longer wait if no witness
//! answers. A peer that says it is cut off from the bucket is declared failed by those that are not.
//! Indexers relay no requests, so a node also pings the next node, and no indexer clears one for it.
//! Nor can they serve in a node's place, so an indexer takes a node for unreachable only if another node agrees.
//! Time during which we were stalled or cut off ourselves counts against nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_host::Instant;

use crate::freshness::lease::Reach;
use crate::peers::stall::AdaptiveTimeout;
use crate::{Incarnation, Role, View};

const WATCHED: usize = 2;
/// Each suspect widens the watch, since those that it watched may have failed with it.
const WATCHED_PER_SUSPECT: usize = 4;
pub(crate) const WITNESSES: usize = 3;
const PING_INTERVAL: Duration = Duration::from_millis(150);
const SUSPECT_AFTER: Duration = Duration::from_millis(500);
/// How long a witness waits for the suspect.
pub(crate) const WITNESS_WAIT: Duration = Duration::from_millis(250);
/// Between indirect pings about one suspect.
const INDIRECT_PING_INTERVAL: Duration = Duration::from_millis(400);
/// Long enough for a side that has witnesses to evict a lone member first.
const ALONE_AFTER: Duration = Duration::from_secs(2);
/// The later to join waits longer, so that a member returning to a split cannot unseat the rest.
const JUNIOR_DELAY: Duration = Duration::from_secs(1);
/// A process that may itself be the trouble waits this much longer, unless a witness agrees.
const AILING_DELAY: Duration = Duration::from_secs(10);
/// A process answers only once it has read the roster that admits it.
const NEWCOMER_GRACE: Duration = Duration::from_secs(2);
/// After an outage of the bucket, peers get this long to reach it again.
const RECOVERY_GRACE: Duration = Duration::from_secs(3);
/// A read of ours sent this long after a peer's trouble began shows that we do not share it.
const OUTAGE_SKEW: Duration = Duration::from_millis(200);
/// A peer is cut off alone only if the bucket has left it waiting for this many of our own round trips.
/// When it turns slow for everybody, the first reply reaches some processes before others.
const SILENT_ROUND_TRIPS: u32 = 3;

/// A request for the shell to send.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Ping {
    Direct(Incarnation),
    Indirect { suspect: Incarnation, witnesses: Vec<Incarnation> },
}

/// What we know of ourselves at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    pub(crate) now: Instant,
    pub(crate) reach: Reach,
    /// Added to timeouts, for our own recent stalls.
    pub(crate) extra_timeout: Duration,
    /// Our own network or our path to the bucket looks worse than our peers'.
    pub(crate) is_ailing: bool,
}

#[derive(Default)]
struct Peer {
    /// Unless it has answered, it is not suspected before this.
    grace_ends: Instant,
    /// Added to timeouts, for its own slow replies.
    extra_timeout: AdaptiveTimeout,
    /// Our own failure to reach it is not enough to evict it, however long that lasts.
    needs_witness: bool,
    watch: Option<Watch>,
}

/// The evidence against a peer since it last answered.
#[derive(Default)]
struct Watch {
    silent_since: Instant,
    next_ping: Instant,
    next_indirect_ping: Instant,
    /// A call to it failed, so it is watched wherever it is in the ring.
    is_doubted: bool,
    has_refused: bool,
    is_confirmed: bool,
    cut_off_since: Option<Instant>,
}

impl Watch {
    fn new(now: Instant) -> Self {
        Self { silent_since: now, ..Self::default() }
    }
}

#[derive(Default)]
pub(crate) struct Detector {
    me: Option<Incarnation>,
    /// The others, from our successor on. Tokens are random, so neighbours share no rack.
    ring: Vec<Incarnation>,
    peers: BTreeMap<Incarnation, Peer>,
}

impl Detector {
    pub(crate) fn on_view(&mut self, view: &View, now: Instant) {
        let mut grace = NEWCOMER_GRACE;
        if self.me != view.me {
            *self = Self { me: view.me, ..Self::default() };
            grace += JUNIOR_DELAY;
        }
        let Some(me) = view.me else { return };
        let members = view.roster.members.iter().map(|member| member.incarnation);
        self.ring = members.filter(|&member| member != me).collect();
        self.ring.sort_by_key(|member| member.token.wrapping_sub(me.token));
        self.peers.retain(|&peer, _| view.member(peer).is_some());
        for &peer in &self.ring {
            let (grace_ends, needs_witness) = (now + grace, !view.can_accuse(me, peer));
            self.peers.entry(peer).or_insert(Peer { grace_ends, needs_witness, ..Peer::default() });
        }
    }

    /// The pings that are due. `random` picks the witnesses.
    pub(crate) fn tick(&mut self, view: &View, health: Health, random: u64) -> Vec<Ping> {
        let now = health.now;
        let is_suspect = |peer: &Peer| peer.is_suspect(health);
        let suspects = self.peers.values().filter(|peer| is_suspect(peer)).count();
        let watched = &self.ring[..self.ring.len().min(WATCHED + WATCHED_PER_SUSPECT * suspects)];
        // Indexers alone would not notice a node that has returned to a split, and it would evict the rest.
        let is_node = |it| view.member(it).is_some_and(|member| member.role == Role::Node);
        let next_node = self.ring.iter().copied().find(|it| is_node(*it));
        let next_node = next_node.filter(|_| self.me.is_some_and(is_node));
        let (mut pings, mut accused) = (Vec::new(), Vec::new());
        for (&incarnation, peer) in &mut self.peers {
            let is_doubted = peer.watch.as_ref().is_some_and(|watch| watch.is_doubted);
            let is_suspect = is_suspect(peer);
            let is_watched = watched.contains(&incarnation) || next_node == Some(incarnation);
            if !is_doubted && !is_suspect && !is_watched {
                peer.watch = None;
                continue;
            }
            let watch = peer.watch.get_or_insert(Watch::new(now));
            if health.reach.cut_off_for.is_some() {
                *watch = Watch { next_ping: watch.next_ping, ..Watch::new(now) };
            } else if is_suspect && !watch.is_confirmed && now >= watch.next_indirect_ping {
                watch.next_indirect_ping = now + INDIRECT_PING_INTERVAL;
                accused.push(incarnation);
            }
            if now >= watch.next_ping {
                watch.next_ping = now + PING_INTERVAL;
                pings.push(Ping::Direct(incarnation));
            }
        }
        let ping_indirectly = |suspect| {
            let can_bridge = |it| self.me.is_some_and(|me| view.can_bridge(it, [me, suspect]));
            Ping::Indirect { suspect, witnesses: self.witnesses(can_bridge, health, random) }
        };
        pings.extend(accused.into_iter().map(ping_indirectly));
        pings
    }

    /// Those that could clear the suspect come first. The others can only confirm that it has failed.
    fn witnesses(
        &self,
        can_bridge: impl Fn(Incarnation) -> bool,
        health: Health,
        random: u64,
    ) -> Vec<Incarnation> {
        let (before, after) = self.ring.split_at(random as usize % self.ring.len());
        let sound = after.iter().chain(before).filter(|it| !self.peers[it].is_suspect(health));
        let (bridges, others): (Vec<_>, Vec<_>) = sound.copied().partition(|it| can_bridge(*it));
        bridges.into_iter().chain(others).take(WITNESSES).collect()
    }

    /// `peer` answered a ping sent at `sent`, saying whether it is cut off from the bucket.
    pub(crate) fn on_pong(
        &mut self,
        peer: Incarnation,
        cut_off_for: Option<Duration>,
        sent: Instant,
        now: Instant,
    ) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        peer.grace_ends = now;
        peer.extra_timeout.note_delay(now - sent, now);
        if let Some(watch) = &mut peer.watch {
            let began =
                |silence| Instant::after_boot((now - Instant::default()).saturating_sub(silence));
            let cut_off_since = cut_off_for.map(began);
            *watch = Watch { next_ping: watch.next_ping, cut_off_since, ..Watch::new(now) };
        }
    }

    /// A call to `peer` failed; `has_refused` if it was not even delivered.
    pub(crate) fn on_failure(&mut self, peer: Incarnation, has_refused: bool, now: Instant) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        let watch = peer.watch.get_or_insert(Watch::new(now));
        watch.is_doubted = true;
        watch.has_refused |= has_refused;
    }

    /// A witness, asked at `asked`, says whether it reached `suspect`.
    pub(crate) fn on_indirect_pong(
        &mut self,
        suspect: Incarnation,
        was_reached: bool,
        asked: Instant,
        now: Instant,
    ) {
        let Some(watch) = self.peers.get_mut(&suspect).and_then(|it| it.watch.as_mut()) else {
            return;
        };
        if was_reached {
            // The fault is on the link between us, which evicting either end would not mend.
            *watch = Watch { next_indirect_ping: watch.next_indirect_ping, ..Watch::new(now) };
        } else if asked >= watch.silent_since {
            watch.is_confirmed = true;
        }
    }

    pub(crate) fn on_stall(&mut self, stall: Duration, now: Instant) {
        for watch in self.peers.values_mut().filter_map(|peer| peer.watch.as_mut()) {
            watch.silent_since = now.min(watch.silent_since + stall);
            watch.cut_off_since = None;
        }
    }

    /// Whether an eviction may be near.
    pub(crate) fn has_suspect(&self, health: Health) -> bool {
        self.peers.values().any(|peer| peer.is_suspect(health))
    }

    /// The members that should be evicted, as things stand.
    pub(crate) fn failed_peers(&self, health: Health) -> Vec<Incarnation> {
        let (Some(me), None) = (self.me, health.reach.cut_off_for) else { return Vec::new() };
        let has_failed = |&(&incarnation, peer): &(&Incarnation, &Peer)| {
            // With nobody who could be a witness, there is no side to give way to.
            let alone_after = if self.ring.len() == 1 { ALONE_AFTER / 2 } else { ALONE_AFTER };
            let seniority = if me > incarnation { JUNIOR_DELAY } else { Duration::ZERO };
            let modesty = if health.is_ailing { AILING_DELAY } else { Duration::ZERO };
            peer.is_unreachable(alone_after + seniority + modesty, health)
                || peer.is_cut_off_alone(health)
        };
        self.peers.iter().filter(has_failed).map(|(&incarnation, _)| incarnation).collect()
    }
}

impl Peer {
    fn is_silent_for(&self, limit: Duration, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        let extra_timeout = health.extra_timeout.max(self.extra_timeout.left(health.now));
        health.now - watch.silent_since >= limit + extra_timeout
    }

    fn is_suspect(&self, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        health.now >= self.grace_ends
            && (watch.has_refused || self.is_silent_for(SUSPECT_AFTER, health))
    }

    fn is_unreachable(&self, alone_after: Duration, health: Health) -> bool {
        let Some(watch) = &self.watch else { return false };
        // When the whole network fails, a swap sent into it might land as it recovers.
        let is_ours_sound = health.reach.answered >= watch.silent_since + OUTAGE_SKEW;
        self.is_suspect(health)
            && (watch.has_refused || is_ours_sound)
            && (watch.is_confirmed
                || !self.needs_witness && self.is_silent_for(alone_after, health))
    }

    fn is_cut_off_alone(&self, Health { now, reach, .. }: Health) -> bool {
        let since = self.watch.as_ref().and_then(|watch| watch.cut_off_since);
        let is_alone = |since| {
            reach.answered >= since + OUTAGE_SKEW * 2
                && now - since >= (now - reach.answered) * SILENT_ROUND_TRIPS
        };
        since.is_some_and(is_alone)
            && reach.recovered.is_none_or(|recovered| now - recovered >= RECOVERY_GRACE)
    }
}
