//! `freshet serve`: one process on a folder or a bucket, which others may join.

use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_emulator::{Config, Emulator, Faults, Latency, Profile};
use freshet_local::Client;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::fixture::{BINARY, Folder, settled, until, until_true};

struct Running {
    child: Child,
    url: String,
    client: Client,
}

/// It runs in `folder`, and logs there.
fn command(folder: &Path, arguments: &str) -> Command {
    with_arguments(Command::new(BINARY), folder, arguments)
}

/// The same on a new drive of 40 MiB at `drive`, which only it can see.
fn command_on_small_drive(folder: &Path, arguments: &str) -> Command {
    command_on_drive(folder, "size=40m", arguments)
}

fn command_on_drive(folder: &Path, options: &str, arguments: &str) -> Command {
    let script =
        format!(r#"mkdir drive && mount -t tmpfs -o {options} small drive && exec "$0" "$@""#);
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script, BINARY]);
    with_arguments(command, folder, arguments)
}

fn with_arguments(mut command: Command, folder: &Path, arguments: &str) -> Command {
    std::fs::create_dir_all(folder.join("logs")).unwrap();
    let log = std::fs::File::options().append(true).create(true).open(folder.join("logs/all.log"));
    command.current_dir(folder).args(arguments.split(' '));
    command.args(["--listen=127.0.0.1:0", "--threads=2"]).env_clear();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log.unwrap()).kill_on_drop(true);
    command
}

/// Waits for the line that gives the URL after `label`.
async fn start(command: &mut Command, label: &str, key_file: &Path) -> Running {
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    loop {
        let line = lines.next_line().await.unwrap().expect("it ended before it was ready");
        if let Some(url) = line.strip_prefix(label) {
            let bearer = format!("Bearer {}", std::fs::read_to_string(key_file).unwrap().trim());
            let client = Client::new(url).with_header("authorization", &bearer);
            return Running { child, url: url.into(), client };
        }
    }
}

async fn serve(folder: &Path, data: &str) -> Running {
    let mut command = command(folder, &format!("serve --data {data} --stop-with-stdin"));
    start(&mut command, "ready at ", &folder.join(data).join("api-key")).await
}

impl Running {
    async fn stop(mut self) {
        drop(self.child.stdin.take());
        assert!(self.child.wait().await.unwrap().success());
    }

    async fn write(&self, namespace: &str, id: u64) {
        settled(async || self.client.write(namespace, &row(id)).await).await.ok().unwrap();
    }

    async fn ids(&self, namespace: &str) -> Vec<u64> {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 10_000});
        let reply = settled(async || self.client.query(namespace, &query).await).await;
        let rows = reply.ok().unwrap()["rows"].as_array().unwrap().clone();
        rows.iter().map(|row| row["id"].as_u64().unwrap()).collect()
    }

    async fn await_indexing(&self, namespace: &str) {
        until_true("it is indexed", async || {
            let metadata = self.client.metadata(namespace).await.unwrap().ok().unwrap();
            metadata["index"]["status"] == "up-to-date"
        })
        .await;
    }
}

fn row(id: u64) -> Value {
    json!({"distance_metric": "cosine_distance", "upsert_rows": [{"id": id, "vector": [1, id]}]})
}

#[tokio::test]
async fn a_deferred_body_outlasts_a_kill_and_then_leaves_no_file() {
    let folder = Folder::new();
    let Running { mut child, client, .. } = serve(folder.0.path(), "data").await;
    let write = json!({"upsert_rows": [{"id": 1, "note": "privileged ".repeat(300)}]});
    let address = crate::deferred_calls::defer(&client, "POST", "/v2/namespaces/a", &write).await;
    child.kill().await.unwrap();
    let again = serve(folder.0.path(), "data").await;
    settled(async || again.client.get(&address).await).await.ok().unwrap();
    assert_eq!(again.ids("a").await, [1]);
    let spool = folder.0.path().join("data/cache/freshet-bodies");
    until_true("its file is gone", async || spool.read_dir().unwrap().count() == 0).await;
}

#[tokio::test]
async fn every_acknowledged_write_survives_kills_in_the_midst_of_writing() {
    let (folder, next_id) = (Folder::new(), AtomicU64::new(0));
    let mut acknowledged = Vec::new();
    for _ in 0..3 {
        let Running { mut child, client, .. } = serve(folder.0.path(), "data").await;
        let count = AtomicU64::new(0);
        let write_until_killed = async |_| {
            let mut ids = Vec::new();
            loop {
                let id = next_id.fetch_add(1, Relaxed);
                let Ok(reply) = client.write("cases", &row(id)).await else { return ids };
                if reply.status == 200 {
                    ids.push(id);
                    count.fetch_add(1, Relaxed);
                }
            }
        };
        let kill = async {
            until_true("writes are acknowledged", async || count.load(Relaxed) >= 100).await;
            child.kill().await.unwrap();
        };
        acknowledged
            .extend(tokio::join!(join_all((0..8).map(write_until_killed)), kill).0.concat());
    }
    let server = serve(folder.0.path(), "data").await;
    let found = server.ids("cases").await;
    assert!(acknowledged.iter().all(|id| found.contains(id)), "{acknowledged:?} {found:?}");
    server.await_indexing("cases").await;
    assert_eq!(server.ids("cases").await, found);
    server.stop().await;
}

#[tokio::test]
async fn a_folder_is_for_one_server_at_a_time_and_can_be_moved() {
    let folder = Folder::new();
    let folder = folder.0.path();
    let mut server = serve(folder, "old").await;
    server.write("Cases", 1).await;
    server.write("cases", 2).await;
    let stranger = Client::new(&server.url).with_header("authorization", "Bearer guess");
    assert_eq!(stranger.metadata("cases").await.unwrap().status, 401);
    let second = command(folder, "serve --data old").stderr(Stdio::piped()).output().await.unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another `freshet serve`"));

    server.child.kill().await.unwrap();
    std::fs::rename(folder.join("old"), folder.join("new")).unwrap();
    let server = serve(folder, "new").await;
    assert_eq!([server.ids("Cases").await, server.ids("cases").await], [[1], [2]]);
    server.stop().await;
}

#[tokio::test]
async fn a_folder_that_is_moved_under_its_server_is_not_made_again() {
    let folder = Folder::new();
    let [folder, old, new] = ["", "old", "new"].map(|it| folder.0.path().join(it));
    let mut server = serve(&folder, "old").await;
    server.write("cases", 1).await;
    std::fs::rename(&old, &new).unwrap();
    assert_eq!(server.client.write("other", &row(2)).await.unwrap().status, 503);
    assert!(!old.exists());
    std::fs::rename(&new, &old).unwrap();
    server.write("cases", 3).await;

    std::fs::rename(&old, &new).unwrap();
    server.child.kill().await.unwrap();
    let server = serve(&folder, "new").await;
    assert_eq!(server.ids("cases").await, [1, 3]);
    server.stop().await;
}

#[tokio::test]
#[ignore = "needs `unshare`, and the right to use it"]
async fn a_drive_that_rows_have_filled_still_takes_deletions() {
    let folder = Folder::new();
    let (folder, key_file) = (folder.0.path(), folder.0.path().join("key"));
    std::fs::write(&key_file, "a-key-that-is-long-enough-to-be-accepted").unwrap();
    let mut command = command_on_small_drive(folder, "serve --data drive/data --grace 1s");
    command.env("FRESHET_ADMIN_KEY", std::fs::read_to_string(&key_file).unwrap());
    let server = start(&mut command, "ready at ", &key_file).await;
    server.write("kept", 1).await;
    server.write("kept", 2).await;
    let noise = || hex::encode(Vec::from_iter((0..8_000).map(|_| rand::random::<u8>())));
    let schema = json!({"noise": {"type": "string", "filterable": false}});
    let fill = async |writer: u64| {
        for id in (writer..).step_by(16) {
            let batch = json!({"schema": schema, "upsert_rows": [{"id": id, "noise": noise()}]});
            let reply = server.client.write("large", &batch).await.unwrap();
            if reply.status != 200 {
                return reply;
            }
        }
        unreachable!()
    };
    for refusal in join_all((0..16).map(fill)).await {
        assert_eq!(refusal.status, 429, "{refusal:?}");
        assert!(String::from_utf8_lossy(&refusal.body).contains("nearly full"), "{refusal:?}");
    }

    server.client.write("kept", &json!({"deletes": [2]})).await.unwrap().ok().unwrap();
    assert_eq!(server.ids("kept").await, [1]);
    server.client.delete("large").await.unwrap().ok().unwrap();
    assert_eq!(server.client.metadata("large").await.unwrap().status, 404);
}

async fn serve_on_drive(folder: &Path, options: &str) -> Running {
    let key_file = folder.join("key");
    std::fs::write(&key_file, "a-key-that-is-long-enough-to-be-accepted").unwrap();
    let mut command = command_on_drive(folder, options, "serve --data drive/data");
    command.env("FRESHET_ADMIN_KEY", std::fs::read_to_string(&key_file).unwrap());
    start(&mut command, "ready at ", &key_file).await
}

#[tokio::test]
#[ignore = "needs `unshare`, and the right to use it"]
async fn a_write_that_would_fit_the_drive_only_once_is_refused_and_locks_nothing() {
    let folder = Folder::new();
    let server = serve_on_drive(folder.0.path(), "size=40m").await;
    server.write("cases", 1).await;
    let noise = || hex::encode(Vec::from_iter((0..500_000).map(|_| rand::random::<u8>())));
    let rows =
        Vec::from_iter((2..27).map(|id| json!({"id": id, "vector": [id, 0], "noise": noise()})));
    let schema = json!({"noise": {"type": "string", "filterable": false}});
    let batch = json!({"schema": schema, "upsert_rows": rows});
    let refusal = server.client.write("cases", &batch).await.unwrap();
    assert_eq!(refusal.status, 429, "{refusal:?}");
    assert_eq!(server.ids("cases").await, [1]);
    server.client.delete("cases").await.unwrap().ok().unwrap();
}

#[tokio::test]
#[ignore = "needs `unshare`, and the right to use it"]
async fn a_drive_whose_inodes_small_namespaces_have_used_still_takes_deletions() {
    let folder = Folder::new();
    let server = serve_on_drive(folder.0.path(), "size=40m,nr_inodes=2048").await;
    let fill = async |writer: u64| {
        for number in (writer..).step_by(8) {
            let (name, batch) = (format!("matter-{number}"), json!({"upsert_rows": [{"id": 1}]}));
            let reply = server.client.write(&name, &batch).await.unwrap();
            if reply.status != 200 {
                return reply;
            }
        }
        unreachable!()
    };
    for refusal in join_all((0..8).map(fill)).await {
        assert_eq!(refusal.status, 429, "{refusal:?}");
    }
    server.client.delete("matter-0").await.unwrap().ok().unwrap();
    assert_eq!(server.ids("matter-1").await, [1]);
}

#[tokio::test]
#[ignore = "needs `unshare`, and the right to use it"]
async fn a_drive_that_another_program_has_filled_still_takes_deletions() {
    let folder = Folder::new();
    let server = serve_on_drive(folder.0.path(), "size=40m").await;
    for (namespace, id) in [("kept", 1), ("kept", 2), ("gone", 1)] {
        server.write(namespace, id).await;
    }
    // Only the server's own view of the file system has the drive.
    let view = format!("/proc/{}/cwd/drive/other", server.child.id().unwrap());
    let full = std::fs::write(view, vec![1; 40 << 20]).unwrap_err();
    assert_eq!(full.kind(), std::io::ErrorKind::StorageFull);

    assert_eq!(server.client.write("kept", &row(3)).await.unwrap().status, 429);
    server.client.write("kept", &json!({"deletes": [2]})).await.unwrap().ok().unwrap();
    server.client.delete("gone").await.unwrap().ok().unwrap();
    assert_eq!(server.ids("kept").await, [1]);
}

#[tokio::test]
#[ignore = "needs `unshare`, and the right to use it"]
async fn it_comes_back_in_a_new_container_that_has_lost_its_cache() {
    let folder = Folder::new();
    let folder = folder.0.path();
    for id in 1..=2 {
        let mut container = Command::new("unshare");
        container.args(["--map-root-user", "--pid", "--mount-proc", "--kill-child", BINARY]);
        let arguments = format!("serve --data data --cache-dir cache-{id} --cache-disk 64MiB");
        let mut container = with_arguments(container, folder, &arguments);
        let mut server = start(&mut container, "ready at ", &folder.join("data/api-key")).await;
        server.write("cases", id).await;
        assert_eq!(server.ids("cases").await, Vec::from_iter(1..=id));
        server.child.kill().await.unwrap();
        let is_free = || std::fs::File::open(folder.join("data/lock")).unwrap().try_lock().is_ok();
        until_true("it has ended", async || is_free()).await;
    }
}

#[tokio::test]
async fn a_node_joins_its_folder_and_carries_on_without_it() {
    let folder = Folder::new();
    let (folder, key_file) = (folder.0.path(), folder.0.path().join("data/api-key"));
    let server = serve(folder, "data").await;
    server.write("cases", 1).await;
    let mut node = command(folder, "node --bucket ./data/store");
    node.env("FRESHET_ADMIN_KEY", std::fs::read_to_string(&key_file).unwrap());
    let node = start(&mut node, "listening on ", &key_file).await;
    node.write("cases", 2).await;
    assert_eq!(server.ids("cases").await, [1, 2]);
    server.stop().await;
    node.write("cases", 3).await;
    assert_eq!(node.ids("cases").await, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_bucket_warm_queries_ask_it_nothing() {
    const QUERIES: u64 = 500;
    let folder = Folder::new();
    let folder = folder.0.path();
    let emulator = Emulator::start(Config::new(folder.join("bucket"))).await.unwrap();
    let mut command = command(folder, "serve --bucket s3://bucket --create-cluster");
    command
        .env("AWS_ENDPOINT_URL", emulator.url())
        .env("AWS_METADATA_ENDPOINT", "http://127.0.0.1:9");
    command.envs([("AWS_ACCESS_KEY_ID", "tests"), ("AWS_SECRET_ACCESS_KEY", "any")]);
    let server = start(&mut command, "ready at ", &folder.join("freshet-data/api-key")).await;
    server.write("cases", 1).await;
    server.await_indexing("cases").await;
    let all = Profile { latency: Some(Latency::REFERENCE), ..Profile::default() };
    emulator.set_faults(Faults { all, ..Faults::default() });
    // One after the other, so each that waited for the bucket would make a request of its own.
    until("queries outnumber the reads", async || {
        let before = emulator.stats().all.total.get;
        for _ in 0..QUERIES {
            assert_eq!(server.ids("cases").await, [1]);
        }
        (emulator.stats().all.total.get - before < QUERIES / 2).then_some(())
    })
    .await;
    assert!(!folder.join("freshet-data/store").exists());
}
