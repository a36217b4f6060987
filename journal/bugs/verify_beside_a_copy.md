# `freshet verify` can call a sound namespace damaged if a copy fills it meanwhile

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_copy_that_arrives_between_the_head_and_the_listing_raises_no_alarm` in `testing/simulation/tests/scenarios/damage/verifying.rs`

## How it showed

An independent tester of the operator's tools ran `freshet verify` beside random traffic at `ae91e24a`, with no fault. Of 827 runs, 6 said `DAMAGED` of a log entry with `no schema`, and the next run found the namespace sound.
It took a copy or a branch into the name, and one write after it, between the tool's read of the head and its listing. That breaks promise T2 of [the list](../../testing/promises.md).

## Cause

The entries were held against the schema of the head that had been read before the listing. A fault was kept if a later head still needed the object.
A copy replaces the contents without moving the log's position, so both heads needed the entry, but only the later one had its schema.

## Fix

No fault of any kind is kept from a round during which the contents were replaced, whether by a creation, a copy or a deletion. The check goes on from the later head, which finds real damage again.

## Cost

One more listing and reading of the log, and only where there was such a fault.

## Attempts to break it

An independent tester placed copies, deletions and drops between the requests of `verify`. It raised no false alarm in about 1,200 runs, where `ae91e24a` did in 17 of 867, and it named real damage beside a copy in 24 of 24.
