//! Bulk loads: what they show and when, what ends them, and what they leave.

use freshet_cluster::Role;
use freshet_model::request::{LoadRefusal, format_datetime};
use freshet_simulation::client::load::{Load, Refusal};
use freshet_simulation::purge_deadline;
use serde_json::{Value, json};

use super::copies::with_mark;
use super::*;

/// A segment for every part or two.
pub(super) fn adjust(plan: &mut Plan) {
    (plan.settings.backlog_limit_bytes, plan.settings.purge_within) = (8 << 10, ms(8_000));
}

/// Each overwrites half of the rows of the one before.
pub(super) fn parts(client: &Client, count: u64) -> Vec<Batch> {
    let part = |number: u64| Batch {
        stamp: client.unique(),
        upserts: (100 + 8 * number..116 + 8 * number).collect(),
        ..Batch::default()
    };
    (0..count).map(part).collect()
}

/// Sends `parts` from the last to the first.
pub(super) async fn stage<'a>(client: &'a Client, terms: Value, parts: &[Batch]) -> Load<'a> {
    let load = Load::begin(client, NAME, terms).await.unwrap();
    for (number, part) in parts.iter().enumerate().rev() {
        load.stage(number as u64, part).await.unwrap();
    }
    load
}

/// A load that lacks only its commit, which is given too.
pub(super) async fn prepare(client: &Client, terms: Value) -> (Load<'_>, Operation) {
    let parts = parts(client, 5);
    let load = stage(client, terms, &parts).await;
    load.finish(5).await.unwrap();
    let commit = load.commit(&client.perform(NAME, READ).await, &parts);
    (load, commit)
}

pub(super) fn refused<T>(refusal: LoadRefusal) -> Result<T, Refusal> {
    Err((409, refusal.to_string()))
}

pub(super) async fn write(client: &Client, body: Value) -> (u16, Value) {
    client.try_to_manage("POST", format!("/v2/namespaces/{NAME}"), body).await
}

fn keys_with(client: &Client, text: &str) -> usize {
    client.fleet.world.storage.objects.contents().keys().filter(|it| it.contains(text)).count()
}

async fn leaves_nothing(client: &Client) {
    sleep(purge_deadline(&client.fleet.plan.settings)).await;
    assert_eq!(with_mark(client, "", b""), [""; 0]);
}

#[test]
fn a_load_shows_nothing_until_its_commit_and_then_the_last_row_of_each_id() {
    tell(adjust, async |client| {
        let (_, commit) = prepare(client, json!({})).await;
        assert_eq!(client.perform(NAME, Operation::Listed).await, Answer::Absent);
        assert!(keys_with(client, "/segments/") > 2);
        assert_eq!(client.perform(NAME, commit).await, Answer::Yes);
        assert_eq!(client.perform(NAME, READ).await.rows().len(), 48);
        assert_eq!(client.perform(NAME, Operation::Listed).await, Answer::Yes);
        sleep(ms(2_000)).await;
        assert_eq!(keys_with(client, "/staged/"), 0);
        assert!(with_mark(client, "namespaces/tenant/log/", b"").is_empty());
        let again = Load::begin(client, NAME, json!({})).await;
        assert_eq!(again.map(drop), refused(LoadRefusal::HasRows));
    });
}

#[test]
fn a_write_during_a_load_stands_and_the_load_is_refused() {
    for (replaces, is_created) in [(false, false), (true, false), (true, true)] {
        tell(adjust, async |client| {
            if is_created {
                create(client).await;
            }
            let (load, commit) = prepare(client, json!({"replace": replaces})).await;
            client.perform(NAME, upsert(client, [3], 1)).await;
            let (answer, _) = client.insist(client.unique(), NAME, &commit).await;
            assert_eq!(answer, Answer::Occupied);
            // Nor does it help to begin again at another owner.
            client.fleet.replace_all().await;
            let again = Load::begin(client, NAME, json!({"replace": true, "since": load.since}));
            assert_eq!(again.await.map(drop), refused(LoadRefusal::Overtaken));
        });
    }
}

#[test]
fn a_resent_commit_gets_its_first_answer_from_a_successor_and_undoes_no_later_write() {
    tell(adjust, async |client| {
        let ((_, commit), key) = (prepare(client, json!({})).await, client.unique());
        assert_eq!(client.perform_under(key, NAME, commit.clone()).await, Answer::Yes);
        client.perform(NAME, remove(100)).await;
        client.fleet.kill(client.fleet.holders(NAME)[0]);
        assert_eq!(client.insist(key, NAME, &commit).await.0, Answer::Yes);
        assert_eq!(client.perform(NAME, READ).await.rows().len(), 47);
    });
}

#[test]
fn a_later_run_takes_a_load_up_and_shuts_the_earlier_one_out() {
    tell(adjust, async |client| {
        let (parts, terms) = (parts(client, 4), json!({"label": "files"}));
        let first = stage(client, terms.clone(), &parts[..2]).await;
        first.stage(3, &parts[0]).await.unwrap();
        sleep(ms(20_000)).await;
        let second = Load::begin(client, NAME, terms).await.unwrap();
        assert_eq!(second.end, 2);
        assert_eq!(first.stage(2, &parts[0]).await, refused(LoadRefusal::Unknown));
        second.stage(2, &parts[2]).await.and(second.stage(3, &parts[3]).await).unwrap();
        second.finish(4).await.unwrap();
        client.perform(NAME, second.commit(&Answer::Absent, &parts)).await;
    });
}

#[test]
fn a_load_leaves_nothing_if_its_client_or_its_owner_dies_or_it_is_given_up() {
    for ending in ["client", "owner", "abort"] {
        tell(adjust, async |client| {
            let load = stage(client, json!({}), &parts(client, 4)).await;
            assert!(!with_mark(client, "", b"").is_empty());
            match ending {
                "owner" => client.fleet.kill(client.fleet.holders(NAME)[0]),
                "abort" => {
                    assert_eq!(write(client, json!({"load": load.step("abort")})).await.0, 200)
                }
                _ => {}
            }
            leaves_nothing(client).await;
            assert_eq!(load.finish(4).await, refused(LoadRefusal::Unknown));
            assert_eq!(client.perform(NAME, Operation::Listed).await, Answer::Absent);
        });
    }
}

#[test]
fn a_deletion_or_a_purge_ends_a_load_even_of_a_name_that_does_not_exist_yet() {
    for erasure in [Operation::Delete, Operation::Purge] {
        tell(adjust, async |client| {
            let (load, commit) = prepare(client, json!({})).await;
            client.insist(client.unique(), NAME, &erasure).await;
            assert_eq!(load.finish(5).await, refused(LoadRefusal::Cancelled));
            assert_eq!(client.insist(client.unique(), NAME, &commit).await.0, Answer::Occupied);
            sleep(ms(2_000)).await;
            assert_eq!(with_mark(client, "", b""), [""; 0]);
        });
    }
}

#[test]
fn a_load_outlasts_its_indexer() {
    tell(adjust, async |client| {
        let (stall, parts) = (client.fleet.world.hold_segments(INDEXER), parts(client, 5));
        let load = stage(client, json!({}), &parts).await;
        client.fleet.kill(INDEXER);
        drop(stall);
        client.fleet.start(client.fleet.add(Role::Indexer));
        load.finish(5).await.unwrap();
        assert_eq!(client.perform(NAME, load.commit(&Answer::Absent, &parts)).await, Answer::Yes);
    });
}

#[test]
fn a_lost_part_fails_its_load() {
    tell(adjust, async |client| {
        let (storage, parts) = (&client.fleet.world.storage, parts(client, 2));
        let load = Load::begin(client, NAME, json!({})).await.unwrap();
        load.stage(1, &parts[1]).await.unwrap();
        // By then no PUT is on its way, and the object of any attempt that was resent has been collected.
        sleep(ms(2_000)).await;
        assert_eq!(keys_with(client, "/staged/"), 1);
        let key = storage.objects.contents().into_keys().find(|it| it.contains("/staged/"));
        storage.overwrite_one(key.as_ref().unwrap(), None);
        load.stage(0, &parts[0]).await.unwrap();
        assert_eq!(storage.read(&key.unwrap()), None);
        assert_eq!(load.finish(2).await, refused(LoadRefusal::Failed));
        leaves_nothing(client).await;
    });
}

#[test]
fn a_commit_whose_segments_a_successor_has_swept_reports_no_damage() {
    tell(adjust, async |client| {
        let (fleet, (owner, other)) = (&client.fleet, create(client).await);
        client.await_index(NAME).await;
        let (segments, rows) = (keys_with(client, "/segments/"), client.perform(NAME, READ).await);
        let (_, commit) = prepare(client, json!({"replace": true})).await;
        let purge = format!("/v1/namespaces/{NAME}/_debug/purge_cache");
        assert_eq!(client.status_of(owner, "GET", purge, Value::Null).await, 200);
        let held = fleet.world.hold_downloads(owner);
        let succession = async {
            sleep(ms(1_000)).await;
            let _unaware = fleet.world.cut(Place::Roster, Place::Process(owner));
            let _alone = fleet.world.sever(Place::Process(owner), Place::Processes);
            let _kept_out = fleet.world.refuse_roster_swaps(owner);
            fleet.world.evict(owner);
            succeed(client, other, READ).await;
            let is_swept = || keys_with(client, "/segments/") == segments;
            fleet.world.wait_for(ms(20_000), is_swept).await.unwrap();
            drop(held);
            sleep(ms(500)).await;
        };
        let (attempt, ()) =
            tokio::join!(client.try_once(owner, NAME, commit, ms(30_000)), succession);
        assert_ne!(attempt, Attempt::Answered(Answer::Yes));
        assert_eq!(client.perform(NAME, READ).await, rows);
    });
}

#[test]
fn a_replacement_reaches_followers_at_once_and_can_be_undone_as_a_deletion_can() {
    tell(
        |_| {},
        async |client| {
            let (owner, follower) = create(client).await;
            client.fleet.follow(follower, NAME, owner);
            let before = client.perform(NAME, READ).await;
            let (load, commit) = prepare(client, json!({"replace": true})).await;
            client.perform(NAME, commit).await;
            for node in [follower, owner] {
                succeed(client, node, READ).await;
            }
            sleep(ms(60_000)).await;
            let as_of = format_datetime(load.since).to_string();
            let copy = json!({"copy_from_namespace": {"source_namespace": NAME, "as_of": as_of}});
            client.manage("POST", "/v2/namespaces/before".into(), copy).await;
            assert_eq!(client.insist(0, "before", &READ).await.0, before);
        },
    );
}

#[test]
fn a_replacement_stays_under_the_customers_key_with_all_that_it_stages() {
    tell(adjust, async |client| {
        let (storage, key) = (&client.fleet.world.storage, "arn:aws:kms:us-east-1:1:key/acme");
        let first = json!({"upsert_rows": [{"id": 1}], "encryption": {"cmek": {"key_name": key}}});
        assert_eq!(client.manage("POST", "/v2/namespaces/own".into(), first).await["status"], "OK");
        let load = Load::begin(client, "own", json!({"replace": true})).await.unwrap();
        load.stage_body(0, json!({"upsert_rows": [{"id": "a"}]})).await.unwrap();
        let staged = storage.objects.contents().into_keys().find(|it| it.contains("/staged/"));
        let bucket = client.fleet.world.bucket(0, &client.fleet.computer(0).unwrap().host());
        storage.set_revoked(key, true);
        assert!(bucket.get(&staged.unwrap()).await.unwrap_err().is_key_refused);
        assert_eq!(
            load.stage_body(1, json!({"upsert_rows": [{"id": "b"}]})).await.unwrap_err().0,
            424
        );
        storage.set_revoked(key, false);
        sleep(ms(10_000)).await;
        load.finish(1).await.unwrap();
        client
            .manage("POST", "/v2/namespaces/own".into(), json!({"load": load.step("commit")}))
            .await;
        let metadata =
            client.manage("GET", "/v2/namespaces/own/metadata".into(), Value::Null).await;
        assert!(metadata["encryption"].to_string().contains(key), "{metadata}");
        assert_eq!(metadata["schema"]["id"]["type"], "string");
    });
}

#[test]
fn a_loads_schema_grows_and_embeds_as_that_of_the_same_writes_does() {
    let text = json!({"text": {"type": "string", "embed": "plain"}});
    let writes = [
        json!({"upsert_rows": [{"id": 1, "n": 1, "tags": [], "text": "1"}], "schema": text}),
        json!({"upsert_rows": [{"id": 2, "big": 1i64 << 60, "tags": ["a"], "text": "2"}]}),
        json!({"upsert_rows": [{"id": 3, "n": 0.5}, {"id": 1, "text": "7", "n": 2}]}),
    ];
    let adjust = |plan: &mut Plan| plan.settings.backlog_limit_bytes = 1 << 10;
    tell(adjust, async |client| {
        let load = Load::begin(client, "loaded", json!({})).await.unwrap();
        for (write, number) in writes.iter().zip(0..) {
            load.stage_body(number, write.clone()).await.unwrap();
            client.manage("POST", "/v2/namespaces/written".into(), write.clone()).await;
        }
        let mut rounding =
            json!({"upsert_rows": [{"id": 4, "big": 0.5}], "load": load.step("stage")});
        (rounding["load"]["start"], rounding["load"]["end"]) = (3.into(), 4.into());
        let (status, reply) =
            client.try_to_manage("POST", "/v2/namespaces/loaded".into(), rounding).await;
        assert!(status == 400 && reply.to_string().contains("cannot widen"), "{reply}");
        load.finish(3).await.unwrap();
        client
            .manage("POST", "/v2/namespaces/loaded".into(), json!({"load": load.step("commit")}))
            .await;
        let contents = async |name: &str| {
            let all = json!({"limit": 9, "include_attributes": true, "filters": ["id", "Gt", 0]});
            let rows = client.manage("POST", format!("/v2/namespaces/{name}/query"), all).await;
            let path = format!("/v1/namespaces/{name}/schema");
            (rows["rows"].clone(), client.manage("GET", path, Value::Null).await)
        };
        assert_eq!(contents("loaded").await, contents("written").await);
    });
}

#[test]
#[should_panic(expected = "known bug load_dies_with_its_owner")]
fn a_load_outlasts_an_orderly_stop_of_its_owner() {
    tell(adjust, async |client| {
        let load = stage(client, json!({}), &parts(client, 4)).await;
        client.fleet.stop(client.fleet.holders(NAME)[0]).await;
        assert_eq!(load.finish(4).await, Ok(()), "known bug load_dies_with_its_owner");
    });
}
