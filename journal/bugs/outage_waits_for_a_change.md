# In an outage of the bucket, reads waited 10 s for a change that was under way when it began

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `in_an_outage_no_read_waits_for_a_deletion_that_was_under_way_when_it_began` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

In [the check from outside](../promise-checks.md), at `2ccaaba`. An outage began just after a copy into a namespace had been sent. For as long as it lasted, each query to that namespace
and each request for its metadata waited up to 10 s for a 503. That broke promise L10 83 times. No answer was wrong.

## Cause

An owner that may have sent the swap that creates, replaces or deletes its namespace cannot answer until it knows the outcome. Reads waited for that until their deadline, before they came to the proof,
which is where an outage refuses them. The status of a purge, and the source of a copy, waited in the same way for the head's lock, which every swap holds.

## Fix

`Cluster::wait_for_bucket` ends a wait at its deadline or in an outage, and those three waits use it. The test fails without it.

## Cost

None in health. A read that is waiting when the outage is noticed is refused then, where it might have outlasted a short one.

## Attempts to break it

The script that measures waits in an outage passes on real processes, with and without a lease. By reading, the wait looks at its work once more before it refuses, so a read that is ready is not lost.
