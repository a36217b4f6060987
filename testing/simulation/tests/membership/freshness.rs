//! Reads of the roster: an evicted process never proves itself after a successor may act.

use freshet_cluster::{NoProof, ROSTER_KEY, Standing};
use freshet_format::envelope;
use freshet_simulation::world::{Place, Verb};

use super::*;

impl Members {
    async fn prove(&self, address: usize, me: Incarnation, wait: Duration) -> Result<(), NoProof> {
        let (host, cluster) = (self.processes[&address].computer.host(), self.cluster(address));
        let (cluster, deadline) = (cluster.clone(), host.now() + wait);
        host.spawn(async move { cluster.prove(me, deadline).await }).await
    }

    /// Completes when `observer` has seen that `evicted` is out.
    async fn eviction(&self, observer: usize, evicted: Incarnation) {
        while self.cluster(observer).view().standing(evicted) != Standing::Evicted {
            sleep(ms(1)).await;
        }
    }

    fn roster_reads(&self) -> usize {
        self.world.storage.take_requests().iter().filter(|it| it.verb == Verb::Get).count()
    }
}

#[test]
fn a_reply_from_before_the_eviction_revives_nothing_however_late_it_comes() {
    for sponsors in [0, 3] {
        tell(20, async |members| {
            members.sponsors = sponsors;
            members.start(0..2).await;
            let (world, old) = (&members.world, members.me(0));
            let replies = world.cut(Place::Bucket, Place::Process(0));
            sleep(ms(400)).await;
            let _requests = world.cut(Place::Process(0), Place::Bucket);
            world.evict(0);
            members.eviction(1, old).await;
            let release = async { (sleep(ms(5)).await, drop(replies)) };
            let (proof, _) = tokio::join!(members.prove(0, old, ms(1_000)), release);
            assert_eq!(proof, Err(NoProof::TimedOut));
        });
    }
}

#[test]
fn a_paused_process_wakes_without_a_proof_and_rejoins_as_another() {
    for stop in [Computer::pause as fn(&_) -> _, Computer::freeze] {
        tell(20, async |members| {
            members.start(0..3).await;
            let (old, pause) = (members.me(0), stop(&members.processes[&0].computer));
            members.eviction(1, old).await;
            drop(pause);
            assert_eq!(members.prove(0, old, ms(2_000)).await, Err(NoProof::Evicted));
            members.agreement(ms(3_000)).await;
            assert_ne!(members.me(0), old);
            assert_eq!(members.prove(0, old, ms(2_000)).await, Err(NoProof::Evicted));
        });
    }
}

#[test]
fn a_long_pause_is_known_before_any_task_has_run() {
    tell(1, async |members| {
        members.start(0..1).await;
        let Process { computer, cluster } = &members.processes[&0];
        let (before, _pause) = (computer.host().now(), computer.pause());
        assert!(cluster.last_pause().ended < before);
        sleep(ms(1_500)).await;
        assert!(cluster.last_pause().ended > before);
    });
}

#[test]
fn without_sponsors_waiting_queries_share_reads() {
    measure("mean wait without sponsors", 3, async |members| {
        members.sponsors = 0;
        members.start(0..1).await;
        members.roster_reads();
        let members = &*members;
        let query = async |number| {
            sleep(ms(number)).await;
            let asked = members.world.now();
            assert_eq!(members.prove(0, members.me(0), ms(250)).await, Ok(()));
            members.world.now() - asked
        };
        let waits = join_all((0..2_000).map(query)).await;
        assert!(waits.iter().all(|&wait| wait >= ms(100)));
        let requests = members.world.storage.take_requests();
        let reads = Vec::from_iter(requests.iter().filter(|it| it.verb == Verb::Get));
        let of_floor =
            reads.iter().filter(|it| it.key == freshet_cluster::ROSTER_FLOOR_KEY).count();
        assert!([of_floor, reads.len() - of_floor].iter().all(|it| (190..=225).contains(it)));
        sleep(ms(2_000)).await;
        assert!(members.roster_reads() <= 11);
        waits.iter().sum::<Duration>() / 2_000
    });
}

#[test]
fn a_roster_that_goes_missing_or_backwards_proves_nothing() {
    tell(3, async |members| {
        members.start(0..1).await;
        let older = members.world.storage.read(ROSTER_KEY);
        members.cluster(0).set_weight(2).await;
        for body in [None, older, Some(Bytes::from_static(b"damaged"))] {
            members.world.storage.overwrite(ROSTER_KEY, body.clone());
            sleep(ms(1_000)).await;
            assert_eq!(members.prove(0, members.me(0), ms(5_000)).await, Err(NoProof::TimedOut));
            assert_eq!(members.world.storage.read(ROSTER_KEY), body);
        }
    });
}

#[test]
fn heads_without_a_roster_are_never_a_fresh_start() {
    tell(1, async |members| {
        members.world.storage.overwrite("heads/tenant", Some(Bytes::new()));
        assert!(members.boot(0).await.is_err_and(|error| error.0.contains("no roster")));
    });
}

#[test]
fn an_idle_member_downloads_no_more_in_a_large_cluster_than_in_a_small_one() {
    let bytes = [4, 40].map(|size| {
        let downloaded = world::run(1, async |world| {
            let (temper, processes) = Default::default();
            let mut members = Members { world, sponsors: 3, temper, processes };
            members.start(0..size).await;
            sleep(ms(30_000)).await;
            let before = members.world.storage.downloaded_bytes(0);
            sleep(ms(10_000)).await;
            members.world.storage.downloaded_bytes(0) - before
        });
        downloaded.unwrap()
    });
    assert!(bytes[1] <= bytes[0], "{bytes:?}");
}

#[test]
fn a_large_quiet_roster_is_still_seen_to_change_or_to_go_missing() {
    tell(3, async |members| {
        members.sponsors = 0;
        members.start(0..12).await;
        let older = members.world.storage.read(ROSTER_KEY);
        sleep(ms(10_000)).await;
        assert_eq!(members.prove(0, members.me(0), ms(250)).await, Ok(()));
        // No member announces an operator's change.
        let mut roster = members.world.storage.roster().unwrap();
        let evicted = members.me(0);
        roster.members.retain(|it| it.incarnation != evicted);
        roster.version.0 += 1;
        members.world.storage.overwrite(ROSTER_KEY, Some(envelope::encode(&roster)));
        assert!(members.prove(0, evicted, ms(5_000)).await.is_err());
        members.agreement(ms(30_000)).await;
        sleep(ms(10_000)).await;
        for body in [None, older, Some(Bytes::from_static(b"damaged"))] {
            members.world.storage.overwrite(ROSTER_KEY, body);
            assert_eq!(members.prove(1, members.me(1), ms(5_000)).await, Err(NoProof::TimedOut));
        }
    });
}
