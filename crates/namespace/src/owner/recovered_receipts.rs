//! The receipts that a deletion could not read, and that its undoing brings back.

use std::collections::VecDeque;

use freshet_governor::Pool;
use freshet_model::Error;
use freshet_storage::receipts::Receipt;

use crate::owner::digests::has_gap;
use crate::owner::tenure::Tenure;
use crate::state::TailEntry;

/// The receipts in the `log` that an undeletion has read, if the deletion may have had to do without them.
/// The gap stays, since it may stand for others too: those of a lost object, or the oldest, if the node has no room.
pub(crate) async fn recover_receipts(
    tenure: &Tenure,
    log: VecDeque<TailEntry>,
) -> Result<Vec<Receipt>, Error> {
    if log.is_empty() || !tenure.context.persist(|| has_gap(tenure)).await? {
        return Ok(Vec::new());
    }
    let room = tenure.context.memory.largest_bytes(Pool::Receipts) as usize / size_of::<Receipt>();
    let newest_first = log.iter().flat_map(|entry| entry.receipts.iter()).rev();
    // Our age may be far behind the log's. And a deleted namespace has no customer's key to store answers under.
    let now = tenure.age();
    let recover =
        |it: &Receipt| Receipt { issued: it.issued.min(now), ..it.clone().without_answer() };
    Ok(newest_first.take(room).map(recover).collect())
}
