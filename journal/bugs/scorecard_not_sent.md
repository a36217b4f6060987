# The scorecard counted requests that it never sent as queries that had failed

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_request_that_finds_no_room_is_not_sent_rather_than_timed_out` in `testing/bench/src/load/worker.rs`; `requests_that_were_never_sent_are_missed_but_have_not_failed` in `testing/bench/src/scenarios/scorecard/card.rs`

## How it showed
One rolling restart of `9abf4da`, on an overloaded host, recorded 13,576 failed queries and no refusal. The documents promise that a node which stops in good order fails no request.

## Cause
The generator gives a request up when it has found too many in flight for 5 s. It recorded that as a timeout, and the scorecard added timeouts to failures.
In smaller runs, starving only the generator of CPU gave 19,602 such failures and no refusal, while starving only the cluster always gave refusals.
So the 13,576 were probably never sent. That is an inference, because the recorded run kept no reasons.

## Fix
Such a request has an outcome of its own. The scorecard gives `not_sent` and `writes_not_sent` beside `failed`, and the generator's lateness as `late_p99_ms`.
A request that was not sent still counts as missed, and as infinitely slow, since a slow cluster can be the cause too. One whose connection was refused still counts as failed.

The recorded runs cannot be counted again, and stay as they are.
The rolling restart was repeated three times on `f0e6a48`, at a tenth of its size (`--parts rolling --scale 0.1 --node-flags "--lease 0"`), on six cores beside six busy loops, on a loaded machine.
No request was refused, failed or left unsent. The worst second's p99 was 664, 524 and 573 ms. That did not starve the generator, so it neither confirms nor refutes the inference.

## Cost
None for the product. Older reports stay readable.
