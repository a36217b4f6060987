//! Listing the namespaces that have a [marker](crate::retention::marker), which stand in for a silent process's changes.

use std::collections::BTreeSet;

use freshet_bucket::{Bucket, Listed};
use freshet_model::{Error, Name};
use parking_lot::Mutex;

use crate::errors::unreachable;
use crate::list::{PAGE_KEYS, Walk};
use crate::paths::{MARKERS, Marker};

/// Every namespace that was written in the last day may have a reminder among them.
const ALL_MARKERS: Walk = Walk { folder: MARKERS, width: 128, keeps_namespaces_whole: false };
/// That listing is cut at every so many names, so that most parts take one page.
const NAMES_PER_CUT: usize = PAGE_KEYS / 2;

/// Where to cut the first listing, given most of the `names` that there are, in order.
pub(super) fn cuts_among<'a>(names: impl Iterator<Item = &'a Name>) -> Vec<Name> {
    names.step_by(NAMES_PER_CUT).skip(1).cloned().collect()
}

/// The marked names, and where to cut the next listing. A reminder shows no change.
pub(super) async fn list(bucket: &Bucket, cuts: &[Name]) -> Result<(Vec<Name>, Vec<Name>), Error> {
    let (names, seen) = (Mutex::new(Vec::new()), Mutex::new(BTreeSet::new()));
    let list = |after: Option<String>| async move {
        bucket.list(MARKERS, after.as_deref(), PAGE_KEYS).await.map_err(unreachable)
    };
    let add = |page: Vec<Listed>| {
        let markers = page.iter().filter_map(|it| Marker::parse(&it.key));
        names.lock().extend(markers.filter(|(_, it)| it.due.is_none()).map(|(name, _)| name));
        let sample = page.iter().step_by(NAMES_PER_CUT);
        seen.lock().extend(sample.filter_map(|it| ALL_MARKERS.name_of(&it.key)));
        std::future::ready(Ok(()))
    };
    ALL_MARKERS.run_cut(cuts, list, add).await?;
    Ok((names.into_inner(), seen.into_inner().into_iter().skip(1).collect()))
}
