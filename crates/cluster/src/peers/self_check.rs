//! A process's check of its own health. It is told the time, and may always be wrong.
//!
//! A process with a [slow machine](super::effort), a bad network or a bad path to the bucket still answers
//! pings and reads the roster, so nobody evicts it. It has to notice by itself, and *withdraw*: give up its weight, so
//! that its work moves elsewhere, and turn unready.
//!
//! It compares itself with the peers that it pings, since trouble that they share is not its own. It
//! does not withdraw while one of them has, which leaves about two thirds of the ring at work.
//! If the bucket refuses it and passes a peer's trial, it resigns all the same, since it can then serve nothing. So it does if
//! it alone loses large packets, as with a wrong MTU, since a handover's messages would be lost too.

use std::time::Duration;

use freshet_bucket::Soundness;
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use super::effort::{Effort, is_longer, is_slower};
use crate::Incarnation;

/// A delay is a symptom if it is over these, and several times a peer's.
const MAX_BUCKET_DELAY: Duration = Duration::from_millis(500);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(50);
/// One ping counts for at most this, and for one part in so many of the average.
const MAX_SAMPLE: Duration = Duration::from_millis(600);
const AVERAGED_PINGS: u32 = 5;
/// A link drops large packets once it has lost this many large pings in a row. By then a peer that shares
/// the trouble has lost one too, and has said so.
const MAX_LOST_LARGE_PINGS: u32 = 3;
/// What a peer has said is believed for this long.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// The same for its delay to the bucket. This is less than symptoms must last, so that a figure from
/// before they began is never enough.
const DELAY_BELIEVED_FOR: Duration = Duration::from_secs(2);
/// The same for its effort, which may pass through two peers.
const EFFORT_BELIEVED_FOR: Duration = Duration::from_millis(500);
/// The same for the soundness of its path to the bucket.
const PATH_BELIEVED_FOR: Duration = Duration::from_millis(500);
/// Symptoms must last for this long, which outlasts the average of one stall.
const MIN_AILING: Duration = Duration::from_secs(3);
/// Those of a slow machine are averaged over less.
const MIN_AILING_IF_SLOW: Duration = Duration::from_secs(2);
/// A process returns after this long without symptoms. Some show only under load, so the time is
/// multiplied for each relapse.
const FIRST_PROBATION: Duration = Duration::from_secs(30);
const MAX_PROBATION: Duration = Duration::from_secs(1800);
const PROBATION_GROWTH: u32 = 10;
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);

/// What a process says of itself in reply to a ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Signs {
    pub(crate) bucket_delay: Duration,
    pub(crate) is_bucket_failing: bool,
    /// To the nearest of its peers. One slow link is not the fault of either end.
    pub(crate) round_trip: Duration,
    /// It is overloaded or has stalled, which makes every delay look long. Withdrawing for that
    /// would only pass the overload on.
    pub(crate) lacks_cpu: bool,
    pub(crate) is_withdrawn: bool,
    /// Its last large ping to some peer came back.
    #[serde(default)]
    pub(crate) passes_large_packets: bool,
    /// Its reads of the roster go unanswered. An idle process makes no other calls that could fail.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_cut_off: bool,
    /// Its [`Soundness`] is less than flawless, and less than sound. Earlier builds say neither.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_flawed_path: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_unsound_path: bool,
    /// A node's, with the mean time for which the process has lately stalled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) effort: Option<(Effort, Duration)>,
    /// That of its busiest peer, since its own proves nothing if it has little to do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) peers_effort: Option<(Effort, Duration)>,
}

/// What the process should do about its health.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    #[default]
    Work,
    Withdraw,
    /// Handing a namespace over needs the bucket and the network. So it leaves the roster, which lets the others take
    /// over, and comes back withdrawn.
    Resign,
}

impl Verdict {
    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Work => "healthy",
            Self::Withdraw => "slow",
            Self::Resign => "failing",
        }
    }
}

#[derive(Default)]
pub(crate) struct SelfCheck {
    pub(crate) lacks_cpu: bool,
    pub(crate) is_cut_off: bool,
    pub(crate) effort: Option<Effort>,
    pub(crate) mean_stall: Duration,
    /// Some kind of request to the bucket fails here, and has passed on a peer.
    pub(crate) fails_a_trial: bool,
    /// Our path is failing, and no peer has yet shown that its own is not. One that is idle would not know.
    pub(crate) awaits_trial: bool,
    pub(crate) soundness: Soundness,
    ailing_since: Option<Instant>,
    /// While it is withdrawn, when it may return.
    returns_at: Option<Instant>,
    /// The length of the last probation, and when that ended.
    probation: Duration,
    returned_at: Instant,
}

/// The check's part of a peer's row in the [table](super::table).
#[derive(Clone, Copy, Default)]
pub(crate) struct Vitals {
    round_trip: Duration,
    signs: Signs,
    heard_at: Instant,
    /// How many in a row. `None` until one has ended.
    lost_large_pings: Option<u32>,
}

/// The peers to compare ourselves with.
type Peers = [(Incarnation, Vitals)];

impl Vitals {
    /// A ping `took` this long to be answered with `signs`.
    pub(super) fn after(before: Option<Self>, signs: Signs, took: Duration, now: Instant) -> Self {
        let before = before.filter(|it| it.is_believed(now)).unwrap_or_default();
        let mut vitals = Self { signs, heard_at: now, ..before };
        vitals.note_round_trip(took);
        vitals
    }

    /// A peer that has answered nothing since may be dead, which is no symptom of ours. If it is only our
    /// network that stalls, the late replies will show that.
    pub(super) fn note_lost_ping(&mut self, sent: Instant) {
        if self.heard_at > sent {
            self.note_round_trip(MAX_SAMPLE);
        }
    }

    fn note_round_trip(&mut self, took: Duration) {
        let sum = self.round_trip * (AVERAGED_PINGS - 1) + took.min(MAX_SAMPLE);
        self.round_trip = sum / AVERAGED_PINGS;
    }

    pub(super) fn note_large(&mut self, has_passed: bool) {
        let lost = self.lost_large_pings.unwrap_or(0).saturating_add(1);
        self.lost_large_pings = Some(if has_passed { 0 } else { lost });
    }

    /// `None` unless it has just said.
    pub(super) fn has_flawless_path(&self, now: Instant) -> Option<bool> {
        let Signs { has_flawed_path, is_cut_off, is_bucket_failing, .. } = self.signs;
        (now - self.heard_at < PATH_BELIEVED_FOR)
            .then_some(!(has_flawed_path || is_cut_off || is_bucket_failing))
    }

    pub(super) fn is_believed(&self, now: Instant) -> bool {
        now - self.heard_at < BELIEVED_FOR
    }
}

/// The peers that have withdrawn, but that the bucket serves.
pub(crate) fn reserves(peers: &Peers) -> Vec<Incarnation> {
    let is_reserve = |it: &Vitals| it.signs.is_withdrawn && !it.signs.is_bucket_failing;
    peers.iter().filter(|(_, peer)| is_reserve(peer)).map(|(peer, _)| *peer).collect()
}

/// Whether large packets pass between other members, and between us and none.
fn is_alone_in_losing_large_packets(peers: &Peers) -> bool {
    let is_lost_only_to_us = |peer: &Vitals| {
        peer.lost_large_pings >= Some(MAX_LOST_LARGE_PINGS) && peer.signs.passes_large_packets
    };
    !passes_large_packets(peers) && peers.iter().any(|(_, peer)| is_lost_only_to_us(peer))
}

fn busiest_effort(peers: &Peers) -> Option<(Effort, Duration)> {
    let latest = peers.iter().map(|(_, peer)| peer.heard_at).max()?;
    let recent = peers.iter().filter(|(_, peer)| latest - peer.heard_at < EFFORT_BELIEVED_FOR);
    let efforts = recent.filter_map(|(_, peer)| peer.signs.effort);
    efforts.max_by(|(a, _), (b, _)| a.cores.work.total_cmp(&b.cores.work))
}

fn passes_large_packets(peers: &Peers) -> bool {
    peers.iter().any(|(_, peer)| peer.lost_large_pings == Some(0))
}

impl SelfCheck {
    pub(crate) fn signs(&self, bucket: freshet_bucket::Health, peers: &Peers) -> Signs {
        Signs {
            bucket_delay: bucket.delay,
            is_bucket_failing: bucket.is_failing || self.fails_a_trial,
            round_trip: peers.iter().map(|(_, peer)| peer.round_trip).min().unwrap_or_default(),
            lacks_cpu: self.lacks_cpu,
            is_withdrawn: self.is_withdrawn(),
            passes_large_packets: passes_large_packets(peers),
            is_cut_off: self.is_cut_off,
            has_flawed_path: self.soundness < Soundness::Flawless,
            has_unsound_path: self.soundness < Soundness::Sound,
            effort: self.effort.map(|effort| (effort, self.mean_stall)),
            peers_effort: busiest_effort(peers),
        }
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.returns_at.is_some()
    }

    /// Whether a peer that seems silent may be so only to us.
    pub(crate) fn is_ailing(&self) -> bool {
        self.ailing_since.is_some()
    }

    /// A withdrawal counts only once the roster shows that we have no weight. While nobody can change
    /// the roster, the trouble is not ours alone.
    pub(crate) fn update(
        &mut self,
        bucket: freshet_bucket::Health,
        peers: &Peers,
        has_weight: bool,
        now: Instant,
    ) -> Verdict {
        let own = self.signs(bucket, peers);
        let is_in_black_hole = is_alone_in_losing_large_packets(peers) && !own.lacks_cpu;
        let recent = peers.iter().filter(|(_, peer)| now - peer.heard_at < EFFORT_BELIEVED_FOR);
        let mut efforts = recent.flat_map(|(_, peer)| [peer.signs.effort, peer.signs.peers_effort]);
        let is_slow =
            efforts.any(|theirs| own.effort.zip(theirs).is_some_and(|(a, b)| is_slower(a, b)));
        let peers = peers.iter().map(|(_, peer)| {
            let is_recent = now - peer.heard_at < DELAY_BELIEVED_FOR;
            // If some of a store's replies are slow, a median is quick or slow by chance.
            let counts = is_recent && !peer.signs.has_unsound_path;
            let bucket_delay = if counts { peer.signs.bucket_delay } else { own.bucket_delay };
            Signs { bucket_delay, ..peer.signs }
        });
        let may_withdraw = own.is_withdrawn || peers.clone().all(|peer| !peer.is_withdrawn);
        let worst = peers.map(|peer| compare(own, peer)).max();
        let worst = worst.max(is_slow.then_some(Verdict::Withdraw));
        let worst = worst.max(is_in_black_hole.then_some(Verdict::Resign));
        let mut verdict =
            worst.filter(|it| may_withdraw || *it == Verdict::Resign).unwrap_or_default();

        self.ailing_since = (verdict > Verdict::Work).then(|| self.ailing_since.unwrap_or(now));
        let is_only_slow = is_slow && verdict == Verdict::Withdraw;
        let min_ailing = if is_only_slow { MIN_AILING_IF_SLOW } else { MIN_AILING };
        let is_unproved = self.awaits_trial && verdict == Verdict::Resign && !is_in_black_hole;
        if is_unproved || self.ailing_since.is_none_or(|since| now - since < min_ailing) {
            verdict = Verdict::Work;
        } else if !has_weight {
            if !own.is_withdrawn {
                self.lengthen_probation(now);
            }
            self.returns_at = Some(now + self.probation);
        }
        if self.returns_at.take_if(|at| now >= *at).is_some() {
            self.returned_at = now;
        }
        if self.is_withdrawn() { verdict.max(Verdict::Withdraw) } else { verdict }
    }

    fn lengthen_probation(&mut self, now: Instant) {
        let is_relapse = now - self.returned_at < RELAPSE_WITHIN;
        let grown = if is_relapse { self.probation * PROBATION_GROWTH } else { Duration::ZERO };
        self.probation = grown.clamp(FIRST_PROBATION, MAX_PROBATION);
    }
}

fn compare(own: Signs, peer: Signs) -> Verdict {
    if peer.is_bucket_failing || peer.is_cut_off {
        Verdict::Work
    } else if own.is_bucket_failing {
        Verdict::Resign
    } else if own.lacks_cpu || peer.lacks_cpu || own.is_cut_off {
        // One that is cut off could hand nothing over. Whoever can take its place evicts it.
        Verdict::Work
    } else if is_longer(own.bucket_delay, peer.bucket_delay, MAX_BUCKET_DELAY)
        || is_longer(own.round_trip, peer.round_trip, MAX_ROUND_TRIP)
    {
        Verdict::Withdraw
    } else {
        Verdict::Work
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use freshet_bucket::Health;

    use super::Verdict::{Resign, Withdraw, Work};
    use super::*;
    use crate::roster::tests::founder;
    use crate::roster::view::tests::at;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    const SOUND: Health = Health { delay: ms(150), is_failing: false };
    const SLOW: Health = Health { delay: ms(1_150), is_failing: false };
    const FAILING: Health = Health { delay: ms(150), is_failing: true };
    const WELL: Signs = Signs {
        bucket_delay: ms(150),
        is_bucket_failing: false,
        is_cut_off: false,
        has_flawed_path: false,
        has_unsound_path: false,
        round_trip: ms(1),
        lacks_cpu: false,
        is_withdrawn: false,
        passes_large_packets: true,
        effort: None,
        peers_effort: None,
    };

    /// A process that pings two peers ten times a second, and whose roster does as it asks.
    #[derive(Default)]
    struct Story {
        check: SelfCheck,
        peers: BTreeMap<Incarnation, Vitals>,
        milliseconds: u64,
        verdict: Verdict,
    }

    impl Story {
        fn hear(&mut self, peer: Incarnation, took: Duration, signs: Signs, now: Instant) {
            self.peers
                .insert(peer, Vitals::after(self.peers.get(&peer).copied(), signs, took, now));
        }

        fn live(
            &mut self,
            seconds: u64,
            bucket: Health,
            round_trips_ms: [u64; 2],
            peers: Signs,
        ) -> Verdict {
            for _ in 0..seconds * 10 {
                self.milliseconds += 100;
                let now = at(self.milliseconds);
                for (peer, took) in (0..).zip(round_trips_ms) {
                    self.hear(founder(peer), ms(took), peers, now);
                }
                self.peers.retain(|_, peer| peer.is_believed(now));
                let peers = Vec::from_iter(self.peers.clone());
                self.verdict = self.check.update(bucket, &peers, self.verdict == Work, now);
            }
            self.verdict
        }
    }

    #[test]
    fn a_process_withdraws_only_for_trouble_that_its_peers_do_not_share() {
        let table = [
            (SOUND, [1, 1], WELL, Work),
            (SLOW, [1, 1], WELL, Withdraw),
            (SLOW, [1, 1], Signs { bucket_delay: ms(900), ..WELL }, Work),
            (SLOW, [1, 1], Signs { is_withdrawn: true, ..WELL }, Work),
            (FAILING, [1, 1], WELL, Resign),
            (FAILING, [1, 1], Signs { is_withdrawn: true, ..WELL }, Resign),
            (FAILING, [1, 1], Signs { is_bucket_failing: true, ..WELL }, Work),
            (SOUND, [300, 300], WELL, Withdraw),
            (SOUND, [300, 1], WELL, Work),
            (SOUND, [300, 300], Signs { lacks_cpu: true, ..WELL }, Work),
            (SOUND, [300, 300], Signs { round_trip: ms(300), ..WELL }, Work),
        ];
        for (bucket, round_trips_ms, peers, expected) in table {
            let verdict = Story::default().live(5, bucket, round_trips_ms, peers);
            assert_eq!(verdict, expected, "{bucket:?}, {round_trips_ms:?}, {peers:?}");
        }
    }

    /// The ring has just changed, so one peer's last word is from before the trouble.
    #[test]
    fn a_process_does_not_withdraw_on_the_old_word_of_a_peer_that_it_no_longer_pings() {
        let as_slow = Signs { bucket_delay: SLOW.delay, ..WELL };
        assert_eq!(Story::default().live(4, SLOW, [1, 1], as_slow), Work);
        let story = &mut Story::default();
        story.hear(founder(2), ms(1), WELL, at(0));
        assert_eq!(story.live(4, SLOW, [1, 1], as_slow), Work);
    }

    #[test]
    fn a_moment_of_trouble_changes_nothing_and_a_relapse_keeps_a_process_away_for_longer() {
        let story = &mut Story::default();
        story.live(1, SOUND, [2_000, 2_000], WELL);
        assert_eq!(story.live(5, SOUND, [1, 1], WELL), Work);
        for probation in [30, 300, 1_800] {
            assert_eq!(story.live(5, SLOW, [1, 1], WELL), Withdraw);
            assert_eq!(story.live(probation - 1, SOUND, [1, 1], WELL), Withdraw);
            assert_eq!(story.live(2, SOUND, [1, 1], WELL), Work);
        }
    }
}
