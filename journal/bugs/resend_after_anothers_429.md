# Another call's 429 let an SDK's resend of a partial delete take effect twice

- **Status:** fixed
- **Harm:** lost data
- **Test:** `another_calls_429_does_not_let_a_resend_take_effect_again`, `an_sdks_loop_of_partial_deletes_goes_on_through_backpressure` in `testing/simulation/tests/scenarios/same_bytes.rs`

## How it showed

In an attempt to break [resend_after_lost_reply](resend_after_lost_reply.md), and never in a release. A partial delete by filter was applied and lost its reply. Another client sent the same bytes, and got a 429. The first call's resend then deleted more rows. The case now passes.

## Cause

So that a loop of such writes could go on through backpressure, a resend that followed a 429 was taken for a first attempt. Nothing showed that the 429 was its own call's.

## Fix

That guess is gone. An SDK's partial write waits in the owner for room in the backlog, so the loop needs no resend.

## Cost

Such a write holds its connection until five seconds before its deadline. If the backlog is still full then, it gets a 429, and its resend is told that the outcome is unknown.

## Attempts to break it

On a release build of `0adb3183` with a backlog limit of 200 KB, a loop of partial deletes with a retry count of 0 removed 20,000 rows in seven calls. It met no 429, and its counts added up.
By reading, the wait ends before the deadline, and the receipts are consulted again on each try.
