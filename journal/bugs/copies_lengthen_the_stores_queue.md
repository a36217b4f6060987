# A store that queued, or was gone, was sent a copy of nearly every request

- **Status:** fixed
- **Harm:** lost service
- **Test:** `requests_that_wait_in_the_stores_queue_are_not_sent_again`, `in_a_long_outage_few_calls_are_copied_and_all_end_soon_after_it` in `crates/bucket/tests/bucket/throttling.rs`

## How it showed

In [a stress test](../recoveries.md), a store served half of the usual rate for 10 s and queued the rest. The cluster asked for 1.39 times what it was served, against a bound of 1.2.
In an outage each node made 300-440 requests a second, and the p99 of its warm queries went from 11 ms to 66.

## Cause

A request for the roster, a head or the log was sent again after each second without an answer, outside the budget of resends. Only a queue that had been seen for five rounds stopped that.

## What was done

No copy is sent while answers come late and none has overtaken the request. After 6 s without any answer, copies come out of the budget.
[The options](../throttling.md#copies-of-requests-that-wait).
