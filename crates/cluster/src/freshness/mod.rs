//! How a node knows that it has not been replaced, and so may answer.
//!
//! A node that is paused or cut off can be evicted without hearing of it, and would then answer without
//! its successor's writes. So each request draws a [`Ticket`], and is answered only once a *proof* covers
//! that. There are two kinds, and all the requests that are waiting share them.
//!
//! - **A roll call.** The roster names a few other processes as the node's *sponsors*. A quorum of them,
//!   called after the ticket was drawn, say that they know of no eviction. Nobody claims an evicted node's
//!   namespaces until it is [fenced](fencing), which means that no such quorum is left.
//!   A process that is alone may be [its own sponsor](choice), and then calls nobody.
//!   Any other needs no bucket for it, for as long as [its peers back it](canvass).
//! - **A read of the roster** that shows the node, and was *sent* after the ticket was drawn. A reply may
//!   have been delayed until after the eviction. It needs a *clearance* beside it, in case an older roster
//!   was put back.
//!
//! Neither trusts a clock. Time merely withholds a proof, or chooses whom to ask.
//!
//! [`Freshness`] holds the whole rule, and does no I/O. It is told of evidence, and says what is covered
//! and what to ask next.

pub(crate) mod canvass;
mod choice;
pub(crate) mod evidence;
pub(crate) mod fencing;
pub(crate) mod operator;
mod roll_call;
pub(crate) mod schedule;
pub(crate) mod settings;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_format::Unknown;
use freshet_host::Instant;

use self::canvass::{Answer, Canvass, Members, OVERDUE, Round};
pub(crate) use self::choice::are_one_process;
use self::choice::{QUORUM, Wishes};
use self::fencing::Fencing;
use self::roll_call::RollCalls;
pub(crate) use self::roll_call::SponsorCall;
use self::schedule::Schedule;
use self::tally::Tally;
use crate::roster::Change;
use crate::{Incarnation, RosterVersion, SponsorSettings, Sponsorship, View};

/// The roster is read too for a request that has waited this long for sponsors.
const ROSTER_AFTER: Duration = Duration::from_millis(25);
/// A new member has its first sponsors by then, unless the roster is hard to change.
const FIRST_SPONSORS_WITHIN: Duration = Duration::from_secs(3);

/// A moment. A proof that covers it shows that the node had not been replaced by then.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    number: u64,
    pub(crate) drawn: Instant,
    /// What it needed then.
    pub(crate) first_need: Need,
}

impl Ticket {
    /// Whether its proof must come from the bucket.
    pub fn needs_bucket(self) -> bool {
        self.first_need == Need::RosterRead
    }

    /// Whether it was certainly drawn before this process's clock gave `moment`.
    pub fn is_before(self, moment: Instant) -> bool {
        self.drawn < moment
    }
}

/// What a ticket needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    Nothing,
    RollCall,
    /// A roll call may still come first.
    RosterRead,
}

pub(crate) struct Freshness {
    me: Option<Incarnation>,
    /// When the latest read was sent that showed `me`, and the latest that gave it a clearance.
    shown: Option<Instant>,
    cleared: Option<Instant>,
    blind_spots: u64,
    /// When this process last woke from a pause that it knows of.
    woke: Instant,
    /// This process is leaving, and may have said that it has ended.
    has_ended: bool,
    /// Until when `me` can be expected to get its first sponsors.
    sponsored_by: Instant,
    presumes_death: bool,
    /// The members that would be frozen together with us and then be presumed dead: those on our machine.
    frozen_with_us: BTreeSet<Incarnation>,
    wishes: Wishes,
    tally: Tally,
    roll_calls: RollCalls,
    canvass: Canvass,
    /// When to read the roster.
    pub(crate) schedule: Schedule,
    pub(crate) fencing: Fencing,
}

/// Evidence.
impl Freshness {
    pub(crate) fn new(settings: &SponsorSettings, now: Instant) -> Self {
        Self {
            me: None,
            shown: None,
            cleared: None,
            blind_spots: 0,
            woke: Instant::default(),
            has_ended: false,
            sponsored_by: Instant::default(),
            presumes_death: settings.presumes_death_after.is_some(),
            frozen_with_us: BTreeSet::new(),
            wishes: Wishes::new(settings, now),
            tally: Tally::default(),
            roll_calls: RollCalls::default(),
            canvass: Canvass::default(),
            schedule: Schedule::new(now),
            fencing: Fencing::default(),
        }
    }

    /// A newer roster, which the bucket held after `sent`.
    pub(crate) fn on_view(&mut self, view: &View, sent: Instant, now: Instant) {
        if self.me != view.me {
            // A new incarnation has owned nothing, so it has no successor, and needs no clearance yet.
            (self.me, self.shown, self.cleared) = (view.me, None, Some(sent));
            (self.tally, self.canvass) = Default::default();
            if self.wishes.count > 0 {
                self.sponsored_by = now + FIRST_SPONSORS_WITHIN;
            }
        }
        if let Some(record) = view.me.and_then(|me| view.roster.sponsorship(me)) {
            self.tally.on_record(&view.roster, record);
        }
        let machine = view.me.and_then(|me| view.member(me)?.machine.as_ref());
        if self.presumes_death && machine.is_some() {
            let beside = view.roster.members.iter().filter(|it| it.machine.as_ref() == machine);
            self.frozen_with_us = beside.map(|it| it.incarnation).collect();
        }
        self.schedule.on_members(view.roster.members.len());
        self.canvass.on_roster(&view.roster);
        self.wishes.on_view(view, now);
        self.fencing.on_view(view, now);
    }

    /// A sound read of the roster, which was `sent` then, showed our present incarnation.
    pub(crate) fn on_shown(&mut self, sent: Instant) {
        self.shown = self.shown.max(Some(sent));
        self.canvass.on_shown(sent);
    }

    /// When a read was `sent`, no successor had acknowledged anything under a roster that we lack.
    pub(crate) fn on_clearance(&mut self, sent: Instant) {
        self.cleared = self.cleared.max(Some(sent));
    }

    /// The roster or the store may not be the real one, so earlier reads prove nothing any more.
    pub(crate) fn on_doubt(&mut self) {
        self.shown = None;
    }

    /// See [`crate::Cluster::blind_spots`].
    pub(crate) fn on_blind_spot(&mut self) {
        self.blind_spots += 1;
    }

    /// The roster's floor has reached `version`.
    pub(crate) fn on_floor(&mut self, version: RosterVersion) {
        self.tally.on_floor(version);
    }

    /// This process did not run for `stall`.
    pub(crate) fn on_stall(&mut self, stall: Duration, now: Instant) {
        self.schedule.on_stall(stall, now);
    }

    pub(crate) fn on_pause(&mut self, ended: Instant) {
        self.woke = ended;
    }

    /// Call it before this process says that it has ended. It gives and counts no yes from now on.
    pub(crate) fn on_leaving(&mut self) {
        self.has_ended = true;
    }

    /// Takes in how a call ended, and says whether that covers more tickets.
    pub(crate) fn on_reply(&mut self, call: SponsorCall, is_yes: bool, now: Instant) -> bool {
        let passed = self.tally.passed();
        if is_yes && self.me == Some(call.node) && self.is_fit(now) {
            self.tally.on_yes(call.sponsor, call.ticket);
        }
        self.roll_calls.on_end(call, is_yes, &self.tally, now);
        self.tally.passed() > passed
    }

    /// Takes in a member's answer, and says whether that has completed a majority.
    pub(crate) fn on_canvass_answer(
        &mut self,
        round: &mut Round,
        answer: Answer,
        now: Instant,
    ) -> bool {
        self.me == Some(round.asker) && self.canvass.on_answer(round, answer, now)
    }
}

/// What is covered.
impl Freshness {
    /// Marks this moment, and has its proof asked for.
    pub(crate) fn draw(&mut self, now: Instant) -> Ticket {
        let number = self.roll_calls.draw(now);
        let first_need = if self.vouch_for_self(number, now) {
            Need::Nothing
        } else if self.can_call(now) {
            Need::RollCall
        } else {
            self.schedule.want_proof_at(now);
            Need::RosterRead
        };
        Ticket { number, drawn: now, first_need }
    }

    /// What `ticket` still needs, for a request that has had nothing else to wait for `since` then.
    pub(crate) fn poll(
        &mut self,
        me: Incarnation,
        ticket: Ticket,
        since: Instant,
        now: Instant,
    ) -> Need {
        self.vouch_for_self(ticket.number, now);
        if self.covers(me, ticket) {
            return Need::Nothing;
        }
        self.roll_calls.on_wait(ticket.number, now);
        let is_prompt = self.me == Some(me) && self.can_call(now) && now < since + ROSTER_AFTER;
        if is_prompt { Need::RollCall } else { Need::RosterRead }
    }

    /// Whether nobody had claimed a namespace from `me` when `ticket` was drawn.
    pub(crate) fn covers(&self, me: Incarnation, ticket: Ticket) -> bool {
        self.has_quorum(me, ticket) || self.is_listed(me, ticket.drawn)
    }

    /// Whether sponsors have shown that, which may be `me` alone.
    pub(crate) fn has_quorum(&self, me: Incarnation, ticket: Ticket) -> bool {
        self.me == Some(me) && ticket.number <= self.tally.passed()
    }

    /// Whether other processes have shown that, so that it rests on nothing that the bucket has said.
    pub(crate) fn has_passed_roll_call(&self, me: Incarnation, ticket: Ticket) -> bool {
        self.has_quorum(me, ticket) && !self.is_own_sponsor()
    }

    /// Whether `me` was in the latest roster at some moment after `asked`.
    pub(crate) fn is_listed(&self, me: Incarnation, asked: Instant) -> bool {
        // Strictly after, so that a clock that stands still proves nothing.
        let covers = |sent: Option<Instant>| sent.is_some_and(|sent| asked < sent);
        self.me == Some(me) && covers(self.cleared) && covers(self.shown)
    }

    /// When the latest read was sent that showed `me`.
    pub(crate) fn last_shown(&self, me: Incarnation) -> Option<Instant> {
        self.shown.filter(|_| self.me == Some(me))
    }

    /// Our answer to a roll call by `node`. We need not know that we are its sponsor.
    pub(crate) fn says_yes(&self, view: &View, node: Incarnation, now: Instant) -> bool {
        self.is_fit(now)
            && !self.fencing.knows_of_eviction(view, node)
            && !self.canvass.has_heard_of_eviction(node)
    }

    /// Our answer to the canvass of `asker`, which has `seen` that roster. Our own may be overdue too.
    pub(crate) fn answer_canvass(
        &self,
        view: &View,
        asker: Incarnation,
        seen: RosterVersion,
    ) -> Option<Answer> {
        if self.fencing.knows_of_eviction(view, asker) {
            return Some(Answer::KnowsOfEviction);
        }
        let newer = (view.roster.version > seen).then(|| Members::of(&view.roster));
        // A roster that we distrust may hide an eviction.
        self.shown.map(|_| Answer::Backs(newer))
    }

    /// Whether a query would be answered without unusual delay.
    pub(crate) fn is_ready(&self, now: Instant) -> bool {
        self.reads_roster(now) || self.can_call(now)
    }

    /// Whether reads of the roster are answered, and show us.
    pub(crate) fn reads_roster(&self, now: Instant) -> bool {
        self.shown.is_some() && self.schedule.is_answered(now)
    }

    pub(crate) fn blind_spots(&self) -> u64 {
        self.blind_spots
    }

    /// How many sponsors count.
    pub(crate) fn sponsors(&self) -> usize {
        self.tally.sponsors().len()
    }

    /// Those, and how many of them make a quorum.
    pub(crate) fn counted(&self) -> (impl Iterator<Item = Incarnation>, usize) {
        (self.tally.sponsors(), self.tally.quorum())
    }

    /// Whether a roll call can be a proof. It cannot if one suspended machine could wake with a whole quorum.
    pub(crate) fn has_quorum_of_sponsors(&self) -> bool {
        let beside = self.tally.sponsors().filter(|it| self.frozen_with_us.contains(it)).count();
        self.sponsors() >= self.tally.quorum() && beside < self.tally.quorum()
    }

    pub(crate) fn awaits_sponsors(&self, now: Instant) -> bool {
        now < self.sponsored_by && self.sponsors() < self.tally.quorum()
    }

    /// Whether this process should wait a moment before it stops being a sponsor.
    pub(crate) fn is_briefly_needed(&self, view: &View, now: Instant) -> bool {
        self.wishes.is_briefly_needed(view, now)
    }

    /// Gives our own yes for the ticket `number`, if that counts. Says whether the ticket has passed.
    fn vouch_for_self(&mut self, number: u64, now: Instant) -> bool {
        if let Some(me) = self.me.filter(|_| self.is_own_sponsor() && self.can_call(now)) {
            self.tally.on_yes(me, number);
        }
        number <= self.tally.passed()
    }

    fn is_own_sponsor(&self) -> bool {
        self.tally.sponsors().any(|it| Some(it) == self.me)
    }

    fn can_call(&self, now: Instant) -> bool {
        let may_vouch_alone = || {
            self.roster_age(now).is_some_and(|age| age < OVERDUE)
                && self.me.is_some_and(|me| !self.fencing.is_disowned(me))
        };
        self.has_quorum_of_sponsors()
            && self.is_fit(now)
            && (!self.is_own_sponsor() || may_vouch_alone())
    }

    fn is_fit(&self, now: Instant) -> bool {
        let is_good = |age| age < OVERDUE || self.canvass.is_backed(age, now);
        !self.has_ended && self.roster_age(now).is_some_and(is_good)
    }

    /// `None` unless a read has shown us since our last pause.
    fn roster_age(&self, now: Instant) -> Option<Duration> {
        self.shown.filter(|sent| *sent >= self.woke).map(|sent| now - sent)
    }
}

/// What to ask next.
impl Freshness {
    /// A call to send now, whose end goes to [`Self::on_reply`]. Ask again until there is none.
    pub(crate) fn next_call(&mut self, now: Instant) -> Option<SponsorCall> {
        let me = self.me.filter(|_| self.can_call(now) && !self.is_own_sponsor())?;
        self.roll_calls.next(me, &self.tally, now)
    }

    /// A round of the canvass to send now. Its answers go to [`Self::on_canvass_answer`].
    pub(crate) fn next_canvass(&mut self, now: Instant) -> Option<Round> {
        self.canvass.begin(self.me?, self.roster_age(now)?, now)
    }

    /// When the next roll call may begin, if it is being held back. Until then, no request need prompt it.
    pub(crate) fn held_until(&self, now: Instant) -> Option<Instant> {
        self.roll_calls.held_until(now)
    }

    /// Whether time alone may change what [`Self::next_call`] or [`Self::poll`] says.
    pub(crate) fn is_calling(&self, now: Instant) -> bool {
        self.roll_calls.is_busy(&self.tally, now)
    }

    /// The version that the roster's floor must reach before new sponsors count.
    pub(crate) fn awaited_floor(&self) -> Option<RosterVersion> {
        self.tally.awaited_floor()
    }

    /// Changes whenever the time changes what [`Self::propose`] would give.
    pub(crate) fn reasons_to_propose(&self, now: Instant) -> impl PartialEq + use<> {
        (self.wishes.is_settled(now), self.fencing.due_strikes(now).count())
    }

    /// What the roster should say of sponsors. From here on, these changes count as sent.
    pub(crate) fn propose(&mut self, view: &View, now: Instant) -> Vec<Change> {
        let roster = &view.roster;
        // A process that leaves may be chosen as a sponsor before its swap lands.
        let has_ended = |it: &&Incarnation| match view.me == Some(**it) {
            true => self.has_ended,
            false => roster.is_in_sponsorship(**it),
        };
        let ends = view.own_incarnations.iter().filter(has_ended).copied().map(Change::Ended);
        let mut changes = Vec::from_iter(ends.chain(self.fencing.wanted_changes(roster, now)));
        if let Some(record) = self.better_sponsorship(view, now) {
            self.tally.on_proposal(&record);
            changes.push(Change::Sponsor(record));
        }
        changes
    }

    fn better_sponsorship(&self, view: &View, now: Instant) -> Option<Sponsorship> {
        let node = view.me.filter(|_| !self.has_ended)?;
        let present = view.roster.sponsorship(node);
        let mut sponsors = self.wishes.sponsors(view, view.member(node)?, now);
        let is_change = sponsors != present.map_or(&[][..], |it| &it.sponsors);
        // An evicted sponsor may stay in the present record, but the roster takes no new one with it.
        sponsors.retain(|it| view.member(*it).is_some());
        (is_change || self.tally.needs_new_revision()).then(|| Sponsorship {
            node,
            revision: present.map_or(0, |it| it.revision).saturating_add(1),
            quorum: sponsors.len().clamp(1, QUORUM),
            sponsors,
            unknown: Unknown::NONE,
        })
    }
}
