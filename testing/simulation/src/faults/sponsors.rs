//! Faults that strike an owner together with its sponsors.
//!
//! A node that is struck alone is fenced at once by its sponsors' word, so no other fault shows
//! whether a successor waits for the fence.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::{Standing, View};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Strike;
use crate::world::{Cut, Passage, Phase, Place, Step, ms};

/// Every other fault has ended by then, and the vanished have been evicted.
const OPERATORS_PATIENCE: Duration = ms(120_000);
const MAX_WAIT_FOR_SWAP: Duration = ms(8_000);
const MAX_WAIT_FOR_SOLITUDE: Duration = ms(12_000);
/// A process stays fit to answer for this long after its last read of the roster, by its own clock.
const FIT_FOR: Duration = ms(1_000);

impl Strike {
    /// The owner and some of its sponsors lose the bucket, and are frozen while the others try to replace
    /// it. They wake still cut off, believing that no time has passed, and clients ask them at once.
    pub(super) async fn maroon(&self) {
        let group = self.with_some_sponsors();
        match group.get(1).filter(|_| self.world().dice.chance(0.4)) {
            Some(&leaver) => {
                tokio::join!(biased; self.maroon_while_replacing(leaver), self.stop(leaver));
            }
            None => self.maroon_now(&group, ()).await,
        }
    }

    /// Strikes just before or after the swap that takes a stopping sponsor out of the owner's record.
    async fn maroon_while_replacing(&self, leaver: usize) {
        let (world, owner) = (self.world(), self.victim);
        let phase = world.dice.pick(&[Phase::Before, Phase::After, Phase::After]);
        let is_swap = move |it: &Passage| {
            it.step == Step::RosterSwap
                && (it.sender == owner || it.sender == leaver && phase == Phase::After)
        };
        let is_named = || world.sponsors_of(owner).is_some_and(|it| it.0.contains(&leaver));
        let catch = async {
            loop {
                let caught = world.trap(phase, is_swap).await;
                if phase == Phase::Before || !is_named() {
                    return caught;
                }
            }
        };
        if let Ok(caught) = timeout(MAX_WAIT_FOR_SWAP, catch).await {
            metrics::counter!("owners marooned at a change of sponsors").increment(1);
            self.maroon_now(&self.with_all_that_no_fence_needs(), caught).await;
        }
    }

    /// What is `held` back stays so for as long as the group is cut off.
    async fn maroon_now(&self, group: &[usize], held: impl Sized) {
        let (world, dice) = (self.world(), &self.world().dice);
        let cuts = (self.cut_off(group), held);
        self.evict_victim();
        group[1..].iter().filter(|_| dice.chance(0.3)).for_each(|it| world.evict(*it));
        self.probed(async {
            // Meanwhile a claimant may get the word of a sponsor that it still reaches.
            sleep(dice.pick(&[Duration::ZERO, dice.millis(0..=600)])).await;
            self.freeze_and_ask(group).await;
            // Not after the probe, which may be waiting for them to return.
            drop(cuts);
        })
        .await;
    }

    async fn freeze_and_ask(&self, group: &[usize]) {
        let dice = &self.world().dice;
        let frozen = Vec::from_iter(group.iter().filter_map(|it| self.suspend(*it)));
        metrics::counter!("owners frozen with sponsors").increment((frozen.len() > 1).into());
        sleep(dice.millis(1_000..=7_000)).await;
        drop(frozen);
        let ask = async |_| {
            sleep(dice.span(FIT_FOR)).await;
            self.workload.ask_soon(self.victim, &self.namespace);
        };
        join_all((0..4).map(ask)).await;
        sleep(dice.span(FIT_FOR)).await;
    }

    /// The owner and some of its sponsors lose the bucket, with clocks that run. Clients keep asking them.
    pub(super) async fn secede(&self) {
        let (world, group) = (self.world(), self.with_some_sponsors());
        let (cuts, end) = (self.cut_off(&group), world.now() + world.dice.millis(3_000..=14_000));
        self.evict_victim();
        let ask = async {
            while world.now() < end {
                sleep(world.dice.millis(0..=800)).await;
                self.workload.ask_soon(self.victim, &self.namespace);
            }
        };
        self.probed(async {
            let _ = tokio::join!(biased; ask, timeout(end - world.now(), self.fence_wrongly()));
            drop(cuts);
        })
        .await;
    }

    /// An operator takes the victim for dead. That must do no harm once half of its roster know of its eviction.
    async fn fence_wrongly(&self) {
        let (fleet, world) = (&self.fleet, self.world());
        let view =
            fleet.cluster(self.victim).filter(|_| !fleet.plan.stops_clocks).map(|it| it.view());
        let Some((me, view)) = view.and_then(|it| Some((it.me?, it))) else { return };
        let knows = |it: &Arc<View>| {
            it.me.is_some_and(|it| view.member(it).is_some())
                && it.standing(me) == Standing::Evicted
        };
        let views = || fleet.addresses().filter_map(|it| Some(fleet.cluster(it)?.view()));
        let do_half_know = || 2 * views().filter(knows).count() >= view.roster.members.len();
        if world.wait_for(MAX_WAIT_FOR_SWAP, do_half_know).await.is_some() {
            let is_saved = world.fence(&[me]).await;
            metrics::counter!("live owners fenced by mistake").increment(is_saved.into());
        }
    }

    /// They end and leave no evidence, as when machines lose power and others take their places.
    pub(super) async fn vanish(&self) {
        let group = self.with_some_sponsors();
        group.iter().for_each(|it| self.fleet.vanish(*it));
        self.probed(async {
            self.crash(&group).await;
            self.call_operator().await;
        })
        .await;
    }

    /// Kills every other process. Around the time when they are back, the owner is marooned, vanishes, or goes on.
    pub(super) async fn leave_alone(&self) {
        let (fleet, world, owner) = (&self.fleet, self.world(), self.victim);
        let is_other = |it: &usize| *it != owner && fleet.computer(*it).is_some();
        let others = Vec::from_iter(fleet.addresses().filter(is_other));
        others.iter().for_each(|it| fleet.kill(*it));
        let vouches = || {
            world.sponsors_of(owner).is_some_and(|it| it.0 == [owner])
                && fleet.cluster(owner).is_some_and(|it| it.has_sponsors())
        };
        let is_alone = world.wait_for(MAX_WAIT_FOR_SOLITUDE, vouches).await.is_some();
        metrics::counter!("owners that vouched for themselves").increment(is_alone.into());
        others.iter().for_each(|it| fleet.start(*it));
        sleep(world.dice.pick(&[Duration::ZERO, world.dice.millis(0..=2_500)])).await;
        match world.dice.within(0..=5) {
            0 => {}
            1 => self.vanish().await,
            _ => self.maroon_now(&[owner], ()).await,
        }
    }

    async fn call_operator(&self) {
        let world = self.world();
        let give_up = world.now() + OPERATORS_PATIENCE;
        while world.awaits_operator() {
            assert!(world.now() < give_up, "stuck: processes that vanished are never fenced");
            world.fence_the_vanished().await;
            sleep(ms(500)).await;
        }
    }

    /// The victim, and then a quorum of its sponsors, or one more or fewer.
    fn with_some_sponsors(&self) -> Vec<usize> {
        let (dice, (mut sponsors, quorum)) = (&self.world().dice, self.sponsors());
        sponsors.truncate(dice.pick(&[quorum.saturating_sub(1), quorum, quorum, quorum + 1]));
        [vec![self.victim], sponsors].concat()
    }

    /// The victim, and every process but the fewest sponsors that can fence it. So it has beside it any
    /// process that it wrongly counts.
    fn with_all_that_no_fence_needs(&self) -> Vec<usize> {
        let (sponsors, quorum) = self.sponsors();
        let outside = sponsors.get(quorum.saturating_sub(1)..).unwrap_or_default();
        let others =
            self.fleet.addresses().filter(|it| *it != self.victim && !outside.contains(it));
        [self.victim].into_iter().chain(others).collect()
    }

    /// The victim's, and its quorum. Indexers come first, so that a node is left to take over.
    fn sponsors(&self) -> (Vec<usize>, usize) {
        let (dice, nodes) = (&self.world().dice, self.fleet.node_addresses());
        let (mut sponsors, quorum) = self.world().sponsors_of(self.victim).unwrap_or_default();
        sponsors.retain(|it| *it != self.victim);
        sponsors.sort_by_cached_key(|it| (nodes.contains(it), dice.bits()));
        (sponsors, quorum)
    }

    /// None of `group` reaches the bucket. Its first, and most of the rest, reach only one another.
    fn cut_off(&self, group: &[usize]) -> Vec<[Cut; 2]> {
        let (world, mut cuts) = (self.world(), Vec::new());
        for &inside in group {
            cuts.push(world.sever(Place::Process(inside), Place::Bucket));
            if inside == group[0] || world.dice.chance(0.6) {
                let outside = self.fleet.addresses().filter(|it| !group.contains(it));
                cuts.extend(
                    outside.map(|it| world.sever(Place::Process(inside), Place::Process(it))),
                );
            }
        }
        cuts
    }
}
