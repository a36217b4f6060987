//! Copies that take minutes, while their source changes and their nodes come and go.
//!
//! Each story holds back the destination's requests to copy segments. The simulated store reads the
//! original only when such a request arrives, so the source's objects must last until then.

use freshet_cluster::Role;
use freshet_simulation::purge_deadline;
use serde_json::{Value, json};

use super::*;

pub(super) const KEY: u64 = 1_001;
/// Longer than a request waits, and than several holds.
pub(super) const STALL: Duration = ms(70_000);

/// A copy of `NAME` whose segments are being held back.
pub(super) struct Stalled<'a> {
    client: &'a Client,
    /// The destination, and its owner, which is not the source's.
    pub name: String,
    pub node: usize,
    /// What the source held when the copy began.
    pub rows: Answer,
}

pub(super) fn adjust(plan: &mut Plan) {
    // The grace period is long enough for a copy to find the source's next owner.
    (plan.settings.grace, plan.settings.purge_within) = (ms(5_000), ms(8_000));
}

pub(super) fn copy() -> Operation {
    Operation::Copy(NAME.into(), Default::default())
}

pub(super) fn segments(client: &Client, name: &str) -> Vec<String> {
    let keys = client.fleet.world.storage.objects.contents().into_keys();
    keys.filter(|key| key.starts_with(&format!("namespaces/{name}/segments/"))).collect()
}

/// How many PUTs or copies of segments `node` has sent, since the requests were last taken.
fn count_copied(client: &Client, node: usize) -> usize {
    let sent = client.fleet.world.storage.take_requests().into_iter();
    sent.filter(|it| it.from == node && it.verb == Verb::Put && it.key.contains("/segments/"))
        .count()
}

/// A destination that the source's last choice of node owns, and that node.
pub(super) fn choose_destination(client: &Client) -> (String, usize) {
    let view = client.fleet.cluster(0).unwrap().view();
    let ranked = |name: &str| -> Vec<usize> {
        let members = view.ranked(&name.to_owned().try_into().unwrap(), Role::Node);
        members.iter().map(|member| member.address.parse().unwrap()).collect()
    };
    let node = ranked(NAME)[2];
    let mut names = (0..).map(|number| format!("copy-{number}"));
    (names.find(|name| ranked(name)[0] == node).unwrap(), node)
}

impl<'a> Stalled<'a> {
    /// Sends one attempt, and hangs up. The source has a segment, and a tail that hides some of it.
    pub async fn begin(client: &'a Client, key: Option<u64>) -> (Self, impl Sized + use<>) {
        create(client).await;
        client.await_index(NAME).await;
        client.perform(NAME, remove(3)).await;
        client.perform(NAME, upsert(client, 15..25, 1)).await;
        let rows = client.perform(NAME, READ).await;
        let (name, node) = choose_destination(client);
        let stall = client.fleet.world.hold_segments(node);
        let stalled = Self { client, name, node, rows };
        assert_eq!(stalled.attempt(key, ms(3_000)).await, Attempt::Unknown);
        (stalled, stall)
    }

    pub async fn attempt(&self, key: Option<u64>, patience: Duration) -> Attempt<Answer> {
        self.client.attempt(self.node, &self.name, &copy(), key, patience).await
    }

    /// Gives the copy a few seconds to end with no request waiting, and then sends it again.
    pub async fn finish(&self, key: Option<u64>) -> Answer {
        sleep(ms(5_000)).await;
        assert_eq!(self.read().await, Answer::Absent, "it was swapped in for nobody");
        assert_eq!(self.attempt(key, CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
        self.read().await
    }

    pub async fn read(&self) -> Answer {
        self.client.insist(0, &self.name, &READ).await.0
    }

    /// Rewrites all of the source again and again, for longer than its purge deadline.
    pub async fn churn(&self) {
        let end = self.client.fleet.world.now() + STALL;
        while self.client.fleet.world.now() < end {
            self.client.perform(NAME, upsert(self.client, 0..20, 2)).await;
            sleep(ms(3_000)).await;
        }
    }

    /// Deletes both namespaces. Nothing of either may then outlast the deadline.
    pub async fn leave_nothing(&self) {
        self.client.perform(NAME, Operation::Delete).await;
        self.client.insist(KEY + 1, &self.name, &Operation::Delete).await;
        sleep(purge_deadline(&self.client.fleet.plan.settings)).await;
        assert_eq!(with_mark(self.client, "", b""), [""; 0]);
    }
}

#[test]
fn a_copy_leaves_its_destination_the_pinning_and_the_time_to_purge_that_it_was_given() {
    tell(
        |_| {},
        async |client| {
            create(client).await;
            let path = |what: &str| format!("/v1/namespaces/prepared/{what}");
            client.insist(KEY, "prepared", &upsert(client, [1], 0)).await;
            client.insist(KEY + 1, "prepared", &remove(1)).await;
            client.manage("PATCH", path("purge"), json!({"within_seconds": 3_600})).await;
            client.manage("PATCH", path("metadata"), json!({"pinning": {"replicas": 2}})).await;
            assert_eq!(client.insist(KEY + 2, "prepared", &copy()).await.0, Answer::Yes);
            let get = async |what| client.manage("GET", path(what), Value::Null).await;
            let (purge, metadata) = (get("purge").await, get("metadata").await);
            let kept = json!([purge["within_seconds"], metadata["pinning"]["replicas"]]);
            assert_eq!(kept, json!([3_600, 2]));
        },
    );
}

/// The objects under `prefix` that hold a row whose mark ends with `suffix`.
pub(super) fn with_mark(client: &Client, prefix: &str, suffix: &[u8]) -> Vec<String> {
    let is_mark = |mark: &[u8]| mark.starts_with(b"<mark:") && mark.ends_with(suffix);
    let objects = client.fleet.world.storage.plain_contents().into_iter();
    let found =
        objects.filter(|(key, body)| key.starts_with(prefix) && body.windows(17).any(is_mark));
    found.map(|(key, _)| key).collect()
}

#[test]
fn a_copy_keeps_its_snapshot_while_the_source_is_merged_and_purged() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        // A client that waits is told that nothing has happened yet.
        let ((), waited) = tokio::join!(copy.churn(), copy.attempt(Some(KEY), ms(60_000)));
        assert_eq!(waited, Attempt::Refused(503));
        drop(stall);
        assert_eq!(copy.finish(Some(KEY)).await, copy.rows);
        client.fleet.replace_all().await;
        assert_eq!(copy.read().await, copy.rows);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_copy_keeps_its_snapshot_although_the_source_is_deleted() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        client.perform(NAME, Operation::Delete).await;
        sleep(STALL).await;
        drop(stall);
        assert_eq!(copy.finish(Some(KEY)).await, copy.rows);
        sleep(ms(30_000)).await;
        assert_eq!(segments(client, NAME), [""; 0], "the hold did not run out");
        copy.leave_nothing().await;
    });
}

#[test]
fn a_copy_keeps_its_snapshot_when_the_source_changes_owner() {
    for is_killed in [false, true] {
        tell(adjust, async |client| {
            let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
            let owner = client.fleet.holders(NAME)[0];
            if is_killed {
                client.fleet.kill(owner);
            } else {
                client.fleet.stop(owner).await;
            }
            copy.churn().await;
            assert_ne!(client.fleet.holders(NAME), [copy.node]);
            drop(stall);
            assert_eq!(copy.finish(Some(KEY)).await, copy.rows);
            copy.leave_nothing().await;
        });
    }
}

#[test]
fn a_copy_that_loses_its_hold_starts_from_a_new_snapshot() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        // As a collector would that had not heard of the hold.
        let originals = segments(client, NAME);
        copy.churn().await;
        originals.iter().for_each(|key| client.fleet.world.storage.overwrite(key, None));
        drop(stall);
        assert_eq!(copy.finish(Some(KEY)).await, client.perform(NAME, READ).await);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_copy_whose_destinations_owner_dies_starts_again_and_leaves_nothing() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        let originals = segments(client, NAME);
        client.fleet.kill(copy.node);
        // Its requests land after its death.
        drop(stall);
        sleep(ms(1_000)).await;
        assert_eq!(segments(client, &copy.name).len(), 2);
        copy.churn().await;
        assert!(segments(client, NAME).iter().all(|key| !originals.contains(key)), "still held");
        assert_eq!(segments(client, &copy.name), [""; 0]);
        assert_eq!(client.insist(KEY, &copy.name, &self::copy()).await.0, Answer::Yes);
        assert_eq!(copy.read().await, client.perform(NAME, READ).await);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_copy_that_nobody_comes_back_for_never_appears_and_is_collected() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        drop(stall);
        sleep(ms(1_000)).await;
        assert_eq!(segments(client, &copy.name).len(), 2);
        sleep(purge_deadline(&client.fleet.plan.settings)).await;
        assert_eq!(segments(client, &copy.name), [""; 0]);
        assert_eq!(copy.read().await, Answer::Absent);
    });
}

#[test]
fn a_copy_without_a_key_has_every_write_that_came_before_its_last_attempt() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, None).await;
        copy.churn().await;
        drop(stall);
        assert_eq!(copy.finish(None).await, client.perform(NAME, READ).await);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_resend_without_a_key_copies_only_the_segments_that_are_new() {
    tell(
        |_| {},
        async |client| {
            let world = &client.fleet.world;
            client.perform(NAME, upsert(client, [BALLAST_ID], 0)).await;
            client.await_index(NAME).await;
            let (name, node) = choose_destination(client);
            let stall = world.hold_uploads(node);
            let attempt = |count, patience| {
                let name = &name;
                async move { client.send_numbered(node, name, &copy(), count, patience).await }
            };
            assert_eq!(attempt(0, ms(3_000)).await, Attempt::Unknown);
            assert_eq!(count_copied(client, node), 1);
            drop(stall);
            client.perform(NAME, upsert(client, 0..20, 0)).await;
            client.await_index(NAME).await;
            assert_eq!(segments(client, NAME).len(), 2);
            assert_eq!(attempt(1, CALM_PATIENCE).await, Attempt::Answered(Answer::Yes));
            assert_eq!(count_copied(client, node), 1);
            assert_eq!(client.insist(0, &name, &READ).await.0, client.perform(NAME, READ).await);
        },
    );
}

#[test]
fn a_copy_is_refused_if_its_destination_was_written_meanwhile_and_its_key_stays_refused() {
    tell(adjust, async |client| {
        let (copy, stall) = Stalled::begin(client, Some(KEY)).await;
        drop(stall);
        client.insist(KEY + 2, &copy.name, &upsert(client, [1], 0)).await;
        let refused = copy.attempt(Some(KEY), CALM_PATIENCE).await;
        assert_eq!(refused, Attempt::Answered(Answer::Occupied));
        client.insist(KEY + 3, &copy.name, &Operation::Delete).await;
        client.perform(NAME, upsert(client, [30], 0)).await;
        assert_eq!(copy.attempt(Some(KEY), CALM_PATIENCE).await, refused);
        assert_eq!(copy.finish(Some(KEY + 4)).await, client.perform(NAME, READ).await);
        copy.leave_nothing().await;
    });
}

#[test]
fn a_deleted_row_leaves_a_copy_by_the_deadline_that_it_had_in_the_source() {
    let adjust = |plan: &mut Plan| plan.settings.purge_within = ms(600_000);
    tell(adjust, async |client| {
        let (world, settings) = (&client.fleet.world, &client.fleet.plan.settings);
        client.perform(NAME, upsert(client, (0..120).chain([BALLAST_ID]), 0)).await;
        client.await_index(NAME).await;
        client.perform(NAME, remove(7)).await;
        let deadline = world.now() + purge_deadline(settings);
        // Each copy is made before the last would have purged the row, had it started to count anew.
        let mut source = NAME.to_owned();
        while world.now() + settings.purge_within * 2 / 5 < deadline {
            sleep(settings.purge_within * 2 / 5).await;
            let (name, copy) = (format!("{source}-2"), Operation::Copy(source, Default::default()));
            assert_eq!(client.insist(KEY, &name, &copy).await.0, Answer::Yes);
            source = name;
        }
        sleep(deadline - world.now()).await;
        assert_eq!(with_mark(client, "", b"/0007"), [""; 0]);
    });
}

#[test]
fn a_copy_rebuilds_no_segment_and_no_process_reads_the_originals() {
    tell(
        |_| {},
        async |client| {
            let storage = &client.fleet.world.storage;
            client.perform(NAME, upsert(client, [0, BALLAST_ID], 0)).await;
            client.await_index(NAME).await;
            storage.take_requests();
            assert_eq!(client.insist(KEY, "copy", &copy()).await.0, Answer::Yes);
            sleep(ms(60_000)).await;
            let reads = storage.take_requests().into_iter().filter(|it| it.verb == Verb::Get);
            assert_eq!(reads.filter(|it| it.key.contains("tenant/segments/")).count(), 0);
            let bodies =
                |name| Vec::from_iter(segments(client, name).iter().map(|it| storage.read(it)));
            assert!(bodies(NAME).len() == 1 && bodies(NAME) == bodies("copy"));
        },
    );
}

/// Copies a source with one large segment and one deleted row, once `order` has been given to it.
/// Gives the time from then until the copy's segment was rewritten without that row.
async fn time_to_purge_a_copy(client: &Client, order: Option<(&str, Value)>) -> Duration {
    let world = &client.fleet.world;
    client.perform(NAME, upsert(client, (0..120).chain([BALLAST_ID]), 0)).await;
    client.await_index(NAME).await;
    client.perform(NAME, remove(7)).await;
    client.await_index(NAME).await;
    // So that the source's own purge cannot come before the copy.
    client.fleet.kill(INDEXER);
    if let Some((method, body)) = order {
        client.manage(method, format!("/v1/namespaces/{NAME}/purge"), body).await;
    }
    let began = world.now();
    assert_eq!(client.insist(KEY, "copy", &copy()).await.0, Answer::Yes);
    let [segment] = &with_mark(client, "namespaces/copy/", b"/0007")[..] else { panic!("no row") };
    client.fleet.start(INDEXER);
    while world.storage.read(segment).is_some() {
        sleep(ms(10_000)).await;
    }
    world.now() - began
}

#[test]
fn a_copy_is_rewritten_when_its_source_would_be_and_no_sooner() {
    let hour = Some(("PATCH", json!({"within_seconds": 3_600})));
    let now = Some(("POST", json!({})));
    // Rows wait for half of the time, which is 80 minutes here unless the source has its own.
    // Then the copy begins sooner by as much as its tombstones wait longer, which is a quarter of ten minutes.
    for (order, seconds) in [(None, 2_400), (hour, 1_800 - 150), (now, 0)] {
        let adjust = |plan: &mut Plan| {
            plan.settings.purge_within = ms(4_800_000);
            plan.settings.idle_release = ms(4_800_000);
        };
        tell(adjust, async |client| {
            let took = time_to_purge_a_copy(client, order.clone()).await;
            assert!(took.abs_diff(ms(seconds * 1_000)) < ms(60_000), "{took:?} for {order:?}");
        });
    }
}
