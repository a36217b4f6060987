//! A mistake in a process's settings is refused, or named in its log.

use std::time::Duration;

use crate::fixture::{BINARY, Cluster, Folder, until_true};

/// A process that was to be refused, and still runs after this long, was not.
const MAX_RUN: Duration = Duration::from_secs(30);

#[tokio::test]
async fn settings_that_could_only_be_mistakes_are_refused() {
    // Nothing listens on this port.
    const NOWHERE: &str = "http://127.0.0.1:9";
    for (flag, endpoint, reason) in [
        ("--log=warning", NOWHERE, "`warning` is not a level"),
        ("--log=freshet_server=debug,verbose", NOWHERE, "`verbose` is not a level"),
        ("--max-connections=0", NOWHERE, "--max-connections"),
        ("--max-open-namespaces=0", NOWHERE, "--max-open-namespaces"),
        ("--log=trace,freshet_cache", "http://me:hunter2@127.0.0.1:9", "AWS_ENDPOINT_URL must not"),
    ] {
        let mut node = tokio::process::Command::new(BINARY);
        node.args(["node", "--bucket=s3://b", "--listen=127.0.0.1:0", "--api-key=key", flag]);
        node.env_clear().env("AWS_ENDPOINT_URL", endpoint).kill_on_drop(true);
        node.envs([("AWS_ACCESS_KEY_ID", "tests"), ("AWS_SECRET_ACCESS_KEY", "unchecked")]);
        let output = tokio::time::timeout(MAX_RUN, node.output()).await.expect(flag).unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(reason), "{flag}: {said}");
        assert!(!said.contains("hunter2"), "{said}");
    }
}

#[tokio::test]
async fn a_node_warns_of_an_unknown_variable_and_of_peers_that_differ_in_tls() {
    let (cluster, folder) = (Cluster::start(1, &[]).await, Folder::new());
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let files = [("certificate", made.cert.pem()), ("key", made.signing_key.serialize_pem())];
    let [certificate, key] =
        files.map(|(name, pem)| crate::import_export::save(&folder, name, pem));
    let secure =
        cluster.define_node(&["--tls-certificate", &certificate, "--tls-key", &key]).unwrap();
    secure.set_variable("FRESHET_TLS_CERT", "hunter2");
    secure.spawn().unwrap();
    let log = || std::fs::read_to_string(secure.log()).unwrap_or_default();
    until_true("it warns of TLS", async || log().contains("differs from this process in TLS"))
        .await;
    // The node also inherits the variables by which `scripts/test` tells tests where their tools are.
    let is_warning = |it: &&str| it.contains("no such setting") && !it.contains("FRESHET_TEST_");
    let warnings = Vec::from_iter(log().lines().filter(is_warning).map(String::from));
    assert!(matches!(&warnings[..], [only] if only.contains("FRESHET_TLS_CERT")), "{warnings:?}");
    assert!(!log().contains("hunter2"));
}

#[tokio::test]
async fn a_node_that_fails_exits_though_nobody_reads_its_log() {
    let (mut log, _unread) = std::os::unix::net::UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut log, &[0]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let (folder, mut node) = (Folder::new(), tokio::process::Command::new(BINARY));
    node.args(["node", "--bucket=s3://unused", "--listen=127.0.0.1:0", "--keys-file"]);
    node.arg(folder.0.path().join("missing")).stderr(std::os::fd::OwnedFd::from(log));
    let ended = tokio::time::timeout(Duration::from_secs(60), node.kill_on_drop(true).status());
    assert_eq!(ended.await.expect("it hangs").unwrap().code(), Some(1));
}
