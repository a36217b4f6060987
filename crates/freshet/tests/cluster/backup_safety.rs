//! No command destroys the only backup of a namespace, and none passes for more than it did.

use std::path::Path;

use freshet_emulator::{Faults, Profile};
use freshet_model::request::{format_datetime, parse_datetime};
use serde_json::json;

use crate::backups::{files, patch, start, time_of};
use crate::customer_keys;
use crate::fixture::{Cluster, Folder, until_true};
use crate::table::Table;
use crate::tool::tool;

pub async fn create<const COUNT: usize>(cluster: &Cluster, names: [&str; COUNT]) -> [Table; COUNT] {
    let mut tables = names.map(|name| Table::new(name, 8));
    for table in &mut tables {
        table.upsert(&cluster.client(0), 0..50, 1).await;
    }
    tables
}

#[tokio::test]
async fn the_schedule_of_a_lost_cluster_removes_nothing_until_the_new_one_is_restored() {
    let ((lost, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (new.client(0), folder.0.path().display());
    let mut tables = create(&lost, ["absent", "rewritten"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&lost, &scheduled).await.ok();

    // Clients have found the new cluster already.
    let mut impostor = Table::new("rewritten", 8);
    impostor.upsert(&client, [1], 2).await;
    let ran = tool(&new, &scheduled).await.failed("absent: NOT BACKED UP: the cluster lacks it");
    assert!(!ran.failed("rewritten: NOT BACKED UP").stdout.contains("Removed"));
    impostor.delete_namespace(&client).await;
    tool(&new, &scheduled).await.failed("rewritten: NOT BACKED UP");

    tool(&new, &format!("restore --from {archive}")).await.ok();
    futures::future::join_all(tables.iter().map(|table| table.check(&client))).await;
    tool(&new, &format!("backup --to {archive}")).await.ok();
    tables[0].delete_namespace(&client).await;
    let ran = tool(&new, &scheduled).await.ok();
    assert!(
        ran.stdout.contains("holds 1 namespaces") && ran.stdout.contains("Removed 4"),
        "{ran:?}"
    );
}

#[tokio::test]
async fn a_backup_of_no_namespaces_is_sound_but_restores_nothing() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let ran = tool(&cluster, &format!("verify --backup {archive}")).await.ok();
    assert!(ran.stdout.contains("holds no namespaces"), "{ran:?}");
    tool(&cluster, &format!("verify --backup {archive} typo")).await.failed("does not hold");
    tool(&cluster, &format!("restore --from {archive}")).await.failed("holds no");
}

#[tokio::test]
async fn a_restore_drill_gives_its_cluster_no_say_over_the_backups() {
    let ((lost, standby), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (standby.client(0), folder.0.path().display());
    lost.indexer(0).terminate().await;
    let mut tables = create(&lost, ["deleted", "outdated", "rewritten"]).await;
    let (scheduled, restore) =
        (format!("backup --to {archive} --keep 0"), format!("restore --from {archive}"));
    tool(&lost, &scheduled).await.ok();
    tool(&standby, &restore).await.ok();
    let [mut deleted, mut outdated, mut rewritten] = tables.clone();
    deleted.delete_namespace(&client).await;
    rewritten.delete_namespace(&client).await;
    rewritten.upsert(&client, [1], 2).await;
    tables[1].upsert(&lost.client(0), 50..60, 1).await;
    tool(&lost, &scheduled).await.ok();

    tool(&standby, &scheduled).await.failed("3 namespaces failed");
    outdated.delete_namespace(&client).await;
    rewritten.delete_namespace(&client).await;
    tool(&standby, &restore).await.ok();
    futures::future::join_all(tables.iter().map(|table| table.check(&client))).await;
    tool(&standby, &scheduled).await.ok();
}

#[tokio::test]
async fn a_copy_that_was_written_in_a_drill_does_not_replace_a_namespace_that_outlived_it() {
    let ((lost, standby), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let archive = folder.0.path().display();
    lost.indexer(0).terminate().await;
    let [_, written] = create(&lost, ["untouched", "written"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&lost, &scheduled).await.ok();
    tool(&standby, &format!("restore --from {archive}")).await.ok();
    written.clone().delete(&standby.client(0), 0..40).await;
    tool(&lost, &scheduled).await.ok();

    let ran = tool(&standby, &scheduled).await.failed("written: NOT BACKED UP");
    assert!(!format!("{ran:?}").contains("untouched"), "{ran:?}");
    tool(&standby, &format!("restore --from {archive} written --as back")).await.ok();
    Table { name: "back".into(), ..written }.check(&standby.client(0)).await;
}

#[tokio::test]
async fn a_new_cluster_may_go_on_from_an_older_backup() {
    let ((lost, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let archive = folder.0.path().display();
    let [mut table] = create(&lost, ["cases"]).await;
    let first = tool(&lost, &format!("backup --to {archive}")).await.ok();
    table.delete(&lost.client(0), 0..40).await;
    tool(&lost, &format!("backup --to {archive}")).await.ok();
    tool(&new, &format!("restore --from {archive} --at {}", time_of(&first))).await.ok();
    tool(&new, &format!("backup --to {archive}")).await.ok();
    tool(&lost, &format!("backup --to {archive}")).await.failed("cases: NOT BACKED UP");
}

#[tokio::test]
async fn a_damaged_note_of_a_restore_or_a_removal_stops_no_backup() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    create(&cluster, ["cases"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&cluster, &scheduled).await.ok();
    for notes in ["readers", "removals"].map(|it| folder.0.path().join(it)) {
        std::fs::create_dir_all(&notes).unwrap();
        std::fs::write(notes.join("00000000000000ab"), "damaged").unwrap();
        assert!(tool(&cluster, &scheduled).await.ok().stdout.contains("Removed 1"));
        assert!(files(&notes).is_empty());
        tool(&cluster, &format!("verify --backup {archive}")).await.ok();
    }
}

/// Damages the last piece of a segment at `offset`, and says how many objects `verify` names. That piece must be one.
async fn pieces_named_after_damage_at(offset: usize) -> usize {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let mut table = Table::new("cases", 1024);
    table.upsert(&client, 0..3000, 1).await;
    table.until_indexed(&client).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let mut pieces = files(folder.0.path());
    pieces.retain(|path, _| path.to_str().unwrap().contains("/segment-"));
    let (last, mut bytes) = pieces.pop_last().unwrap();
    assert!(!pieces.is_empty());
    bytes[offset] ^= 1;
    std::fs::write(&last, bytes).unwrap();
    let named = format!("{}:", last.file_name().unwrap().display());
    let ran = tool(&cluster, &format!("verify --backup {archive}")).await.failed(&named);
    ran.stdout.matches("/segment-").count()
}

#[tokio::test]
async fn verify_names_the_damaged_piece_of_a_large_file() {
    assert_eq!(pieces_named_after_damage_at(3 << 20).await, 1);
}

#[tokio::test]
async fn verify_names_only_the_damaged_piece_of_a_block_that_spans_two() {
    assert_eq!(pieces_named_after_damage_at(0).await, 1);
}

#[tokio::test]
async fn a_damaged_catalog_is_named_and_costs_no_namespace_its_backups() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    let [_, other] = create(&cluster, ["acme-1", "other"]).await;
    for _ in 0..2 {
        tool(&cluster, &format!("backup --to {archive}")).await.ok();
    }
    let (newest, mut bytes) = files(&folder.0.path().join("catalogs")).pop_last().unwrap();
    bytes[30] ^= 1;
    std::fs::write(&newest, bytes).unwrap();

    let partial = format!("backup --to {archive} --prefix acme- --keep 0");
    tool(&cluster, &partial).await.failed(newest.file_name().unwrap().to_str().unwrap());
    std::fs::remove_file(newest).unwrap();
    assert!(tool(&cluster, &partial).await.ok().stdout.contains("Removed 2"));
    tool(&cluster, &format!("restore --from {archive} other --as back")).await.ok();
    Table { name: "back".into(), ..other }.check(&cluster.client(0)).await;
}

#[tokio::test]
async fn the_time_of_a_damaged_catalog_that_was_deleted_gives_no_older_backup() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    create(&cluster, ["cases"]).await;
    let backup = format!("backup --to {archive}");
    tool(&cluster, &backup).await.ok();
    let second = tool(&cluster, &backup).await.ok();
    let (catalog, _) = files(&folder.0.path().join("catalogs")).pop_last().unwrap();
    std::fs::write(&catalog, "rubbish").unwrap();
    tool(&cluster, &backup).await.failed("the backup is saved");
    std::fs::remove_file(catalog).unwrap();
    let verify = format!("verify --backup {archive} --at {}", time_of(&second));
    tool(&cluster, &verify).await.failed("have been removed");
}

#[tokio::test]
async fn a_damaged_catalog_hides_no_gap_before_it() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    create(&cluster, ["cases"]).await;
    let back_up = async || tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let (first, second, _) = (back_up().await, back_up().await, back_up().await);
    let mut catalogs = files(&folder.0.path().join("catalogs"));
    std::fs::write(catalogs.pop_last().unwrap().0, "rubbish").unwrap();
    std::fs::remove_file(catalogs.pop_last().unwrap().0).unwrap();
    let restore = format!("restore --from {archive} cases --as back --at");
    tool(&cluster, &format!("{restore} {}", time_of(&second))).await.failed("have been removed");
    tool(&cluster, &format!("{restore} {}", time_of(&first))).await.ok();
}

#[tokio::test]
async fn a_lost_image_hides_no_file_from_keep_or_from_an_erasure() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let stored = || files(&folder.0.path().join("data")).into_keys();
    let lose_images = || {
        let mut images = stored().filter(|it| it.to_string_lossy().contains("/image-"));
        images.try_for_each(std::fs::remove_file).unwrap();
    };
    let [mut table] = create(&cluster, ["docs.versions"]).await;
    let backup = format!("backup --to {archive} --keep 0");
    tool(&cluster, &backup).await.ok();
    let mut old = stored();
    lose_images();
    table.delete_namespace(&client).await;
    table.upsert(&client, [1], 2).await;
    tool(&cluster, &backup).await.ok();
    assert_eq!(old.find(|it| it.exists()), None);

    lose_images();
    tool(&cluster, &format!("backups erase --in {archive} docs.versions")).await.ok();
    assert_eq!(stored().next(), None);
}

#[tokio::test]
async fn a_name_that_has_only_had_a_refused_request_matches_nothing() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let clash = r#"{"upsert_rows":[{"id":1,"a":1},{"id":2,"a":"x"}]}"#;
    for (method, body, status) in [("POST", clash, 400), ("DELETE", "", 404)] {
        let client = cluster.client(0).with_header("idempotency-key", method);
        let reply = crate::access::send(&client, method, "/v2/namespaces/typo", body).await;
        assert_eq!(reply.status, status);
        let backup = format!("backup --to {} typo", folder.0.path().display());
        tool(&cluster, &backup).await.failed("typo");
    }
}

#[tokio::test]
async fn a_name_or_a_prefix_that_matches_nothing_fails_every_command() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    create(&cluster, ["birch-1"]).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    for command in ["backup --to", "restore --from", "backups list --in", "backups erase --in"] {
        for chosen in ["brich-1", "--prefix brich-", "birch-1 --prefix brich-"] {
            tool(&cluster, &format!("{command} {archive} {chosen}")).await.failed("brich-");
        }
    }
}

#[tokio::test]
async fn a_killed_restore_is_finished_from_its_own_backup_though_the_schedule_has_run() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    cluster.indexer(0).terminate().await;
    let tables = create(&cluster, ["acme-1", "acme-2", "acme-3", "acme-4"]).await;
    let first = tool(&cluster, &format!("backup --to {archive}")).await.ok();
    for mut table in tables.clone() {
        table.delete_namespace(&client).await;
    }
    let restore = format!("restore --from {archive} --prefix acme- --memory 1");
    let has_begun = async || {
        format!("{:?}", cluster.objects("namespaces/").await.unwrap()).contains("/segments/")
    };
    cluster.set_faults(&Faults::default()).await.unwrap();
    tokio::select! {
        ran = tool(&cluster, &restore) => panic!("it ended too soon: {ran:?}"),
        () = until_true("it has uploaded something", has_begun) => {}
    }
    tool(&cluster, &format!("backup --to {archive} --keep 0")).await.ok();
    assert!(tool(&cluster, &restore).await.ok().stdout.contains(time_of(&first)));
    futures::future::join_all(tables.iter().map(|table| table.check(&client))).await;
    let ran = tool(&cluster, &format!("backup --to {archive} --keep 0")).await.ok();
    assert!(ran.stdout.contains("Removed 2"), "{ran:?}");
}

#[tokio::test]
async fn a_restore_that_failed_does_not_choose_the_backup_for_a_later_accident() {
    let cluster = start(1).await;
    let client = cluster.client(0);
    let (scheduled, restore) =
        ("backup --to s3://freshet/kept", "restore --from s3://freshet/kept");
    let mut table = customer_keys::create(&client, "cases", "key-1").await;
    table.until_indexed(&client).await;
    tool(&cluster, scheduled).await.ok();
    table.delete_namespace(&client).await;
    customer_keys::revoke(&cluster, &["key-2"]).await;
    for chosen in ["cases", "cases --as other"] {
        let line = format!("{restore} {chosen} --rekey key-1=key-2");
        tool(&cluster, &line).await.failed("NOT RESTORED");
    }

    table.upsert(&client, 0..50, 2).await;
    let later = tool(&cluster, scheduled).await.ok();
    table.clone().delete_namespace(&client).await;
    for chosen in ["cases", "cases --as other", "cases"] {
        tool(&cluster, &format!("{restore} {chosen}")).await.failed("Choose one with --at");
        tool(&cluster, scheduled).await.ok();
    }
    tool(&cluster, &format!("{restore} cases --at {}", time_of(&later))).await.ok();
    table.check(&client).await;
}

/// Kills the `restore` as soon as it has chosen its backup.
async fn cancel(cluster: &Cluster, restore: &str) {
    let all =
        Profile { key_contains: "/segments/".into(), unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..Faults::default() }).await.unwrap();
    let has_begun = async || !cluster.objects("restores/").await.unwrap().is_empty();
    tokio::select! {
        ran = tool(cluster, restore) => panic!("it ended too soon: {ran:?}"),
        () = until_true("it has chosen", has_begun) => {}
    }
    cluster.set_faults(&Faults::default()).await.unwrap();
}

#[tokio::test]
async fn a_restore_that_was_cancelled_does_not_choose_the_backup_for_a_later_one() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    let [mut table] = create(&cluster, ["cases"]).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let restore = format!("restore --from {archive} cases --as back");
    cancel(&cluster, &restore).await;
    table.upsert(&cluster.client(0), 50..60, 1).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    tool(&cluster, &restore).await.failed("Choose one with --at");
}

#[tokio::test]
async fn a_spared_backup_does_not_stand_in_for_a_later_one_that_was_removed() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    let [table] = create(&cluster, ["cases"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    let first = tool(&cluster, &scheduled).await.ok();
    let soon_after = format_datetime(parse_datetime(time_of(&first)).unwrap() + 1);
    let restore = format!("restore --from {archive} cases");
    let drill = format!("{restore} --as drill --at {soon_after}");
    cancel(&cluster, &drill).await;
    table.clone().delete(&cluster.client(0), 0..40).await;
    let wanted = tool(&cluster, &scheduled).await.ok();
    tool(&cluster, &scheduled).await.ok();

    for command in [format!("{restore} --as back"), format!("verify --backup {archive}")] {
        tool(&cluster, &format!("{command} --at {}", time_of(&wanted))).await.failed("removed");
        tool(&cluster, &format!("{command} --at {}", time_of(&first))).await.ok();
    }
    tool(&cluster, &drill).await.ok();
    Table { name: "drill".into(), ..table }.check(&cluster.client(0)).await;
}

#[tokio::test]
async fn a_url_that_lacks_a_slash_is_not_taken_for_a_folder() {
    tool(&start(1).await, "backups list --in s3:/freshet/kept").await.failed("s3://freshet/kept");
}

#[tokio::test]
async fn a_rekey_that_matches_nothing_is_an_error() {
    let cluster = start(1).await;
    customer_keys::create(&cluster.client(0), "cases", "key-1").await;
    tool(&cluster, "backup --to s3://freshet/kept --rekey kye-1=key-2").await.failed("kye-1");
    let restore = "restore --from s3://freshet/kept cases --as back";
    tool(&cluster, &format!("{restore} --rekey kye-1=key-2")).await.failed("kye-1");
    let ran = tool(&cluster, &format!("{restore} --rekey key-1=key-2 --rekey *=default")).await;
    assert!(ran.ok().stdout.contains("Restored 1 "));
}

#[tokio::test]
async fn a_backup_of_a_write_that_stays_half_stored_is_saved_and_fails() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let [mut table] = create(&cluster, ["cases"]).await;
    table.until_indexed(&client).await;
    let log = async || cluster.objects("namespaces/cases/log/").await.unwrap();
    let (before, key_contains) = (log().await, "/log/mirror/".into());
    let all = Profile { key_contains, unavailable_share: 1.0, ..Profile::default() };
    cluster.set_faults(&Faults { all, ..tool_unharmed() }).await.unwrap();
    let back_up = async {
        let is_stored = async || log().await.keys().any(|key| !before.contains_key(key));
        until_true("one key is stored", is_stored).await;
        tool(&cluster, &format!("backup --to {archive}")).await
    };
    let ran = tokio::select! {
        _ = table.upsert(&client, [1], 2) => panic!("it was acknowledged"),
        ran = back_up => ran,
    };
    assert!(ran.failed("cases: UNSETTLED").stdout.contains("holds 1 namespaces"));
}

fn tool_unharmed() -> Faults {
    Faults { clients: [("tool".into(), Profile::default())].into(), ..Faults::default() }
}

#[tokio::test]
async fn a_name_of_128_capitals_is_backed_up_to_a_folder() {
    let (cluster, folder, name) = (start(1).await, Folder::new(), "A".repeat(128));
    let archive = folder.0.path().display();
    let [table] = create(&cluster, [&name]).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    tool(&cluster, &format!("restore --from {archive} {name} --as back")).await.ok();
    Table { name: "back".into(), ..table }.check(&cluster.client(0)).await;
}

/// The fixture has two backups. In the first, `Cases` has a segment with "a lease" and "a merger", `hold` is a legal
/// hold of that, and `docs.versions` has "a draft". By the second, the log of `Cases` has replaced the merger by "a will".
#[tokio::test]
async fn an_archive_of_f7ab0146_is_restored_and_erased_from_but_not_added_to() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/archive-f7ab0146");
    for (path, bytes) in files(&fixture) {
        let copy = folder.0.path().join(path.strip_prefix(&fixture).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::write(copy, bytes).unwrap();
    }
    let run = async |line: &str| tool(&cluster, line).await.ok().stdout;
    let texts = async |name: &str| {
        let rows = run(&format!("export {name}")).await;
        let all = ["a lease", "a merger", "a will", "a draft", "a deed"];
        Vec::from_iter(all.into_iter().filter(|text| rows.contains(text)))
    };
    let listing = run(&format!("backups list --in {archive}")).await;
    let first = listing.lines().nth(1).unwrap().split(' ').next().unwrap();
    tool(&cluster, &format!("backup --to {archive} --keep 0")).await.failed("to a new place");
    run(&format!("restore --from {archive}")).await;
    assert_eq!(texts("Cases").await, ["a lease", "a will"]);
    assert_eq!(texts("hold").await, ["a lease", "a merger"]);
    assert_eq!(texts("docs.versions").await, ["a draft"]);

    let deed = json!({"upsert_rows": [{"id": 4, "text": "a deed"}]});
    Table::new("Cases", 0).write(&cluster.client(0), &deed).await;
    tool(&cluster, &format!("backup --to {archive} --keep 0")).await.failed("to a new place");
    run(&format!("restore --from {archive} Cases --as first --at {first}")).await;
    assert_eq!(texts("first").await, ["a lease", "a merger"]);
    run(&format!("backups erase --in {archive} docs.versions")).await;
    assert!(!format!("{:?}", files(folder.0.path()).keys()).contains("docs"));
    run(&format!("verify --backup {archive}")).await;
    let new = Folder::new();
    run(&format!("backup --to {}", new.0.path().display())).await;
    run(&format!("restore --from {} Cases --as last", new.0.path().display())).await;
    assert_eq!(texts("last").await, ["a lease", "a will", "a deed"]);
}

#[tokio::test]
async fn a_refused_write_does_not_fail_a_restore_that_is_repeated() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    cluster.indexer(0).terminate().await;
    create(&cluster, ["cases"]).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let restore = format!("restore --from {archive} cases --as back");
    tool(&cluster, &restore).await.ok();
    let (client, write) =
        (cluster.client(0).with_header("idempotency-key", "k"), r#"{"deletes":["text"]}"#);
    let refusal =
        crate::fixture::settled(async || client.send("POST", "/v2/namespaces/back", write).await);
    assert_eq!(refusal.await.status, 400);
    tool(&cluster, &restore).await.ok();
}

#[tokio::test]
async fn a_large_segment_is_restored_over_a_slow_link() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let mut table = Table::new("cases", 2048);
    table.upsert(&client, 0..4200, 1).await;
    table.until_indexed(&client).await;
    let segments = cluster.objects("namespaces/cases/segments/").await.unwrap();
    assert!(segments.values().any(|bytes| *bytes >= freshet_bucket::LARGE_PUT_BYTES as u64));
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let slow = Profile { link_mb_s: Some(2.5), ..Profile::default() };
    cluster
        .set_faults(&Faults { clients: [("tool".into(), slow)].into(), ..Faults::default() })
        .await
        .unwrap();
    tool(&cluster, &format!("restore --from {archive} cases --as back")).await.ok();
    assert_eq!(client.metadata("back").await.unwrap().ok().unwrap()["approx_row_count"], 4200);
}

#[tokio::test]
async fn a_restore_sends_no_part_twice_over_a_slow_link() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let mut table = Table::new("cases", 2048);
    table.upsert(&client, 0..4200, 1).await;
    table.until_indexed(&client).await;
    tool(&cluster, &format!("backup --to {archive}")).await.ok();
    let slow = Profile { link_mb_s: Some(2.5), ..Profile::default() };
    let faults = Faults { clients: [("tool".into(), slow)].into(), ..Faults::default() };
    cluster.set_faults(&faults).await.unwrap();
    let puts =
        async || cluster.stats().await.unwrap().all.of(freshet_emulator::KeyKind::Segments).put;
    let before = puts().await;
    tool(&cluster, &format!("restore --from {archive} cases --as back")).await.ok();
    let sent = puts().await - before;
    let stored: u64 = cluster.objects("namespaces/back/segments/").await.unwrap().values().sum();
    assert!(stored >= freshet_bucket::LARGE_PUT_BYTES as u64);
    // Beside its parts, an upload has a beginning, a note and an end.
    assert!(sent <= stored.div_ceil(8 << 20) + 3, "it sent {sent} PUTs for {stored} bytes");
}

#[tokio::test]
async fn a_restore_fails_for_a_drills_copy_that_has_changed_since() {
    let ((lost, standby), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (standby.client(0), folder.0.path().display());
    let [_, read, mut written] = create(&lost, ["locked", "queried", "written"]).await;
    tool(&lost, &format!("backup --to {archive}")).await.ok();
    let restore = format!("restore --from {archive}");
    tool(&standby, &restore).await.ok();
    read.check(&client).await;
    written.delete(&client, 0..40).await;
    patch(&client, "locked", "metadata", json!({"read_only": true})).await;
    for _ in 0..2 {
        let ran = tool(&standby, &restore).await.failed("written: NOT RESTORED: it has changed");
        assert!(ran.failed("locked: NOT RESTORED").stdout.contains("1 more had been restored"));
        written.until_indexed(&client).await;
    }
}
