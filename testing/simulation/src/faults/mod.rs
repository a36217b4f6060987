//! What goes wrong, and when. Faults overlap freely, and each ends by itself.
//!
//! Most strike at a random time. An ambush waits for one step of the protocol, and strikes there.

mod ambush;
mod followers;
mod handovers;
mod idle;
mod links;
pub(crate) mod long;
mod marks;
mod moves;
mod pauses;
mod slots;
mod sponsors;

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Role;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::ambush::Blow;
use crate::fleet::Fleet;
use crate::workload::Workload;
use crate::world::{Delays, Obstruction, Pause, Phase, Place, Step, World, ms};

const LONGEST_FAULT: Duration = ms(12_000);
const MAX_PROCESSES: usize = 9;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    /// `kill -9`, and a restart with the old disk, a damaged one or none.
    Crash,
    CrashAll,
    /// SIGTERM, and a restart.
    Stop,
    Join,
    /// In some plans the clock stands still too.
    Pause,
    /// Between one process and one other or all others, one way or both.
    Partition,
    /// Between one process and the bucket, one way or both.
    CutFromBucket,
    BucketOutage,
    /// The bucket limits its rate of requests, often while a process crashes.
    Throttle,
    WrongEviction,
    /// An owner is evicted and hears of it from nobody, while clients still reach it.
    Depose,
    /// As `Depose`, and its successor is struck while it takes over.
    DeposeTwice,
    /// A process reaches everything but the roster, while its peers come back as newcomers.
    StaleRoster,
    WallClockJump,
    DiskDamage,
    /// An owner is evicted and cannot read the roster, but reaches the rest of the bucket.
    Zombie,
    /// A node is evicted, knows it, and cannot rejoin. Meanwhile an owner is deposed.
    Outcast,
    /// Some kinds of request from one process hang or fail, while the others work.
    Obstruct,
    /// Another fault, aimed at one of the plan's steps.
    Ambush,
    /// As `Depose`, with an ambush for its successor.
    DeposeIntoAmbush,
    /// A router cannot connect to an owner, and loses some replies on its way through a third node.
    Detour,
    /// An owner is paused with a write in hand, which it must drop.
    PauseWithWrite,
    /// The bucket loses or damages one key of some log slots.
    SpoilKeys,
    /// The two keys of one slot fare differently, mostly while its owner is replaced.
    SplitSlot,
    /// An owner is lost while its floor lacks what it has acknowledged, and a sponsor may go with it.
    OutrunFloor,
    /// A node that has released a namespace is away while another changes it, and is then asked for it.
    OutdateReleasedHead,
    /// An owner is frozen in the instant of a roster read, and replaced.
    FreezeAtRead,
    /// An owner and some of its sponsors are cut off and frozen together.
    Maroon,
    /// They lose the bucket and run on, while the others replace the owner, often on wrong evidence.
    Secede,
    /// They end and leave no evidence, so an operator must fence them.
    Vanish,
    /// An owner is left alone, and may be frozen or vanish as the others come back.
    Solitude,
    /// An old owner does not hear how its handover ended, while its successor takes a write.
    StallHandover,
    /// A follower hears nothing from the owner. This and the next three need a plan with followers.
    Deafen,
    /// A follower learns nothing from anywhere, and is queried the moment that it can again.
    Strand,
    /// A follower reads the head by itself, while the owner waits to hear of a swap that it sent.
    DeafenIntoAmbush,
    /// An owner is evicted, and neither it nor a follower can read the roster to learn that.
    Mislead,
    /// The bucket misbehaves for everyone. This and the next three come only as [`long`] faults.
    BadWeather,
    /// The bucket refuses one process everything but its reads of the roster.
    OnlyRoster,
    BreakLinks,
    /// An owner is evicted, and every process's requests of one kind fail, as when a prefix is throttled.
    ObstructAll,
    /// Indexers keep dying, and none lives to finish a job.
    LoseJobs,
}

impl Fault {
    pub(crate) const ALL: [Self; 23] = [
        Self::Crash,
        Self::CrashAll,
        Self::Stop,
        Self::Join,
        Self::Pause,
        Self::Partition,
        Self::CutFromBucket,
        Self::BucketOutage,
        Self::Throttle,
        Self::WrongEviction,
        Self::Depose,
        Self::DeposeTwice,
        Self::StaleRoster,
        Self::WallClockJump,
        Self::DiskDamage,
        Self::Zombie,
        Self::Outcast,
        Self::Obstruct,
        Self::Ambush,
        Self::DeposeIntoAmbush,
        Self::Detour,
        Self::PauseWithWrite,
        Self::SpoilKeys,
    ];
}

/// Strikes until `end`, and then waits for the last fault to pass.
pub(crate) async fn run(workload: &Arc<Workload>, end: Duration) {
    tokio::join!(biased; strike_repeatedly(workload, end), moves::run(workload, end));
}

async fn strike_repeatedly(workload: &Arc<Workload>, end: Duration) {
    let fleet = &workload.client.fleet;
    let (world, plan, mut strikes) = (&fleet.world, &fleet.plan, JoinSet::new());
    world.network.set_trouble(plan.network_trouble);
    world.network.set_delays(plan.delays);
    loop {
        while strikes.try_join_next().is_some() {}
        if strikes.len() >= plan.max_faults_at_once {
            strikes.join_next().await;
        }
        sleep(world.dice.millis(0..=plan.fault_gap.as_millis() as u64 * 2)).await;
        if world.now() >= end || plan.faults.is_empty() {
            break;
        }
        let strike = Strike::aim(workload);
        let fault = world.dice.pick(&plan.faults);
        strikes.spawn(async move { strike.of(fault).await });
        metrics::counter!("faults").increment(1);
    }
    while strikes.join_next().await.is_some() {}
    world.network.set_trouble(0.0);
    world.network.set_delays(Delays::default());
}

#[derive(Clone)]
struct Strike {
    workload: Arc<Workload>,
    fleet: Arc<Fleet>,
    namespace: String,
    victim: usize,
    /// Otherwise its length is drawn.
    lasts_until: Option<Duration>,
}

impl Strike {
    fn aim(workload: &Arc<Workload>) -> Self {
        let (fleet, namespace) = (workload.client.fleet.clone(), workload.choose_namespace());
        // Owners matter most.
        let mut victims = fleet.holders(&namespace).repeat(2);
        victims.push(fleet.world.dice.pick(&fleet.addresses().collect::<Vec<_>>()));
        let victim = fleet.world.dice.pick(&victims);
        Self { workload: workload.clone(), fleet, namespace, victim, lasts_until: None }
    }

    async fn of(&self, fault: Fault) {
        tracing::info!(?fault, self.victim, "fault begins");
        let dice = &self.world().dice;
        match fault {
            Fault::Ambush => {
                self.ambush(dice.pick(&self.fleet.plan.targets), Blow::draw(dice)).await
            }
            Fault::Outcast => self.outcast().await,
            Fault::Detour => self.at_owner().force_detour().await,
            Fault::PauseWithWrite => self.at_owner().pause_with_write().await,
            Fault::FreezeAtRead => self.at_owner().freeze_at_read().await,
            Fault::SplitSlot => self.at_owner().split_slot().await,
            Fault::OutrunFloor => self.at_owner().outrun_floor().await,
            Fault::OutdateReleasedHead => self.at_owner().outdate_released_head().await,
            Fault::Maroon => self.at_owner().maroon().await,
            Fault::Secede => self.at_owner().secede().await,
            Fault::Vanish => self.at_owner().vanish().await,
            Fault::Solitude => self.at_owner().leave_alone().await,
            Fault::StallHandover => self.stall_handover().await,
            Fault::Deafen | Fault::Strand | Fault::DeafenIntoAmbush | Fault::Mislead => {
                self.strike_follower(fault).await
            }
            Fault::DeposeIntoAmbush => {
                let step = dice.pick(&[Step::Claim, Step::Seal, Step::LogRead]);
                let (owner, blow) =
                    (self.at_owner(), dice.pick(&[Blow::Exhaust, Blow::draw(dice)]));
                tokio::join!(biased; owner.probed(owner.depose()), owner.ambush(step, blow));
            }
            _ => self.probed(self.inflict(fault)).await,
        }
        tracing::info!(?fault, self.victim, "fault ends");
    }

    /// While `fault` lasts, clients may write around its victim and then ask the victim.
    async fn probed(&self, fault: impl Future<Output = ()>) {
        let (lasts, is_over) = tokio::sync::oneshot::channel::<()>();
        let fault = async {
            fault.await;
            drop(lasts);
        };
        tokio::join!(biased; fault, self.workload.probe(&self.namespace, self.victim, is_over));
    }

    /// Does a fault that needs no aim.
    async fn inflict(&self, fault: Fault) {
        let (fleet, world, victim) = (&self.fleet, self.world(), self.victim);
        let (dice, place) = (&world.dice, Place::Process(victim));
        match fault {
            Fault::Crash => self.crash(&[victim]).await,
            Fault::CrashAll => self.crash(&fleet.addresses().collect::<Vec<_>>()).await,
            Fault::Stop => self.stop(victim).await,
            Fault::Join if fleet.addresses().len() < MAX_PROCESSES => {
                fleet.start(fleet.add(Role::Node))
            }
            Fault::Join => {}
            Fault::Pause => self.pause(victim).await,
            Fault::Partition => {
                let other =
                    Place::Process(dice.within(0..=fleet.addresses().end as u64 - 1) as usize);
                self.cut(place, dice.pick(&[other, Place::Processes])).await;
            }
            Fault::CutFromBucket => self.cut(place, Place::Bucket).await,
            Fault::BucketOutage => self.cut(Place::Processes, Place::Bucket).await,
            Fault::Throttle => self.throttle().await,
            Fault::WrongEviction => world.evict(victim),
            Fault::Depose => self.depose().await,
            Fault::DeposeTwice => _ = tokio::join!(biased; self.depose(), self.strike_successor()),
            Fault::StaleRoster => self.stale_roster().await,
            Fault::WallClockJump => {
                let error_ms = dice.pick(&[-1, 1]) * dice.span(ms(1 << 36)).as_millis() as i64;
                fleet.computer(victim).inspect(|computer| computer.set_wall_error(error_ms));
            }
            Fault::DiskDamage => fleet.disk(victim).damage(),
            Fault::SpoilKeys => self.spoil_keys().await,
            Fault::Zombie => self.zombie().await,
            Fault::Obstruct => self.obstruct().await,
            Fault::BadWeather => self.spoil_weather().await,
            Fault::OnlyRoster => {
                let _refused = world.refuse_all_but_the_roster(victim);
                self.linger().await;
            }
            Fault::ObstructAll => self.obstruct_all().await,
            Fault::LoseJobs => self.lose_jobs().await,
            Fault::BreakLinks => self.break_links().await,
            Fault::Ambush
            | Fault::DeposeIntoAmbush
            | Fault::Outcast
            | Fault::Deafen
            | Fault::Strand
            | Fault::DeafenIntoAmbush
            | Fault::Mislead
            | Fault::Detour
            | Fault::FreezeAtRead
            | Fault::SplitSlot
            | Fault::OutrunFloor
            | Fault::OutdateReleasedHead
            | Fault::Maroon
            | Fault::Secede
            | Fault::Vanish
            | Fault::Solitude
            | Fault::StallHandover
            | Fault::PauseWithWrite => {
                unreachable!("these are aimed")
            }
        }
    }

    async fn crash(&self, victims: &[usize]) {
        victims.iter().for_each(|&victim| self.fleet.kill(victim));
        self.linger().await;
        for &victim in victims {
            match self.world().dice.within(0..=2) {
                0 => self.fleet.disk(victim).wipe(),
                1 => self.fleet.disk(victim).damage(),
                _ => {}
            }
            self.fleet.start(victim);
        }
    }

    async fn throttle(&self) {
        let World { storage, dice, .. } = &**self.world();
        storage.limit_rate(dice.pick(&[20, 50, 100, 300]), dice.chance(0.5));
        if dice.chance(0.5) {
            self.crash(&[self.victim]).await
        } else {
            self.linger().await
        }
        storage.limit_rate(0, false);
    }

    async fn stop(&self, victim: usize) {
        // As an orchestrator does, kill it if it takes too long.
        let _ = tokio::time::timeout(LONGEST_FAULT, self.fleet.stop(victim)).await;
        self.crash(&[victim]).await;
    }

    async fn pause(&self, victim: usize) {
        let Some(_pause) = self.suspend(victim) else { return };
        self.linger().await;
    }

    /// Stops its clock too, if the plan allows that.
    fn suspend(&self, victim: usize) -> Option<Pause> {
        let computer = self.fleet.computer(victim)?;
        Some(if self.fleet.plan.stops_clocks { computer.freeze() } else { computer.pause() })
    }

    async fn cut(&self, one: Place, other: Place) {
        let (world, ways) = (self.world(), self.world().dice.within(0..=3));
        let _outward = (ways != 0).then(|| world.cut(one, other));
        let _inward = (ways != 1).then(|| world.cut(other, one));
        self.linger().await;
    }

    /// Replies from before the eviction are held back, and let through at some moment after it.
    async fn depose(&self) {
        let (world, place) = (self.world(), Place::Process(self.victim));
        let _peers = world.sever(place, Place::Processes);
        let replies = world.cut(Place::Bucket, place);
        sleep(world.dice.span(ms(400))).await;
        let _requests = world.cut(place, Place::Bucket);
        self.evict_victim();
        sleep(world.dice.millis(0..=500)).await;
        drop(replies);
        self.linger().await;
    }

    async fn zombie(&self) {
        let (world, place) = (self.world(), Place::Process(self.victim));
        let _peers = world.dice.chance(0.5).then(|| world.sever(place, Place::Processes));
        let _deaf = world.cut(Place::Roster, place);
        self.evict_victim();
        self.linger().await;
        self.linger().await;
    }

    async fn outcast(&self) {
        let (world, outcast) = (self.world(), self.workload.client.any_node());
        // Peers would add it to the roster on its behalf.
        let peers = world.cut(Place::Process(outcast), Place::Processes);
        let steps = vec![Step::RosterSwap];
        let swaps = world.obstruct(Obstruction {
            sender: outcast,
            steps,
            key: None,
            phase: Phase::Before,
            fails: true,
        });
        world.evict(outcast);
        let owner = self.at_owner();
        let fault = async {
            owner.depose().await;
            // Not after the probe, which may be waiting for the outcast to return.
            drop((peers, swaps));
        };
        owner.probed(fault).await;
    }

    /// The same strike, at the owner of a namespace that is in use now.
    fn at_owner(&self) -> Self {
        let namespace = self.workload.choose_namespace();
        let victim = self.fleet.holders(&namespace).first().map_or(self.victim, |owner| *owner);
        Self { namespace, victim, ..self.clone() }
    }

    async fn obstruct(&self) {
        let dice = &self.world().dice;
        let share = dice.pick(&[0.2, 0.5, 1.0]);
        // A process that cannot read the roster soon stops trying anything else.
        let steps =
            Step::ALL.into_iter().filter(|step| *step != Step::RosterRead && dice.chance(share));
        let _obstructed = self.world().obstruct(Obstruction {
            sender: self.victim,
            steps: steps.collect(),
            key: None,
            phase: dice.pick(&[Phase::Before, Phase::After]),
            fails: dice.chance(0.5),
        });
        let is_short = self.lasts_until.is_none() && dice.chance(0.5);
        if is_short { self.outlast_retries().await } else { self.linger().await }
    }

    async fn stale_roster(&self) {
        let world = self.world();
        let _deaf = world.cut(Place::Roster, Place::Process(self.victim));
        let peers = self.fleet.addresses().filter(|_| world.dice.chance(0.6));
        peers.for_each(|peer| world.evict(peer));
        self.linger().await;
        self.linger().await;
    }

    async fn strike_successor(&self) {
        let successor =
            || self.fleet.holders(&self.namespace).into_iter().find(|&it| it != self.victim);
        let world = self.world();
        world.wait_for(ms(2_000), || successor().is_some()).await;
        let Some(successor) = successor() else { return };
        sleep(world.dice.span(ms(600))).await;
        match world.dice.within(0..=3) {
            0 => self.crash(&[successor]).await,
            1 => self.pause(successor).await,
            2 => world.evict(successor),
            _ => self.stop(successor).await,
        }
    }

    /// Half of all faults outlast a takeover; the others are of any length.
    async fn linger(&self) {
        if let Some(end) = self.lasts_until {
            return sleep(end.saturating_sub(self.world().now())).await;
        }
        let dice = &self.world().dice;
        sleep(dice.pick(&[dice.span(LONGEST_FAULT), dice.millis(1_000..=5_000)])).await;
    }

    /// Just long enough for a call to the bucket to give up, so that its caller must start again.
    async fn outlast_retries(&self) {
        sleep(self.world().dice.millis(5_000..=7_000)).await;
    }

    /// Evicts the victim. Sometimes its peers hear at once, as the one that evicted it would.
    fn evict_victim(&self) {
        self.world().evict(self.victim);
        if self.world().dice.chance(0.7) {
            let peers = self.fleet.addresses().filter(|address| *address != self.victim);
            for peer in peers {
                // On its own machine: run from here, it would hide a pause from the peer.
                if let (Some(computer), Some(cluster)) =
                    (self.fleet.computer(peer), self.fleet.cluster(peer))
                {
                    computer.host().detach(async move { cluster.refresh() });
                }
            }
        }
    }

    fn world(&self) -> &Arc<World> {
        &self.fleet.world
    }
}
