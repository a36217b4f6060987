//! Once a resend has been served, earlier deaths do not count against it, whichever witness misses that news.

use super::deadly_requests::{
    CHANGE, DEADLY, NODES, assert_one_more_death_is_borne, assert_resend_is_answered,
    count_owners_that_die_with, lose_owner_with_resend, ranked,
};
use super::*;

#[test]
fn an_earlier_death_is_not_held_against_a_request_that_was_since_found_applied() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, write) = (&client.fleet, Operation::SetReadOnly(true));
            client.insist(1_000, DEADLY, &upsert(client, [0], 0)).await;
            let send = |count| {
                let door = ranked(client).pop().unwrap();
                client.send_numbered(door, DEADLY, &write, count, CALM_PATIENCE)
            };
            assert!(matches!(send(0).await, Attempt::Answered(_)));
            lose_owner_with_resend(client, &write, 1, |owner| fleet.kill(owner)).await;
            fleet.settle().await;
            // The resend would now undo another change, so it is told that the outcome is unknown.
            client.insist(1_001, DEADLY, &CHANGE).await;
            assert!(!matches!(send(2).await, Attempt::Answered(_)));
            client.insist(1_002, DEADLY, &write).await;
            sleep(ms(60_000)).await;
            lose_owner_with_resend(client, &write, 3, |owner| fleet.kill(owner)).await;
            fleet.settle().await;
            assert_resend_is_answered(client, &write, 4).await;
        },
    );
}

/// When a witness that was cut off comes back, relative to the death of the node that it has noted.
#[derive(Clone, Copy, PartialEq)]
enum Return {
    BeforeTheDeath,
    AfterTheDeath,
    /// And after the router has died too.
    AfterBothDeaths,
}

/// One witness misses the news that a resend was served. The `restarted` ones, by rank, then forget it.
fn check_a_resend_after_a_missed_acquittal(restarted: &[usize], back: Return, complaint: &str) {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, write) = (&client.fleet, CHANGE);
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            let nodes = ranked(client);
            let (owner, witness, door) = (nodes[0], nodes[3], nodes[NODES - 1]);
            let stall = fleet.world.cut(Place::Process(owner), Place::Bucket);
            // The witness hears that the resend was sent, but not that it was answered.
            let deafen = async {
                sleep(ms(300)).await;
                let cut = fleet.world.sever(Place::Process(witness), Place::Processes);
                drop(stall);
                cut
            };
            let resend = client.send_numbered(door, DEADLY, &write, 1, CALM_PATIENCE);
            let (_, cut) = tokio::join!(resend, deafen);
            assert_resend_is_answered(client, &write, 2).await;
            sleep(ms(20_000)).await;
            let cut = (back != Return::BeforeTheDeath).then_some(cut);
            sleep(ms(60_000)).await;
            for &rank in restarted {
                fleet.stop(nodes[rank]).await;
                fleet.start(nodes[rank]);
                if cut.is_some() {
                    // A cluster that lacks a node never counts as settled.
                    sleep(ms(10_000)).await;
                } else {
                    fleet.settle().await;
                }
            }
            fleet.kill(owner);
            if back == Return::AfterBothDeaths {
                fleet.kill(door);
                fleet.start(door);
            }
            drop(cut);
            fleet.settle().await;
            sleep(ms(40_000)).await;
            // One node has died since with the request, and that is too few to give it up.
            let send = |count| client.send_numbered(door, DEADLY, &write, count, CALM_PATIENCE);
            client.insist(1_002, DEADLY, &upsert(client, [0], 0)).await;
            let successor = fleet.holders(DEADLY)[0];
            let _stall = fleet.world.cut(Place::Process(successor), Place::Bucket);
            let kill = async {
                sleep(ms(300)).await;
                fleet.kill(successor);
            };
            tokio::join!(send(3), kill);
            fleet.settle().await;
            let attempt = send(4).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{complaint}: {attempt:?}");
        },
    );
}

#[test]
fn the_death_of_a_node_that_had_answered_is_not_held_against_a_request() {
    check_a_resend_after_a_missed_acquittal(
        &[],
        Return::BeforeTheDeath,
        "the other witnesses know better",
    );
}

#[test]
fn an_old_note_is_not_held_against_a_request_though_all_who_knew_better_have_restarted() {
    check_a_resend_after_a_missed_acquittal(
        &[1, 2],
        Return::BeforeTheDeath,
        "it has asked the owner",
    );
}

#[test]
fn an_old_note_is_not_held_against_a_request_whose_server_died_before_the_witness_returned() {
    check_a_resend_after_a_missed_acquittal(
        &[1, 2],
        Return::AfterTheDeath,
        "the router knows better",
    );
}

#[test]
#[should_panic(expected = "known bug witness_misses_acquittal")]
fn an_old_note_is_not_held_against_a_request_whose_server_and_router_have_both_died() {
    let complaint = "known bug witness_misses_acquittal";
    check_a_resend_after_a_missed_acquittal(&[1, 2], Return::AfterBothDeaths, complaint);
}

/// Three witnesses miss the news that a resend was served, and the router cannot reach them for this `time`.
fn check_a_resend_after_witnesses_were_out_of_reach(time: Duration, complaint: &str) {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, write) = (&client.fleet, CHANGE);
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            let nodes = ranked(client);
            let (owner, door) = (nodes[0], nodes[NODES - 1]);
            let stall = fleet.world.cut(Place::Process(owner), Place::Bucket);
            // Only their links to the router fail, so the other witnesses stay members.
            let deafen = async {
                sleep(ms(300)).await;
                let cuts = [1, 2, 3].map(|rank| fleet.world.break_link(door, nodes[rank]));
                drop(stall);
                cuts
            };
            let (_, cuts) = tokio::join!(assert_resend_is_answered(client, &write, 1), deafen);
            sleep(time).await;
            drop(cuts);
            sleep(ms(10_000)).await;
            fleet.kill(owner);
            fleet.settle().await;
            sleep(ms(40_000)).await;
            client.insist(1_002, DEADLY, &upsert(client, [0], 0)).await;
            lose_owner_with_resend(client, &write, 2, |owner| fleet.kill(owner)).await;
            fleet.settle().await;
            let attempt = client.send_numbered(door, DEADLY, &write, 3, CALM_PATIENCE).await;
            assert!(matches!(attempt, Attempt::Answered(_)), "{complaint}: {attempt:?}");
        },
    );
}

#[test]
fn a_witness_that_misses_an_acquittal_and_is_not_evicted_is_told_again() {
    check_a_resend_after_witnesses_were_out_of_reach(ms(5_000), "an old note was counted");
}

#[test]
fn a_witness_that_the_router_cannot_reach_for_over_a_minute_is_told_of_an_acquittal() {
    check_a_resend_after_witnesses_were_out_of_reach(ms(70_000), "an old note was counted");
}

#[test]
fn a_witness_that_newcomers_have_displaced_is_told_of_an_acquittal() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            let (fleet, nodes, write) = (&client.fleet, ranked(client), CHANGE);
            fleet.stop(nodes[1]).await;
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            // The fifth node is a witness of this attempt, and not of the next.
            lose_owner_with_resend(client, &write, 1, |owner| fleet.kill(owner)).await;
            nodes[..2].iter().for_each(|node| fleet.start(*node));
            fleet.settle().await;
            assert_resend_is_answered(client, &write, 2).await;
            for &node in &nodes[..3] {
                fleet.stop(node).await;
                fleet.start(node);
                fleet.settle().await;
            }
            fleet.stop(nodes[3]).await;
            sleep(ms(40_000)).await;
            assert_one_more_death_is_borne(client, &write).await;
        },
    );
}

#[test]
fn a_request_that_was_served_and_then_turns_deadly_kills_no_third_node() {
    tell(
        |plan| plan.nodes = NODES,
        async |client| {
            client.insist(1_001, DEADLY, &upsert(client, [0], 0)).await;
            assert_resend_is_answered(client, &CHANGE, 1).await;
            sleep(ms(1_000)).await;
            // Each death makes a witness of a node that has heard only of the acquittal.
            let (fleet, write) = (&client.fleet, CHANGE);
            lose_owner_with_resend(client, &write, 1, |owner| fleet.kill(owner)).await;
            fleet.settle().await;
            // From now on it counts only by its note.
            sleep(ms(40_000)).await;
            assert_eq!(count_owners_that_die_with(client, &write).await, 1);
        },
    );
}
