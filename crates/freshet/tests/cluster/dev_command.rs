//! `freshet dev`, as outside scripts use it.

use std::process::{Child, Command, Stdio};

use freshet_local::{Client, LocalCluster, Options};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::fencing::lose_containers;
use crate::fixture::{BINARY, Folder, gauge, until, until_true};
use crate::table::Table;

struct Dev(Child);

impl Dev {
    fn start(folder: &Folder) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--nodes=2", "--port=0", "--latency=100-200", "--data"]);
        command.arg(folder.0.path()).env("FRESHET_THREADS", "2").stdout(Stdio::null());
        Self(command.spawn().unwrap())
    }

    async fn stop(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        until("it exits", async || self.0.try_wait().unwrap()).await.success()
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The contents of `cluster.json`, once they differ from `old`.
async fn description(folder: &Folder, old: &Value) -> Value {
    until("cluster.json is written", async || {
        let text = std::fs::read(folder.0.path().join("cluster.json")).ok()?;
        Some(serde_json::from_slice(&text).unwrap()).filter(|new| new != old)
    })
    .await
}

fn client(description: &Value, node: usize) -> Client {
    let bearer = format!("Bearer {}", description["api_key"].as_str().unwrap());
    Client::new(description["nodes"][node]["url"].as_str().unwrap())
        .with_header("authorization", &bearer)
}

fn children(description: &Value) -> [Pid; 4] {
    ["/nodes/0/pid", "/nodes/1/pid", "/indexers/0/pid", "/bucket/pid"].map(|pointer| {
        Pid::from_raw(description.pointer(pointer).unwrap().as_i64().unwrap() as i32).unwrap()
    })
}

/// An orphan that has died may wait long to be reaped.
fn is_dead(pid: Pid) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()));
    stat.ok().is_none_or(|stat| stat.contains(") Z "))
}

#[tokio::test]
async fn it_restarts_a_dead_child_stops_cleanly_and_finds_its_data_again() {
    let (folder, mut table) = (Folder::new(), Table::new("kept", 4));
    let dev = Dev::start(&folder);
    let first = description(&folder, &Value::Null).await;
    table.upsert(&client(&first, 0), 0..20, 1).await;
    let emulator = Client::new(first["bucket"]["url"].as_str().unwrap());
    emulator.send("PUT", "/_control/faults", r#"{"cut": []}"#).await.unwrap().ok().unwrap();
    let stats = emulator.get("/_control/stats").await.unwrap().ok().unwrap();
    assert!(["get", "put", "list", "delete"].iter().all(|count| stats[count].is_u64()));

    kill_process(children(&first)[0], Signal::KILL).unwrap();
    let second = description(&folder, &first).await;
    assert_eq!(children(&first)[1..], children(&second)[1..]);
    table.check(&client(&first, 0)).await;

    assert!(dev.stop(Signal::TERM).await);
    assert!(children(&second).into_iter().all(is_dead));
    let _dev = Dev::start(&folder);
    let third = description(&folder, &second).await;
    assert_eq!(third["api_key"], first["api_key"]);
    table.check(&client(&third, 1)).await;
}

#[tokio::test]
async fn its_nodes_take_sponsors_even_in_the_folder_of_an_older_build() {
    const OLDER_ROSTER: &[u8] = include_bytes!("../fixtures/bucket-2dae3d4/roster");
    let folder = Folder::new();
    let options = Options { nodes: 0, indexers: 0, ..Options::new(BINARY, folder.0.path()) };
    let older = LocalCluster::start(options).await.unwrap();
    let planted = older.control().send("PUT", "/_control/objects/freshet/roster", OLDER_ROSTER);
    planted.await.unwrap().ok().unwrap();
    older.stop().await;
    drop(older);

    let _dev = Dev::start(&folder);
    let client = client(&description(&folder, &Value::Null).await, 0);
    until_true("it has sponsors", async || gauge(&client, "freshet_sponsors").await == Some(2.0))
        .await;
}

#[tokio::test]
async fn it_takes_writes_with_fewer_nodes_after_its_container_was_lost() {
    let folder = Folder::new();
    let mut tables = Vec::from_iter((0..16).map(|it| Table::new(&format!("kept-{it}"), 4)));
    let environment = vec![("FRESHET_THREADS".into(), "2".into())];
    let options = Options::new(BINARY, folder.0.path());
    let options = Options { nodes: 6, has_exclusive_names: true, environment, ..options };
    let larger = LocalCluster::start(options).await.unwrap();
    for node in 0..6 {
        let has_three = async || gauge(&larger.client(node), "freshet_sponsors").await == Some(3.0);
        until_true("the node has sponsors", has_three).await;
    }
    for table in &mut tables {
        table.upsert(&larger.client(0), 0..10, 1).await;
    }
    lose_containers(&larger).await;
    larger.stop().await;
    drop(larger);

    let _dev = Dev::start(&folder);
    let client = client(&description(&folder, &Value::Null).await, 0);
    for table in &mut tables {
        table.upsert(&client, 5..15, 2).await;
        table.check(&client).await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn its_children_die_with_it_even_if_paused() {
    let folder = Folder::new();
    let dev = Dev::start(&folder);
    let children = children(&description(&folder, &Value::Null).await);
    kill_process(children[1], Signal::STOP).unwrap();
    dev.stop(Signal::KILL).await;
    until_true("all are dead", async || children.into_iter().all(is_dead)).await;
}

#[tokio::test]
async fn other_programs_files_in_the_data_folder_are_left_as_they_are() {
    const FOREIGN: &str = r#"{"somebody": "else"}"#;
    for (name, may_start) in [
        ("lock", true),
        ("identity.draft", true),
        ("bucket/objects.draft", true),
        ("identity.json", false),
        ("cluster.json", false),
        ("bucket/files/7", false),
    ] {
        let folder = Folder::new();
        let path = folder.0.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, FOREIGN).unwrap();
        let options = Options { nodes: 0, indexers: 0, ..Options::new(BINARY, folder.0.path()) };
        let started = LocalCluster::start(options).await;
        assert_eq!(std::fs::read_to_string(path).ok().as_deref(), Some(FOREIGN), "{name}");
        assert_eq!(started.is_ok(), may_start, "{name}");
    }
}

#[tokio::test]
async fn files_that_a_loss_of_power_has_left_empty_do_not_keep_it_from_starting() {
    let folder = Folder::new();
    for name in ["identity.json", "cluster.json"] {
        std::fs::write(folder.0.path().join(name), "").unwrap();
    }
    let options = Options { nodes: 0, indexers: 0, ..Options::new(BINARY, folder.0.path()) };
    LocalCluster::start(options).await.unwrap();
}
