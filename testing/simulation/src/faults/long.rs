//! Faults that last for minutes, or that keep coming back. Service must be normal a minute after the last.
//!
//! Back-offs, probations and pauses grow with the length and the number of faults, so faults of a few
//! seconds never show what they come to. Minutes are costly to simulate. So only some seeds have
//! these, after their other faults, and clients send little meanwhile.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::{Fault, Strike};
use crate::workload::Workload;
use crate::world::{Obstruction, Phase, Step, Weather, ms};

/// Longer than any request of the earlier faults can stay on its way.
const CALM_BEFORE: Duration = ms(20_000);

const FAULTS: [Fault; 26] = [
    Fault::Crash,
    Fault::CrashAll,
    Fault::Stop,
    Fault::Pause,
    Fault::Partition,
    Fault::CutFromBucket,
    Fault::BucketOutage,
    Fault::Throttle,
    Fault::Throttle,
    Fault::Depose,
    Fault::Zombie,
    Fault::Obstruct,
    Fault::Obstruct,
    Fault::Obstruct,
    Fault::BadWeather,
    Fault::BadWeather,
    Fault::OnlyRoster,
    Fault::OnlyRoster,
    Fault::BreakLinks,
    Fault::ObstructAll,
    Fault::ObstructAll,
    Fault::ObstructAll,
    Fault::ObstructAll,
    Fault::LoseJobs,
    Fault::LoseJobs,
    Fault::LoseJobs,
];

/// How one fault is spread over the time.
#[derive(Clone, Copy, Debug)]
enum Rhythm {
    /// It lasts throughout.
    Steady,
    /// It lasts for up to a few minutes, and comes again after as long.
    Relapsing,
    /// It comes and goes every few seconds.
    Flapping,
}

/// Strikes with one or two faults for 2 to 20 minutes, and then checks the recovery.
pub(crate) async fn run(workload: &Arc<Workload>) {
    let dice = &workload.client.fleet.world.dice;
    let strike = async |end| {
        join_all((0..dice.pick(&[1, 1, 2])).map(|_| strike_until(workload, end))).await;
    };
    endure(workload, &[2, 4, 7, 7, 12, 20], strike).await;
}

/// No process dies, but no takeover can finish, and every node keeps being evicted. Each eviction
/// leaves a claim that looks like a dead node's, and it takes five minutes of those to set a namespace aside.
pub(crate) async fn fail_takeovers(workload: &Arc<Workload>) {
    let (fleet, world) = (&workload.client.fleet, &workload.client.fleet.world);
    let strike = async |end: Duration| {
        // A takeover needs a marker. Holding its seals back instead takes four times as long to simulate.
        let _held = Vec::from_iter(fleet.addresses().map(|it| world.hold_markers(it)));
        let evict_all = || fleet.node_addresses().into_iter().for_each(|node| world.evict(node));
        while world.now() < end {
            evict_all();
            sleep(world.dice.millis(10_000..=25_000).min(end - world.now())).await;
        }
        // A node that finds its own claim in the head opens the namespace, whatever the head has counted.
        evict_all();
    };
    endure(workload, &[12], strike).await;
}

/// Has `strike` last for one of these numbers of `minutes`, and then checks the recovery.
async fn endure(workload: &Arc<Workload>, minutes: &[u32], strike: impl AsyncFnOnce(Duration)) {
    let (fleet, world) = (&workload.client.fleet, &workload.client.fleet.world);
    sleep(CALM_BEFORE).await;
    workload.read_each_namespace().await;
    let end = world.now() + ms(60_000) * world.dice.pick(minutes);
    let faults = async {
        fleet.expect_long_faults(true);
        strike(end).await;
        fleet.expect_long_faults(false);
        tracing::info!("the long faults are over");
        world.now()
    };
    let (ended, ()) = tokio::join!(biased; faults, workload.trickle(end));
    workload.check_recovery(ended).await;
}

async fn strike_until(workload: &Arc<Workload>, end: Duration) {
    let world = &workload.client.fleet.world;
    let dice = &world.dice;
    let fault = dice.pick(&FAULTS);
    let rhythm = dice.pick(&[Rhythm::Steady, Rhythm::Relapsing, Rhythm::Flapping]);
    metrics::counter!("long faults", "rhythm" => format!("{rhythm:?}")).increment(1);
    let mut strike = Strike::aim(workload);
    if dice.chance(0.3) {
        strike.victim = dice.pick(&strike.indexers());
    }
    let follows_the_owner = dice.chance(0.25);
    let draw_length = || match rhythm {
        Rhythm::Steady => Duration::MAX,
        Rhythm::Relapsing => dice.millis(15_000..=dice.pick(&[60_000, 360_000])),
        Rhythm::Flapping => dice.millis(500..=dice.pick(&[4_000, 15_000])),
    };
    while world.now() < end {
        if follows_the_owner {
            strike = strike.at_owner();
        }
        strike.lasts_until = Some(world.now() + draw_length().min(end - world.now()));
        tracing::info!(?fault, ?rhythm, strike.victim, "long fault begins");
        strike.inflict(fault).await;
        tracing::info!(?fault, strike.victim, "long fault ends");
        // If no time is left for another, the clock of the recovery starts now.
        let calm = draw_length();
        if calm >= end.saturating_sub(world.now()) {
            strike.lasts_until = Some(end);
            if world.now() + ms(10_000) < end {
                sleep((end - world.now()).mul_f64(0.7)).await;
                strike.inflict(fault).await;
            }
            return;
        }
        sleep(calm).await;
    }
}

impl Strike {
    /// The bucket refuses, delays or loses much of what any process asks of it.
    pub(super) async fn spoil_weather(&self) {
        let (world, dice) = (self.world(), &self.world().dice);
        let fair = Weather::fair(self.fleet.plan.weather.latency_ms.clone());
        let (chance, mut weather) = (dice.pick(&[0.3, 0.6, 0.8, 1.0]), fair.clone());
        match dice.within(0..=5) {
            0 => weather.slow = chance,
            1 => weather.lost_reply = chance,
            2 => weather.conflict = chance,
            _ => weather.unavailable = chance,
        }
        world.storage.set_weather(weather);
        self.linger().await;
        world.storage.set_weather(fair);
    }

    /// Takeovers or jobs then fail again and again, though no process dies.
    pub(super) async fn obstruct_all(&self) {
        let (world, dice) = (self.world(), &self.world().dice);
        let of_takeovers = dice.pick(&[Step::Seal, Step::LogRead]);
        let of_any =
            dice.pick(&[Step::Claim, Step::Publish, Step::Upload, Step::Download, Step::Floor]);
        let (step, phase) =
            (dice.pick(&[of_takeovers, of_any]), dice.pick(&[Phase::Before, Phase::After]));
        let obstruction =
            |sender| Obstruction { sender, steps: vec![step], key: None, phase, fails: true };
        let _obstructed =
            Vec::from_iter(self.fleet.addresses().map(|it| world.obstruct(obstruction(it))));
        self.at_owner().evict_victim();
        self.linger().await;
    }

    /// Jobs take milliseconds here, so crashes alone would seldom meet one, and never five in a row.
    pub(super) async fn lose_jobs(&self) {
        let (world, indexers) = (self.world(), self.indexers());
        let end = self.lasts_until.expect("only a long fault does this");
        let _held = Vec::from_iter(indexers.iter().map(|it| world.hold_uploads(*it)));
        let at_once = Self { lasts_until: Some(Duration::ZERO), ..self.clone() };
        while world.now() < end {
            sleep(world.dice.millis(2_000..=15_000).min(end - world.now())).await;
            at_once.crash(&indexers).await;
        }
    }

    fn indexers(&self) -> Vec<usize> {
        let nodes = self.fleet.node_addresses();
        self.fleet.addresses().filter(|it| !nodes.contains(it)).collect()
    }

    /// Connections between the victim and most of its peers fail at once.
    pub(super) async fn break_links(&self) {
        let (world, victim) = (self.world(), self.victim);
        let peers = self.fleet.addresses().filter(|peer| *peer != victim);
        let links = peers.flat_map(|peer| [(peer, victim), (victim, peer)]);
        let broken = links.filter(|_| world.dice.chance(0.7));
        let _broken = Vec::from_iter(broken.map(|(from, to)| world.break_link(from, to)));
        self.linger().await;
    }
}
