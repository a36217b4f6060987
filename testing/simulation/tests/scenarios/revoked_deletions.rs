//! A namespace that is deleted while its customer's key is revoked leaves its name fit for use, and forgets no call.

use serde_json::json;

use super::resends::{OTHER, ids};
use super::revoked_twins::{
    KEY, TWO_WINDOWS, count, lose_outlines, outlines, post, put, restart, rows, set_revoked,
};
use super::*;

fn without_indexers(plan: &mut Plan) {
    (plan.nodes, plan.indexers) = (1, 0);
}

async fn delete(client: &Client) {
    let request = http::Request::delete(format!("/v2/namespaces/{OTHER}"));
    let request = request.header("idempotency-key", client.unique());
    assert_eq!(super::keys::send(client, 0, request, json!({})).await, 200);
}

/// Deletes the namespace, whose key is revoked and whose log has the row 2 under [`KEY`], and uses its name again.
async fn delete_and_use_again(client: &Client) {
    delete(client).await;
    let new = json!({"upsert_rows": [{"id": 7}]});
    assert_eq!(post(client, &[("idempotency-key", "new")], new).await, 200);
    set_revoked(client, false).await;
    assert_eq!(post(client, &[], json!({"deletes": [7]})).await, 200);
    delete(client).await;
    for key in ["newer", "newest"] {
        assert_eq!(put(client, &[KEY], 2).await, 200);
        assert_eq!(ids(client).await, None, "the resend was applied");
        assert_eq!(put(client, &[("idempotency-key", key)], 3).await, 200);
        assert_eq!(rows(client).await, json!([{"id": 3}]));
        delete(client).await;
        sleep(TWO_WINDOWS).await;
        restart(client).await;
    }
    assert_eq!(outlines(client), [""; 0]);
}

#[test]
fn after_a_deletion_under_a_revoked_key_new_keys_are_served_and_old_ones_get_their_first_answer() {
    for (revoked_for, restarts) in [(ms(0), false), (ms(0), true), (TWO_WINDOWS, true)] {
        tell(without_indexers, async |client| {
            assert_eq!(put(client, &[], 1).await, 200);
            assert_eq!(put(client, &[KEY], 2).await, 200);
            set_revoked(client, true).await;
            sleep(revoked_for).await;
            if restarts {
                restart(client).await;
            }
            delete_and_use_again(client).await;
        });
    }
}

#[test]
fn a_deletion_that_is_the_first_to_meet_a_revocation_does_without_the_answers_that_hold_ids() {
    tell(without_indexers, async |client| {
        let write = json!({"upsert_rows": [{"id": 2}], "return_affected_ids": true});
        assert_eq!(put(client, &[], 1).await, 200);
        assert_eq!(post(client, &[KEY], write.clone()).await, 200);
        client.fleet.world.storage.set_revoked("k", true);
        delete(client).await;
        set_revoked(client, false).await;
        restart(client).await;
        post(client, &[KEY], write).await;
        assert_eq!(ids(client).await, None, "the resend was applied");
        assert_eq!(put(client, &[("idempotency-key", "new")], 3).await, 200);
    });
}

#[test]
fn an_older_sdks_resend_is_refused_after_a_deletion_under_a_revoked_key_and_its_new_call_is_not() {
    tell(without_indexers, async |client| {
        assert_eq!(put(client, &[count("0")], 2).await, 200);
        set_revoked(client, true).await;
        delete(client).await;
        set_revoked(client, false).await;
        assert_eq!(put(client, &[count("1")], 2).await, 503);
        assert_eq!(put(client, &[count("0")], 3).await, 200);
        assert_eq!(put(client, &[count("1")], 4).await, 200);
        assert_eq!(rows(client).await, json!([{"id": 3}, {"id": 4}]));
    });
}

#[test]
fn a_successor_stores_the_outlines_that_its_log_lacks() {
    tell(without_indexers, async |client| {
        assert_eq!(put(client, &[KEY], 2).await, 200);
        lose_outlines(client);
        restart(client).await;
        assert_eq!(put(client, &[KEY], 2).await, 200);
        sleep(ms(2_000)).await;
        set_revoked(client, true).await;
        delete_and_use_again(client).await;
    });
}

#[test]
fn a_write_under_a_customers_key_is_not_acknowledged_before_its_outline_is_stored() {
    tell(without_indexers, async |client| {
        assert_eq!(put(client, &[], 1).await, 200);
        let held = client.fleet.world.hold_uploads(0);
        let mut write = std::pin::pin!(put(client, &[KEY], 2));
        assert!(tokio::time::timeout(ms(2_000), &mut write).await.is_err());
        drop(held);
        assert_eq!(write.await, 200);
    });
}

#[test]
fn a_write_whose_second_key_meets_the_revocation_still_gets_its_outline() {
    tell(without_indexers, async |client| {
        let world = &client.fleet.world;
        assert_eq!(put(client, &[], 1).await, 200);
        let mirror = format!("namespaces/{OTHER}/log/mirror/0000000001/000000000001");
        let (outline, mirror) = (world.refuse_uploads(0), world.hold_append(0, mirror));
        let revoke = async {
            sleep(ms(500)).await;
            world.storage.set_revoked("k", true);
            drop(mirror);
            sleep(ms(500)).await;
            drop(outline);
        };
        assert_ne!(futures::join!(put(client, &[KEY], 2), revoke).0, 200);
        set_revoked(client, true).await;
        delete_and_use_again(client).await;
    });
}

#[test]
fn another_entrys_outline_is_not_believed() {
    tell(without_indexers, async |client| {
        assert_eq!(put(client, &[], 1).await, 200);
        assert_eq!(put(client, &[KEY], 2).await, 200);
        set_revoked(client, true).await;
        let (storage, outlines) = (&client.fleet.world.storage, outlines(client));
        storage.overwrite_one(&outlines[1], storage.read(&outlines[0]));
        delete(client).await;
        set_revoked(client, false).await;
        assert_eq!(put(client, &[KEY], 2).await, 503);
        assert_eq!(ids(client).await, None);
    });
}

#[test]
fn an_outline_goes_when_its_entry_is_indexed_and_only_a_customers_key_needs_one() {
    tell(
        |plan| plan.nodes = 1,
        async |client| {
            create(client).await;
            assert_eq!(put(client, &[KEY], 2).await, 200);
            assert_eq!(outlines(client).len(), 1);
            client.await_index(OTHER).await;
            sleep(ms(2_000)).await;
            assert_eq!(outlines(client), [""; 0]);
        },
    );
}
