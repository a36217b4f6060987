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

A change that came before the outage was noticed waits for its opening until its deadline. A first attempt had the
router retry every such change. Two tests showed that it delayed refusals which are meant to be prompt.

One seed of the test showed a second cause. An idle peer made no calls that could fail, so the owner took the outage for
its own trouble, and resigned as the bucket returned. A peer that cannot read the roster now says so, and is not
compared with.

## Cost

In a long outage such a change is refused after 25 s, and not 3.
