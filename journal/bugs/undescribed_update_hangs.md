# An update whose namespace could not be described hung, and was reported as of unknown outcome

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** a developer, on a cluster of two builds (`0cfbde01`)
- **Test:** `lifting_the_hold_of_a_damaged_namespace_is_answered_at_once_and_says_that_it_worked` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

On real processes, in [a cluster of two builds](../suspicions.md#a-cluster-of-two-builds), and then with one. The guide says to lift `read_only` from a damaged namespace before deleting it.
That worked, but got "the write may or may not have been applied". With an `Idempotency-Key` it got no reply in the 8 s that its client waited.
The resend of a keyed update that `f357e41` had answered hung likewise once its namespace was deleted.

## Cause

The reply to an update describes the namespace. With no description to give, the owner called the outcome unknown, and the router sends a keyed change of unknown outcome again until its time is up.

## Fix

A damaged namespace's owner answers at once, [now with a 200](lifted_hold_gets_500.md). If the namespace is gone and no description was kept, the resend gets at once the 503 that tells a client not to try again.
The test failed without the fix and passes with it. Both cases that first showed it are now answered at once.

## Cost

None. Lifting the hold still gets no 200, since there is nothing true to describe.

## Attempts to break it

Someone else read it, and found nothing. Each new reply comes after the change is saved, and none says that nothing was done. They ran no new attack.
