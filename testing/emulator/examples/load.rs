//! Offers an emulator 10,000 GETs and 2,000 PUTs a second, open-loop, through a real S3 client.
//!
//! `load URL [SECONDS]`. Latencies count from the scheduled time, and every body read is checked.
#![allow(clippy::disallowed_methods, reason = "a benchmark on real sockets")]

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_emulator::SECRET_VARIABLE;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::time::Instant;

const OBJECTS: u64 = 60_000;
const OBJECT_BYTES: usize = 4096;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let url = arguments.next().context("usage: load URL [SECONDS]")?;
    let seconds = arguments.next().map_or(Ok(20), |seconds| seconds.parse())?;
    let s3 = AmazonS3Builder::new()
        .with_endpoint(url)
        .with_allow_http(true)
        .with_bucket_name(format!("load-{}", rand::random::<u32>()))
        .with_access_key_id("load")
        .with_secret_access_key(std::env::var(SECRET_VARIABLE).unwrap_or("unchecked".into()))
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()?;
    let s3 = Arc::new(s3);
    let filling = futures::stream::iter(0..OBJECTS).map(|number| put(s3.clone(), number));
    filling.buffer_unordered(2000).try_collect::<()>().await?;
    tokio::try_join!(
        offer("GET", 10_000, seconds, |_| get(s3.clone(), rand::random_range(0..OBJECTS))),
        offer("PUT", 2_000, seconds, |index| put(s3.clone(), OBJECTS + index)),
    )?;
    Ok(())
}

fn body(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(OBJECT_BYTES / size_of::<u64>())
}

async fn put(s3: Arc<AmazonS3>, number: u64) -> Result<()> {
    s3.put_opts(&number.to_string().into(), body(number).into(), PutMode::Create.into()).await?;
    Ok(())
}

async fn get(s3: Arc<AmazonS3>, number: u64) -> Result<()> {
    let read = s3.get(&number.to_string().into()).await?.bytes().await?;
    ensure!(read == body(number), "object {number} came back wrong");
    Ok(())
}

async fn offer<F>(label: &str, rate: u64, seconds: u64, request: impl Fn(u64) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (start, mut requests) = (Instant::now(), tokio::task::JoinSet::new());
    for index in 0..rate * seconds {
        let due = start + Duration::from_micros(index * 1_000_000 / rate);
        tokio::time::sleep_until(due).await;
        let reply = request(index);
        requests.spawn(async move { reply.await.map(|()| due.elapsed()) });
    }
    let mut latencies = requests.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|rank| latencies[(latencies.len() - 1) * rank / 100]);
    println!("{label} {rate}/s for {seconds} s: p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}");
    Ok(())
}
