# In an outage of the bucket, queries were held for 5 to 10 s and not refused at once

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `in_an_outage_new_requests_are_refused_at_once_whatever_they_would_wait_for` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

Long after the bucket had fallen silent, each query to a namespace that had followers, or that was not open, waited 5 s for its 503.

## Cause

Only proofs, writes and the router's retries looked at whether there was an outage. Probes, openings and listings waited until their call to the bucket failed.

## Fix

In an outage they are refused before they begin. A follower still takes its owner's answer if that comes in its usual time. A process that cannot join holds requests
only in its first seconds. The case that first showed the bug passes.

## Cost

None in health. A node that cannot read the roster no longer reads heads to find an owner that it does not know.

## Attempts to break it

The original script passes on a release build. No other attack was run.
