//! The lender's side of a [loan](freshet_storage::retention::loan).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_format::ObjectId;
use freshet_model::Error;
use freshet_storage::errors::unavailable;
use freshet_storage::head::past::Past;
use freshet_storage::head::restore_points::RestorePoint;
use freshet_storage::head::{Contents, Head, SavedHead};
use freshet_storage::lineage::current_head::{look_for_head, read_current_head};
use freshet_storage::retention::loan::Loan;
use futures::{StreamExt, stream};

use crate::owner::tenure::Tenure;

/// This bounds the size of a head.
const MAX_LOANS: usize = 256;

/// The limit on one look at a borrower's head.
const READ_LIMIT: Duration = Duration::from_secs(4);

/// The restore point by which the head after this one lends `segments`. `None` if it does not keep them all.
pub(super) fn point_for_loan(
    head: &Head,
    segments: &[ObjectId],
    loan: Loan,
) -> Result<Option<RestorePoint>, Error> {
    let points = head.restore_points.all();
    if points.iter().filter(|point| point.loan.is_some()).count() >= MAX_LOANS {
        return Err(unavailable("the source has too many unfinished legal holds"));
    }
    let are_these = |it: &&Contents| it.segments.iter().map(|info| &info.object).eq(segments);
    let mut kept = head.contents.iter().chain(points.iter().map(|point| &*point.past.contents));
    Ok(kept.find(are_these).map(|contents| {
        let (log, properties, purging, old_entries) = Default::default();
        let past =
            Past { contents: Arc::new(contents.clone()), log, properties, purging, old_entries };
        RestorePoint { loan: Some(loan), ..RestorePoint::new(head.revision, past) }
    }))
}

/// The ids of the points whose borrowers name none of their segments, and never will.
pub(super) async fn find_ended_loans(tenure: &Tenure) -> BTreeSet<u64> {
    let context = &tenure.context;
    let (mut points, is_purging) = {
        let head = &tenure.head.lock().await.head;
        (head.restore_points.all().to_vec(), head.purging.request.is_some())
    };
    points.retain(|point| point.loan.is_some());
    let if_ended = |RestorePoint { id, past, loan, .. }: RestorePoint| async move {
        let loan = &loan?;
        let read = async {
            match read_current_head(&context.bucket, &loan.borrower).await? {
                None if is_purging => look_for_head(&context.bucket, &loan.borrower).await,
                found => Ok(found),
            }
        };
        // What has been removed by hand could be put back, so only an administrator's purge gives it up.
        let has_ended = match context.host.timeout(READ_LIMIT, read).await.ok()?.ok()? {
            None => is_purging,
            Some(SavedHead { head, .. }) => {
                let is_another = loan.origin.is_some() && loan.origin != head.origin;
                (is_purging && is_another || !head.may_take_up(loan))
                    && !past.parts().any(|part| head.needs(part))
            }
        };
        has_ended.then_some(id)
    };
    let judged = stream::iter(points).map(if_ended).buffer_unordered(MAX_LOANS);
    judged.filter_map(std::future::ready).collect().await
}
