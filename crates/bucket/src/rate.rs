//! How many requests a second this process may send, learnt from what becomes of them. No clock, no I/O.
//!
//! There is no limit until the store shows that it has one, by refusing requests or by queueing them. The rate is
//! then cut to a little under what was served, and grows again, ever faster, while nothing is refused or late.
//!
//! Two things look like a limit and are none: a store that has become slow, and one that refuses a share of all
//! requests. Only a trial tells them apart. If sending less does not help, that delay or that share is borne.
//! See `journal/throttling.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use freshet_host::Instant;

use crate::runs::Runs;

/// Enough for the roster, the pulse and one commit after another.
const MIN_RATE: f64 = 15.0;
/// Rates are averaged over about this long.
const AVERAGED: Duration = Duration::from_millis(500);
/// Of what the store served. A process that kept all of that would leave none to the others, and no queue would drain.
const AFTER_CUT: f64 = 0.8;
/// The same for a queue that has come again, or grows despite a cut.
const AFTER_DEEP_CUT: f64 = 0.55;
/// A calm round adds a step, which evens out the processes' rates, and a share, which grows with each such round.
const STEP: f64 = 1.0;
const FIRST_GROWTH: f64 = 0.02;
const ACCELERATION: f64 = 1.3;
const MAX_GROWTH: f64 = 1.0;
/// The share takes it to no more than so many times what is served.
const MAX_AHEAD: f64 = 2.5;
/// The same soon after a queue. A new one takes a second to show, and grows by all the excess meanwhile.
const MAX_AHEAD_AFTER_QUEUE: f64 = 1.2;
/// The limit may be lifted this long after the last cut.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// The rate is cut if a request fails after this long, in which no other was answered.
const SILENT_AFTER: Duration = Duration::from_secs(1);

/// A store may refuse some requests at any rate. Only those beyond this share count, and it takes several to cut.
const USUAL_REFUSALS: f64 = 0.25;
const MIN_EXCESS: f64 = 2.0;
/// Once there is a limit, further refusals are more likely of our making.
const REFUSALS_UNDER_LIMIT: f64 = 0.14;
/// If they have kept the rate this low for this long, they may not be. More are then borne, until the next cut. A
/// store with a limit soon brings that about, and one that refuses a share at any rate does not.
const LOW_RATE: f64 = 100.0;
const LENIENT_AFTER: Duration = Duration::from_secs(12);
const MAX_LENIENT_SPELLS: u32 = 3;
const LENIENT_REFUSALS: f64 = 0.45;
/// The faster a process sends, the longer its runs of bad luck. So it takes this share of a second's requests more.
const EXCESS_PER_RATE: f64 = 0.03;
/// For this long after [runs](crate::runs) have shown a limit, a process bears only so many refusals a second, however
/// quickly it sends. So the fastest is cut first, and the shares even out.
const CERTAIN_FOR: Duration = Duration::from_secs(20);
const REFUSALS_PER_SECOND: f64 = 2.0;

/// A round lasts this long from its first answer, and until it has had so many.
const ROUND: Duration = Duration::from_millis(300);
const ROUND_ANSWERS: u32 = 4;
/// A round is late if even its quickest answer took twice the usual time, and this much more.
const QUEUEING: Duration = Duration::from_millis(250);
/// A queue stands after so many of those in a row. A stall at either end, or one burst, makes only a few.
const LATE_ROUNDS: u32 = 5;
const LATE_ROUNDS_AGAIN: u32 = 2;
/// A round with such a delay counts twice, or calls would run out of time before the queue is seen.
const VERY_LATE: Duration = Duration::from_secs(2);
/// A queue that does not come again may have been a burst's, so the rate then grows quickly.
const QUEUES_RECUR_WITHIN: Duration = Duration::from_secs(15);
const GROWTH_AFTER_ONE_QUEUE: f64 = 0.4;
/// A round's delay over that of the one before. Below this the queue is draining, and above it still growing.
const STEADY: RangeInclusive<f64> = 0.9..=1.2;
/// After so many steady rounds, each with a cut, and none of draining, the store is merely slow.
const MAX_FUTILE_ROUNDS: u32 = 3;

/// When a request was sent, and as which of the process's.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub at: Instant,
    number: u64,
}

/// Events a second.
#[derive(Default)]
struct Frequency {
    per_second: f64,
    at: Instant,
}

impl Frequency {
    fn at(&self, now: Instant) -> f64 {
        self.per_second * fading(self.at, now)
    }

    fn add(&mut self, events: f64, now: Instant) {
        self.per_second = (self.at(now) + events / AVERAGED.as_secs_f64()).max(0.0);
        self.at = self.at.max(now);
    }
}

fn fading(then: Instant, now: Instant) -> f64 {
    (-(now.max(then) - then).div_duration_f64(AVERAGED)).exp()
}

/// The answers to small requests since the rate last changed. While a queue stands, those sent earlier are left out.
struct Round {
    began: Instant,
    first_answer: Option<Instant>,
    answers: u32,
    quickest: Duration,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, first_answer: None, answers: 0, quickest: Duration::MAX }
    }
}

/// A queue that seems to stand in the store.
#[derive(Clone, Copy)]
struct Standing {
    delay: Duration,
    futile_rounds: u32,
}

pub(crate) struct Rate {
    limit: Option<f64>,
    last_cut: Instant,
    growth: f64,
    /// The requests that were sent and have not been refused.
    accepted: Frequency,
    answered: Frequency,
    /// The refusals beyond the usual share, since there were last fewer.
    excess: f64,
    requests: u64,
    runs: Runs,
    /// Until when refusals are known to come from a limit.
    certain_until: Instant,
    /// Since when every cut has left a low rate.
    low_since: Option<Instant>,
    is_lenient: bool,
    /// Under this limit. Each that ends in a cut makes the wait for the next three times as long.
    lenient_spells: u32,
    round: Round,
    /// What a small request takes when it does not queue.
    usual_delay: Option<Duration>,
    late_rounds: u32,
    /// When the newest small request was sent that has been answered, and how long it took.
    newest_answered: (Instant, Duration),
    queue: Option<Standing>,
    drained_at: Option<Instant>,
}

impl Rate {
    pub fn new() -> Self {
        Self {
            limit: None,
            last_cut: Instant::default(),
            growth: FIRST_GROWTH,
            accepted: Frequency::default(),
            answered: Frequency::default(),
            excess: 0.0,
            requests: 0,
            certain_until: Instant::default(),
            runs: Runs::default(),
            low_since: None,
            is_lenient: false,
            lenient_spells: 0,
            round: Round::new(Instant::default()),
            usual_delay: None,
            late_rounds: 0,
            newest_answered: Default::default(),
            queue: None,
            drained_at: None,
        }
    }

    /// In requests a second.
    pub fn limit(&self) -> Option<f64> {
        self.limit
    }

    pub fn is_queueing(&self) -> bool {
        self.queue.is_some()
    }

    /// Whether a queue may be forming, though it is too soon to cut.
    pub fn is_late(&self) -> bool {
        self.late_rounds >= LATE_ROUNDS_AGAIN
    }

    /// Whether a request that was `sent` then seems to wait in the store's queue: those ahead of it come late, and
    /// none has overtaken it. One answer shows that, where a cut takes several rounds.
    pub fn is_in_line(&self, sent: Instant) -> bool {
        let (newest, delay) = self.newest_answered;
        newest <= sent && self.is_long(delay)
    }

    fn is_long(&self, delay: Duration) -> bool {
        self.usual_delay.is_some_and(|usual| delay > 2 * usual + QUEUEING)
    }

    pub fn last_answer(&self) -> Instant {
        self.answered.at
    }

    /// Call it only while nothing waits, or all of that would be sent at once.
    pub fn lift_if_calm(&mut self, now: Instant) {
        if self.queue.is_none() && now >= self.last_cut + REMEMBERED_FOR {
            (self.limit, self.low_since, self.lenient_spells) = (None, None, 0);
        }
    }

    pub fn note_sent(&mut self, now: Instant) {
        self.accepted.add(1.0, now);
    }

    /// Call it as each request leaves.
    pub fn number(&mut self, at: Instant) -> Sent {
        self.requests += 1;
        Sent { at, number: self.requests }
    }

    /// The store has told a request to slow down.
    pub fn note_refusal(&mut self, Sent { at: sent, number }: Sent, now: Instant) {
        self.accepted.add(-fading(sent, now), now);
        let is_in_run = self.runs.note_refusal(number);
        if is_in_run {
            (self.certain_until, self.is_lenient) = (now + CERTAIN_FOR, false);
        }
        self.note_outcome(true, sent);
        let (accepted, is_certain) = (self.accepted.at(now), now < self.certain_until);
        let bad_luck = if is_certain { 0.0 } else { EXCESS_PER_RATE * accepted };
        if self.excess < MIN_EXCESS + bad_luck && !(is_in_run && sent > self.last_cut) {
            return;
        }
        let rate = accepted.min(self.limit.unwrap_or(accepted)) * AFTER_CUT;
        self.cut(rate, now);
        self.low_since = (rate < LOW_RATE && !is_certain).then(|| self.low_since.unwrap_or(now));
        let wait = LENIENT_AFTER * 3_u32.pow(self.lenient_spells.min(MAX_LENIENT_SPELLS));
        self.is_lenient = self.low_since.take_if(|since| now >= *since + wait).is_some();
        self.lenient_spells += u32::from(self.is_lenient);
    }

    /// A request that was `sent` then has failed. Under a limit, it may have waited in a queue that is longer than any
    /// call lasts. No answer would ever show that queue.
    pub fn note_failure(&mut self, sent: Instant, now: Instant) {
        let is_silent = now >= sent.max(self.last_answer()) + SILENT_AFTER;
        if let Some(limit) = self.limit.filter(|it| is_silent && *it > MIN_RATE) {
            self.cut(limit * AFTER_DEEP_CUT, now);
        }
    }

    /// The store has answered. Only the time of a request that `is_small` says anything of a queue.
    pub fn note_answer(&mut self, is_small: bool, sent: Instant, now: Instant) {
        self.answered.add(1.0, now);
        self.note_outcome(false, sent);
        if is_small && sent >= self.newest_answered.0 {
            self.newest_answered = (sent, now - sent);
        }
        let round = &mut self.round;
        if !is_small || self.queue.is_some() && sent < round.began {
            return;
        }
        round.answers += 1;
        round.quickest = round.quickest.min(now - sent);
        if now >= *round.first_answer.get_or_insert(now) + ROUND && round.answers >= ROUND_ANSWERS {
            let delay = std::mem::replace(round, Round::new(now)).quickest;
            self.end_round(delay, now);
        }
    }

    fn note_outcome(&mut self, is_refused: bool, sent: Instant) {
        let refusals = f64::from(u8::from(is_refused));
        // What was sent before a cut says nothing of the new rate.
        if sent >= self.last_cut {
            let usual = match self.limit {
                _ if sent < self.certain_until => {
                    REFUSALS_UNDER_LIMIT.min(REFUSALS_PER_SECOND / self.accepted.at(sent))
                }
                _ if self.is_lenient => LENIENT_REFUSALS,
                Some(_) => REFUSALS_UNDER_LIMIT,
                None => USUAL_REFUSALS,
            };
            self.excess = (self.excess + refusals - usual).max(0.0);
        }
    }

    fn end_round(&mut self, delay: Duration, now: Instant) {
        self.usual_delay = Some(self.usual_delay.map_or(delay, |usual| usual.min(delay)));
        let before = self.queue.take();
        let is_late = self.is_long(delay);
        let weight = if delay >= VERY_LATE { 2 } else { 1 };
        self.late_rounds = if is_late { self.late_rounds.saturating_add(weight) } else { 0 };
        let needed = if self.has_had_queue(now) { LATE_ROUNDS_AGAIN } else { LATE_ROUNDS };
        match (is_late, before) {
            (false, None) => return self.grow(now),
            (false, Some(_)) => return self.resume(now),
            (true, None) if self.late_rounds < needed => return,
            (true, _) => {}
        }
        let change = before.map_or(f64::MAX, |before| delay.div_duration_f64(before.delay));
        let is_draining = change < *STEADY.start();
        let earlier = before.filter(|_| !is_draining).map_or(0, |before| before.futile_rounds);
        let futile_rounds = earlier + u32::from(STEADY.contains(&change));
        if futile_rounds == MAX_FUTILE_ROUNDS {
            (self.usual_delay, self.limit) = (Some(delay), None);
            return;
        }
        self.queue = Some(Standing { delay, futile_rounds });
        let is_stubborn = self.has_had_queue(now) || before.is_some() && change > *STEADY.end();
        let share = if is_stubborn { AFTER_DEEP_CUT } else { AFTER_CUT };
        let rate = if is_draining { f64::MAX } else { self.answered.at(now) * share };
        self.cut(rate.min(self.limit.unwrap_or(rate)), now);
    }

    /// The queue has drained. Meanwhile the store served all that it can, unless the queue was short.
    fn resume(&mut self, now: Instant) {
        self.cut(self.limit.unwrap_or(0.0).max(self.answered.at(now) * AFTER_CUT), now);
        if !self.has_had_queue(now) {
            self.growth = GROWTH_AFTER_ONE_QUEUE;
        }
        self.drained_at = Some(now);
    }

    fn has_had_queue(&self, now: Instant) -> bool {
        self.drained_at.is_some_and(|at| now < at + QUEUES_RECUR_WITHIN)
    }

    fn grow(&mut self, now: Instant) {
        let ahead = if self.has_had_queue(now) { MAX_AHEAD_AFTER_QUEUE } else { MAX_AHEAD };
        let most = ahead * self.answered.at(now);
        let grown = |rate: f64| STEP + most.clamp(rate, rate + rate * self.growth);
        self.limit = self.limit.map(grown);
        self.growth = MAX_GROWTH.min(ACCELERATION * self.growth);
    }

    fn cut(&mut self, rate: f64, now: Instant) {
        let (rate, is_queueing) = (rate.max(MIN_RATE), self.is_queueing());
        if self.limit.replace(rate).is_none() {
            tracing::warn!(per_second = rate.round(), is_queueing, "the bucket throttles requests");
        }
        (self.last_cut, self.growth, self.excess) = (now, FIRST_GROWTH, 0.0);
        self.round = Round::new(now);
    }
}
