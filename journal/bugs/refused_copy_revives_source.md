# After a refused copy, another one got the rows of a deleted source

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester who checked records against the promises
- **Test:** `a_copy_that_its_destination_has_refused_leaves_no_deleted_source_for_the_next`, `two_different_copies_that_are_both_refused_leave_no_deleted_source_for_the_next` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

A copy with no key got a 400, since a row had reached its destination. Both namespaces were deleted. A legal hold between the same names then got a 200, and the deleted rows. `f7ab0146` did not do that.

## Cause

Since [an earlier fix](source_forgets_running_copy.md), only a finished copy or silence ended the source's record. So the deletion left a restore point for the refused copy, and the next request was taken for its resend.

## Fix

Before a destination refuses such a copy for good, it has the source forget it. That costs the refusal one call and one swap of the source's head. It gets a 503 if that fails.

To end all copies into that destination was considered. It would bring the earlier bug back for those that still run.

## Attempts to break it

A tester found that the destination kept the refused copy's snapshot for the next (refused_resend_keeps_snapshot), and that one request's refusal ended another's record (refusal_forgets_another_copy). The snapshot is now dropped, and the record stays if the destination knows of such another request.

Another found that a quota's 403 and a 424 passed it by (copy_refused_otherwise_revives_source). They now go the same way.
A third found that the destination knew of another request only once that had its snapshot. It is now noted before the source is asked.

Once two different requests had both been refused, neither ended the record, and the bug was back. So a copy with no key now has a checksum of its request in its id, under `format-7`.
Each request has a record of its own, which its refusal always ends, and the destination notes no other.
