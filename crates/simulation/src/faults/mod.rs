//! What goes wrong, and when. Faults overlap freely, and each ends by itself.

use std::sync::Arc;
use std::time::Duration;

use freshet_cluster::Role;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::fleet::Fleet;
use crate::workload::Workload;
use crate::world::{Place, World, ms};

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
    /// Under lease 0 the clock stands still too.
    Pause,
    /// Between one process and one other or all others, one way or both.
    Partition,
    /// Between one process and the bucket, one way or both.
    CutFromBucket,
    BucketOutage,
    WrongEviction,
    /// An owner is evicted and hears of it from nobody, while clients still reach it.
    Depose,
    /// As `Depose`, and its successor is struck while it takes over.
    DeposeTwice,
    /// A process reaches everything but the roster, while its peers come back as newcomers.
    StaleRoster,
    WallClockJump,
    DiskDamage,
}

impl Fault {
    pub(crate) const ALL: [Self; 14] = [
        Self::Crash,
        Self::CrashAll,
        Self::Stop,
        Self::Join,
        Self::Pause,
        Self::Partition,
        Self::CutFromBucket,
        Self::BucketOutage,
        Self::WrongEviction,
        Self::Depose,
        Self::DeposeTwice,
        Self::StaleRoster,
        Self::WallClockJump,
        Self::DiskDamage,
    ];
}

/// Strikes until `end`, and then waits for the last fault to pass.
pub(crate) async fn run(workload: &Workload, end: Duration) {
    let fleet = &workload.client.fleet;
    let (world, plan, mut strikes) = (&fleet.world, &fleet.plan, JoinSet::new());
    world.network.set_trouble(plan.network_trouble);
    loop {
        sleep(world.dice.millis(0..=plan.fault_gap.as_millis() as u64 * 2)).await;
        if world.now() >= end || plan.faults.is_empty() {
            break;
        }
        let namespace = world.dice.pick(&workload.namespaces);
        // Owners matter most.
        let mut victims = fleet.holders(&namespace);
        victims.push(world.dice.pick(&fleet.addresses().collect::<Vec<_>>()));
        let strike = Strike { fleet: fleet.clone(), namespace, victim: world.dice.pick(&victims) };
        strikes.spawn(strike.of(world.dice.pick(&plan.faults)));
        metrics::counter!("faults").increment(1);
    }
    while strikes.join_next().await.is_some() {}
    world.network.set_trouble(0.0);
}

struct Strike {
    fleet: Arc<Fleet>,
    namespace: String,
    victim: usize,
}

impl Strike {
    async fn of(self, fault: Fault) {
        let (fleet, world, victim) = (&self.fleet, self.world(), self.victim);
        let (dice, place) = (&world.dice, Place::Process(victim));
        tracing::info!(?fault, victim, "fault begins");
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
            Fault::WrongEviction => world.evict(victim),
            Fault::Depose => self.depose().await,
            Fault::DeposeTwice => _ = tokio::join!(biased; self.depose(), self.strike_successor()),
            Fault::StaleRoster => self.stale_roster().await,
            Fault::WallClockJump => {
                let error_ms = dice.pick(&[-1, 1]) * dice.span(ms(1 << 36)).as_millis() as i64;
                fleet.computer(victim).inspect(|computer| computer.set_wall_error(error_ms));
            }
            Fault::DiskDamage => fleet.disk(victim).damage(),
        }
        tracing::info!(?fault, victim, "fault ends");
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

    async fn stop(&self, victim: usize) {
        // As an orchestrator does, kill it if it takes too long.
        let _ = tokio::time::timeout(LONGEST_FAULT, self.fleet.stop(victim)).await;
        self.crash(&[victim]).await;
    }

    async fn pause(&self, victim: usize) {
        let Some(computer) = self.fleet.computer(victim) else { return };
        let _pause =
            if self.fleet.plan.lease.is_zero() { computer.freeze() } else { computer.pause() };
        self.linger().await;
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
        world.evict(self.victim);
        let lease_ms = self.fleet.plan.lease.as_millis() as u64;
        sleep(world.dice.millis(0..=lease_ms * 2 + 500)).await;
        drop(replies);
        self.linger().await;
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
        let dice = &self.world().dice;
        sleep(dice.pick(&[dice.span(LONGEST_FAULT), dice.millis(1_000..=5_000)])).await;
    }

    fn world(&self) -> &Arc<World> {
        &self.fleet.world
    }
}
