# After reads had been cut off, an outage was noticed up to 8 s late

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_outage_that_follows_a_narrow_link_is_noticed_as_soon_as_any_other` in `testing/simulation/tests/scenarios/links.rs`

## How it showed

In [the check from outside](../promise-checks.md), in the profile `starved` with seed 900582. In an outage of 10 s, nodes began to refuse at once only after about 6 s, where L10 promises 3 s.
The fix of [narrow_link_ends_lease](narrow_link_ends_lease.md) brought it in, and it was never released.

## Cause

While other bytes arrive, and for 8 s after reads have been cut off, a process allows the roster 8 s more before it tells its peers that it is cut off. The same measure decided whether requests are held or refused.

## Fix

Requests are refused once the roster has been silent for 3 s, whatever else arrives, as at `f357e41`. The allowance now bears only on what the process and its peers make of its health. The test fails without the fix and passes with it.

## Cost

On a link so narrow that no read of the roster ends for 3 s, requests are refused and not held, as they were before.

## Attempts to break it

The first 100 s of the run that showed it, which include the outage, were dealt again to a debug build. L10 held in all of 713 checks.

Someone else cut two real nodes off from the bucket, twice, on an idle link. Queries that were being held got a 503 after 3.0 to 3.4 s of the outage, and later ones got it at once, just as on `f357e41`.
In another run, a query that was sent at the cut, soon after a node's restart, waited 5.0 s for its 503. That was [another bug](reads_wait_into_an_outage.md). No bytes trickled in during any of these.
