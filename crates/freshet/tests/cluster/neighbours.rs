//! A cluster on loopback shares its machine with web pages and other users, who get nothing.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;

use freshet_bucket::CloudStore;
use freshet_local::{BUCKET_NAME, Client, LocalCluster, Options};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::{BINARY, Cluster, Folder, settled, until_true};
use crate::table::Table;

/// What a browser adds to a request that another site's page caused.
const FROM_A_PAGE: [&[(&str, &str)]; 7] = [
    &[("origin", "https://evil.example")],
    &[("origin", "null")],
    // Another server on this machine.
    &[("origin", "http://127.0.0.1:1")],
    // The GET for an image.
    &[("sec-fetch-site", "cross-site")],
    // DNS rebinding: the page's own name now leads to 127.0.0.1.
    &[("host", "evil.example:80")],
    &[("host", "evil.example:80"), ("origin", "http://evil.example:80")],
    &[("host", "127.0.0.1.evil.example")],
];

fn with_headers(client: &Client, headers: &[(&str, &str)]) -> Client {
    headers.iter().fold(client.clone(), |client, (name, value)| client.with_header(name, value))
}

async fn status(client: &Client, method: &str, path: &str, body: &str) -> u16 {
    settled(async || client.send(method, path, body.to_owned()).await).await.status
}

#[tokio::test]
async fn the_bucket_shows_its_objects_only_to_those_with_its_secret() {
    let cluster = Cluster::start(1, &[]).await;
    let stranger = Client::new(&cluster.bucket().url());
    for client in [stranger.clone(), stranger.clone().with_header("authorization", "Bearer x")] {
        for (method, path) in [
            ("GET", "/freshet/roster"),
            ("PUT", "/freshet/roster"),
            ("DELETE", "/freshet/roster"),
            ("GET", "/freshet?list-type=2"),
            ("GET", "/_control/objects"),
            ("GET", "/_control/objects/freshet/roster"),
            ("PUT", "/_control/objects/freshet/roster"),
            ("GET", "/_control/stats?namespace=acme"),
        ] {
            let status = status(&client, method, path, "").await;
            assert!(matches!(status, 400 | 403), "{method} {path}: {status}");
        }
    }
    let read_roster = async |secret: &str| {
        let settings = [
            ("AWS_ENDPOINT_URL", cluster.bucket().url()),
            ("AWS_ACCESS_KEY_ID", "node-0".into()),
            ("AWS_SECRET_ACCESS_KEY", secret.into()),
        ];
        let store = CloudStore::with_settings(&format!("s3://{BUCKET_NAME}"), settings).unwrap();
        store.get("roster", None).await
    };
    assert!(read_roster("a guess").await.is_err());
    assert!(read_roster(cluster.bucket_secret()).await.unwrap().is_some());

    Table::new("acme", 4).upsert(&cluster.client(0), 0..1, 1).await;
    let stats = stranger.get("/_control/stats").await.unwrap().ok().unwrap();
    assert!(stats["by_client"]["node-0"].is_object() && !stats.to_string().contains("acme"));
}

#[tokio::test]
async fn the_bucket_refuses_web_pages_even_the_calls_that_need_no_secret() {
    let cluster = Cluster::start(1, &[]).await;
    let script = Client::new(&cluster.bucket().url());
    for (method, path) in [("PUT", "/_control/faults"), ("GET", "/_control/stats")] {
        assert_eq!(status(&script, method, path, "{}").await, 200);
        for headers in FROM_A_PAGE {
            let page = with_headers(&script, headers);
            assert_eq!(status(&page, method, path, "{}").await, 403, "{path} {headers:?}");
        }
    }
}

#[tokio::test]
async fn a_keyless_node_serves_programs_and_its_console_but_no_other_page() {
    let cluster = Cluster::start(1, &[]).await;
    let mut command = tokio::process::Command::new(BINARY);
    command.args(["node", "--allow-keyless", "--listen=127.0.0.1:0", "--threads=2"]);
    command.env_clear().envs([
        ("FRESHET_BUCKET", format!("s3://{BUCKET_NAME}")),
        ("AWS_ENDPOINT_URL", cluster.bucket().url()),
        ("AWS_ACCESS_KEY_ID", "keyless".into()),
        ("AWS_SECRET_ACCESS_KEY", cluster.bucket_secret().into()),
    ]);
    command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true);
    let mut node = command.spawn().unwrap();
    let greeting = BufReader::new(node.stdout.take().unwrap()).lines().next_line().await;
    let url = greeting.unwrap().unwrap().replace("listening on ", "");
    let program = Client::new(&url);
    until_true("it is ready", async || {
        program.get("/readyz").await.is_ok_and(|it| it.status == 200)
    })
    .await;

    let write = ("POST", "/v2/namespaces/notes", r#"{"upsert_rows":[{"id":1}]}"#);
    let calls = [write, ("GET", "/v1/namespaces", ""), ("GET", "/metrics", "")];
    for headers in FROM_A_PAGE {
        for (method, path, body) in calls {
            let page = with_headers(&program, headers);
            assert_eq!(status(&page, method, path, body).await, 403, "{path} {headers:?}");
        }
    }
    assert_eq!(status(&program, "GET", "/v1/namespaces/notes/metadata", "").await, 404);
    let console = with_headers(&program, &[("origin", &url), ("sec-fetch-site", "same-origin")]);
    for client in [with_headers(&program, &[("host", "localhost:8080")]), console, program] {
        for (method, path, body) in calls {
            assert_eq!(status(&client, method, path, body).await, 200, "{path}");
        }
    }
}

/// Asserts that no file with anything in it can be read by going down through open folders.
fn assert_closed_to_others(path: &Path) {
    let about = std::fs::metadata(path).unwrap();
    if about.permissions().mode() & 0o077 == 0 {
        return;
    }
    assert!(about.is_dir() || about.len() == 0, "others can read {}", path.display());
    for entry in std::fs::read_dir(path).into_iter().flatten() {
        assert_closed_to_others(&entry.unwrap().path());
    }
}

#[tokio::test]
async fn other_users_can_read_no_file_and_find_no_secret_on_a_command_line() {
    let folder = Folder::new();
    // An open data folder, in which an earlier version left open folders of its own.
    for name in ["", "logs", "bucket", "node-0"] {
        let path = folder.0.path().join(name);
        std::fs::create_dir_all(&path).unwrap();
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o755)).unwrap();
    }
    std::fs::write(folder.0.path().join("node-0/left-behind"), "cached").unwrap();
    let environment = vec![("FRESHET_THREADS".into(), "2".into())];
    let options = Options { nodes: 2, environment, ..Options::new(BINARY, folder.0.path()) };
    let cluster = LocalCluster::start(options).await.unwrap();
    Table::new("acme", 4).upsert(&cluster.client(0), 0..10, 1).await;
    cluster.describe().unwrap();

    assert_closed_to_others(folder.0.path());
    let cache = std::fs::metadata(cluster.node(1).directory()).unwrap();
    assert_eq!(cache.permissions().mode() & 0o077, 0, "a node closes the cache that it creates");
    #[cfg(target_os = "linux")]
    for process in cluster.processes() {
        let line = std::fs::read_to_string(format!("/proc/{}/cmdline", process.pid().unwrap()));
        let seen = line.unwrap() + &std::fs::read_to_string(process.log()).unwrap();
        assert!(!seen.contains(cluster.api_key()) && !seen.contains(cluster.bucket_secret()));
    }
    let indexer = Client::new(&cluster.indexer(0).url());
    assert_eq!(status(&indexer, "GET", "/metrics", "").await, 401);
}
