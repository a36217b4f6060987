//! Joins and evictions: quick when they are due, and absent when they are not.

use std::any::Any;
use std::collections::BTreeSet;

use freshet_format::envelope::{self, Stored};
use freshet_simulation::world::{Place, Weather};
use serde_json::{Value, json};

use super::*;

/// Of the 3 s allowed for a failover, over half is left to the successor.
const EVICTION_LIMIT: Duration = ms(1_650);

/// `fault` strikes process 0 of `count`; every other must see it evicted in time, and nobody else.
fn evicts(label: &str, count: usize, limit: Duration, fault: impl Fn(&Members) -> Box<dyn Any>) {
    for sponsors in [0, 3] {
        measure(label, 40, async |members| {
            members.sponsors = sponsors;
            members.start(0..count).await;
            let (version, _fault) = (members.version(), fault(members));
            let _victim = members.processes.remove(&0);
            let others = incarnations(members);
            let took = members.agreement(limit).await;
            sleep(ms(1_000)).await;
            assert_eq!(incarnations(members), others);
            // Changes of sponsors make versions too.
            assert!(sponsors > 0 || members.version() == version + 1);
            took
        });
    }
}

/// Those of the running processes, or `None` for one that the roster no longer has.
fn incarnations(members: &Members) -> Vec<Option<Incarnation>> {
    let roster = members.world.storage.roster().unwrap();
    let is_listed = |me: &Incarnation| roster.members.iter().any(|it| it.incarnation == *me);
    members.processes.values().map(|it| it.cluster.view().me.filter(is_listed)).collect()
}

fn pause(members: &Members) -> Box<dyn Any> {
    Box::new(members.processes[&0].computer.pause())
}

#[test]
fn a_killed_process_is_evicted_at_once() {
    evicts("kill", 4, ms(800), |members| {
        members.world.network.close(0);
        members.processes[&0].computer.kill();
        Box::new(())
    });
}

#[test]
fn a_paused_process_is_evicted() {
    evicts("pause", 4, EVICTION_LIMIT, pause);
}

#[test]
fn a_process_cut_off_from_its_peers_is_evicted_before_it_evicts_them() {
    evicts("partition", 4, EVICTION_LIMIT, |members| {
        Box::new(members.world.sever(Place::Process(0), Place::Processes))
    });
}

#[test]
fn a_process_cut_off_from_the_bucket_is_evicted() {
    evicts("cut off from the bucket", 4, EVICTION_LIMIT, |members| {
        Box::new(members.world.sever(Place::Process(0), Place::Bucket))
    });
}

#[test]
fn a_lone_survivor_evicts_without_a_witness() {
    evicts("pause, with no witness", 2, ms(2_500), pause);
    measure("lone survivor of 16", 10, async |members| {
        members.start(0..16).await;
        let victims = members.processes.split_off(&1);
        let _pauses: Vec<_> = victims.values().map(|it| it.computer.pause()).collect();
        members.agreement(ms(10_000)).await
    });
}

#[test]
fn a_newcomer_takes_over_after_all_others_died() {
    measure("newcomer after 32 died", 5, async |members| {
        members.start(0..32).await;
        (0..32).for_each(|address| members.kill(address));
        members.start_within(32..33, ms(0)).await
    });
}

#[test]
fn restarted_processes_replace_their_earlier_incarnations() {
    measure("restart of 64", 3, async |members| {
        members.start(0..64).await;
        (0..64).for_each(|address| members.kill(address));
        let took = members.start_within(0..64, ms(500)).await;
        assert!(took < ms(15_000));
        took
    });
}

#[test]
fn a_mass_start_takes_few_swaps_and_a_mass_failure_is_soon_repaired() {
    for (count, spread, seeds) in [(64, ms(0), 3), (64, ms(5_000), 3), (256, ms(2_000), 1)] {
        measure(&format!("repair after a quarter of {count} hang"), seeds, async |members| {
            let took = members.start_within(0..count, spread).await;
            println!("{count} started over {spread:?}: {took:.2?}, {} swaps", members.version());
            assert!(took < ms(15_000) && members.version() < count as u64 / 2);
            sleep(ms(3_000)).await;
            let victims = members.processes.split_off(&(count / 4 * 3));
            let _pauses: Vec<_> = victims.values().map(|it| it.computer.pause()).collect();
            members.agreement(ms(10_000)).await
        });
    }
}

/// Nobody is evicted during `fault` or after it, and all are ready again soon.
fn evicts_nobody(label: &str, length: Duration, fault: impl Fn(&Members) -> Box<dyn Any>) {
    measure(label, 10, async |members| {
        members.start(0..6).await;
        members.await_sponsors().await;
        let (version, fault) = (members.version(), fault(members));
        sleep(length).await;
        drop(fault);
        let took = members.agreement(ms(2_000)).await;
        sleep(ms(10_000)).await;
        assert_eq!(members.version(), version);
        took
    });
}

#[test]
fn an_outage_of_the_bucket_or_the_whole_network_evicts_nobody() {
    let outage = |members: &Members| members.world.sever(Place::Processes, Place::Bucket);
    for length in [ms(900), ms(1_500), ms(30_000)] {
        evicts_nobody("ready after an outage", length, |members| Box::new(outage(members)));
        evicts_nobody("", length, |members| {
            Box::new((outage(members), members.world.cut(Place::Processes, Place::Processes)))
        });
    }
}

#[test]
fn an_outage_that_ends_unevenly_evicts_nobody() {
    tell(10, async |members| {
        members.start(0..6).await;
        members.await_sponsors().await;
        let (world, version) = (&members.world, members.version());
        let outage = async |address| {
            let _cut = world.sever(Place::Process(address), Place::Bucket);
            sleep(world.dice.millis(30_000..=32_000)).await;
        };
        join_all((0..6).map(outage)).await;
        sleep(ms(10_000)).await;
        assert_eq!(members.version(), version);
    });
}

#[test]
fn a_pause_of_the_whole_machine_evicts_nobody() {
    for length in [ms(700), ms(20_000)] {
        evicts_nobody("", length, |members| {
            Box::new(members.processes.values().map(|it| it.computer.pause()).collect::<Vec<_>>())
        });
    }
}

#[test]
fn one_broken_link_evicts_nobody() {
    evicts_nobody("", ms(20_000), |members| {
        Box::new(members.world.sever(Place::Process(0), Place::Process(1)))
    });
}

#[test]
fn a_starved_machine_evicts_nobody() {
    for sponsors in [0, 3] {
        tell(10, async |members| {
            members.sponsors = sponsors;
            members.start(0..8).await;
            let (dice, version) = (&members.world.dice, members.version());
            let all = incarnations(members);
            let starve = async |process: &Process| {
                for longest in (100..1_000).step_by(10) {
                    sleep(dice.millis(5..=50)).await;
                    let _pause = process.computer.pause();
                    sleep(dice.millis(0..=longest)).await;
                }
            };
            join_all(members.processes.values().map(starve)).await;
            assert_eq!(incarnations(members), all);
            assert!(sponsors > 0 || members.version() == version);
        });
    }
}

#[test]
fn the_two_sides_of_a_split_do_not_churn_and_reunite() {
    measure("reunion after a split", 10, async |members| {
        members.start(0..5).await;
        let (world, version) = (&members.world, members.version());
        let links = [0, 1].into_iter().flat_map(|one| (2..5).map(move |other| (one, other)));
        let sever = |(one, other)| world.sever(Place::Process(one), Place::Process(other));
        let split: Vec<_> = links.map(sever).collect();
        sleep(ms(120_000)).await;
        assert!(members.version() - version <= 40, "{} swaps", members.version() - version);
        drop(split);
        members.agreement(ms(6_000)).await
    });
}

#[test]
fn the_losers_of_a_split_seldom_return_together() {
    let swaps = std::cell::Cell::new(0);
    tell(20, async |members| {
        members.start(0..5).await;
        let world = &members.world;
        let links = [0, 1].into_iter().flat_map(|one| (2..5).map(move |other| (one, other)));
        let sever = |(one, other)| world.sever(Place::Process(one), Place::Process(other));
        let _split: Vec<_> = links.map(sever).collect();
        sleep(ms(20_000)).await;
        let version = members.version();
        sleep(ms(100_000)).await;
        swaps.set(swaps.get() + members.version() - version);
    });
    // Even two that return together every 27 s cost about 16 swaps in this time.
    assert!(swaps.get() < 20 * 15, "{} swaps", swaps.get());
}

#[test]
fn joins_weights_and_leaves_survive_swaps_of_unknown_outcome() {
    tell(30, async |members| {
        let (lost_reply, late_landing, conflict) = (0.3, 0.3, 0.1);
        let weather = Weather { lost_reply, late_landing, conflict, ..Weather::fair(100..=200) };
        members.world.storage.set_weather(weather);
        members.start(0..5).await;
        members.cluster(1).set_weight(0).await;
        members.processes.remove(&2).unwrap().cluster.leave().await;
        sleep(ms(20_000)).await;
        members.agreement(ms(0)).await;
        assert_eq!(members.cluster(0).view().member(members.me(1)).unwrap().weight, 0);
    });
}

#[test]
fn a_call_learns_of_a_new_callee_and_ends_with_its_eviction() {
    tell(10, async |members| {
        members.start(0..3).await;
        members.world.evict(3);
        let stranger =
            Incarnation { admitted: members.world.storage.roster().unwrap().version, token: 1 };
        let call = |to| members.cluster(0).call(to, Service::Cluster, Bytes::new());
        assert!(call(stranger).await.is_err());
        assert_eq!(members.cluster(0).view().roster.version, stranger.admitted);
        let _pause = members.processes[&1].computer.pause();
        assert!(tokio::time::timeout(EVICTION_LIMIT, call(members.me(1))).await.unwrap().is_err());
    });
}

/// A request of any kind, with extreme or random numbers, and now and then a part of another shape.
fn garbled_request(random: &dyn Fn() -> u64) -> Value {
    let pick = |choices: &[Value]| choices[random() as usize % choices.len()].clone();
    let garble = |sound: Value| match random() % 16 {
        0 => pick(&[json!(null), json!(-1), json!("Ping"), json!([]), json!({ "Other": sound })]),
        _ => sound,
    };
    let number =
        || garble(pick(&[0, 1, 2, 255, u32::MAX.into(), u64::MAX, random()].map(Value::from)));
    let incarnation = || garble(json!({ "admitted": number(), "token": number() }));
    let change = |_| {
        let member = json!({
            "incarnation": incarnation(), "name": garble(json!("")), "address": garble(json!("")),
            "role": pick(&[json!("Node"), json!("Indexer")]), "weight": number(),
        });
        garble(pick(&[
            json!({ "Admit": member }),
            json!({ "Evict": { "member": incarnation(), "by": incarnation() } }),
            json!({ "Weigh": { "member": incarnation(), "weight": number() } }),
        ]))
    };
    garble(pick(&[
        json!({ "Ping": number() }),
        json!({ "IndirectPing": incarnation() }),
        json!({ "Delegate": Value::from_iter((0..random() % 3).map(change)) }),
        json!({ "ReadChallenge": number() }),
    ]))
}

#[test]
fn garbled_messages_from_a_peer_never_cause_a_panic() {
    /// The magic and the version.
    const PREFIX_BYTES: u64 = 6;
    /// Has a request's framing, and any body.
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Garbled(Value);
    impl Stored for Garbled {
        const MAGIC: [u8; 4] = *b"FMRQ";
    }
    tell(1, async |members| {
        members.start(0..2).await;
        let dice = &members.world.dice;
        let mut replies = BTreeSet::new();
        for _ in 0..20_000 {
            let body = garbled_request(&|| dice.bits());
            replies.insert(members.cluster(0).handle(envelope::encode(&Garbled(body))).await);
            sleep(ms(1)).await;
        }
        assert!(replies.len() > 2, "some of them are understood");
        // Those were all well encoded. These are not, but their checksum lets them reach the decoder.
        for _ in 0..20_000 {
            let sound = envelope::encode(&Garbled(garbled_request(&|| dice.bits())));
            let mut bytes = sound[..sound.len() - size_of::<u32>()].to_vec();
            for _ in 0..dice.within(1..=4) {
                let place = dice.within(PREFIX_BYTES..=bytes.len() as u64 - 1) as usize;
                bytes[place] = dice.pick(&[0, 1, 2, 255, dice.bits() as u8, dice.bits() as u8]);
            }
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            members.cluster(0).handle(bytes.into()).await;
            sleep(ms(1)).await;
        }
    });
}
