# A throttled bucket set sound namespaces aside, for minutes after it had recovered

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_bucket_that_refuses_most_requests_for_long_sets_no_namespace_aside` and `a_namespace_that_is_set_aside_is_tried_again_when_its_error_says` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

The bucket refused four requests in five for nine minutes, and no process stopped. 30 s later, 19 of 48 namespaces were still set aside. The case now passes.

## Cause

Every takeover that did not finish was taken for a death. And an owner kept a namespace that was set aside for 10 s for each unfinished takeover, which could be far longer than its error said.

## Fix

The head lists the last 16 processes that tried, by a random id that outlasts evictions. A process that finds itself there has survived its attempt, so it starts the count afresh and opens the namespace.
Only five minutes of attempts by ever new processes set a namespace aside. Its owner gives it up for another try when the pause ends.

## Cost

The head's `failed_opens` has a new field, of up to 150 bytes, while takeovers are failing. Nodes that are killed again and again for five minutes, each while it opens a namespace, still set that namespace aside: nothing tells that from a deadly one.

## Attempts to break it

The count of takeovers was read, and nothing was found. Its script was not run again.

The simulation's seeds now have [a phase](../simulation.md#long-faults) that fails without the fix.
