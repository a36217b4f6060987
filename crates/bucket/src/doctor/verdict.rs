//! The doctor's word that a store is unsafe, left in the store for every process that starts there.
//!
//! A start has time for few rounds and no large object, so it can miss a fault that the doctor has seen.

use crate::{Bucket, Unreachable};

const KEY: &str = "probes/unsafe";
/// Tells the verdict from whatever else a read might bring.
const HEADING: &str = "`freshet doctor` has found that ";

/// Records the `fault`, or that there is none.
pub(super) async fn save(bucket: &Bucket, fault: Option<&str>) -> Result<(), Unreachable> {
    match fault {
        Some(fault) => bucket.put(KEY, format!("{HEADING}{fault}").into()).await,
        None => bucket.delete(&[KEY.into()]).await,
    }
}

/// The fault that is on record.
pub(super) async fn load(bucket: &Bucket) -> Result<Option<String>, Unreachable> {
    let text = bucket.get(KEY).await?.and_then(|found| String::from_utf8(found.body.into()).ok());
    Ok(text.filter(|text| text.starts_with(HEADING)))
}
