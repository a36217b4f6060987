# Followers stopped answering 10 s after their owner died, even if the takeover was not done

- **Status:** fixed
- **Harm:** lost service
- **Test:** `followers_answer_for_as_long_as_a_takeover_lasts`, `followers_outlast_the_wait_for_an_old_lease_in_which_no_query_comes` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

With `--lease 30s`, the owner of a namespace with three replicas was killed. Its followers answered for 10 s, and then nobody did until the quarantine ended.

## Cause

An assignment ran out after a fixed 10 s, and a claimant renews nothing until it serves.

## Fix

The 10 s do not begin while the head names an owner that the follower cannot listen to, for up to ten minutes, nor while it has to probe for queries. The case that first showed the bug passes.

## Cost

A follower that nobody wants any more stays for up to ten minutes if it is cut off from the owner.

## What failed

Keeping only the followers that probe. One that got no queries still lapsed, and a router that then chose it gave up on the others.

## Attempts to break it

The original script passes on a release build. No other attack was run.
