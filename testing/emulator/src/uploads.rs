//! Multipart uploads in progress. They are forgotten at a restart, and their clients start over.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};

use crate::store::Part;

/// An upload that has had no part for this long is aborted, as by a lifecycle rule.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);
/// S3 refuses smaller parts, but for the last.
const MIN_PART_BYTES: u64 = 5 << 20;

struct Upload {
    parts: BTreeMap<i32, Part>,
    touched: Instant,
    /// The customer's key that the object is to be under, or empty.
    key_name: String,
}

#[derive(Default)]
pub(crate) struct Uploads(Mutex<HashMap<String, Upload>>);

impl Uploads {
    pub fn begin(&self, id_bytes: usize, key_name: String) -> String {
        let id = format!("{:0id_bytes$x}", rand::random::<u128>());
        let mut uploads = self.0.lock();
        uploads.retain(|_, upload| upload.touched.elapsed() < ABANDONED_AFTER);
        uploads.insert(
            id.clone(),
            Upload { parts: BTreeMap::new(), touched: Instant::now(), key_name },
        );
        id
    }

    pub fn add(&self, id: &str, number: i32, part: Part) -> S3Result<()> {
        let mut uploads = self.0.lock();
        let upload = uploads.get_mut(id).ok_or_else(|| s3_error!(NoSuchUpload))?;
        upload.parts.insert(number, part);
        upload.touched = Instant::now();
        Ok(())
    }

    pub fn key_name(&self, id: &str) -> String {
        self.0.lock().get(id).map(|upload| upload.key_name.clone()).unwrap_or_default()
    }

    pub fn abort(&self, id: &str) -> S3Result<()> {
        self.take(id).map(drop)
    }

    /// Ends an upload, and returns the parts that its client lists.
    pub fn complete(&self, id: &str, listed: &[CompletedPart]) -> S3Result<Vec<Part>> {
        let mut upload = self.take(id)?;
        let take_part = |listed: &CompletedPart| {
            let part = upload.parts.remove(&listed.part_number?)?;
            (listed.e_tag.as_ref()?.value() == part.tag()).then_some(part)
        };
        let parts: Vec<Part> =
            listed.iter().map(take_part).collect::<Option<_>>().unwrap_or_default();
        match parts.split_last() {
            None => Err(s3_error!(InvalidPart)),
            Some((_, rest)) if rest.iter().any(|part| part.bytes < MIN_PART_BYTES) => {
                Err(s3_error!(EntityTooSmall))
            }
            Some(_) => Ok(parts),
        }
    }

    fn take(&self, id: &str) -> S3Result<Upload> {
        self.0.lock().remove(id).ok_or_else(|| s3_error!(NoSuchUpload))
    }
}
