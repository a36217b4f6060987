//! Listing one namespace's [markers](crate::retention::marker).

use std::collections::BTreeSet;

use freshet_bucket::Bucket;
use freshet_format::ObjectId;
use freshet_model::{Error, Name};

use super::pages::list_all;
use crate::paths::{self, Marker};

/// The ids of the namespace's markers, without its reminders.
pub async fn list_markers(bucket: &Bucket, name: &Name) -> Result<BTreeSet<ObjectId>, Error> {
    let listed = list_all(bucket, &paths::markers_of(name)).await?;
    let markers = listed.iter().filter_map(|it| Marker::parse(&it.key));
    Ok(markers.filter(|(_, it)| it.due.is_none()).map(|(_, it)| it.id).collect())
}
