//! The last state of a deleted namespace, which its head keeps for an unfinished copy.

use super::*;
use crate::copies::{KEY, Stalled, adjust, choose_destination, copy, segments};

#[test]
fn verify_names_a_lost_segment_that_only_an_unfinished_copy_needs() {
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        let rig = Rig { world: fleet.world.clone(), fleet: fleet.clone() };
        let (stalled, stall) = Stalled::begin(client, Some(KEY)).await;
        let key = segments(client, NAME).remove(0);
        client.perform(NAME, Operation::Delete).await;
        fleet.kill(stalled.node);
        let exact = rig.replace(&key, None);
        drop(stall);
        let damage = rig.damage().await;

        // The copy fails without that segment, and succeeds with it.
        let (door, path) = ((stalled.node + 1) % 3, format!("/v2/namespaces/{}", stalled.name));
        let mut status = 503;
        for _ in 0..5 {
            let request = http::Request::post(&path).header("idempotency-key", KEY.to_string());
            status = crate::keys::send(client, door, request, json!({"copy_from_namespace": NAME}))
                .await;
            if status != 503 {
                break;
            }
        }
        assert_eq!(status, 500);
        rig.replace(&key, exact);
        assert_eq!(client.insist(KEY, &stalled.name, &copy()).await.0, Answer::Yes);
        assert_eq!(stalled.read().await, stalled.rows);
        assert!(damage.iter().any(|it| it.contains(&key)), "{damage:?}");
    });
}

#[test]
fn verify_names_a_lost_segment_of_the_past_and_undoing_fails_without_it() {
    tell(
        |_| {},
        async |client| {
            let rig = Rig { world: client.fleet.world.clone(), fleet: client.fleet.clone() };
            create(client).await;
            client.await_index(NAME).await;
            let key = segments(client, NAME).remove(0);
            client.perform(NAME, Operation::Delete).await;
            client.fleet.replace_all().await;
            let exact = rig.replace(&key, None);
            let found = rig.verify().await.remove(0);
            assert!(found.damage.is_empty() && found.lost_history[0].contains(&key), "{found:?}");
            let path = format!("/v1/namespaces/{NAME}/undelete");
            assert_eq!(client.status_of(0, "POST", path, json!({})).await, 500);
            rig.replace(&key, exact);
            assert_eq!(client.perform(NAME, Operation::Undelete).await, Answer::Yes);
        },
    );
}

#[test]
fn verify_names_every_other_damage_to_a_spare_and_passes_a_sound_one() {
    tell(adjust, async |client| {
        let fleet = &client.fleet;
        let rig = Rig { world: fleet.world.clone(), fleet: fleet.clone() };
        create(client).await;
        client.await_index(NAME).await;
        let _unfolded = fleet.world.hold_log_reads(INDEXER);
        client.perform(NAME, remove(3)).await;
        let (name, node) = choose_destination(client);
        let _stall = fleet.world.hold_uploads(node);
        client.attempt(node, &name, &copy(), Some(KEY), ms(3_000)).await;
        client.perform(NAME, Operation::Delete).await;
        rig.kill_all_and_let_requests_land().await;
        assert_eq!(rig.damage().await, [""; 0]);
        let entry = rig.slots().pop_last().unwrap();
        for key in [entry, segments(client, NAME).remove(0)] {
            let exact = rig.world.storage.read(&key).unwrap();
            for harm in [None, Some(flipped(&exact, exact.len() / 2)), Some(exact.slice(1..))] {
                rig.replace(&key, harm);
                assert!(rig.damage().await.iter().any(|it| it.contains(&key)), "{key}");
            }
            rig.replace(&key, Some(exact));
        }
    });
}
