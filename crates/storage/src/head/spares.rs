//! Reading the *spares* that earlier builds left in heads, each of which becomes a restore point.

use std::sync::Arc;

use freshet_format::envelope::{self, Stored};
use freshet_model::{Properties, Schema};
use freshet_search::SegmentInfo;
use serde::{Deserialize, Serialize};

use crate::age::Age;
use crate::head::contents::Contents;
use crate::head::past::Past;
use crate::head::restore_points::{RestorePoint, RestorePoints};
use crate::paths::Part;
use crate::retention::copies::{Copies, Spare};

#[derive(Serialize, Deserialize)]
struct Description {
    schema: Arc<Schema>,
    properties: Properties,
    segments: Vec<SegmentInfo>,
    #[serde(default)]
    kept_since: Option<Age>,
}

impl Stored for Description {
    const MAGIC: [u8; 4] = *b"FRDS";
}

/// Moves the spares of `copies` to `points`. Both are of a head with this `revision` and `age`.
pub(crate) fn convert(copies: &mut Copies, points: &mut RestorePoints, revision: u64, age: Age) {
    let spares = std::mem::take(&mut copies.spares);
    // Each spare took a revision, and no point has been taken since.
    let ids = revision.saturating_sub(spares.len() as u64)..;
    for (Spare { copies: waiting, parts, description }, id) in spares.into_iter().zip(ids) {
        let Ok(description) = envelope::decode(&description) else { continue };
        let Description { schema, properties, segments, kept_since } = description;
        let contents = Arc::new(Contents { segments, ..Contents::created(schema, 0) });
        let entry = |part| if let Part::Log(position) = part { Some(position) } else { None };
        let log = parts.into_iter().filter_map(entry).collect();
        let (purging, old_entries) = Default::default();
        points.add(RestorePoint {
            deleted: Some(kept_since.unwrap_or(age)),
            fallback_for: waiting.iter().map(|copy| copy.id.clone()).collect(),
            ..RestorePoint::new(id, Past { contents, log, properties, purging, old_entries })
        });
        waiting.into_iter().for_each(|copy| copies.begin(copy.id, copy.heard));
    }
}
