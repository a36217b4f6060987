//! Machines that are frozen with their clocks.

use super::*;

/// Long enough to be evicted.
const FROZEN_FOR: Duration = ms(8_000);

/// The client of `node` gives up on a write while that node is frozen, and then deletes its row
/// through `other`. The node wakes with the write in hand, and hears of its eviction only later.
async fn hold_a_write_through_a_freeze(client: &Client, node: usize, other: usize) {
    let (fleet, world) = (&client.fleet, &client.fleet.world);
    let frozen = fleet.computer(node).unwrap().freeze();
    let _unaware = world.cut(Place::Roster, Place::Process(node));
    // It is not recorded, so any effect that it has is a violation.
    let held = upsert(client, [1], 7);
    let meanwhile = async {
        sleep(FROZEN_FOR).await;
        succeed(client, other, remove(1)).await;
        sleep(ms(5_000)).await;
        drop(frozen);
    };
    let (attempt, ()) =
        tokio::join!(client.attempt(node, NAME, &held, None, ms(60_000)), meanwhile);
    assert!(!matches!(attempt, Attempt::Answered(_)), "the held write was applied");
    succeed(client, other, READ).await;
}

#[test]
fn an_owner_that_is_paused_as_it_takes_a_write_in_drops_it() {
    tell(
        |_| {},
        async |client| {
            let (owner, _) = create(client).await;
            let (computer, node) =
                (client.fleet.computer(owner).unwrap(), client.fleet.node(owner).unwrap());
            let request = http::Request::post(format!("/v2/namespaces/{NAME}"));
            let request = request.body(r#"{"deletes":[1]}"#.into()).unwrap();
            let (paused, pause) = tokio::sync::oneshot::channel();
            let status = computer.host().spawn(async move {
                let mut reply = std::pin::pin!(node.handle(request));
                assert!(futures::poll!(&mut reply).is_pending());
                drop(paused.send(computer.pause()));
                // The simulated machine parks a task only when it is next polled.
                tokio::task::yield_now().await;
                reply.await.status()
            });
            let pause = pause.await.unwrap();
            sleep(ms(1_200)).await;
            drop(pause);
            assert_eq!(status.await, 503);
        },
    );
}

#[test]
fn a_write_that_a_frozen_router_held_is_dropped() {
    tell(
        |_| {},
        async |client| {
            let (owner, router) = create(client).await;
            succeed(client, router, READ).await;
            hold_a_write_through_a_freeze(client, router, owner).await;
        },
    );
}

#[test]
fn a_write_that_a_frozen_node_held_is_dropped_even_if_it_can_claim_the_namespace() {
    let release_soon = |plan: &mut Plan| {
        plan.settings.idle_release = ms(1_000);
    };
    tell(release_soon, async |client| {
        let (preferred, other) = create(client).await;
        let is_released = || client.fleet.holders(NAME).is_empty();
        client.fleet.world.wait_for(ms(60_000), is_released).await.unwrap();
        hold_a_write_through_a_freeze(client, preferred, other).await;
    });
}

#[test]
fn a_write_that_a_frozen_node_was_passing_on_for_a_router_is_dropped() {
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let (owner, router) = create(client).await;
            let relay = (router + 1) % 3;
            let _bad_link = world.sever(Place::Process(router), Place::Process(owner));
            for _ in 0..10 {
                client.try_once(router, NAME, READ, ms(1_000)).await;
            }
            succeed(client, router, READ).await;

            // The relay has passed nothing on when it is frozen, and the router's hang-up never reaches it.
            let frozen = fleet.computer(relay).unwrap().freeze();
            let _unaware = world.cut(Place::Roster, Place::Process(relay));
            let held = upsert(client, [1], 7);
            let meanwhile = async {
                sleep(ms(50)).await;
                let _router_is_deaf = world.cut(Place::Roster, Place::Process(router));
                world.evict(relay);
                sleep(ms(500)).await;
                succeed(client, owner, remove(1)).await;
                drop(frozen);
                sleep(ms(1_000)).await;
            };
            let (attempt, ()) =
                tokio::join!(client.attempt(router, NAME, &held, None, ms(1_500)), meanwhile);
            assert!(!matches!(attempt, Attempt::Answered(_)), "the held write was applied");
        },
    );
}

/// Freezes `frozen` for a second, in which nobody can be evicted, and says whether any
/// node among them then applies the write that it held.
async fn apply_after_a_short_freeze(client: &Client, owner: usize, frozen: &[usize]) -> bool {
    let fleet = &client.fleet;
    let _stuck = Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
    let freezes = Vec::from_iter(frozen.iter().map(|it| fleet.computer(*it).unwrap().freeze()));
    let held = upsert(client, [1], 7);
    let routers = frozen.iter().filter(|it| fleet.node(**it).is_some());
    let attempts = join_all(routers.map(|it| client.attempt(*it, NAME, &held, None, ms(60_000))));
    let meanwhile = async {
        tokio::join!(sleep(ms(1_000)), succeed(client, owner, remove(1)));
        drop(freezes);
    };
    let (attempts, ()) = tokio::join!(attempts, meanwhile);
    attempts.iter().any(|attempt| matches!(attempt, Attempt::Answered(_)))
}

fn six_nodes(plan: &mut Plan) {
    plan.nodes = 6;
}

#[test]
fn a_write_that_a_frozen_router_held_is_dropped_even_if_nobody_has_evicted_it() {
    // Most of these routers do not ping the owner.
    tell(six_nodes, async |client| {
        let (owner, _) = create(client).await;
        for router in (0..6).filter(|it| *it != owner) {
            sleep(ms(5_000)).await;
            assert!(!apply_after_a_short_freeze(client, owner, &[router]).await);
            succeed(client, router, upsert(client, [1], 0)).await;
        }
    });
}

#[test]
fn a_write_that_a_frozen_router_held_is_dropped_though_all_but_the_owner_froze_with_it() {
    let three_members = |plan: &mut Plan| plan.indexers = 0;
    tell(three_members, async |client| {
        let (owner, _) = create(client).await;
        sleep(ms(5_000)).await;
        let others = Vec::from_iter(client.fleet.addresses().filter(|it| *it != owner));
        assert!(!apply_after_a_short_freeze(client, owner, &others).await);
    });
}

#[test]
fn a_held_write_is_dropped_though_every_peer_that_its_router_pings_froze_with_it() {
    tell(six_nodes, async |client| {
        let (owner, _) = create(client).await;
        sleep(ms(5_000)).await;
        let others = Vec::from_iter(client.fleet.addresses().filter(|it| *it != owner));
        assert!(!apply_after_a_short_freeze(client, owner, &others).await);
    });
}

/// No clock shows this freeze, but a probe shows that the client has gone.
#[test]
fn a_resent_write_is_dropped_by_a_router_that_was_cut_off_from_every_clock_that_ran() {
    tell(six_nodes, async |client| {
        let (fleet, (owner, router)) = (&client.fleet, create(client).await);
        let _stuck =
            Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
        let cut = fleet.world.sever(Place::Process(owner), Place::Processes);
        sleep(ms(5_000)).await;
        let others = fleet.addresses().filter(|it| *it != owner);
        let freezes = Vec::from_iter(others.map(|it| fleet.computer(it).unwrap().freeze()));
        let write = upsert(client, [1], 7);
        let meanwhile = async {
            sleep(ms(500)).await;
            drop(cut);
            succeed(client, owner, write.clone()).await;
            succeed(client, owner, remove(1)).await;
            drop(freezes);
        };
        let (held, ()) = tokio::join!(client.send_abandoned(router, NAME, &write, None), meanwhile);
        assert!(matches!(held, Attempt::Refused(503)), "{held:?}");
    });
}

/// Nobody can then tell the freeze from more of the partition, and this write was never resent.
#[test]
fn an_abandoned_write_is_dropped_by_a_router_that_was_cut_off_from_every_clock_that_ran() {
    freeze_routers_that_are_cut_off(ms(500), async |client, router, has_learned| {
        // A pong that was held with it may yet show the router its freeze, and it then drops all that it holds.
        client.fleet.world.wait_for(ms(100), has_learned).await;
        succeed(client, router, upsert(client, [2], 0)).await;
    });
}

/// Each must drop the write that it held. What comes `afterwards` is told of one, and whether that knows of its freeze.
fn freeze_routers_that_are_cut_off(
    freeze: Duration,
    afterwards: impl AsyncFn(&Client, usize, &dyn Fn() -> bool),
) {
    tell(six_nodes, async |client| {
        let (fleet, (owner, router)) = (&client.fleet, create(client).await);
        let _stuck =
            Vec::from_iter(fleet.addresses().map(|it| fleet.world.refuse_roster_swaps(it)));
        let cut = fleet.world.sever(Place::Process(owner), Place::Processes);
        sleep(ms(5_000)).await;
        let pause_before = fleet.cluster(router).unwrap().last_pause();
        let others = fleet.addresses().filter(|it| *it != owner);
        let freezes = Vec::from_iter(others.map(|it| fleet.computer(it).unwrap().freeze()));
        let write = upsert(client, [1], 7);
        let meanwhile = async {
            sleep(freeze).await;
            drop(cut);
            succeed(client, owner, remove(1)).await;
            drop(freezes);
        };
        let routers = fleet.addresses().filter(|it| *it != owner && fleet.node(*it).is_some());
        let attempts = join_all(routers.map(|it| client.send_abandoned(it, NAME, &write, None)));
        let (held, ()) = tokio::join!(attempts, meanwhile);
        assert_eq!(held, vec![Attempt::Refused(503); 5]);
        let has_learned = || fleet.cluster(router).unwrap().last_pause() != pause_before;
        afterwards(client, router, &has_learned).await;
    });
}

/// Says that the member at `address` is of an older build that runs with a `lease`.
fn give_lease(client: &Client, address: usize, lease: Duration) {
    super::followers::edit_roster(client, |roster| {
        let member = roster.members.iter_mut().find(|it| it.address == address.to_string());
        (member.unwrap().lease, roster.lease) = (Some(lease), lease);
    });
}

#[test]
fn the_lease_of_an_older_member_is_waited_out_once_and_then_forgotten() {
    const LEASE: Duration = ms(8_000);
    tell(
        |_| {},
        async |client| {
            let (fleet, world) = (&client.fleet, &client.fleet.world);
            let time_to_replace = async |owner: usize| {
                let began = world.now();
                fleet.kill(owner);
                world.evict(owner);
                let other = fleet.addresses().find(|it| fleet.node(*it).is_some()).unwrap();
                succeed(client, other, upsert(client, [1], 0)).await;
                world.now() - began
            };
            let (owner, _) = create(client).await;
            give_lease(client, owner, LEASE);
            sleep(LEASE * 3).await;
            assert_eq!(world.storage.roster().unwrap().lease, LEASE, "a member still has it");
            assert!(time_to_replace(owner).await >= LEASE * 5 / 4);

            let is_forgotten = || world.storage.roster().unwrap().lease.is_zero();
            world.wait_for(LEASE * 3, is_forgotten).await.expect("nobody has a lease any more");
            assert!(time_to_replace(fleet.holders(NAME)[0]).await < LEASE / 2);
        },
    );
}

/// The write is the first thing to make it look at a peer's clock, so it may have been held through the freeze.
#[test]
#[should_panic(expected = "known bug woken_router_refuses_new_write")]
fn a_router_that_has_just_woken_from_a_freeze_takes_a_new_write() {
    tell(six_nodes, async |client| {
        let (_, router) = create(client).await;
        sleep(ms(5_000)).await;
        let frozen = client.fleet.computer(router).unwrap().freeze();
        sleep(ms(500)).await;
        drop(frozen);
        let attempt = client.try_once(router, NAME, upsert(client, [2], 0), CALM_PATIENCE).await;
        assert_ne!(attempt, Attempt::Refused(503), "known bug woken_router_refuses_new_write");
        assert!(matches!(attempt, Attempt::Answered(_)), "{attempt:?}");
    });
}
