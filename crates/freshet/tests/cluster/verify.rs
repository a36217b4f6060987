//! `freshet verify`.

use std::cell::Cell;

use freshet_local::{Client, Faults, Profile};

use crate::fixture::{Cluster, until, until_true};
use crate::table::{Table, page_from};
use crate::tool::tool;

/// Replaces the object at `key`, which starts with the bucket's name. `None` deletes it.
pub async fn plant(cluster: &freshet_local::LocalCluster, key: &str, bytes: Option<Vec<u8>>) {
    let method = if bytes.is_some() { "PUT" } else { "DELETE" };
    // Harm to only one key of a log slot is no damage.
    let mirror = key.contains("/log/0").then(|| key.replace("/log/", MIRRORS));
    for key in mirror.as_deref().into_iter().chain([key]) {
        let (path, bytes) = (format!("/_control/objects/{key}"), bytes.clone().unwrap_or_default());
        cluster.control().send(method, &path, bytes).await.unwrap().ok().unwrap();
    }
}

const MIRRORS: &str = "/log/mirror/";
/// The first keys of the slots of [`stilled`].
const SLOTS: &str = "namespaces/still/log/0";

pub async fn read(cluster: &Cluster, key: &str) -> Vec<u8> {
    cluster.control().get(&format!("/_control/objects/{key}")).await.unwrap().body.to_vec()
}

/// The status of a query, once it is no longer a 503.
pub async fn final_status(client: &Client, namespace: &str) -> u16 {
    until("the namespace is opened", async || {
        Some(client.query(namespace, &page_from(0)).await.ok()?.status).filter(|it| *it != 503)
    })
    .await
}

pub async fn keys(cluster: &Cluster, prefix: &str) -> Vec<String> {
    cluster.objects(prefix).await.unwrap().into_keys().collect()
}

/// A namespace with one segment, receipts and three entries, and no process left to change it.
pub async fn stilled() -> Cluster {
    let cluster = Cluster::start(1, &["--grace=200"]).await;
    let (client, mut table) = (cluster.client(0), Table::new("still", 16));
    table.upsert(&client, 0..2000, 1).await;
    table.until_indexed(&client).await;
    until_true("the log is collected", async || {
        keys(&cluster, "namespaces/still/log/").await.is_empty()
    })
    .await;
    cluster.indexer(0).kill().await;
    for version in 2..5 {
        table.upsert(&client, 0..10, version).await;
    }
    cluster.node(0).kill().await;
    // Its eviction of the indexer may be on its way to the bucket.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let all = Profile { latency: Some(freshet_local::Latency::NONE), ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    cluster
}

#[tokio::test]
async fn damage_to_any_needed_object_is_found_and_named() {
    let cluster = stilled().await;
    let report = tool(&cluster, "verify still").await.ok().stdout;
    assert!(report.contains("1 segments, 3 log entries and 1 objects of receipts"), "{report}");
    let last_entry = keys(&cluster, SLOTS).await.pop().unwrap();
    let all = [keys(&cluster, "heads/").await, keys(&cluster, "namespaces/").await].concat();
    for key in all.into_iter().filter(|key| !key.contains(MIRRORS)) {
        let sound =
            cluster.control().get(&format!("/_control/objects/{key}")).await.unwrap().body.to_vec();
        let flipped = |place: usize| {
            let mut bytes = sound.clone();
            bytes[place] ^= 4;
            Some(bytes)
        };
        let mut harms =
            [0, sound.len() / 3, sound.len() * 2 / 3, sound.len() - 1].map(flipped).to_vec();
        harms.extend([Some(sound[..sound.len() / 2].to_vec()), Some([&sound[..], b"x"].concat())]);
        // Nothing in the bucket says that the last entry ever was.
        harms.extend((key != last_entry).then_some(None));
        for harm in harms {
            plant(&cluster, &key, harm).await;
            let ran = tool(&cluster, "verify still").await.failed(key.split_once('/').unwrap().1);
            assert!(
                ran.stdout.starts_with("still: DAMAGED\n") && ran.stdout.lines().count() == 2,
                "{ran:?}"
            );
        }
        plant(&cluster, &key, Some(sound)).await;
    }
    tool(&cluster, "verify").await.ok();
    tool(&cluster, "verify still absent").await.failed("absent: NOT CHECKED");
}

#[tokio::test]
async fn with_no_names_it_misses_neither_a_lost_head_nor_a_damaged_roster() {
    let cluster = stilled().await;
    let roster = read(&cluster, "freshet/roster").await;
    for harm in [None, Some(roster[1..].to_vec())] {
        plant(&cluster, "freshet/roster", harm).await;
        tool(&cluster, "verify").await.failed("roster: NOT SOUND");
    }
    plant(&cluster, "freshet/roster", Some(roster)).await;
    for key in ["freshet/heads/still", "freshet/floors/still"] {
        plant(&cluster, key, None).await;
        tool(&cluster, "verify").await.failed("heads/still: the object is missing");
    }
}

#[tokio::test]
async fn a_roster_that_is_older_than_a_head_is_reported() {
    let cluster = stilled().await;
    let older = read(&cluster, "freshet/roster").await;
    cluster.node(0).start().await.unwrap();
    Table::new("still", 16).upsert(&cluster.client(0), 0..10, 5).await;
    cluster.node(0).kill().await;
    plant(&cluster, "freshet/roster", Some(older)).await;
    tool(&cluster, "verify").await.failed("roster: NOT SOUND: it is older");
}

#[tokio::test]
async fn a_seal_ends_an_epoch_and_vouches_for_the_entries_before_it() {
    let cluster = stilled().await;
    cluster.node(0).start().await.unwrap();
    Table::new("still", 16).upsert(&cluster.client(0), 0..10, 5).await;
    cluster.node(0).kill().await;
    let beyond_seal = "freshet/namespaces/still/log/0000000001/000000000099";
    let first_epoch = keys(&cluster, "namespaces/still/log/0000000001/").await;
    plant(&cluster, beyond_seal, Some(vec![1; 50])).await;
    let report = tool(&cluster, "verify still").await.ok().stdout;
    assert!(report.contains("4 log entries"), "{report}");

    let [.., last_entry, _seal] = &first_epoch[..] else { panic!("{first_epoch:?}") };
    plant(&cluster, last_entry, None).await;
    tool(&cluster, "verify still").await.failed(last_entry.split_once('/').unwrap().1);
}

/// A copy of a live bucket can lack what was collected between the copying of the head and of the log.
#[tokio::test]
async fn a_log_that_ends_before_its_head_says_is_damaged_until_it_is_restored() {
    let cluster = stilled().await;
    let (node, client, mut table) = (cluster.node(0), cluster.client(0), Table::new("still", 16));
    node.start().await.unwrap();
    table.rows = table.export(&client).await;
    table.delete(&client, [1]).await;
    // Any swap of the head records how far the log is applied.
    let pinning = r#"{"pinning": {"replicas": 1}}"#;
    client.send("PATCH", "/v1/namespaces/still/metadata", pinning).await.unwrap().ok().unwrap();
    node.kill().await;

    let log = keys(&cluster, SLOTS).await;
    let [.., older_entry, seal, last_entry] = &log[..] else { panic!("{log:?}") };
    for lost in [vec![last_entry], vec![older_entry, seal]] {
        let mut bodies = Vec::new();
        for key in &lost {
            let path = format!("/_control/objects/{key}");
            bodies.push(cluster.control().get(&path).await.unwrap().body.to_vec());
            plant(&cluster, key, None).await;
        }
        // The first owner's seals and its release must not hide the loss from the second.
        for _ in 0..2 {
            tool(&cluster, "verify still").await.failed(lost[0].split_once('/').unwrap().1);
            node.start().await.unwrap();
            assert_eq!(client.query("still", &page_from(0)).await.unwrap().status, 500);
            node.terminate().await;
        }
        for (key, body) in lost.into_iter().zip(bodies) {
            plant(&cluster, key, Some(body)).await;
        }
        tool(&cluster, "verify still").await.ok();
    }
    node.start().await.unwrap();
    table.check(&client).await;
}

#[tokio::test]
async fn unused_objects_are_reported_and_nothing_is_changed() {
    let cluster = stilled().await;
    let unused = [
        ("orphans", "segments/0-000000000000000000000abc"),
        ("unfinished", "log/0000000001/000000000099"),
        ("foreign", "notes.txt"),
    ];
    for (_, key) in unused {
        plant(&cluster, &format!("freshet/namespaces/still/{key}"), Some(vec![1; 50])).await;
    }
    let head =
        async || cluster.control().get("/_control/objects/freshet/heads/still").await.unwrap().body;
    let before = (cluster.objects("").await.unwrap(), head().await);
    let report = tool(&cluster, "verify --list-unused").await.ok().stdout;
    for (kind, key) in unused {
        let total = if key.starts_with("log/") { "2 objects, 100 B" } else { "1 objects, 50 B" };
        assert!(
            report.contains(&format!("{kind}: {total}\n    namespaces/still/{key}")),
            "{report}"
        );
    }
    assert_eq!((cluster.objects("").await.unwrap(), head().await), before);
}

#[tokio::test]
async fn owners_that_publish_collect_and_die_meanwhile_raise_no_alarm() {
    let cluster = Cluster::start(2, &["--grace=0", "--backlog-limit=2000000"]).await;
    let mut table = Table::new("busy", 64);
    table.upsert(&cluster.client(0), 0..1000, 1).await;
    let cast = cluster.cast(&table.name).await;
    let done = Cell::new(false);
    let churn = async {
        for version in 2..60 {
            if version == 25 {
                cast.owner.kill().await;
            }
            table.upsert(&cast.through_other, version * 100..version * 100 + 1000, version).await;
        }
        table.delete_namespace(&cast.through_other).await;
        done.set(true);
    };
    let verify = async || {
        while !done.get() {
            tool(&cluster, "verify busy").await.ok();
        }
    };
    tokio::join!(churn, verify(), verify(), verify());
    assert!(tool(&cluster, "verify").await.ok().stdout.starts_with("busy: sound (deleted)"));
}

#[tokio::test]
async fn strays_that_look_like_parts_or_like_a_namespace_are_no_damage() {
    let cluster = stilled().await;
    for key in [
        "still/segments/2027-01",
        "still/log/2027/01",
        "still/log/1/0",
        "unused/notes.txt",
        "README",
    ] {
        plant(&cluster, &format!("freshet/namespaces/{key}"), Some(vec![1; 50])).await;
    }
    let report = tool(&cluster, "verify").await.ok().stdout;
    assert!(report.contains("foreign: 3 objects"), "{report}");
    tool(&cluster, "verify unused").await.failed("NOT CHECKED");
}

#[tokio::test]
async fn the_report_of_a_damaged_namespace_names_the_holds_that_read_its_files() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("cases", 16));
    table.upsert(&client, 0..20, 1).await;
    table.until_indexed(&client).await;
    let key_contains = "namespaces/evidence/segments/".into();
    let failing = Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all: failing, ..Faults::default() }).await.unwrap();
    let hold = r#"{"branch_from_namespace":"cases","read_only":true}"#;
    crate::access::send(&client, "POST", "/v2/namespaces/evidence", hold).await.ok().unwrap();
    cluster.node(0).kill().await;
    plant(&cluster, "freshet/heads/cases", None).await;
    let report = tool(&cluster, "verify cases").await.failed("1 damaged").stdout;
    assert!(report.contains("DO NOT REMOVE: the legal hold evidence"), "{report}");
}

#[tokio::test]
async fn the_loss_of_what_is_kept_for_undoing_fails_the_check() {
    let cluster = Cluster::start(1, &[]).await;
    let (client, mut table) = (cluster.client(0), Table::new("cases", 16));
    table.upsert(&client, 0..20, 1).await;
    table.until_indexed(&client).await;
    client.delete("cases").await.unwrap().ok().unwrap();
    tool(&cluster, "verify").await.ok();
    plant(&cluster, &keys(&cluster, "namespaces/cases/segments/").await[0], None).await;
    let report = tool(&cluster, "verify").await.failed("1 damaged").stdout;
    assert!(report.contains("some of its past is lost"), "{report}");
}

#[tokio::test]
async fn a_copy_into_a_folder_that_would_hide_a_name_is_neither_sound_nor_adopted() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, crate::fixture::Folder::new());
    crate::backup_safety::create(&cluster, ["Acme", "deals"]).await;
    cluster.node(0).terminate().await;
    cluster.indexer(0).terminate().await;
    for key in keys(&cluster, "").await {
        let path = folder.0.path().join(key.strip_prefix("freshet/").unwrap());
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, read(&cluster, &key).await).unwrap();
    }
    for command in ["verify", "adopt"] {
        let line = format!("{command} --bucket {}", folder.0.path().display());
        tool(&cluster, &line).await.failed("the head of 'Acme' as a bucket spells it");
    }
}

#[tokio::test]
async fn the_loss_of_both_live_keys_fails_the_check_until_they_are_put_back() {
    let cluster = stilled().await;
    let lost = keys(&cluster, "live/").await.into_iter().filter(|it| it.contains("/still!"));
    let lost = Vec::from_iter(lost);
    for key in &lost {
        plant(&cluster, key, None).await;
    }
    tool(&cluster, "verify").await.failed("live/a/still!1");
    plant(&cluster, &lost[0], Some(Vec::new())).await;
    tool(&cluster, "verify").await.ok();
}
