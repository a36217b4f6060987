# A first write got a 503 in a short outage

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester
- **Test:** `a_first_write_that_is_under_way_outlasts_a_short_outage` in `testing/simulation/tests/scenarios/overloads.rs`

## How it showed

A write to a new name, sent just before an outage of 10 s, was refused after 3 s.

## Cause

The wait for an opening ends in an outage, and the router then retried nothing.

## Fix

The router holds a change that came before the outage was noticed, until its deadline.

## Cost

In a long outage such a change is refused after 25 s, and not 3.
