//! One call of an SDK, or one key, takes effect at most once, whichever attempt arrives first.

use super::*;

pub(super) const REFUSED: Attempt<Answer> = Attempt::Refused(503);

/// These stories check their own answers, so they use a namespace whose history is not recorded.
pub(super) const OTHER: &str = "resent";

pub(super) async fn send(
    client: &Client,
    operation: &Operation,
    retry_count: u64,
) -> Attempt<Answer> {
    client.send_numbered(client.any_node(), OTHER, operation, retry_count, CALM_PATIENCE).await
}

pub(super) async fn apply(client: &Client, operation: &Operation, retry_count: u64) -> Answer {
    match send(client, operation, retry_count).await {
        Attempt::Answered(answer) => answer,
        other => panic!("attempt {retry_count} at {operation:?} came to {other:?}"),
    }
}

pub(super) async fn send_keyed(client: &Client, key: u64, operation: &Operation) -> Answer {
    client.insist(key, OTHER, operation).await.0
}

pub(super) async fn ids(client: &Client) -> Option<Vec<u64>> {
    let Answer::Rows(rows) = client.insist(0, OTHER, &READ).await.0 else { return None };
    Some(rows.into_iter().map(|(id, _)| id).collect())
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Meanwhile {
    Nothing,
    Takeover,
    Handover,
    Release,
}

impl Meanwhile {
    pub(super) const ALL: [Self; 4] =
        [Self::Nothing, Self::Takeover, Self::Handover, Self::Release];

    pub(super) fn adjust(self, plan: &mut Plan) {
        if matches!(self, Self::Release) {
            // Unlike idleness, a full node releases a namespace even if its log is not indexed.
            (plan.nodes, plan.settings.max_open_namespaces) = (1, 2);
        }
    }

    pub(super) async fn happen(self, client: &Client) {
        let fleet = &client.fleet;
        match self {
            Self::Nothing => {}
            Self::Takeover => fleet.replace_all().await,
            Self::Handover => {
                let owner = fleet.holders(OTHER)[0];
                fleet.stop(owner).await;
                fleet.start(owner);
                fleet.settle().await;
            }
            Self::Release => {
                sleep(ms(2_000)).await;
                for name in ["busy-1", "busy-2"] {
                    client.perform(name, upsert(client, [0], 0)).await;
                }
                let is_released = || fleet.holders(OTHER).is_empty();
                fleet.world.wait_for(ms(200_000), is_released).await.unwrap();
            }
        }
    }
}

#[test]
fn a_row_deleted_after_a_resend_stays_deleted() {
    // With no indexer the receipt is found in the log; with one, in an object that the head names.
    for (meanwhile, indexers) in Meanwhile::ALL.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let adjust = |plan: &mut Plan| {
            plan.indexers = indexers;
            meanwhile.adjust(plan);
        };
        tell(adjust, async |client| {
            let write = upsert(client, [1, 2], 0);
            apply(client, &write, 2).await;
            apply(client, &remove(1), 0).await;
            if indexers > 0 {
                client.await_index(OTHER).await;
            }
            meanwhile.happen(client).await;
            for abandoned in [0, 1] {
                assert_eq!(send(client, &write, abandoned).await, REFUSED, "{meanwhile:?}");
            }
            assert_eq!(ids(client).await, Some(vec![2]));
        });
    }
}

#[test]
fn an_abandoned_write_or_copy_does_not_bring_back_a_deleted_namespace() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                create(client).await;
                let changes =
                    [Operation::Copy(NAME.into(), Default::default()), upsert(client, [1], 0)];
                for change in &changes {
                    apply(client, change, 1).await;
                }
                apply(client, &Operation::Delete, 0).await;
                meanwhile.happen(client).await;
                for change in &changes {
                    assert_eq!(send(client, change, 0).await, REFUSED, "{meanwhile:?}");
                }
                assert_eq!(ids(client).await, None);
            },
        );
    }
}

#[test]
fn an_abandoned_deletion_spares_the_next_namespace_of_that_name() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                apply(client, &upsert(client, [1], 0), 0).await;
                apply(client, &Operation::Delete, 1).await;
                apply(client, &upsert(client, [2], 0), 0).await;
                meanwhile.happen(client).await;
                assert_eq!(send(client, &Operation::Delete, 0).await, REFUSED, "{meanwhile:?}");
                assert_eq!(ids(client).await, Some(vec![2]));
            },
        );
    }
}

#[test]
fn a_new_write_of_the_same_bytes_is_only_delayed_and_only_for_five_minutes() {
    tell(
        |_| {},
        async |client| {
            let (write, world) = (upsert(client, [1], 0), &client.fleet.world);
            apply(client, &write, 1).await;
            let resent = world.now();
            for second in [100, 200, 290] {
                sleep(resent + ms(second * 1_000) - world.now()).await;
                apply(client, &remove(1), 0).await;
                assert_eq!(send(client, &write, 0).await, REFUSED);
                apply(client, &write, 1).await;
                assert_eq!(ids(client).await, Some(vec![1]));
            }
            // Each of those was a resend too, whose own first attempt might have been delayed.
            sleep(ms(290_000)).await;
            assert_eq!(send(client, &write, 0).await, REFUSED);
            sleep(ms(10_000)).await;
            apply(client, &write, 0).await;
        },
    );
}

#[test]
fn a_resend_does_not_undo_what_followed_its_applied_attempt() {
    for (meanwhile, indexers) in Meanwhile::ALL.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let adjust = |plan: &mut Plan| {
            plan.indexers = indexers;
            meanwhile.adjust(plan);
        };
        tell(adjust, async |client| {
            let write = upsert(client, [1, 2], 0);
            apply(client, &write, 0).await;
            apply(client, &remove(1), 0).await;
            if indexers > 0 {
                client.await_index(OTHER).await;
            }
            meanwhile.happen(client).await;
            assert_eq!(send(client, &write, 1).await, Attempt::Unknown, "{meanwhile:?}");
            assert_eq!(ids(client).await, Some(vec![2]));
            // The application may then write the same bytes again, on purpose.
            apply(client, &write, 0).await;
            assert_eq!(ids(client).await, Some(vec![1, 2]));
        });
    }
}

#[test]
fn a_resend_that_changes_nothing_succeeds_even_if_its_rows_must_be_fetched() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1, 2, BALLAST_ID], 0);
            let answer = apply(client, &write, 0).await;
            assert_eq!(apply(client, &write, 1).await, answer);
            client.await_index(OTHER).await;
            client.fleet.replace_all().await;
            assert_eq!(apply(client, &write, 2).await, answer);
        },
    );
}

#[test]
fn a_resend_does_not_report_that_a_condition_failed_if_it_may_have_held() {
    tell(
        |_| {},
        async |client| {
            apply(client, &upsert(client, [1], 0), 0).await;
            let Operation::Write(batch) = upsert(client, [1], 2) else { unreachable!() };
            let conditional = Operation::Write(Batch { only_below: Some(1), ..batch });
            apply(client, &conditional, 0).await;
            assert_eq!(send(client, &conditional, 1).await, Attempt::Unknown);
        },
    );
}

#[test]
fn a_resend_neither_deletes_the_next_namespace_nor_lifts_the_next_hold() {
    tell(
        |_| {},
        async |client| {
            apply(client, &upsert(client, [1], 0), 0).await;
            apply(client, &Operation::Delete, 0).await;
            assert_eq!(apply(client, &Operation::Delete, 1).await, Answer::Absent);
            apply(client, &upsert(client, [2], 0), 0).await;
            assert_eq!(send(client, &Operation::Delete, 2).await, Attempt::Unknown);

            for is_read_only in [true, false, true] {
                apply(client, &Operation::SetReadOnly(is_read_only), 0).await;
            }
            assert_eq!(send(client, &Operation::SetReadOnly(false), 1).await, Attempt::Unknown);
            assert_eq!(apply(client, &Operation::SetReadOnly(true), 1).await, Answer::Yes);
            assert_eq!(apply(client, &remove(2), 0).await, Answer::ReadOnly);
        },
    );
}

#[test]
fn a_change_that_found_no_namespace_stops_its_earlier_attempts() {
    let changes = [remove(1), Operation::Delete, Operation::SetReadOnly(true)];
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                let mut answers = Vec::new();
                for (key, change) in (1_001..).zip(&changes) {
                    apply(client, change, 1).await;
                    answers.push((key, change, send_keyed(client, key, change).await));
                }
                meanwhile.happen(client).await;
                apply(client, &upsert(client, [1], 0), 0).await;
                for (key, change, answer) in answers {
                    assert_eq!(send(client, change, 0).await, REFUSED, "{meanwhile:?}");
                    assert_eq!(send_keyed(client, key, change).await, answer, "{meanwhile:?}");
                }
                assert_eq!(ids(client).await, Some(vec![1]));
                assert_eq!(client.insist(0, OTHER, &Operation::Exists).await.0, Answer::Yes);
            },
        );
    }
}

#[test]
fn a_change_that_was_refused_stops_its_earlier_attempts() {
    tell(
        |_| {},
        async |client| {
            let copy = Operation::Copy(NAME.into(), Default::default());
            let changes = [upsert(client, [1], 0), Operation::Delete, copy];
            create(client).await;
            apply(client, &upsert(client, [2], 0), 0).await;
            apply(client, &Operation::SetReadOnly(true), 0).await;
            let metadata = || format!("/v1/namespaces/{OTHER}/metadata");
            let before = client.manage("GET", metadata(), ().into()).await;
            sleep(ms(2_000)).await;
            for (key, change) in (1_001..).zip(&changes) {
                assert_eq!(apply(client, change, 1).await, Answer::ReadOnly);
                assert_eq!(send_keyed(client, key, change).await, Answer::ReadOnly);
            }
            client.fleet.replace_all().await;
            let after = client.manage("GET", metadata(), ().into()).await;
            assert_eq!(before["updated_at"].as_str().unwrap(), after["updated_at"]);

            apply(client, &Operation::SetReadOnly(false), 0).await;
            apply(client, &remove(2), 0).await;
            for (key, change) in (1_001..).zip(&changes) {
                assert_eq!(send(client, change, 0).await, REFUSED);
                assert_eq!(send_keyed(client, key, change).await, Answer::ReadOnly);
            }
            assert_eq!(ids(client).await, Some(vec![]));
        },
    );
}

/// The status and the text of the reply to a change with no header, whose client has hung up.
async fn send_abandoned(client: &Client, change: &Operation) -> (u16, String) {
    struct Closed;
    #[async_trait::async_trait]
    impl freshet_server::Probe for Closed {
        async fn is_client_there(&self) -> bool {
            false
        }
    }
    let (fleet, node) = (&client.fleet, client.any_node());
    let (host, node) = (fleet.computer(node).unwrap().host(), fleet.node(node).unwrap());
    let request = Client::plain_request(OTHER, change);
    let sender = freshet_server::Sender::new(Closed);
    let reply = host.spawn(async move { node.handle_from(Some(&sender), request).await }).await;
    (reply.status().as_u16(), String::from_utf8_lossy(reply.body()).into())
}

#[test]
fn a_late_attempt_with_neither_header_is_dropped_and_a_live_clients_repeat_is_applied() {
    for meanwhile in Meanwhile::ALL {
        tell(
            |plan| meanwhile.adjust(plan),
            async |client| {
                let send = async |change: &Operation| {
                    let sent =
                        client.attempt(client.any_node(), OTHER, change, None, CALM_PATIENCE);
                    assert!(matches!(sent.await, Attempt::Answered(_)), "{meanwhile:?}");
                };
                let write = upsert(client, [1], 0);
                send(&write).await;
                send(&remove(1)).await;
                meanwhile.happen(client).await;
                let (status, text) = send_abandoned(client, &write).await;
                assert!(
                    status == 503 && text.contains("did not answer a probe"),
                    "{meanwhile:?}: {text}"
                );
                assert_eq!(ids(client).await, Some(vec![]), "{meanwhile:?}");
                send(&write).await;
                assert_eq!(ids(client).await, Some(vec![1]));
            },
        );
    }
}

#[test]
fn a_late_deletion_whose_resend_found_no_namespace_is_dropped() {
    tell(
        |_| {},
        async |client| {
            let resend = client.attempt(0, OTHER, &Operation::Delete, None, CALM_PATIENCE).await;
            assert_eq!(resend, Attempt::Answered(Answer::Absent));
            send_keyed(client, 1, &upsert(client, [1], 0)).await;
            assert_eq!(client.send_abandoned(1, OTHER, &Operation::Delete, None).await, REFUSED);
            assert_eq!(ids(client).await, Some(vec![1]));
        },
    );
}

#[test]
fn many_clients_can_keep_sending_the_same_bytes_with_neither_header() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1], 0);
            let keep_sending = async |_| {
                for _ in 0..10 {
                    let sent =
                        client.attempt(client.any_node(), OTHER, &write, None, CALM_PATIENCE);
                    assert!(matches!(sent.await, Attempt::Answered(_)));
                }
            };
            join_all((0..30).map(keep_sending)).await;
        },
    );
}

/// The asynchronous Python SDK waits for an upload for as long as its connection lasts.
#[test]
fn a_resend_undoes_nothing_however_long_its_call_was_stuck() {
    tell(
        |_| {},
        async |client| {
            let write = upsert(client, [1, 2], 0);
            apply(client, &write, 0).await;
            apply(client, &remove(1), 0).await;
            sleep(ms(400_000)).await;
            send(client, &write, 2).await;
            assert_eq!(ids(client).await, Some(vec![2]));
        },
    );
}
