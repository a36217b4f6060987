//! Objects that another version wrote are refused as such, and are left as they are.

use std::collections::BTreeMap;

use crate::fixture::Cluster;
use crate::table::page_from;
use crate::tool::tool;
use crate::verify::{keys, plant, read, stilled};

/// These two were written in the first format.
const OLD_ROSTER: &[u8] = include_bytes!("../fixtures/roster-0.1.bin");
const OLD_HEAD: &[u8] = include_bytes!("../fixtures/head-0.1.bin");

async fn namespace_objects(cluster: &Cluster) -> BTreeMap<String, u64> {
    cluster.objects("namespaces/").await.unwrap()
}

/// The same envelope, with a header that requires a feature which no build has.
fn from_the_future(envelope: &[u8]) -> Vec<u8> {
    let (prefix, rest) = envelope.split_at(6);
    let rest = match rest.strip_prefix(b"\x81\xa8requires") {
        // In MessagePack, a short list of short strings.
        Some(list) => {
            (0..list[0] & 0xf).fold(&list[1..], |it, _| &it[1 + usize::from(it[0] & 0x1f)..])
        }
        None => rest.strip_prefix(b"\x80").unwrap(),
    };
    let bytes = [prefix, b"\x81\xa8requires\x91\xa8teleport", &rest[..rest.len() - 4]].concat();
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

async fn a_newer_object_is_refused_and_kept(prefix: &str) {
    let (cluster, query) = (stilled().await, page_from(0));
    let key = keys(&cluster, prefix).await.remove(0);
    let sound = read(&cluster, &key).await;
    plant(&cluster, &key, Some(from_the_future(&sound))).await;
    let before = namespace_objects(&cluster).await;

    let report = tool(&cluster, "verify still").await.failed("0 damaged and 1 not checked");
    assert!(report.stdout.contains("written by a newer version"), "{report:?}");
    cluster.start_all().await.unwrap();
    let client = cluster.client(0);
    // A namespace that is merely damaged could be deleted.
    for reply in [client.query("still", &query).await, client.delete("still").await] {
        let reply = reply.unwrap();
        let body = String::from_utf8_lossy(&reply.body);
        assert!(reply.status == 503 && body.contains("written by a newer version"), "{reply:?}");
        assert!(reply.retry_after().is_some());
    }
    assert_eq!(namespace_objects(&cluster).await, before);
    assert_eq!(read(&cluster, &key).await, from_the_future(&sound));

    plant(&cluster, &key, Some(sound)).await;
    let reply = crate::fixture::settled(async || client.query("still", &query).await).await;
    assert_eq!(reply.ok().unwrap()["rows"].as_array().unwrap().len(), 2000);
}

#[tokio::test]
async fn a_newer_head_is_refused_and_kept() {
    a_newer_object_is_refused_and_kept("heads/still").await;
}

#[tokio::test]
async fn a_newer_log_entry_is_refused_and_kept() {
    a_newer_object_is_refused_and_kept("namespaces/still/log/").await;
}

#[tokio::test]
async fn data_from_the_first_release_is_to_be_exported_and_imported() {
    const ADVICE: &str = "Export each namespace from the old cluster with `freshet export`";
    let cluster = Cluster::start(1, &[]).await;
    cluster.node(0).kill().await;
    cluster.indexer(0).kill().await;
    plant(&cluster, "freshet/roster", Some(OLD_ROSTER.into())).await;
    plant(&cluster, "freshet/heads/old", Some(OLD_HEAD.into())).await;

    let refusal = cluster.add_node(&[]).await.err().unwrap().to_string();
    assert!(refusal.contains(ADVICE), "{refusal}");
    tool(&cluster, "verify").await.failed(ADVICE).failed("0 damaged");
    tool(&cluster, "adopt --bucket s3://freshet").await.failed(ADVICE);
    assert_eq!(read(&cluster, "freshet/roster").await, OLD_ROSTER);
}
