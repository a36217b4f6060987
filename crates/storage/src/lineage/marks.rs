//! Raising a floor to a [mark](freshet_cluster::Mark), for an owner that may be gone.

use async_trait::async_trait;
use freshet_bucket::Bucket;
use freshet_cluster::{Floors, Incarnation, LogEnd, Mark};
use freshet_model::Error;

use crate::head::Head;
use crate::lineage::current_head::read_current_head;
use crate::lineage::floor::{Floor, SavedFloor};
use crate::position::{Epoch, Position, Slot};

/// The floors of one bucket.
pub struct BucketFloors(pub Bucket);

#[async_trait]
impl Floors for BucketFloors {
    async fn raise(&self, node: Incarnation, mark: &Mark) -> bool {
        match Box::pin(raise(&self.0, node, mark)).await {
            Ok(()) => true,
            // No claim will believe that head, and a floor could refuse the one that repairs it.
            Err(Error::Damaged(_)) => true,
            Err(_) => false,
        }
    }
}

async fn raise(bucket: &Bucket, node: Incarnation, mark: &Mark) -> Result<(), Error> {
    let Some(saved) = read_current_head(bucket, &mark.namespace).await? else { return Ok(()) };
    let Some(applied) = marked_end(&saved.head, node, mark.end) else { return Ok(()) };
    metrics::counter!("freshet_floors_raised_to_marks_total").increment(1);
    let floor = Floor { applied, ..Floor::of(&saved.head) };
    SavedFloor::default().raise(bucket, &mark.namespace, floor).await
}

/// Where a mark of `node` shows the log to `end`, if that is news to a reader of `head`.
///
/// Once the head has another owner, it is not. A release or a handover records the log's end, and a claim has
/// gone by every mark that a write rests on. Any other may be that of a late entry, in place of lost seals.
pub fn marked_end(head: &Head, node: Incarnation, end: LogEnd) -> Option<Position> {
    let end = Position { epoch: Epoch(end.0), slot: Slot(end.1) };
    let is_current = head.owner == Some(node) && head.epoch == end.epoch;
    (is_current && end > head.stored_end()).then_some(end)
}

impl From<Position> for LogEnd {
    fn from(end: Position) -> Self {
        (end.epoch.0, end.slot.0)
    }
}
