//! Copies that pass through the process, as on Azure, take a bounded share of its memory.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_bucket::Bucket;
use freshet_host::Host;
use freshet_local::ExternalBucket;
use futures::future::join_all;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;

use crate::contract::connect;

#[tokio::test]
#[allow(clippy::disallowed_methods, reason = "the sockets are real")]
async fn only_eight_copies_pass_through_a_process_at_once() {
    // A store that never answers, so that no copy ends.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let [location, access_key, secret_key] = ["az://bucket", "tests", "YmFzZTY0"].map(String::from);
    let store = connect(&ExternalBucket { location, endpoint, access_key, secret_key }, "");
    let bucket = Bucket::new(Host::system(1), store);
    let keys = Vec::from_iter((0..40).map(|number| format!("original-{number}")));
    let copies = join_all(keys.iter().map(|key| bucket.copy(key, "copy", 1 << 30)));

    let (mut begun, mut connections) = (BTreeSet::new(), Vec::new());
    let listen = async {
        // Waits for eight however long that takes, and then a little for any more.
        let patience = |count| Duration::from_secs(if count < 8 { 120 } else { 1 });
        while let Ok(accepted) =
            tokio::time::timeout(patience(begun.len()), listener.accept()).await
        {
            let (mut connection, mut line) = (BufReader::new(accepted.unwrap().0), String::new());
            connection.read_line(&mut line).await.unwrap();
            begun.insert(line);
            connections.push(connection);
        }
    };
    tokio::select! {
        _ = copies => panic!("a copy ended"),
        () = listen => assert_eq!(begun.len(), 8),
    }
}
