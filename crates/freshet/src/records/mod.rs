//! The commands that read the nodes' records of requests from the bucket.

pub mod audit;
pub mod usage;

use std::io::Read;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use flate2::read::GzDecoder;
use freshet_bucket::Bucket;
use freshet_cluster::read_roster;
use freshet_host::Host;
use freshet_storage::list::PAGE_KEYS;
use freshet_storage::paths;
use futures::{StreamExt, stream};
use jiff::Timestamp;

const CONCURRENT_READS: usize = 64;

/// The flags that say whose records to read, and from when.
#[derive(clap::Args)]
struct Source {
    /// s3://bucket, az://container or gs://bucket, with or without a /prefix, or a ./folder. The usual
    /// AWS_*, AZURE_* or GOOGLE_* variables say how to reach it.
    #[arg(long, env = "FRESHET_BUCKET", value_name = "URL")]
    bucket: String,
    /// The start, in UTC: a date such as 2030-01-31, a time such as 2030-01-31T17:00:00Z, or how long ago.
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = past_time)]
    from: Timestamp,
    /// The end, which is not included [default: none].
    #[arg(long, value_name = "TIME", value_parser = past_time)]
    to: Option<Timestamp>,
}

fn past_time(text: &str) -> Result<Timestamp, &'static str> {
    let ago = || Timestamp::now().checked_sub(humantime::parse_duration(text).ok()?).ok();
    let time = crate::units::time_of_day(text).or_else(ago);
    time.ok_or("give a date such as 2030-01-31, 2030-01-31T17:00:00Z, or a span such as 7d")
}

impl Source {
    /// In milliseconds since 1970.
    fn period(&self) -> Result<Range<i64>> {
        ensure!(self.to.is_none_or(|to| self.from < to), "--to must be later than --from");
        Ok(self.from.as_millisecond().max(0)..self.to.unwrap_or(Timestamp::MAX).as_millisecond())
    }

    /// Passes `take` the time and the text of each object in `folder` whose time is in `period`, oldest first.
    /// A damaged object fails it, but only after all the others.
    fn read(
        &self,
        folder: &str,
        period: Range<i64>,
        mut take: impl FnMut(i64, &str) -> Result<()>,
    ) -> Result<()> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let bucket = &Bucket::new(Host::system(1), crate::store::open(&self.bucket)?);
            // A mistyped prefix would otherwise look like a cluster that nobody has used.
            read_roster(bucket).await.with_context(|| format!("reading {}", self.bucket))?;
            let mut after = paths::records(folder, (period.start - 1).max(0), u64::MAX);
            let mut damaged = 0;
            loop {
                let page = bucket.list(folder, Some(&after), PAGE_KEYS).await?;
                let dated =
                    page.iter().filter_map(|it| Some((paths::time_of_records(&it.key)?, &it.key)));
                let wanted = dated.clone().filter(|(time, _)| period.contains(time));
                let get =
                    |(time, key)| async move { (time, key, bucket.get(String::as_str(key)).await) };
                let mut objects = stream::iter(wanted).map(get).buffered(CONCURRENT_READS);
                while let Some((time, key, object)) = objects.next().await {
                    // A lifecycle rule may have removed it meanwhile.
                    let Some(object) = object? else { continue };
                    let mut text = String::new();
                    if let Err(error) = GzDecoder::new(&object.body[..]).read_to_string(&mut text) {
                        eprintln!("{key} is damaged: {error}");
                        damaged += 1;
                        continue;
                    }
                    take(time, &text).with_context(|| format!("reading {key}"))?;
                }
                match page.get(PAGE_KEYS - 1) {
                    Some(last) if dated.clone().all(|(time, _)| time < period.end) => {
                        after.clone_from(&last.key);
                    }
                    _ => break,
                }
            }
            ensure!(damaged == 0, "the records of {damaged} damaged objects are missing");
            Ok(())
        })
    }
}
