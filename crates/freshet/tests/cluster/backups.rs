//! `freshet backup`, `freshet restore` and `freshet backups`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use freshet_emulator::{Faults, Profile};
use freshet_local::{Client, Latency};
use serde_json::{Value, json};

use crate::fixture::{Cluster, Folder, settled, until_true};
use crate::table::Table;
use crate::tool::{Ran, tool};

/// Listings take ten times as long as other requests, and these commands make several in a row.
fn quick() -> Faults {
    let all = Profile { latency: Some(Latency::between(5, 20)), ..Profile::default() };
    Faults { all, ..Faults::default() }
}

pub async fn start(nodes: usize) -> Cluster {
    let cluster = Cluster::start(nodes, &["--grace", "1s"]).await;
    cluster.set_faults(&quick()).await.unwrap();
    cluster
}

/// Every file under `folder`, with its bytes.
pub fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let read = |path: PathBuf| match std::fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => files(&path),
    };
    paths.flat_map(read).collect()
}

pub fn time_of(backup: &Ran) -> &str {
    backup.stdout.split_once("Backup ").unwrap().1.split(' ').next().unwrap()
}

pub async fn patch(client: &Client, name: &str, what: &str, body: Value) {
    let path = format!("/v1/namespaces/{name}/{what}");
    let client = client.clone().with_header("idempotency-key", &format!("{path}{body}"));
    settled(async || client.send("PATCH", &path, body.to_string()).await).await.ok().unwrap();
}

/// Each step overwrites and deletes rows of earlier ones, so only a whole prefix of them gives its state.
fn step(table: &mut Table, number: u64) -> Value {
    let (ids, deleted) = (number * 7..number * 7 + 40, number * 3);
    let mut batch = table.batch(ids.clone(), number);
    batch["deletes"] = json!([deleted]);
    table.expect(ids, number);
    table.rows.remove(&deleted);
    batch
}

#[tokio::test]
async fn a_backup_under_load_and_faults_restores_a_state_of_its_time_after_the_bucket_is_lost() {
    let (cluster, folder) = (start(3).await, Folder::new());
    let (names, archive) = (["a", "A", "a.b"], folder.0.path().display());
    let acknowledged = names.map(|_| AtomicU64::new(0));
    let counts = || acknowledged.each_ref().map(|count| count.load(SeqCst));
    let write = async |(name, count): (&&str, &AtomicU64)| {
        let (mut table, client) = (Table::new(name, 256), cluster.client(0));
        for number in 1.. {
            let batch = step(&mut table, number);
            table.write(&client, &batch).await;
            count.store(number, SeqCst);
        }
    };
    let back_up = async {
        until_true("all exist", async || !counts().contains(&0)).await;
        let mut faults = quick();
        (faults.all.unavailable_share, faults.all.late_put_share) = (0.03, 0.02);
        cluster.set_faults(&faults).await.unwrap();
        let (line, mut backups) = (format!("backup --to {archive}"), Vec::new());
        for victim in [1, 2] {
            let (before, node) = (counts(), cluster.node(victim));
            let (ran, restarted) = tokio::join!(tool(&cluster, &line), node.restart());
            restarted.unwrap();
            backups.push((time_of(&ran.ok()).to_owned(), before, counts()));
        }
        backups
    };
    let backups = tokio::select! {
        _ = futures::future::join_all(names.iter().zip(&acknowledged).map(write)) => unreachable!(),
        backups = back_up => backups,
    };
    cluster.bucket().kill().await;
    cluster.bucket().wipe().unwrap();
    drop(cluster);

    let cluster = start(1).await;
    let client = cluster.client(0);
    for (time, before, after) in backups {
        tool(&cluster, &format!("restore --from {archive} --at {time}")).await.ok();
        for (index, name) in names.iter().enumerate() {
            let mut table = Table::new(name, 256);
            let last = table.export(&client).await.into_values().max().unwrap();
            assert!((before[index]..=after[index] + 1).contains(&last), "{name} is as of {last}");
            (1..=last).for_each(|number| drop(step(&mut table, number)));
            table.upsert(&client, [0], 0).await;
            table.check(&client).await;
            // The next restore finds the name deleted, and open on the node.
            table.delete_namespace(&client).await;
        }
    }
    tool(&cluster, "verify").await.ok();
}

#[tokio::test]
async fn a_second_backup_copies_only_what_changed_and_settings_and_holds_come_back() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let (mut matter, mut other) = (Table::new("matter", 8), Table::new("other", 8));
    matter.upsert(&client, 0..500, 1).await;
    other.upsert(&client, 0..500, 1).await;
    let hold = Table { name: "hold".into(), ..matter.clone() };
    hold.write(&client, &json!({"branch_from_namespace": "matter", "read_only": true})).await;
    let settings = json!({"retention_seconds": 7200, "pinning": {"replicas": 1}});
    patch(&client, "matter", "metadata", settings).await;
    patch(&client, "matter", "purge", json!({"within_seconds": 4000})).await;
    hold.until_indexed(&client).await;
    // With no indexer, nothing but a client changes a namespace.
    cluster.indexer(0).terminate().await;
    let back_up = async || tool(&cluster, &format!("backup --to {archive}")).await.ok();
    until_true("it is at rest", async || back_up().await.stdout.contains("0 changed. Copied 0 B"))
        .await;
    let first = files(&folder.0.path().join("data"));
    other.upsert(&client, [7], 2).await;
    back_up().await;
    let mut added = files(&folder.0.path().join("data"));
    added.retain(|path, _| !first.contains_key(path));
    assert!(added.keys().all(|path| path.parent().unwrap().ends_with("other")), "{added:?}");
    assert!(added.len() == 2 && added.values().all(|bytes| bytes.len() < 2000), "{added:?}");

    tool(&cluster, &format!("restore --from {archive} matter")).await.failed("it exists");
    tool(&cluster, &format!("restore --from {archive} absent")).await.failed("does not hold");
    tool(&cluster, &format!("restore --from {archive} --at 2001-01-01")).await.failed("earliest");
    let second = start(1).await;
    tool(&second, &format!("restore --from {archive}")).await.ok();
    let restored = second.client(0);
    for table in [&matter, &other, &hold] {
        table.check(&restored).await;
        let (old, new) = (table.metadata(&client).await, table.metadata(&restored).await);
        for field in ["schema", "created_at", "read_only", "retention_seconds", "branching"] {
            assert_eq!(old[field], new[field], "{field} of {}", table.name);
        }
        assert_eq!(old["pinning"]["replicas"], new["pinning"]["replicas"]);
    }
    let purge = restored.get("/v1/namespaces/matter/purge").await.unwrap().ok().unwrap();
    assert_eq!(purge["within_seconds"], 4000);
    assert_eq!(settled(async || restored.delete("hold").await).await.status, 400);
}

#[tokio::test]
async fn a_command_that_is_killed_loses_nothing_and_is_finished_by_running_it_again() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let mut tables = Vec::from_iter((0..12).map(|it| Table::new(&format!("matter-{it}"), 8)));
    futures::future::join_all(tables.iter_mut().map(|it| it.upsert(&client, 0..50, 1))).await;

    // With so little memory, one object moves at a time. A command is killed when its future is dropped.
    let line = format!("backup --to {archive} --memory 1");
    let has_begun = async || files(folder.0.path()).len() > tables.len() + 1;
    cluster.set_faults(&Faults::default()).await.unwrap();
    tokio::select! {
        ran = tool(&cluster, &line) => drop(ran.ok()),
        () = until_true("it has copied something", has_begun) => {}
    }
    cluster.set_faults(&quick()).await.unwrap();
    let (ran, second) = tokio::join!(tool(&cluster, &line), start(1));
    ran.ok();

    let line = format!("restore --from {archive} --memory 1");
    let has_begun = async || !second.objects("namespaces/").await.unwrap().is_empty();
    tokio::select! {
        ran = tool(&second, &line) => drop(ran.ok()),
        () = until_true("it has uploaded something", has_begun) => {}
    }
    let client = second.client(0);
    for table in &tables {
        if settled(async || client.metadata(&table.name).await).await.status != 404 {
            table.check(&client).await;
        }
    }
    tool(&second, &line).await.ok();
    assert!(tool(&second, &line).await.ok().stdout.contains("12 more had been restored already"));
    tables[0].upsert(&client, [1], 2).await;
    let ran = tool(&second, &line).await.failed("matter-0: NOT RESTORED: it has changed");
    assert!(ran.stdout.contains("11 more had been restored already"));
    futures::future::join_all(tables.iter().map(|table| table.check(&client))).await;
    tool(&second, "verify").await.ok();
}

#[tokio::test]
async fn erasing_a_prefix_removes_what_a_killed_restore_has_uploaded() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let mut table = Table::new("acme-1", 8);
    table.upsert(&client, 0..500, 1).await;
    table.until_indexed(&client).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();

    let line = format!("restore --from {archive} acme-1 --as acme-2");
    let has_rows =
        async || !cluster.objects("namespaces/acme-2/segments/").await.unwrap().is_empty();
    cluster.set_faults(&Faults::default()).await.unwrap();
    tokio::select! {
        ran = tool(&cluster, &line) => drop(ran.ok()),
        () = until_true("it has uploaded a segment", has_rows) => {}
    }
    tool(&cluster, "erase --prefix acme-").await.ok();
    assert!(!has_rows().await);
}

#[tokio::test]
async fn old_backups_and_erased_matters_leave_nothing_behind_but_holds_are_spared() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    for name in ["acme-1", "acme-2", "closed", "other"] {
        let rows = json!({"upsert_rows": [{"id": 1, "text": format!("secret of {name}")}]});
        Table::new(name, 0).write(&client, &rows).await;
    }
    patch(&client, "acme-2", "metadata", json!({"read_only": true})).await;
    let mentions = |text: &str| {
        let has = |bytes: &[u8]| bytes.windows(text.len()).any(|it| it == text.as_bytes());
        files(folder.0.path())
            .iter()
            .any(|(path, it)| has(it) || has(path.as_os_str().as_encoded_bytes()))
    };
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    Table::new("closed", 0).delete_namespace(&client).await;
    tool(&cluster, &format!("backup --to {archive} --keep 1h")).await.ok();
    assert!(mentions("closed"));
    // One that is taken of a part keeps the rest.
    let ran = tool(&cluster, &format!("backup --to {archive} --keep 0 other")).await.ok();
    assert!(
        ran.stdout.contains("holds 3 namespaces") && ran.stdout.contains("Removed 2"),
        "{ran:?}"
    );
    assert!(!mentions("closed") && mentions("acme-1"));

    tool(&cluster, &format!("backups erase --in {archive}")).await.failed("name the namespaces");
    let erase = format!("backups erase --in {archive} --prefix acme-");
    assert!(tool(&cluster, &erase).await.ok().stdout.contains("acme-2: SPARED"));
    assert!(!mentions("acme-1") && mentions("acme-2"));
    tool(&cluster, &format!("{erase} --including-holds")).await.ok();
    assert!(!mentions("acme"));
    let ran = tool(&cluster, &format!("verify --backup {archive}")).await.ok();
    assert!(ran.stdout.starts_with("other: sound"), "{ran:?}");
}

#[tokio::test]
async fn damage_to_a_backup_is_named_is_never_restored_and_is_mended_by_the_next() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    cluster.indexer(0).terminate().await;
    let mut table = Table::new("logged", 8);
    table.upsert(&client, 0..50, 1).await;
    Table::new("indexed", 8).write(&client, &json!({"copy_from_namespace": "logged"})).await;
    tool(&cluster, "backup --to s3://freshet").await.failed("choose a place that is empty");
    tool(&cluster, &format!("backup --to {archive} --bucket s3://freshet/typo"))
        .await
        .failed("no cluster");
    tool(&cluster, &format!("backup --to {archive}")).await.ok();

    let mut stored = files(&folder.0.path().join("data"));
    stored.retain(|path, _| !path.to_string_lossy().contains("/image-"));
    assert_eq!(stored.len(), 2);
    for (path, mut bytes) in stored {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let [file, name] =
            [&*path, path.parent().unwrap()].map(|it| it.file_name().unwrap().to_str().unwrap());
        tool(&cluster, &format!("verify --backup {archive}")).await.failed(file);
        let restore = format!("restore --from {archive} {name} --as {name}-2");
        tool(&cluster, &restore).await.failed(file);
        table.name = format!("{name}-2");
        assert_eq!(settled(async || client.metadata(&table.name).await).await.status, 404);

        std::fs::remove_file(&path).unwrap();
        tool(&cluster, &format!("backup --to {archive}")).await.ok();
        tool(&cluster, &restore).await.ok();
        table.check(&client).await;
    }
}
