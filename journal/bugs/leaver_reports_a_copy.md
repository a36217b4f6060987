# A process that was stopping logged that its bucket was a copy

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_process_that_leaves_does_not_report_that_its_store_is_a_copy` in `testing/simulation/tests/scenarios/other_stores.rs`

## How it showed

Once, on real processes that were killed and stopped at random. An indexer logged the error "a member runs on another store: ours is a copy". The bucket was sound, and no request was harmed.

## Cause

A process that leaves tells every member, and deletes its pulse meanwhile. A member that it has never called is first asked to read that pulse, and may not find it.
This was found by reading and staged in the simulation. The first run's logs are gone, so it is that run's likely cause and not a proven one.

## Fix

A process that is leaving logs no such error. It still does not make the call. The test failed without the fix, and passes with it.

## Cost

None.

## Attempts to break it

None yet by anyone else.
