# A sound namespace was set aside because requests held its new owner's memory

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_backlog_is_not_found_too_large_for_memory_that_requests_hold` in `crates/governor/src/tests.rs`

## How it showed

A node of 1 GiB died with a backlog of 57 MB. Unfinished uploads had taken its equal peer to 880 MiB. That peer set the namespace aside, and said that it needed a larger node.
It was served again once it was next tried. By reading, the wait for that grows by 10 s with each failure, so it could outlast long pressure by over a minute.

## Cause

It came with the fix of [takeover_of_many_backlogs](takeover_of_many_backlogs.md), which took only other backlogs for memory that would come back.

## Fix

While requests hold over an eighth of their pool, a replay that lacks room gives way as it does to other backlogs, and the next request tries again.

## Cost

A backlog that really is too large is set aside, and so can be deleted, only once its node is not that busy.

## Attempts to break it

In [the second search](../deadly-requests.md), someone else ran the case again on real processes. The backlog was served with all its rows, and was not set aside. But unfinished uploads now took the peer only to 387 MiB, so the pressure was less than at first.

Memory that no pool counts, such as that of connections, can still have a namespace set aside until its next try.
