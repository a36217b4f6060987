//! Which writes may be left partial.
//!
//! The client repeats such a write whole, until no rows remain. That must come to an end, and give what the one write
//! would have given. A write for which it might not is refused.

use freshet_model::{Batch, Document, Error, refuse};

use super::subqueries::Filters;

/// Refuses a write that has done a by-filter operation for only so many `rows`, unless it can be repeated.
pub(super) fn check_repeatable(batch: &Batch, filters: &Filters, rows: usize) -> Result<(), Error> {
    let Filters { deleting, patching, had_subqueries, .. } = filters;
    if deleting.is_some() && patching.is_some() || !batch.patches.is_empty() {
        refuse!(
            "this write would have to be repeated, and its patches could change what its filters \
             match meanwhile: send each of its operations by itself"
        );
    }
    if *had_subqueries {
        refuse!(
            "this write would have to be repeated, and could change what its `$select` finds \
             meanwhile: query for those values, and list them in its filter"
        );
    }
    let has_condition = batch.upsert_condition.is_some() && !batch.upserts.is_empty()
        || batch.delete_condition.is_some() && !batch.deletes.is_empty();
    if patching.is_some() && has_condition {
        refuse!(
            "this write would have to be repeated, and its conditions would meet rows that are not \
             patched yet: send `patch_by_filter` by itself"
        );
    }
    let is_selected =
        |row: &&Document| deleting.iter().chain(patching).any(|it| it.filter.matches(row));
    if 2 * batch.upserts.iter().filter(is_selected).count() > rows {
        refuse!(
            "this write would have to be repeated, and its filter would take its own upserts each \
             time: send those afterwards"
        );
    }
    Ok(())
}

/// Refuses a partial write that has `written` a row for which its own `write_condition` would refuse its repeat.
pub(super) fn check_keeps_its_condition<'a>(
    filters: &Filters,
    mut written: impl Iterator<Item = &'a Document>,
) -> Result<(), Error> {
    let guards = filters.guards.iter().filter(|guard| guard.refusal == Error::ConditionFailed);
    if written.any(|row| guards.clone().any(|guard| guard.filter.matches(row))) {
        refuse!(
            "this write would have to be repeated, and its `write_condition` would then fail for a \
             row that it has written: put that test in its filter instead"
        );
    }
    Ok(())
}
