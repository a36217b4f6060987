# With the roster lost or damaged, no command could reach the data again

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_roster_that_is_lost_damaged_or_old_is_reported_and_adopting_by_force_mends_it` in `crates/freshet/tests/cluster/location.rs`

## How it showed

Found by reading, and reproduced by the test: nodes refuse heads without a roster, and `freshet adopt` needed one.

## Cause

Adoption took its new version from the old roster.

## Fix

`freshet adopt` reads every head, and starts far above the newest owner that any names. With `--force` it needs no old roster, provided that there are heads. The errors at start say so.

## Cost

Adoption lists the heads and reads each once. A roster that is written from nothing has no grace period, so followers with a lease probe in two round trips and not one.

## Attempts to break it

By reading: the new roster had a lease of 0, so nobody waited for a node with a long lease that was cut off and had not been stopped. Each pulse now names its process's lease,
and `adopt --force` takes the longest. The bug has no script.

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). In 27 cases on real processes, `adopt --force` brought every sound namespace back, and one with a damaged head once that was put back.
