//! What a backup believes of a cluster when the archive is damaged, or does not say whose it is.

use std::path::PathBuf;

use freshet_backup::Catalog;
use freshet_format::envelope;
use serde_json::json;

use crate::backup_safety::create;
use crate::backups::{files, start, time_of};
use crate::fixture::Folder;
use crate::table::Table;
use crate::tool::tool;

/// The files of `name` in the archive whose names begin with `kind`.
fn stored(folder: &Folder, name: &str, kind: &str) -> Vec<PathBuf> {
    let paths = files(&folder.0.path().join("data").join(name)).into_keys();
    paths.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with(kind)).collect()
}

fn lose(folder: &Folder, name: &str, kind: &str) {
    stored(folder, name, kind).iter().try_for_each(std::fs::remove_file).unwrap();
}

/// Gives every catalog the lines of heads that were last claimed before `format-7`, and so have no origin.
fn remove_marks(folder: &Folder) {
    for (path, bytes) in files(&folder.0.path().join("catalogs")) {
        let text = serde_json::to_string(&envelope::decode::<Catalog>(&bytes).unwrap()).unwrap();
        let text = text.replace("\"origin\"", "\"_\"");
        std::fs::write(path, envelope::encode(&serde_json::from_str::<Catalog>(&text).unwrap()))
            .unwrap();
    }
}

#[tokio::test]
async fn a_damaged_image_does_not_let_a_new_cluster_remove_the_sound_backups() {
    let ((lost, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (new.client(0), folder.0.path().display());
    let [table, _] = create(&lost, ["cases", "other"]).await;
    let first = tool(&lost, &format!("backup --to {archive}")).await.ok();
    let sound = stored(&folder, "cases", "image-");
    table.clone().upsert(&lost.client(0), [50], 1).await;
    tool(&lost, &format!("backup --to {archive}")).await.ok();
    for image in stored(&folder, "cases", "image-").iter().filter(|it| !sound.contains(it)) {
        std::fs::write(image, "rubbish").unwrap();
    }

    tool(&new, &format!("restore --from {archive}")).await.failed("cases: NOT RESTORED");
    Table::new("cases", 8).upsert(&client, [1], 2).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    let verify = format!("verify --backup {archive} --at {}", time_of(&first));
    tool(&new, &scheduled).await.failed("cases: NOT BACKED UP");
    tool(&new, &verify).await.ok();
    let ran = tool(&new, &format!("{scheduled} other")).await;
    tool(&new, &verify).await.ok();
    ran.failed("No backup is removed");
}

#[tokio::test]
async fn only_the_original_cluster_deletes_or_replaces_what_an_earlier_build_backed_up() {
    let ((original, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let archive = folder.0.path().display();
    let [mut deleted, mut replaced, _] = create(&original, ["deleted", "replaced", "kept"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&original, &scheduled).await.ok();
    remove_marks(&folder);
    create(&new, ["deleted", "replaced"]).await;
    for client in [original.client(0), new.client(0)] {
        deleted.delete_namespace(&client).await;
        replaced.delete_namespace(&client).await;
        replaced.upsert(&client, [1], 2).await;
    }

    tool(&new, &format!("restore --from {archive} kept")).await.ok();
    tool(&new, &format!("{scheduled} deleted replaced")).await.failed("2 namespaces failed");
    let ran = tool(&original, &scheduled).await.ok();
    assert!(ran.stdout.contains("holds 2 ") && ran.stdout.contains("Removed 2 "), "{ran:?}");
}

#[tokio::test]
async fn a_namespace_is_backed_up_again_though_an_earlier_builds_image_is_lost() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let archive = folder.0.path().display();
    cluster.indexer(0).terminate().await;
    let scheduled = format!("backup --to {archive} --keep 0");
    // Alone it is known by its files. Once those have gone too, another namespace must vouch for the cluster.
    for (name, lost) in [("cases", "image-"), ("other", "")] {
        create(&cluster, [name]).await;
        tool(&cluster, &scheduled).await.ok();
        remove_marks(&folder);
        lose(&folder, "cases", lost);
        tool(&cluster, &scheduled).await.ok();
        tool(&cluster, &format!("verify --backup {archive}")).await.ok();
    }
}

#[tokio::test]
async fn a_restored_namespace_is_backed_up_though_the_image_that_it_came_from_is_lost() {
    let ((lost, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let archive = folder.0.path().display();
    create(&lost, ["cases"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&lost, &scheduled).await.ok();
    tool(&new, &format!("restore --from {archive}")).await.ok();
    lose(&folder, "cases", "");
    tool(&new, &scheduled).await.ok();
    tool(&new, &format!("verify --backup {archive}")).await.ok();
}

#[tokio::test]
async fn a_new_branch_of_a_template_does_not_pass_for_a_lost_one() {
    let ((lost, new), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let archive = folder.0.path().display();
    let [template] = create(&lost, ["template"]).await;
    template.until_indexed(&lost.client(0)).await;
    let (cases, branch) = (Table::new("cases", 8), json!({"branch_from_namespace": "template"}));
    cases.write(&lost.client(0), &branch).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&lost, &scheduled).await.ok();
    remove_marks(&folder);
    lose(&folder, "cases", "image-");

    tool(&new, &format!("restore --from {archive} template")).await.ok();
    cases.write(&new.client(0), &branch).await;
    let ran = tool(&new, &scheduled).await.failed("cases: NOT BACKED UP");
    assert!(!ran.stdout.contains("Removed"), "{ran:?}");
}

#[tokio::test]
async fn a_backup_of_one_tenant_gives_its_cluster_no_say_over_another_clusters_namespace() {
    let ((first, second), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (second.client(0), folder.0.path().display());
    let [_, mut drilled] = create(&first, ["unrelated", "drilled"]).await;
    create(&second, ["acme-1", "unrelated"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&first, &scheduled).await.ok();
    tool(&second, &format!("{scheduled} --prefix acme-")).await.ok();
    remove_marks(&folder);
    tool(&second, &format!("restore --from {archive} drilled")).await.ok();
    drilled.delete_namespace(&client).await;
    tool(&second, &format!("{scheduled} --prefix acme-")).await.ok();
    tool(&second, &scheduled).await.failed("2 namespaces failed");
}

#[tokio::test]
async fn deletions_and_restores_between_backups_of_some_tenants_stop_none() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let [_, mut before, mut after, mut replaced] =
        create(&cluster, ["acme-1", "before", "after", "replaced"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&cluster, &scheduled).await.ok();
    before.delete_namespace(&client).await;
    tool(&cluster, &format!("restore --from {archive} before")).await.ok();
    before.delete_namespace(&client).await;
    replaced.delete_namespace(&client).await;
    tool(&cluster, &format!("restore --from {archive} acme-1 --as replaced")).await.ok();
    tool(&cluster, &format!("{scheduled} --prefix acme-")).await.ok();
    after.delete_namespace(&client).await;
    after.upsert(&client, [1], 2).await;
    let ran = tool(&cluster, &scheduled).await.ok();
    assert!(ran.stdout.contains("holds 3 ") && ran.stdout.contains("Removed 1 "), "{ran:?}");
}

#[tokio::test]
async fn a_drill_takes_no_backups_from_the_cluster_that_shares_the_archive() {
    let ((first, second), folder) = (tokio::join!(start(1), start(1)), Folder::new());
    let (client, archive) = (second.client(0), folder.0.path().display());
    let [_, mut rewritten] = create(&first, ["a-held", "a-rewritten"]).await;
    create(&second, ["b-1"]).await;
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&first, &scheduled).await.ok();
    tool(&second, &format!("{scheduled} --prefix b-")).await.ok();
    remove_marks(&folder);
    tool(&second, &format!("restore --from {archive} --prefix a-")).await.ok();
    rewritten.delete_namespace(&client).await;
    rewritten.upsert(&client, [1], 2).await;
    tool(&second, &format!("{scheduled} --prefix b-")).await.ok();
    tool(&first, &format!("{scheduled} --prefix a-")).await.ok();
}

#[tokio::test]
async fn a_namespace_that_was_undeleted_does_not_show_whose_an_earlier_builds_archive_is() {
    let (cluster, folder) = (start(1).await, Folder::new());
    let (client, archive) = (cluster.client(0), folder.0.path().display());
    let [mut undeleted, mut deleted] = create(&cluster, ["undeleted", "deleted"]).await;
    let retention = json!({"retention_seconds": 3600}).to_string();
    client
        .send("PATCH", "/v1/namespaces/undeleted/metadata", retention)
        .await
        .unwrap()
        .ok()
        .unwrap();
    let scheduled = format!("backup --to {archive} --keep 0");
    tool(&cluster, &scheduled).await.ok();
    remove_marks(&folder);
    undeleted.delete_namespace(&client).await;
    deleted.delete_namespace(&client).await;
    client.send("POST", "/v1/namespaces/undeleted/undelete", "{}").await.unwrap().ok().unwrap();
    // Its head is now like that of a copy which an earlier build restored, and which was undeleted.
    let ran = tool(&cluster, &scheduled).await.failed("deleted: NOT BACKED UP");
    assert!(!ran.stdout.contains("Removed"), "{ran:?}");
}
