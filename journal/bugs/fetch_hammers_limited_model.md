# A model's 429 was answered with ten more calls

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `a_fetch_calls_a_failing_model_no_more_often_than_a_keyed_write_does`

## How it showed

One fetch made the refused call 11 times in 10 s, and sent 3,520 texts for 320 rows.

## Cause

A fetch waits out any 429 by sending its change again, and the reply did not say where the 429 came from.

## Fix

The reply keeps the mark of a lasting failure, and the fetch passes such a one on at once.

## Cost

None.
