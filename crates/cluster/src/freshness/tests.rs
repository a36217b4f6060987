//! Stories about node 0 and its sponsors. The tests play the bucket, the network and the clock.

use std::time::Duration;

use freshet_host::Instant;

use super::canvass::Answer;
use super::choice::choose;
use super::{Freshness, Need, SponsorCall, Ticket};
use crate::roster::Change;
use crate::roster::tests::{evict, founder, roster_of};
use crate::{FORMAT_5, FORMAT_8, Incarnation, Roster, SponsorSettings, View};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

struct Process {
    name: Incarnation,
    freshness: Freshness,
    view: View,
    now: Instant,
}

impl Process {
    fn new(token: u64, sponsors: usize, roster: Roster) -> Self {
        let (name, now) = (founder(token), Instant::after_boot(ms(1_000)));
        let view = View::new(None, roster, Some(name), now);
        let mut freshness =
            Freshness::new(&SponsorSettings { count: sponsors, ..Default::default() }, now);
        freshness.on_view(&view, now, now);
        freshness.on_shown(now);
        Self { name, freshness, view, now }
    }

    /// Node 0 of five, which counts 1, 2 and 3 as its sponsors.
    fn sponsored() -> Self {
        let mut node = Self::new(0, 3, roster_with_feature(5));
        let choice = node.propose();
        node.land(&choice);
        node.raise_floor();
        node
    }

    fn propose(&mut self) -> Vec<Change> {
        self.freshness.propose(&self.view, self.now)
    }

    fn land(&mut self, changes: &[Change]) {
        let roster = self.view.roster.after(changes, 0, 0).unwrap();
        let me = roster.member(self.name).map(|it| it.incarnation);
        self.view = View::new(Some(&self.view), roster, me, self.now);
        self.freshness.on_view(&self.view, self.now, self.now);
    }

    fn raise_floor(&mut self) {
        self.freshness.on_floor(self.view.roster.version);
    }

    /// Draws a ticket and waits for it, and gives the calls that this causes.
    fn ask(&mut self) -> (Ticket, Vec<SponsorCall>) {
        let ticket = self.freshness.draw(self.now);
        self.freshness.poll(self.name, ticket, self.now, self.now);
        (ticket, self.calls())
    }

    fn calls(&mut self) -> Vec<SponsorCall> {
        std::iter::from_fn(|| self.freshness.next_call(self.now)).collect()
    }

    fn hear_yes(&mut self, calls: &[SponsorCall]) {
        calls.iter().for_each(|call| _ = self.freshness.on_reply(*call, true, self.now));
    }

    fn covers(&self, ticket: Ticket) -> bool {
        self.freshness.covers(self.name, ticket)
    }

    fn says_yes(&self) -> bool {
        self.freshness.says_yes(&self.view, founder(0), self.now)
    }
}

fn roster_with_feature(members: u64) -> Roster {
    Roster { features: [FORMAT_5.name.into()].into(), ..roster_of(members) }
}

fn callees(calls: &[SponsorCall]) -> Vec<u64> {
    calls.iter().map(|call| call.sponsor.token).collect()
}

fn weigh(member: u64, weight: u32) -> [Change; 1] {
    [Change::Weigh { member: founder(member), weight }]
}

#[test]
fn a_ticket_needs_a_quorum_of_calls_that_were_sent_after_it() {
    let mut node = Process::sponsored();
    let (first, calls) = node.ask();
    let ((second, _), (third, more)) = (node.ask(), node.ask());
    assert!(callees(&calls) == [1, 2] && more.is_empty());
    node.hear_yes(&calls[..1]);
    assert!(!node.covers(first));
    node.hear_yes(&calls[1..]);
    assert!(node.covers(first) && !node.covers(second));

    let shared = node.calls();
    node.hear_yes(&shared);
    assert!(node.covers(second) && node.covers(third) && node.calls().is_empty());
}

#[test]
fn a_roll_call_that_many_shared_holds_the_next_back_but_a_lone_client_never_waits() {
    let mut node = Process::sponsored();
    for requests in [1, 1, 1, 5] {
        (1..requests).for_each(|_| _ = node.freshness.draw(node.now));
        let (ticket, calls) = node.ask();
        node.hear_yes(&calls);
        assert!(node.covers(ticket));
    }
    let (ticket, calls) = node.ask();
    assert!(calls.is_empty() && !node.covers(ticket));
    assert_eq!(node.freshness.held_until(node.now), Some(node.now + ms(1)));
    node.now = node.now + ms(1);
    let calls = node.calls();
    node.hear_yes(&calls);
    assert!(node.covers(ticket));
}

#[test]
fn a_late_sponsor_has_the_spare_asked_and_at_last_the_roster() {
    let mut node = Process::sponsored();
    let ((ticket, calls), since) = (node.ask(), node.now);
    node.hear_yes(&calls[..1]);
    node.now = since + ms(3);
    assert_eq!(callees(&node.calls()), [3]);
    assert_eq!(node.freshness.poll(node.name, ticket, since, node.now), Need::RollCall);
    assert_eq!(node.freshness.poll(node.name, ticket, since, since + ms(25)), Need::RosterRead);
}

#[test]
fn a_process_that_is_unfit_neither_gives_nor_counts_a_yes() {
    let troubles: [fn(&mut Process); 4] = [
        |it| it.freshness.on_leaving(),
        |it| it.freshness.on_doubt(),
        |it| it.freshness.on_pause(it.now + ms(1)),
        |it| it.now = it.now + ms(1_000),
    ];
    for trouble in troubles {
        let mut node = Process::sponsored();
        let (ticket, calls) = node.ask();
        assert!(node.says_yes());
        trouble(&mut node);
        node.hear_yes(&calls);
        assert!(!node.covers(ticket) && !node.says_yes());
    }
}

#[test]
fn a_sponsor_stops_counting_before_its_swap_and_its_replacement_starts_after_the_floor() {
    let mut node = Process::sponsored();
    let (ticket, calls) = node.ask();
    node.land(&weigh(1, 0));
    let replacement = node.propose();
    node.hear_yes(&calls);
    let kept = node.calls();
    assert!(!node.covers(ticket) && callees(&kept) == [3]);
    node.land(&replacement);
    assert_eq!(node.freshness.sponsors(), 2);
    node.raise_floor();
    assert_eq!(node.freshness.sponsors(), 3);
    node.hear_yes(&kept);
    assert!(node.covers(ticket));
}

#[test]
fn a_choice_that_may_be_lost_is_superseded_and_cannot_land_afterwards() {
    let mut node = Process::sponsored();
    node.land(&weigh(1, 0));
    let delayed = node.propose();
    node.land(&weigh(1, 1));
    node.raise_floor();
    assert_eq!(node.freshness.sponsors(), 2);

    let same_again = node.propose();
    node.land(&same_again);
    node.raise_floor();
    assert!(node.freshness.sponsors() == 3 && node.propose().is_empty());
    assert!(node.view.roster.after(&delayed, 0, 0).is_none());
}

/// Otherwise the roster's writer would try again and again, without a pause.
#[test]
fn a_choice_that_is_renewed_just_after_a_sponsors_eviction_can_land() {
    let mut node = Process::sponsored();
    node.land(&weigh(1, 0));
    node.propose();
    node.land(&weigh(1, 1));
    node.land(&[evict(2, 4)]);
    let renewal = node.propose();
    assert!(node.view.roster.after(&renewal, 0, 0).is_some());
    node.land(&renewal);
    assert!(node.propose().is_empty());
}

#[test]
fn an_idle_node_keeps_its_sponsors() {
    let mut node = Process::sponsored();
    node.now = node.now + Duration::from_hours(1);
    assert!(node.propose().is_empty() && node.freshness.sponsors() == 3);
}

#[test]
fn a_sponsor_that_has_heard_of_the_eviction_in_either_way_says_no() {
    let roster = Process::sponsored().view.roster;
    let [mut told, mut shown] = [1, 2].map(|token| Process::new(token, 0, roster.clone()));
    assert!(told.says_yes() && shown.says_yes());
    told.freshness.fencing.disown(founder(0));
    told.land(&weigh(4, 0));
    shown.land(&[evict(0, 4)]);
    assert!(!told.says_yes() && !shown.says_yes());
    assert!(shown.propose().is_empty());
    shown.now = shown.now + ms(1_500);
    assert_eq!(shown.propose(), [Change::Strike { node: founder(0), sponsor: founder(2) }]);
}

#[test]
fn evicted_sponsors_keep_a_node_unfenced_until_there_is_evidence_which_must_wait() {
    let mut claimant = Process::new(4, 0, Process::sponsored().view.roster);
    claimant.land(&[evict(0, 4), evict(1, 4), evict(2, 4)]);
    let (fencing, roster) = (&mut claimant.freshness.fencing, &claimant.view.roster);
    fencing.on_word(founder(0), founder(3));
    assert_eq!(fencing.words_wanted(roster, founder(0)), Some(vec![founder(1), founder(2)]));
    assert!(fencing.evidence_wanted(roster, claimant.now + ms(3_999)).is_empty());
    assert_eq!(fencing.evidence_wanted(roster, claimant.now + ms(4_000)).len(), 3);

    fencing.on_evidence(roster, founder(0), founder(2));
    assert_eq!(fencing.words_wanted(roster, founder(0)), None);
    claimant.now = claimant.now + ms(4_000);
    let strikes = claimant.propose();
    claimant.land(&strikes);
    let Roster { sponsorships, former_members, .. } = claimant.view.roster;
    assert!(sponsorships.is_empty() && former_members.is_empty());
}

#[test]
fn sponsors_are_spread_so_that_one_at_most_shares_the_nodes_zone_or_machine() {
    for (groups, by_zone) in [(2, true), (3, true), (2, false), (3, false), (6, false)] {
        let mut roster = roster_with_feature(12);
        for (number, member) in roster.members.iter_mut().enumerate() {
            let group = if by_zone { &mut member.zone } else { &mut member.machine };
            *group = Some((number * groups / 12).to_string());
        }
        for node in &roster.members {
            let chosen = choose(&roster, node, 3);
            let sponsors = chosen.iter().map(|it| roster.member(*it).unwrap());
            let beside =
                sponsors.filter(|it| (&it.zone, &it.machine) == (&node.zone, &node.machine));
            assert_eq!((chosen.len(), beside.count()), (3, usize::from(groups <= 3)));
        }
    }
}

#[test]
fn a_router_in_a_third_zone_is_taken_before_a_second_sponsor_in_the_nodes_own() {
    let mut roster = roster_with_feature(5);
    for (member, zone) in roster.members.iter_mut().zip(["a", "a", "a", "b", "c"]) {
        member.zone = Some(zone.into());
    }
    let is_taken = |roster: &Roster| choose(roster, &roster.members[0], 3).contains(&founder(4));
    roster.members[4].weight = 0;
    assert!(!is_taken(&roster), "it is stopping or sick");
    roster.members[4].is_router = true;
    assert!(is_taken(&roster));
}

/// Has `node` name these `sponsors`, as an earlier build might.
fn name_sponsors(roster: &Roster, node: u64, sponsors: &[u64]) -> Roster {
    let record = crate::Sponsorship {
        node: founder(node),
        revision: 1,
        quorum: 2,
        sponsors: sponsors.iter().copied().map(founder).collect(),
        unknown: Default::default(),
    };
    roster.after(&[Change::Sponsor(record)], 0, 0).unwrap()
}

#[test]
fn the_node_and_the_indexer_of_one_process_count_as_one_sponsor_and_not_for_each_other() {
    let mut roster = roster_with_feature(5);
    for (member, place) in roster.members.iter_mut().zip(["serve", "serve", "a", "b", "c"]) {
        member.place = Some(place.into());
    }
    for roster in
        [name_sponsors(&roster, 2, &[0, 1, 3]), name_sponsors(&roster, 0, &[1, 2, 3]), roster]
    {
        for node in &roster.members {
            let sponsors =
                choose(&roster, node, 3).into_iter().map(|it| roster.member(it).unwrap());
            let places = sponsors.chain([node]).map(|it| &it.place);
            assert_eq!(std::collections::BTreeSet::from_iter(places).len(), 4);
        }
    }
}

#[test]
fn no_number_of_sponsors_puts_two_into_the_nodes_own_zone_of_three() {
    for zones in [&["a", "a", "a", "b", "c"][..], &["a", "a", "a", "b", "c", "b", "b"]] {
        let mut roster = roster_with_feature(zones.len() as u64);
        for (member, zone) in roster.members.iter_mut().zip(zones) {
            member.zone = Some((*zone).into());
        }
        for roster in [name_sponsors(&roster, 0, &[1, 2, 3, 4]), roster] {
            for (node, count) in roster.members.iter().flat_map(|it| (2..=5).map(move |n| (it, n)))
            {
                let chosen = choose(&roster, node, count);
                let beside =
                    chosen.iter().filter(|it| roster.member(**it).unwrap().zone == node.zone);
                assert!(beside.count() <= 1 && chosen.len() >= count.min(3), "{chosen:?}");
            }
        }
    }
}

#[test]
fn a_node_that_is_down_to_one_sponsor_takes_a_second_at_once() {
    assert!(takes_second_sponsor_at_once(false));
}

fn takes_second_sponsor_at_once(has_rejoined: bool) -> bool {
    let mut node = Process::new(0, 3, roster_with_feature(3));
    let choice = node.propose();
    node.land(&choice);
    node.land(&[evict(2, 0)]);
    let choice = node.propose();
    let mut back = node.view.roster.members[1].clone();
    (back.name, back.features) = ("back".into(), [FORMAT_5.name.into()].into());
    back.incarnation = Incarnation { admitted: node.view.roster.version, token: 7 };
    back.has_rejoined = has_rejoined;
    node.land(&[choice, vec![Change::Admit(back)]].concat());
    assert_eq!(node.view.roster.members.len(), 3);
    let choice = node.propose();
    if choice.is_empty() {
        return false;
    }
    node.land(&choice);
    let sponsors = &node.view.roster.sponsorship(node.name).unwrap().sponsors;
    sponsors.iter().any(|it| it.token == 7)
}

#[test]
fn while_death_is_presumed_a_quorum_on_the_nodes_own_machine_proves_nothing() {
    for (on_machine, is_presumed, is_proved) in
        [(3, true, false), (2, true, true), (3, false, true)]
    {
        let mut roster = roster_with_feature(4);
        roster.members[..on_machine].iter_mut().for_each(|it| it.machine = Some("one".into()));
        let mut node = Process::new(0, 3, roster);
        node.freshness.presumes_death = is_presumed;
        let choice = node.propose();
        node.land(&choice);
        node.raise_floor();
        let (ticket, calls) = node.ask();
        node.hear_yes(&calls);
        assert_eq!((node.covers(ticket), ticket.needs_bucket()), (is_proved, !is_proved));
    }
}

/// Node 0 of five, whose roster is overdue.
fn in_outage(change: impl FnOnce(&mut Roster)) -> Process {
    let mut roster = roster_with_feature(5);
    roster.features.insert(FORMAT_8.name.into());
    change(&mut roster);
    let mut node = Process::new(0, 3, roster);
    let choice = node.propose();
    node.land(&choice);
    node.raise_floor();
    node.now = node.now + ms(10_000);
    node
}

impl Process {
    /// One round, if the process wants any, with these `answers`.
    fn canvass(&mut self, answers: impl IntoIterator<Item = Answer>) {
        self.now = self.now + ms(300);
        if let Some(mut round) = self.freshness.next_canvass(self.now) {
            for answer in answers {
                self.freshness.on_canvass_answer(&mut round, answer, self.now);
            }
        }
    }

    fn passes_roll_call(&mut self) -> bool {
        let (ticket, calls) = self.ask();
        self.hear_yes(&calls);
        assert_eq!(self.covers(ticket), self.says_yes());
        self.covers(ticket)
    }
}

fn backing(members: usize) -> impl Iterator<Item = Answer> {
    (0..members).map(|_| Answer::Backs(None))
}

#[test]
fn an_overdue_roster_is_made_up_for_by_a_majority_for_a_second() {
    let mut node = in_outage(|_| {});
    for _ in 0..2 {
        node.canvass(backing(1));
        assert!(!node.passes_roll_call());
    }
    node.canvass(backing(2));
    node.now = node.now + ms(999);
    assert!(node.passes_roll_call());
    node.now = node.now + ms(1);
    assert!(!node.passes_roll_call());
}

#[test]
fn one_member_that_knows_of_the_eviction_outweighs_any_majority_until_the_roster_is_read() {
    let mut node = in_outage(|_| {});
    node.canvass(backing(3).chain([Answer::KnowsOfEviction]));
    assert!(!node.passes_roll_call());
    node.canvass(backing(4));
    assert!(!node.passes_roll_call());
    node.freshness.on_shown(node.now);
    node.now = node.now + ms(10_000);
    node.canvass(backing(2));
    assert!(node.passes_roll_call());
}

#[test]
fn no_majority_makes_up_for_a_pause_an_older_build_or_half_of_the_least_presumption() {
    let mut paused = in_outage(|_| {});
    paused.freshness.on_pause(paused.now);
    let older = in_outage(|roster| _ = roster.features.remove(FORMAT_8.name));
    let presuming = |least| {
        in_outage(|roster| {
            roster.members[2].presumes_death_after = Some(ms(60_000));
            roster.members[4].presumes_death_after = Some(ms(least));
        })
    };
    let cases =
        [(paused, false), (older, false), (presuming(20_600), false), (presuming(20_700), true)];
    for (mut node, is_backed) in cases {
        node.canvass(backing(4));
        assert_eq!(node.passes_roll_call(), is_backed);
    }
}

#[test]
fn a_sponsor_that_lacks_the_bucket_hears_of_an_eviction_from_those_that_back_it() {
    let mut sponsor = in_outage(|_| {});
    let mut peer = Process::new(4, 0, sponsor.view.roster.clone());
    peer.land(&[evict(1, 4)]);
    let seen = sponsor.view.roster.version;
    let answer = |asker| peer.freshness.answer_canvass(&peer.view, founder(asker), seen).unwrap();
    assert_eq!(answer(1), Answer::KnowsOfEviction);
    sponsor.canvass(backing(1).chain([answer(0)]));
    let says_yes = |node| sponsor.freshness.says_yes(&sponsor.view, founder(node), sponsor.now);
    assert!(says_yes(2) && !says_yes(1));
}

#[test]
#[should_panic(expected = "known bug two_losses_after_a_restart")]
fn a_process_that_has_rejoined_across_a_split_is_taken_as_a_second_sponsor_at_once() {
    assert!(takes_second_sponsor_at_once(true), "known bug two_losses_after_a_restart");
}
