//! An import keeps no more in flight than its link can carry in the time that a node allows a body.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::Cluster;
use crate::import_export::exported;
use crate::tool::tool_with_input;

/// Over half the time that a node allows, so that no two batches fit.
const DELAY: Duration = Duration::from_secs(8);

/// The writes that the link holds, and the most that it ever did.
#[derive(Default)]
struct Held {
    now: AtomicUsize,
    most: AtomicUsize,
    /// These writes, counting from zero, get a 408. Those before them pass at once.
    refused: Range<usize>,
    seen: AtomicUsize,
}

async fn relay(client: TcpStream, node: String, held: Arc<Held>) -> std::io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut replies, mut to_node) = TcpStream::connect(node).await?.into_split();
    let pass_on = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = requests.read(&mut buffer).await? {
            let write = buffer.starts_with(b"POST").then(|| held.seen.fetch_add(1, Relaxed));
            if write.is_some_and(|it| held.refused.contains(&it)) {
                break;
            } else if write >= Some(held.refused.end) {
                held.most.fetch_max(held.now.fetch_add(1, Relaxed) + 1, Relaxed);
                to_node.write_all(&buffer[..length - 1]).await?;
                tokio::time::sleep(DELAY).await;
                held.now.fetch_sub(1, Relaxed);
                to_node.write_all(&buffer[length - 1..length]).await?;
            } else {
                to_node.write_all(&buffer[..length]).await?;
            }
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        passed = pass_on => passed?,
        copied = tokio::io::copy(&mut replies, &mut to_client) => return copied.map(drop),
    }
    to_client
        .write_all(b"HTTP/1.1 408 Slow\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
        .await?;
    tokio::io::copy(&mut requests, &mut tokio::io::sink()).await.map(drop)
}

/// Imports three batches, and checks that the link never held two.
async fn import_through(held: Held) {
    let (cluster, held) = (Cluster::start(1, &[]).await, Arc::new(held));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (node, shared) = (cluster.node(0).url().replace("http://", ""), held.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, node.clone(), shared.clone()));
        }
    });
    let rows = String::from_iter((1..=3).map(|id| format!("{}\n", json!({"id": id}))));
    let line = format!("import slow - --batch-bytes 1 --url {url}");
    tool_with_input(&cluster, &line, &rows).await.ok();
    assert_eq!((held.most.load(Relaxed), exported(&cluster, "slow").await.1.len()), (1, 3));
}

#[tokio::test]
async fn an_import_sends_one_batch_at_a_time_over_a_slow_link() {
    import_through(Held::default()).await;
}

#[tokio::test]
async fn an_import_resends_the_batches_that_a_link_was_too_narrow_for() {
    import_through(Held { refused: 1..3, ..Held::default() }).await;
}
