# A PUT that landed very late left a deleted row in the bucket for ever

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_put_that_lands_after_every_marker_has_gone_is_collected` and `the_search_for_strays_deletes_nothing_because_a_head_is_missing_old_or_damaged` in `testing/simulation/tests/scenarios/thorough_purging.rs`

## How it showed

One attempt at a log entry was held up for 40 s, by when the namespace had been deleted and its markers had gone. The case now passes.

## Cause

Sweeps visit only namespaces that have a marker, and a marker is watched for a bounded time.

## Fix

A [census](../../crates/ownership/src/cleanup/census.rs) lists all namespaces once in each watch period, and leaves a reminder where the head does not need some object. It deletes nothing itself, and passes over a namespace whose head is missing,
unreadable or possibly old. The simulation's checker no longer excuses what a late PUT leaves.

## Cost

Every half hour, one listing of `heads/` and one of `namespaces/`, and two reads for each namespace that has changed. Twice a day, and when the oldest node changes, two reads for every namespace.
So an idle namespace is no longer wholly free of requests. A busy one usually has garbage in its grace period, and gets one more visit each time. The oldest node keeps 8 bytes for each namespace.

## Attempts to break it

Its script passes on a release build. The census was read for old heads. One gap was seen, and not run: the floor that marks a lost head counts as a floor. So if an older head of an unfinished epoch is then put back, the census leaves a reminder, and the namespace is opened as a request would open it.
