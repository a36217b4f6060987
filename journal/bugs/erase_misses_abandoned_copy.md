# `freshet erase` missed the destination of an abandoned copy

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_destination_of_an_abandoned_copy_is_listed_as_deleted_and_can_be_purged` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

An independent tester of holds gave up a copy into `acme-2`, and erased the prefix `acme-`. The command succeeded, and a
segment of `acme-2` still had every row.

## Cause

`erase` goes by the list of names that exist or were deleted. A name into which a copy was only staged was neither.

## Fix

Before a copy stores anything under an unused name, the head says so, and loses any `purged_at`. The name then counts as
deleted, and its purge waits until what was staged has gone.

## Cost

A copy into a new or purged name takes one more swap of its head, beside the PUT of its marker.
