# Pins that came together all passed a key's limit

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `pins_that_come_together_keep_to_the_limit` in `crates/freshet/tests/cluster/key_limits.rs`

## How it showed

One key pinned 200 replicas of each of 20 namespaces at once, on one node. Ten were allowed, where the limit of 256 has room for one.

## Cause

Only the pins that were saved already were counted.

## Fix

A pin counts from when it is allowed until its request ends.

## Cost

A pin can be refused on account of another that then fails.

## Attempts to break it

None yet. By reading, a pin whose client hangs up is not counted for the rest of its PUT. The limit is for each owner, so pins that were made on several nodes still add up when their namespaces move to one.
