# A client that keeps beginning a copy and hanging up keeps its deleted source in the bucket

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `copies_that_are_abandoned_again_and_again_keep_no_deleted_source_from_being_purged` and `abandoned_copies_keep_no_deleted_sources_rows_among_the_destinations_objects` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

It came with the fix to [source_deleted_during_copy](source_deleted_during_copy.md), and was found by reading. In the simulation, with a `--purge-within` of 15 minutes, a client resent a keyed copy every 50 s and hung up after 300 ms.
The copy never appeared, and the source's rows were still stored after the deadline. When it hung up after 100 ms, they were purged in time.

## Cause

Each attempt that is given the spare renewed the copy's record, and nothing limited how long a spare might last in all.

## Fix

A spare says when its source was deleted. It lasts for at most half an hour from then, or half of a `--purge-within` of under an hour, but for at least two minutes. A later resend gets a 404.

Attempts that hung up even sooner kept the rows in another way: each renewed what the destination had staged. That now lasts for at most half as long after its staging has ended.

Both tests failed without the fix. The first is the case that first showed it.

## Cost

A copy whose source was deleted is lost if it must begin again after that time. One that is still running holds its objects, and can finish.

## Attempts to break it

Someone else held an honest copy back in the simulation for a minute longer than its deleted source's spare lasted, and also killed the source's owner after the spare had ended. The copy had every row both times.
That is now `a_copy_that_is_still_running_outlasts_its_deleted_sources_spare`. Two runs of 100 s on real processes, with copies and deletions amid kills and late requests, found no wrong copy.
