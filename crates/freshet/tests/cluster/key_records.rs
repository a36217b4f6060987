//! Neither a pause nor the loss of an entry lets a key reach what it may not, or orphans a tenant.

use futures::future::join_all;
use serde_json::json;

use crate::access::Tenants;
use crate::fixture::{Folder, settled, until_true};
use crate::key_lifecycle::{ids, run};
use crate::tool::tool;

async fn until_noted(tenants: &Tenants, folder: &str, count: usize) {
    let is_noted = async || tenants.cluster.objects(folder).await.unwrap().len() == count;
    until_true("the bucket has the notes", is_noted).await;
}

#[tokio::test]
async fn a_deleted_entrys_prefix_stays_closed_after_every_node_has_restarted() {
    let tenants = Tenants::start().await;
    let acme = tenants.mint_earlier("acme --access write --prefix acme-").await;
    let alone = std::fs::read(tenants.file()).unwrap();
    let labs = tenants.mint_earlier("labs --access write --prefix acme-labs-").await;
    tenants.create(&["acme-deals", "acme-labs-deals"]).await;
    until_noted(&tenants, "prefixes/", 2).await;
    std::fs::write(tenants.file(), alone).unwrap();
    tenants.until_status(&labs, 401).await;
    tenants.cluster.restart_nodes(|_| {}).await;
    let (client, all) = (tenants.client(0, &acme), json!({"top_k": 1}));
    for (name, status) in [("acme-deals", 200), ("acme-labs-deals", 403)] {
        assert_eq!(settled(async || client.query(name, &all).await).await.status, status);
    }
}

#[tokio::test]
async fn the_bucket_and_its_backups_say_whose_a_tenant_is_once_the_key_file_is_lost() {
    let (tenants, archive) = (Tenants::start().await, Folder::new());
    let key = tenants.mint_as_given("Müller/Söhne --access write").await;
    let (client, row) = (tenants.client(0, &key), json!({"upsert_rows": [{"id": 7}]}).to_string());
    settled(async || client.send("POST", "/v2/namespaces/deals", row.clone()).await)
        .await
        .ok()
        .unwrap();
    until_noted(&tenants, "tenants/", 1).await;
    std::fs::write(tenants.file(), "").unwrap();
    let archive = archive.0.path().display();
    tool(&tenants.cluster, &format!("backup --to {archive}")).await.ok();

    let listed = tool(&tenants.cluster, "keys tenants").await.ok().stdout;
    assert_eq!(
        run(&tenants.file(), &format!("keys tenants --bucket {archive}")),
        Ok(listed.clone())
    );
    let [name, id] = Vec::from_iter(listed.lines().last().unwrap().split_whitespace())[..] else {
        panic!("{listed}")
    };
    assert_eq!(name, "Müller/Söhne");
    let again = tenants.mint_as_given(&format!("{name} --access read --tenant {id}")).await;
    let (client, all) = (tenants.client(0, &again), json!({"top_k": 1}));
    let found = settled(async || client.query("deals", &all).await).await.ok().unwrap();
    assert_eq!(found["rows"][0]["id"], 7);
}

#[tokio::test]
async fn a_node_that_wakes_refuses_a_key_that_was_revoked_during_its_pause() {
    let tenants = Tenants::start().await;
    let node = tenants.cluster.node(1);
    for _ in 0..3 {
        let key = tenants.mint_as_given("leaked --access read --new-tenant").await;
        let clients = Vec::from_iter((0..16).map(|_| tenants.client(1, &key)));
        let ask =
            || join_all(clients.iter().map(async |it| it.get("/nothing").await.unwrap().status));
        // Their connections stay open.
        assert_eq!(ask().await, [404; 16]);
        node.pause();
        let id = ids(&run(&tenants.file(), "keys list").unwrap()).pop().unwrap();
        run(&tenants.file(), &format!("keys revoke {id}")).unwrap();
        let waking = async {
            tokio::time::sleep(std::time::Duration::from_millis(2_500)).await;
            node.resume();
        };
        assert_eq!(tokio::join!(ask(), waking).0, [401; 16]);
    }
}

#[test]
fn a_revocation_reaches_a_key_file_that_is_mounted_by_itself() {
    let folder = Folder::new();
    let [file, mounted] = ["keys.toml", "mounted.toml"].map(|it| folder.0.path().join(it));
    for access in ["read", "write", "admin"] {
        run(&file, &format!("key {access}er --access {access}")).unwrap();
    }
    // As a mount does, it leads to the file whatever becomes of its name.
    std::fs::hard_link(&file, &mounted).unwrap();
    for (count, id) in ids(&run(&file, "keys list").unwrap()).iter().enumerate() {
        run(&file, &format!("keys revoke {id}")).unwrap();
        assert_eq!(run(&mounted, "keys list").unwrap().matches("revoked").count(), count + 1);
    }
}
